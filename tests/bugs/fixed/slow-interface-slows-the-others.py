"""A lander lists two interfaces under one multicast radio: 1 Mbps to a rover, and 50 kbps to a scout.

The rover must get its maps several times as fast as the scout, which still gets some.
"""

import os
import time

from air_lab import namespace, received, run
from lab import FOLDER, RILLE, Node, verdict

TEAM = """
node = [
  { name = "lander", interface = ["wlan0", "uhf0"] },
  { name = "rover" },
  { name = "scout", interface = "uhf0" },
]
type = [{ name = "map", policy = "all", urgency = "key" }]
transport = { kind = "multicast", interface = "wlan0" }
"""
SIZE = 1_500_000

pids = [namespace() for _ in range(3)]
for far, (name, rate) in enumerate([("wlan0", "1mbit"), ("uhf0", "50kbit")], 1):
    run(f"ip link add {name} netns {pids[0]} type veth peer name {name} netns {pids[far]}")
    for host in (0, far):
        inside = f"nsenter -t {pids[host]} -n"
        run(f"{inside} ip addr add 10.{far}.0.{host + 1}/24 dev {name}")
        run(f"{inside} ip link set {name} up")
        run(f"{inside} tc qdisc add dev {name} root tbf rate {rate} burst 2k limit 96k")
(FOLDER / "from.toml").write_text(TEAM)
run(f"{RILLE} init {FOLDER}/team --from {FOLDER}/from.toml")
lander, rover, scout = (
    Node(FOLDER / "team" / name).start("nsenter", "-t", str(pid), "-n")
    for name, pid in zip(["lander", "rover", "scout"], pids, strict=True)
)

lander.call("put", "map", "k", data=os.urandom(SIZE)).check_returncode()
start = time.monotonic()
while (crossed := received(rover)) < SIZE and time.monotonic() < start + 60:
    time.sleep(0.2)
taken, slowly = time.monotonic() - start, received(scout)
verdict(
    crossed >= SIZE and 0 < slowly * 3 < crossed,
    f"In {taken:.1f} s the rover got {crossed} bytes, and the scout {slowly}",
)
