"""Every message of a bulk `all` topic, from a reliable KEEP_ALL publisher that stays.

A program on Fast DDS publishes 3,000 messages of 8,300 bytes within a few seconds. The first of them is lost on its way to the bridge, and so are
its repairs until the burst is over. Expected: the node gets them all. With --control nothing is lost.
"""

import subprocess
import time

from connectors_lab import CONTROL, need, robots, spans, verdict

BURST = 3000


def firewall(rules):
    """The lab has a network namespace of its own."""
    subprocess.run(["nft", rules], check=True)


lander, rover = robots(2, [{"name": "/notes", "type": "finding"}], 20_000_000)
rover.start_bridge()
notes = rover.program(udp=True).publisher("/notes")
need(lambda: notes.write(-1, 8300) or rover.stored("finding", "/notes"), "the bridge hears the publisher")
time.sleep(1)
firewall("add table ip lossy; add chain ip lossy in { type filter hook input priority 0; }")
# Only the first message has this length.
CONTROL or firewall("add rule ip lossy in udp length 3000-3400 drop")
notes.write(0, 3000)
for number in range(1, BURST):
    notes.write(number, 8300)
time.sleep(4)
firewall("delete table ip lossy")
need(
    lambda: time.sleep(1) or str(BURST - 1) in rover.stored("finding", "/notes"), "the last message is saved"
)
missing = sorted(set(range(BURST)) - set(map(int, rover.stored("finding", "/notes"))))
print(rover.warnings(), end="")
verdict(not missing, f"{len(missing)} of {BURST} messages are lost: {spans(missing)}")
