"""P3: the messages of a time-sensitive `all` topic reach a ROS subscriber once and in order.

A rover sends five warnings that live for 30 s, and the lander's subscriber gets them. The lander's bridge and node are stopped
with SIGTERM and started again, and the rover sends a sixth. Expected: the subscriber has 0-5. With --control only the node restarts.
With --bridge only the bridge does. With --freeze neither does, but an unrelated ROS program is frozen for longer than its lease.
"""
# Variants: --freeze

import signal
import sys
import time

import lab
from connectors_lab import CONTROL, DDS, LEASE, Robot, need, spans, verdict

nodes = lab.team(2)
for node in nodes:
    file = node.dir / "team.toml"
    file.write_text(file.read_text().replace('priority = 1\nexpiry = "2s"', 'priority = 1\nexpiry = "30s"'))
    node.start()
lander, rover = (
    Robot(node, index + 1, [{"name": "/alarm", "type": "warning"}]) for index, node in enumerate(nodes)
)
state = ("--state", str(lab.FOLDER / "state"))
lander.start_bridge(*state)
alarms = lander.program().subscriber("/n1/alarm")
other = lander.program()
other.publisher("/unrelated")
need(lambda: alarms.matched, "discovery")
time.sleep(2)
for number in range(5):
    rover.put("warning", "/alarm", number)
need(lambda: alarms.texts == list("01234"), "the first warnings arrive")
time.sleep(1)

if "--freeze" in sys.argv:
    other.signal(signal.SIGSTOP)
    time.sleep(LEASE + 4)
    other.signal(signal.SIGCONT)
else:
    if not CONTROL:
        lander.stop_bridge()
    if "--bridge" not in sys.argv:
        # The link comes back a few seconds after the robot's programs do.
        rover.node.process.send_signal(signal.SIGSTOP)
        lander.node.process.terminate()
        lander.node.process.wait()
        lander.node.start()
    if not CONTROL:
        lander.start_bridge(*state)
time.sleep(4)
rover.node.process.send_signal(signal.SIGCONT)
time.sleep(3)
rover.put("warning", "/alarm", 5)
need(lambda: "5" in alarms.texts, "the last warning arrives")
print(lander.warnings(), end="")
verdict(alarms.texts == list("012345"), f"{DDS}: the subscriber got {spans(map(int, alarms.texts))}")
