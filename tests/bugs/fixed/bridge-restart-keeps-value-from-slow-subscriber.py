"""Two volatile subscribers that run throughout a restart of the bridge end on a bulk `latest` topic's newest message.

A rover's map changes while the lander's bridge is down. One subscriber is frozen for the new bridge's first 6 s.
Expected: both get the new map. With --control none is frozen.
"""

import signal
import time

from connectors_lab import CONTROL, DDS, need, robots, until, verdict

lander, rover = robots(2, [{"name": "/map", "type": "map.coarse"}])
lander.start_bridge()
slow, prompt = both = [lander.program(udp=it).subscriber("/n1/map") for it in (True, False)]
need(lambda: rover.put("map.coarse", "/map", "old") or all(it.got for it in both), "the old map arrives")
lander.stop_bridge()
rover.put("map.coarse", "/map", "new")
slow.program.signal(0 if CONTROL else signal.SIGSTOP)
lander.start_bridge()
time.sleep(6)
slow.program.signal(signal.SIGCONT)
verdict(
    until(lambda: all(it.texts[-1] == "new" for it in both), 15),
    f"{DDS}: the slow subscriber has the {slow.texts[-1]} map, and the other the {prompt.texts[-1]} one",
)
