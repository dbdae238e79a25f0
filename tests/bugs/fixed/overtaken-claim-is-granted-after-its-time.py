"""A claim with `within` is given up after that time, so that it is not granted later.

The node is down for 5 s. Eight claims with `within=2` wait for it, and another program asks for `held()`, as the guide's rover does
at each turn. Once the node is back, claims are granted that were to be given up 3 s earlier.
--control: nobody asks for `held()`.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rille

from clients_lab import CONTROL, team
from lab import verdict

WITHIN = 2


def claim(task: str) -> tuple[rille.Outcome, float]:
    began = time.monotonic()
    return rille.Client(node.dir).claim(task, within=WITHIN), time.monotonic() - began


node, late, count = team(3)[0], [], 0
with ThreadPoolExecutor(16) as pool:
    for turn in range(3):
        node.stop()
        claims = [pool.submit(claim, f"site-{turn}-{number}") for number in range(8)]
        for _ in range(0 if CONTROL else 4):
            time.sleep(0.012)
            pool.submit(rille.Client(node.dir).held)
        time.sleep(5)
        node.start()
        answers = [it.result() for it in claims]
        late += [round(took, 1) for answer, took in answers if answer]
        count += len(answers)
verdict(not late, f"{len(late)} of {count} claims with within={WITHIN} were granted, after {late} s")
