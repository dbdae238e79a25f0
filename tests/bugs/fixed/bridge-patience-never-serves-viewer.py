#!/usr/bin/env python3
"""After --patience, "best-effort subscribers will do" (ros2.md, Backlogs).

The lander's bridge has --patience 5s, and a reliable recorder and a best-effort viewer hear the rover's notes. The recorder crashes.
The viewer then gets no further note, however long it waits, while the cursor moves on and lets the node prune them.
--brief: nothing crashes, and the length of the patience plays no part. Once it has ended, a reliable subscriber is there for 2 s. The viewer comes later.
--control: the recorder ends cleanly, or with --brief does not come.
"""
# Variants: --brief --kilted

import sys
import time

from clients_lab import CONTROL, robots
from connectors_lab import LEASE, need, spans, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
lander.start_bridge("--patience", "5s")
program = lander.program()
if "--brief" in sys.argv:
    need(lambda: "may now prune" in lander.warnings(), "the patience ends")
    if not CONTROL:
        recorder = program.subscriber("/n1/notes")
        need(lambda: recorder.matched, "the recorder finds the bridge")
    time.sleep(2)
    program.quit()
    time.sleep(5)
    viewer = lander.program().subscriber("/n1/notes", reliable=False)
else:
    recorder, viewer = (
        program.subscriber("/n1/notes"),
        lander.program().subscriber("/n1/notes", reliable=False),
    )
    need(lambda: recorder.matched and viewer.matched, "both find the bridge")
    rover.put("finding", "/notes", -1)
    need(lambda: recorder.got and viewer.got, "both hear a note")
    time.sleep(2)
    program.quit() if CONTROL else program.kill()

last = LEASE + 20
for number in range(last + 1):
    rover.put("finding", "/notes", number)
    time.sleep(1)
holds = until(lambda: str(last) in viewer.texts, 20)
need(lambda: viewer.matched and lander.bridge.poll() is None, "the viewer and the bridge are there", 1)
verdict(
    holds,
    f"of notes 0-{last} the viewer got {spans(int(it) for it in viewer.texts if it != '-1')}; log: {lander.warnings()!r}",
)
