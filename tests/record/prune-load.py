#!/usr/bin/env python3
"""Plays a small team whose history overflows its budget, under kills, pauses and cuts, and judges what is pruned.

usage: prune-load.py SEED
After each round the team drains, and each node's disk is exported. A node may have lost history of one class only if the lower classes have next to none left from before that round.
"""

import json
import random
import signal
import subprocess
import sys
import time

import stress_lab as lab

R, KIB, MIB = random.Random(int(sys.argv[1])), 1 << 10, 1 << 20
BUDGET = R.choice([4, 8, 16]) * MIB
CLASSES = [["beep"], ["scan", "tile"], ["finding", "note"]]
TYPES = [
    lab.kind("beep", "all", "time-sensitive", expiry="1s", max_bytes=8192),
    *(lab.kind(k, "all", "key") for k in CLASSES[1]),
    *(lab.kind(k, "all", "mission-critical") for k in CLASSES[2]),
    lab.kind("vault", "all", "key", keep="always"),
    lab.kind("read", "all", "key"),
]
radio, nodes = lab.team(R.choice([2, 3]), TYPES, rate=20_000_000, top=f'disk_budget = "{BUDGET // MIB} MiB"')
import rille  # noqa: E402

radio.groups(nodes)
clients = [rille.Client(node.start().dir) for node in nodes]
clients[0].acknowledge("unread", clients[0].subscribe("read", cursor="unread").token())
written, before, found, judged = {}, [{} for _ in nodes], [], 0


def held(node):
    done = subprocess.run([lab.RILLE, "export", node.dir], capture_output=True)
    return done.returncode == 0 and {
        key: written[key]
        for line in done.stdout.splitlines()
        if (key := json.loads(line).get("key")) in written
    }


def is_drained():
    return all(p.owed_key + p.owed_mission_critical == 0 for client in clients for p in client.status().peers)


for round_ in range(12):
    weights, left, size = (
        [R.choice([0.02, 1, 3]) for _ in range(5)],
        BUDGET // R.choice([4, 8]),
        R.choice([500, 4000, 30000]),
    )
    fault, victim = R.choice(["none", "kill", "term", "pause", "cut"]), R.choice(nodes[1:])
    {
        "none": int,
        "kill": victim.kill,
        "term": victim.stop,
        "pause": lambda: victim.process.send_signal(signal.SIGSTOP),
        "cut": lambda: radio.groups(nodes[:1]),
    }[fault]()
    writers = clients if fault in ("none", "cut") else [c for c, n in zip(clients, nodes) if n is not victim]
    for kind in ["vault", "read"] + R.choices(sum(CLASSES, []), weights, k=100000):
        each = 2000 if kind in ("vault", "read") else min(size, 8000) if kind == "beep" else size
        batch = [
            (kind, f"{len(written)}/{i}", R.randbytes(each))
            for i in range(1 if each == 2000 else max(1, 8000 // each))
        ]
        try:
            R.choice(writers).write_batch(batch)
            written.update({key: (kind, each, round_) for _, key, _ in batch})
        except (rille.DiskFull, rille.OverRate):
            pass
        time.sleep(0.005)
        if (left := left - len(batch) * each) < 0:
            break
    if fault in ("kill", "term"):
        victim.start()
    victim.process.send_signal(signal.SIGCONT)
    radio.groups(nodes)
    if not lab.until(is_drained, 40):
        found.append(f"prune-never-drains: round {round_}")
        break
    time.sleep(2)
    for node in nodes:
        if (has := held(node)) is False:
            continue
        judged, where, had = (
            judged + 1,
            f"{node.name} in round {round_} ({fault} {victim.name})",
            before[node.place],
        )
        total = lambda records, kinds: sum(size for kind, size, _ in records if kind in kinds)
        gone, stay = [v for k, v in had.items() if k not in has], [v for k, v in had.items() if k in has]
        for rank in (1, 2):
            if total(gone, CLASSES[rank]) and (lower := total(stay, CLASSES[rank - 1])) > max(
                256 * KIB, BUDGET // 16
            ):
                found.append(
                    f"pruned-out-of-order/{CLASSES[rank][0]}: {where} has pruned {total(gone, CLASSES[rank])} bytes, beside {lower} of {CLASSES[rank - 1]}"
                )
        for kind in CLASSES[2]:
            least = min(MIB, BUDGET // 32 // 4, total(written.values(), [kind]))
            if total(has.values(), [kind]) < least - 30000:
                found.append(
                    f"newest-pruned: {where} has {total(has.values(), [kind])} bytes of {kind}, not {least}"
                )
        for kind in ["vault"] + ["read"] * (node.place == 0):
            if total(has.values(), [kind]) < total(written.values(), [kind]):
                found.append(f"kept-record-pruned/{kind}: {where}")
        if (used := sum(path.stat().st_blocks * 512 for path in (node.dir / "log").iterdir())) > BUDGET:
            found.append(f"over-budget: {where} takes {used}")
        before[node.place] = has
rules = {text.split(":")[0]: text.split(": ", 1)[1] for text in reversed(found)}
print(
    f"prune-load {sys.argv[1]}: {len(nodes)} nodes, {BUDGET // MIB} MiB\njudged {judged} exports of {len(written)} records"
)
lab.leave(
    bool(found),
    "\n".join(
        f"  {rule} x{sum(text.startswith(rule + ':') for text in found)}: {text}"
        for rule, text in rules.items()
    )
    or "holds",
)
