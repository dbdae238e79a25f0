"""A long pause of the bridge loses nothing that a node or a transient-local publisher keeps.

Both robots' bridges are stopped for 55 s. Meanwhile the rover writes warnings that live for 120 s, and a program of its publishes a
history and a map. Expected: the lander's volatile subscribers get all once and in order, and the newest map. With --control the pause is 5 s.
With --shorter it is 25 s, which outlasts only the programs' leases.
"""
# Variants: --shorter

import signal
import sys
import time

import lab
from connectors_lab import CONTROL, DDS, Robot, need, until, verdict

TOPICS = [
    {"name": "/alarm", "type": "warning"},
    {"name": "/notes", "type": "finding", "qos": "transient-local"},
    {"name": "/map", "type": "map.coarse", "qos": "transient-local"},
]
nodes = lab.team(2)
for node in nodes:
    file = node.dir / "team.toml"
    file.write_text(file.read_text().replace('priority = 1\nexpiry = "2s"', 'priority = 1\nexpiry = "120s"'))
    node.start()
lander, rover = (Robot(node, index + 1, TOPICS).start_bridge() for index, node in enumerate(nodes))
sender, receiver = rover.program(), lander.program()
publishers = [sender.publisher(topic, latched=True) for topic in ("/notes", "/map")]
alarms, notes, maps = subscribers = [receiver.subscriber(f"/n1{topic['name']}") for topic in TOPICS]
need(lambda: all(it.matched for it in publishers + subscribers), "discovery")


def send(text: str) -> None:
    rover.put("warning", "/alarm", text)
    for publisher in publishers:
        publisher.write(text)


def has_arrived(text: str) -> bool:
    return all(it.texts[-1:] == [text] for it in subscribers)


send("before")
need(lambda: has_arrived("before"), "the first messages arrive")
time.sleep(3)
for robot in lander, rover:
    robot.bridge.send_signal(signal.SIGSTOP)
time.sleep(1)
send("during")
time.sleep(4 if CONTROL else 24 if "--shorter" in sys.argv else 54)
for robot in lander, rover:
    robot.bridge.send_signal(signal.SIGCONT)
send("waking")
time.sleep(8)
send("after")
verdict(
    until(lambda: has_arrived("after"), 20)
    and alarms.texts == notes.texts == ["before", "during", "waking", "after"],
    f"{DDS}: the subscribers got {[it.texts for it in subscribers]}, and the node has {rover.stored('finding', '/notes')}",
)
