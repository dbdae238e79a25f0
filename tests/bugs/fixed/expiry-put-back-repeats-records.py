#!/usr/bin/env python3
"""`all` records come once and in order, a cursor repeats only what was not acknowledged, and a raised `expiry` gives no longer life.

A time-sensitive `all` type lives for 10 minutes. n0 writes records 0 to 4. The operator lowers the `expiry` to 2 s on both nodes, as the manual
says, and n0 writes 5 to 9. The operator puts the 10 minutes back, and n0 writes 10. Each node has a subscription that stays open, and an
application that reads and acknowledges a named cursor. All of them get 0 to 4 a second time, after 9.
--control: the same restarts, and the `expiry` stays.
"""

import time

import rille

from store_lab import CONTROL, Team, drain, verdict


def types(expiry):
    return {"warning": {"policy": "all", "urgency": "time-sensitive", "expiry": "10m" if CONTROL else expiry}}


team = Team(2, types("10m"))
team.start(*team.names)
time.sleep(6)
opened, got = {name: team.client(name).subscribe("warning") for name in team.names}, {}


def note(reader, events):
    got.setdefault(reader, []).extend(
        int(event.payload) for event in events if isinstance(event, rille.Record)
    )


def write_and_read(numbers):
    for number in numbers:
        team.client("n0").write("warning", "", b"%d" % number)
        for name in team.names:
            note(f"{name} open", drain(opened[name], 0.4))
            with (
                team.client(name) as client,
                client.subscribe("warning", cursor="app", follow=False) as replay,
            ):
                note(f"{name} cursor", replay)
                client.acknowledge("app", replay.token())


write_and_read(range(5))
for expiry, numbers in [("2s", range(5, 10)), ("10m", [10])]:
    team.edit(team.names, types(expiry))
    team.restart(*team.names)
    time.sleep(2)
    write_and_read(numbers)
for reader, numbers in got.items():
    print(reader, numbers)
repeats = {reader: len(numbers) - len(set(numbers)) for reader, numbers in got.items()}
verdict(
    all(numbers == sorted(set(numbers)) for numbers in got.values()), f"records that came twice: {repeats}"
)
