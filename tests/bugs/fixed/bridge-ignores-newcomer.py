"""A teammate's topic appears on every other robot, and the bridge outlasts restarts of its node.

A rover is added to the running team, which applications "see as a restart" (deployment.md), and publishes.
Expected: a subscriber on the lander gets its messages. With --control the lander's bridge starts after the change.
"""

import time

from connectors_lab import CONTROL, DDS, Robot, lab, need, robots, until, verdict

topics = [{"name": "/notes", "type": "finding", "subscribers": 1}, {"name": "/warning", "type": "warning"}]
lander, *others = robots(3, topics)
CONTROL or lander.start_bridge()
time.sleep(2)
added = lander.node.call(
    "team", "change", "--add", f"n3={lab._free_addresses(1)}", "--into", lab.FOLDER, "--timeout", "30s"
)
assert added.returncode == 0, added.stderr
newcomer = Robot(lab.Node(lab.FOLDER / "n3").start(), 4, topics).start_bridge()
need(
    lambda: any(peer["node"] == "n3" for peer in lander.node.json("status").get("peers", [])),
    "the lander knows n3",
)
CONTROL and lander.start_bridge()
theirs, ours = newcomer.program(), lander.program()
notes, warning = theirs.publisher("/notes"), theirs.publisher("/warning", reliable=False, depth=5)
heard = [ours.subscriber("/n3/notes"), ours.subscriber("/n3/warning", reliable=False)]
need(lambda: notes.matched and warning.matched, "discovery")
need(
    lambda: notes.write("note") or lander.stored("finding", "/notes"),
    "the lander's node has the newcomer's notes",
)
holds = until(lambda: warning.write("stop") or time.sleep(0.2) or all(end.got for end in heard), 30)
assert lander.bridge.poll() is None
print("the bridge's warnings:", lander.warnings() or "none")
verdict(
    holds,
    f"{DDS}: the lander's node has the newcomer's records; in 30 s its subscribers got {len(heard[0].got)} notes and {len(heard[1].got)} warnings",
)
