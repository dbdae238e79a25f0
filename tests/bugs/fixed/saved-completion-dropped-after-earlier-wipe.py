"""A completion that was answered `Saved` is carried out, though its node lost a disk some time before it got the task.

n0 restarts while only n4 is in range, and later loses its disk. With n4 away it recovers from the other three, and is granted a task.
Out of range it completes the task, which is answered "saved". It sleeps once, and the whole team meets.
Expected: the task is completed.
--within: it gives up a claim that its teammates carry through. Expected: the task is free.
--control: the restart before the lost disk happens in range of all.
"""
# Variants: --within

import sys
import time

from claims_lab import CONTROL, Radio, give_up, need, start, team, until
from lab import verdict

WITHIN = "--within" in sys.argv
radio = Radio()
rover, rival, _, _, far = nodes = team(5, radio=radio)
start(nodes)

if not CONTROL:
    radio.split([rover, far], nodes[1:4])
rover.kill()
rover.start()
time.sleep(3)

radio.split(nodes[:4])
rover.kill()
rover.wipe()
rover.start()
need(rover.votes, 40, "the new disk does not vote")
rover.ask("claims", "--mine")

if WITHIN:
    radio.linked = lambda a, b: int(far) not in (a, b) and b != int(rover)
    answers, wanted = [rover.ask("claim", "pit", "--within", "2s")], ["given-up"]
    radio.split(nodes[1:4])
else:
    answers, wanted = [rover.ask("claim", "pit")], ["granted", "saved"]
    radio.split(nodes[1:4])
    answers.append(rover.ask("complete", "pit", "--no-wait"))
if [each["outcome"] for each in answers] != wanted:
    give_up(str(answers))

rover.stop()
radio.heal()
time.sleep(3)
rover.start()


def has_ended() -> bool:
    return rival.ask("claim", "pit")["outcome"] == ("granted" if WITHIN else "already-completed")


holds = until(has_ended, 20, 1)
verdict(holds, f"after {answers}: a teammate's claim is {rival.ask('claim', 'pit')}")
