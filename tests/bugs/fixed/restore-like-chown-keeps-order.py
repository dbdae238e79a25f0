#!/usr/bin/env python3
"""After a restore that leaves the same files as `chown -R`, a node's later write still beats its lost one, with any clocks.

n0's clock is an hour ahead. It is backed up while it runs, and then writes a key, which only n2 gets. It is killed, the backup is copied
over its files, and it starts with the right clock beside n1. It writes the key, and n1 reads that and replies. n1 meets n2, and then all meet.
--control: n0's clock is always right.
"""

import signal
import subprocess
import time

from store_lab import CONTROL, Team, give_up, verdict

team = Team(3, {"plan": {"policy": "latest", "urgency": "mission-critical"}})


def replicate(name: str, payload: bytes) -> None:
    client = team.client(name)
    if not client.confirm(client.write("plan", "route", payload), timeout=30):
        give_up(f"{payload} is not replicated")


def read(name: str) -> str:
    return team.client(name).get("plan", "route").record.payload.decode()


if not CONTROL:
    team.skew["n0"] = 3600
team.start(*team.names)
time.sleep(7)
team.groups(["n0", "n2"])
backup = f"{team.dir('n0')}.backup"
team.process["n0"].send_signal(signal.SIGSTOP)
subprocess.run(["cp", "-a", f"{team.dir('n0')}/log", backup], check=True)
team.process["n0"].send_signal(signal.SIGCONT)
replicate("n0", b"lost")
team.kill("n0")
subprocess.run(["cp", "-a", f"{backup}/.", f"{team.dir('n0')}/log"], check=True)
team.skew.clear()
team.groups(["n0", "n1"])
team.start("n0")
replicate("n0", b"new")
replicate("n1", b"reply")
team.groups(["n1", "n2"])
time.sleep(8)
apart = read("n1")
team.groups(team.names)
time.sleep(10)
values = [read(name) for name in team.names]
verdict([apart, *values] == ["reply"] * 4, f"beside n2, n1 reads {apart}; in the end the nodes read {values}")
