#!/usr/bin/env python3
"""After a pause of the bridge "the topics go on", or else it "joins the domain anew". Shown on Fast DDS.

The bridge is stopped for 28 s, runs for a second, and is stopped for 28 s again. From 5 s later, a healthy program and a teammate each publish 20
messages, one a second. Expected: all of those arrive. With --control there is only the first pause. With --busy the program also publishes meanwhile.
"""

import signal
import sys
import time

from connectors_lab import CONTROL, DDS, need, now, robots, spans, until, verdict

lander, rover = robots(2, [{"name": "/out", "type": "finding"}, {"name": "/in", "type": "finding"}])
program = rover.program()
publisher, subscriber = program.publisher("/out"), program.subscriber("/n0/in")
rover.start_bridge()
began = now()
need(lambda: publisher.matched and subscriber.matched, "discovery")
time.sleep(1)
publisher.write("first"), lander.put("finding", "/in", "first")
need(lambda: subscriber.got and rover.stored("finding", "/out"), "both ways work")


def wait(seconds: float) -> None:
    end = now() + seconds
    while now() < end:
        if "--busy" in sys.argv:
            publisher.write("meanwhile")
        time.sleep(0.1)


wait(began + 11.5 - now())  # The bridge announces itself every 10 s.
for _ in range(1 if CONTROL else 2):
    rover.bridge.send_signal(signal.SIGSTOP)
    wait(28)
    rover.bridge.send_signal(signal.SIGCONT)
    wait(1)
wait(4)
for number in range(20):
    publisher.write(number), lander.put("finding", "/in", number)
    time.sleep(1)
until(lambda: "19" in subscriber.texts and "19" in rover.stored("finding", "/out"), 10)
saved, heard = (
    [int(text) for text in texts if text.isdigit()]
    for texts in (rover.stored("finding", "/out"), subscriber.texts)
)
verdict(
    saved == heard == list(range(20)),
    f"{DDS}: of 0-19 the node has {spans(saved)}, and the subscriber {spans(heard)}; the program sees {publisher.matched} readers and "
    f"{subscriber.matched} writers; the bridge logged {rover.warnings()!r}",
)
