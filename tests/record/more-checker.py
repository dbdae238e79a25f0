"""The types of more-load.py, and the rules for them."""

from collections import defaultdict

TS = "time-sensitive"
TYPES = {
    "order": ("latest", "mission-critical", {}),
    "orderts": ("latest", TS, {"expiry": "3600s"}),
    "mine": ("none", "key", {}),
    "blob": ("none", "key", {}),
    "diary": ("all", "mission-critical", {"keep": "always"}),
    "twin": ("all", "key", {"keep": "always"}),
    "near": ("all", TS, {"expiry": "3600s", "hops": 1}),
    "own": ("none", TS, {"expiry": "3600s"}),
}


def judge(j):
    by, end = j.by, j.settled
    puts = defaultdict(list)
    for e in by["m-put"]:
        for key in [f"{e['n']}/{i}" for i in range(3)] if e["how"] == "prefix" else [e["key"]]:
            puts[e["k"], key].append(e)
    reads = by["m-get"] + [
        {"n": f["n"], "k": k, "key": key, "t0": end, "t": end, "m": f["values"][k].get(key)}
        for f in by["m-final"]
        for k, key in puts
        if k != "mine" or key.startswith(f["n"])
    ]
    for x in reads:
        writer, calls = (
            x["key"].split("/")[0],
            [e for e in puts[x["k"], x["key"]] if e["t0"] < x["t"] and e["r"] != "refused"],
        )
        last = max((i for i, e in enumerate(calls) if e["r"] == "saved" and e["t"] <= x["t0"]), default=None)
        if (
            last is None
            or j.faulted(writer, calls[last]["t0"])
            or writer in j.retired
            or "relay" in j.roles[writer]
            or j.rush
        ):
            continue
        j.judged["reads after given-up calls"] += 1
        allowed = {e["m"] if e["how"] == "write" else None for e in calls[last:]} | (
            {None} if x["k"] == "orderts" and (x["t"] < end or not j.spanned or j.pruning) else set()
        )
        if x["m"] not in allowed and not (x["k"] == "orderts" and j.rebooted(writer) and x["n"] != writer):
            was = next((e for e in by["m-put"] if e["m"] == x["m"]), {})
            j.no(
                f"given-up-call-wins/{x['k']}{'/fault' * j.faulted(None)}",
                f"{x['n']} {x['key']} at {j.at(x['t'])} gives m{x['m']} ({was.get('r')} @{was and j.at(was['t0'])}), not m{calls[last]['m']} ({calls[last]['how']} @{j.at(calls[last]['t0'])})",
            )
    batches, finals = {e["m"]: e for e in by["m-batch"]}, {e["n"]: e for e in by["m-final"]}
    have = {n: {(e["k"], e["m"]) for e in f["events"] if "m" in e} for n, f in finals.items()}
    fates, near = (
        {e["m"]: e for e in by["m-fate"]},
        {frozenset(f"n{i}" for i in pair) for pair in by["links"][-1]["pairs"]},
    )
    for m, b in batches.items():
        if j.faulted(b["n"], b["t0"]) or b["n"] not in have or "relay" in j.roles[b["n"]]:
            continue
        j.judged["batches"] += 1
        seen, text = (
            [(k, m) in have[b["n"]] for k in ("diary", "twin")],
            f"m{m} of {b['n']} @{j.at(b['t0'])} {b['r']} {b['kinds']}",
        )
        if seen[0] != seen[1] or b["r"] in ("saved", "refused") and seen[0] != (b["r"] == "saved"):
            j.no("batch-torn-or-lost", f"{text}: {seen}")
        if (fate := fates.get(m)) and not j.faulted(b["n"], 0, fate["t"]) and len(fate["seen"]) != sum(seen):
            j.no(
                f"empty-batch-misleads/{b['r']}",
                f"{text}: saw {fate['seen']} at {j.at(fate['t'])}, ends {seen}",
            )
        for node, had in have.items():
            for k in b["kinds"] if seen[0] and "relay" not in j.roles[node] else ():
                is_due = (
                    k in ("diary", "twin")
                    and not j.rush
                    and (j.roles[node] <= {"voter", "member"} or not j.pruning)
                    or k in ("near", "own")
                    and j.spanned
                    and not j.rebooted(b["n"], b["t0"])
                    and (node == b["n"] or k == "near" and {node, b["n"]} in near)
                )
                if is_due and (k, m) not in had:
                    j.no(f"never-replayed/{k}{'/own' * (node == b['n'])}", f"{text} at {node}")
    for node, f in finals.items():
        plain = lambda it: (
            it
            and it[0] != "closed"
            and it[2]
            and [it[0].replace("unconfirmed", "held"), it[1] if it[0] != "free" else None, it[2]]
            or None
        )
        for task in (
            {t for t in [*f["listed"], *f["watched"]] if t[0] == "d"} if f.get("watched") is not None else ()
        ):
            j.judged["watched tasks"] += 1
            if plain(f["listed"].get(task)) != plain(f["watched"].get(task)):
                j.no(
                    f"never-watched{'/fault' * j.faulted(None)}",
                    f"{node} {task}: the watch has {f['watched'].get(task)}, the list {f['listed'].get(task)}",
                )
    readers = defaultdict(list)
    for e in j.events:
        if e["e"] in ("m-open", "m-ev", "m-ack"):
            readers[e["n"], e["part"]].append(e)
    for (node, part), events in readers.items():
        acked, had, last, gapped = {}, {}, {}, set()
        for e in events:
            if e["e"] == "m-open":
                last, had = {}, {}
            elif e["e"] == "m-ack":
                acked.update({tuple(it): e["t"] for it in e["got"]})
            elif "m" not in e:
                gapped.add((e["k"], e["o"]))
            else:
                j.judged["events of shared cursors and short subscriptions"] += 1
                name, stream, text = (
                    (e["k"], e["m"]),
                    (e["k"], e["o"]),
                    f"{node}/{part} at {j.at(e['t'])}: m{e['m']} of {e['o']}",
                )
                if e["k"] == "own" and e["o"] != node:
                    j.no("none-leaves", text)
                if (
                    name in had
                    and not (e["k"] == "own" and j.faulted(node))
                    or name in acked
                    and not j.faulted(node, acked[name] - 3, e["t"])
                ):
                    j.no(
                        f"twice/{e['k']}/{'token' if part == 'token' else 'shared'}{'/fault' * j.faulted(None, 0, e['t'])}",
                        f"{text}, before at {j.at(had.get(name) or acked[name])}",
                    )
                elif last.get(stream, 0) > e["m"] and not e["late"]:
                    j.no(
                        f"late-unmarked/{e['k']}{'/fault' * j.faulted(e['o'], 0, e['t'])}",
                        f"{text} after m{last[stream]}",
                    )
                elif (
                    (stream in last and not j.faulted(node) or part == "token")
                    and stream not in gapped
                    and not j.faulted(e["o"], 0, e["t"])
                ):
                    if skipped := [
                        m
                        for m, b in batches.items()
                        if b["n"] == e["o"]
                        and b["r"] == "saved"
                        and e["k"] in b["kinds"]
                        and last.get(stream, 0) < m < e["m"]
                    ]:
                        j.no(f"silent-skip/{e['k']}", f"{text} skips {skipped}")
                acked.pop(name, None)
                had[name], last[stream] = e["t"], max(e["m"], last.get(stream, 0))
                gapped.discard(stream)
        ever = {(e["k"], e["m"]) for e in events if "m" in e}
        kinds = ["diary", "twin"] if part == "token" else [["diary"], ["twin"]][part]
        if (
            node in have
            and "relay" not in j.roles[node]
            and not j.rush
            and (lacking := sorted(it for it in have[node] - ever if it[0] in kinds))
        ):
            j.no(
                f"never-arrives/{lacking[0][0]}/{'token' if part == 'token' else 'shared'}",
                f"{node}/{part} lacks {len(lacking)}: {lacking[:3]}",
            )
