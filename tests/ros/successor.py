#!/usr/bin/env python3
"""Shows with plain ROS nodes that a publisher cannot reach a crashed subscriber's volatile successor alone.

It runs like a script of tests/bugs, and prints what the healthy subscriber and the successor have after each try.
"""

import time

from connectors_lab import Robot, lab, need

robot = Robot(lab.team(2)[0], 1, [])
for latched in False, True:
    topic, source = f"/notes_{latched}", robot.program()
    healthy, doomed = (robot.program().subscriber(topic) for _ in range(2))
    notes = source.publisher(topic, latched=latched)
    need(lambda: notes.matched == 2, "the publisher finds both")
    doomed.program.kill()
    notes.write("missed")
    need(lambda: healthy.got, "the healthy one has the note")
    successor = robot.program().subscriber(topic)
    need(lambda: successor.matched, "the successor finds the publisher")
    other = source.publisher(topic, latched=latched)
    time.sleep(8)
    print(f"transient-local {latched}, sent once: {healthy.texts} and {successor.texts}")
    for name, publisher in ("the same", notes), ("a new", other):
        publisher.write("missed")
        time.sleep(4)
        print(f"  again, by {name} publisher: {healthy.texts} and {successor.texts}")
