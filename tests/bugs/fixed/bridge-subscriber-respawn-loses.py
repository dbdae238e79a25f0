"""A bulk `all` topic's messages stay in the node until a reliable subscriber has acknowledged them.

The only subscriber of /n1/notes crashes, and is started again 3 s later, as `respawn` in a launch file does. The
teammate publishes throughout. Expected: every message reaches the first or the second run of the subscriber.
With --control the subscriber is started again only after its DDS lease has run out.
"""

import time

from connectors_lab import CONTROL, DDS, LEASE, need, robots, spans, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}])
lander.start_bridge(), rover.start_bridge()
notes = rover.program().publisher("/notes")
first = lander.program().subscriber("/n1/notes")
need(lambda: notes.matched and first.matched, "discovery")
sent = 0


def publish(seconds: float) -> None:
    global sent
    for _ in range(int(seconds * 10)):
        notes.write(sent)
        sent += 1
        time.sleep(0.1)


publish(2)
need(lambda: len(first.got) == sent, "the first messages arrive")
time.sleep(2.5)  # The subscriber has handled all that it acknowledged, and the cursor has moved.
first.program.kill()
publish(LEASE + 6 if CONTROL else 3)
second = lander.program().subscriber("/n1/notes")
publish(3)
need(lambda: str(sent - 1) in second.texts, "the last message arrives", 60)
missing = lambda: [n for n in range(sent) if str(n) not in first.texts + second.texts]
until(lambda: not missing(), 15)
assert lander.stored("finding", "/notes") == [str(n) for n in range(sent)]
print(lander.warnings(), end="")
verdict(
    not missing(),
    f"{DDS}: the node has all {sent} messages; those that reached no subscriber: {spans(missing())}",
)
