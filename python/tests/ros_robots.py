"""Plays robots' ROS 2 programs against bridges and nodes. `test_ros2.py` runs it.

It must have network and mount namespaces of its own, so that DDS discovery reaches nothing else.
"""

# Cyclone's `sequence` and `array` take arguments that its own annotations do not allow.
# mypy: disable-error-code="type-arg, valid-type"

import contextlib
import socket
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from conftest import BINARY, LONG, Node, eventually, free_addresses
from cyclonedds.idl import IdlStruct
from cyclonedds.idl.types import array, float64, sequence, uint8
from dds import Cyclone, Endpoint, FastDds, Program, Qos

import rille

BRIDGE_FILE = """format = 1
topic = [
    { name = "/position", message = "geometry_msgs/msg/Point", type = "pose" },
    { name = "/science/notes", message = "std_msgs/String", type = "finding", subscribers = 1 },
    { name = "/chatter", message = "std_msgs/String", type = "finding", subscribers = 1 },
    { name = "/log", message = "std_msgs/String", type = "finding" },
    { name = "/orders", message = "std_msgs/String", type = "finding", subscribers = 2 },
    { name = "/events", message = "std_msgs/String", type = "finding", qos = "transient-local" },
    { name = "/map", message = "std_msgs/String", type = "map.coarse", qos = "transient-local" },
    { name = "/tf_static", message = "std_msgs/String", type = "map.coarse", qos = "transient-local" },
]
"""
SENSOR, RELIABLE, LATCHED = Qos.SENSOR, Qos.RELIABLE, Qos.LATCHED
# The lander's release has GIDs of 24 bytes, and the rover's of 16.
DISTROS = {1: "humble", 2: "jazzy"}


@dataclass
class String(IdlStruct, typename="std_msgs::msg::dds_::String_"):
    data: str


@dataclass
class Point(IdlStruct, typename="geometry_msgs::msg::dds_::Point_"):
    x: float64
    y: float64
    z: float64


@dataclass
class NodeInfo(IdlStruct, typename="rmw_dds_common::msg::dds_::NodeEntitiesInfo_"):
    namespace: str
    name: str
    readers: sequence[uint8]
    writers: sequence[uint8]


@dataclass
class HumbleInfo(IdlStruct, typename="rmw_dds_common::msg::dds_::ParticipantEntitiesInfo_"):
    gid: array[uint8, 24]
    nodes: sequence[NodeInfo]


@dataclass
class JazzyInfo(IdlStruct, typename="rmw_dds_common::msg::dds_::ParticipantEntitiesInfo_"):
    gid: array[uint8, 16]
    nodes: sequence[NodeInfo]


class Robot:
    """A node, its bridge, and a ROS domain of its own."""

    def __init__(self, directory: Path, domain: int, program: Program, cleanup: contextlib.ExitStack) -> None:
        self.node, self.domain, self.cleanup = Node(directory), domain, cleanup
        cleanup.callback(self.node.kill)
        self.node.start()
        self.program = program

    def start_bridge(self, *more: str) -> None:
        file = self.node.directory / "bridge.toml"
        file.write_text(BRIDGE_FILE)
        state = ["--state", str(self.node.directory.with_name("bridges"))]
        options = ["--node", str(self.node.directory), "--domain", str(self.domain), *state, *more]
        self.bridge = subprocess.Popen(
            [BINARY.with_name("rille-ros2"), file, "--distro", DISTROS[self.domain], *options]
        )
        self.cleanup.callback(self.bridge.kill)

    def stop_bridge(self) -> None:
        self.bridge.terminate()
        assert self.bridge.wait(LONG) == 0

    def has_passed_everything(self, topic: str) -> bool:
        return not list(self.node.client.subscribe("finding", cursor="ros2:" + topic, follow=False))

    def publisher(self, topic: str, message: type[IdlStruct], qos: Qos) -> Endpoint:
        return self.program.open("publisher", "rt" + topic, message, qos)

    def subscriber(self, topic: str, message: type[IdlStruct], qos: Qos) -> Endpoint:
        return self.program.open("subscriber", "rt" + topic, message, qos)

    def send(self, topic: str, sent: list[str]) -> None:
        """Writes records as the bridge would."""
        for text in sent:
            self.node.client.write("finding", topic, String(text).serialize())

    def records(self, kind: str) -> list[rille.Record]:
        events = self.node.client.subscribe(kind, follow=False)
        return [event for event in events if isinstance(event, rille.Record)]


def messages(reader: Endpoint, count: int) -> list[Any]:
    found: list[Any] = []
    deadline = time.monotonic() + LONG
    while len(found) < count and time.monotonic() < deadline:
        found += reader.take()
        time.sleep(0.02)
    return found


def texts(reader: Endpoint, count: int) -> list[str]:
    return [message.data for message in messages(reader, count)]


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
    eventually(lambda: notes.matched() and heard.matched())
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
        return point in seen.take()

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
    assert [reader.take() for reader in [heard, *strays]] == [[]] * 5
    assert [record.id.origin for record in rover.records("finding")] == ["rover-1"] * (len(sent) + 2)


def play_absent_subscribers(lander: Robot, rover: Robot) -> None:
    print("a backlog waits for a late subscriber, and holds up no other topic")
    lander.stop_bridge()
    backlog = [f"entry {index}" for index in range(50)]
    rover.send("/log", backlog)
    rover.send("/science/notes", ["after the backlog"])
    heard = lander.subscriber("/rover_1/science/notes", String, RELIABLE)
    lander.start_bridge()
    assert texts(heard, 1) == ["after the backlog"]
    eventually(lambda: lander.has_passed_everything("/science/notes"))
    log = lander.subscriber("/rover_1/log", String, RELIABLE)
    assert texts(log, len(backlog)) == backlog

    print("what comes between one subscriber and the next goes to the next")
    eventually(lambda: lander.has_passed_everything("/log"))
    log.close()
    rover.send("/log", ["between"])
    rover.send("/science/notes", ["after that"])
    assert texts(heard, 1) == ["after that"]
    assert texts(lander.subscriber("/rover_1/log", String, RELIABLE), 1) == ["between"]

    print("a topic that nobody subscribes to does not keep the node from pruning")
    lander.stop_bridge()
    rover.send("/log", ["unwanted"])
    eventually(lambda: String.deserialize(lander.records("finding")[-1].payload) == String("unwanted"))
    lander.start_bridge("--patience", "1s")
    eventually(lambda: lander.has_passed_everything("/log"))


def play_gathering(lander: Robot, rover: Robot) -> None:
    print("a backlog waits for as many subscribers as the file names")
    rover.send("/orders", ["halt"])
    first = lander.subscriber("/rover_1/orders", String, RELIABLE)
    eventually(lambda: first.matched() and lander.records("finding")[-1].key == "/orders")
    second = lander.subscriber("/rover_1/orders", String, RELIABLE)
    assert [texts(first, 1), texts(second, 1)] == [["halt"]] * 2

    print("a transient-local `all` topic gives early and late subscribers just what was written")
    rover.send("/events", ["one", "two"])
    early = lander.subscriber("/rover_1/events", String, RELIABLE)
    assert texts(early, 2) == ["one", "two"]
    late = lander.subscriber("/rover_1/events", String, LATCHED)
    assert texts(late, 2) == ["one", "two"]
    rover.send("/events", ["three"])
    assert [texts(early, 1), texts(late, 1)] == [["three"]] * 2


def play_latches(lander: Robot, rover: Robot) -> None:
    def in_use() -> dict[str, tuple[int, str]]:
        records = [record for record in lander.node.client.scan("map.coarse", "/tf_static") if record.payload]
        return {record.key: (record.version, String.deserialize(record.payload).data) for record in records}

    def stored() -> dict[str, str]:
        return {key: text for key, (_, text) in in_use().items()}

    def late_subscriber_gets(*expected: str) -> None:
        eventually(lambda: sorted(stored().values()) == sorted(expected))
        late = lander.subscriber("/rover_1/tf_static", String, LATCHED)
        # A writer hands over a replaced message too, before its successor, until it next trims its history.
        missing = set(expected)
        while missing:
            found = texts(late, 1)
            assert found, missing
            missing -= set(found)
        # Fast DDS does not understand the notice by which RustDDS withdraws a writer.
        eventually(lambda: isinstance(lander.program, FastDds) or late.matched() == len(expected))
        late.close()

    print("each transient-local publisher of a `latest` topic keeps its message")
    rover.stop_bridge()
    publishers = {part: rover.publisher("/tf_static", String, LATCHED) for part in ["arm", "camera", "lidar"]}
    for part, publisher in publishers.items():
        publisher.write(String(part))
    rover.start_bridge()
    late_subscriber_gets("arm", "camera", "lidar")

    print("those that leave are forgotten, also while the bridge is stopped, and leave no keys in use")
    publishers.pop(stored()["/tf_static"]).close()
    late_subscriber_gets(*publishers)
    rover.stop_bridge()
    before = in_use()
    publishers.popitem()[1].close()
    rover.start_bridge()
    late_subscriber_gets(*publishers)
    assert in_use() == {key: (version, text) for key, (version, text) in before.items() if text in publishers}

    print("the newest message gets the topic's own name when that falls free")
    newest = rover.publisher("/tf_static", String, LATCHED)
    newest.write(String("mast"))
    eventually(lambda: "mast" in stored().values())
    publishers.popitem()[1].close()
    eventually(lambda: stored() == {"/tf_static": "mast"})


def play_graph(robot: Robot, info: type[IdlStruct]) -> None:
    print(f"the bridge is a node to {DISTROS[robot.domain]}")
    (found,) = messages(robot.program.open("subscriber", "ros_discovery_info", info, LATCHED), 1)
    assert [(node.namespace, node.name) for node in found.nodes] == [("/", "rille_bridge")]


def play_silence(lander: Robot, rover: Robot) -> None:
    print("programs that were silent for longer than their lease are heard again, and hear again")
    lander.stop_bridge()
    lander.start_bridge()
    chatter = rover.publisher("/chatter", String, RELIABLE)
    heard = lander.subscriber("/rover_1/chatter", String, RELIABLE)
    eventually(lambda: chatter.matched() and heard.matched())
    chatter.write(String("before"))
    assert texts(heard, 1) == ["before"]
    subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
    time.sleep(lander.program.lease + 3)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    def is_heard() -> bool:
        chatter.write(String("after"))
        return String("after") in heard.take()

    eventually(is_heard)


def main(directory: Path, fast_dds_peer: Path | None = None) -> None:
    assert [name for _, name in socket.if_nameindex()] == ["lo"]
    subprocess.run(["ip", "link", "set", "lo", "up", "multicast", "on"], check=True)
    # Fast DDS leaves files there.
    subprocess.run(["mount", "-t", "tmpfs", "none", "/dev/shm"], check=True)
    team = ["--nodes", "lander,rover-1", "--addresses", free_addresses(2)]
    subprocess.run([BINARY, "init", directory, *team], check=True)
    with contextlib.ExitStack() as cleanup:

        def robot(name: str, domain: int) -> Robot:
            program = FastDds(fast_dds_peer, domain) if fast_dds_peer else Cyclone(domain)
            return Robot(directory / name, domain, program, cleanup)

        lander, rover = robot("lander", 1), robot("rover-1", 2)
        play(lander, rover)
        play_graph(lander, HumbleInfo)
        play_graph(rover, JazzyInfo)
        play_gathering(lander, rover)
        play_latches(lander, rover)
        play_absent_subscribers(lander, rover)
        play_silence(lander, rover)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
