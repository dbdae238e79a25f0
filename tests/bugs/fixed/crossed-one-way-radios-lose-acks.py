#!/usr/bin/env python3
"""`wait_received` ends once the named node has fsynced the record, through relays too (reference/api.md).

`relay` has a two-way link to `a` on the second radio, and to `b` on the first. Beside those, `b` hears `a` on the first radio and
`a` hears `b` on the second, each one way only. `b` gets `a`'s finding at once, but `a` never learns of it: the wait hangs, and status
shows the bytes as owed, so they are never pruned.

--control: `b` does not hear `a`, which leaves one link that works one way.
"""

import time

from radios_lab import CONTROL, MESH, Air, need, now, verdict, wait

air = Air("a", "b", "relay")
air.add("wlan0"), air.add("wlan1")
a, b, relay = nodes = air.init(
    MESH + '[radios.second]\nkind = "multicast"\ninterface = "wlan1"\nrate_bps = 1_000_000\n'
)
air.set("wlan0", "a", up=False), air.set("wlan1", "b", up=False)
air.set("wlan0", "a", "b", up=True), air.set("wlan1", "a", "b", up=True)
for node in nodes:
    node.start()
findings = b.watch("finding")
need(wait(lambda: len(a.links()["b"]) == 2 and all(relay.links().values()), 20), "the team does not meet")

air.set("wlan0", "b", "a", both=CONTROL, up=False), air.set("wlan1", "a", "b", both=False, up=False)
time.sleep(20)
need(not a.links()["b"] and all(relay.links().values()), "the links are not as planned")
start, receipt = now(), a.write("finding", size=1000)
need(wait(lambda: findings, 20), "the finding does not arrive")
try:
    answer = f"{a.client.wait_received(receipt, 'b', timeout=90)} after {now() - start:.1f} s"
except TimeoutError:
    answer = "nothing in 90 s"
owed = next(peer.owed_mission_critical for peer in a.client.status().peers if peer.node == "b")
verdict(
    answer.startswith("True"),
    f"b has the finding after {findings[0][3] - start:.1f} s; a's wait says {answer}; status owes b {owed} bytes",
)
