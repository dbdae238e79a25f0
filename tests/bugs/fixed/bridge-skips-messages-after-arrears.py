#!/usr/bin/env python3
"""Promised: "A later subscriber gets those that are left" of a bulk `all` topic, and the node has pruned none.

Four messages wait for longer than --patience (4 s here). A subscriber starts, and crashes before it has acknowledged them.
Ten more arrive, and the patience ends again. Then the subscriber is started again. Expected: it gets all of them.
The node is paused for two seconds only to time the crash. With --control the crash comes after the acknowledgement.
"""

import signal
import time

from connectors_lab import CONTROL, DDS, need, robots, spans, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}], 20_000_000)
lander.start_bridge("--patience", "4s")
for number in range(4):
    rover.put("finding", "/notes", number)
need(lambda: "lacks subscribers" in lander.warnings(), "the patience ends")
time.sleep(2)
lander.node.process.send_signal(signal.SIGSTOP)
first = lander.program().subscriber("/n1/notes")
need(lambda: first.matched, "discovery")
time.sleep(2)
if CONTROL:
    lander.node.process.send_signal(signal.SIGCONT)
    need(lambda: len(first.got) == 4, "the first messages arrive")
    time.sleep(1)
first.program.kill()
lander.node.process.send_signal(signal.SIGCONT)
for number in range(4, 14):
    rover.put("finding", "/notes", number)
need(lambda: lander.warnings().count("lacks subscribers") == 2, "the patience ends again", 40)
time.sleep(3)
second = lander.program().subscriber("/n1/notes")
need(lambda: second.got, "the second subscriber is served", 40)
rover.put("finding", "/notes", 14)
need(lambda: "14" in second.texts, "the last message arrives", 60)
missing = lambda: [n for n in range(15) if str(n) not in first.texts + second.texts]
until(lambda: not missing(), 5)
assert lander.stored("finding", "/notes") == [str(n) for n in range(15)]
print(lander.warnings(), end="")
verdict(
    not missing(),
    f"{DDS}: the node has all 15 messages; those that reached no subscriber: {spans(missing())}",
)
