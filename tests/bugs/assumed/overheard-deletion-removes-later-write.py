"""A later write loses to an earlier deletion, as its writer missed a disk fault. Every node must keep it and report it, until it is written again.

On its way back, the writer hears its teammates for some seconds before they hear it. --control: both ways come up at once.
"""

import json
import time

from values_lab import CONTROL, Team, need, until, verdict

team = Team(["base", "rover", "drone"], broadcast=True)
base, rover, drone = team.start()
base.client().write("map.coarse", "k", b"first")
need(lambda: rover.value("map.coarse", "k") and drone.value("map.coarse", "k"), 20, "nothing spread")
team.groups([base, drone])
drone.kill()
drone.wipe()
drone.start()
need(lambda: drone.value("map.coarse", "k"), 20, "the drone did not catch up")
time.sleep(3)
team.groups()
base.client().delete("map.coarse", "k")
time.sleep(2)
receipt = rover.client().write("map.coarse", "k", b"later")
team.groups([base, drone])
if not CONTROL:
    team.links |= {(base.index, rover.index)}
time.sleep(4)
team.join()


def ends() -> list[tuple]:
    """Each node's winner and conflict, the conflicts of a scan, and how many its status counts."""
    outcomes = []
    for node in team.nodes:
        with node.client() as client:
            value, scan = client.get("map.coarse", "k"), client.scan("map.coarse")
            list(scan)
            payloads = [write and write.payload for write in (value.record, value.conflict)]
            counted = sum(kind.conflicts for kind in client.status().types)
        outcomes.append((*payloads, list(scan.conflicts), counted))
    return outcomes


if not until(lambda: ends() == [(None, b"later", ["k"], 1)] * 3, 15):
    verdict(False, f"the nodes end with {ends()}")
replicated = rover.client().wait_replicated(receipt, timeout=10)
said = base.call("get", "map.coarse", "k")
raw = base.call("get", "map.coarse", "k", "--conflict", "--raw").stdout
listed = json.loads(base.call("scan", "map.coarse", "--conflicts", "--json").stdout)
if not (replicated and b"conflict" in said.stderr and raw == b"later" and listed["origin"] == "rover"):
    verdict(False, f"replicated: {replicated}; the command says {said.stderr}, {raw} and {listed}")
base.client().write("map.coarse", "k", raw)
holds = until(lambda: ends() == [(b"later", None, [], 0)] * 3, 15)
verdict(bool(holds), f"once it is written again, the nodes end with {ends()}")
