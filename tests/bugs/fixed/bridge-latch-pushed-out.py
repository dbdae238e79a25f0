"""With transient-local, the last message of each of up to 64 publishers is kept.

While the node restarts, one program publishes once on /tf_static, and another publishes there 300 times.
Expected: once the node is back it has the last message of both. With --control the other publishes 3 times.
"""

import time

import rille

from connectors_lab import CONTROL, DDS, need, robots, text_of, until, verdict

lander, rover = robots(2, [{"name": "/tf_static", "type": "map.coarse", "qos": "transient-local"}])
rover.start_bridge()
quiet, busy = (rover.program().publisher("/tf_static", latched=True, depth=1) for _ in range(2))
client = rille.Client(rover.node.dir)
kept = lambda: sorted(text_of(it.payload) for it in client.scan("map.coarse", "/tf_static") if it.payload)
need(lambda: quiet.matched and busy.matched, "discovery")
busy.write("arm-start")
need(lambda: kept() == ["arm-start"], "messages flow")
rover.node.process.terminate()
rover.node.process.wait()
busy.write("arm-again")
time.sleep(0.5)
quiet.write("camera")
count = 3 if CONTROL else 300
for number in range(count):
    time.sleep(0.02)
    busy.write(f"arm-{number}")
time.sleep(1)
rover.node.start()
holds = until(lambda: kept() == [f"arm-{count - 1}", "camera"], 15)
verdict(
    holds,
    f"{DDS}: both publishers are alive; the node keeps {kept()}; the bridge's warnings: {rover.warnings() or 'none'}",
)
