"""A reliable subscriber gets every message of a bulk `all` topic.

A program has had a reliable subscriber from the start. In each burst of messages it makes a second subscriber of the topic, as when
a component is loaded into a container, and ends that after the burst. A fifth of the large datagrams on the host are lost, as when
a socket overflows. That is played for up to 40 s. Expected: the first subscriber gets every message.
With --control another program makes the second subscriber. Needs nft.
On Cyclone DDS it loses some, and so it does with --plain, where a plain ROS publisher takes the place of the bridge.
"""

import subprocess
import sys
import time

import rille

from connectors_lab import CONTROL, DDS, cdr, need, now, robots, spans, verdict

RULES = """table inet lossy { chain input { type filter hook input priority 0
    meta l4proto udp meta length > 5000 numgen random mod 5 == 0 drop; }; }
"""
lander, rover = robots(2, [{"name": "/notes", "type": "finding"}], 20_000_000)
program, other, client = lander.program(udp=True), lander.program(udp=True), rille.Client(rover.node.dir)
first = program.subscriber("/n1/notes")
plain = "--plain" in sys.argv and lander.program().publisher("/n1/notes", depth=1000)
if plain:
    need(lambda: plain.matched and first.matched, "discovery")
else:
    lander.start_bridge()


def send(numbers: range, padding: int = 0) -> None:
    if plain:
        for number in numbers:
            plain.write(number, padding)
    else:
        client.write_batch([("finding", "/notes", cdr(f"{number}" + "_" * padding)) for number in numbers])


send(range(1))
need(lambda: first.got, "the first message arrives")
subprocess.run(["nft", "-f", "-"], input=RULES.encode(), check=True)
last, lacks, end = 0, [], now() + 40
while not lacks and now() < end:
    count = len(first.got)
    send(range(last + 1, last + 200), 10_000)
    last += 200
    need(lambda count=count: len(first.got) > count, "the burst begins")
    second = (other if CONTROL else program).subscriber("/n1/notes")
    need(lambda second=second: not plain or second.matched and plain.matched == 2, "discovery")
    send(range(last, last + 1))
    need(lambda last=last: str(last) in first.texts, "the last message arrives")
    time.sleep(0.5)
    second.close()
    time.sleep(0.5)
    lacks = sorted(set(range(last)) - set(map(int, first.texts)))
time.sleep(5)
lacks = sorted(set(range(last)) - set(map(int, first.texts)))
verdict(
    not lacks,
    f"{DDS}: of messages 0-{last}, the first subscriber lacks {spans(lacks)}; the bridge logged {lander.warnings()!r}",
)
