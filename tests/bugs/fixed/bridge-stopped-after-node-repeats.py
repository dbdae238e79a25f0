"""A bulk `all` topic gives every message once. Only SIGKILL or a power cut of the bridge may repeat a batch.

The lander's subscriber is paused for a second, in which a message comes and the node is stopped. The subscriber then takes and acknowledges
it. Two seconds later the bridge is stopped with SIGTERM, and both are started again. Expected: the message does not come twice.
With --control the node is stopped after the bridge.
"""

import signal
import time

import lab
from connectors_lab import CONTROL, DDS, need, robots, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}])
state = ("--state", str(lab.FOLDER / "state"))
lander.start_bridge(*state)
program = lander.program(udp=True)
notes = program.subscriber("/n1/notes")


def stop_node() -> None:
    lander.node.process.terminate()
    lander.node.process.wait()


rover.put("finding", "/notes", 0)
need(lambda: notes.texts, "the first message arrives")
time.sleep(1)
program.signal(signal.SIGSTOP)
rover.put("finding", "/notes", 1)
time.sleep(1)
if not CONTROL:
    stop_node()
program.signal(signal.SIGCONT)
need(lambda: "1" in notes.texts, "the second message arrives")
time.sleep(2)
lander.stop_bridge()
status, log = lander.bridge.returncode, lander.warnings()
if CONTROL:
    stop_node()
lander.node.start()
lander.start_bridge(*state)
rover.put("finding", "/notes", 2)
need(lambda: "2" in notes.texts, "the last message arrives")
verdict(
    notes.texts == list("012"),
    f"{DDS}: the subscriber got {notes.texts}; the bridge had exited with {status} and logged {log!r}",
)
