"""The living messages of a time-sensitive `all` topic reach a reliable ROS subscriber that runs throughout.

Warnings live for 20 s. Each of three rovers' topics has a subscriber on the lander, in a program of its own.
The lander's bridge is stopped for 10 s, at whose start each rover sends two warnings. Expected: all six arrive.
So that the order of discovery is no matter of luck, n1's program is frozen for the bridge's first second, unless with --unaided.
With --control only n1's topic has a subscriber.
"""

import signal
import sys
import time

import lab
from connectors_lab import CONTROL, DDS, Robot, need, verdict

nodes = lab.team(4)
for node in nodes:
    file = node.dir / "team.toml"
    file.write_text(file.read_text().replace('expiry = "2s"', 'expiry = "20s"'))
    node.start()
need(lambda: all(node.json("status").get("in_step") for node in nodes), "the nodes meet")
lander, *rovers = [
    Robot(node, index + 1, [{"name": "/alarm", "type": "warning"}]) for index, node in enumerate(nodes)
]
env = {"XDG_STATE_HOME": str(lab.FOLDER / "state")}
lander.start_bridge(env=env)
alarms = {
    rover.name: lander.program(udp=rover.name == "n1").subscriber(f"/{rover.name}/alarm")
    for rover in rovers[: 1 if CONTROL else 3]
}
need(lambda: all(it.matched for it in alarms.values()), "discovery")
lander.stop_bridge()
for text in "ab":
    for rover in rovers:
        rover.put("warning", "/alarm", text)
time.sleep(10)
if "--unaided" not in sys.argv:
    alarms["n1"].program.signal(signal.SIGSTOP)
lander.start_bridge(env=env)
time.sleep(1)
alarms["n1"].program.signal(signal.SIGCONT)
time.sleep(3)
assert len(lander.stored("warning", "/alarm")) == 6, "the warnings do not live any more"
for rover in rovers:
    rover.put("warning", "/alarm", "end")
need(lambda: all("end" in it.texts for it in alarms.values()), "the last warnings arrive")
got = {name: it.texts for name, it in alarms.items()}
print(lander.warnings(), end="")
verdict(all(texts == ["a", "b", "end"] for texts in got.values()), f"{DDS}: the subscribers got {got}")
