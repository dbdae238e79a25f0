"""Bulk `all` messages stay in the node "until the reliable subscribers have acknowledged them".

The file says `subscribers = 2`: a planner and a recorder, both reliable. The planner restarts in an orderly way, and
four findings arrive meanwhile. Expected: they wait, as the topic lacks subscribers, and the planner gets them.
With --echo the file gives no number, and the other subscriber is a best-effort viewer, so nobody acknowledges them.
With --control there is only the planner.
"""
# Variants: --echo

import sys
import time

from connectors_lab import CONTROL, DDS, need, robots, spans, verdict

ECHO = "--echo" in sys.argv
lander, rover = robots(
    2, [{"name": "/notes", "type": "finding", **({} if ECHO else {"subscribers": 2 - CONTROL})}]
)
lander.start_bridge()
first = lander.program().subscriber("/n1/notes")
others = [] if CONTROL else [lander.program().subscriber("/n1/notes", reliable=not ECHO)]
need(lambda: all(it.matched for it in [first, *others]), "discovery")
rover.put("finding", "/notes", 0)
need(lambda: first.got, "the first finding arrives")
time.sleep(2)
first.program.quit()
time.sleep(1)
for number in range(1, 5):
    rover.put("finding", "/notes", number)
need(lambda: len(lander.stored("finding", "/notes")) == 5, "they cross")
time.sleep(2)
second = lander.program().subscriber("/n1/notes")
need(lambda: second.matched, "discovery")
time.sleep(1)
rover.put("finding", "/notes", 5)
need(lambda: "5" in second.texts, "the last finding arrives")
got = sorted({int(text) for text in first.texts + second.texts})
verdict(got == list(range(6)), f"{DDS}: 0-5 were saved; over its two lives the planner got {spans(got)}")
