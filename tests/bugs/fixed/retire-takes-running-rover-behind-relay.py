#!/usr/bin/env python3
"""Without `--force`, `retire` "refuses a rover that any teammate in reach still hears" (recovery.md).

A base reaches six rovers through one relay, on an idle radio of 20 Mbps without loss. All run, and the last rover holds a task. The operator
names that rover by mistake: `rille retire n7 --yes` on the base. That should be refused. Otherwise the base claims the rover's task.
--control: the operator names the first rover, whose reports the relay passes on first.
"""

import time

from relays_lab import CONTROL, Team, verdict

team = Team("voter", "relay", *["voter"] * 6)
base, relay, *rovers = team.nodes
team.groups([base, relay], [relay, *rovers])
team.start()
rover = rovers[0 if CONTROL else -1]
assert rover.client.claim("site", timeout=60)
time.sleep(40)
print(base.text("status"))
assert next(peer for peer in relay.json("status")["peers"] if peer["node"] == rover.name)["link"] == "up"
done = base.call("retire", rover.name, "--yes", "--timeout", "60s")
said = (done.stdout + done.stderr).decode().strip()
verdict(
    done.returncode == 1,
    f"retire exits with {done.returncode}: {said[:50]!r}; the base's claim of its task: {base.client.claim('site', timeout=60)}",
)
