#!/usr/bin/env python3
"""Corrupts a record of a calm `ops,keys` run in many ways, and shows that ops-checker.py notices each. usage: spoil-ops.py RECORD.jsonl."""

import json
import runpy
import sys
from pathlib import Path

Judge = runpy.run_path(str(Path(__file__).with_name("record-checker.py")))["Judge"]
of = lambda events, name: [e for e in events if e["e"] == name]
saved = lambda events: [
    q for e in of(events, "s-stream") for q in e["sent"] if q["r"] == "saved" and "feed" in q["kinds"]
]
feeds = lambda events: of(events, "s-final")[0]["got"]


def swap(events):
    got = feeds(events)
    a, b = [
        i for i, it in enumerate(got) if it[:2] == ["feed", "n0"] and it[2] in {q["m"] for q in saved(events)}
    ][:2]
    got[a], got[b] = got[b], got[a]


def older_file(events):
    sends = {e["sha"]: e for e in of(events, "f-send")}
    take, old = next(
        (e, f)
        for e in of(events, "f-take")
        if "got" in e and e["sha"] in sends
        for f in sends.values()
        if (f["name"], f["n"]) == (e["name"], sends[e["sha"]]["n"])
        and "id" in f
        and f["t"] < sends[e["sha"]]["t0"] - 0.1
    )
    events.insert(events.index(take) + 1, take | {"id": None, "sha": old["sha"]})


def in_lists(events, old, new):
    for it in (
        it for e in of(events, "f-list") for it in e["files"] if it["state"] == old and it["o"] != e["n"]
    ):
        it["state"] = new


SPOILS = {
    "never-replayed/feed": lambda events: feeds(events).__setitem__(
        slice(None), [it for it in feeds(events) if it[2] != saved(events)[0]["m"]]
    ),
    "stream-out-of-order/feed": swap,
    "refused-delivered/feed": lambda events: saved(events)[0].update(r="refused", code=9),
    "stream-reply-out-of-order": lambda events: saved(events)[0].update(bad="key"),
    "older-wins/feedv": lambda events: of(events, "s-final")[0]["values"].clear(),
    "file-payload/drop": lambda events: next(e for e in of(events, "f-take") if "got" in e).update(sha="0"),
    "name-goes-back": older_file,
    "delivered-but-lacking": lambda events: in_lists(events, "WHOLE", "RECEIVING"),
    "offer-comes-unasked": lambda events: in_lists(events, "OFFERED", "WHOLE"),
    "status-calls-neighbour-down": lambda events: [
        p.update(link="down") for e in of(events, "o-status") for p in e["peers"].values()
    ],
    "status-owes-nothing": lambda events: [
        p.update(owed=0) for e in of(events, "o-status") for p in e["peers"].values()
    ],
    "status-age-too-low": lambda events: [
        p.update(told=0) for e in of(events, "o-status") for p in e["peers"].values()
    ],
    "key-goes-back": lambda events: of(events, "k-state")[-1]["keys"].update(n0=[0, False]),
}
for rule, spoil in SPOILS.items():
    events = [json.loads(line) for line in open(sys.argv[1])]
    try:
        spoil(events)
        print(
            rule, "noticed" if any(found.startswith(rule) for found in Judge(events).found) else "NOT NOTICED"
        )
    except (StopIteration, IndexError, ValueError):
        print(rule, "has nothing to spoil here")
