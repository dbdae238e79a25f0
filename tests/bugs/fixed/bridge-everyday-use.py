"""A tour of what the manual says of the bridge, on two robots. Each step prints its promise, and the first that fails ends it."""

import subprocess
import time

import rille

from connectors_lab import DDS, LEASE, End, Robot, need, robots, text_of, until, verdict

TOPICS = [
    {"name": "/position", "type": "pose", "message": "geometry_msgs/msg/Point"},
    {"name": "/science/notes", "type": "finding", "message": "std_msgs/String", "subscribers": 1},
    {"name": "/chatter", "type": "finding", "subscribers": 1},
    {"name": "/log", "type": "finding"},
    {"name": "/orders", "type": "finding", "subscribers": 2},
    {"name": "/events", "type": "finding", "qos": "transient-local"},
    {"name": "/map", "type": "map.coarse", "qos": "transient-local"},
    {"name": "/tf_static", "type": "map.coarse", "qos": "transient-local"},
]
lander, rover = robots(2, TOPICS)
here, there, client = lander.program(), rover.program(), rille.Client(lander.node.dir)


def expect(test) -> None:
    if not until(test, 30):
        verdict(
            False, f"{DDS}: that does not hold; the bridges logged {lander.warnings() + rover.warnings()!r}"
        )


def gets(end: End, *texts: str) -> None:
    """Those since the last call."""
    expect(lambda: end.texts == list(texts))
    end.got.clear()


def passes(topic: str) -> None:
    expect(lambda: not list(client.subscribe("finding", cursor="ros2:" + topic, follow=False)))


def stop(robot: Robot) -> None:
    robot.stop_bridge()
    expect(lambda: robot.bridge.returncode == 0)


def send(topic: str, *texts: str) -> None:
    for text in texts:
        rover.put("finding", topic, text)


# Published before any bridge runs, and large enough for DDS to cut it into fragments.
there.publisher("/map", latched=True).write("crater", 200_000)
notes, heard = there.publisher("/science/notes"), here.subscriber("/n1/science/notes")
strays = [there.subscriber("/n1/science/notes"), there.subscriber("/n0/science/notes")]
strays += [here.subscriber("/science/notes"), here.subscriber("/n1/chatter")]
lander.start_bridge(), rover.start_bridge()

print("an `all` type carries every message in order, as rosbag would store it")
need(lambda: notes.matched and heard.matched, "discovery")
sent = [f"basalte-é-{index}" for index in range(300)]
for index, text in enumerate(sent):
    notes.write(text, index)
gets(heard, *sent)
expect(lambda: heard.lengths == [len(text) + index for index, text in enumerate(sent)])
expect(lambda: lander.stored("finding", "/science/notes") == sent)

print("a late subscriber gets the current value of a `latest` type")
expect(lambda: lander.stored("map.coarse", "/map"))
gets(chart := here.subscriber("/n1/map", latched=True), "crater")
expect(lambda: chart.lengths == [200_006])

print("best-effort poses travel the other way, also after the node restarts")
POINT = "from geometry_msgs.msg import Point\n"
lander.spin(f"""{POINT}import time
publisher = node.create_publisher(Point, "/position", qos_profile_sensor_data)
node.create_timer(0.2, lambda: publisher.publish(Point(x=1.5, y=-2.0, z=time.monotonic())))""")
seen = rover.spin(f"""{POINT}
node.create_subscription(Point, "/n0/position", lambda it: print(it.x, it.y, it.z), qos_profile_sensor_data)""")
expect(lambda: seen and seen[0].startswith("1.5 -2.0 "))
lander.node.kill(), lander.node.start()
restarted = time.monotonic()
expect(lambda: float(seen[-1].split()[2]) > restarted)

print("what arrives while the bridge is stopped is published once, and a foreign payload never")
passes("/science/notes")
stop(lander)
rille.Client(rover.node.dir).write("finding", "/science/notes", b"not CDR!")
notes.write("meanwhile")
expect(lambda: len(lander.stored("finding", "/science/notes")) == len(sent) + 2)
lander.start_bridge()
gets(heard, "meanwhile")
passes("/science/notes")

print("nothing came back, or went to the wrong topic")
time.sleep(1)
expect(lambda: not any(end.got for end in [heard, *strays]))
expect(lambda: [it.id.origin for it in client.subscribe("finding", follow=False)] == ["n1"] * (len(sent) + 2))

print("a backlog waits for as many subscribers as the file names")
send("/orders", "halt")
first = here.subscriber("/n1/orders")
expect(lambda: first.matched and lander.stored("finding", "/orders"))
time.sleep(1)
gets(here.subscriber("/n1/orders"), "halt"), gets(first, "halt")

print("a transient-local `all` topic gives early and late subscribers just what was written")
send("/events", "one", "two")
gets(early := here.subscriber("/n1/events"), "one", "two")
gets(late := here.subscriber("/n1/events", latched=True), "one", "two")
send("/events", "three")
gets(early, "three"), gets(late, "three")


def in_use() -> dict[str, tuple[int, str]]:
    records = client.scan("map.coarse", "/tf_static")
    return {it.key: (it.version, text_of(it.payload)) for it in records if it.payload}


def late_subscriber_gets(*expected: str) -> None:
    expect(lambda: sorted(text for _, text in in_use().values()) == sorted(expected))
    late = here.subscriber("/n1/tf_static", latched=True)
    expect(lambda: sorted(late.texts) == sorted(expected) and late.matched == len(expected))
    late.close()


print("each transient-local publisher of a `latest` topic keeps its message")
stop(rover)
publishers = {part: there.publisher("/tf_static", latched=True) for part in ["arm", "camera", "lidar"]}
for part, publisher in publishers.items():
    publisher.write(part)
rover.start_bridge()
late_subscriber_gets(*publishers)

print("those that leave are forgotten, also while the bridge is stopped, and leave no keys in use")
publishers.pop(in_use()["/tf_static"][1]).close()
late_subscriber_gets(*publishers)
stop(rover)
before = in_use()
publishers.popitem()[1].close()
rover.start_bridge()
late_subscriber_gets(*publishers)
expect(lambda: in_use() == {key: value for key, value in before.items() if value[1] in publishers})

print("the newest message gets the topic's own name when that falls free")
there.publisher("/tf_static", latched=True).write("mast")
expect(lambda: "mast" in [text for _, text in in_use().values()])
publishers.popitem()[1].close()
expect(lambda: {key: text for key, (_, text) in in_use().items()} == {"/tf_static": "mast"})

print("a backlog waits for a late subscriber, and holds up no other topic")
stop(lander)
backlog = [f"entry-{index}" for index in range(50)]
send("/log", *backlog), send("/science/notes", "after-the-backlog")
lander.start_bridge()
gets(heard, "after-the-backlog")
gets(log := here.subscriber("/n1/log"), *backlog)

print("what comes between one subscriber and the next goes to the next")
passes("/log")
log.close()
send("/log", "between"), send("/science/notes", "after-that")
gets(heard, "after-that")
gets(log := here.subscriber("/n1/log"), "between")

print("a topic that nobody subscribes to does not keep the node from pruning")
log.close()
stop(lander)
send("/log", "unwanted")
expect(lambda: lander.stored("finding", "/log")[-1] == "unwanted")
lander.start_bridge("--patience", "1s")
passes("/log")

print("programs that were silent for longer than their lease are heard again, and hear again")
stop(lander), lander.start_bridge()
chatter, heard = (
    rover.program(udp=True).publisher("/chatter"),
    lander.program(udp=True).subscriber("/n1/chatter"),
)
need(lambda: chatter.matched and heard.matched, "discovery")
chatter.write("before")
gets(heard, "before")
subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
time.sleep(LEASE + 3)
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
expect(lambda: chatter.write("after") or time.sleep(0.2) or "after" in heard.texts)
verdict(True, f"{DDS}: all of that holds")
