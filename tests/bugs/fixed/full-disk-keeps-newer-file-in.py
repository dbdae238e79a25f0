"""A name stands for the newest file under it, and taking files is what frees a full disk.

A recipient has two whole files of one name when other files fill its disk. The newer cannot be taken, not even onto another disk.
--control: the two have different names.
"""

import lab

lab.own_mounts()

from files_lab import CONTROL, Team, folder, made, small_disk, verdict
from ops_lab import attempt

team = Team("rover", "lander")
small_disk(team.nodes[1], 80)
rover, lander = team.start()
for name, content in (("other" if CONTROL else "plan", b"first"), ("plan", b"second")):
    assert rover.call("send", "file", made(name, content), "--wait", "--timeout", "20s").returncode == 0
attempt("dd", "if=/dev/zero", f"of={lander.dir}/other", "bs=4k")
taken = lander.call("receive", "file", "plan", "--into", folder(), "--timeout", "10s")
verdict(taken.returncode == 0, f"receive: {taken.returncode} {taken.stderr.decode()[-70:]!r}")
