"""B3: a backlog goes on once its subscriber, which was frozen for 4 s, is thawed.

Six programs with ROS's default transports each get 20 messages a second, and are frozen nine times. Expected: after each thaw they get
the next message. Fast DDS's shared memory now and then leaves one deaf, and so it does with --plain, where a plain ROS publisher takes
the place of the bridge. With --control the programs use only UDP. It shows about once in 600 freezes, so CI does not play it.
Run it like a script of tests/bugs.
"""

import signal
import sys
import time

import rille

from connectors_lab import CONTROL, DDS, cdr, need, robots, until, verdict

TOPICS = [f"/notes{number}" for number in range(6)]
lander, rover = robots(2, [{"name": it, "type": "finding", "subscribers": 1} for it in TOPICS], 20_000_000)
client, plain = rille.Client(rover.node.dir), []
if "--plain" in sys.argv:
    program = lander.program()
    plain = [program.publisher(f"/n1{topic}", depth=1000) for topic in TOPICS]
else:
    lander.start_bridge()
subscribers = [lander.program(udp=CONTROL).subscriber(f"/n1{topic}") for topic in TOPICS]


def send(text: str, times: int = 1) -> None:
    for _ in range(times):
        for publisher in plain:
            publisher.write(text)
        if not plain:
            client.write_batch([("finding", topic, cdr(text)) for topic in TOPICS])
        time.sleep(0.05)


need(lambda: send("hello") or all(it.got for it in subscribers), "the first messages arrive", 90)
for turn in "123456789":
    for subscriber in subscribers:
        subscriber.program.signal(signal.SIGSTOP)
    send("frozen", 80)
    for subscriber in subscribers:
        subscriber.program.signal(signal.SIGCONT)
        send("thawing")
    send("thawed", 20)
    send(turn)
    if not until(lambda turn=turn: all(turn in it.texts for it in subscribers), 15):
        verdict(False, f"{DDS}: a subscriber is deaf after freeze {turn}")
verdict(True, f"{DDS}: the subscribers got each message")
