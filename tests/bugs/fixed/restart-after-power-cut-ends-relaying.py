#!/usr/bin/env python3
"""Teammates go on relaying a time-sensitive stream from before its origin's power cut (architecture.md: Restarts).

The rover writes alert 0, reboots, and writes alert 1. Its node is then restarted once more, without a reboot. The relay has both alerts.
A far node then meets the relay, and never the rover. Expected: it gets both. `--control` leaves out the restart.

The reboot is another boot ID of the kernel, in a mount namespace of its own.
"""

import subprocess
import sys
import time
import uuid

import values_lab as lab

TYPE = '[[type]]\nname = "alert"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "600s"\n'
team = lab.Team(["rover", "relay", "far"], lab.TYPES + TYPE, broadcast="--broadcast" in sys.argv)
rover, relay, far = team.start()
team.groups([rover, relay])
boot_id = team.home / "boot_id"
boot_id.write_text(f"{uuid.uuid4()}\n")


def alerts(node: lab.Node) -> list[str]:
    with node.client() as client:
        return [getattr(event, "key", "gap") for event in client.subscribe("alert", follow=False)]


def write(key: str) -> None:
    with rover.client() as client:
        assert client.wait_received(client.write("alert", key, b"x"), "relay", timeout=20)


def restart() -> None:
    """The first call is a reboot."""
    rover.kill()
    script = f'mount --bind {boot_id} /proc/sys/kernel/random/boot_id && exec "$@"'
    words = ["unshare", "--mount", "sh", "-c", script, "sh", lab.RILLE, "node", rover.dir]
    rover.process = subprocess.Popen(words, stderr=subprocess.DEVNULL)
    lab.started.append(rover.process)
    rover.call("status", "--patience", "15s")
    time.sleep(2)


write("0")
restart()
write("1")
if not lab.CONTROL:
    restart()
time.sleep(3)
lab.need(lambda: alerts(relay) == ["0", "1"] and not alerts(far), 1, "the relay lacks an alert")
team.groups([rover, relay], [relay, far])
lab.need(lambda: "1" in alerts(far), 30, "the far node gets nothing")
lab.verdict(
    bool(lab.until(lambda: alerts(far) == ["0", "1"], 5)),
    f"the far node has {alerts(far)}, and the relay {alerts(relay)}",
)
