"""Pausing never costs a right answer: topics go on after the bridge was paused for a moment.

The lander's bridge gets SIGSTOP, and SIGCONT 0.2 s later, as by Ctrl-Z and `bg`. A program there subscribes to the
rover's notes and publishes its own. Expected: within 60 s both directions work again, for this program and for a new
one, or else the bridge exits, so that it can be started again. With --control there is no pause.
"""

import signal
import time
from pathlib import Path

from connectors_lab import CONTROL, DDS, need, robots, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}])
lander.start_bridge()
program = lander.program()
heard, notes = program.subscriber("/n1/notes"), program.publisher("/notes")
need(lambda: heard.matched and notes.matched, "discovery")
rover.put("finding", "/notes", "before")
need(
    lambda: notes.write("before") or heard.got and "before" in lander.stored("finding", "/notes"),
    "messages flow",
)
time.sleep(2)
threads = lambda: sorted(
    path.read_text().strip() for path in Path(f"/proc/{lander.bridge.pid}/task").glob("*/comm")
)
before = threads()
if not CONTROL:
    lander.bridge.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    lander.bridge.send_signal(signal.SIGCONT)
time.sleep(1)
rover.put("finding", "/notes", "inward")
fresh = lander.program().publisher("/notes")


def state() -> dict:
    if lander.bridge.poll() is not None:
        lander.start_bridge()
    notes.write("old"), fresh.write("new"), time.sleep(0.5)
    stored = lander.stored("finding", "/notes")
    return {
        "inward": "inward" in heard.texts,
        "outward": "old" in stored,
        "outward from a new program": "new" in stored,
    }


holds = until(lambda: all(state().values()), 60)
print(
    f"the bridge's threads before: {before}; after: {threads()}; its warnings: {lander.warnings() or 'none'}"
)
verdict(holds, f"{DDS}: the bridge runs, and messages flow: {state()}")
