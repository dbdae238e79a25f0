#!/usr/bin/env python3
"""Plays one team with thousands of keys in each write and each deleted prefix, under faults, and judges it.

usage: wide-load.py SEED
One write is made at a time in the whole team, so the last of each key must win, or be its conflict. A disk is lost only while nothing is owed.
"""

import asyncio
import random
import signal
import sys
import time
from collections import defaultdict

import stress_lab as lab

SEED = int(sys.argv[1])
R = random.Random(SEED)
SIZE, KEYS, DISK, BUDGET = (
    R.choice([2, 3, 3, 4]),
    R.choice([1500, 3000, 6000]),
    R.random() < 0.5,
    R.choice(["", "", 'disk_budget = "6 MiB"', 'disk_budget = "12 MiB"']),
)
ROLES = {3: R.choice(["voter", "relay", "observer"])}
radio, nodes = lab.team(
    SIZE,
    [lab.kind("cell", "latest", R.choice(["key", "mission-critical"])), lab.kind("log", "all", "key")],
    rate=R.choice([2_000_000, 8_000_000]),
    broadcast=R.random() < 0.6,
    top=BUDGET,
    roles=ROLES,
)
users = [n for n in nodes if ROLES.get(n.place) != "relay"]
import rille  # After the radio's fork.

began, found, history, logs = time.monotonic(), defaultdict(list), [], defaultdict(list)
may_be, loading, paused, is_writing, counts = (
    defaultdict(lambda: {None}),
    True,
    False,
    False,
    defaultdict(int),
)
deletions = []


def note(*words):
    history.append(f"{time.monotonic() - began:6.2f} " + " ".join(map(str, words)))


def no(rule, text):
    found[rule].append(f"at {time.monotonic() - began:.1f}: {text}")


async def writer():
    global is_writing
    number = 0
    while loading:
        await asyncio.sleep(0.06 + R.expovariate(3))
        node = R.choice([n for n in users if n.state == "up"] or users)
        if paused or node.state != "up":
            continue
        number, is_writing, area = number + 1, True, min(int(R.paretovariate(1)) - 1, 2)
        how, first = (
            R.choices(["values", "prefix", "key", "log"], [5, 2, 1, 2])[0],
            R.choice([0, 0, R.randrange(KEYS)]),
        )
        keys = [f"{area}/{i:04}" for i in range(first, min(KEYS, first + R.choice([1, 300, KEYS, KEYS])))]
        prefix = R.choice(["", f"{area}/", f"{area}/", f"{area}/0", f"{area}/1", keys[0][:4]])
        value, touched = (
            (number if how == "values" else None),
            {
                "values": keys,
                "key": keys[:1],
                "log": [],
                "prefix": [k for k in may_be if k.startswith(prefix)],
            }[how],
        )
        async with rille.AsyncClient(node.dir, patience=0.3) as client:
            try:
                if how == "values":
                    await client.write_batch([("cell", k, b"%d" % number) for k in keys])
                elif how == "log":
                    await client.write_batch(
                        [("log", "", b"%d" % (number * 10000 + i)) for i in range(len(keys))]
                    )
                else:
                    await (
                        client.delete_prefix("cell", prefix)
                        if how == "prefix"
                        else client.delete("cell", keys[0])
                    )
                result = "saved"
            except rille.Error as error:
                result = type(error).__name__
        for key in touched if result in ("saved", "OutcomeUnknown") else ():
            may_be[key] = {value} | (may_be[key] if result != "saved" else set())
        if how == "log" and result in ("saved", "OutcomeUnknown"):
            logs[node.name].append((number, len(keys), result))
        counts[f"{how} {result}"] += len(keys) if how in ("values", "log") else 1
        note(
            node.name,
            f"w{number}",
            how,
            repr(prefix) if how == "prefix" else f"{keys[0]}..{keys[-1]}",
            result,
        )
        is_writing = False
        if R.random() < 0.15 and node.state == "up" and not paused:
            node.kill()
            note(node.name, "killed")
            node.launch()


def apply(node, mirror, event, name):
    if isinstance(event, rille.Deletion):
        for key in [k for k in mirror if k.startswith(event.key)] if event.is_prefix else [event.key]:
            mirror[key] = {o: it for o, it in mirror.get(key, {}).items() if it[0] >= event.version}
    elif isinstance(event, rille.Record):
        slots = mirror.setdefault(event.key, {})
        if slots.get(event.id.origin, (0,))[0] > event.version and not DISK:
            no(f"regress/{name}", f"{node.name} {event.key}")
        slots[event.id.origin] = event.version, int(event.payload)


async def mirrors(node, name):
    """open: stays open. token: resumes with a new client. now: starts at the present, and scans. want: wants a prefix."""
    mirror, token, got = node.mirrors.setdefault(name, {}), None, node.got.setdefault(name, defaultdict(list))
    await asyncio.sleep(R.uniform(2, 15) * (name == "now"))
    while True:
        async with rille.AsyncClient(node.dir, patience=2) as client:
            try:
                if name == "want":
                    stream = await client.want("cell", prefix="0/0")
                elif name == "now" and not token:
                    stream = await client.subscribe("cell", now=True)
                    mirror.clear()
                    async for record in client.scan("cell", each_origin=True):
                        apply(node, mirror, record, name)
                else:
                    stream = await client.subscribe(["cell"] + ["log"] * (name == "token"), token=token)
                try:
                    for index in range(R.choice([50, 3000, 20000]) if name == "token" else 1 << 60):
                        event = await stream.next()
                        counts["events"] += 1
                        node.moved = time.monotonic()
                        if isinstance(event, rille.Record) and event.id.kind == "log":
                            got[event.id.origin].append(int(event.payload))
                        elif type(event) is rille.Gap:
                            got[event.place.origin].append(None) if event.place.kind == "log" else no(
                                "gap-in-values", node.name
                            )
                        else:
                            apply(node, mirror, event, name)
                        if index % 500 == 0:
                            await asyncio.sleep(0)
                finally:
                    token = stream.token() if name != "want" else None
            except rille.Error as error:
                note(node.name, name, type(error).__name__)
                await asyncio.sleep(0.3)


async def reader(node):
    """Without floors, a key never shows a lower version than before while its node keeps its disk."""
    while loading:
        await asyncio.sleep(R.expovariate(3))
        prefix, disk = f"{R.choice([0, 0, 1, 2])}/{R.randrange(KEYS):04}"[:4], node.disks
        try:
            async with rille.AsyncClient(node.dir, patience=1) as client:
                records = {r.key: (r.version, int(r.payload)) async for r in client.scan("cell", prefix)}
        except rille.Error as error:
            counts[f"scan {type(error).__name__}"] += 1
            continue
        counts["scans"] += 1
        for key, (version, number) in records.items() if disk == node.disks else ():
            if (
                (before := node.shown.get(key, (0, 0, 0)))[0] > version
                and before[2] == disk
                or before[0] == version
                and before[1:] == (None, disk)
            ):
                no("read-goes-back", f"{node.name} {key}: w{number} after {before}")
            node.shown[key] = version, number, disk
        for key, before in list(node.shown.items()) if disk == node.disks else ():
            if key.startswith(prefix) and key not in records and before[2] == disk:
                node.shown[key] = before[0], None, disk


def wake(node):
    if node.state == "paused":
        node.process.send_signal(signal.SIGCONT)
    elif node.state == "down":
        node.launch()
    node.state = "up"


async def drain(seconds):
    radio.groups(nodes)
    list(map(wake, nodes))
    limit, sound = time.monotonic() + seconds, 0
    while time.monotonic() < limit and sound < 3:
        await asyncio.sleep(0.7)
        all_ = [await asyncio.to_thread(n.status) for n in nodes]
        is_drained = not is_writing and all(
            s
            and not s["catching_up"]
            and (s["in_step"] or s["role"] == "relay")
            and not any(
                p["owed_bytes"]["key"] + p["owed_bytes"]["mission_critical"]
                for p in s["peers"]
                if p["role"] != "relay"
            )
            for s in all_
        )
        sound = sound + 1 if is_drained else 0
    note(
        "drained"
        if sound
        else f"not drained: {[(s.get('in_step'), s.get('catching_up'), [p['owed_bytes'] for p in s.get('peers', [])], s.get('problems')) for s in all_]}"
    )
    return sound


async def main():
    global loading, paused
    for node in nodes:
        node.state, node.mirrors, node.got, node.shown, node.disks, node.moved, node.backup = (
            "down",
            {},
            {},
            {},
            0,
            0,
            None,
        )
    await drain(10)
    tasks = [asyncio.ensure_future(writer()), *(asyncio.ensure_future(reader(n)) for n in users)]
    tasks += [
        asyncio.ensure_future(mirrors(n, name))
        for n in users
        for name in R.sample(["open", "token", "now", "want"], 2)
    ]
    for step in range(22):
        await asyncio.sleep(R.expovariate(1.3))
        node, act = (
            R.choice(nodes),
            R.choice(["links", "links", "kill", "kill", "down", "pause", "up", "up", "backup"]),
        )
        if DISK and step == 12:
            paused = True
            if await drain(40):
                node.kill()
                node.disks += 1
                act = "restore" if node.backup else "wipe"
                node.restore(node.backup, R) if node.backup else node.wipe()
                node.launch()
            paused = False
        if act == "links":
            order = R.sample(nodes, SIZE)
            R.choice(
                [
                    radio.line,
                    lambda *o, percent: radio.groups(o[1:], percent=percent),
                    lambda *o, percent: radio.groups(o, percent=percent),
                ]
            )(*order, percent=(percent := R.choice([100, 100, 80])))
            act = f"links {[int(n) for n in order]} {percent}"
        elif act in ("kill", "down", "backup") and node.state != "down":
            node.kill()
            node.state, node.backup = "down", node.back_up() if act == "backup" else node.backup
            wake(node) if act != "down" else None
        elif act == "pause" and node.state == "up" and not is_writing:
            node.process.send_signal(signal.SIGSTOP)
            node.state = "paused"
        elif act == "up":
            list(map(wake, nodes))
        note(node.name, act)
    loading = False
    is_drained = await drain(90)
    while time.monotonic() < max(n.moved for n in users) + 3:
        await asyncio.sleep(0.5)
    is_full = any("full" in p for n in nodes for p in n.status().get("problems", []))
    if not is_drained and not is_full:
        no("never-drains", history[-1])
    views = []
    for node in users if is_drained else ():
        async with rille.AsyncClient(node.dir) as client:
            scan = client.scan("cell")
            views.append(view := {r.key: int(r.payload) async for r in scan})
        for key in set(may_be) | set(view):
            counts["final keys"] += 1
            if view.get(key) not in may_be[key] and not (DISK and key in scan.conflicts):
                no("last-write-loses", f"{node.name} {key}: w{view.get(key)}, not {may_be[key]}")
            if view.get(key) != views[0].get(key):
                no("disagree", f"{node.name} {key}")
        for name, mirror in node.mirrors.items():
            for key in set(view) | set(mirror):
                best = max(((v, o, w) for o, (v, w) in mirror.get(key, {}).items()), default=[None])[-1]
                if best != view.get(key) and (name != "want" or key.startswith("0/0")):
                    no(f"mirror/{name}", f"{node.name} {key}: w{best}, its node w{view.get(key)}")
        for origin, batches in logs.items() if "token" in node.got else ():
            got = node.got["token"][origin]
            numbers, begun = [n for n in got if n is not None], {n // 10000 for n in got if n is not None}
            due = [
                number * 10000 + i
                for number, size, result in batches
                if result == "saved" or number in begun
                for i in range(size)
            ]
            if (
                sorted(set(numbers)) != sorted(numbers)
                or not DISK
                and numbers != sorted(numbers)
                or sorted(numbers) != due
                and not (None in got and (BUDGET or ROLES.get(node.place) == "observer"))
            ):
                no(
                    "stream",
                    f"{node.name} has {len(numbers)} of {origin}'s {len(due)}, with {got.count(None)} gaps",
                )
    for node in nodes:
        if node.process.poll() is not None:
            no("crash", node.name)
    for task in tasks:
        if task.done() and task.exception():
            no("harness", repr(task.exception()))
    lines = [
        f"seed {SEED}: {SIZE} nodes, {KEYS} keys, disk={DISK} {BUDGET} {ROLES if SIZE > 3 else ''} drained={bool(is_drained)} {dict(counts)}"
    ]
    lines += [f"  {rule} x{len(texts)}: {min(texts)} ... {max(texts)}" for rule, texts in found.items()]
    lab.leave(bool(found), "\n".join(lines + [f"| {line}" for line in history if found or not is_drained]))


asyncio.run(main())
