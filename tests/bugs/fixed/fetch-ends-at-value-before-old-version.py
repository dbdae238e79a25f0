#!/usr/bin/env python3
"""`fetch` ends only at a value that is newer than `newer_than`, which may be a version of 0.5.0: the Unix time in milliseconds.

Needs the Python client.
"""

import time

from store_lab import Team, verdict

team = Team(2, {"plan": {"policy": "latest", "urgency": "key"}})
team.start(*team.names)
client = team.client("n0")
client.write("plan", "route", b"value")
hour_ago, in_an_hour = (int(time.time() + seconds) * 1000 for seconds in (-3600, 3600))


def fetches(version: int, seconds: int) -> list[bool]:
    options = ["--fetch", "--newer-than", str(version), "--timeout", f"{seconds}s"]
    by_command = team.call("n0", "get", "plan", "route", *options).returncode == 0
    try:
        return [by_command, bool(client.fetch("plan", "route", newer_than=version, timeout=seconds))]
    except TimeoutError:
        return [by_command, False]


earlier, later = fetches(hour_ago, 30), fetches(in_an_hour, 2)
verdict(
    all(earlier) and not any(later),
    f"the command and the client give the value as newer than an earlier version: {earlier}, and than a later one: {later}",
)
