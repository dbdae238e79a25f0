"""A teammate sends five messages of 400 kB, one at a time, to a subscriber with the sensor-data QoS.

Expected: it gets at least four, as it does from a ROS publisher on its own robot. With --control they have 30 kB.
"""
# Variants: --kilted

import time

import rille

from connectors_lab import CONTROL, cdr, need, robots, until, verdict

SIZE = 30_000 if CONTROL else 400_000
robot, teammate = robots(2, [{"name": "/cloud", "type": "map.fine"}], 20_000_000)
robot.start_bridge()
got = robot.spin("""
for topic in "/n1/cloud", "/local":
    node.create_subscription(String, topic, lambda it: print(it.data[:6]), qos_profile_sensor_data)""")
robot.spin(f"""
publisher = node.create_publisher(String, "/local", qos_profile_sensor_data)
node.create_timer(2, lambda: publisher.publish(String(data="local-" + "_" * {SIZE})))""")
need(lambda: got, "the subscriber hears a local publisher")
client = rille.Client(teammate.node.dir)
send = lambda text: client.wait_replicated(client.write("map.fine", "/cloud", cdr(text)))
need(lambda: send("hello") and until(lambda: "hello" in got, 1), "small messages arrive")
got.clear()
for _ in range(5):
    send("remote" + "_" * SIZE)
    time.sleep(2)
send("last")
need(lambda: "last" in got, "the small message after them arrives")
verdict(
    got.count("remote") >= 4,
    f"the subscriber got {got.count('remote')} of a teammate's 5 messages of {SIZE} bytes, and meanwhile {got.count('local-')} of a "
    f"local publisher's; the bridge logged {robot.warnings()!r}",
)
