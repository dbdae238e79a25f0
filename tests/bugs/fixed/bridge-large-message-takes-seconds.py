"""Five maps of 1.7 MB, one at a time, go from a ROS publisher to a reliable subscriber on a teammate.

Expected: all arrive, and most take under a second from the teammate's node to the subscriber. With --control they have 30 kB.
"""
# Variants: --kilted

import statistics
import threading
import time

import rille

from connectors_lab import CONTROL, DDS, need, now, robots, text_of, verdict

SIZE = 30_000 if CONTROL else 1_700_000
lander, rover = robots(2, [{"name": "/map", "type": "map.coarse"}], 20_000_000)
lander.start_bridge(), rover.start_bridge()
chart, heard = rover.program().publisher("/map", depth=1), lander.program().subscriber("/n1/map", depth=1)
need(lambda: chart.write("hello") or time.sleep(0.5) or heard.got, "small messages arrive")
saved = {}


def note() -> None:
    for record in rille.Client(lander.node.dir).subscribe("map.coarse"):
        saved.setdefault(text_of(record.payload), now())


threading.Thread(target=note, daemon=True).start()
for text in "01234":
    chart.write(text, SIZE)
    need(lambda: text in heard.texts and text in saved, "the map arrives")
delays = [round(at - saved[text], 2) for at, text in heard.got if text.isdigit()]
verdict(
    statistics.median(delays) < 1 and heard.lengths[-5:] == [SIZE + 1] * 5,
    f"{DDS}: from the node to the subscriber the maps took {delays} s",
)
