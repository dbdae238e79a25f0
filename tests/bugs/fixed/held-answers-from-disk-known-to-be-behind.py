"""On a node that knows that it may be behind, `held()` raises `CatchingUp`.

An image of n0's disk is taken while it holds a task. It releases that, and n1 is granted it. The image is put back, without `rille restored`.
Out of range, a client shows n0 a value that it wrote later. Reads then say `CatchingUp`, and status says that the node is catching up.
Expected: `held()` says so too, and does not list n1's task.
--control: `rille restored` is run.
"""

import subprocess

import lab

lab.own_mounts()

import rille

from claims_lab import CONTROL, Radio, give_up, start, team

radio = Radio()
plans = '[[type]]\nname = "plans"\npolicy = "latest"\nurgency = "key"\n'
rover, rival, _ = nodes = team(3, radio=radio, types=plans)
lab.mounts.append(rover.dir)


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script, rover.dir], cwd=lab.FOLDER, check=True)


def attempt(call):
    try:
        return call()
    except rille.CatchingUp as error:
        return error


shell('truncate -s 128M disk; mkfs.ext4 -q -d "$0" disk; mount -o loop disk "$0"')
start(nodes)
client = rille.Client(rover.dir)
granted = client.claim("pit")
rover.stop()
shell('umount "$0"; cp disk image; mount -o loop disk "$0"')
rover.start()
answers = [granted, client.release("pit"), rille.Client(rival.dir).claim("pit")]
client.write("plans", "k", b"new")
if not all(answers) or not client.get("plans", "k").record:
    give_up(str(answers))

rover.stop()
radio.split(nodes[1:])
shell('umount "$0"; cp image disk; mount -o loop disk "$0"')
if CONTROL:
    subprocess.run([lab.RILLE, "restored", rover.dir], check=True, capture_output=True)
rover.start()
read = attempt(lambda: client.get("plans", "k"))
status = rover.status()
if not isinstance(read, rille.CatchingUp) or not status["catching_up"]:
    give_up(f"the node has not noticed: {read}, {status['problems']}")
held = attempt(client.held)
lab.verdict(
    isinstance(held, rille.CatchingUp),
    f"status says that it is catching up on {status['catching_up']}, and held() gives {held!r}",
)
