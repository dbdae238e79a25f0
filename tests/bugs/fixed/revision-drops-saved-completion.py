"""A completion that was answered `Saved` is carried out, though its node lost a disk some time before it got the task (tasks.md).

n0 holds a task, and takes up a revision while only n4 is in range. It later loses its disk. With n4 away it recovers from the other
three, and is granted a second task. Out of range it completes that, which is answered "saved". It sleeps once, and the whole team meets.
Expected: the second task is completed.
--control: n0 takes up the revision in range of all.
"""

import time

import lab
from claims_lab import CONTROL, Radio, give_up, need, start, team, until

radio = Radio()
rover, rival, _, _, far = nodes = team(5, radio=radio)
start(nodes)
need(lambda: rover.ask("claim", "ridge")["outcome"] == "granted", 0, "no first grant")

if not CONTROL:
    radio.split(nodes[1:])
edit = lab.FOLDER / "edit.toml"
edit.write_text(
    rival.call("team", "show").stdout.decode()
    + '\n[[type]]\nname = "added"\npolicy = "all"\nurgency = "key"\n'
)
need(lambda: rival.call("team", "apply", edit).returncode == 0, 0, "no revision")
need(
    lambda: all(node.status().get("revision") == 1 and node.votes() for node in nodes[1:]),
    30,
    "it is not taken up",
)
time.sleep(2)
if not CONTROL:
    radio.split([rover, far], nodes[1:4])
need(lambda: rover.status().get("revision") == 1, 30, "the rover does not take it up")
time.sleep(3)

radio.split(nodes[:4]) if CONTROL else radio.split(nodes[1:4])
rover.kill()
rover.wipe()
radio.split(nodes[:4])
rover.start()
need(lambda: rover.status().get("revision") == 1 and rover.votes(), 40, "the new disk does not vote")
rover.ask("claims", "--mine")

answers = [rover.ask("claim", "pit")]
radio.split(nodes[1:4])
answers.append(rover.ask("complete", "pit", "--no-wait"))
if [each["outcome"] for each in answers] != ["granted", "saved"]:
    give_up(str(answers))

rover.stop()
radio.heal()
time.sleep(3)
rover.start()
holds = until(lambda: rival.ask("claim", "pit")["outcome"] == "already-completed", 20, 1)
lab.verdict(
    holds,
    f"after {answers}: a teammate's claim is {rival.ask('claim', 'pit')}; log says dropped: {'is dropped' in rover.log()}",
)
