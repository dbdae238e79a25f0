"""A subscriber that has long been connected gets the newest message of each publisher of a `latest` topic.

No fault. A reliable, volatile subscriber (the ROS default) runs on the robot and on a teammate. Three transient-local
publishers, all found beforehand, each send one message and stay. Expected: both subscribers get all three.
With --control one publisher sends all three. With --busy the teammate's program is frozen for four seconds around each message.
"""
# Variants: --busy

import itertools
import signal
import sys
import time

from connectors_lab import CONTROL, DDS, need, robots, until, verdict

lander, rover = robots(2, [{"name": "/mode", "type": "map.coarse", "qos": "transient-local"}])
lander.start_bridge(), rover.start_bridge()
far, near = (
    lander.program(udp="--busy" in sys.argv).subscriber("/n1/mode"),
    rover.program().subscriber("/mode"),
)
publishers = [rover.program().publisher("/mode", latched=True, depth=1) for _ in range(3)]
need(lambda: far.matched and near.matched == 3 and all(it.matched == 2 for it in publishers), "discovery")
time.sleep(3)
texts = ["go", "slow", "stop"]
for publisher, text in zip(publishers[:1] * 3 if CONTROL else publishers, texts):
    if "--busy" in sys.argv:
        far.program.signal(signal.SIGSTOP)
    publisher.write(text)
    need(
        lambda: (
            text
            in lander.stored("map.coarse", "/mode")
            + [t for p in "12" for t in lander.stored("map.coarse", f"/mode#{p}")]
        ),
        "it crosses",
    )
    if "--busy" in sys.argv:
        time.sleep(4)
        far.program.signal(signal.SIGCONT)
        until(lambda: text in far.texts, 10)
    until(lambda: text in far.texts, 3)
# The newest comes again if an older publisher's message was unacknowledged, and so may have come after it (details.md).
may_repeat = "--busy" in sys.argv and not CONTROL and len(far.texts) <= 5 and far.texts.count("go") == 1
got = [text for text, _ in itertools.groupby(far.texts)] if may_repeat else far.texts
verdict(got == texts, f"{DDS}: on the robot a subscriber got {near.texts}; on the teammate {far.texts}")
