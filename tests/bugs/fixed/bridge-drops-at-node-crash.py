"""A bulk `all` topic carries every message; the bridge outlasts its restarts.

A program publishes 100 reliable messages a second while the robot's node is killed and started again, six times.
Expected: the node ends with every message, once and in order. With --control the node is left alone, and
with --term it is stopped by SIGTERM.
"""

import signal
import sys
import threading
import time

from connectors_lab import CONTROL, DDS, need, robots, spans, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
rover.start_bridge()
notes = rover.program().publisher("/notes")
need(lambda: notes.matched, "discovery")
need(lambda: notes.write(-1) or rover.stored("finding", "/notes"), "the bridge hears the publisher")
sent, done = 0, threading.Event()


def publish() -> None:
    global sent
    while not done.wait(0.01):
        notes.write(sent)
        sent += 1


publisher = threading.Thread(target=publish)
publisher.start()
for turn in range(6):
    time.sleep(1.5)
    if CONTROL:
        continue
    if "--term" in sys.argv:
        rover.node.process.terminate()
        rover.node.process.wait()
    else:
        # The node hangs for a moment before it dies, so that a write is surely under way.
        if "--plain" not in sys.argv:
            rover.node.process.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
        rover.node.kill()
    rover.node.start()
time.sleep(1)
done.set()
publisher.join()
need(lambda: str(sent - 1) in rover.stored("finding", "/notes"), "the last message is stored")
stored = [int(text) for text in rover.stored("finding", "/notes") if text != "-1"]
missing = sorted(set(range(sent)) - set(stored))
print(rover.warnings(), end="")
verdict(
    stored == list(range(sent)),
    f"{DDS}: of {sent} messages the node lacks: {spans(missing)}; it has {len(stored) - len(set(stored))} twice",
)
