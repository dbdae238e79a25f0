#!/usr/bin/env python3
"""A radio that fails costs only its own links, so a warning that the mesh has delivered is confirmed (guide/radios.md).

`a` and `b` have the mesh and an idle dock. The dock's link ends, and `a` waits for the replication of a warning that lives 2 s.
--control: the link stays.
"""

import time

from radios_lab import CONTROL, MESH, Air, need, verdict, wait

air = Air("a", "b")
air.add("wlan0")
air.add("eth0", rate=50e6, shared=False)
ALARM = '[[type]]\nname = "alarm"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "2s"\n'
a, b = air.init(
    MESH + '[radios.dock]\nkind = "multicast"\ninterface = "eth0"\nrate_bps = 50_000_000\n' + ALARM
)
a.start(), b.start()
answers = []
for _ in range(5):
    air.set("eth0", up=True)
    need(wait(lambda: len(a.links()["b"]) == 2, 20), "the radios do not come up")
    time.sleep(7)
    air.set("eth0", up=CONTROL)
    answers.append(a.client.wait_replicated(a.client.write("alarm", "", b"x")))
# A busy host can make a record expire.
verdict(answers.count(True) >= 4, f"the waits gave {answers}")
