"""A record crosses an idle link within seconds, though frames are lost.

Four nodes in a line on 100 kbps without broadcast, with 30% loss. One writes a value of 2 kB, which takes 0.2 s of air, and waits until
its neighbour has that. Some take over 10 s, in which the channel is nearly idle.

--control: no frame is lost.
"""

import time

from radios_lab import CONTROL, Air, need, verdict, wait

air = Air("a", "b", "c", "d")
air.add("wlan0", rate=100_000)
nodes = air.init('[radio]\nrate_bps = 100_000\n[transport]\nkind = "unicast"\n')
air.set("wlan0", ["a", "b"], ["d"], up=False)
air.set("wlan0", "a", "c", up=False)
_, reader, writer, _ = [node.start() for node in nodes]
need(wait(lambda: writer.links()["b"], 30), "the team does not meet")
time.sleep(5)
air.set("wlan0", loss=0 if CONTROL else 0.3)
for number in range(12):
    key = str(number)
    writer.write("map.coarse", key, 2000)
    if not wait(lambda key=key: reader.client.get("map.coarse", key).record, 10):
        verdict(False, f"value {number} takes over 10 s")
    time.sleep(3)
verdict(True, "each value takes under 10 s")
