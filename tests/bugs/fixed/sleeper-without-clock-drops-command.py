#!/usr/bin/env python3
"""A command waits until its deadline for a robot that is off (guide/commands.md), and clocks need not agree (deployment.md).

The rover takes "sleep" and is switched off. The lander restarts cleanly, and later sends "drill". The rover wakes two seconds after that.
Its wall clock goes on from where it stopped, as without a battery. No disk has a fault. "drill" is never handed over.
--control: the rover's clock is right.
"""

import subprocess
import time

import lab
from clients_lab import CONTROL

rover, lander = lab.team(2)
for node in rover, lander:
    file = node.dir / "team.toml"
    file.write_text(file.read_text().replace('expiry = "60s"', 'expiry = "20s"'))
    node.start()
lab.started.append(
    subprocess.Popen([lab.RILLE, "serve", "command", "-n", rover.dir], stdout=subprocess.DEVNULL)
)
time.sleep(22)  # The rules for a very first start have ended.
assert lander.call("call", "command", "n0", "sleep").returncode == 0
rover.stop()
stopped = time.monotonic()
lander.stop()
lander.start()
lander.call("call", "command", "n1", "ping", "--timeout", "1s")
time.sleep(45)
call = subprocess.Popen([lab.RILLE, "call", "command", "n0", "drill", "-n", lander.dir])
time.sleep(2)
clock = {} if CONTROL else lab.skewed(-int(time.monotonic() - stopped))
rover.start("env", *(f"{name}={value}" for name, value in clock.items()))
time.sleep(4)
has_it = b"drill" in rover.call("sub", "command", "--no-follow").stdout
status = call.wait()
lab.verdict(status == 0, f"the rover's node had 'drill' in time: {has_it}; the call ended with {status}")
