"""A Python caller that gives up withdraws its command, however early that is (guide/commands.md).

No program serves yet. Calls are interrupted within their first milliseconds, as by Ctrl-C. A server then starts, and must get only the next command.
--closed: another thread closes the client instead. Each call must end at once, with one of Rille's errors.
--control: the callers give up after 200 ms or more.
"""
# Variants: --closed

import contextlib
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import rille

from lab import CONTROL, team, verdict

lander, rover = [node.start() for node in team(2)]
client, pool = rille.Client(lander.dir), ThreadPoolExecutor()
client.status()
signal.signal(signal.SIGALRM, signal.default_int_handler)


def interrupt(delay: float) -> None:
    # Python raises the second if the signal comes inside `Thread.start`.
    with contextlib.suppress(KeyboardInterrupt, RuntimeError):
        # Python misses a signal that comes just before a wait, so it is repeated.
        signal.setitimer(signal.ITIMER_REAL, delay, 2)
        client.call("command", "n1", b"drive", timeout=50)
    signal.setitimer(signal.ITIMER_REAL, 0)


def close(delay: float) -> None:
    other = rille.Client(lander.dir)
    call = pool.submit(other.call, "command", "n1", b"drive", timeout=50)
    time.sleep(delay)
    other.close()
    try:
        error = call.exception(10)
    except TimeoutError:
        verdict(False, "a call has outlasted its client")
    if not isinstance(error, rille.Error):
        verdict(False, f"a call has ended with {error!r}")


for step in range(200):
    (close if "--closed" in sys.argv else interrupt)(20e-6 * 1.025**step + 0.2 * CONTROL)
    time.sleep(0.02)
time.sleep(1)
pool.submit(client.call, "command", "n1", b"stop", timeout=30)
first = rille.Client(rover.dir).serve("command").next(30).payload
verdict(first == b"stop", f"the rover gets {first!r} first")
