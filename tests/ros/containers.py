#!/usr/bin/env python3
"""Each message of a bulk `all` topic is saved once, and the bridge gets what a ROS node with its QoS would (ros2.md).

A program publishes three notes, waits until they are acknowledged, and ends. It is run 1,200 times, each time with the process
id 1, as in a container. Nothing fails. Fast DDS makes a GID of the host, the process id and 16 random bits, so now and then a run
has the GID of one that ended long ago. Expected: the node has all that a plain subscriber gets.
Run it like a script of `tests/bugs`.
--control: each run has a process id of its own.
"""

import sys
import time

from clients_lab import CONTROL, robots
from connectors_lab import need, until, verdict

RUNS, LANES = 1200, 8
STARTER = """
import ctypes, os, signal, sys, time
import rclpy, rclpy.executors, rclpy.node
from rclpy.duration import Duration
from std_msgs.msg import String

def program(run):
    rclpy.init()
    name = f"reporter_{run}"
    node = rclpy.create_node(name, enable_rosout=False, start_parameter_services=False)
    publisher, end = node.create_publisher(String, "/notes", 10), time.monotonic() + 10
    while publisher.get_subscription_count() < 2 and time.monotonic() < end:
        time.sleep(0.02)
    if publisher.get_subscription_count() == 2:
        time.sleep(0.2)
        for part in "abc":
            publisher.publish(String(data=f"{run}{part}"))
        if publisher.wait_for_all_acked(Duration(seconds=10)):
            gids = [it.endpoint_gid for it in node.get_publishers_info_by_topic("/notes") if it.node_name == name]
            os.write(1, f"acknowledged {run} {bytes(gids[0]).hex()}\\n".encode())
    node.destroy_node()
    rclpy.shutdown()

first, last, step, is_container = map(int, sys.argv[1:])
for run in range(first, last, step):
    if os.fork() == 0:
        assert not is_container or ctypes.CDLL(None).unshare(0x20000000) == 0  # CLONE_NEWPID
        if (child := os.fork()) == 0:
            program(run)
        else:
            signal.signal(signal.SIGALRM, lambda *_: os.kill(child, 9))  # Fast DDS can hang.
            signal.alarm(15)
            os.wait()
        os._exit(0)
    os.wait()
"""

_, rover = robots(2, [{"name": "/notes", "type": "finding"}])
rover.start_bridge()
plain = rover.program().subscriber("/notes")
need(lambda: "bridging" in rover.log.read_text(), "the bridge starts")
time.sleep(4)
# Only to save time: by default each run would wait 3 s for its acknowledgements.
tag = "heartbeat_period" if "--kilted" in sys.argv else "heartbeatPeriod"
profile = rover.file.with_name("quick.xml")
profile.write_text(
    '<profiles xmlns="http://www.eprosima.com"><data_writer profile_name="quick" is_default_profile="true">'
    f"<times><{tag}><sec>0</sec><nanosec>50000000</nanosec></{tag}></times></data_writer></profiles>"
)
words, env = [str(RUNS), str(LANES), str(int(not CONTROL))], {"FASTRTPS_DEFAULT_PROFILES_FILE": str(profile)}
starters = [rover.python("-c", STARTER, str(lane), *words, **env) for lane in range(LANES)]
until(lambda: all(it.poll() is not None for it in starters), 240)
for starter in starters:
    starter.kill()
runs = dict(line.split()[1:] for it in starters for line in it.stdout if line.startswith("acknowledged"))
time.sleep(3)
due = {run + part for run in runs for part in "abc"} & set(plain.texts)
lost = sorted(due - set(rover.stored("finding", "/notes")))
assert lost or len(runs) >= 800, f"only {len(runs)} runs were acknowledged"
for run in sorted({text[:-1] for text in lost}):
    print(
        f"run {run} is lost; runs with its GID: {[other for other, gid in runs.items() if gid == runs[run]]}"
    )
print(f"the bridge's log: {rover.warnings()!r}")
verdict(
    not lost,
    f"{len(lost)} of {len(due)} acknowledged messages that a plain subscriber got were never saved, in {len(runs)} runs",
)
