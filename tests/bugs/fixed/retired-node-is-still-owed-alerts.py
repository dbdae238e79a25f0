"""`retire` frees what a node is owed.

Warnings that live 20 minutes are written while a member is dead. After it is retired, status still counts them as owed to it.
--control: bulk records instead.
"""

import time

from files_lab import CONTROL, Team, until, verdict, with_expiry
from operator_lab import put

team = Team("lander", "base", "rover=member", change=lambda text: with_expiry(text, "warning", "20m"))
lander, base, rover = team.start()
rover.kill()
for number in range(20):
    put(lander, "finding" if CONTROL else "warning", number, "x" * 50)
time.sleep(3)
assert lander.call("retire", "rover", "--yes", "--timeout", "20s").returncode == 0


def owed() -> dict:
    return lander.json("status")["peers"][-1]["owed_bytes"]


verdict(until(lambda: not any(owed().values()), 20), f"the retired rover is owed {owed()}")
