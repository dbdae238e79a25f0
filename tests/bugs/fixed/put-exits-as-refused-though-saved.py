"""Status 1 is an error such as "no node, a refused write", and status 4 means "the answer is unknown" (reference/commands.md).

Scripts run `rille put`, and repeat it after status 1, while the node is killed and started again. A put that is cut off exits with 1
like one that was never sent, although it may be saved, so findings are written twice.
--control: the node is stopped only between puts.
"""

import contextlib
import threading
import time
from collections import Counter

import rille

from files_lab import CONTROL, Team, verdict

rover, lander = Team("rover", "lander").start()
ended, errors, turns = threading.Event(), {}, [threading.Lock() for _ in range(3)]


def write(writer: int) -> None:
    number = 0
    while not ended.wait(0.002):
        with turns[writer]:
            done = rover.call("put", "finding", key := f"{writer}/{number}", "basalt")
        if done.returncode == 1:
            errors.setdefault(key, done.stderr.decode().strip())
        else:
            number += 1


writers = [threading.Thread(target=write, args=(it,)) for it in range(3)]
[it.start() for it in writers]
for _ in range(40):
    time.sleep(0.2)
    with contextlib.ExitStack() as held:
        [held.enter_context(it) for it in turns if CONTROL]
        rover.kill()
    rover.start()
ended.set()
[it.join() for it in writers]
keys = Counter(
    it.key
    for it in rille.Client(rover.dir).subscribe("finding", follow=False)
    if isinstance(it, rille.Record)
)
twice = [key for key, count in keys.items() if count > 1]
verdict(
    not twice,
    f"{len(twice)} of {len(keys)} puts were saved though they exited with 1, in 40 kills: {[errors[it] for it in twice[:1]]}",
)
