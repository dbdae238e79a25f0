"""A read is not in step while a value that was shown is missing, also after the type's `expiry` has been lowered.

An observer is off for a while, and the team then lowers `expiry` from an hour to a minute. The observer gets a value, and restarts away from its origin.
Expected: it gives no value, and is not in step. --control: the observer has not been off.
"""

import time

import rille

from claims_lab import CONTROL, Radio, need, team, until
from lab import verdict

radio = Radio()
types = '[[type]]\nname = "gate"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "3600s"\n'
origin, observer, third = nodes = team(3, radio=radio, types=types)
for node in nodes:
    node.edit(lambda text: text.replace('name = "n1"\n', 'name = "n1"\nrole = "observer"\n'))
    node.start()
time.sleep(4)
observer.stop()
time.sleep(0 if CONTROL else 8)
observer.start()
time.sleep(3)
radio.split([origin, observer])
for node in nodes:
    node.stop()
    node.edit(lambda text: text.replace("3600s", "60s"))
    node.start()
rille.Client(origin.dir).write("gate", "north", b"shut")
client = rille.Client(observer.dir)
need(lambda: list(client.scan("gate")), 20, "the value has not come")
radio.split([observer, third])
observer.stop()
observer.start()


def passes_for_none() -> bool:
    scan = client.scan("gate")
    return not list(scan) and scan.in_step


is_wrong = until(passes_for_none, 8)
verdict(not is_wrong, f"in step without the living value: {is_wrong}")
