"""Robots share a bridge file, though the lander lacks the message package of three of its topics.

Expected: the log names those, and the other topic works. A backlog of such a topic holds the cursor until `--patience` ends, and
no longer. Once the lander has the message, as the file is here changed to say, a subscriber gets the backlog.
"""

import time

import rille

from connectors_lab import DDS, need, robots, until, verdict

lacking = {"/drill": ("finding", "drill_msgs/msg/Core"), "/arm": ("pose", "arm_msgs/msg/Joints")}
lacking |= {"/chart": ("map.coarse", "std_msgs/msg/Chart")}
topics = [{"name": name, "type": kind, "message": message} for name, (kind, message) in lacking.items()]
lander, rover = robots(2, [*topics, {"name": "/notes", "type": "finding", "subscribers": 1}])
notes = lander.program().subscriber("/n1/notes")
for name, (kind, _) in [*lacking.items(), ("/notes", ("finding", ""))]:
    rover.put(kind, name, "first")
lander.start_bridge()
need(lambda: notes.got, "the other topic works")
is_named = all(f"{name} is skipped" in lander.warnings() for name in lacking)
client = rille.Client(lander.node.dir)
is_held = lambda: bool(list(client.subscribe("finding", cursor="ros2:/drill", follow=False)))
time.sleep(2)
was_held = is_held()
lander.stop_bridge(), lander.start_bridge("--patience", "1s")
is_let_go = until(lambda: not is_held(), 20)
lander.stop_bridge()
lander.file.write_text(lander.file.read_text().replace("drill_msgs/msg/Core", "std_msgs/msg/String"))
lander.start_bridge()
drill = notes.program.subscriber("/n1/drill")
until(lambda: drill.got, 20)
verdict(
    is_named and was_held and is_let_go and drill.texts == ["first"],
    f"{DDS}: the cursor was held: {was_held}, and let go: {is_let_go}; the subscriber got {drill.texts}; the bridge logged {lander.warnings()!r}",
)
