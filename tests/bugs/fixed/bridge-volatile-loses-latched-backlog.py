"""A reliable subscriber gets every message of a bulk `all` topic's backlog.

Twenty topics have `qos = "transient-local"`, and each has one reliable, volatile subscriber, which is ROS's default. A rover writes
200 small messages on each, and the lander's bridge then starts. There is no fault. Expected: every subscriber gets all of them.
It is played up to three times. With --control the topics have the default qos.
"""

import time

import rille

import lab
from connectors_lab import CONTROL, DDS, cdr, need, robots, spans, verdict

COUNT, qos = 200, {} if CONTROL else {"qos": "transient-local"}
topics = [f"/notes{number}" for number in range(20)]
lander, rover = robots(2, [{"name": topic, "type": "finding", **qos} for topic in topics], 20_000_000)
program, client = lander.program(), rille.Client(rover.node.dir)
ends = {topic: program.subscriber("/n1" + topic) for topic in topics}
for first in range(0, 3 * (COUNT + 1), COUNT + 1):
    last = first + COUNT
    batch = [("finding", topic, cdr(str(number))) for topic in topics for number in range(first, last)]
    client.wait_replicated(client.write_batch(batch)[-1], timeout=30)
    lander.start_bridge(env={"XDG_STATE_HOME": str(lab.FOLDER / "state")})
    need(lambda: any(str(last - 1) in end.texts for end in ends.values()), "a backlog arrives")
    time.sleep(2)
    client.write_batch([("finding", topic, cdr(str(last))) for topic in topics])
    need(lambda: all(str(last) in end.texts for end in ends.values()), "the last messages arrive")
    lander.stop_bridge()
    lacks = {topic: sorted(set(range(last)) - set(map(int, end.texts))) for topic, end in ends.items()}
    lacks = {topic: spans(numbers) for topic, numbers in lacks.items() if numbers}
    if lacks:
        break
verdict(
    not lacks,
    f"{DDS}: of messages 0-{last}, {len(lacks)} of 20 subscribers lack some: {lacks}; the bridge logged {lander.warnings()!r}",
)
