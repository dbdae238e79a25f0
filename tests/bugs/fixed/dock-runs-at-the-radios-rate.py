"""A rover and a lander share a 1 Mbps radio and a cable, each in a network namespace of its own.

Ten megabytes, which take the radio 100 s, must cross by the cable. When that is pulled out, the radio must take over.
"""

import os
import time

from air_lab import namespace, run
from lab import FOLDER, RILLE, Node, verdict

TEAM = """
node = [{ name = "rover" }, { name = "lander" }]
type = [{ name = "map", policy = "all", urgency = "key" }]
transport = { kind = "multicast", interface = "wlan0" }

[radios.dock]
kind = "unicast"
interface = "eth0"
addresses = { rover = "10.2.0.1", lander = "10.2.0.2" }
rate_bps = "auto"
shared = false
"""


def crosses(size: int) -> float | None:
    """The seconds until a new record of the rover's is no longer owed."""
    start = time.monotonic()
    rover.call("put", "map", "k", data=os.urandom(size)).check_returncode()
    while time.monotonic() < start + 40:
        if rover.json("status")["peers"][0]["owed_bytes"]["key"] == 0:
            return round(time.monotonic() - start, 1)
        time.sleep(0.1)
    return None


def radios() -> dict[str, int]:
    return {link["radio"]: link["rate_bps"] for link in rover.json("status")["peers"][0]["radios"]}


pids = [namespace(), namespace()]
enter = [f"nsenter -t {pid} -n" for pid in pids]
for net, (name, rate) in enumerate([("wlan0", "1mbit"), ("eth0", "50mbit")], 1):
    run(f"ip link add {name} netns {pids[0]} type veth peer name {name} netns {pids[1]}")
    for host, inside in enumerate(enter, 1):
        run(f"{inside} ip addr add 10.{net}.0.{host}/24 dev {name}")
        run(f"{inside} ip link set {name} up")
        run(f"{inside} tc qdisc add dev {name} root tbf rate {rate} burst 16k latency 200ms")
(FOLDER / "from.toml").write_text(TEAM)
run(f"{RILLE} init {FOLDER}/team --from {FOLDER}/from.toml")
rover = Node(FOLDER / "team/rover").start(*enter[0].split())
Node(FOLDER / "team/lander").start(*enter[1].split())

docked, before = crosses(10_000_000), radios()
run(f"{enter[0]} ip link del eth0")
away, after = crosses(50_000), radios()
holds = None not in (docked, away) and before.get("dock", 0) > 2_000_000 and list(after) == ["radio"]
verdict(holds, f"10 MB took {docked} s with {before}, and 50 kB took {away} s with {after}")
