#!/usr/bin/env python3
"""An operator mistypes a name, and asks to retire a healthy rover that is two hops away.

Expected: the command refuses. Once the rover is dead, it retires it. With `--control` the rover is a neighbour.
"""

import subprocess
import time

import claims_lab as c
import lab

radio = c.Radio()
nodes = near, relay, far = c.team(3, radio=radio)
c.start(nodes)
if not c.CONTROL:
    radio.split([near, relay], [relay, far])
    time.sleep(10)


def retire() -> subprocess.CompletedProcess[str]:
    command = [lab.RILLE, "retire", "n2", "--yes", "--timeout", "20s", "--node", near.dir]
    return subprocess.run(command, capture_output=True, text=True, check=False)


alive = retire()
far.kill()
dead = retire()
lab.verdict(
    "n2 is running" in alive.stderr and dead.returncode == 0,
    f"alive: {alive.stdout + alive.stderr!r}; dead: {dead.stdout + dead.stderr!r}",
)
