#!/usr/bin/env python3
"""A one-hop time-sensitive record arrives within 500 ms, and the bridge gives what a ROS node with its QoS would (ros2.md).

A rover publishes collision warnings at 20 Hz. A healthy subscriber on the lander has been getting each within milliseconds, long
after the bridges' start. Then other programs subscribe to the topic: first one, as `ros2 topic echo` would, and later eight, 0.4 s
apart, as in a launch. For each newcomer the bridge stops the topic for 0.5 s, and between two such stops it publishes one message
at most. So the healthy subscriber's warnings come late, and in the launch they expire in the bridge, which logs nothing.
--control: the others subscribe to another topic.
"""

import threading
import time

from clients_lab import CONTROL, robots
from connectors_lab import need, now, verdict

lander, rover = robots(2, [{"name": "/collision", "type": "warning"}])
lander.start_bridge(), rover.start_bridge()
healthy, others = lander.program().subscriber("/n1/collision"), [lander.program() for _ in range(9)]
source = rover.program().publisher("/collision")
need(lambda: source.matched and healthy.matched, "the programs find the bridges")
time.sleep(8)
sent = {}


def phase(name: str, newcomers: list) -> tuple[int, int]:
    def subscribe() -> None:
        time.sleep(1)
        for program in newcomers:
            program.subscriber("/other" if CONTROL else "/n1/collision")
            time.sleep(0.4)

    threading.Thread(target=subscribe).start()
    texts = [f"{name}-{number}" for number in range(140)]
    for text in texts:
        sent[text] = now()
        source.write(text)
        time.sleep(0.05)
    time.sleep(2.5)
    delays = [at - sent[text] for at, text in healthy.got if text in texts]
    late, lost = sum(it > 0.5 for it in delays), len(texts) - len(delays)
    print(f"{name}: {late} of {len(texts)} late, {lost} lost, longest delay {max(delays) * 1000:.0f} ms")
    return late, lost


assert phase("quiet", []) == (0, 0), "the host is too busy"
results = [phase("one", others[:1]), phase("launch", others[1:])]
late, lost = map(sum, zip(*results))
print(f"the bridges' logs: {lander.warnings() + rover.warnings()!r}")
verdict(
    late + lost == 0, f"of 280 warnings for a healthy subscriber, {late} came after 500 ms and {lost} never"
)
