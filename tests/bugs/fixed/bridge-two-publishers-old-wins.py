"""A bulk `latest` topic carries the newest message.

Two programs publish on /mode. While the node restarts, one publishes "older", and a second later the other "newer".
This is done both ways round. Expected: the node ends with "newer". With --control the node runs throughout.
"""

import time

from connectors_lab import CONTROL, DDS, need, robots, until, verdict

lander, rover = robots(2, [{"name": "/mode", "type": "map.coarse"}])
rover.start_bridge()
ends = [rover.program().publisher("/mode", depth=10) for _ in range(2)]
current = lambda: (rover.stored("map.coarse", "/mode") or [None])[-1]
need(lambda: all(end.matched for end in ends), "discovery")
for index, end in enumerate(ends):
    need(
        lambda: end.write(f"hello-{index}") or time.sleep(0.2) or current() == f"hello-{index}",
        "messages flow",
    )
results = []
for first, second in [ends, ends[::-1]]:
    if not CONTROL:
        rover.node.process.terminate()
        rover.node.process.wait()
    for end, text in [(first, "oldest"), (first, "older"), (second, "newer")]:
        end.write(text)
        time.sleep(1)
    CONTROL or rover.node.start()
    until(lambda: current() in ("older", "newer"), 10)
    time.sleep(2)
    results.append(current())
verdict(
    results == ["newer"] * 2, f"{DDS}: the last message was 'newer' both times; the node ended with {results}"
)
