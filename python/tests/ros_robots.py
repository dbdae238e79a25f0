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
    { name = "/map", message = "std_msgs/msg/String", type = "map.coarse", qos = "transient-local" },
]
"""
RELIABLE = Qos(Policy.Reliability.Reliable(10**10), Policy.History.KeepAll)
LATCHED = Qos(Policy.Reliability.Reliable(10**10), Policy.Durability.TransientLocal)
SENSOR = Qos(Policy.Reliability.BestEffort)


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

    def start_bridge(self) -> None:
        file = self.node.directory / "bridge.toml"
        file.write_text(BRIDGE_FILE)
        options = ["--node", str(self.node.directory), "--domain", str(self.domain)]
        self.bridge = subprocess.Popen([BINARY.with_name("rille-ros2"), file, *options])
        self.cleanup.callback(self.bridge.kill)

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
    cursor = "ros2:/science/notes"
    eventually(lambda: not list(lander.node.client.subscribe("finding", cursor=cursor, follow=False)))
    lander.bridge.terminate()
    assert lander.bridge.wait(LONG) == 0
    rover.node.client.write("finding", "/science/notes", b"not CDR")
    notes.write(String("meanwhile"))
    eventually(lambda: len(lander.records("finding")) == len(sent) + 2)
    lander.start_bridge()
    assert texts(heard, 1) == ["meanwhile"]

    print("nothing came back, or went to the wrong topic")
    time.sleep(1)
    assert [arrived(reader) for reader in [heard, *strays]] == [[]] * 5
    assert [record.id.origin for record in rover.records("finding")] == ["rover-1"] * (len(sent) + 2)


def main(directory: Path) -> None:
    assert [name for _, name in socket.if_nameindex()] == ["lo"]
    subprocess.run(["ip", "link", "set", "lo", "up", "multicast", "on"], check=True)
    team = ["--nodes", "lander,rover-1", "--addresses", free_addresses(2)]
    subprocess.run([BINARY, "init", directory, *team], check=True)
    with contextlib.ExitStack() as cleanup:
        play(Robot(directory / "lander", 1, cleanup), Robot(directory / "rover-1", 2, cleanup))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
