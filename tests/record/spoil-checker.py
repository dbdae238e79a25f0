"""Corrupts records of team-load.py in many ways, and shows that record-checker.py notices each.

Each way is tried on the first record that has what it needs. Run it as `record-checker.py --spoil RECORD.jsonl...`.
"""

import json


def pick(events, e, skip=0, **wanted):
    return [
        x
        for x in events
        if x["e"] == e and all(v(x.get(k)) if callable(v) else x.get(k) == v for k, v in wanted.items())
    ][skip]


def record(events, kind, skip=1):
    return pick(events, "ev", skip, s="n1-token", k=kind, o="n0", w=bool)


def swap(events, kind):
    a, b = events.index(record(events, kind)), events.index(record(events, kind, 2))
    events[a], events[b] = events[b], events[a]


def oldest(events, kind, key):
    return dict(pick(events, "ev", s="n0-token", k=kind, key=key, w=bool))


def stale(events, e, kind, key, **wanted):
    answer = pick(events, e, -1, n="n0", k=kind, got=lambda got: got is not None, **wanted)
    answer["got"] = [r for r in answer["got"] if r["key"] != key] + [oldest(events, kind, key)]


def second_grant(events, more):
    grant = pick(events, "task", task="last-n0")
    events.insert(-1, {**grant, "n": "n1", "out": {"fence": grant["out"]["fence"] + more}})


def after_close(events):
    close = pick(events, "task", op="close_tasks", r="Done", task=lambda t: t != "x/")
    events.insert(
        -1, {**pick(events, "task", task="last-n0"), "task": close["task"] + "t0", "out": {"fence": 999}}
    )


def given_up(events):
    grant = pick(events, "task", task="last-n0")
    grant.update(r="GivenUp", out={}, terms={"within": 1})


def wipe(events, **wanted):
    for e in events:
        if all(e.get(k) == v for k, v in wanted.items()):
            e["e"] = "dropped"


WAYS = {
    "silent-skip/alert": lambda ev: ev.remove(record(ev, "alert")),
    "silent-skip/vault": lambda ev: ev.remove(record(ev, "vault")),
    "never-arrives/finding": lambda ev: ev.remove(record(ev, "finding", -1)),
    "needless-gap/vault": lambda ev: (r := record(ev, "vault"), r.update(gap=1), r.pop("w")),
    "twice/finding": lambda ev: ev.insert(-1, dict(record(ev, "finding"))),
    "twice/note": lambda ev: ev.insert(-1, dict(record(ev, "note"))),
    "late-unmarked/trail": lambda ev: swap(ev, "trail"),
    "order/finding": lambda ev: swap(ev, "finding"),
    "mark-without-fault/finding": lambda ev: record(ev, "finding").update(marks="B"),
    "break-unmarked": lambda ev: [e.pop("marks") for e in ev if e.get("marks") == "B"],
    "late-unmarked/finding": lambda ev: pick(
        ev, "ev", k="finding", marks="L", s=lambda s: s.endswith("open")
    ).pop("marks"),
    "payload": lambda ev: record(ev, "area").update(crc=1),
    "id-reused": lambda ev: record(ev, "finding").update({f: record(ev, "finding", 2)[f] for f in "bq"}),
    "expired-delivered": lambda ev: (r := record(ev, "pose"), r.update(t=r["t"] + 3)),
    "refused-delivered": lambda ev: pick(
        ev, "write", err=None, items=lambda i: i[0]["k"] == "finding"
    ).update(err="DiskFull"),
    "not-a-recipient": lambda ev: record(ev, "report").update(n="n2"),
    "regress/plan": lambda ev: ev.insert(-1, {**oldest(ev, "plan", "k0"), "t": ev[-1]["t"]}),
    "deleted-value-comes/area": lambda ev: ev.insert(-1, {**oldest(ev, "area", "0/0/0"), "t": ev[-1]["t"]}),
    "undeleted/area": lambda ev: stale(ev, "read", "area", "0/0/0", how="scan"),
    "own-later-write-loses/area": lambda ev: stale(ev, "final", "area", "0/0/0"),
    "disagree/cell": lambda ev: pick(ev, "final", k="cell")["got"].pop(),
    "mirror/area": lambda ev: wipe(ev, s="n1-token", k="area", prefix=1),
    "mirror/want": lambda ev: wipe(ev, e="cell-wanted"),
    "level-but-": lambda ev: pick(ev, "read", k="area", how="scan", got=lambda got: got is not None).update(
        level={"n0": -1000}, t=ev[-1]["t"]
    ),
    "conflict-without-fault/area": lambda ev: pick(ev, "final", k="area")["conflicts"].update(
        x=oldest(ev, "area", "0/0/0")
    ),
    "from-now-misses/finding": lambda ev: pick(ev, "joined").update(rest=[]),
    "needless-lost/vault": lambda ev: ev.insert(
        -1, {**pick(ev, "wait"), "w": record(ev, "vault")["w"], "to": None, "r": "LOST"}
    ),
    "lost-after-received": lambda ev: ev.insert(-1, {**pick(ev, "wait", r="RECEIVED"), "r": "LOST"}),
    "wait-hangs/finding": lambda ev: ev[-1]["pending"].append(
        {"what": "wait", "node": "n0", "to": None, "w": record(ev, "finding")["w"]}
    ),
    "double-grant": lambda ev: second_grant(ev, 0),
    "claims-order": lambda ev: second_grant(ev, 1),
    "claims-order ": after_close,  # The space only makes the name differ.
    "held-lists-ended-task": lambda ev: (
        given_up(ev),
        ev.insert(
            -1,
            {
                **pick(ev, "held", n="n0", r="Tasks"),
                "t0": ev[-1]["t"],
                "t": ev[-1]["t"],
                "tasks": {"last-n0": 1},
            },
        ),
    ),
    "held-omits-task": lambda ev: ev.insert(
        -1, {**pick(ev, "held", n="n0", r="Tasks"), "t0": ev[-1]["t"], "t": ev[-1]["t"], "tasks": {}}
    ),
    "grant-without-majority": lambda ev: pick(ev, "links", -1).update(pairs=[], one_way=[]),
    "command-twice": lambda ev: ev.insert(-1, dict(pick(ev, "served"))),
    "command-overdue": lambda ev: (s := pick(ev, "served"), s.update(t=s["t"] + 60)),
    "command-refused-but-served": lambda ev: pick(ev, "called", reply=bool).update(err="NotRun"),
    "file-payload": lambda ev: pick(ev, "file-got").update(sha="0"),
    "file-never-arrives": lambda ev: ev.remove(pick(ev, "file-got")),
    "saved-but-absent/finding/backup": lambda ev: pick(ev, "live-export", -1, what="backup").update(held=[]),
    "export-order/vault": lambda ev: pick(ev, "export", -1)["held"].reverse(),
    "no-second-disk/alert": lambda ev: [e.update(held=[]) for e in ev if e.get("is_last")],
    "fault-unnoticed": lambda ev: pick(ev, "noticed").update(behind=[]),
    "revision-chosen-twice": lambda ev: ev.insert(-1, {**pick(ev, "apply", status=0), "stamp": 99}),
    "revisions-differ": lambda ev: pick(ev, "shown-team").update(
        text=pick(ev, "shown-team")["text"].replace("revision = ", "revision = 9")
    ),
}


def spoil(Judge, paths):
    left = dict(WAYS)
    for path in paths:
        lines = open(path).readlines()
        texts = lambda found, rule: {
            text for name, them in found.items() if name.startswith(rule.strip()) for text in them
        }
        before = Judge(list(map(json.loads, lines))).found if left else {}
        for rule, way in list(left.items()):
            try:
                way(events := list(map(json.loads, lines)))
            except (IndexError, KeyError):
                continue
            if texts(Judge(events).found, rule) - texts(before, rule):
                print(f"{rule}: noticed", flush=True)
                del left[rule]
    print(f"{len(WAYS) - len(left)} of {len(WAYS)} corruptions were noticed", *left)
    return bool(left)
