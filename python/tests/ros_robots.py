"""Plays robots' ROS 2 programs with Cyclone DDS, against bridges and nodes. `test_ros2.py` runs it.

It must have a network namespace of its own, so that DDS discovery reaches nothing else.
"""

import contextlib
import socket
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from conftest import BINARY, LONG, Node, eventually, free_addresses
from cyclonedds.domain import DomainParticipant
from cyclonedds.idl import IdlStruct
from cyclonedds.idl.types import float64
from cyclonedds.pub import DataWriter
from cyclonedds.qos import Policy, Qos
from cyclonedds.sub import DataReader
from cyclonedds.topic import Topic

import rille

BRIDGE_FILE = """format = 1
topic = [
    { name = "/position", message = "geometry_msgs/msg/Point", type = "pose" },
    { name = "/science/notes", message = "std_msgs/msg/String", type = "finding" },
    { name = "/chatter", message = "std_msgs/msg/String", type = "finding" },
    { name = "/log", message = "std_msgs/msg/String", type = "finding" },
    { name = "/map", message = "std_msgs/msg/String", type = "map.coarse", qos = "transient-local" },
]
"""
RELIABLE = Qos(Policy.Reliability.Reliable(10**10), Policy.History.KeepAll)
LATCHED = Qos(Policy.Reliability.Reliable(10**10), Policy.Durability.TransientLocal)
SENSOR = Qos(Policy.Reliability.BestEffort)
# Seconds after which the bridge has given up a silent Cyclone DDS program, whose lease is ten.
PAST_LEASE = 13


@dataclass
class String(IdlStruct, typename="std_msgs::msg::dds_::String_"):
    data: str


@dataclass
class Point(IdlStruct, typename="geometry_msgs::msg::dds_::Point_"):
    x: float64
    y: float64
    z: float64


class Robot:
    """A node, its bridge, and a ROS domain of its own."""

    def __init__(self, directory: Path, domain: int, cleanup: contextlib.ExitStack) -> None:
        self.node, self.domain, self.cleanup = Node(directory), domain, cleanup
        cleanup.callback(self.node.kill)
        self.node.start()
        self.participant = DomainParticipant(domain)

    def start_bridge(self, *more: str) -> None:
        file = self.node.directory / "bridge.toml"
        file.write_text(BRIDGE_FILE)
        options = ["--node", str(self.node.directory), "--domain", str(self.domain), *more]
        self.bridge = subprocess.Popen([BINARY.with_name("rille-ros2"), file, *options])
        self.cleanup.callback(self.bridge.kill)

    def stop_bridge(self) -> None:
        self.bridge.terminate()
        assert self.bridge.wait(LONG) == 0

    def has_passed_everything(self, topic: str) -> bool:
        return not list(self.node.client.subscribe("finding", cursor="ros2:" + topic, follow=False))

    def publisher(self, topic: str, message: type, qos: Qos) -> DataWriter[Any]:
        return DataWriter(self.participant, Topic(self.participant, "rt" + topic, message), qos)

    def subscriber(self, topic: str, message: type, qos: Qos) -> DataReader[Any]:
        return DataReader(self.participant, Topic(self.participant, "rt" + topic, message), qos)

    def records(self, kind: str) -> list[rille.Record]:
        events = self.node.client.subscribe(kind, follow=False)
        return [event for event in events if isinstance(event, rille.Record)]


def arrived(reader: DataReader[Any]) -> list[Any]:
    return [sample for sample in reader.take(1000) if isinstance(sample, String | Point)]


def texts(reader: DataReader[Any], count: int) -> list[str]:
    found: list[str] = []
    deadline = time.monotonic() + LONG
    while len(found) < count and time.monotonic() < deadline:
        found += [sample.data for sample in arrived(reader)]
        time.sleep(0.02)
    return found


def play(lander: Robot, rover: Robot) -> None:
    # Published before any bridge runs, and large enough for DDS to cut it into fragments.
    chart, large = rover.publisher("/map", String, LATCHED), "crater " * 30_000
    chart.write(String(large))
    notes = rover.publisher("/science/notes", String, RELIABLE)
    heard = lander.subscriber("/rover_1/science/notes", String, RELIABLE)
    strays = [
        rover.subscriber("/rover_1/science/notes", String, RELIABLE),
        rover.subscriber("/lander/science/notes", String, RELIABLE),
        lander.subscriber("/science/notes", String, RELIABLE),
        lander.subscriber("/rover_1/chatter", String, RELIABLE),
    ]
    lander.start_bridge()
    rover.start_bridge()

    print("an `all` type carries every message in order, as rosbag would store it")
    eventually(lambda: notes.get_matched_subscriptions() and heard.get_matched_publications())
    sent = [f"basalte é {'x' * index}" for index in range(300)]
    for text in sent:
        notes.write(String(text))
    assert texts(heard, len(sent)) == sent
    assert String.deserialize(lander.records("finding")[0].payload) == String(sent[0])

    print("a late subscriber gets the current value of a `latest` type")
    eventually(lambda: lander.records("map.coarse"))
    assert texts(lander.subscriber("/rover_1/map", String, LATCHED), 1) == [large]

    print("best-effort poses travel the other way, also after the node restarts")
    position = lander.publisher("/position", Point, SENSOR)
    seen = rover.subscriber("/lander/position", Point, SENSOR)

    def is_seen(point: Point) -> bool:
        position.write(point)
        return point in arrived(seen)

    eventually(lambda: is_seen(Point(1.5, -2.0, 0.25)))
    lander.node.restart()
    eventually(lambda: is_seen(Point(3.0, 0.0, 0.0)))

    print("what arrives while the bridge is stopped is published once, and a foreign payload never")
    eventually(lambda: lander.has_passed_everything("/science/notes"))
    lander.stop_bridge()
    rover.node.client.write("finding", "/science/notes", b"not CDR")
    notes.write(String("meanwhile"))
    eventually(lambda: len(lander.records("finding")) == len(sent) + 2)
    lander.start_bridge()
    assert texts(heard, 1) == ["meanwhile"]
    eventually(lambda: lander.has_passed_everything("/science/notes"))

    print("nothing came back, or went to the wrong topic")
    time.sleep(1)
    assert [arrived(reader) for reader in [heard, *strays]] == [[]] * 5
    assert [record.id.origin for record in rover.records("finding")] == ["rover-1"] * (len(sent) + 2)


def play_absent_subscribers(lander: Robot, rover: Robot) -> None:
    def send(topic: str, sent: list[str]) -> None:
        for text in sent:
            rover.node.client.write("finding", topic, String(text).serialize())

    print("a backlog waits for a late subscriber, and holds up no other topic")
    lander.stop_bridge()
    backlog = [f"entry {index}" for index in range(50)]
    send("/log", backlog)
    send("/science/notes", ["after the backlog"])
    heard = lander.subscriber("/rover_1/science/notes", String, RELIABLE)
    lander.start_bridge()
    assert texts(heard, 1) == ["after the backlog"]
    eventually(lambda: lander.has_passed_everything("/science/notes"))
    log = lander.subscriber("/rover_1/log", String, RELIABLE)
    assert texts(log, len(backlog)) == backlog

    print("what comes between one subscriber and the next goes to the next")
    eventually(lambda: lander.has_passed_everything("/log"))
    del log
    send("/log", ["between"])
    send("/science/notes", ["after that"])
    assert texts(heard, 1) == ["after that"]
    assert texts(lander.subscriber("/rover_1/log", String, RELIABLE), 1) == ["between"]

    print("a topic that nobody subscribes to does not keep the node from pruning")
    lander.stop_bridge()
    send("/log", ["unwanted"])
    eventually(lambda: String.deserialize(lander.records("finding")[-1].payload) == String("unwanted"))
    lander.start_bridge("--patience", "1s")
    eventually(lambda: lander.has_passed_everything("/log"))


def play_silence(lander: Robot, rover: Robot) -> None:
    print("programs that were silent for longer than their lease are heard again, and hear again")
    lander.stop_bridge()
    lander.start_bridge()
    chatter = rover.publisher("/chatter", String, RELIABLE)
    heard = lander.subscriber("/rover_1/chatter", String, RELIABLE)
    eventually(lambda: chatter.get_matched_subscriptions() and heard.get_matched_publications())
    chatter.write(String("before"))
    assert texts(heard, 1) == ["before"]
    subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
    time.sleep(PAST_LEASE)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    def is_heard() -> bool:
        chatter.write(String("after"))
        return String("after") in arrived(heard)

    eventually(is_heard)


def main(directory: Path) -> None:
    assert [name for _, name in socket.if_nameindex()] == ["lo"]
    subprocess.run(["ip", "link", "set", "lo", "up", "multicast", "on"], check=True)
    team = ["--nodes", "lander,rover-1", "--addresses", free_addresses(2)]
    subprocess.run([BINARY, "init", directory, *team], check=True)
    with contextlib.ExitStack() as cleanup:
        robots = Robot(directory / "lander", 1, cleanup), Robot(directory / "rover-1", 2, cleanup)
        play(*robots)
        play_absent_subscribers(*robots)
        play_silence(*robots)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
