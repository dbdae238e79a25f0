"""After a restore teammates refill the node, and a `whole` file has the right SHA-256.

rsync backs a running node up while a file arrives: first its bytes, and then its state. The backup is put back. The node calls the
file whole and cannot give it, though its origin still keeps it for an absent teammate.
--control: the backup's files/ is left out.
"""

import os
import shutil
import time

from files_lab import CONTROL, Team, folder, made, verdict
from ops_lab import attempt, run

team = Team("rover", "lander", "away")
rover, lander = (node.start() for node in team.nodes[:2])
rover.json("send", "file", made("scan", os.urandom(1_000_000)))
time.sleep(4)
backup = folder() / "lander"
# As a slow backup reads them, in the order of their names.
attempt("rsync", "-a", "--exclude=*.state", "--exclude=log", f"{lander.dir}/", backup)
time.sleep(12)
attempt("rsync", "-a", "--ignore-existing", f"{lander.dir}/", backup)
lander.stop()
shutil.rmtree(lander.dir)
run("rsync", "-a", *["--exclude=files"] * CONTROL, f"{backup}/", lander.dir)
taken = lander.start().call("receive", "file", "scan", "--into", folder(), "--timeout", "60s")
verdict(
    taken.returncode == 0,
    f"{[node.transfers()[0]['state'] for node in (rover, lander)]}: {taken.stderr[-80:]}",
)
