"""A request that "stands" outlasts a restart.

A rover finishes a task out of range, and is killed. Back in range, it must complete the task with no further call.
--clean: it is stopped cleanly.
--reboot: it wakes on a new boot of a virtual machine's kernel.
--release: it gives the task back instead.
--control: it goes on running.
"""
# Variants: --clean, --reboot, --release

import subprocess
import sys
import time

import lab

lab.own_mounts()
from files_lab import CONTROL, Team, made, need, until, verdict

subprocess.run(["mount", "--bind", made("cpuinfo", b"flags : hypervisor\n"), "/proc/cpuinfo"], check=True)
team = Team("lander", "base", "rover")
lander, base, rover = team.start()
need(lambda: rover.call("claim", "site-7", "--timeout", "60s").returncode == 0, 0, "no grant")
need(lambda: lander.json("claims").get("state") == "held", 20, "the lander has not heard of the grant")
team.groups([lander, base])
time.sleep(2)
verb, state = ("release", "free") if "--release" in sys.argv else ("complete", "completed")
said = rover.call(verb, "site-7", "--timeout", "3s").stdout.decode()
need(lambda: "The request stands" in said, 0, said)
if not CONTROL:
    rover.stop() if "--clean" in sys.argv else rover.kill()
    rover.start(new_boot="--reboot" in sys.argv)
team.groups(team.nodes)
verdict(
    until(lambda: lander.json("claims").get("state") == state, 20), f"the lander has {lander.json('claims')}"
)
