"""A value that `wait_received` confirms is given by the named node: "Living records outlast a process restart".

Two nodes have fast disks. n1 is killed. n0 saves one value with an expiry of 10 s, and a second later is killed too. Both start again.
Expected: n1's subscriber gets the value, or the wait does not say that n1 has it.
--control: n0 stops cleanly.
"""

import time

import rille

import lab
from claims_lab import CONTROL, start, team

GOAL = '[[type]]\nname = "goal"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "10s"\n'
writer, reader = nodes = team(2, types=GOAL)
start(nodes)
reader.kill()
client = rille.Client(writer.dir)
receipt = client.write("goal", "n1", b"return to the lander")
time.sleep(1)
(writer.stop if CONTROL else writer.kill)()
writer.start()
reader.start()
subscription = rille.Client(reader.dir).subscribe("goal")
is_received = client.wait_received(receipt, "n1", timeout=20)
events = lab.drain(subscription, 10)
lab.verdict(
    bool(events) or not is_received, f"wait_received: {is_received}; n1's subscriber got {len(events)} events"
)
