"""No node drops what a voter or member is owed.

`science` is addressed to one lander, which dies. A rover is out of range with 100 saved records for it, and another program fills its disk.
The operator first applies a revision that addresses the type to the spare lander, and then retires the dead one. So the type never lacks
a recipient. The rover comes back. It cannot write `revision.toml`, and must not prune its records by the old `to`.
With --control, the dead lander is retired only after the rover has had its disk freed.
"""

import contextlib
import os
import shutil
import subprocess
import time

import lab

lab.own_mounts()

import rille

from lab import CONTROL, drain, give_up, until, verdict
from record_lab import kind, team
from revision_lab import apply, await_revision, table

radio, nodes = team(
    5, [kind("science", "all", "key", to=["n0"])], rate=10_000_000, roles={0: "member", 4: "member"}
)
dead, *base, rover = nodes
spare = base[0]
disk = rover.dir.parent.parent / "disk"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "disk", disk], check=True)
lab.mounts.append(disk)
rover.dir = shutil.move(rover.dir, disk / rover.name)
radio.groups(nodes)
for node in nodes:
    node.start()
client = rille.Client(rover.dir)
client.claim("warm-up", timeout=60)
time.sleep(11)  # A node prunes nothing in its first 10 s.
radio.groups(base)
dead.kill()
receipts = [client.write("science", str(number), os.urandom(50_000)) for number in range(100)]
with contextlib.suppress(OSError), open(disk / "camera.raw", "ab", buffering=0) as file:
    while file.write(bytes(4096)):
        pass


def retire() -> None:
    done = spare.call("retire", dead.name, "--yes", "--timeout=60s")
    done.returncode and give_up(done.stderr.decode())


apply(spare, lambda file: table(file, "science").update(to=[spare.name]), *base)
CONTROL or retire()
radio.groups([*base, rover])
until(lambda: rover.status().get("revision") == 1, 15)
said = [problem for problem in rover.problems() if "revision" in problem]
(disk / "camera.raw").unlink()
await_revision(1, rover)
CONTROL and retire()
client.wait_received(client.write("science", "last", b""), spare.name, timeout=60)
keys = [getattr(event, "key", "gap") for event in drain(rille.Client(spare.dir).subscribe(["science"]))]
got = sum(key.isdigit() for key in keys)
answers = [client.wait_replicated(receipt, timeout=30) for receipt in receipts]
verdict(
    got == 100 and all(answers),
    f"the spare got {got} of 100 saved records, and {keys.count('gap')} gaps."
    f" Waits call {answers.count(False)} lost. The rover's status had said: {said}",
)
