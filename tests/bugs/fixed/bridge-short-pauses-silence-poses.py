"""From ros2.md: after a pause "the topics go on", and only the next half second counts as from before it.

The rover's bridge is paused for 0.25 s in every 0.6 s, as on a host that swaps, for 8 s. Poses (10 Hz) live for 2 s, so
even with that allowance none is near its expiry. Expected: they go on. With --control it runs for 0.7 s between pauses.
"""

import signal
import threading
import time

from connectors_lab import CONTROL, DDS, need, robots, spans, verdict

lander, rover = robots(2, [{"name": "/odom", "type": "pose"}])
lander.start_bridge(), rover.start_bridge()
heard, out = lander.program().subscriber("/n1/odom"), rover.program().publisher("/odom")
need(lambda: heard.matched and out.matched, "discovery")
need(lambda: out.write(-1) or heard.got, "a pose arrives")


def stutter():
    while True:
        rover.bridge.send_signal(signal.SIGSTOP), time.sleep(0.25)
        rover.bridge.send_signal(signal.SIGCONT), time.sleep(0.7 if CONTROL else 0.35)


threading.Thread(target=stutter, daemon=True).start()
for number in range(80):
    out.write(number), time.sleep(0.1)
got = [int(text) for text in heard.texts if text != "-1"]
verdict(
    sum(it >= 40 for it in got) >= 10,
    f"{DDS}: of poses 0-79, arrived: {spans(got)}; the bridge logged {rover.warnings()!r}",
)
