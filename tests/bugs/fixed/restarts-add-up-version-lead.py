"""Two robots restart in turn and write poses. Ten seconds after one has written a mark, a third that has not heard them writes it.

The later write should win. With --control only one of the two restarts.
"""

import sys
import time

import rille

import lab

a, b, c = lab.team(3)
for node in (a, b, c):
    with (node.dir / "team.toml").open("a") as file:
        file.write('[[type]]\nname = "mark"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "1h"\n')
clients = {node: rille.Client(node.start().dir) for node in (a, b, c)}
clients[c].wait_replicated(clients[c].write("finding", "met", b""), timeout=30)
c.kill()
for i in range(10):
    node = a if i % 2 or "--control" in sys.argv else b
    clients[node].write("pose", "k", b"")
    node.kill()
    node.start()
    clients[node].wait_replicated(clients[node].write("pose", "k", b""), timeout=30)
version = clients[a].write("mark", "k", b"earlier").version
lead = (version - 2**52) / 1_024_000 - time.time()
time.sleep(0.5)
a.process.send_signal(19), b.process.send_signal(19)
time.sleep(10)
c.start()
clients[c].write("mark", "k", b"later")
a.process.send_signal(18), b.process.send_signal(18)
time.sleep(6)
ends = [(found := clients[node].get("mark", "k").record) and found.payload for node in (a, b, c)]
lab.verdict(ends == [b"later"] * 3, f"the lead is {lead:.1f} s, and the nodes end with {ends}")
