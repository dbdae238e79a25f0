"""After an error, a scan goes on where it was. A want gives each key's value.

A Python program limits a step with an alarm, or catches Ctrl-C, and reads on. It must miss no page of values.
In Python 3.10 such an exception may cost the one value that is being returned.
--want: the same with a want. --control: the signal's handler raises nothing.
"""

# Variants: --want

import random
import signal
import sys
import time
import warnings

import rille

from lab import CONTROL, team, verdict

KEYS, ROUNDS = 3000, 200


class Late(Exception):
    pass


def on_alarm(*_) -> None:
    global is_reading
    if is_reading and not CONTROL:
        is_reading = False
        raise Late


def read_all(delay: float) -> tuple[int, float]:
    """How many keys a new client gets, with one alarm after `delay`, and how long that takes."""
    global is_reading
    with rille.Client(node.dir) as client:
        if "--want" in sys.argv:
            want = client.want("map.coarse", prefix="tile/")
            step = lambda: want.next(2)
        else:
            step = client.scan("map.coarse").__next__
        keys, began = set(), time.monotonic()
        signal.setitimer(signal.ITIMER_REAL, delay)
        while f"tile/{KEYS - 1}" not in keys:
            try:
                is_reading = True
                value = step()
                is_reading = False
                keys.add(value.key)
            except Late:
                continue
            except (StopIteration, TimeoutError):
                break
        is_reading = False
        signal.setitimer(signal.ITIMER_REAL, 0)
        return len(keys), time.monotonic() - began


node, is_reading = team(2)[0].start(), False
rille.Client(node.dir).write_batch([("map.coarse", f"tile/{number:04}", b"x") for number in range(KEYS)])
signal.signal(signal.SIGALRM, on_alarm)
warnings.simplefilter("ignore")
took, missing, end = min(read_all(0)[1] for _ in range(3)), [], time.monotonic() + 30
while len(missing) < ROUNDS and time.monotonic() < end:
    missing.append(KEYS - read_all(random.uniform(0, took))[0])
short = [count for count in missing if count > 1]
verdict(not short, f"{len(short)} of {len(missing)} rounds lacked several of {KEYS} keys: {short}")
