"""After a crash during a claim, `held()` lists any grant. The guide says to "look there first".

n0 crashes during `claim(within=30)`, after its teammates have granted the task. It restarts in range, and its program looks there first.
Expected: the list has the task, or the call says `CatchingUp`.
--alone: n0 restarts out of range, and asks after 2 s.
--control: it crashes just after the answer.
"""
# Variants: --alone

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import rille

from claims_lab import CONTROL, Radio, give_up, start, team, until
from lab import verdict

radio = Radio()
rover, rival, _ = nodes = team(3, radio=radio)
start(nodes)
client = rille.Client(rover.dir)
client.my_tasks()
if not CONTROL:
    radio.linked = lambda _, listener: listener != int(rover)
call = ThreadPoolExecutor().submit(client.claim, "pit", within=30)
time.sleep(1)
rover.kill()
radio.split(nodes[1:])
if (refusal := rival.ask("claim", "pit")).get("holder") != rover.name:
    give_up(str(refusal))
if "--alone" not in sys.argv:
    radio.heal()
rover.start()
time.sleep(2 * ("--alone" in sys.argv))


def held() -> list[str] | None:
    with suppress(rille.CatchingUp):
        return [task.name for task in client.held()]
    return None


first = held()
since = time.monotonic()
radio.heal()
is_listed = until(lambda: held() == ["pit"], 20, 0.01)
verdict(
    first in (None, ["pit"]) and is_listed,
    f"the claim gave {call.exception() or call.result()!r}. The first list was {first}, and the task came {time.monotonic() - since:.2f} s later",
)
