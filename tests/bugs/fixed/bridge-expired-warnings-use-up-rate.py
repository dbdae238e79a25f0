"""A program publishes 50 warnings a second, half the type's `max_rate`, and its node is frozen for 8 s.

Expected: those of the freeze's last second, which have a second to live, arrive when it ends. With --control the
program publishes only from that second on, so no expired warnings wait before them.
"""

import signal
import time

from connectors_lab import CONTROL, DDS, need, now, robots, spans, verdict

lander, rover = robots(2, [{"name": "/warn", "type": "warning"}])
lander.start_bridge(), rover.start_bridge()
heard, out = lander.program().subscriber("/n1/warn"), rover.program().publisher("/warn")
need(lambda: heard.matched and out.matched, "discovery")
need(lambda: out.write(-1) or heard.got, "a warning arrives")
rover.node.process.send_signal(signal.SIGSTOP)
began = now()
for number in range(350 * CONTROL, 450):
    time.sleep(max(0, began + number / 50 - now()))
    if number == 400:
        rover.node.process.send_signal(signal.SIGCONT)
    out.write(number)
time.sleep(2)
missing = [it for it in range(375, 450) if str(it) not in heard.texts]
verdict(
    not missing,
    f"{DDS}: the node woke at 400; of 375-449, missing: {spans(missing)}; {rover.warnings()[:220]!r}",
)
