#!/usr/bin/env python3
"""A time-sensitive `latest` key does not go back to a value that the node has seen replaced.

a writes "go". b reads it and writes "stop", which a saves: b's `wait_received` says so, and a reads "stop". b leaves, and a's
process restarts. Expected: a reads "stop", or no value, or "catching up"; anything but "go".
`--term`: a is stopped cleanly. `--control`: no restart.
"""

import sys
import time

import rille

import values_lab as lab

ORDER = '[[type]]\nname = "order"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "600s"\n'

team = lab.Team("abc", lab.TYPES + ORDER)
a, b, c = team.start()
old, other = a.client(), b.client()
old.write("order", "drill", b"go")
lab.need(lambda: (it := other.get("order", "drill").record) and it.payload == b"go", 10, "b lacks go")
other.wait_received(other.write("order", "drill", b"stop"), "a", timeout=10) or lab.give_up("not received")
lab.need(lambda: (it := old.get("order", "drill").record) and it.payload == b"stop", 10, "a lacks stop")
time.sleep(1)
team.groups()
if not lab.CONTROL:
    a.stop() if "--term" in sys.argv else a.kill()
    a.start()
time.sleep(3)


def read(client):
    try:
        answer = client.get("order", "drill")
        return answer.record and answer.record.payload, answer.in_step
    except rille.CatchingUp:
        return "catching up", None


same, new = read(old), read(a.client())
lab.verdict(
    b"go" not in (same[0], new[0]),
    f"(value, in step) for the client that has read stop: {same}; for a new one: {new}",
)
