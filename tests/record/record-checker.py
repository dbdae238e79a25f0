#!/usr/bin/env python3
"""Judges records of team-load.py.

usage: record-checker.py RECORD.jsonl...          exits with 1 if it objects
       record-checker.py --spoil RECORD.jsonl...  corrupts a record in many ways, and shows that each is noticed

basic-checker.py judges plain streams, values, waits, commands and files. The rules here judge prefixes, marks, tasks, copies
and revisions on all types, and the streams of the types in `FURTHER`.
"""

import json
import runpy
import sys
from collections import Counter, defaultdict
from pathlib import Path

BASIC = runpy.run_path(str(Path(__file__).with_name("basic-checker.py")))
MORE = runpy.run_path(str(Path(__file__).with_name("more-checker.py")))
OPS = runpy.run_path(str(Path(__file__).with_name("ops-checker.py")))
INF = float("inf")
FURTHER = {"area", "cell", "trail", "vault", "note", "science", "extra1", "extra2", "extra3"}


class BasicRules(BASIC["Judge"]):
    def claims(self):
        pass


def basic_view(events):
    numbers = {i["w"] for e in events if e["e"] == "write-call" for i in e["items"] if i["k"] in FURTHER}
    for e in events:
        if e.get("k") in FURTHER or e["e"] == "wait" and e["w"] in numbers:
            continue
        if "items" in e:
            if not (items := [i for i in e["items"] if i["k"] not in FURTHER]) or "read-only" in e.get(
                "msg", ""
            ):
                if items:
                    yield {**e, "items": items, "err": "DiskFull"}
                continue
            e = {**e, "items": items}
        elif e["e"] == "end":
            e = {
                **e,
                "pending": [c for c in e["pending"] if c.get("w") not in numbers and c["what"] != "held"],
            }
        elif e["e"] == "sub-error" and "extra" in e["msg"]:
            continue
        yield dict(e)


def covers(d, key):
    return key.startswith(d["key"]) if "prefix" in d else key == d["key"]


class Judge(BASIC["Judge"]):
    def __init__(self, events):
        for name in (
            "streams",
            "replays",
            "alerts",
            "batches",
            "disks",
            "second_disks",
            "steps",
            "latest",
            "endings",
            "waits",
            "claims",
            "commands",
            "files",
            "service",
        ):
            setattr(self, name, lambda: None)
        super().__init__(events)
        self.right_clocks = not any(e["skew"] for e in self.by["start"])
        self.rush = "rush" in self.team["faults"] and len(self.by["disk"]) > 1
        self.all = defaultdict(list)
        for w in self.w.values():
            w["disk"] = sum(e["n"] == w["o"] and e["t"] < w["t1"] for e in self.by["disk"])
            if self.policy[w["k"]] == "all" and (w["state"] == "saved" or w["w"] in self.seen_at):
                w["i"] = len(self.all[w["k"], w["o"]])
                self.all[w["k"], w["o"]].append(w)
        self.judged = Counter()
        for rule in (
            self.marks,
            self.new_streams,
            self.values,
            self.levels,
            self.last_writes,
            self.tasks,
            self.holdings,
            self.rewaits,
            self.copies,
            self.revisions,
            self.joins,
            self.wants,
            self.probes,
            self.calm,
            self.news,
        ):
            rule()
        MORE["judge"](self)
        OPS["judge"](self)
        for rule, texts in BasicRules(list(basic_view(events))).found.items():
            self.found[rule] += texts
        self.excuse()

    def excuse(self):
        """Marks what is known or documented, so that it is counted and fails nothing."""
        is_stuck = self.by["absent"] and any(
            "are owed to" in p or "Their streams wait for" in p or "lacks records that no" in p
            for e in self.by["status"]
            for p in e["status"].get("problems", [])
        )
        awaiting_absent = {
            e["n"]
            for e in self.by["status"]
            for p in e["status"].get("problems", [])
            if any(f'waits for word from "{absent["n"]}"' in p for absent in self.by["absent"])
        }
        for rule in list(self.found):
            if (
                "gap-in-replay" in rule
                or "known-other-reader-ahead"
                in rule  # They are older than what that node has handed over: the past.
                or rule in ("backup-fails", "export-fails")
                and any(d["how"] == "damage" for d in self.by["disk"])
                and all("damaged" in text for text in self.found[rule])
                or rule == "empty-batch-misleads/left"
                and all("near" in text or "own" in text for text in self.found[rule])  # No bulk batch.
                or rule
                in (
                    "disagree/state",
                    "value-lost/state",
                    "older-wins/state",
                    "mirror/state",
                    "disagree-after-loss/state",
                )
                and self.pruning
                and any(
                    e["k"] == "state" and not e["in_step"] for e in self.by["final"]
                )  # Withheld after a crash while full.
                or rule == "never-settles"
                and "faint" in self.by["links"][-1]["shape"]
                and all(
                    "recovered=True [] {} []" in text for text in self.found[rule]
                )  # A faint neighbour does not answer for 10 s.
                or rule.startswith(("mark-without-fault", "conflict-without-fault"))
                and any(e["how"] == "thin" for e in self.by["ail"])  # The device has lost writes.
                or rule == "never-settles"
                and is_stuck
                or rule == "never-settles"
                and not self.by["absent"]
                and self.team["size"] > 3
                and all(
                    "in_step=True recovered=True []" in text and "full" not in text
                    for text in self.found[rule]
                )
                and not any(
                    p["link"] == "up" and p["owed_bytes"]["key"] + p["owed_bytes"]["mission_critical"]
                    for e in self.by["status"]
                    for p in e["status"]["peers"]
                )  # far-receipts-crawl-with-many-types
                or rule.startswith("wait-hangs")
                and self.by["absent"]
                and sum(self.role[n] in ("voter", "member") for n in self.users)
                < 2  # No second disk is left.
                # disk-faults.md: a wait for a value from a lost disk lasts until the teammates have answered.
                or rule.startswith("wait-hangs")
                and self.policy[rule.split("/")[1]] == "latest"
                and all(any(f"({node} " in text for node in awaiting_absent) for text in self.found[rule])
                or is_stuck
                and rule.startswith(
                    ("never-arrives", "wait-hangs", "never-replayed", "needless-gap", "file-never-arrives")
                )  # Full of what the absent node is owed, or waiting for its word.
            ):
                self.found[f"known:{rule}"] = self.found.pop(rule)

    def readers(self):
        """What one application has been handed. A cursor starts anew at each opening."""
        for name, events in self.subs.items():
            if opens := [e for e in events if e["e"] == "open"]:
                yield name, opens[0]["style"], opens, events

    def marks(self):
        """Marks of a break, and gaps."""
        for name, style, opens, events in self.readers():
            seen, gapped, gap_at, late = defaultdict(dict), set(), {}, {}
            for e in events:
                if e["e"] == "open" and style == "cursor":
                    seen, gapped, gap_at, late = defaultdict(dict), set(), {}, {}
                if e["e"] != "ev" or self.policy[e["k"]] != "all":
                    continue
                stream = e["k"], e["o"]
                if "gap" in e:
                    gapped.add(stream)
                    gap_at[stream, e["b"]] = e
                    continue
                if "i" not in (w := self.w.get(e["w"], {})) or w["state"] != "saved":
                    continue
                self.judged["marks"] += 1
                marks, had = e.get("marks", ""), seen[stream]
                text = f"{name} at {e['n']} {self.at(e['t'])}: {self.say(w)} marks={marks!r}"
                top = had.get("top")
                if marks and not self.faulted(w["o"], 0, e["t"]):
                    starts = (
                        sum(x["n"] == w["o"] for x in self.by["start"] + self.by["apply"] + self.by["change"])
                        + len(self.by["apply"])
                        + len(self.by["change"])
                    )
                    self.no(f"mark-without-fault/{w['k']}/{marks}{'/many-boots' * (starts >= 5)}", text)
                elif marks == "L" and not self.faulted(w["o"], w["t0"], e["t"]):
                    self.no(f"late-but-of-last-disk/{w['k']}", text)
                elif marks == "B" and (not w["disk"] or top and top["disk"] == w["disk"]):
                    self.no(
                        f"break-within-a-disk/{w['k']}", text + (f" after {self.say(top)}" if top else "")
                    )
                if top and top["i"] > w["i"] and "L" not in marks:
                    self.no(f"late-unmarked/{w['k']}", f"{text} after {self.say(top)}")
                if (before := had.get(w["disk"])) and before["i"] > w["i"]:
                    self.no(f"disk-out-of-order/{w['k']}", f"{text} after {self.say(before)}")
                if (
                    top
                    and w["disk"] > top["disk"]
                    and not marks
                    and stream not in gapped
                    and not (style in ("cursor", "now") and late.get(stream))
                ):
                    skipped = [x for x in self.all[stream][top["i"] + 1 : w["i"]]]
                    hows = {
                        d["how"] for d in self.by["disk"] if d["n"] == w["o"] and top["t0"] < d["t"] < w["t1"]
                    }
                    if (skipped or hows - {"damage"}) and (
                        hows != {"image"}
                        or top["t0"] > next(d["taken"] for d in self.by["disk"] if d["how"] == "image")
                    ):
                        self.no(
                            f"break-unmarked/{w['k']}{'/skips' * bool(skipped)}",
                            f"{text} after {self.say(top)}, skips {len(skipped)}",
                        )
                if (
                    before
                    and not marks
                    and stream not in gapped
                    and top is before
                    and (
                        skipped := [
                            x for x in self.all[stream][before["i"] + 1 : w["i"]] if x["state"] == "saved"
                        ]
                    )
                ):
                    self.no(f"silent-skip/{w['k']}", f"{text} skips {len(skipped)}: {self.say(skipped[0])}")
                if (
                    (gap := gap_at.get((stream, e["b"])))
                    and e["q"] <= gap["q"] < 1 << 62
                    and w["k"] not in self.expiry
                ):
                    self.no(
                        f"record-after-its-gap/{w['k']}", f"{text}; gap to {gap['q']} at {self.at(gap['t'])}"
                    )
                had[w["disk"]], late[stream] = w, late.get(stream) or "L" in marks
                if not top or w["i"] > top["i"]:
                    had["top"] = w
                    gapped.discard(stream)

    def recipients(self, kind):
        """At the end; None means everybody."""
        for e in self.by["shown-team"][:1]:
            for block in e["text"].split("[[type]]")[1:]:
                if f'name = "{kind}"' in block:
                    return next(
                        (json.loads(line[5:]) for line in block.splitlines() if line.startswith("to = ")),
                        None,
                    )
        return []

    def new_streams(self):
        """Once, and all that is owed."""
        for name, style, opens, events in self.readers():
            home, got, acked, unacked, gaps = opens[-1]["n"], {}, set(), [], defaultdict(list)
            for e in events:
                if e["e"] == "ack":
                    acked.update(unacked)
                if e["e"] in ("ack", "open"):
                    unacked = []
                if e["e"] != "ev" or e["k"] not in FURTHER or self.policy[e["k"]] != "all":
                    continue
                if "gap" in e:
                    gaps[e["k"], e["o"]].append(e)
                    continue
                if (before := got.get(e["w"])) and (
                    style != "cursor" or e["w"] in acked and not self.faulted(home, before["t"] - 3, e["t"])
                ):
                    self.no(
                        f"twice/{e['k']}",
                        f"{name} at {e['n']} {self.at(e['t'])}: {self.say(self.w[e['w']])}, first at {before['n']} {self.at(before['t'])}",
                    )
                if (
                    e["k"] == "science"
                    and self.team["earth"]
                    and e["n"] not in ("n0", self.team["earth"], e["o"])
                ):
                    self.no("not-a-recipient", f"{name} {self.say(self.w[e['w']])}")
                got[e["w"]] = e
                acked.discard(e["w"])
                unacked.append(e["w"])
            if home not in self.users or "relay" in self.roles[home]:
                continue
            is_founder = int(home[1:]) < self.team["size"]
            is_sure = (
                style == "cursor"
                and self.roles[home] <= {"voter", "member"}
                and not self.faulted(home)
                and is_founder
            )
            for (kind, origin), records in self.all.items():
                if (
                    kind not in FURTHER
                    or kind.startswith("extra")
                    and kind not in opens[-1].get("extra", [])
                    and style != "replay"
                ):
                    continue
                to = self.recipients(kind)
                if to is not None and (
                    style == "roam" or home not in to or self.faulted(home) and origin in self.retired
                ):
                    continue
                self.judged["new streams"] += 1
                missing = [
                    w
                    for w in records
                    if w["w"] not in got and self.owed(w) and (style != "now" or w["t0"] > opens[0]["t"])
                ]
                top = max((w["i"] for w in records if w["w"] in got), default=-1)
                if self.rush or kind in self.expiry:
                    missing = [
                        w
                        for w in missing
                        if not self.faulted(origin, w["t0"]) and (kind not in self.expiry or w["calm"])
                    ]
                earth = (
                    kind == "science"
                    and home == self.team["earth"]
                    and style == "cursor"
                    and not self.faulted("n0")
                    and not self.faulted(home)
                    and not self.by["role-call"]
                )
                may_prune = kind == "trail" or self.pruning and kind != "vault"
                if gaps[kind, origin] and (
                    may_prune
                    and not (is_sure and not kind.startswith("extra") and kind != "note" or earth)
                    or kind == "note"
                    and style == "roam"
                ):
                    if kind == "trail" and not self.pruning:  # None goes before its age.
                        young = [
                            w
                            for w in missing
                            if w["i"] < top and not any(g["t"] > w["t0"] + 3.8 for g in gaps[kind, origin])
                        ]
                        if young:
                            self.no("pruned-young/trail", f"{name}: {self.say(young[0])}")
                    continue
                if missing:
                    self.no(
                        f"{'never-arrives' if missing[0]['i'] > top and not gaps[kind, origin] else 'needless-gap'}/{kind}",
                        f"{name} lacks {len(missing)} of {len(records)}: {self.say(missing[0])} to {self.say(missing[-1])}",
                    )

    def values(self):
        """Prefixes, mirrors, and reads against what their node has shown."""
        kinds = ("area", "cell", "extra2")
        self.finals = defaultdict(dict)
        for e in self.by["final"]:
            self.finals[e["k"]][e["n"]] = e
        self.dels = defaultdict(list)
        for w in self.w.values():
            if "del" in w and w["state"] != "refused":
                self.dels[w["k"]].append(w)
        for kind in kinds:
            views = {n: {r["key"]: r["w"] for r in e["got"]} for n, e in self.finals[kind].items()}
            for key in set().union(*views.values()):
                if len(set((ends := {n: view.get(key) for n, view in views.items()}).values())) > 1:
                    self.no(f"disagree/{kind}", f"{key}: {ends}")
        for name, style, opens, events in self.readers():
            mirror, high, home, removed = {}, {}, opens[-1]["n"], defaultdict(list)
            for e in events:
                if e["e"] == "open" and style in ("cursor", "roam"):
                    high, removed = {}, defaultdict(list)
                if e["e"] != "ev" or e["k"] not in kinds or "key" not in e:
                    continue
                if "del" in e:
                    mirror = {
                        s: r
                        for s, r in mirror.items()
                        if not (s[0] == e["k"] and covers(e, s[1]) and r["v"] < e["v"])
                    }
                    removed[e["k"]].append(e)
                    continue
                slot = e["k"], e["key"], e["o"]
                if (before := high.get(slot, e))["v"] > e["v"] and (
                    style == "open" or not self.faulted(e["n"], before["t"] - 3, e["t"])
                ):
                    self.no(
                        f"regress/{e['k']}",
                        f"{name} {self.at(e['t'])} {slot}: w{e['w']} after w{before['w']}",
                    )
                for d in removed[e["k"]]:
                    if (
                        d["v"] > e["v"]
                        and covers(d, e["key"])
                        and (style == "open" or not self.faulted(e["n"], d["t"] - 3, e["t"]))
                    ):
                        self.no(
                            f"deleted-value-comes/{e['k']}/{style}",
                            f"{name} {self.at(e['t'])} {self.say(self.w[e['w']])} after {d['o']}'s deletion of {d['key']!r} at {self.at(d['t'])}",
                        )
                        break
                high[slot] = mirror[slot] = e
            for kind in kinds if style != "now" else ():
                if (
                    home not in self.finals[kind]
                    or kind == "extra2"
                    and kind not in opens[-1].get("extra", [])
                    and style != "replay"
                ):
                    continue
                final = {r["key"]: r for r in self.finals[kind][home]["got"]}
                for key in {s[1] for s in mirror if s[0] == kind} | set(final):
                    self.judged["mirrored keys"] += 1
                    best, end = (
                        max(
                            (r for s, r in mirror.items() if s[:2] == (kind, key)),
                            key=lambda r: (r["v"], r["o"]),
                            default={},
                        ),
                        final.get(key, {}),
                    )
                    lost = (
                        best
                        and not self.owed(self.w[best["w"]])
                        or any(
                            covers(d, key)
                            and not self.owed(d)
                            and (self.faulted(d["o"], d["t0"]) or d["o"] in self.retired)
                            for d in self.dels[kind]
                        )
                    )
                    is_early = end.get("o") in self.retired and any(
                        x.get("w") == end["w"] for x in self.by["cell-wanted"]
                    )  # Its backlog is with its absent writer.
                    if best.get("w") != end.get("w") and not lost and not is_early and not self.rush:
                        self.no(
                            f"mirror/{kind}",
                            f"{name} {key}: has w{best.get('w')} ({best.get('o')}), its node w{end.get('w')} ({end.get('o')})",
                        )
        # What each node has shown, in time.
        self.history = defaultdict(list)
        for e in self.by["ev"] + self.by["cell-wanted"]:
            if "key" in e and self.policy[e["k"]] == "latest" and e["k"] not in self.expiry:
                self.history[e["n"], e["k"]].append(e)
        for key, events in self.history.items():
            once = {}
            for e in events:
                once.setdefault(
                    (
                        e["o"],
                        e["key"],
                        e["v"],
                        "del" in e,
                        sum(d["n"] == e["n"] and d["t"] < e["t"] for d in self.by["disk"]),
                    ),
                    e,
                )
            self.history[key] = list(once.values())
        for x in self.by["read"]:
            if x["k"] in kinds and "got" in x:
                self.judged["reads of prefixed types"] += 1
                shown = [
                    e
                    for e in self.history[x["n"], x["k"]]
                    if e["t"] < x["t0"] and not self.faulted(x["n"], e["t"] - 3, x["t"])
                ]
                for why in self.behind(x, shown, x["who"] == "floors"):
                    self.no(f"{why[0]}/{x['k']}", why[1])

    def behind(self, x, shown, may_hide):
        """How a read falls short of some values and deletions."""
        text = f"{x['n']} {x['who']}-{x['how']} {x['k']} {x['key']} at {self.at(x['t0'])}"
        got = defaultdict(list)
        for r in x["got"]:
            got[r["key"]].append(r)
        for e in shown:
            if "del" in e:
                for r in x["got"]:
                    if covers(e, r["key"]) and r["v"] < e["v"]:
                        yield (
                            "undeleted",
                            f"{text} gives w{r['w']}; {e['n']} had shown {e['o']}'s deletion of {e['key']!r} at {self.at(e['t'])}",
                        )
                        return
            elif x["how"] == "scan" or e["key"] == x["key"]:
                top = max((r["v"] for r in got[e["key"]]), default=0)
                if top < e["v"] and (
                    top
                    or not any(
                        d["t0"] < x["t"]
                        and covers(d, e["key"])
                        and (
                            d.get("v", INF) > e["v"]
                            or self.faulted(d["o"], 0, x["t"])
                            or int(d["o"][1:]) >= self.team["size"]
                        )
                        for d in self.dels[x["k"]]
                    )
                ):
                    yield (
                        "read-regress" if top else "vanished",
                        f"{text} gives {[r['w'] for r in got[e['key']]]} of {e['key']}; {e['n']} had shown w{e['w']} at {self.at(e['t'])}",
                    )
                    return

    def levels(self):
        for x in self.by["read"]:
            for peer, age in x.get("level", {}).items():
                self.judged["level_with"] += 1
                then = x["t0"] - age
                shown = [
                    e
                    for e in self.history[peer, x["k"]]
                    if e["t"] < then - 0.02
                    and not self.faulted(peer, e["t"] - 3, x["t"])
                    and (e["o"] != peer or not self.faulted(peer, 0, x["t"]))
                ]
                for why in self.behind(x, shown, False):
                    self.no(f"level-but-{why[0]}/{x['k']}", f"{why[1]}; level as of {self.at(then)}")

    def last_writes(self):
        """The last write wins, or is a conflict."""
        for x in self.by["read"] + self.by["final"]:
            for key, c in x.get("conflicts", {}).items():
                self.judged["conflicts"] += 1
                slow = (
                    x["k"] in ("area", "cell")
                    and any(e["skew"] for e in self.by["start"] if e["t"] < x["t"])
                    and any("prefix" in d and covers(d, key) for d in self.dels[x["k"]])
                )
                self.judged["conflicts of slow clocks"] += slow
                if x["k"] not in self.expiry and not self.faulted(None, 0, x["t"]) and not slow:
                    self.no(f"conflict-without-fault/{x['k']}", f"{x['n']} {key} {c}")
                winner = next((self.w[r["w"]] for r in x["got"] if r["key"] == key), None)
                if (
                    winner
                    and "w" in c
                    and self.right_clocks
                    and x.get("how") != "each"
                    and self.w[c["w"]]["t1"] < winner["t0"] - 0.05
                    and x["k"] not in self.expiry
                ):
                    self.no(
                        f"conflict-is-earlier/{x['k']}",
                        f"{x['n']} at {self.at(x['t'])}: {self.say(self.w[c['w']])} beside {self.say(winner)}",
                    )
        for kind in ("area", "cell", "tile", "plan", "extra2", "state") if not self.rush else ():
            writes = defaultdict(list)
            for w in self.w.values():
                if w["k"] == kind and "del" not in w and w["state"] == "saved" and self.owed(w):
                    writes[w["key"]].append(w)
            for node, e in self.finals[kind].items():
                final = {r["key"]: self.w[r["w"]] for r in e["got"]}
                for key in set(final) | set(writes):
                    self.judged["last writes"] += 1
                    end, conflict = final.get(key), e["conflicts"].get(key)
                    dels = [d for d in self.dels[kind] if covers(d, key)]
                    if end:
                        later = [
                            w
                            for w in writes[key] + [d for d in dels if d["state"] == "saved" and self.owed(d)]
                            if w["t0"] > end["t1"] + 0.04
                        ]
                        own = [w for w in later if w["o"] == end["o"]]
                        if own and (not conflict or not self.faulted(end["o"], end["t0"])):
                            self.no(
                                f"own-later-write-loses/{kind}",
                                f"{node} ends with {self.say(end)}, not {self.say(own[-1])}{' (deletion)' * ('del' in own[-1])}; conflict {conflict}",
                            )
                        elif later and self.right_clocks and not conflict:
                            self.no(
                                f"later-write-loses-unreported/{kind}",
                                f"{node} ends with {self.say(end)}, not {self.say(later[-1])}{' (deletion)' * ('del' in later[-1])}",
                            )
                    elif kind != "state" and not conflict:
                        last = max(writes[key], key=lambda w: w["t0"])
                        if not any(
                            d["t1"] + 0.04 > last["t0"] or not self.right_clocks and d["o"] != last["o"]
                            for d in dels
                        ) and (self.right_clocks or not dels):
                            self.no(
                                f"later-write-deleted-unreported/{kind}",
                                f"{node} lacks {self.say(last)}; last deletion {self.say(max(dels, key=lambda d: d['t0'])) if dels else None}",
                            )

    def restarted(self, node, after, before):
        return (
            any(e["n"] == node and after <= e["t"] <= before + 0.5 for e in self.by["stop"])
            or any(e["t0"] <= before for e in self.by["apply"])
            or any(e["t"] - 25 <= before for e in self.by["change"])
        )

    def tasks(self):
        """Each task's calls must fit one order."""
        calls, holders = self.by["task"], {}
        names = {
            t
            for e in calls
            if e["op"] not in ("my_tasks", "close_tasks")
            for t in (e["task"] if e["op"] == "claim_any" else [e["task"]])
        }
        for e in calls:
            if e["r"] == "Error" and e["calm"] and e["t0"] > self.settled:
                self.no("claim-unanswered", f"{e['n']} {e['op']} {e['err']} {e['msg']}")
            if e["r"] in ("Granted", "Picked"):
                if holders.setdefault((e["out"].get("task", e["task"]), e["out"]["fence"]), e["n"]) != e["n"]:
                    self.no("double-grant", f"{e['task']} {e['out']}")
                if (
                    all(r == {"voter"} for r in self.roles.values() if r)
                    and len(self.role) == self.team["size"]
                    and not self.retired
                    and len(self.reaches(e["n"], self.role, e["t0"], e["t"])) <= len(self.role) // 2
                ):
                    self.no("grant-without-majority", f"{e['task']} {e['n']} {self.at(e['t'])}")
        for task in names:
            ops = []
            for e in calls:
                o, out = {**e, "task": task}, e.get("out", {})
                if e["op"] == "my_tasks":
                    ops += [o] * (e["r"] == "Tasks")
                elif e["op"] == "close_tasks":
                    ops += [o] * (
                        task.startswith(e["task"]) and (e["r"] != "StillHeld" or out["task"] == task)
                    )
                elif e["op"] == "claim_any":
                    if task in e["task"] and (e["r"] != "Picked" or out["task"] == task):
                        ops.append({**o, "op": "claim", "r": "Granted" if e["r"] == "Picked" else e["r"]})
                    elif (
                        task in e["task"]
                    ):  # A grant that was revoked unheard, or given up by a node that stopped.
                        ops.append({**o, "op": "claim", "r": "GivenUp"})
                elif e["task"] == task:
                    ops.append(o)
            ops += [
                {"op": "retire", "n": n, "t0": t, "t": INF, "r": "Error"} for n, t in self.retired.items()
            ]
            self.judged["tasks"] += 1
            if (stuck := self.order(ops)) is not None:
                self.no(
                    "claims-order",
                    f"{task}: no order explains {stuck['n']} {stuck['op']} {stuck['r']} {stuck.get('out', stuck.get('tasks'))} {self.at(stuck['t0'])} to {self.at(stuck['t'])}",
                )

    def order(self, ops):
        """A state is (holder, status, fence, whether that is exact). A grant that is given up is `brief`: it ends at any time, and its node is never told of it."""

        def steps(state, o):
            holder, status, fence, exact = state
            op, r, me, out = o["op"], o["r"], o["n"], o.get("out", {})
            fits = lambda f: (
                f == fence
                or f > fence
                and (
                    not exact
                    or holder
                    and (self.rebooted(holder, 0, o["t"]) or self.faulted(holder, 0, o["t"]))
                )
            )
            mine, taken, free = (
                holder == me and status == "held",
                status in ("held", "brief"),
                (None, "free", fence, exact and not (holder and self.rebooted(holder))),
            )
            if op == "retire":
                return [free] * (holder == me and taken)
            if op == "my_tasks":
                f = o["tasks"].get(o["task"])
                return (
                    [state] * (holder != me or not taken)
                    if f is None
                    else [(me, "held", f, True)] * (mine and bool(fits(f)))
                )
            if op == "close_tasks":
                return (
                    [state] * (taken and holder == out["holder"])
                    if r == "StillHeld"
                    else [(None, "closed", 0, True)] * (not taken)
                )
            if r in ("Error", "Cancelled", "GivenUp", "Saved"):
                if op == "claim":
                    may_stand = (
                        r != "GivenUp"
                        or self.faulted(me, o["t0"])
                        or self.restarted(me, o["t0"], o["t"])
                        and any(e["n"] == me and o["t0"] <= e["t"] <= o["t"] + 0.5 for e in self.by["stop"])
                    )
                    return [
                        (me, how, fence + 1, False)
                        for how in ["held"] * bool(may_stand) + ["brief"] * ("within" in o["terms"])
                        if status == "free"
                    ]
                if op == "revoke":
                    return [free] * (
                        holder is not None
                        and bool(
                            fits(o["terms"]["fence"]) or o["terms"]["fence"] < fence and self.rebooted(holder)
                        )
                        and (status != "done" or o["terms"]["reopen"])
                    )
                return [free if op == "release" else (me, "done", fence, exact)] * mine
            if r == "Closed":
                return [state] * (status == "closed")
            if r == "NoneFree":
                return [state] * (status != "free" and (holder != me or status == "done"))
            if r == "Granted":
                return [(me, "held", out["fence"], True)] * bool(
                    status == "free" and out["fence"] > fence or mine and fits(out["fence"])
                )
            if r == "Refused":
                return [state] * (holder == out["holder"] and taken)
            if r == "AlreadyCompleted":
                return [state] * (holder == out["by"] and status == "done")
            if r == "NotHolder":
                return [state] * (not mine and (status != "closed" or o["terms"].get("wait") is False))
            if r == "Revoked":
                return [(None, "free", max(fence, out["fence"]), False)] * bool(
                    holder == out["node"]
                    and (status != "done" or o["terms"]["reopen"])
                    and (fits(out["fence"]) and out["fence"] == o["terms"]["fence"] or self.rebooted(holder))
                )
            if op == "revoke":
                return [state] * (holder is None)
            return (
                [free] * mine
                if op == "release"
                else [(me, "done", fence, exact)] * (holder == me and status != "brief")
            )

        unsure = ("Error", "Cancelled", "GivenUp", "Saved")
        sure, ghosts = [o for o in ops if o["r"] not in unsure], []
        for o in ops:
            if o["r"] in unsure:  # Not after a later answer on that node.
                later = [
                    s["t"]
                    for s in sure
                    if s["n"] == o["n"]
                    and s["t0"] > o["t"] - 1e-3
                    and s["op"] not in ("close_tasks", "revoke")
                    and (s["op"] != "my_tasks" and s["r"] != "NoneFree" or o["r"] != "Error")
                ]
                ghosts.append(
                    {
                        **o,
                        "end": INF
                        if o["op"] in ("retire", "revoke", "close_tasks")
                        else min(later, default=INF),
                    }
                )
            elif o["op"] in ("claim", "revoke") and o["r"] != "Revoked":
                ghosts.append({**o, "r": "Error", "end": o["t"]})
        states, open_ = {((None, "free", 0, True), frozenset())}, set()
        for t, ends, i in sorted(
            [(o["t0"] - 1e-4, 0, i) for i, o in enumerate(sure)]
            + [(o["t"] + 1e-4, 1, i) for i, o in enumerate(sure)]
        ):
            if not ends:
                open_.add(i)
                continue
            active, todo = [g for g in ghosts if g["t0"] <= t <= g["end"] + 2e-4], list(states)
            while todo:
                state, used = todo.pop()
                following = [(s, used | {j}) for j in open_ - used for s in steps(state, sure[j])]
                following += [
                    (s[:2] + (state[2], False) if not state[3] and s[2] > state[2] else s, used)
                    for g in active
                    for s in steps(state, g)
                ]
                following += [((None, "free", state[2], False), used)] * (state[1] == "brief")
                todo += [f for f in set(following) if f not in states]
                states.update(following)
            open_.remove(i)
            if not (states := {(s, used - {i}) for s, used in states if i in used}):
                return sure[i]

    def holdings(self):
        """`held()` against its node's answers, and endings that were saved."""
        calls = defaultdict(list)
        for e in self.by["task"]:
            for task in (
                e["task"]
                if e["op"] == "claim_any"
                else [e["task"]]
                if e["op"] in ("claim", "release", "complete")
                else []
            ):
                calls[e["n"], task].append(e)
        revokes = [
            e
            for e in self.by["task"]
            if e["op"] == "revoke" and e["r"] in ("Revoked", "Error", "Cancelled", "Done")
        ]
        granted = lambda e, task: e["r"] == "Granted" or e["r"] == "Picked" and e["out"]["task"] == task
        for h in self.by["held"] + [e for e in self.by["task"] if e["op"] == "my_tasks"]:
            if h["r"] != "Tasks":
                if (
                    h.get("err") == "CatchingUp"
                    and not self.faulted(h["n"], 0, h["t"])
                    and int(h["n"][1:]) < self.team["size"]
                ):
                    # tasks.md: after a crash in a claim whose outcome the node did not know, until it has heard a majority.
                    mine = [e for e in self.by["task"] if e["n"] == h["n"]]
                    stops = [x["t"] for x in self.by["stop"] if x["n"] == h["n"] and x["t"] < h["t"]]
                    stops += [
                        t
                        for x in self.by["apply"] + self.by["change"]
                        if (x.get("t0") or x["t"] - 25) < h["t"]
                        for t in (h["t0"],)
                    ]  # A revision begins a boot too, at some time.
                    heard = max(
                        (
                            e["t0"]
                            for e in mine
                            if e["op"] == "my_tasks" and e["r"] == "Tasks" and e["t"] < h["t0"]
                        ),
                        default=0,
                    )
                    cut = any(
                        e["op"].startswith("claim")
                        and e["t0"] < t
                        and heard < t
                        and (e["t"] > t - 1 or e["r"] in ("Error", "Cancelled", "GivenUp"))
                        for e in mine
                        for t in stops
                    )
                    if not cut or h["t0"] > self.healed + 20 and not self.by["absent"]:
                        self.no(
                            "needless-catching-up/held" + "/stays" * cut,
                            f"{h['n']} {self.at(h['t'])} {h['msg']}",
                        )
                continue
            if h["op"] == "held" and any(
                d["n"] == h["n"] and d["how"] == "image" and d["t"] < h["t"] for d in self.by["disk"]
            ):
                continue
            self.judged[h["op"]] += 1
            for (node, task), ops in calls.items():
                if node != h["n"]:
                    continue
                begun = [e for e in ops if e["t0"] < h["t"]]
                text = f"{node} {h['op']} at {self.at(h['t0'])} gives {list(h['tasks'])}; {task}"
                if task in h["tasks"]:
                    end = max(
                        (
                            e
                            for e in begun
                            if e["t"] < h["t0"]
                            and e["r"]
                            in ("Done", "Saved", "NotHolder", "Refused", "AlreadyCompleted", "Closed")
                        ),
                        key=lambda e: e["t0"],
                        default=None,
                    )
                    cause = [
                        e
                        for e in begun
                        if e["op"].startswith("claim")
                        and (not end or e["t0"] > end["t0"])
                        and (
                            granted(e, task)
                            or e["r"] in ("Error", "Cancelled")
                            or any(
                                r["task"] == task and r["t0"] < e["t"] and h["t0"] < e["t"] for r in revokes
                            )
                            or self.faulted(node, e["t0"], h["t"])
                            or any(
                                s["n"] == node and e["t0"] < s["t"] < e["t"] + 0.5 for s in self.by["stop"]
                            )
                        )
                    ]
                    if not cause:
                        fault = end and self.faulted(node, end["t0"], h["t"])
                        if not (fault and end["r"] == "Saved"):
                            self.no(
                                f"{h['op']}-lists-ended-task{'/fault' * bool(fault)}",
                                f"{text} was {end and (end['op'], end['r'], self.at(end['t']))}, last call {begun and (begun[-1]['op'], begun[-1]['r'], self.at(begun[-1]['t']))}",
                            )
                elif grant := max(
                    (e for e in begun if granted(e, task) and e["t"] < h["t0"]),
                    key=lambda e: e["t"],
                    default=None,
                ):
                    if (
                        not any(e["op"] in ("release", "complete") and e["t0"] > grant["t0"] for e in begun)
                        and not any(
                            r["task"] == task
                            and r["t0"] < h["t"]
                            and (r["t"] > grant["t0"] or r["r"] in ("Error", "Cancelled"))
                            for r in revokes
                        )
                        and node not in self.retired
                    ):
                        self.no(
                            f"{h['op']}-omits-task{'/fault' * self.faulted(node, grant['t0'], h['t'])}",
                            f"{text} was granted at {self.at(grant['t'])}, last call {begun[-1]['op']} {begun[-1]['r']} {self.at(begun[-1]['t0'])}",
                        )

    def rewaits(self):
        """Waits for the further types, and waits that are repeated."""
        had = {}
        for e in self.by["wait"]:
            w = self.w[e["w"]]
            text = f"{self.say(w)} to {e['to']} {self.at(e['t0'])} to {self.at(e['t'])}: {e['r']}"
            self.judged["repeated waits" if e["again"] else "waits"] += 1
            fault = self.faulted(w["o"], w["t0"], e["t"])
            if e["r"] == "RECEIVED":
                had.setdefault((e["w"], e["to"]), e)
                had.setdefault((e["w"], None), e) if e["to"] is None or self.roles[e["to"]] <= {
                    "voter",
                    "member",
                } else None
                if w["k"] in FURTHER and not self.reaches(
                    w["o"], [e["to"]] if e["to"] else set(self.role) - {w["o"]}, w["t0"], e["t"]
                ):
                    self.no(f"received-out-of-reach/{w['k']}", text)
            elif e["r"] == "LOST" and (first := had.get((e["w"], e["to"]))) and not self.rush:
                self.no(
                    f"lost-after-received/{w['k']}{'/fault' * self.faulted(None, 0, e['t'])}",
                    f"{text}, received at {self.at(first['t'])}",
                )
            elif (
                e["r"] == "LOST"
                and w["k"] in FURTHER
                and not fault
                and not (
                    (w["k"] == "trail" or self.pruning)
                    and e["to"]
                    and (
                        int(e["to"][1:]) >= self.team["size"]
                        or self.faulted(e["to"], 0, e["t"])
                        or not self.roles[e["to"]] <= {"voter", "member"}
                    )
                )
            ):
                self.no(f"needless-lost/{w['k']}{'/fault' * self.faulted(None, 0, e['t'])}", text)
            elif (
                e["r"] == "LOST"
                and w["k"] in FURTHER
                and self.policy[w["k"]] == "all"
                and any(
                    e["to"] in (None, n)
                    and n != w["o"]
                    and self.roles[n] <= {"voter", "member"}
                    and min(ts) < e["t"]
                    and not self.faulted(n, min(ts))
                    for n, ts in self.seen_at.get(w["w"], {}).items()
                )
            ):
                self.no(f"lost-but-delivered/{w['k']}", text)
            elif (
                e["r"] == "UNKNOWN"
                and (w["k"] == "trail" or self.pruning)
                and self.policy[w["k"]] == "all"
                and self.faulted(e["to"], 0, e["t"])
            ):
                pass  # Pruned, and an awaited node may have had it before its fault.
            elif (
                e["r"] == "UNKNOWN"
                and w["k"] in FURTHER - {"extra3"}
                and not fault
                and (e["to"] or w["k"] != "science" or w["o"] != "n0")
                and (e["to"] or w["k"] != "note" or not self.by["role-call"])
                and e["to"] not in self.retired
                and "relay" not in self.roles[e["to"]]
            ):
                self.no(f"needless-unknown/{w['k']}", text)
        for call in self.by["end"][0]["pending"]:
            if (
                call["what"] == "wait"
                and call["node"] in self.users
                and (w := self.w[call["w"]])["k"] in FURTHER
                and not self.by["absent"]
                and (call["to"] is None or self.role[call["to"]] != "relay")
            ):
                self.no(f"wait-hangs/{w['k']}", f"{self.say(w)} to {call['to']} since {self.at(call['t0'])}")

    def copies(self):
        """A backup or an export has every write that was saved before the call, and the last export has the order of the last replay."""
        for e in self.by["noticed"]:
            fault = max((d for d in self.by["disk"] if d["t"] < e["t"]), key=lambda d: d["t"])
            self.judged["faults that must be noticed"] += fault["how"] in ("wipe", "restore")
            if not e["behind"] and fault["how"] in ("wipe", "restore") and "relay" not in self.roles[e["n"]]:
                self.no("fault-unnoticed", f"{e['n']} {self.at(e['t'])} {fault}")
        for e in self.by["live-backup"]:
            self.judged["backups"] += 1
            if e["status"] and e.get("state") != "paused":
                self.no("backup-fails", f"{e['n']} {e['state']} {self.at(e['t0'])} {e['why']}")
        for e in self.by["live-export"] + self.by["export"]:
            t0, held, live = e["t0"] or e["t"], set(e["held"]), bool(e["t0"])
            self.judged["exports"] += 1
            if e["status"]:
                if live and "frozen" not in e["why"] and not self.faulted(e["n"], t0 - 3, e["t"]):
                    self.no("export-fails", f"{e['n']} {self.at(t0)} {e['why']}")
                continue
            for w in self.w.values():
                if (
                    w["o"] != e["n"]
                    or w["state"] != "saved"
                    or w["t1"] >= t0
                    or w["w"] in held
                    or not (live or w["k"] in FURTHER)
                    or self.faulted(e["n"], w["t0"], e["t"])
                    or "relay" in self.roles[e["n"]]
                ):
                    continue
                if self.policy[w["k"]] == "latest":
                    if w["k"] not in self.expiry and not any(
                        v[0] == w["k"]
                        and v[3] >= w["v"]
                        and (
                            v[1] == w["key"] + "*" * ("prefix" in w)
                            or v[1][-1:] == "*"
                            and w["key"].startswith(v[1][:-1])
                        )
                        for v in e["values"]
                    ):
                        self.no(
                            f"saved-but-absent/{w['k']}/{e.get('what', 'stopped')}",
                            f"{self.say(w)} at {self.at(t0)}",
                        )
                elif (
                    not self.pruning
                    and (w["k"] != "trail" or e["t"] < w["t0"] + 3.5)
                    and w["k"] != "diag"
                    or w["k"] == "vault"
                ):
                    self.no(
                        f"saved-but-absent/{w['k']}/{e.get('what', 'stopped')}",
                        f"{self.say(w)} at {self.at(t0)}",
                    )
            last = {}
            for w in (
                self.w[n]
                for n in e["held"]
                if n in self.w
                and self.policy[self.w[n]["k"]] == "all"
                and (live or self.w[n]["k"] in FURTHER)
            ):
                if (before := last.get(stream := (w["k"], w["o"]))) and before["w"] >= w["w"]:
                    self.no(
                        f"export-{'twice' if e['held'].count(w['w']) > 1 else 'order'}/{w['k']}{'/fault' * self.faulted(w['o'], 0, e['t'])}",
                        f"{e['n']} {e.get('what')} at {self.at(e['t'])}: {self.say(w)} after {self.say(before)}",
                    )
                last[stream] = w
            if e.get("is_last") and self.roles[e["n"]] <= {"voter", "member"}:  # 48
                replay = [
                    x
                    for x in self.subs.get(f"{e['n']}-replay", [])
                    if "w" in x and x["k"] in ("alert", "extra3", "finding", "vault") and x["w"] not in held
                ]
                if replay and not self.pruning:
                    self.no(
                        f"replayed-but-not-on-disk/{replay[0]['k']}",
                        f"{e['n']} lacks {len(replay)}: {self.say(self.w[replay[0]['w']])}",
                    )

    def joins(self):
        """A subscription from the present, and a replay just after it, have everything between them."""
        for e in self.by["joined"]:
            self.judged["subscriptions from now"] += 1
            had, lacking = set(e["past"] + e["rest"]), defaultdict(list)
            for x in self.subs.get(f"{e['n']}-replay", []):
                if (
                    "w" in x
                    and x["k"] in ("area", "cell", "plan", "finding", "alert", "state")
                    and x["w"] not in had
                    and [x["k"], x["o"]] not in e["gaps"]
                ):
                    w = self.w[x["w"]]
                    shown = min(self.seen_at[w["w"]].get(e["n"], [INF]))
                    # wants.md: a replay gives a wanted value in place of an older one, and others get it once its absent writer is back.
                    is_early = (
                        w["k"] in ("area", "cell")
                        and w["o"] in self.retired
                        and any(
                            (v := self.w[n])["key"] == w["key"] and (v["k"], v["o"]) == (w["k"], w["o"])
                            for n in had
                        )
                    )
                    if shown > e["t1"] and not is_early:
                        # Who on that node had been given a later record of the stream?
                        ahead = (
                            {
                                y["s"].split("-")[1]
                                for y in self.by["ev"]
                                if y["n"] == e["n"]
                                and y["t"] < e["t1"] + 0.1
                                and (y["k"], y["o"]) == (x["k"], x["o"])
                                and y.get("w", 0) >= x["w"]
                            }
                            if x["k"] == "alert"
                            else ()
                        )
                        passed = any(
                            n > x["w"] and (self.w[n]["k"], self.w[n]["o"]) == (x["k"], x["o"])
                            for n in e["past"]
                        )
                        why = (
                            ""
                            if x["k"] != "alert"
                            else "/gap-in-replay"
                            if passed and [x["k"], x["o"]] in e.get("past_gaps", [])
                            else "/known-other-reader-ahead"
                            if ahead
                            else "/UNEXPLAINED"
                        )
                        lacking[x["k"] + why].append(
                            f"{self.say(w)}, first shown at {self.at(shown)}; ahead: {ahead}, replay passed it: {passed}"
                        )
            for kind, texts in lacking.items() if "relay" not in self.roles[e["n"]] else ():
                self.no(
                    f"from-now-misses/{kind}{'/fault' * self.faulted(e['n'], 0, e['t'])}",
                    f"{e['n']} joined at {self.at(e['t0'])}, and lacks {len(texts)}: {texts[0]}",
                )
            if twice := [
                w for w, n in Counter(e["rest"]).items() if n > 1 and self.policy[self.w[w]["k"]] == "all"
            ]:
                self.no("twice/from-now", f"{e['n']} {self.say(self.w[twice[0]])}")

    def wants(self):
        """A want's mirror ends as its node does, and status counts the conflicts."""
        given = defaultdict(list)
        for e in self.by["cell-wanted"]:
            given[e["name"]].append(e)
        last = {e["n"]: e for e in self.by["cell-want"]}
        for want in self.by["cell-want"]:
            mirror, dels = {}, []
            for e in given[want["name"]]:
                self.judged["wanted values"] += 1
                if "del" in e:
                    mirror = {key: r for key, r in mirror.items() if not (covers(e, key) and r["v"] < e["v"])}
                    dels.append(e)
                elif mirror.get(e["key"], e)["v"] > e["v"] or any(
                    covers(d, e["key"]) and d["v"] > e["v"] for d in dels
                ):
                    self.no("want-regress/cell", f"{e['n']} {self.at(e['t'])} {self.say(self.w[e['w']])}")
                else:
                    mirror[e["key"]] = e
            if (
                want is last[want["n"]]
                and want["n"] in self.finals["cell"]
                and want["t"] < self.settled - 2
                and not self.rush
            ):
                final = {
                    r["key"]: r["w"]
                    for r in self.finals["cell"][want["n"]]["got"]
                    if r["key"] in want["keys"] or r["key"].startswith(tuple(want["prefixes"]))
                }
                for key in set(final) | set(mirror):
                    lost = (
                        key in mirror
                        and not self.owed(self.w[mirror[key]["w"]])
                        or any(
                            covers(d, key)
                            and not self.owed(d)
                            and (self.faulted(d["o"], d["t0"]) or d["o"] in self.retired)
                            for d in self.dels["cell"]
                        )
                    )
                    if final.get(key) != mirror.get(key, {}).get("w") and not lost:
                        self.no(
                            "mirror/want",
                            f"{want['n']} want {want['name']} since {self.at(want['t'])} {key}: has w{mirror.get(key, {}).get('w')}, its node w{final.get(key)}",
                        )
        for e in self.by["status"] if self.by["settled"][0]["settled"] else ():
            for kind in e["status"].get("types", []):
                if (
                    (final := self.finals[kind["name"]].get(e["n"]))
                    and kind["name"] != "pose"
                    and len(final["conflicts"]) != kind["conflicts"]
                    and final["in_step"]
                ):  # Status counts withheld keys too.
                    self.no(
                        f"conflicts-miscounted/{kind['name']}",
                        f"{e['n']} status {kind['conflicts']}, scan {list(final['conflicts'])}",
                    )
        for e in self.by[
            "final"
        ]:  # A full node may withhold time-sensitive values for an expiry. So may one that lost them with all clocks, and is not beside their writer.
            if (
                e.get("in_step") is False
                and self.by["settled"][0]["settled"]
                and not (
                    e["k"] in self.expiry
                    and (
                        self.pruning
                        or self.by["absent"]
                        or self.rebooted("n0")
                        and self.by["links"][-1]["shape"] != "heal"
                    )
                )
                and "faint" not in self.by["links"][-1]["shape"]
            ):
                self.no(
                    f"stays-out-of-step/{e['k']}{'/fault' * bool(self.by['disk'] or self.retired)}", e["n"]
                )
        for kind, views in self.finals.items():
            if (
                kind not in self.expiry
                and self.right_clocks
                and self.by["settled"][0]["settled"]
                and len(
                    {
                        str(sorted((k, c["o"], c["v"]) for k, c in e["conflicts"].items()))
                        for e in views.values()
                    }
                )
                > 1
            ):
                self.no(
                    f"conflicts-differ/{kind}",
                    str(
                        {
                            n: {k: c.get("w", "deleted") for k, c in e["conflicts"].items()}
                            for n, e in views.items()
                        }
                    ),
                )

    def news(self):
        """Doubts end, a reboot raises fencing numbers, and a slow clock's later write outlasts a deleted prefix."""
        since = max((e["t"] for e in self.by["upgrade"]), default=0)
        for e in self.by["status"] if not self.by["absent"] else ():
            self.judged["doubts"] += "may_lack_revision" in e["status"]
            if e["status"].get("may_lack_revision"):
                self.no("doubt-stays", f"{e['n']} {e['status']['problems']}")
        last = {}
        for e in self.by["task"]:
            told = (
                e["tasks"]
                if e["r"] == "Tasks"
                else {e["out"].get("task") or e["task"]: e["out"]["fence"]}
                if e["r"] in ("Granted", "Picked")
                else {}
            )
            for task, fence in told.items():
                if (
                    (old := last.get((e["n"], task)))
                    and old[1] > since
                    and self.rebooted(e["n"], old[1], e["t0"])
                ):
                    self.judged["fences after a reboot"] += 1
                    if fence <= old[0]:
                        self.no(
                            "fence-outlasts-reboot",
                            f"{e['n']} {task} {old[0]} at {self.at(old[1])}, {fence} at {self.at(e['t'])}",
                        )
                last[e["n"], task] = fence, e["t"]
        steady = lambda n, t: (
            len(
                {
                    *[e["skew"] for e in self.by["start"] if e["n"] == n and e["t"] < t][-1:],
                    *(e["skew"] for e in self.by["start"] if e["n"] == n and e["t"] >= t),
                }
            )
            == 1
            and not self.faulted(n, t)
            and n in self.users
        )
        # api.md: no fast clock's value may lie under the prefix.
        is_fastest = lambda d: (
            [e["skew"] for e in self.by["start"] if e["n"] == d["o"]][-1]
            >= max(e["skew"] for e in self.by["start"] if e["t"] < d["t1"])
            and not self.faulted(None, 0, d["t1"])
        )
        for kind in ("area", "cell") if not self.right_clocks else ():
            for key, w in {
                w["key"]: w
                for w in self.w.values()
                if w["k"] == kind and "del" not in w and w["state"] == "saved"
            }.items():
                dels = [d for d in self.dels[kind] if covers(d, key)]
                over = [d for d in dels if d.get("v", INF) > w["v"]]
                if (
                    over
                    and w["t0"] > since
                    and steady(w["o"], w["t0"])
                    and not self.faulted(w["o"])
                    and all(
                        "prefix" in d
                        and since < d["t0"]
                        and d["t1"] < w["t0"]
                        and steady(d["o"], d["t0"])
                        and is_fastest(d)
                        for d in over
                    )
                    and all(d["t1"] < w["t0"] for d in dels)
                ):
                    self.judged["later writes of slow clocks"] += 1
                    for node, e in self.finals[kind].items():
                        if key not in e["conflicts"] and not any(r["key"] == key for r in e["got"]):
                            self.no(
                                f"slow-write-deleted/{kind}",
                                f"{node} lacks {self.say(w)} under {[self.say(d) for d in over]}",
                            )

    def calm(self):
        """After all faults, new writes win and reach every subscriber that has stayed open."""
        if "faint" in self.by["links"][-1]["shape"]:
            return
        for e in self.by["calm-read"]:
            self.judged["reads of writes after all faults"] += 1
            if e["got"] != e["w"]:
                self.no(
                    f"calm-write-unread/{self.w[e['w']]['k']}{'/fault' * self.faulted(None)}",
                    f"{e['n']} at {self.at(e['t'])} gives {self.say(self.w[e['got']]) if e['got'] in self.w else e['got']}, in_step={e['in_step']}, not {self.say(self.w[e['w']])}",
                )
        for name, style, opens, events in self.readers():
            if (
                style in ("open", "now")
                and opens[0]["n"] in self.users
                and "relay" not in self.roles[opens[0]["n"]]
            ):
                got = {e.get("w") for e in events}
                for w in (
                    self.w[n]
                    for e in self.by["calm-writes"]
                    for n in e["ws"]
                    if n not in got and self.w[n]["t0"] > opens[0]["t"]
                ):
                    self.no(
                        f"calm-write-undelivered/{w['k']}{'/fault' * self.faulted(None)}",
                        f"{name} lacks {self.say(w)}",
                    )

    def probes(self):
        """After all faults, a neighbour confirms each kind of record, and is enough to keep it."""
        for e in self.by["probe"]:
            self.judged["records whose only other disk is known"] += 1
            w = self.w[e["w"]]
            if e["r"] != "RECEIVED" and not self.pruning:
                self.no(f"probe-unconfirmed/{w['k']}", f"{self.say(w)} beside {e['second']}: {e['r']}")
            lacking = [
                n
                for n in self.users
                if f"{n}-replay" in self.subs
                and not any(x.get("w") == w["w"] for x in self.subs[f"{n}-replay"])
            ]
            if (
                e["r"] == "RECEIVED"
                and lacking
                and not self.pruning
                and not any(
                    covers(d, "probe") and d["t1"] > w["t0"] - 1 or not self.right_clocks
                    for d in self.dels[w["k"]]
                )
            ):
                self.no(
                    f"probe-lost/{w['k']}",
                    f"{self.say(w)}, confirmed by {e['second']}, is not on {sorted(lacking)}",
                )

    def revisions(self):
        chosen = {}
        for e in self.by["apply"]:
            self.judged["applies"] += 1
            if e["status"] == 0 and chosen.setdefault(e["base"] + 1, e) is not e:
                self.no("revision-chosen-twice", f"{e} and {chosen[e['base'] + 1]}")
            if e["status"] not in (0, 3, 4) and not any(
                word in e["said"] for word in ("revision", "node is", "no node", "catching")
            ):
                self.no("apply-fails", f"{e['n']} {self.at(e['t'])} {e['said']}")
        texts = {
            e["n"]: (e["text"].split("\n")[0], e["text"].split("[[type]]", 1)[-1])
            for e in self.by["shown-team"]
        }
        if len(set(texts.values())) > 1:
            self.no("revisions-differ", str({n: t[0] for n, t in texts.items()}))
        for node, (head, text) in texts.items():
            number = int(head.split()[-1]) if head else -1
            stamp = int(text.split('name = "diag"')[1].split("priority = ")[1].split()[0]) if head else -1
            if number < max(chosen, default=0) or number in chosen and chosen[number]["stamp"] != stamp:
                self.no(
                    "revisions-lost",
                    f"{node} ends on {number} with stamp {stamp}; chosen { {n: e['stamp'] for n, e in chosen.items()} }",
                )
            for e in self.by["apply"]:
                if e["stamp"] == stamp and e["status"] not in (0, 4):
                    self.no("revisions-refused-but-chosen", str(e))


if __name__ == "__main__":
    if sys.argv[1] == "--spoil":
        sys.exit(
            runpy.run_path(str(Path(__file__).with_name("spoil-checker.py")))["spoil"](Judge, sys.argv[2:])
        )
    objections = 0
    for path in sys.argv[1:]:
        lines = open(path).readlines()
        if not lines or '"e":"end"' not in lines[-1]:
            print(f"{path}: unfinished")
            continue
        judge = Judge(list(map(json.loads, lines)))
        faults = [f"{e['n']}:{e['how']}@{judge.at(e['t'])}" for e in judge.by["disk"]]
        print(
            f"{path}: {judge.team['size']} nodes, {','.join(judge.team['faults'])}, broadcast={judge.team['broadcast']}, {judge.by['links'][-1]['shape']}, {len(lines)} events, {faults}"
        )
        print(
            "judged",
            json.dumps(
                judge.judged
                | Counter(
                    f"{e['e']} {e.get('how', '')}".strip()
                    for e in judge.events
                    if e["e"]
                    in (
                        "write",
                        "ev",
                        "task",
                        "wait",
                        "read",
                        "stop",
                        "disk",
                        "ail",
                        "apply",
                        "role",
                        "retire",
                        "pause",
                    )
                )
            ),
        )
        for rule, texts in sorted(judge.found.items()):
            objections += bool(texts) and not rule.startswith("known:")
            texts and print(f"  {rule} x{len(texts)}: {texts[0][:330]}")
    sys.exit(bool(objections))
