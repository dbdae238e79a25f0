"""From ros2.md: of a transient-local `latest` topic, the bridge keeps the last message of each publisher, "for up to 64 of them".

Twenty publishers in four programs have a history of 100, and have each sent as many small messages. The bridge then starts.
There is no fault. That is played on five topics. Expected: the node has each publisher's last message.
With --deep one topic has histories of 400, which together overfill a subscription of Fast DDS. With --control the publishers have a history of 1.
"""
# Variants: --deep

import sys
import time

import rille

from connectors_lab import CONTROL, DDS, need, robots, text_of, until, verdict

DEPTH, TOPICS = (400, 1) if "--deep" in sys.argv else (100, 5)
topics = [f"/markers{number}" for number in range(TOPICS)]
_, rover = robots(2, [{"name": topic, "type": "map.coarse", "qos": "transient-local"} for topic in topics])
programs, wanted = [rover.program() for _ in range(4)], set()
for topic in topics:
    for number in range(20):
        publisher = programs[number % 4].publisher(topic, latched=True, depth=1 if CONTROL else DEPTH)
        for turn in range(DEPTH):
            publisher.write(f"{topic}:{number}:{turn}")
        wanted.add(f"{topic}:{number}:{DEPTH - 1}")
ends = [end for program in programs for end in program.ends.values()]
need(lambda: all(len(end.wrote) == DEPTH for end in ends), "the messages are published")
rover.start_bridge()
need(lambda: all(end.matched for end in ends), "discovery")
client = rille.Client(rover.node.dir)


def stored() -> set[str]:
    time.sleep(0.2)
    return {text_of(record.payload) for record in client.scan("map.coarse") if record.payload}


holds = until(lambda: stored() == wanted, 20)
lacks, older = sorted(wanted - stored()), sorted(stored() - wanted)
verdict(
    holds,
    f"{DDS}: the node lacks the last message of {len(lacks)} of {len(wanted)} publishers, such as {lacks[:4]}, and has an older one of "
    f"{len(older)}; the bridge logged {rover.warnings()!r}",
)
