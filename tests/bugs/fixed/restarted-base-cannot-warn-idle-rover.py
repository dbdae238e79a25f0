"""A warning reaches a neighbour within 500 ms, from a second after a restart (P6), and nodes follow a teammate that is behind NAT (guide/radios.md).

The guide's set-up for a cellular hub: unicast, `shared = false`, and only the base's address. The rover is in range and idle, so it sends one
frame in 25 s. The base's process restarts, and has forgotten where the rover is. Its warnings expire until the rover's next frame.

--control: without `shared = false`.
"""

import time

from tamper_lab import CONTROL, Air, default_team, need, now, verdict, wait

air = Air("base", "rover")
air.add("wlan0", shared=False)
air.set("wlan0", delay=0.03)
own_air = lambda text: text.replace("mtu = 1500", "mtu = 1500\nshared = false")
base, rover = default_team(air, "--addresses", "10.0.0.1,", edit=None if CONTROL else own_air)
base.start()
warnings = rover.start().watch("warning")
need(wait(lambda: base.links()["rover"], 20), "the nodes do not meet")
frames = lambda: air.ask("sent")["wlan0", "rover"]
is_quiet = lambda: (frames(), time.sleep(3))[0] == frames()
need(wait(is_quiet, 16 if CONTROL else 60) or CONTROL, "the rover does not fall quiet")
base.kill(), base.start()
back = now()
time.sleep(2)
for _ in range(60):
    base.write("warning"), time.sleep(0.5)
in_time = [written - back for _, _, written, delivered, _ in warnings if delivered - written < 0.5]
verdict(
    len(in_time) >= 59,
    f"{60 - len(warnings)} of 60 warnings never come; the first that is in time is written {min(in_time, default=99):.0f} s after the base is back",
)
