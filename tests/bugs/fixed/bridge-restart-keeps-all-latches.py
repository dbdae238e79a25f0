"""From ros2.md: "a message is withdrawn when its publisher leaves, but the topic's very last one stays".

Three latched publishers of one program send idle, go, stop. The rover's bridge restarts, and later the program ends.
Expected: a late subscriber on the lander gets only "stop". With --control the bridge does not restart.
"""

import time

from connectors_lab import CONTROL, DDS, need, robots, verdict

lander, rover = robots(2, [{"name": "/mode", "type": "map.coarse", "qos": "transient-local"}])
lander.start_bridge(), rover.start_bridge()
program = rover.program()
for key, text in [("/mode", "idle"), ("/mode#1", "go"), ("/mode#2", "stop")]:
    program.publisher("/mode", latched=True, depth=1).write(text)
    need(lambda: lander.node.call("get", "map.coarse", key).returncode == 0, "the message arrives")
if not CONTROL:
    rover.stop_bridge(), rover.start_bridge()
time.sleep(5)
program.quit()
time.sleep(5)
late = lander.program().subscriber("/n1/mode", latched=True)
need(lambda: late.got, "the late subscriber gets something")
time.sleep(2)
verdict(late.texts == ["stop"], f"{DDS}: all publishers have left, and a late subscriber got {late.texts}")
