"""The log names each publisher and subscriber that the bridge cannot match, once.

One program has a sensor-data publisher on a topic with a bulk type and no `qos`, a publisher of another message type, a
transient-local subscriber of a volatile topic, and a subscriber of another type. Expected: a line for each, with its topic,
node and cause. With --control all four suit, and the log is silent.
"""
# Variants: --kilted

import time

from connectors_lab import CONTROL, need, robots, until, verdict

robot, _ = robots(2, [{"name": "/scan", "type": "map.fine"}, {"name": "/odom", "type": "pose"}])
robot.start_bridge()
other = "String" if CONTROL else "Int32"
sent = robot.spin(f"""
latched = QoSProfile(depth=1, durability=DurabilityPolicy.TRANSIENT_LOCAL)
scan = node.create_publisher(String, "/scan", {10 if CONTROL else "qos_profile_sensor_data"})
odom = node.create_publisher({other}, "/odom", 10)
node.create_subscription(String, "/n1/scan", print, {10 if CONTROL else "latched"})
node.create_subscription({other}, "/n1/odom", print, 10)
node.create_timer(0.1, lambda: print(scan.publish(String()), odom.publish({other}())))""")
need(lambda: sent, "the program publishes", 60)
causes = {"publisher of /scan": "best effort", "publisher of /odom": "Int32"}
causes |= {"subscriber of /n1/scan": "transient local", "subscriber of /n1/odom": "Int32"}
lines = lambda: robot.warnings().lower().splitlines()
is_named = lambda who: any(f"{who} in /program" in line and causes[who].lower() in line for line in lines())
holds = CONTROL or until(lambda: all(map(is_named, causes)), 15)
time.sleep(2)
verdict(holds and len(lines()) == (0 if CONTROL else 4), f"the bridge logged {lines()}")
