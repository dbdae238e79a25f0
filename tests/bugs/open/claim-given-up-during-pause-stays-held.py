"""A claim with `within` is given up if its call times out before the answer is on its way (guide/tasks.md).

A rover claims in a tight loop, and its node is paused. About one pause in a hundred begins after the node has decided to answer, and
before the answer is in the socket. The call times out, and the task stays held. --control: the teammates are paused instead.
"""

import itertools
import random
import signal
import threading
import time

import rille

import lab
from clients_lab import CONTROL, team

rover, *others = team(3)
client, timed_out = rille.Client(rover.dir), []
client.claim("first", timeout=20) or lab.give_up("no grant")
tasks = map("site-{}".format, itertools.count())


def tell(number: int) -> None:
    [node.process.send_signal(number) for node in (others if CONTROL else [rover])]


for _ in range(160):
    (stall := threading.Timer(random.uniform(0.02, 0.05), tell, [signal.SIGSTOP])).start()
    try:
        while True:
            client.claim(task := next(tasks), within=30, timeout=0.2)
    except TimeoutError:
        timed_out.append(task), time.sleep(0.2)
    stall.join(), tell(signal.SIGCONT), time.sleep(0.05)
time.sleep(3)
held = [task.name for task in client.my_tasks(timeout=20) if task.name in timed_out]
lab.verdict(
    not held,
    f"of {len(timed_out)} claims that timed out 0.2 s before the stall ended, {len(held)} stay held: {held[:5]}",
)
