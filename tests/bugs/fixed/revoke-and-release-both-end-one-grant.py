"""A revoke that races the holder's release is told `Revoked`, and the release `Done`: one grant has ended twice. No fault.

--control: the same two calls, one after the other.  --complete: the holder completes the task instead.
"""

import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import rille

import record_lab as lab

radio, nodes = lab.team(3, [lab.kind("note", "all", "key")])
radio.groups([n.start() for n in nodes])
clients, pool, end = [rille.Client(n.dir) for n in nodes], ThreadPoolExecutor(32), time.monotonic() + 25


def races(number):
    seen = Counter()
    while time.monotonic() < end:
        (rover, operator), task = random.sample(clients, 2), f"t{number}/{seen.total()}"
        fence = rover.claim(task, timeout=30).fence
        finish = rover.complete if "--complete" in sys.argv else rover.release
        calls = {
            "own": lambda: finish(task, timeout=30),
            "revoke": lambda: operator.revoke(task, fence=fence, timeout=30),
        }
        time.sleep(0.2)  # The operator's node hears of the grant.
        for name in random.sample(list(calls), 2):
            calls[name] = pool.submit(calls[name])
            calls[name].result() if lab.CONTROL else time.sleep(random.random() * 0.06)
        seen[tuple(type(calls[name].result()).__name__ for name in ("own", "revoke"))] += 1
    return seen


seen = sum(pool.map(races, range(8)), Counter())
lab.verdict(not seen["Done", "Revoked"], f"(the holder's answer, the operator's): {dict(seen)}")
