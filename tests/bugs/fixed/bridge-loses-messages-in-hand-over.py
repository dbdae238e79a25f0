"""Once a publisher has found the bridge again after a pause beyond its lease, every message arrives.

Two robots' bridges are stopped for 55 s, and so join ROS anew. One robot's program is kept from finding the former ROS node for 2 s, and
the other's from finding the new one for 7 s. Each publishes at 10 Hz from the moment when it has a subscriber again. Before the pause, it has
published five messages which DDS received, but the bridge's main thread was too slow to take.
Expected: the nodes have every message, once and in order. With --control nothing is hidden. Needs nft.
"""

import os
import signal
import subprocess
import time

from connectors_lab import CONTROL, DDS, held, need, robots, spans, until, verdict

rovers = [robot.start_bridge() for robot in robots(2, [{"name": "/notes", "type": "finding"}])]
ends = {rover.name: rover.program(udp=True).publisher("/notes") for rover in rovers}
need(lambda: all(end.matched for end in ends.values()), "discovery")
sent = dict.fromkeys(ends, 0)


def publish(name: str) -> None:
    ends[name].write(f"{name}-{sent[name]}")
    sent[name] += 1


def stored(name: str) -> list[int]:
    return [int(it.split("-")[1]) for it in rovers[0].stored("finding", "/notes") if it.startswith(name)]


def tell_bridges(number: int) -> None:
    for rover in rovers:
        # `send_signal` would take a held main thread for an exit.
        os.kill(rover.bridge.pid, number)


for name in ends:
    publish(name)
need(lambda: all(map(stored, ends)), "messages flow")
tell_bridges(signal.SIGSTOP)
with held([rover.bridge.pid for rover in rovers]):
    tell_bridges(signal.SIGCONT)
    for name in [*ends] * 5:
        publish(name)
    time.sleep(1)
    tell_bridges(signal.SIGSTOP)
    time.sleep(55)
need(lambda: not any(end.matched for end in ends.values()), "the bridges' leases end")
for rover, which in [] if CONTROL else zip(rovers, ["==", "!="]):
    # A sender's GUID has its process id, and then counts the ROS nodes of that process.
    sender = f"@th,160,16 0x{rover.bridge.pid.to_bytes(2, 'little').hex()} @th,192,32 {which} 0"
    chain = f"chain in {{ type filter hook input priority 0; @th,64,32 0x52545053 {sender} drop; }}"
    subprocess.run(["nft", f"table ip {rover.name} {{ {chain}; }}"], check=True)
tell_bridges(signal.SIGCONT)
found = set()
for tenth in range(130):
    if not CONTROL and (name := {20: "n0", 70: "n1"}.get(tenth)):
        subprocess.run(["nft", f"delete table ip {name}"], check=True)
    found |= {name for name, end in ends.items() if end.matched}
    for name in found:
        publish(name)
    time.sleep(0.1)
holds = until(lambda: all(stored(name) == list(range(sent[name])) for name in ends), 20)
lost = {name: spans(sorted(set(range(sent[name])) - set(stored(name)))) for name in ends}
verdict(holds and found == set(ends), f"{DDS}: of {sent} messages, these are lost: {lost}")
