"""Sixty ROS programs in turn wait for a subscriber, publish one reliable message, and end 0.1 s later, as `ros2 topic pub --once` does.

Expected: the node has all sixty. With --control twenty programs each stay for 4 s. This is a race.

With --kilted a message is lost now and then, which is a limit of ROS. So it is with --plain, where a plain ROS subscriber takes the
place of the bridge. With --linger the programs stay for 0.5 s.
"""
# Variants: --kilted --linger

import signal
import subprocess
import sys
import time

from connectors_lab import CONTROL, robots, until, verdict

PLAIN = "--plain" in sys.argv
COUNT, LINGER = (20, 4) if CONTROL else (60, 0.5 if "--linger" in sys.argv else 0.1)
ONCE = f"""
import rclpy, signal, sys, time
from std_msgs.msg import String
rclpy.init()
node = rclpy.create_node("once")
publisher = node.create_publisher(String, "/command", 10)
while not publisher.get_subscription_count():
    time.sleep(0.1)
publisher.publish(String(data=sys.argv[1]))
time.sleep({LINGER})
node.destroy_publisher(publisher)
signal.alarm(15)  # As in ros_program.py.
node.destroy_node()
rclpy.shutdown()
"""
WIFI = (
    "ip link add wlan0 up type veth peer name far && ip link set far up && ip addr add 192.0.2.1/24 dev wlan0"
)
subprocess.run(WIFI, shell=True, check=True)
robot, _ = robots(2, [{"name": "/command", "type": "finding"}])
if PLAIN:
    got = robot.spin('node.create_subscription(String, "/command", lambda it: print(it.data), 100)')
else:
    robot.start_bridge()
time.sleep(4)
for number in range(COUNT):
    if status := robot.python("-c", ONCE, str(number)).wait(60):
        assert status == -signal.SIGALRM
        print(f"Fast DDS hung as program {number} left", file=sys.stderr)
lost = lambda: sorted(
    set(range(COUNT)) - set(map(int, got if PLAIN else robot.stored("finding", "/command")))
)
verdict(
    until(lambda: not lost(), 5),
    f"of {COUNT} messages these are lost: {lost()}; the bridge logged {robot.warnings()!r}",
)
