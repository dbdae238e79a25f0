"""The types of ops-load.py, and the rules for them."""

from collections import defaultdict

INF = float("inf")
TYPES = {
    "feed": ("all", "mission-critical", {"keep": "always"}),
    "feedv": ("latest", "key", {}),
    "feedts": ("all", "time-sensitive", {"expiry": "3600s"}),
    "lump": ("none", "key", {}),
    "drop": ("all", "key", {"files": True}),
}


def judge(j):
    for rule in (streams, files, status, keys):
        rule(j)


def is_keeper(j, node):
    """A voter or member from first to last."""
    return node in j.users and j.roles[node] <= {"voter", "member"} and int(node[1:]) < j.team["size"]


def streams(j):
    by, requests, puts = j.by, {}, defaultdict(list)
    for e in sorted(by["s-stream"] + by["s-put"], key=lambda e: e["t"]):
        for q in e["sent"]:
            requests[q["m"]] = q | {"o": e["n"]}
            if "feedv" in q["kinds"] and q["r"] != "refused" and not q["bad"]:
                puts[e["key"]].append(q)
    for e in by["s-stream"]:
        where, last = f"{e['n']} at {j.at(e['t0'])}", {}
        if e["ending"] == "done" and any(q["r"] == "unknown" for q in e["sent"]):
            j.no("stream-ends-unanswered", where)
        if (
            e["ending"].split()[0]
            not in ("done", "left", "UNAVAILABLE", "UNKNOWN", "CANCELLED", "INTERNAL", "DATA_LOSS")
            and e["n"] not in j.retired
        ):
            j.no("stream-ends-on-refusal", f"{where}: {e['ending']}")
        for q in e["sent"]:
            j.judged["requests of write streams"] += 1
            if q["r"] == "saved" and (q["bad"] or [it[0] for it in q["ids"]] != q["kinds"]):
                j.no("stream-reply-out-of-order", f"{where}: {q}")
            elif (
                q["r"] == "refused"
                and not q["bad"]
                and q["code"] in (3, 11)
                and "relay" not in j.roles[e["n"]]
            ):
                j.no("stream-needless-refusal", f"{where}: {q}")
            elif q["r"] == "refused" and q["code"] == 6:
                j.no("stream-overtakes-itself", f"{where}: {q}")
            for kind, boot, seq, version in q.get("ids", []):
                if (old := last.get((kind, boot))) and (
                    seq <= old[0] or kind == "feedv" and version <= old[1]
                ):
                    j.no(f"stream-receipts-out-of-order/{kind}", f"{where}: {q} after {old}")
                last[kind, boot] = seq, version
    for e in by["s-final"]:
        have, last = {(k, m) for k, _, m, *_ in e["got"]}, {}
        if len(have) < len(e["got"]):
            j.no("twice/feed", e["n"])
        for kind, origin, m, boot, seq, is_late in e["got"]:
            if not (q := requests.get(m)):
                continue
            if q["bad"] or q["r"] == "refused":
                j.no("refused-delivered/feed", f"{e['n']} has {q}")
            elif q["r"] == "saved" and not any(it[:3] == [kind, boot, seq] for it in q["ids"]):
                j.no(f"stream-receipt-of-other-record/{kind}", f"{e['n']} has {boot} {seq} for {q}")
            if (old := last.get((kind, origin))) and old["m"] > m and q["r"] == "saved" and not is_late:
                j.no(
                    f"stream-out-of-order/{kind}{'/fault' * j.faulted(origin)}",
                    f"{e['n']} has m{m} of {origin} @{j.at(q['t0'])} after m{old['m']}",
                )
            last[kind, origin] = q
        for m, q in requests.items() if "relay" not in j.roles[e["n"]] else ():
            is_due = (
                q["r"] == "saved"
                and q["o"] in j.users
                and not j.faulted(q["o"], q["t0"])
                and "relay" not in j.roles[q["o"]]
                and (is_keeper(j, e["n"]) or not j.pruning)
            )
            for kind in ("feed", "feedts") if is_due else ():
                if (
                    kind in q["kinds"]
                    and (kind, m) not in have
                    and (kind == "feed" or j.spanned and not j.rebooted(q["o"], q["t0"]))
                ):
                    j.no(f"never-replayed/{kind}", f"{e['n']} lacks m{m} of {q['o']} @{j.at(q['t0'])}")
    finals = [
        {"n": e["n"], "t0": j.settled, "t": j.settled, "key": key, "m": e["values"].get(key)}
        for e in by["s-final"]
        for key in puts
    ]
    for x in by["s-get"] + finals:
        writer, calls = x["key"].split("/")[0], [q for q in puts[x["key"]] if q["t0"] < x["t"]]
        last = max((i for i, q in enumerate(calls) if q["r"] == "saved" and q["t1"] <= x["t0"]), default=None)
        if (
            last is not None
            and not j.faulted(writer, calls[last]["t0"])
            and writer in j.users
            and "relay" not in j.roles[writer]
        ):
            j.judged["reads after write streams"] += 1
            if x["m"] not in {q["m"] for q in calls[last:]}:
                j.no(
                    f"{'older-wins' if x['t'] == j.settled else 'stream-value-regresses'}/feedv{'/fault' * j.faulted(None)}",
                    f"{x['n']} {x['key']} at {j.at(x['t'])} gives {requests.get(x['m'])}, not {calls[last]}",
                )


def files(j):
    by = j.by
    sends, asks, removes = {e["sha"]: e for e in by["f-send"]}, defaultdict(list), defaultdict(list)
    for e in by["f-ask"]:
        asks[e["n"], e["name"]].append(e)
    for e in by["f-remove-call"]:
        removes[e["n"], e["sha"]].append(e["t"])
    say = lambda f: (
        f"{f['name']} {f['sha'][:4]} of {f['n']} @{j.at(f['t0'])}{' offered' * ('offer' in f)}{' carried' * ('carry' in f)}{' cancelled' * ((f['n'], f['sha']) in removes)}"
    )
    is_sound = lambda f: (
        "id" in f and not j.faulted(f["n"], f["t0"]) and f["n"] in j.users and "relay" not in j.roles[f["n"]]
    )
    # Whether the order of two files is sure.
    precedes = lambda a, b: (
        a["t"] < b["t0"] - 0.05
        and "id" in a
        and (
            a["n"] == b["n"]
            and not j.faulted(a["n"], a["t0"], b["t"])
            or j.right_clocks
            and not j.faulted(None, 0, b["t"])
        )
    )
    had = defaultdict(list)
    for e in by["f-take"]:
        j.judged["files taken"] += "got" in e
        where, f = f"{e['n']} at {j.at(e['t'])}", sends.get(e["sha"])
        if e["is_taken"] and (not e["is_mine"] or "got" in e):
            j.no("file-replaced", where)
        elif (
            "got" in e
            and not e["sha"]
            or e["sha"]
            and not e["is_taken"]
            and (f["name"] != e["name"] if f else not j.retired)
        ):
            j.no("file-payload/drop", f"{where}: {e}")
        elif "got" in e and f:
            if e["id"] not in (None, e["got"]):
                j.no("file-wrong-id", f"{where}: {e}")
            for newer, t in had[e["n"], e["name"]] if e["id"] is None else ():
                if precedes(f, newer) and not j.faulted(e["n"], t - 3, e["t"]):
                    j.no(
                        f"name-goes-back{'/fault' * j.faulted(None, 0, e['t'])}",
                        f"{where} gets {say(f)}; at {j.at(t)} it had {say(newer)}",
                    )
                    break
            had[e["n"], e["name"]].append((f, e["t"]))
            for newer in sends.values() if e.get("final") and j.by["settled"][0]["settled"] else ():
                if (
                    newer["name"] == f["name"]
                    and precedes(f, newer)
                    and is_sound(newer)
                    and (newer["n"], newer["sha"]) not in removes
                    and newer["n"] != e["n"]
                    and is_keeper(j, e["n"])
                    and not j.faulted(e["n"])
                ):
                    j.no(
                        f"file-name-is-stale{'/fault' * j.faulted(None)}",
                        f"{where} gets {say(f)}, not {say(newer)}",
                    )
                    break
    delivered, cancelled = {}, {(e["n"], e["sha"]): e["t"] for e in by["f-remove"]}
    for e in by["f-list"]:
        node, listed = e["n"], {it["sha"]: it for it in e["files"]}
        where, is_whole = f"{node} at {j.at(e['t'])}", is_keeper(j, node) and not j.faulted(node, 0, e["t"])
        for sha, t in delivered.items() if is_whole else ():
            f = sends[sha]
            if (
                t < e["t0"]
                and f["n"] != node
                and (f["n"], sha) not in removes
                and not j.faulted(f["n"], f["t0"], e["t"])
            ):
                j.judged["delivered files"] += 1
                if (
                    listed.get(sha, {}).get("state") not in ("WHOLE", "REMOVED")
                    and (node, sha) not in removes
                ):
                    j.no(
                        "delivered-but-lacking",
                        f"{where} has {listed.get(sha)} of {say(f)}, delivered at {j.at(t)}",
                    )
        for sha, it in listed.items():
            if not (f := sends.get(sha)):
                continue
            if it["state"] == "DELIVERED" and f["n"] == node:
                delivered.setdefault(sha, e["t"])
            if "offer" in f and f["n"] != node:
                j.judged["offers"] += 1
                if it["state"] in ("WHOLE", "RECEIVING") and not any(
                    a["id"] in (None, it["id"]) and a["t"] < e["t"] for a in asks[node, it["name"]]
                ):
                    j.no("offer-comes-unasked", f"{where}: {it['state']} {say(f)}")
            if (
                (t := cancelled.get((node, sha), INF)) < e["t0"]
                and not j.faulted(node, t - 3, e["t"])
                and "id" in f
            ):
                if (
                    f["n"] == node
                    and it["state"] in ("SENDING", "OFFERED")
                    or f["n"] != node
                    and it["state"] in ("WHOLE", "RECEIVING")
                    and not any(t < a["t"] < e["t"] for a in asks[node, it["name"]])
                ):
                    j.no("file-returns/drop", f"{where}: {it['state']} {say(f)}, removed at {j.at(t)}")
            if (
                it["state"] == "LOST"
                and is_sound(f)
                and is_whole
                and (f["n"], sha) not in removes
                and (node, sha) not in removes
                and len(j.users) > 1
            ):
                j.no("needless-lost/drop", f"{where}: {say(f)}")
            if (
                e.get("final")
                and not by["absent"]
                and "relay" not in (j.role[node], j.role[f["n"]])
                and (
                    it["state"] in ("SENDING", "RECEIVING", "NO_ROOM")
                    or it["state"] == "OFFERED"
                    and (f["n"], sha) in cancelled
                    and is_sound(f)
                )
            ):
                j.no(f"file-stuck/drop{'/fault' * j.faulted(None)}", f"{where}: {it['state']} {say(f)}")
        for sha, f in sends.items() if e.get("final") and is_whole and not by["absent"] else ():
            if (
                is_sound(f)
                and f["n"] != node
                and (f["n"], sha) not in removes
                and (node, sha) not in removes
                and listed.get(sha, {}).get("state") not in ["WHOLE"] + ["OFFERED"] * ("offer" in f)
            ):
                j.no(
                    f"file-never-arrives/drop{'/fault' * j.faulted(None)}",
                    f"{where} has {listed.get(sha)} of {say(f)}",
                )


def spans(events, begins, ends):
    found, since = [], None
    for e in events:
        if begins(e):
            since = e["t"] if since is None else since
        elif since is not None and ends(e):
            found, since = found + [(since, e["t"])], None
    return found + [(since, INF)] * (since is not None)


def status(j):
    by = j.by
    if not by["o-status"]:
        return
    life = [e for e in j.events if e["e"] in ("start", "resume", "stop", "pause")]
    runs = {
        n: spans([e for e in life if e["n"] == n], lambda e: e["e"] in ("start", "resume"), lambda e: True)
        for n in j.role
    }
    pauses = {
        n: spans([e for e in life if e["n"] == n], lambda e: e["e"] == "pause", lambda e: True)
        for n in j.role
    }
    hears = lambda e, a, b: [a, b] in e["pairs"] or [b, a] in e["pairs"] or [a, b] in e["one_way"]
    linked = {
        (a, b): spans(by["links"], lambda e: hears(e, int(a[1:]), int(b[1:])), lambda e: True)
        for a in j.role
        for b in j.role
    }
    sure = {
        (a, b): spans(
            by["links"],
            lambda e: (
                e["percent"] == 100
                and e["shape"] != "last-faint"
                and any(sorted(p) == sorted([int(a[1:]), int(b[1:])]) for p in e["pairs"])
            ),
            lambda e: True,
        )
        for a in j.role
        for b in j.role
    }
    overlaps = lambda it, a, b: any(x <= b and a <= y for x, y in it)
    covers = lambda it, a, b: any(x <= a and b <= y for x, y in it)
    last_sign = lambda a, b, t: max(
        (min(y, v, t) for x, y in runs[a] for u, v in linked[a, b] if max(x, u) <= min(y + 2, v, t)),
        default=-INF,
    )
    last_run = lambda a, t: max((min(y, t) for x, y in runs[a] if x <= t), default=-INF)
    # A paused or ailing node reads frames late, and a new revision or roster restarts it.
    is_held = lambda n, a, b: (
        overlaps(pauses[n], a, b) or any(e["n"] == n and a - 15 < e["t"] < b for e in by["ail"])
    )
    is_calm = lambda a, b: (
        not any(a - 60 < e["t"] and e.get("t0", e["t"] - 25) < b for e in by["apply"] + by["change"])
        and all(e["t"] < a for e in by["upgrade"])
    )
    own, counted = defaultdict(list), {}
    for w in j.w.values():
        if w["k"] == "finding" and w["state"] == "saved":
            own[w["o"]].append(w)
    for e in by["o-status"]:
        me, where = e["n"], f"{e['n']} at {j.at(e['t'])}"
        j.judged["statuses"] += 1
        if (old := counted.get(me)) and (
            rise := e.get("commits", 0) - old.get("commits", 0)
        ) > 1000 + 1000 * (e["t"] - old["t0"]):
            j.no("commits-spin", f"{where}: {rise} since {j.at(old['t0'])}")
        counted[me] = e
        budget = (5 if "revise" in j.team["faults"] else 4) << 20
        if (
            "budget" in j.team["faults"]
            and max(e["used"], e["on_disk"] or 0) > budget + (1 << 20) * ("revise" in j.team["faults"])
            and all(u["t"] < e["t0"] for u in by["upgrade"])
        ):
            j.no("over-budget", f"{where}: says {e['used']}, has {e['on_disk']}")
        for peer, p in e["peers"].items():
            if peer not in j.role:
                continue
            sign = last_sign(peer, me, e["t"])
            if not is_held(me, sign - 1, e["t"]):
                if p["link"] in ("up", "one-way") and sign < e["t0"] - 10:
                    j.no("status-calls-silent-peer-up", f"{where}: {peer} {p}, silent since {j.at(sign)}")
                if p["heard"] is not None and e["t0"] - p["heard"] / 1000 > sign + 3:
                    j.no("status-heard-too-lately", f"{where}: {peer} {p}, silent since {j.at(sign)}")
            if p["told"] is not None and e["t0"] - p["told"] / 1000 > last_run(peer, e["t"]) + 0.5:
                j.no("status-age-too-low", f"{where}: {peer} {p}, stopped at {j.at(last_run(peer, e['t']))}")
            a = e["t0"] - 12
            if (
                p["link"] in ("down", "one-way")
                and covers(sure[peer, me], a, e["t"])
                and all(covers(runs[n], a, e["t"]) and not is_held(n, a, e["t"]) for n in (me, peer))
                and is_calm(a, e["t"])
                and peer not in j.retired
                and me not in j.retired
            ):
                j.no("status-calls-neighbour-down", f"{where}: {peer} {p}")
            if p["owed"] == 0 and is_keeper(j, peer) and "relay" not in j.roles[me] and me not in j.retired:
                for w in own[me]:
                    if (
                        w["t1"] < e["t0"]
                        and not j.faulted(me, w["t0"], e["t"])
                        and not j.reaches(me, [peer], w["t0"] - 0.1, e["t"])
                    ):
                        j.no(
                            f"status-owes-nothing{'/fault' * j.faulted(None, 0, e['t'])}",
                            f"{where}: {peer} cannot have {j.say(w)}",
                        )
                        break
    for e in by["o-team"]:
        me, where = e["n"], f"{e['n']} at {j.at(e['t'])}"
        j.judged["statuses of the team"] += 1
        for peer, p in e["nodes"].items():
            if peer not in j.role or peer == me:
                continue
            stopped = last_run(peer, e["t"])
            is_late = any(is_held(n, stopped - 1, e["t"]) for n in j.role if n != peer)
            if p["state"] == "UP" and stopped < e["t0"] - 20 and not is_late:
                j.no("team-calls-stopped-node-up", f"{where}: {peer} {p}, stopped at {j.at(stopped)}")
            if p["age"] is not None and e["t0"] - p["age"] / 1000 > stopped + 0.5:
                j.no(
                    f"team-age-too-low{'/after-pause' * is_late}",
                    f"{where}: {peer} {p}, stopped at {j.at(stopped)}",
                )
            a = e["t0"] - 15
            if (
                p["state"] != "UP"
                and covers(sure[peer, me], a, e["t"])
                and all(covers(runs[n], a, e["t"]) and not is_held(n, a, e["t"]) for n in (me, peer))
                and is_calm(a, e["t"])
                and peer not in j.retired
                and me not in j.retired
            ):
                j.no("team-calls-neighbour-down", f"{where}: {peer} {p}")


def keys(j):
    by, top = j.by, {}
    for e in by["k-back"]:
        if e["status"] == 0:
            j.no("key-taken-back", f"{e['n']} at {j.at(e['t'])}")
    for e in by["k-change"]:
        j.judged["changes of a key"] += 1
        if e["status"] and not by["ail"]:
            j.no("key-change-fails", f"{e['n']} at {j.at(e['t'])}: {e['said']}")
    for e in by["k-state"]:
        newest = max(number for number, _ in e["keys"].values())
        for node, (number, has_old) in e["keys"].items():
            if (number, not has_old) < top.get(node, (0, False)):
                j.no("key-goes-back", f"{node} at {j.at(e['t'])}: {e['keys']}")
            top[node] = number, not has_old
            if number == newest and not has_old and any(n < newest for n, _ in e["keys"].values()):
                j.no("key-change-ends-early", f"{node} at {j.at(e['t'])}: {e['keys']}")
        if (
            e.get("final")
            and not by["absent"]
            and all(n == newest for n, _ in e["keys"].values())
            and any(has_old for _, has_old in e["keys"].values())
        ):
            j.no("never-ends-key-change", str(e["keys"]))
