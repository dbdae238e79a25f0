"""While a bulk `all` topic has no subscriber, its messages wait in the node.

A program with eight subscribers of /n1/notes, as a container of composed nodes may have, is killed. Once its DDS
lease has run out the teammate sends a message, and then the program starts again. This is done several times.
Expected: the program gets each message. With --control it has two subscribers.
With --arriving the file says `subscribers = 8`, and the bridge starts after them: they must get the backlog at once.
"""
# Variants: --arriving

import sys
import time

from connectors_lab import CONTROL, DDS, LEASE, need, robots, until, verdict

count, arriving = 2 if CONTROL else 8, "--arriving" in sys.argv
lander, rover = robots(
    2, [{"name": "/notes", "type": "finding", **({"subscribers": count} if arriving else {})}]
)


def start() -> list:
    program = lander.program()
    return [program.subscriber("/n1/notes") for _ in range(count)]


ends = start()
arriving or lander.start_bridge()
rounds = 8 if arriving else 140 // (LEASE + 13)
for turn in range(rounds):
    if arriving:
        time.sleep(1)
        rover.put("finding", "/notes", turn)
        lander.start_bridge()
    else:
        rover.put("finding", "/notes", f"before-{turn}")
        need(lambda: all(f"before-{turn}" in end.texts for end in ends), "messages flow")
        time.sleep(1.5)
        ends[0].program.kill()
        time.sleep(LEASE + 4)
        rover.put("finding", "/notes", turn)
        time.sleep(1.5)
        ends = start()
    need(lambda: all(end.matched for end in ends), "discovery")
    if not until(lambda: any(str(turn) in end.texts for end in ends), 12):
        waits = (
            b'"key"'
            in lander.node.call("sub", "finding", "--cursor", "ros2:/notes", "--no-follow", "--json").stdout
        )
        fate = "it still waits in the node" if waits else "the cursor has passed it, so it is lost"
        verdict(False, f"{DDS}: in round {turn + 1} none of {count} subscribers got the message; {fate}")
    if arriving:
        time.sleep(1.5)
        lander.stop_bridge()
verdict(True, f"{DDS}: the subscribers got the message in each of {rounds} rounds")
