#!/usr/bin/env python3
"""Promised: "the bridge and the robot's programs may start in any order".

The lander's programs have 1,500 publishers and subscribers of other topics, as about a hundred ROS nodes have with their services.
One subscribes to 30 topics of one of seven teammates. Then the bridge starts. Expected: each subscriber gets its message.
It is a race, so the bridge is started up to three times. With --control the other 1,500 are left out.
"""

import time

import rille

from connectors_lab import CONTROL, DDS, cdr, need, robots, until, verdict

topics = [{"name": f"/t{number}", "type": ["finding", "map.coarse"][number % 2]} for number in range(30)]
lander, *rovers = robots(8, topics)
programs = [lander.program() for _ in range(5)]
for number in range(0 if CONTROL else 1500):
    program = programs[number % 5]
    (program.subscriber if number % 2 else program.publisher)(f"/other{number}")
program = lander.program()
heard = [program.subscriber("/n1" + topic["name"]) for topic in topics]
time.sleep(8)
client = rille.Client(rovers[0].node.dir)
for start in "123":
    lander.start_bridge()
    time.sleep(3)
    need(lambda: all(end.matched for end in heard), "the subscribers find the bridge")
    client.write_batch([(topic["type"], topic["name"], cdr(start)) for topic in topics])
    silent = lambda: [topic["name"] for topic, end in zip(topics, heard) if start not in end.texts]
    if not until(lambda: not silent(), 30):
        break
    lander.stop_bridge()
if silent():
    fresh = lander.program().subscriber("/n1" + silent()[0], latched=int(silent()[0][2:]) % 2)
    until(lambda: fresh.got, 10)
    print(f"a new subscriber of {silent()[0]} got {fresh.texts}")
verdict(
    not silent(),
    f"{DDS}: at start {start}, {len(silent())} of 30 matched subscribers got nothing in 30 s; the bridge logged {lander.warnings()!r}",
)
