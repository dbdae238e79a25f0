#!/usr/bin/env python3
"""A teammate holds a living time-sensitive record of a stream. Its origin's host reboots, and writes another. A third node starts.

Expected: the third node gets both records.

The reboot is another boot ID of the kernel, in a mount namespace of its own. --control leaves that out.
"""

import sys
import time
import uuid

import rille

import lab

TYPE = '\n[[type]]\nname = "alert"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "600s"\n'


def alerts(node: lab.Node, last: bytes) -> list[bytes]:
    """The node's records, once it has `last`."""
    client, deadline = rille.Client(node.dir), time.monotonic() + 60
    while time.monotonic() < deadline:
        events = client.subscribe("alert", follow=False)
        payloads = [event.payload for event in events if isinstance(event, rille.Record)]
        if last in payloads:
            return payloads
        time.sleep(0.2)
    print(f"set-up failed: {last!r} never came")
    sys.exit(2)


rover, lander, late = lab.team(3)
for node in (rover, lander, late):
    with (node.dir / "team.toml").open("a") as file:
        file.write(TYPE)
rille.Client(rover.start().dir).write("alert", "", b"before")
alerts(lander.start(), b"before")
rover.kill()
boot_id = rover.dir.parent / "boot_id"
boot_id.write_text(f"{uuid.uuid4()}\n")
REBOOT = f'mount --bind {boot_id} /proc/sys/kernel/random/boot_id && exec "$@"'
rover.start(*([] if "--control" in sys.argv else ["unshare", "--mount", "sh", "-c", REBOOT, "sh"]))
rille.Client(rover.dir).write("alert", "", b"after")
alerts(lander, b"after")
alerts(late.start(), b"after")
time.sleep(5)
payloads = alerts(late, b"after")
lab.verdict(payloads == [b"before", b"after"], f"the third node has {payloads}")
