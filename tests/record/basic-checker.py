"""The rules for plain streams, values, waits, commands and files, which record-checker.py uses."""

from collections import Counter, defaultdict

INF = float("inf")


class Judge:
    def __init__(self, events):
        self.events, self.found, self.by = events, defaultdict(list), defaultdict(list)
        for e in events:
            self.by[e["e"]].append(e)
        by, self.team = self.by, events[0]
        self.policy = {k: v[0] for k, v in self.team["types"].items()}
        self.expiry = {
            k: float(v[2]["expiry"][:-1]) for k, v in self.team["types"].items() if "expiry" in v[2]
        }
        self.pruning, self.t0, self.healed, self.settled = (
            "budget" in self.team["faults"] or any(e["how"] == "nospace" for e in by["ail"]),
            events[0]["t"],
            by["healed"][0]["t"],
            by["settled"][0]["t"],
        )
        for e in (
            by["ail"] if not any(s["how"] == "ail" for s in by["stop"]) else ()
        ):  # A failed commit ends a boot, at some time.
            end = (
                min((r["t"] for r in by["relief"] if r["n"] == e["n"] and r["t"] > e["t"]), default=e["t"])
                + 1
            )
            by["stop"] += [
                {"n": e["n"], "how": "ail", "t": e["t"] + i / 10} for i in range(int((end - e["t"]) * 10))
            ] * (" 0 " not in e["rule"] or e["how"] != "eio" or not e["rule"].startswith("sync 1000 0"))
        self.retired = {e["n"]: e["t"] for e in by["retire"] + by["absent"]}
        self.roles = defaultdict(set)
        for e in by["member"] + by["role-call"]:
            self.roles[e["n"]].add(e["role"])
        self.role = {e["n"]: e["role"] for e in by["member"] + by["role"]}
        self.users = {n for n, role in self.role.items() if role != "relay" and n not in self.retired}
        # n0's clock spans every power cut, so each long-lived record can be dated.
        self.spanned = not (
            self.rebooted("n0")
            or self.faulted("n0")
            and any(e["how"] == "reboot" for e in by["stop"])
            or self.retired
            or by["role-call"]
            or by["add-call"]
        )
        self.w = {}
        for e in by["write-call"]:
            for item in e["items"]:
                self.w[item["w"]] = {
                    **item,
                    "o": e["n"],
                    "t0": e["t"],
                    "t1": INF,
                    "state": "unknown",
                    "batch": e["items"][0]["w"],
                }
        for e in by["write"]:
            for item in e["items"]:
                self.w[item["w"]].update(
                    item,
                    t1=e["t"],
                    state={None: "saved", "OutcomeUnknown": "unknown"}.get(e.get("err"), "refused"),
                )
        self.shown = [e for e in by["ev"] + by["wanted"] if "w" in e]
        self.shown += [
            {**r, "t": e.get("t0", self.settled), "n": e["n"]}
            for e in by["read"] + by["final"]
            for r in e.get("got", []) + e.get("each", [])
        ]
        self.seen_at = defaultdict(lambda: defaultdict(list))
        for r in self.shown:
            self.seen_at[r["w"]][r["n"]].append(r["t"])
        self.confirmed = {
            e["w"]: e
            for e in by["wait"]
            if e["r"] == "RECEIVED" and (e["to"] is None or self.roles[e["to"]] <= {"voter", "member"})
        }
        self.subs = defaultdict(list)
        for e in events:
            if "s" in e:
                self.subs[e["s"]].append(e)
        for rule in (
            self.identity,
            self.streams,
            self.replays,
            self.alerts,
            self.batches,
            self.disks,
            self.second_disks,
            self.steps,
            self.latest,
            self.endings,
            self.waits,
            self.claims,
            self.commands,
            self.files,
            self.service,
        ):
            rule()

    def no(self, rule, text):
        self.found[rule].append(text)

    def at(self, t):
        return f"{t - self.t0:.2f}"

    def say(self, w):
        return f"w{w['w']}({w['o']} {w['k']} {w['key']} q={w.get('q')} @{self.at(w['t0'])})"

    def faulted(self, node, after=0, before=INF):
        return any(node in (None, e["n"]) and after <= e["t"] <= before for e in self.by["disk"])

    def rebooted(self, node, after=0, before=INF):
        return any(
            e["n"] == node and e["how"] == "reboot" and after <= e["t"] <= before for e in self.by["stop"]
        )

    def reads_failed(self, node, after, before):
        """Whether the load has made the node's reads fail in that time, or in the second before it."""
        ends = [e["t"] for e in self.by["relief"] if e["n"] == node]
        begins = [
            e["t"] for e in self.by["ail"] if e["n"] == node and e["how"] == "eio" and "read" in e["rule"]
        ]
        return any(t <= before and not any(t < end < after - 1 for end in ends) for t in begins)

    def owed(self, w):
        """Whether nothing excuses the loss of this write."""
        if "owed" not in w:
            exists, endangered = (
                w["state"] == "saved" or w["w"] in self.seen_at,
                self.faulted(w["o"], w["t0"]) or w["o"] in self.retired,
            )
            if w["k"] in self.expiry:
                w["calm"] = not endangered and not self.rebooted(w["o"], w["t0"])
                # A new disk that has met nobody has no clock to date its records by, after a power cut.
                cut = min(
                    (
                        e["t"]
                        for e in self.by["stop"]
                        if e["n"] == w["o"] and e["how"] == "reboot" and e["t"] > w["t0"]
                    ),
                    default=INF,
                )
                is_undated = (
                    any(
                        e["n"] == w["o"]
                        and e["t"] < w["t0"]
                        and not any(e["t"] < m["t"] < cut for m in self.by["met"])
                        for e in self.by["disk"]
                    )
                    and w["w"] not in self.confirmed
                )
                w["owed"] = (
                    exists
                    and self.expiry[w["k"]] > 1000
                    and (
                        w["calm"]
                        or self.spanned
                        and not is_undated
                        and (not endangered or len(self.by["disk"]) == 1 and w["w"] in self.confirmed)
                    )
                )
            else:
                kept = any(
                    n != w["o"]
                    and n in self.users
                    and self.roles[n] <= {"voter", "member"}
                    and not self.faulted(n, min(ts))
                    for n, ts in self.seen_at.get(w["w"], {}).items()
                )
                w["owed"] = exists and (not endangered or w["w"] in self.confirmed or kept)
        return w["owed"]

    def identity(self):
        ids, versions = {}, {}
        for r in self.shown + [w for w in self.w.values() if w["state"] == "saved"]:
            if ids.setdefault(ident := (r["k"], r["o"], r["b"], r["q"]), r["w"]) != r["w"]:
                self.no("id-reused", f"{ident}: w{r['w']} and w{ids[ident]}")
            if self.policy[r["k"]] == "latest" and versions.setdefault(ident, r["v"]) != r["v"]:
                self.no("version-changed", f"{ident}")
        for r in self.shown:
            w = self.w.get(r["w"])
            if not w or any(w.get(f) != r[f] for f in ("k", "o", "key", "crc")):
                self.no("payload", str(r))
            elif w["state"] == "refused":
                self.no("refused-delivered", self.say(w))
            elif r["t"] > w["t0"] + self.expiry.get(r["k"], INF) + 0.05:
                self.no("expired-delivered", f"{self.say(w)} at {r['n']} {self.at(r['t'])}")
            elif (
                "exp" in r
                and r["t"] < self.settled
                and (over := r["exp"] + (r["exp"] - r["t"]) / 8 - w["t0"] - self.expiry[r["k"]]) > 0.3
            ):
                # The node takes a ninth off what is left. A record that has waited for its reader seems to have more.
                if over > 0.3 + (r["t"] - w["t0"]) / 8:
                    self.no(
                        f"lives-too-long/{r['k']}",
                        f"{self.say(w)} at {r['n']} {self.at(r['t'])}: by {over:.2f} s",
                    )
            elif r["n"] != r["o"] and (r["k"] == "diag" or r["k"] == "report" and r["n"] not in ("n0", "n1")):
                self.no("not-a-recipient", f"{self.say(w)} at {r['n']}")

    def streams(self):
        streams = defaultdict(list)
        for w in self.w.values():
            if self.policy[w["k"]] == "all" and (w["state"] == "saved" or w["w"] in self.seen_at):
                w["i"] = len(streams[w["k"], w["o"]])
                streams[w["k"], w["o"]].append(w)
        for name, events in self.subs.items():
            opens = [e for e in events if e["e"] == "open"]
            if not opens:
                continue
            style, home = opens[0]["style"], opens[-1]["n"]
            got, top, last, gaps, acked, unacked = {}, {}, {}, defaultdict(list), set(), []
            for index, e in enumerate(events):
                if e["e"] == "open" and style == "cursor":
                    last, unacked = {}, []
                elif e["e"] == "ack":
                    acked.update(unacked)
                    unacked = []
                if e["e"] != "ev" or self.policy[e["k"]] != "all":
                    continue
                stream = e["k"], e["o"]
                if "gap" in e:
                    gaps[stream].append(index)
                    continue
                if "i" not in (w := self.w.get(e["w"], {})):
                    continue
                where = f"{name} at {e['n']} {self.at(e['t'])}: {self.say(w)}"
                if w["w"] in got:
                    before = events[got[w["w"]]]
                    if (
                        style != "cursor"
                        or w["w"] in acked
                        and not self.faulted(home, before["t"] - 3, e["t"])
                    ):
                        self.no(f"twice/{w['k']}", f"{where}, first at {before['n']} {self.at(before['t'])}")
                else:
                    if (
                        stream in last
                        and last[stream]["i"] > w["i"]
                        and not self.faulted(w["o"], w["t0"], last[stream]["t1"])
                    ):
                        self.no(f"order/{w['k']}", f"{where} after {self.say(last[stream])}")
                    high, at = top.get(stream, (-1, -1))
                    skipped = [
                        x
                        for x in streams[stream][high + 1 : w["i"]]
                        if not self.faulted(x["o"], x["t0"], w["t1"])
                        and (style != "now" or x["t0"] > opens[0]["t"])
                    ]
                    if skipped and not (gaps[stream] and gaps[stream][-1] > at):
                        self.no(
                            f"silent-skip/{w['k']}", f"{where} skips {len(skipped)}: {self.say(skipped[0])}"
                        )
                    if w["i"] > high:
                        top[stream] = w["i"], index
                got[w["w"]], last[stream] = index, w
                unacked.append(w["w"])
                acked.discard(w["w"])
            if home not in self.users:
                continue
            for (kind, origin), records in streams.items():
                if (
                    kind == "report"
                    and home not in ("n0", "n1", origin)
                    or style == "roam"
                    and kind == "report"
                ):
                    continue
                missing = [
                    w
                    for w in records
                    if w["w"] not in got and self.owed(w) and (style != "now" or w["t0"] > opens[0]["t"])
                ]
                is_sure = (
                    style == "cursor"
                    and self.roles[home] <= {"voter", "member"}
                    and not self.faulted(home)
                    and int(home[1:]) < self.team["size"]
                )
                if (
                    gaps[kind, origin]
                    and kind not in self.expiry
                    and (
                        self.pruning
                        and not is_sure
                        or "relay" in self.roles[home]
                        or kind == "report"
                        and home not in ("n0", "n1")
                        and self.faulted(home)
                    )
                ):
                    missing = [
                        w
                        for w in missing
                        if w["i"] > top.get((kind, origin), (-1,))[0]
                        and gaps[kind, origin][-1] < top.get((kind, origin), (0, -1))[1]
                    ]
                if kind in self.expiry:  # A subscriber that gets a later record first is told of a gap.
                    missing = [w for w in missing if w["calm"] or w["i"] > top.get((kind, origin), (-1,))[0]]
                if missing:
                    tail = missing[0]["i"] > top.get((kind, origin), (-1,))[0]
                    self.no(
                        f"{'never-arrives' if tail else 'needless-gap'}/{kind}",
                        f"{name} lacks {len(missing)} of {len(records)}: {self.say(missing[0])} to {self.say(missing[-1])}",
                    )

    def replays(self):
        """At the end, what one node gives to a new subscription, its connected teammates give too."""
        views = {
            events[0]["n"]: {e["w"] for e in events if "w" in e}
            for name, events in self.subs.items()
            if name.endswith("replay")
        }
        for node, view in views.items():
            lacking = defaultdict(list)
            for w in (
                self.w[number] for number in sorted(set().union(*views.values()) - view) if number in self.w
            ):
                if (
                    w["k"] == "alert"
                    and w["o"] != node
                    or w["k"] in ("finding", "scan")
                    and not self.pruning
                    and "relay" not in self.roles[node]
                ):
                    lacking[w["k"], w["o"]].append(w)
            for (kind, origin), ws in lacking.items():
                self.no(
                    f"not-passed-on/{kind}",
                    f"{node} lacks {len(ws)}: {self.say(ws[0])}, which {[n for n in views if ws[0]['w'] in views[n]]} have",
                )

    def alerts(self):
        """Long-lived time-sensitive records: while n0's clock spans the run, a last replay has each saved one, and after one disk fault each confirmed one."""
        if not self.spanned:
            return
        last = {}
        for number in self.confirmed:
            if (w := self.w[number])["k"] == "alert":
                last[w["o"], w["b"]] = max(last.get((w["o"], w["b"]), 0), w["q"])
        for name, events in self.subs.items():
            if name.endswith("replay"):
                view, lacking = {e.get("w") for e in events}, defaultdict(list)
                for w in self.w.values():
                    if w["k"] == "alert" and w["state"] == "saved" and w["w"] not in view:
                        if not self.faulted(w["o"], w["t0"]):
                            lacking["saved-alert-lost", w["o"]].append(w)
                        elif len(self.by["disk"]) == 1 and w["q"] <= last.get((w["o"], w["b"]), 0):
                            lacking["confirmed-alert-lost", w["o"]].append(w)
                for (rule, _), ws in lacking.items():
                    self.no(rule, f"{name} lacks {len(ws)}: {self.say(ws[0])} to {self.say(ws[-1])}")

    def batches(self):
        batches = defaultdict(list)
        for w in self.w.values():
            if (
                w["state"] == "unknown"
                and w["k"] in ("finding", "scan", "report")
                and not self.faulted(w["o"], w["t0"])
                and w["o"] in self.users
            ):
                batches[w["batch"]].append(w["w"] in self.seen_at)
        for first, seen in batches.items():
            if len(set(seen)) > 1:
                self.no("batch-torn", self.say(self.w[first]))

    def disks(self):
        """What an export of the stopped node shows."""
        for e in self.by["export"]:
            if e["status"] and not self.faulted(e["n"], e["t"] - 5, e["t"]) and e["held"]:
                self.no("export-fails", f"{e['n']} {e['why']}")
            if e["status"]:
                continue
            held, top, last = set(e["held"]), Counter(), {}
            for w in (
                self.w[number]
                for number in e["held"]
                if number in self.w and self.policy[self.w[number]["k"]] == "all"
            ):
                if (before := last.get(stream := (w["k"], w["o"]))) and before["w"] >= w["w"]:
                    self.no(
                        f"export-{'twice' if e['held'].count(w['w']) > 1 else 'order'}/{w['k']}{'/fault' * self.faulted(w['o'], 0, e['t'])}",
                        f"{e['n']} at {self.at(e['t'])}: {self.say(w)} after {self.say(before)}",
                    )
                last[stream] = w
            for kind, key, _, version, _ in e["values"]:
                top[kind, key] = max(top[kind, key], version)
            due = [
                ("saved-but-absent", w)
                for w in self.w.values()
                if w["o"] == e["n"] and w["state"] == "saved" and w["t1"] < e["t"]
            ]
            due += [
                ("received-but-absent", self.w[x["w"]])
                for x in self.by["wait"]
                if x["to"] == e["n"] and x["r"] == "RECEIVED" and x["t"] < e["t"]
            ]
            for rule, w in due:
                if (
                    w["w"] in held
                    or self.faulted(e["n"], w["t0"], e["t"])
                    or "relay" in self.roles[e["n"]]
                    or w["k"] == "diag"
                ):
                    continue
                if w["k"] in self.expiry and (
                    e["t"] > w["t0"] + self.expiry[w["k"]] * 0.8 or self.pruning and w["o"] != e["n"]
                ):
                    continue
                if top[w["k"], w["key"]] < w["v"] if self.policy[w["k"]] == "latest" else not self.pruning:
                    self.no(f"{rule}/{w['k']}", f"{self.say(w)} on {e['n']} at {self.at(e['t'])}")

    def second_disks(self):
        """A confirmed record is on a teammate's disk, with all that the teammate's subscribers had of its stream before it."""
        if self.by["role-call"]:
            return
        streams, exports = defaultdict(list), [e for e in self.by["export"] if not e["status"]]
        for w in self.w.values():
            streams[w["k"], w["o"]].append(w)

        def lacks(e, w, t):
            if self.policy[w["k"]] == "latest":
                return [w] * (
                    not any(x[:2] == [w["k"], w["key"]] and x[3] >= w["v"] for x in e["values"])
                    and w["w"] not in e["set"]
                )
            return [
                x
                for x in streams[w["k"], w["o"]]
                if x["w"] not in e["set"]
                and (
                    x is w
                    or x["w"] < w["w"]
                    and not self.faulted(w["o"], x["t0"], w["t1"])
                    and min(self.seen_at.get(x["w"], {}).get(e["n"], [INF])) < t
                )
            ]

        for e in exports:
            e["set"] = set(e["held"])
        last = [e for e in exports if e.get("is_last") and self.roles[e["n"]] <= {"voter", "member"}]
        for x in self.by["wait"]:
            if (
                x["r"] != "RECEIVED"
                or self.expiry.get((w := self.w[x["w"]])["k"], INF) < 1000
                or self.pruning
                and self.policy[w["k"]] == "all"
                and w["k"] not in self.expiry
            ):
                continue
            for e in exports:
                if (
                    e["n"] == x["to"]
                    and e["t"] > x["t"]
                    and not self.faulted(e["n"], 0, e["t"])
                    and (missing := lacks(e, w, x["t"]))
                ):
                    self.no(
                        f"confirmed-but-not-on-disk/{w['k']}{'/fault' * self.faulted(w['o'])}",
                        f"{self.say(w)} by {e['n']} at {self.at(x['t'])}; its disk at {self.at(e['t'])} lacks {self.say(missing[0])}",
                    )
            if (
                x["to"] is None
                and last
                and not self.retired
                and not any(e["status"] and e.get("is_last") for e in self.by["export"])
                and all(lacks(e, w, x["t"]) for e in last if e["n"] != w["o"])
            ):
                self.no(
                    f"no-second-disk/{w['k']}{'/fault' * self.faulted(None)}",
                    f"{self.say(w)} confirmed at {self.at(x['t'])}; disks lack { {e['n']: [m['w'] for m in lacks(e, w, x['t'])][:3] for e in last} }",
                )

    def latest(self):
        for name, events in self.subs.items():
            high = {}
            for e in events:
                if e["e"] == "open" and e["style"] in ("cursor", "roam"):
                    high = {}
                if e["e"] == "ev" and "w" in e and self.policy[e["k"]] == "latest":
                    before = high.get(slot := (e["k"], e["key"], e["o"]), e)
                    if e["v"] < before["v"] and (
                        name.endswith("open") or not self.faulted(e["n"], before["t"] - 3, e["t"])
                    ):
                        self.no(
                            f"regress/{e['k']}",
                            f"{name} {self.at(e['t'])} {slot}: w{e['w']} after w{before['w']} at {self.at(before['t'])}",
                        )
                    high[slot] = e
        for (
            name,
            events,
        ) in (
            self.subs.items()
        ):  # A stored token gives no value twice, unless a deletion of its key has come between.
            given = {}
            for e in (
                events
                if name.split("-")[1] in ("token", "poll", "open")
                and not self.faulted(None)
                and "relay" not in self.roles[events[0]["n"]]
                else ()
            ):
                if e["e"] == "ev" and self.policy[e["k"]] == "latest" and "key" in e:
                    slots = given.setdefault((e["k"], e["key"]), {})
                    if (before := slots.get(slot := (e["o"], e["v"], "del" in e))) is not None:
                        self.no(
                            f"{'deletion' if 'del' in e else 'value'}-twice/{e['k']}/{name.split('-')[1]}",
                            f"{name} {e['key']} w{e.get('w')} of {e['o']} at {self.at(before)} and {self.at(e['t'])}",
                        )
                    elif "del" in e:
                        given[e["k"], e["key"]] = slots = {s: t for s, t in slots.items() if s[2]}
                    slots[slot] = e["t"]
        wanted = {}
        for e in self.by["wanted"]:
            if e["v"] < wanted.get((e["n"], e["key"]), 0):
                self.no("want-regress", str(e))
            wanted[e["n"], e["key"]] = e["v"]
        # A node's answer, from when it was asked, against all that the node had shown by then.
        steps = [(e["t"], 0, e["n"], [e], "sub") for e in self.by["ev"] + self.by["wanted"] if "v" in e]
        steps += [
            (e["t"], 0, e["n"], e["got"], e["who"] + "-" + e["how"]) for e in self.by["read"] if "got" in e
        ]
        steps += [(w["t1"], 0, w["o"], [w], "write") for w in self.w.values() if w["state"] == "saved"]
        steps += [(e["t0"] - 1e-3, 1, e["n"], e, "") for e in self.by["read"] if "got" in e]
        steps += [
            (w["t0"] - 1e-3, 2, w["o"], w, "")
            for w in self.w.values()
            if w["state"] == "saved" and self.policy[w["k"]] == "latest"
        ]
        known = defaultdict(dict)
        for t, step, node, x, via in sorted(steps, key=lambda s: s[:2]):
            if step == 0:
                for r in x:
                    if self.policy[r["k"]] == "latest":
                        slots = known[node, r["k"], r["key"]]
                        slot = "del" if "del" in r else r["o"], via
                        if (
                            slot not in slots
                            or r["v"] >= slots[slot][0]
                            or not via.startswith("floors")
                            and self.faulted(node, slots[slot][1], t)
                        ):
                            slots[slot] = r["v"], t, r.get("w")
            elif step == 2:
                for (origin, via), (v, when, _) in known[node, x["k"], x["key"]].items():
                    if (
                        x["v"] <= v
                        and not self.faulted(node, when - 3, x["t1"])
                        and (x["k"] != "pose" or origin == node)
                    ):
                        self.no(
                            f"write-too-low/{x['k']}",
                            f"{self.say(x)} is {v - x['v']} below {origin}'s, shown by {via} at {self.at(when)}",
                        )
            else:
                keys = [r["key"] for r in x["got"]]
                if x["how"] == "scan" and keys != sorted(set(keys)):
                    self.no("scan-order", f"{node} {self.at(t)}")
                got = [r for r in x["got"] if r["key"] == x["key"]]
                for (origin, via), (v, when, number) in known[node, x["k"], x["key"]].items():
                    with_floors = via.startswith("floors") and x["who"] == "floors"
                    if not with_floors and self.faulted(node, when - 3, x["t"]):
                        continue
                    text = f"{node} {x['who']}-{x['how']} {x['k']} {x['key']} at {self.at(t)} gives {[(r['o'], r['w']) for r in got]}; {via} had shown {origin}'s w{number} at {self.at(when)}"
                    alive = (
                        x["k"] != "pose"
                        or number in self.w
                        and x["t"] < self.w[number]["t0"] + 1.2
                        and via[-3:] in ("get", "can")
                    )
                    for r in got:
                        if r["v"] < v and (origin in ("del", r["o"]) or x["how"] != "each" and alive):
                            self.no(
                                f"{'undeleted' if origin == 'del' else 'read-regress' if origin == r['o'] else 'winner-regress'}/{x['k']}",
                                text,
                            )
                    if (
                        not got
                        and origin != "del"
                        and x["k"] not in self.expiry
                        and not any(
                            d["t0"] < x["t"]
                            and (d.get("v", INF) > v or self.by["disk"] or self.pruning or True)
                            for d in self.deletions(x["k"], x["key"], v)
                        )
                    ):
                        self.no(f"vanished/{x['k']}", text)

    def steps(self):
        """A read that is in step has all that some neighbour since the boot had shown before that boot."""
        shown = defaultdict(list)
        for e in self.by["ev"]:
            if "v" in e and self.policy[e["k"]] == "latest":
                shown[e["n"], e["k"], e["key"]].append(e)
        links = list(zip(self.by["links"], [e["t"] for e in self.by["links"][1:]] + [INF]))
        for x in self.by["read"]:
            if not x.get("in_step") or x["k"] == "pose" or x["how"] == "scan":
                continue
            boot, me = (
                max((e["t"] for e in self.by["start"] if e["n"] == x["n"] and e["t"] < x["t0"]), default=0),
                int(x["n"][1:]),
            )
            near = {
                f"n{a + b - me}"
                for e, end in links
                if end > boot - 0.5 and e["t"] < x["t"]
                for a, b in e["pairs"] + e["one_way"]
                if me in (a, b)
            }
            top = max((r["v"] for r in x["got"]), default=0)
            text = f"{x['n']} {x['who']}-{x['how']} {x['k']} {x['key']} at {self.at(x['t'])}, up since {self.at(boot)}, gives {[r['w'] for r in x['got']]}"
            if not near:
                self.no(f"in-step-alone/{x['k']}", text)
            elif not any(
                d["t0"] < x["t"] for d in self.deletions(x["k"], x["key"], top) if not top and "state" in d
            ):
                ahead = {
                    n: [
                        e.get("w")
                        for e in shown[n, x["k"], x["key"]]
                        if e["t"] < boot
                        and e["v"] > top
                        and not self.faulted(n, e["t"] - 3, x["t"])
                        and not self.faulted(e["o"], 0, x["t"])
                        and (
                            x["k"] != "state"
                            or not any(s["n"] == n and e["t"] - 1 < s["t"] < x["t"] for s in self.by["stop"])
                        )
                    ]
                    for n in near
                }
                if all(ahead.values()):
                    self.no(
                        f"in-step-but-behind/{x['k']}",
                        f"{text}; neighbours had { {n: ws[-1] for n, ws in ahead.items()} }",
                    )

    def deletions(self, kind, key, above):
        if not hasattr(self, "_deletions"):
            self._deletions = defaultdict(list)
            for d in [*self.w.values(), *({**e, "t0": 0} for e in self.by["ev"] if "del" in e)]:
                if "del" in d and d.get("state") != "refused":
                    self._deletions[d["k"], d["key"]].append(d)
        return [
            d
            for d in self._deletions[kind, key]
            if d.get("v", INF) > above or d["t0"] and self.faulted(d["o"], 0, d["t1"])
        ]

    def endings(self):
        """How the values end."""
        finals = defaultdict(dict)
        for e in self.by["final"]:
            if e["k"] != "pose":
                # After a crash with a full disk, only `get_each_origin` gives such values.
                got = (
                    sorted(e["each"], key=lambda r: (r["v"], r["o"]))
                    if self.pruning and e["k"] == "state"
                    else e["got"]
                )
                finals[e["k"]][e["n"]] = {r["key"]: r for r in got}
        writes = defaultdict(list)
        for w in self.w.values():
            if w["k"] in finals and w["state"] == "saved" and self.owed(w):
                writes[w["k"], w["key"]].append(w)
        for kind, views in finals.items():
            for key in {key for view in views.values() for key in view} | {
                key for k, key in writes if k == kind
            }:
                ends = {n: view.get(key, {}).get("w") for n, view in views.items()}
                shaky = kind == "state" and any(
                    w["k"] == kind
                    and w["key"] == key
                    and w["state"] != "refused"
                    and (w["state"] == "saved" or w["w"] in self.seen_at)
                    and not self.owed(w)
                    for w in self.w.values()
                )
                if len(set(ends.values()) - ({None} if shaky else set())) > 1:
                    self.no(f"disagree{'-after-loss' * shaky}/{kind}", f"{key}: {ends}")
                for n, view in views.items():
                    r = view.get(key)
                    for w in writes[kind, key][::-1]:
                        if r and (r["v"] < w["v"] or r["o"] == w["o"] and r["w"] < w["w"]):
                            self.no(
                                f"older-wins/{kind}",
                                f"{n} ends with {self.say(self.w[r['w']])}, not {self.say(w)}",
                            )
                            break
                        if not r and not shaky and "del" not in w and not self.deletions(kind, key, w["v"]):
                            self.no(f"value-lost/{kind}", f"{n} lacks {self.say(w)}")
                            break
        for name, events in self.subs.items():
            mirror, home = defaultdict(dict), events[-1]["n"]
            for e in events:
                if e["e"] == "ev" and e["k"] in finals and "key" in e:
                    values = mirror[e["k"], e["key"]]
                    if "del" in e:
                        values.clear()
                    else:
                        values[e["o"]] = e
            for kind, views in finals.items():
                for key in (
                    ({key for k, key in mirror if k == kind} | set(views[home]))
                    if home in views and not name.endswith("now")
                    else ()
                ):
                    best, final = (
                        max(mirror[kind, key].values(), key=lambda r: (r["v"], r["o"]), default={}),
                        views[home].get(key, {}),
                    )
                    lost = any(
                        w["k"] == kind
                        and w["key"] == key
                        and w["state"] != "refused"
                        and self.faulted(w["o"], w["t0"])
                        and not self.owed(w)
                        for w in self.deletions(kind, key, 0)
                        if "state" in w
                    )
                    if (
                        best.get("w") != final.get("w")
                        and (not best or best["w"] in self.w and self.owed(self.w[best["w"]]))
                        and not lost
                        and final.get("o") not in self.retired
                        and (final or kind != "state")
                    ):
                        self.no(
                            f"mirror/{kind}",
                            f"{name} {key}: has w{best.get('w')} ({best.get('o')}), its node w{final.get('w')} ({final.get('o')})",
                        )
        for node, keys in {e["n"]: e["keys"] for e in self.by["want"]}.items():
            last = {e["key"]: e for e in self.by["wanted"] if e["n"] == node}
            for key in keys if node in finals["tile"] and not self.by["disk"] else ():
                if last.get(key, {}).get("w") != finals["tile"][node].get(key, {}).get("w"):
                    self.no("want-stale", f"{node} {key}")

    def reaches(self, a, goals, start, end):
        """Whether frames can have got from `a` to one of `goals` in that time, carried too."""
        have, changes = {int(a[1:])}, self.by["links"]
        for e, until in zip(changes, [c["t"] for c in changes[1:]] + [INF]):
            if until >= start - 0.05 and e["t"] - 0.05 <= end:
                arcs = [*map(tuple, e["pairs"]), *((y, x) for x, y in e["pairs"]), *map(tuple, e["one_way"])]
                while new := {y for x, y in arcs if x in have} - have:
                    have |= new
        return {f"n{i}" for i in have} & set(goals)

    def waits(self):
        for e in self.by["wait"]:
            w, text = (
                self.w[e["w"]],
                f"{self.say(self.w[e['w']])} to {e['to']} at {self.at(e['t'])}: {e['r']}",
            )
            fault = self.faulted(w["o"], w["t0"], e["t"])
            if e["r"] == "RECEIVED" and not self.reaches(
                w["o"], [e["to"]] if e["to"] else set(self.role) - {w["o"]}, w["t0"], e["t"]
            ):
                self.no(f"received-out-of-reach/{w['k']}", text)
            elif e["r"] == "LOST" and not (
                fault
                or self.pruning
                and (
                    self.by["disk"]
                    or e["to"]
                    and (int(e["to"][1:]) >= self.team["size"] or "observer" in self.roles[e["to"]])
                )
                or e["to"]
                and "relay" in self.roles[e["to"]]
            ):
                self.no(f"needless-lost/{w['k']}", text)
            elif (
                e["r"] == "LOST"
                and self.policy[w["k"]] == "all"
                and not self.pruning
                and any(
                    e["to"] in (None, n) and n != w["o"] and max(ts) > self.settled
                    for n, ts in self.seen_at.get(w["w"], {}).items()
                )
            ):
                self.no(f"lost-but-delivered/{w['k']}", text)
            elif (
                e["r"] == "UNKNOWN"
                and self.pruning
                and self.policy[w["k"]] == "all"
                and self.faulted(e["to"], 0, e["t"])
            ):
                pass  # Pruned, and an awaited node may have had it before its fault.
            elif (
                e["r"] == "UNKNOWN"
                and not fault
                and e["to"] not in self.retired
                and "relay" not in self.roles[e["to"]]
                and not (
                    w["k"] in self.expiry
                    and (
                        e["t"] > w["t0"] + self.expiry[w["k"]] * 0.8 - 0.3 - (w["t1"] - w["t0"])
                        or fault
                        or self.rebooted(w["o"], w["t0"], e["t"])
                    )
                )
            ):
                self.no(f"needless-unknown/{w['k']}", text)
            elif (
                e["r"] not in ("RECEIVED", "LOST", "UNKNOWN")
                and "relay" not in self.roles[e["n"]] | self.roles[e["to"]]
                and not (e["to"] and int(e["to"][1:]) >= self.team["size"])
            ):
                self.no("wait-fails", text)
        near = {frozenset(f"n{i}" for i in pair) for pair in self.by["links"][-1]["pairs"]}
        for call in self.by["end"][0]["pending"]:
            if call["node"] not in self.users or any(
                call["what"] != "wait" or call["to"] == e["n"] or self.w[call["w"]]["k"] == "report"
                for e in self.by["absent"]
            ):
                continue
            if call["what"] != "wait":
                self.no("claim-unanswered", f"{call} since {self.at(call['t0'])}")
            elif (
                (w := self.w[call["w"]])["k"] not in self.expiry
                or self.expiry[w["k"]] < 10
                or not call["to"]
                or {call["to"], call["node"]} in near
            ):
                if call["to"] is None or self.role[call["to"]] != "relay":
                    self.no(f"wait-hangs/{w['k']}", f"{self.say(w)} to {call['to']}")

    def claims(self):
        """Each task's calls must fit one order."""
        calls, holders = defaultdict(list), {}
        for e in self.by["task"]:
            if e["r"] == "Error" and e["calm"] and e["t0"] > self.settled:
                self.no("claim-unanswered", f"{e['n']} {e['op']} {e['err']} {e['msg']}")
            if e["op"] != "my_tasks":
                calls[e["task"]].append(e)
            if e["r"] == "Granted" and holders.setdefault((e["task"], e["out"]["fence"]), e["n"]) != e["n"]:
                self.no("double-grant", f"{e['task']} {e['out']}")
            if (
                e["r"] == "Granted"
                and all(r == {"voter"} for r in self.roles.values() if r)
                and len(self.role) == self.team["size"]
                and not self.retired
            ):
                if len(self.reaches(e["n"], self.role, e["t0"], e["t"])) <= len(self.role) // 2:
                    self.no("grant-without-majority", f"{e['task']} {e['n']} {self.at(e['t'])}")
        for task, ops in calls.items():
            ops = (
                ops
                + [{**e, "task": task} for e in self.by["task"] if e["r"] == "Tasks"]
                + [{"op": "retire", "n": n, "t0": t, "t": INF, "r": "Error"} for n, t in self.retired.items()]
            )
            if (
                stuck := self.linear(
                    [
                        dict(o)
                        for o in ops
                        if o.get("err") not in ("Invalid",) or "relay" in self.roles[o["n"]]
                    ]
                )
            ) is not None:
                self.no(
                    "claims-order",
                    f"{task}: no order explains {stuck['n']} {stuck['op']} {stuck['r']} {stuck.get('out', stuck.get('tasks'))} {self.at(stuck['t0'])} to {self.at(stuck['t'])}",
                )

    @staticmethod
    def linear(ops):
        """A state is (holder, completed, fence, whether that is exact or a lower bound). An unanswered call may take effect at any later time."""

        def steps(state, o):
            holder, done, fence, exact = state
            op, r, me, out = o["op"], o["r"], o["n"], o.get("out", {})
            fits = lambda f: f == fence or not exact and f > fence
            if op == "retire":
                return [(None, False, fence, exact)] if holder == me and not done else []
            if op == "my_tasks":
                f = o["tasks"].get(o["task"])
                return (
                    [state] * (holder != me or done)
                    if f is None
                    else [(me, False, f, True)] * (holder == me and not done and fits(f))
                )
            if r in ("Error", "Cancelled"):
                if op == "claim":
                    return [(me, False, fence + 1, False)] * (holder is None)
                if op == "revoke":
                    return [(None, False, fence, exact)] * (
                        holder is not None
                        and (fence == o["terms"]["fence"] or not exact and fence <= o["terms"]["fence"])
                        and (not done or o["terms"]["reopen"])
                    )
                return [(None, False, fence, exact) if op == "release" else (me, True, fence, exact)] * (
                    holder == me and not done
                )
            if r == "Granted":
                return [(me, False, out["fence"], True)] * (
                    holder is None
                    and out["fence"] > fence
                    or holder == me
                    and not done
                    and fits(out["fence"])
                )
            if r == "Refused":
                return [state] * (holder == out["holder"] and not done)
            if r == "AlreadyCompleted":
                return [state] * (holder == out["by"] and done)
            if r == "NotHolder":
                return [state] * (holder != me or done)
            if r == "Revoked":
                return [(None, False, out["fence"], True)] * (
                    holder == out["node"]
                    and fits(out["fence"])
                    and out["fence"] == o["terms"]["fence"]
                    and (not done or o["terms"]["reopen"])
                )
            if op == "revoke":
                return [state] * (holder is None)
            return (
                [(None, False, fence, exact)] * (holder == me and not done)
                if op == "release"
                else [(me, True, fence, exact)] * (holder == me)
            )

        # The client repeats a claim or a revoke that a restart has cut off, and a claim that is revoked unheard starts again.
        ghosts = [{**o, "t": INF} for o in ops if o["r"] in ("Error", "Cancelled")] + [
            {**o, "r": "Error"}
            for o in ops
            if o["op"] in ("claim", "revoke") and o["r"] not in ("Error", "Cancelled", "Revoked")
        ]
        sure = [o for o in ops if o["r"] not in ("Error", "Cancelled")]
        for g, o in zip(
            ghosts, [o for o in ops if o["r"] in ("Error", "Cancelled")]
        ):  # Not after a later call on its task.
            if g["op"] not in ("retire", "revoke"):
                g["t"] = min(
                    (
                        s["t"]
                        for s in sure
                        if s["n"] == g["n"] and s["t0"] > o["t"] - 1e-3 and s["op"] != "my_tasks"
                    ),
                    default=INF,
                )
        states, open_ = {((None, False, 0, True), frozenset())}, set()
        for t, ends, i in sorted(
            [(o["t0"] - 1e-4, 0, i) for i, o in enumerate(sure)]
            + [(o["t"] + 1e-4, 1, i) for i, o in enumerate(sure)]
        ):
            if not ends:
                open_.add(i)
                continue
            active, todo = [g for g in ghosts if g["t0"] <= t <= g["t"] + 2e-4], list(states)
            while todo:
                state, used = todo.pop()
                following = [(s, used | {j}) for j in open_ - used for s in steps(state, sure[j])]
                following += [
                    (s[:2] + (state[2], False) if not state[3] and s[2] > state[2] else s, used)
                    for g in active
                    for s in steps(state, g)
                ]
                todo += [f for f in set(following) if f not in states]
                states.update(following)
            open_.remove(i)
            if not (states := {(s, used - {i}) for s, used in states if i in used}):
                return sure[i]

    def commands(self):
        calls, served, last = {e["w"]: e for e in self.by["call"]}, {}, {}
        for e in self.by["served"]:
            call = calls[e["w"]]
            if served.setdefault(e["w"], e) is not e:
                self.no(
                    "command-twice",
                    f"c{e['w']} {call['n']} to {e['n']} at {self.at(served[e['w']]['t'])} and {self.at(e['t'])}",
                )
            if (call["to"], call["n"]) != (e["n"], e["caller"]):
                self.no("command-misdelivered", str(e))
            if e["t"] > call["t"] + call["timeout"] + 0.05:
                self.no("command-overdue", str(e))
            before = last.get(pair := (e["n"], e["caller"]), call)
            if before["w"] > call["w"]:  # One client makes all of a node's calls.
                self.no("command-order", f"c{e['w']} after c{before['w']} at {e['n']}")
            last[pair] = call
        for e in self.by["called"]:
            if "reply" in e and (e["reply"] != f"{e['w']} by {e['to']}" or e["w"] not in served):
                self.no("command-wrong-reply", str(e))
            if e.get("err") not in (None, "OutcomeUnknown") and e["w"] in served:  # `NotRun` too.
                self.no("command-refused-but-served", str(e))
            stopped = any(x["n"] == e["to"] and e["t0"] < x["t"] < e["t"] for x in self.by["stop"])
            if (
                e.get("err") in ("NotRun", "OutcomeUnknown")
                and "not replied" in e.get("msg", "")
                and min(e["t0"] + e["timeout"] * 0.85, self.settled + 60) > max(e["t0"], self.healed) + 20
                and self.spanned
                and "faint" not in self.by["links"][-1]["shape"]
            ):
                if (
                    not self.faulted(e["n"], e["t0"] - 4)
                    and (e["err"] == "NotRun" and not self.faulted(e["to"], e["t0"]) or not stopped)
                    and not self.pruning
                    and (e["w"] not in served or any(x["w"] == e["w"] for x in self.by["replied"]))
                ):
                    self.no(
                        f"command-dropped/{e['err']}",
                        f"c{e['w']} {e['n']} to {e['to']} @{self.at(e['t0'])}+{e['timeout']}, served: {e['w'] in served}, replied: {any(x['w'] == e['w'] for x in self.by['replied'])}",
                    )
            if "err" in e and e["t0"] > self.settled:
                self.no(
                    "command-unanswered-in-calm",
                    f"c{e['w']} {e['n']} to {e['to']}: {e['err']}, served: {e['w'] in served}",
                )

    def files(self):
        calls, got = (
            {e["name"]: e for e in self.by["file-call"]},
            {(e["n"], e["name"]): e for e in self.by["file-got"]},
        )
        for (node, name), e in got.items():
            if e["sha"] != calls[name]["sha"]:
                self.no("file-payload", f"{name} at {node}")
        views = {e["n"]: {f[0]: f for f in e["files"]} for e in self.by["transfers"] if e["final"]}
        for e in [] if self.by["absent"] else self.by["file-sent"]:
            name, t0 = e["name"], calls[e["name"]]["t"]
            for node, view in views.items():
                is_known = self.role[e["n"]] == "relay"  # A relay sends no files.
                if name in view and view[name][3] in ("SENDING", "RECEIVING") and not is_known:
                    self.no("file-stuck", f"{name} of {e['n']} @{self.at(t0)} at {node}: {view[name][3:]}")
            if self.faulted(e["n"], t0) or e["n"] not in self.users or "relay" in self.roles[e["n"]]:
                continue
            for node in self.users - {e["n"]}:
                if (
                    (node, name) not in got
                    and self.roles[node] <= {"voter", "member"}
                    and int(node[1:]) < self.team["size"]
                    and not self.faulted(node, t0)
                ):
                    self.no(
                        "file-never-arrives",
                        f"{name} of {e['n']} @{self.at(t0)} at {node}: {views.get(node, {}).get(name)}, origin: {views.get(e['n'], {}).get(name)}",
                    )
        removed = {(e["n"], e["name"]): e["t"] for e in self.by["file-removed"]}
        for e in self.by["transfers"]:
            for name, _, origin, state, _ in e["files"]:
                is_late = (
                    self.faulted(e["n"])
                    or int(e["n"][1:]) >= self.team["size"]
                    or not self.roles[e["n"]] <= {"voter", "member"}
                )  # The origin has dropped its copy by then.
                if (
                    state == "LOST"
                    and not is_late
                    and not self.faulted(origin, calls[name]["t"])
                    and origin not in self.retired
                    and "relay" not in self.roles[origin]
                ):
                    self.no(
                        "file-needless-lost",
                        f"{name} of {origin} @{self.at(calls[name]['t'])} at {e['n']} {self.at(e['t'])}",
                    )
                if (
                    state != "REMOVED"
                    and removed.get((e["n"], name), INF) < e["t0"]
                    and not self.faulted(e["n"], removed[e["n"], name] - 3)
                    and sum(f[0] == name for f in e["files"]) == 1
                ):
                    self.no("file-returns", f"{name} at {e['n']} {self.at(e['t'])}: {state}")

    def service(self):
        for e in self.by["crash"] + self.by["harness"] + self.by["final-error"]:
            self.no(e["e"], str(e))
        for e in self.by["idle"]:
            if (
                self.by["settled"][0]["settled"]
                and "faint" not in self.by["links"][-1]["shape"]
                and (
                    e["commits"] > (40 if "more" in self.team["faults"] else 12)
                    or e["sent_bulk"] + e["sent_urgent"] > 6000
                )
            ):
                self.no("never-idle", str(e))
        if self.by["settled"][0]["settled"] and not self.by["absent"]:
            for task in {task for e in self.by["claims"] for task in e["tasks"]}:
                if (
                    len(
                        {
                            tuple(views)
                            for e in self.by["claims"]
                            if (views := e["tasks"].get(task, ["free", None, 0]))
                        }
                    )
                    > 1
                ):
                    self.no(
                        "claims-disagree",
                        f"{task}: { {e['n']: e['tasks'].get(task) for e in self.by['claims']} }",
                    )
        for e in self.by["resume-claims"]:
            if not self.faulted(e["n"]):
                self.no("needless-resume-claims", str(e))
        for e in self.by["log"]:
            if "WARN" not in e["line"] and not ("os error" in e["line"] and self.by["ail"]):
                self.no("logged-error", e["line"])
        for e in self.by["read"] + self.by["write"] + self.by["sub-error"]:
            if (
                e.get("err") == "CatchingUp"
                and not self.faulted(e["n"], 0, e["t"])
                and int(e["n"][1:]) < self.team["size"]
                and not self.pruning
                and not (
                    "fails to read" in e["msg"] and self.reads_failed(e["n"], e.get("t0", e["t"]), e["t"])
                )
            ):
                self.no(
                    "needless-catching-up",
                    f"{e['n']} {e['e']} {e.get('who')} {e.get('k')} {e.get('key')} {self.at(e['t'])} {e['msg']}",
                )
            if (
                e.get("err") in ("Invalid", "Retired", "TooLarge")
                and "relay" not in self.roles[e["n"]]
                and e["n"] not in self.retired
            ):
                self.no("needless-refusal", f"{e['n']} {e['e']} {self.at(e['t'])} {e['msg']}")
        for e in self.by["write"]:
            if "err" not in e and self.roles[e["n"]] == {"relay"}:
                self.no("relay-writes", e["n"])
        if not self.by["settled"][0]["settled"]:
            for e in self.by["status"]:
                s = e["status"]
                owed = {
                    p["node"]: p["owed_bytes"]
                    for p in s.get("peers", [])
                    if p["owed_bytes"]["key"] + p["owed_bytes"]["mission_critical"]
                    and p["node"] in self.users
                }
                if (
                    owed
                    or s.get("catching_up")
                    or s.get("role") != "relay"
                    and not (s.get("in_step") and (s.get("recovered") or self.by["absent"]))
                ):
                    self.no(
                        "never-settles",
                        f"{e['n']} {s.get('role')} in_step={s.get('in_step')} recovered={s.get('recovered')} {s.get('catching_up')} {owed} {s.get('problems')}",
                    )
