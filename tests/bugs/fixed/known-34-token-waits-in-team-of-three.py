#!/usr/bin/env python2
"""In a team of three, a token that names a boot which was lost with a disk blocks its stream for as long as one teammate is dead.

Expected: `all` records reach every application once links allow. n0 reads a finding of its own that never left it, and
loses its disk. Its subscriber goes on from the token, and must get n0's replicated findings. n2 is dead and not retired.
`--control` leaves n2 running. Needs the Python client.
"""

import rille

import claims_lab as c
import lab

radio = c.Radio()
nodes = c.team(3, radio=radio)
c.start(nodes)
client = rille.Client(nodes[0].dir, patience=20)
client.wait_replicated(client.write("finding", "shared", b"v"), timeout=20)
if not c.CONTROL:
    nodes[2].kill()
radio.split(nodes[1:])
nodes[0].stop()
nodes[0].start()
client.write("finding", "lost", b"v")
with client.subscribe(["finding"]) as subscription:
    if [subscription.next(10).key for _ in range(2)] != ["shared", "lost"]:
        c.give_up("the records were not read")
    token = subscription.token()
nodes[0].kill()
nodes[0].wipe()
radio.heal()
nodes[0].start()
client.wait_replicated(client.write("finding", "next", b"v"), timeout=20)
nodes[0].stop()
nodes[0].start()
keys = []
with client.subscribe(["finding"], token=token) as subscription:
    try:
        while "next" not in keys:
            keys.append(getattr(subscription.next(20), "key", "GAP"))
    except TimeoutError:
        c.say(nodes[0].status()["problems"])
lab.verdict("next" in keys, f"after its token the subscriber gets {keys}")
