"""A wait says "lost" only if the record cannot arrive.

Some time ago a revision has addressed `science` to the spare lander, and the dead one was retired. A rover that is out of range has
20 records, for which programs wait, and a backup of them. It gets a blank disk, and is restored as the manual says: a new directory, and
the backup's `log/`. It must answer no wait by its team file, with the log's retirements.
That is a race, so the restore is done up to 25 times. With --control, the backup's `revision.toml` is put back too.
"""

import shutil
import threading
import time

import rille

from lab import CONTROL, FOLDER, drain, give_up, until, verdict
from record_lab import kind, team
from revision_lab import apply, blank_disk, table

radio, nodes = team(5, [kind("science", "all", "key", to=["n0"])], roles={0: "member", 4: "member"})
dead, *base, rover = nodes
spare, backup = base[0], FOLDER / "backups/rover"
radio.groups(nodes)
for node in nodes:
    node.start()
client = rille.Client(rover.dir)
client.claim("warm-up", timeout=60)
dead.kill()
apply(spare, lambda file: table(file, "science").update(to=[spare.name]), *base, rover)
done = rover.call("retire", dead.name, "--yes", "--timeout=60s")
done.returncode and give_up(done.stderr.decode())
time.sleep(2)

radio.groups(base)
answers = []
for number in range(20):
    threading.Thread(
        target=lambda receipt: answers.append(rille.Client(rover.dir, patience=60).wait_replicated(receipt)),
        args=[client.write("science", str(number), b"basalt")],
        daemon=True,
    ).start()
time.sleep(1)
rover.call("backup", backup).returncode and give_up("the backup failed")
restores = 0
while not answers and restores < 25:
    rover.kill()
    blank_disk(rover)
    shutil.copytree(backup / "log", rover.dir / "log")
    CONTROL and shutil.copy(backup / "revision.toml", rover.dir)
    rover.start()
    restores += 1
    time.sleep(1)

radio.groups(nodes)
until(lambda: len(answers) == 20, 60) or give_up("the waits did not end")
got = sum(
    isinstance(event, rille.Record) for event in drain(rille.Client(spare.dir).subscribe(["science"]), 8)
)
verdict(
    all(answers),
    f"after {restores} restores, {answers.count(False)} of 20 waits said lost. The spare got {got} records",
)
