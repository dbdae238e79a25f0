#!/usr/bin/env python3
"""Plays one team of real nodes under load and faults, and records all that its clients send and get.

usage: team-load.py SEED FAULTS RECORD.jsonl [SECONDS]
FAULTS is a list with commas. Kills, clean stops, pauses and cut links always happen. Further ones:
  reboot  power cuts (another boot ID)      disk   wipes and restores, the whole team meeting in between
  roles   members, observers, relays, and changes of role      team   nodes are added and retired
  budget  a disk budget of 4 MiB, so that records are pruned   quick  faults three times as often
  sparse  few writes, in bursts, and faults go on after the last one      none   nothing further
  hot     n0 writes one type 70 times a second, and the others little     delay  frames take up to 0.4 s
  absent  one node stays away at the end, and the others must still agree
  power   power cuts that drop unsynced data (each node on an ext4 image; needs OWN_DISKS=1). n0 is a lander and never loses power
  shift   the mesh is up 40% of the time, and each node but n0 is off for 2 of every 9 units
  clocks  each power cut leaves the wall clock wrong (needs libfaketime)
  light   a fifth of the load, most of it long-lived time-sensitive records, for many short runs
  once    one disk fault in the whole run      revise   `rille team apply` adds types, and changes `to`, `keep`, urgencies and budgets
  earth   the last node is an observer in a type's `to`, and n0 is its custodian
  values  most writes are values, deletions and deletions of prefixes      tasks   five times as many calls about tasks
  alerts  most writes are long-lived time-sensitive records                rush    disk faults come without a meeting in between
  ambush  nodes are stopped just after an answer, and again and again while they start; they often wake alone
  damage  some disk faults are spoiled blocks or cut files, and stopped nodes get `chown -R`
  backlog values of `cell` are large, and more than the air carries, so that wanted ones come early
  heavy   with `budget`: large records on 16 Mbit/s, which fill the budget within seconds
  image   with `power`: the first disk fault is an image of the disk, which is put back unannounced
  probe   at the end the team meets. One node then confirms a record of each kind, and restarts, and their writer loses its disk
  eio     syncs, writes, renames and removals fail or crawl for a while      reads   with `eio`: reads fail too
  nospace another program fills a node's file system for a while (needs OWN_DISKS=1)
  more    the programs of more-load.py run too: given-up calls, large batches, shared cursors, `hops`
  pair    a team of two      few   only n0 votes, or n0 and n1      aimed   four more types have a `to`
  thin    a node's device fails writes to new blocks for a while, as a thin volume does (needs OWN_DISKS=1)
  upgrade the team begins on $RILLE_08, and all its nodes change to $RILLE in mid-run
  slow    each fsync takes about $SLOW_MS milliseconds
  mute    n1 writes no records of its own, like a lander that only listens
  rolling with `upgrade`: nodes change over one at a time, so that the team has two halves for a while
  ops     the programs of ops-load.py run too: write streams, files under shared names, status      keys   with `ops`: the key is changed, node by node
Judge the record with record-checker.py.
"""

import asyncio
import base64
import hashlib
import json
import os
import random
import runpy
import shutil
import signal
import subprocess
import sys
import time
import zlib
from itertools import count
from pathlib import Path

import stress_lab as lab

SEED, FAULTS, OUT = int(sys.argv[1]), set(sys.argv[2].split(",")), open(sys.argv[3], "w")
SECONDS = float(sys.argv[4]) if len(sys.argv) > 4 else 60
SECONDS *= 2 if {"light", "budget"} <= FAULTS else 1
FAULTS |= {"budget"} if "heavy" in FAULTS else set()
R = random.Random(SEED)
TS = "time-sensitive"
TYPES = {
    "pose": ("latest", TS, {"expiry": "2s"}),
    "state": ("latest", TS, {"expiry": "3600s"}),
    "warn": ("all", TS, {"expiry": "8s", "priority": 1}),
    "mid": ("all", TS, {"expiry": "15s"}),
    "alert": ("all", TS, {"expiry": "3600s"}),
    "finding": ("all", "mission-critical", {}),
    "scan": ("all", "key", {}),
    "report": ("all", "mission-critical", {"to": ["n0", "n1"]}),
    "tile": ("latest", "key", {"priority": 1}),
    "plan": ("latest", "mission-critical", {}),
    "diag": ("none", "key", {}),
    "area": ("latest", "mission-critical", {}),
    "cell": ("latest", "key", {}),
    "trail": ("all", "mission-critical", {"keep": "4s"}),
    "vault": ("all", "key", {"keep": "always"}),
    "note": ("all", "key", {"to": ["n0", "n1"]}),
    "science": ("all", "key", {}),
    "command": ("all", TS, {"expiry": "60s", "priority": 1}),
    "file": ("all", "key", {"files": True}),
}
MORE = runpy.run_path(str(Path(__file__).with_name("more-checker.py")))["TYPES"] if "more" in FAULTS else {}
OPS = runpy.run_path(str(Path(__file__).with_name("ops-checker.py")))["TYPES"] if "ops" in FAULTS else {}
DATA = [name for name in TYPES if name not in ("command", "file")]
LATEST = [name for name in DATA if TYPES[name][0] == "latest"]
LIGHT = 5 if "light" in FAULTS else 1
SIZE = R.choice(
    [3, 3, 3, 4] if "hot" in FAULTS else [3, 3, 4, 4, 5] if LIGHT > 1 else [3, 3, 4, 4, 5, 5, 6, 8]
)
SIZE = 2 if "pair" in FAULTS else SIZE
ROLES = (
    {i: R.choice(["voter", "member", "observer", "relay"]) for i in range(3, SIZE)}
    if "roles" in FAULTS
    else {}
)
if "few" in FAULTS:
    ROLES = {
        i: "member" if ROLES.get(i, "voter") == "voter" else ROLES[i]
        for i in range(R.choice([1, 2, 2]), SIZE)
    }
AIMED = (
    {"area": ["n0", "n1"], "cell": ["n1", "n2"], "state": ["n0", "n1"], "alert": ["n0", "n2"]}
    if "aimed" in FAULTS and SIZE > 2
    else {}
)
for name, to in AIMED.items():
    TYPES[name][2]["to"] = to
EARTH = f"n{SIZE - 1}" if "earth" in FAULTS and SIZE > 3 else None
if EARTH:
    ROLES[SIZE - 1], TYPES["science"][2]["to"] = "observer", ["n0", EARTH]
EXTRA = {
    "extra1": ("all", "mission-critical", {}),
    "extra2": ("latest", "key", {}),
    "extra3": ("all", TS, {"expiry": "3600s"}),
}
PREFIXED, added, receipts_of = ("area", "cell"), [], {}
HOT = random.choice(["alert", "alert", "alert", "mid", "state", "state", "plan"])
BROADCAST, MTU = R.random() < 0.65, R.choice([1500, 1500, 400])
NEW_PROGRAM = lab.RILLE
if "upgrade" in FAULTS:
    lab.RILLE = os.environ["RILLE_08"]
radio, nodes = lab.team(
    SIZE,
    [lab.kind(n, p, u, **m) for n, (p, u, m) in (TYPES | MORE | OPS).items()],
    broadcast=BROADCAST,
    roles=ROLES,
    mtu=MTU,
    rate=16_000_000
    if "heavy" in FAULTS
    else 4_000_000
    if "budget" in FAULTS or not BROADCAST and SIZE > 4
    else 1_000_000,
    top='disk_budget = "4 MiB"' if "budget" in FAULTS else "",
    more={0: 'keep = { science = "delivered" }\n'} if EARTH else {},
    thin="thin" in FAULTS,
)

if FAULTS & {"eio", "slow"}:
    subprocess.run(
        [
            "cc",
            "-shared",
            "-fPIC",
            "-w",
            Path(__file__).with_name("faulty.c"),
            "-o",
            lab.FOLDER / "faulty.so",
            "-ldl",
        ],
        check=True,
    )
Judge = runpy.run_path(str(Path(__file__).with_name("record-checker.py")))["Judge"]
import rille  # After the radio's fork.
from rille import rille_pb2 as proto

now = lambda: time.clock_gettime(time.CLOCK_BOOTTIME)
numbers, tasks, pending, loading, quiet, last_event = count(1), set(), {}, True, False, 0.0
lines, ENDINGS = (
    [],
    ("shown-team", "settled", "idle", "status", "final", "claims", "final-error", "log", "end"),
)
ambush, is_rolling = {}, False
began, stamps = now(), count(1)


def note(e, node=None, **fields):
    if ambush and (victim := ambush["test"](e, node, fields)) and victim.state == "up" and not victim.gone:
        victim.strike(ambush["how"] == "reboot" and (victim.place or "power" not in FAULTS))
        ambush.pop("done").set_result(victim)
        ambush.clear()
    lines.append(
        (
            e in ENDINGS or fields.get("final") or fields.get("s", "").endswith("replay"),
            json.dumps(
                {"e": e, "t": round(now(), 4), "n": node and node.name, **fields}, separators=(",", ":")
            ),
        )
    )


def spawn(work, node=None):
    async def guarded():
        try:
            await work
        except Exception as error:
            note("harness", node, why=f"{work.__name__}: {error!r}")

    task = asyncio.ensure_future(guarded())
    for group in (tasks, *([node.tasks] if node else [])):
        group.add(task)
        task.add_done_callback(group.discard)
    return task


def uneven(many):
    return min(int(random.paretovariate(0.6)) - 1, random.randrange(many * 4)) % many


def told(r):
    return {
        "k": r.id.kind,
        "o": r.id.origin,
        "b": r.id.boot,
        "q": r.id.seq,
        "key": r.key,
        "v": r.version,
        "w": int(r.payload[:8]) if r.payload[:8].isdigit() else -1,
        "crc": zlib.crc32(r.payload),
        **({"exp": round(r.expires, 3)} if r.expires else {}),
        **({"marks": "B" * r.follows_break + "L" * r.is_late} if r.follows_break or r.is_late else {}),
    }


def place_key():
    if "backlog" in FAULTS and random.random() < 0.5:
        return f"{random.randrange(3)}/{random.randrange(3)}/{random.randrange(6)}"
    return f"{uneven(3)}/{uneven(3)}/{uneven(6)}"


def key_of(kind):
    return place_key() if kind in PREFIXED else f"k{uneven(60)}"


def event(x):
    if isinstance(x, rille.Record):
        return told(x)
    place = {"k": x.place.kind, "o": x.place.origin, "b": x.place.boot, "q": x.place.seq}
    return (
        {**place, "key": x.key, "v": x.version, "del": 1, **({"prefix": 1} if x.is_prefix else {})}
        if isinstance(x, rille.Deletion)
        else {**place, "gap": 1}
    )


def failure(error):
    return {"err": type(error).__name__, "msg": str(error)[:200]}


def payload(node, kind, key, number):
    if (
        "heavy" in FAULTS
        and kind in ("scan", "science", "trail", "note", "finding", "report", "extra1")
        and random.random() < 0.5
    ):
        return b"%08d" % number + random.randbytes(random.choice([3000, 20000, 60000, 150000]))
    if kind in (
        "tile",
        "scan",
        "cell",
        "science",
        "trail",
    ):  # Small changes of an earlier one, so that they travel as deltas.
        big = (
            40000
            if "budget" in FAULTS and kind in ("scan", "science")
            else 6000
            if kind in ("tile", "scan")
            else 2000
        )
        if kind == "cell" and "backlog" in FAULTS:
            return b"%08d" % number + random.randbytes(random.choice([200, 8000, 20000, 40000]))
        old = node.bases.get((kind, key))
        if old is None or random.random() < (0.7 if big > 6000 else 0.2):
            old = node.bases[kind, key] = bytearray(random.randbytes(random.choice([100, 1500, big])))
        at = random.randrange(len(old) - 8)
        old[at : at + 8] = random.randbytes(8)
        return b"%08d" % number + old
    return b"%08d" % number + random.choice(
        [
            b"x" * 40,
            b"x" * 36 + random.randbytes(4),
            random.randbytes(random.choice([10, 10, 60, 60, 200, 1800])),
        ]
    )


async def wait(node, client, receipt, number, again=False):
    others = [
        n.name
        for n in nodes
        if n is not node and not n.gone and n.role != "relay" and (receipt.id.kind != "report" or n.place < 2)
    ]
    others = [
        n
        for n in others
        if (receipt.id.kind != "note" or n == "n0")
        and (receipt.id.kind != "science" or not EARTH or n in ("n0", EARTH))
    ]
    others = [n for n in others if n in AIMED.get(receipt.id.kind, [n])]
    target = random.choice([None, random.choice(others)]) if others else None
    call = pending[(ident := next(numbers))] = {
        "what": "wait",
        "node": node.name,
        "w": number,
        "to": target,
        "t0": now(),
        "again": again,
    }
    while True:
        try:
            answer = (await client.confirm(receipt, target)).name
        except (rille.NodeDown, rille.CatchingUp):
            await asyncio.sleep(1)
            continue
        except rille.Error as error:
            answer = f"{type(error).__name__}: {error}"
        break
    del pending[ident]
    note("wait", node, w=number, to=target, t0=call["t0"], r=answer, again=again)


async def rewaiter(node):
    """Waits again for old records."""
    while True:
        await asyncio.sleep(random.expovariate(3))
        if (old := receipts_of.get(node.name)) and len(pending) < 600 and now() < healed + 5:
            spawn(wait(node, node.client, *random.choice(old), again=True), node)


async def writer(node):
    """One call at a time, so that each stream's order is known."""
    client, weights = node.client, [3, 3, 2, 2, 4, 3, 6 if "budget" in FAULTS else 1, 1, 2, 3, 0.5]
    rate = 48 / SIZE / LIGHT**0.5
    if LIGHT > 1:
        weights = [0.5, 4, 0.5, 1, 8, 2, 6 if "budget" in FAULTS else 0.5, 0.5, 1, 3, 0.1]
    weights = weights + [3, 2, 2, 0.7, 1.5, 2 if EARTH else 0.3]
    for fault, kinds in (
        ("values", ("area", "cell", "plan", "state")),
        ("alerts", ("alert", "state", "mid")),
        ("backlog", ("cell",)),
    ):
        weights = [w * (6 if fault in FAULTS and k in kinds else 1) for k, w in zip(DATA, weights)]
    if "hot" in FAULTS:
        rate, weights = 35 if node.place == 0 else 3, [1 if kind == HOT else 0.01 for kind in DATA]
    while loading:
        await asyncio.sleep(random.expovariate(rate / (12 if quiet else 1)))
        if "sparse" in FAULTS and random.random() < (0.02 if "hot" in FAULTS else 0.2):
            await asyncio.sleep(random.expovariate(1 / 5))
        if not loading:
            return
        t0, is_deletion = now(), random.random() < (0.2 if "values" in FAULTS else 0.1)
        if is_deletion:
            kind = random.choice(
                ["tile", "plan", "area", "area", "cell"] + ["cell"] * 2 * ("backlog" in FAULTS)
            )
            items = [{"k": kind, "key": key_of(kind), "w": next(numbers), "del": 1}]
            if kind in PREFIXED and random.random() < 0.5:
                items[0].update(
                    prefix=1,
                    key=items[0]["key"][
                        : random.choice(
                            [0, 1, 2, 2, 4, 4, 4, 4, 5, 5]
                            if "backlog" not in FAULTS
                            else [2, 4, 4, 5, 5, 5, 5]
                        )
                    ],
                )
        else:
            kinds = random.choices(DATA, weights, k=random.choice([1, 1, 1, 1, 1, 2, 3, 8]))
            kinds = (
                random.choices(added, k=random.choice([1, 2])) if added and random.random() < 0.15 else kinds
            )
            items = [
                {
                    "k": k,
                    "key": place_key()
                    if k in PREFIXED
                    else random.choice([f"k{uneven(60)}"] * 3 + [f"{node.name}/{uneven(20)}"]),
                    "w": next(numbers),
                }
                for k in kinds
            ]
            batch = [(i["k"], i["key"], payload(node, i["k"], i["key"], i["w"])) for i in items]
            for item, record in zip(items, batch):
                item["crc"] = zlib.crc32(record[2])
        note("write-call", node, items=items)
        try:
            receipts = (
                [
                    await (client.delete_prefix if "prefix" in items[0] else client.delete)(
                        items[0]["k"], items[0]["key"]
                    )
                ]
                if is_deletion
                else await client.write_batch(batch)
            )
        except rille.Error as error:
            note("write", node, t0=t0, items=items, **failure(error))
            await asyncio.sleep(0.3)
            continue
        for item, receipt in zip(items, receipts):
            item.update(b=receipt.id.boot, q=receipt.id.seq, v=receipt.version)
            if item["k"] not in ("diag", "pose", "warn"):
                receipts_of.setdefault(node.name, []).append((receipt, item["w"]))
            if item["k"] != "diag" and random.random() < node.waits and len(pending) < 600:
                spawn(wait(node, client, receipt, item["w"]), node)
        note("write", node, t0=t0, items=items)
        if not node.keeps_floors:
            for kind in LATEST:
                client.forget_floors(kind)


async def reader(node):
    clients = {
        "floors": rille.AsyncClient(node.dir, patience=1),
        "bare": rille.AsyncClient(node.dir, patience=1),
    }
    while loading:
        await asyncio.sleep(random.expovariate(60 / SIZE / LIGHT**0.5))
        who, kind, key, t0 = (
            random.choice(["floors", "bare", "bare"]),
            random.choice(LATEST + list(PREFIXED)),
            None,
            now(),
        )
        key = key_of(kind)
        client, how = clients[who], random.choice(["get"] * 6 + ["each"] * 3 + ["scan"] * 2)
        if who == "bare":
            client.forget_floors(kind)
        try:
            if how == "scan":
                scan = client.scan(kind)
                got = [r async for r in scan]
                in_step, answer = scan.in_step, scan
            elif how == "each":
                got, in_step = answer = await client.get_each_origin(kind, key)
            else:
                value, in_step = answer = await client.get(kind, key)
                got = [value] if value else []
            note(
                "read",
                node,
                t0=t0,
                who=who,
                how=how,
                k=kind,
                key=key,
                got=[told(r) for r in got],
                in_step=in_step,
                level=dict(answer.level_with),
                conflicts={k: event(c) for k, c in answer.conflicts.items()},
            )
        except rille.Error as error:
            note("read", node, t0=t0, who=who, how=how, k=kind, key=key, **failure(error))


async def subscriber(home, style):
    """open: never closed. token: closed and resumed. roam: the same on any node. cursor: a named one. now: from the present."""
    name, token, kinds = f"{home.name if home else next(numbers)}-{style}", None, list(DATA)
    if style == "now":
        await asyncio.sleep(random.uniform(0, SECONDS))
    while True:
        node = home or random.choice([n for n in nodes if not n.gone and n.role != "relay"])
        async with rille.AsyncClient(node.dir, patience=1) as client:
            try:
                t0 = now()
                start = (
                    {"cursor": "c"}
                    if style == "cursor"
                    else {"now": True}
                    if style == "now" and not token
                    else {"token": token}
                )
                if (
                    style in ("token", "cursor", "roam") and added
                ):  # The token is taken to a wider subscription.
                    known = {t.name for t in (await client.status()).types}
                    kinds += [k for k in added if k in known and k not in kinds]
                stream = await client.subscribe(kinds, **start)
                note("open", node, s=name, style=style, t0=t0, extra=kinds[len(DATA) :])
                token, ack_at = stream.token(), now() + 1
                limit = now() + (1e6 if style in ("open", "now") else random.expovariate(1 / 3))
                while now() < limit:
                    try:
                        if (x := stream.next_received()) is None:
                            x = await stream.next(min(limit - now(), 1000) + 0.001)
                        note("ev", node, s=name, **event(x))
                        globals()["last_event"] = now() if style in ("open", "token") else last_event
                    except TimeoutError:
                        pass
                    finally:
                        if now() >= limit or sys.exc_info()[0]:
                            token = stream.token()
                    if style == "cursor" and (now() > ack_at or not loading and now() >= limit):
                        note("ack-call", node, s=name)
                        await client.acknowledge("c", stream.token())
                        note("ack", node, s=name)
                        ack_at = now() + random.random() * 2
                token = stream.token()
            except rille.Error as error:
                note("sub-error", node, s=name, **failure(error))
                await asyncio.sleep(0.5)
        if loading and random.random() < 0.3:
            await asyncio.sleep(min(random.expovariate(1 / 4), 10))


async def poller(node):
    """Replays from a stored token again and again, through the client that also writes."""
    name, token = f"{node.name}-poll", None
    while True:
        try:
            t0, stream = now(), None
            async with await node.client.subscribe(DATA, token=token, follow=False) as stream:  # noqa: F811
                note("open", node, s=name, style="poll", t0=t0)
                async for x in stream:
                    note("ev", node, s=name, **event(x))
                    if loading and random.random() < 0.02:
                        await asyncio.sleep(0.1)
        except rille.Error as error:
            note("sub-error", node, s=name, **failure(error))
        token = stream.token() if stream else token
        await asyncio.sleep(random.expovariate(1) if loading else 1)


JOINED = ["area", "cell", "plan", "finding", "alert", "state"]


async def replayed(node, token=None):
    async with rille.AsyncClient(node.dir, patience=1) as client:
        events = [x async for x in await client.subscribe(JOINED, token=token, follow=False)]
    return [int(x.payload[:8]) for x in events if isinstance(x, rille.Record)], [
        [x.place.kind, x.place.origin] for x in events if type(x) is rille.Gap
    ]


async def joiner(node):
    """Takes a token of the present, and then replays the past. The end shows whether the two leave anything out."""
    while loading:
        process, limit = node.process, now() + random.expovariate(1 / 3)
        while node.process is process and now() < limit:
            await asyncio.sleep(0.05)
        await asyncio.sleep(random.expovariate(1 / 0.4))
        try:
            async with rille.AsyncClient(node.dir, patience=1) as client:
                t0, stream = now(), await client.subscribe(JOINED, now=True)
                t1, token = now(), stream.token()
            past, past_gaps = await asyncio.wait_for(replayed(node), 3)
            node.joins.append(
                {"t0": t0, "t1": t1, "t2": now(), "token": token, "past": past, "past_gaps": past_gaps}
            )
        except (rille.Error, TimeoutError):
            pass


async def wanter(node):
    client = rille.AsyncClient(node.dir, patience=1)
    while True:
        keys = sorted({f"k{uneven(60)}" for _ in range(6)})
        try:
            async with await client.want("tile", keys) as want:
                note("want", node, keys=keys)
                limit = now() + random.expovariate(1 / 15)
                while now() < limit or not loading:
                    try:
                        note("wanted", node, **event(await want.next(2)))
                    except TimeoutError:
                        pass
        except rille.Error:
            await asyncio.sleep(1)


async def cell_wanter(node):
    while True:
        keys, prefix, name = (
            sorted({place_key() for _ in range(4)}),
            [place_key()[: random.choice([2, 4])]] * (random.random() < 0.6),
            next(numbers),
        )
        try:
            async with (
                rille.AsyncClient(node.dir, patience=1) as client,
                await client.want("cell", keys, prefix=prefix) as want,
            ):
                note("cell-want", node, keys=keys, prefixes=prefix, name=name)
                limit = now() + random.expovariate(1 / 4)
                while now() < limit or not loading:
                    try:
                        note("cell-wanted", node, name=name, **event(await want.next(1)))
                    except TimeoutError:
                        pass
        except rille.Error:
            await asyncio.sleep(1)


async def ask(node, op, task, client=None, **terms):
    call = pending[(ident := next(numbers))] = {"what": op, "node": node.name, "task": task, "t0": now()}
    result, client = {"r": "Cancelled"}, client or node.client
    try:
        if op in ("my_tasks", "held"):
            tasks_ = await getattr(client, op)(**terms)
            result = {
                "r": "Tasks",
                "tasks": {t.name: t.fence for t in tasks_},
                "unconfirmed": [t.name for t in tasks_ if t.state == "unconfirmed"],
            }
        else:
            outcome = await getattr(client, op)(task, **terms)
            result = {"r": type(outcome).__name__, "out": vars(outcome)}
    except (rille.Error, TimeoutError) as error:
        result = {"r": "Error", **failure(error)}
    finally:
        del pending[ident]
        note(
            "held" if op == "held" else "task",
            node,
            op=op,
            task=task,
            terms=terms,
            t0=call["t0"],
            calm=not loading,
            **result,
        )
    return result


async def claimer(node):
    """One call at a time. Tasks are named by days, and old days are closed."""
    fences, mine = {}, []
    while loading:
        await asyncio.sleep(random.expovariate((30 if "tasks" in FAULTS else 6) / SIZE))
        day = int((now() - began) / 6) - (random.random() < 0.25)
        name = lambda: f"d{max(day, 0)}/t{uneven(5)}"
        task, timeout = name(), random.choice([0.02, 0.05, 1, 3, 3, 10])
        op = random.choices(
            ["claim", "within", "claim_any", "release", "complete", "revoke", "my_tasks", "close_tasks"],
            [3, 4, 3, 4, 0.4, 1, 1.5, 1],
        )[0]
        terms = {}
        if op == "revoke":
            terms = {
                "fence": max(fences.get(task, 0), 1) + random.choice([0, 0, 0, 1]),
                "reopen": random.random() < 0.7,
            }
        elif op in ("within", "claim_any"):
            terms = {"within": random.choice([0.005, 0.02, 0.04, 0.08, 0.2, 1, 3])}
            op, task = (
                ("claim", task) if op == "within" else (op, list(dict.fromkeys(name() for _ in range(3))))
            )
        elif op in ("release", "complete"):
            task, terms = (
                random.choice(mine or [task]) if random.random() < 0.8 else task,
                {"wait": random.random() < 0.5},
            )
        elif op == "close_tasks":
            task = f"d{max(day - (random.random() < 0.9), 0)}/" if day > 0 else "x/"
            try:  # As an operator would, who wants the day closed.
                stuck = [
                    t
                    for t in await node.client.claims()
                    if t.name.startswith(task) and t.state in ("held", "unconfirmed")
                ]
            except rille.Error:
                stuck = []
            for it in stuck * (random.random() < 0.8):
                await ask(node, "revoke", it.name, timeout=1, fence=it.fence, reopen=False)
        result = await ask(node, op, None if op == "my_tasks" else task, timeout=timeout, **terms)
        task = result.get("out", {}).get("task", task)
        if result["r"] in ("Granted", "Picked"):
            fences[task] = result["out"]["fence"]
            mine = mine[-3:] + [task]
        elif result["r"] == "Tasks":
            mine = list(result["tasks"])
        elif result["r"] in ("Done", "Saved") and task in mine:
            mine.remove(task)


async def holder(node):
    client = rille.AsyncClient(node.dir, patience=1)
    while True:
        await ask(node, "held", None, client)
        await asyncio.sleep(random.expovariate(6 if loading else 1))


async def command(node, to, timeout):
    number, t0 = next(numbers), now()
    note("call", node, w=number, to=to, timeout=timeout)
    try:
        result = {"reply": (await node.client.call("command", to, b"%d" % number, timeout=timeout)).decode()}
    except rille.Error as error:
        result = failure(error)
    note("called", node, w=number, to=to, t0=t0, timeout=timeout, calm=not loading and t0 > healed, **result)


async def caller(node):
    while loading:
        if node.state == "up" or random.random() < 0.3:
            to = random.choice([n.name for n in nodes if n is not node])
            for _ in range(random.choice([1, 1, 1, 1, 2, 5])):
                spawn(command(node, to, random.choice([1, 5, 20, 55])), node)
        await asyncio.sleep(0.2 + random.expovariate(2 / SIZE))


async def server(node):
    client = rille.AsyncClient(node.dir, patience=5)
    while True:
        try:
            async for request in await client.serve("command"):
                note("served", node, w=int(request.payload), caller=request.caller)
                try:
                    await request.reply(request.payload + b" by " + node.name.encode())
                    note("replied", node, w=int(request.payload))
                except rille.Error:
                    pass
        except rille.Error:
            await asyncio.sleep(1)


async def transfers(node, final=False):
    t0, listed = now(), [x for x in await node.client.transfers() if x.kind == "file"]
    state = lambda x: proto.Transfer.State.Name(x.state)[6:]
    note(
        "transfers",
        node,
        t0=t0,
        final=final,
        files=[
            [x.name, str(x.id), x.origin, state(x), {r.node: state(r) for r in x.recipients}] for x in listed
        ],
    )
    for x in listed:
        if state(x) == "WHOLE" and x.id not in node.taken:
            await node.client.receive_file("file", x.name, id=x.id, into=node.inbox, timeout=5)
            note(
                "file-got",
                node,
                name=x.name,
                sha=hashlib.sha256((node.inbox / x.name).read_bytes()).hexdigest(),
            )
            (node.inbox / x.name).unlink()
            node.taken.add(x.id)
            if random.random() < 0.5:
                await node.client.remove_file("file", x.name, id=x.id)
                note("file-removed", node, name=x.name)
    return [x for x in listed if state(x) in ("SENDING", "RECEIVING")]


async def filer(node):
    while True:
        await asyncio.sleep(random.uniform(1, 3))
        try:
            if loading and not quiet and random.random() < 0.8 / SIZE:
                path, data = (
                    lab.FOLDER / "files" / f"f{next(numbers)}",
                    random.randbytes(random.choice([0, 100, 5000, 30000] + [90000, 200000] * (LIGHT == 1))),
                )
                path.write_bytes(data)
                note("file-call", node, name=path.name, sha=hashlib.sha256(data).hexdigest(), size=len(data))
                await node.client.send_file("file", path, carry=random.random() < 0.3)
                note("file-sent", node, name=path.name)
            node.open_files = await transfers(node)
        except (rille.Error, TimeoutError):
            node.open_files = []


def is_muted(node, work):
    return (
        "mute" in FAULTS
        and node.place == 1
        and work.__name__ in ("writer", "hasty", "batcher", "streamer", "dropper")
    )


def enlist(node, role):
    node.role, node.gone, node.state, node.tasks, node.bases, node.backups, node.taken, node.open_files = (
        role,
        False,
        "down",
        set(),
        {},
        [],
        set(),
        [],
    )
    node.inbox, node.client = lab.FOLDER / "files" / node.name, rille.AsyncClient(node.dir, patience=3)
    node.waits, node.keeps_floors = R.choice([0, 0.1, 0.3] + [1] * (LIGHT > 1)), R.random() < 0.4
    node.inbox.mkdir()
    note("member", node, role=role)
    start(node)
    node.joins = []
    for work in (
        writer,
        cell_wanter,
        joiner,
        reader,
        holder,
        rewaiter,
        claimer,
        caller,
        server,
        filer,
        wanter,
    ) + (poller,) * (SIZE < 6 or node.place < 2):
        is_muted(node, work) or spawn(work(node), node)
    for style in (
        ("open", "token", "cursor", "now") if SIZE < 6 else ("token", R.choice(["open", "cursor", "now"]))
    ):
        spawn(subscriber(node, style), node)
    for work in more["PROGRAMS"] if MORE and node.place < 4 else ():
        is_muted(node, work) or spawn(work(node), node)
    for work in OPS_PROGRAMS if OPS and node.place < 5 else ():
        is_muted(node, work) or spawn(work(node), node)


def relieve(node):
    """Ends the failing calls, and gives the room back."""
    if vars(node).pop("ailing", None):
        (lab.FOLDER / f"{node.name}.rule").unlink(missing_ok=True)
        if hasattr(node, "pool"):
            node.starve(False)
            if not node.is_writable():  # ext4 has given up, so the robot is switched off and on.
                node.cut_power()
                note("stop", node, how="reboot")
                was_up, node.state = node.state != "down", "down"
                was_up and start(node)
        elif hasattr(node, "disk"):
            (node.disk / "filler").unlink(missing_ok=True)
            node.sync()
        note("relief", node)
        revive(node)


def revive(node):
    """A node may fail to start or to stop on an ailing disk. It is started again, as by systemd."""
    if node.state == "up" and node.process.poll() == 1:
        note("stop", node, how="refused")
        node.state = "down"
        start(node)


async def ail(node, how):
    calls = R.choice(
        ["sync", "sync", "write", "sync,write,truncate,rename,unlink", "rename,unlink,truncate"]
        + ["read"] * 5 * ("reads" in FAULTS)
    )
    rule = R.choice(
        [f"{calls} {R.choice([10, 50, 300, 1000])} {R.choice([5, 5, 28])} {R.choice([0, 100])}"] * 2
        + [f"sync 1000 0 {R.choice([60, 300, 1000])}"]
    )
    node.ailing = mine = object()
    note("ail", node, how=how, rule=rule)
    if how == "eio":
        (lab.FOLDER / f"{node.name}.rule").write_text(rule)
    elif how == "thin":
        node.starve(True)
    else:
        node.fill(R.choice([0, 0, 100_000, 2_000_000, 20_000_000]))
    limit = now() + R.expovariate(1 / (6 if how == "nospace" else 2))
    while now() < limit and getattr(node, "ailing", None) is mine:
        await asyncio.sleep(0.1)
    while getattr(node, "stopping", False):
        await asyncio.sleep(0.05)
    if getattr(node, "ailing", None) is mine:
        relieve(node)


def start(node):
    if node.state == "up" and FAULTS & {"eio", "nospace", "thin"}:
        revive(node)
    if node.state == "paused":
        note("resume", node)
        node.process.send_signal(signal.SIGCONT)
    elif node.state == "down":
        if "clocks" in FAULTS and node.boot_id != getattr(
            node, "skewed_in", 0
        ):  # A robot without a battery for its clock.
            node.skew, node.skewed_in = R.choice([0, 0, 3, -3, 600, -600, -86400 * 400]), node.boot_id
        if is_rolling and lab.RILLE != NEW_PROGRAM and not hasattr(node, "program") and R.random() < 0.6:
            node.program = NEW_PROGRAM
            note("upgrade-one", node)
        note("start", node, skew=node.skew)
        node.launch()
    node.state = "up"


async def run(*words):
    program = next(
        (n.program for n in nodes if n.dir in words and hasattr(n, "program")),
        NEW_PROGRAM if is_rolling and words[0] == "export" else lab.RILLE,
    )
    program = (
        lab.RILLE
        if words[0] == "export" and any(n.dir in words and not hasattr(n, "program") for n in nodes)
        else program
    )
    return await asyncio.to_thread(subprocess.run, [program, *map(str, words)], capture_output=True)


async def stop(node, how, is_last=False):
    if node.state == "down":
        return
    if node.process.poll() not in (
        (None, 1) if FAULTS & {"eio", "nospace", "thin"} else (None,)
    ) and not vars(node).pop("struck", False):
        note("crash", node, status=node.process.returncode)
    vars(node).pop("struck", None)
    how = (
        "kill"
        if node.state == "paused"
        and how == "term"
        or how == "reboot"
        and node.place == 0
        and FAULTS & {"power", "shift"}
        else how
    )
    note("stopping", node, how=how)
    if how == "reboot" and hasattr(node, "pool"):
        node.strike(True)
        vars(node).pop("struck")
        node.starve(False)
    node.state, node.stopping = "stopping", True
    await asyncio.to_thread({"term": node.stop, "kill": node.kill, "reboot": node.cut_power}[how])
    node.state, node.stopping = "down", False
    note("stop", node, how=how)
    if (
        R.random() < (0.3 if LIGHT == 1 else 0.7) or is_last
    ):  # What the disk holds before any teammate can make up for it.
        await export(node, node.dir, is_last=is_last)


async def export(node, directory, t0=None, **more):
    """With `t0`, it stands for the moment of a call on a node that may be running."""
    done, held, values = await run("export", directory), [], []
    for line in map(json.loads, done.stdout.splitlines()):
        head = (
            line["text"][:8]
            if "text" in line
            else base64.b64decode(line.get("base64", "")[:12])[:8].decode("latin1")
        )
        if line["type"] not in ("command", "file") and head.isdigit():
            held.append(int(head))
        if line["type"] in LATEST + ["extra2"] and "version" in line:
            values.append(
                [
                    line["type"],
                    line.get("key", line.get("prefix", "") + "*"),
                    line["origin"],
                    int(line["version"]),
                    bool(line.get("deleted")),
                ]
            )
    note(
        "live-export" if t0 else "export",
        node,
        t0=t0,
        status=done.returncode,
        held=held,
        values=values,
        why=done.stderr.decode()[-200:],
        **more,
    )


async def live_backup(node, is_sound_):
    t0, into = now(), lab.FOLDER / "backups" / f"b{next(numbers)}"
    done = await run("backup", into, "-n", node.dir)
    note(
        "live-backup", node, t0=t0, status=done.returncode, why=done.stderr.decode()[-300:], state=node.state
    )
    if done.returncode == 0:
        if is_sound_:
            node.backups.append((into, t0))
        await export(node, into, t0, what="backup")


async def revise(node):
    shown = await run("team", "show", "-n", node.dir)
    if shown.returncode:
        return
    head, *types = shown.stdout.decode().split("[[type]]")
    number, edits = int(head.split()[2]), {}

    def put(kind, key, value):
        index = next(i for i, t in enumerate(types) if f'name = "{kind}"' in t)
        types[index] = "".join(
            line + "\n" for line in types[index].splitlines() if not line.startswith(key + " =")
        ) + (f"{key} = {json.dumps(value)}\n" if value is not None else "")
        edits[f"{kind}.{key}"] = value

    for what in R.sample(["add", "add", "to", "to", "urgency", "keep", "read_only", "budget", "compress"], 2):
        if what == "add" and (new := [k for k in EXTRA if f'"{k}"' not in "".join(types)]):
            kind = R.choice(new)
            types.append(lab.kind(kind, *EXTRA[kind][:2], **EXTRA[kind][2])[8:])
            edits["add " + kind] = True
            added.extend([kind] * (kind not in added))
        elif what == "to" and SIZE > 2:
            put("note", "to", R.choice([["n0", "n1"], ["n0", "n2"], ["n0", "n1", "n2"], None]))
        elif what == "urgency":
            put(
                R.choice(["scan", "finding", "area", "cell", "note"]),
                "urgency",
                R.choice(["key", "mission-critical"]),
            )
        elif what == "keep":
            put("trail", "keep", R.choice(["4s", "6s", "1h", None]))
        elif what == "read_only":
            put("vault", "read_only", R.random() < 0.5)
        elif what == "compress":
            put(R.choice(["scan", "tile", "cell"]), "compress", R.random() < 0.5)
        elif what == "budget" and "budget" in FAULTS:
            head = (
                head.replace('"4 MiB"', '"5 MiB"')
                if '"4 MiB"' in head
                else head.replace('"5 MiB"', '"4 MiB"')
            )
    put("diag", "priority", (stamp := next(stamps)))
    path, t0 = lab.FOLDER / "files" / f"edit{stamp}.toml", now()
    path.write_text("[[type]]".join([head, *types]))
    done = await run(
        "team", "apply", path, "-n", node.dir, "--json", "--timeout", R.choice(["1s", "5s", "10s"])
    )
    note(
        "apply",
        node,
        t0=t0,
        base=number,
        stamp=stamp,
        edits=edits,
        status=done.returncode,
        said=(done.stdout + done.stderr).decode()[:300],
    )


def links(shape):
    order = R.sample([n.place for n in nodes if not n.gone], sum(not n.gone for n in nodes))
    every, one_way, cut = [(a, b) for a in order for b in order if a < b], [], R.randrange(1, len(order))
    pairs = {
        "none": [],
        "mesh": every,
        "heal": every,
        "line": list(zip(order, order[1:])),
        "star": [(order[0], b) for b in order[1:]],
        "split": [(a, b) for a, b in every if (a in order[:cut]) == (b in order[:cut])],
        "pairs": list(zip(order[::2], order[1::2])),
        "random": [p for p in every if R.random() < 0.4],
        "one-way": [p for p in every if R.random() < 0.3],
    }["line" if shape.startswith("last") else shape]
    if shape.startswith("last") and shape != "last-line":
        near = R.choice([0, 0.3, 1])
        pairs += [
            (a, b) for a in order[R.choice([1, 1, 2]) :] for b in order[1:] if a < b and R.random() < near
        ]
    if shape.endswith("one-way"):
        one_way = [R.choice([p, p[::-1]]) for p in every if p not in pairs and R.random() < 0.7]
    percent = 100 if shape[:4] in ("heal", "last") else R.choice([100, 100, 95, 85, 60])
    radio.set(pairs, percent, one_way)
    radio.delay.value = (
        R.choice([0, 0.05, 0.4]) if "delay" in FAULTS and shape[:4] not in ("heal", "last") else 0
    )
    for a, b in every if shape == "last-faint" else ():
        if (a, b) not in pairs and (b, a) not in pairs and R.random() < 0.5:
            radio.links[a * lab.PLACES + b], radio.links[b * lab.PLACES + a] = (
                R.choice([3, 10, 30]),
                R.choice([3, 10, 30, 100]),
            )
            one_way += [(a, b), (b, a)]
    note("links", shape=shape, pairs=pairs, one_way=one_way, percent=percent)


async def statuses():
    found = {}
    for node in nodes:
        if not node.gone:
            try:
                found[node.name] = await node.client.status()
            except rille.Error:
                return None
    return found


def is_sound(found, most_owed):
    return found and all(
        not s.catching_up
        and (s.recovered or s.role == "relay" or "absent" in FAULTS and not most_owed)
        and all(
            p.owed_key + p.owed_mission_critical <= most_owed
            for p in s.peers
            if p.node in found and p.role != "relay"
        )
        for s in found.values()
    )


async def meet():
    """The whole team is together until it is sound, and for six seconds more."""
    global quiet
    if is_rolling and lab.RILLE != NEW_PROGRAM:
        await upgrade(["kill", "term"])
    quiet, limit = True, now() + 25
    links("heal")
    for node in nodes:
        relieve(node)
    await asyncio.sleep(0.3)
    for node in nodes:
        if not node.gone:
            start(node)
    await asyncio.sleep(1.5)
    while not (sound := is_sound(await statuses(), 20000)) and now() < limit:
        await asyncio.sleep(0.5)
    for name, status in (await statuses() or {}).items():  # As an operator would, on a virtual machine.
        if any("run `rille resume --claims`" in p and "copy may be" in p for p in status.problems):
            note(
                "resume-claims",
                nodes[int(name[1:])],
                why=list(status.problems),
                status=(await run("resume", "--claims", "-n", nodes[int(name[1:])].dir)).returncode,
            )
    await asyncio.sleep(6 if any('"e":"disk"' in line for _, line in lines) else 1)
    quiet = False
    note("met", sound=bool(sound))
    return sound


async def change(*words):
    """Asks until the answer is known, so that the record knows the team."""
    if is_rolling and lab.RILLE != NEW_PROGRAM:
        await upgrade(["kill", "term"])
    asker = R.choice([n for n in nodes if not n.gone and n.role == "voter"])
    for attempt in range(4):
        if attempt:
            links("heal")
            for node in nodes:
                relieve(node)
                if not node.gone:
                    start(node)
        start(asker)
        done = await run(*words, "-n", asker.dir, "--patience", "5s", "--timeout", "20s" if attempt else "3s")
        note(
            "change",
            asker,
            words=list(map(str, words[:6])),
            status=done.returncode,
            said=(done.stdout + done.stderr).decode()[-300:],
        )
        if done.returncode == 0:
            return True
    return False


async def shift():
    """Sleeps in turn, outages of the whole mesh or of single links, and with `disk` one lost disk."""
    limit, unit, lost = (
        now() + SECONDS,
        R.choice([1.5, 3, 5] if LIGHT == 1 else [0.7, 1, 1.5]),
        [R.choice(nodes[1:])] * ("disk" in FAULTS),
    )
    when = now() + R.uniform(0.2, 0.7) * SECONDS

    async def sleeps(node):
        await asyncio.sleep(R.uniform(0, 9 * unit))
        while now() < limit:
            await stop(node, R.choice(["reboot", "reboot", "term"]))
            node.reboot()
            note("stop", node, how="reboot")
            if node in lost and now() > when:
                lost.clear()
                shutil.rmtree(node.dir / "files", ignore_errors=True)
                node.wipe()
                note("disk", node, how="wipe", files=True)
            await asyncio.sleep(2 * unit)
            start(node)
            await asyncio.sleep(min(7 * unit, max(limit - now(), 0)))

    async def outages():
        while now() < limit:
            links(R.choice(["mesh", "mesh", "line", "split", "random", "star"]))
            await asyncio.sleep(min(R.expovariate(1 / (1.2 * unit)), 15))
            links("none")
            await asyncio.sleep(min(R.expovariate(1 / (1.8 * unit)), 15))

    await asyncio.gather(outages(), *map(sleeps, nodes[1:]))


AMBUSHES = [
    lambda e, n, f: e == "task" and f["r"] in ("Granted", "Picked") and n,
    lambda e, n, f: e == "task" and f["r"] in ("Saved", "GivenUp", "Done") and n,
    lambda e, n, f: (
        e == "wait" and f["r"] == "RECEIVED" and not f["again"] and f["to"] and nodes[int(f["to"][1:])]
    ),
    lambda e, n, f: e == "wait" and f["r"] == "RECEIVED" and not f["again"] and n,
    lambda e, n, f: e == "write" and "err" not in f and n,
    lambda e, n, f: e == "write" and "del" in f["items"][0] and n,
    lambda e, n, f: e == "ev" and f["o"] != n.name and f["k"] in ("state", "alert", "area", "extra3") and n,
    lambda e, n, f: e == "ev" and ("del" in f or "gap" in f or "marks" in f) and n,
    lambda e, n, f: e in ("ack", "served", "file-got", "apply", "wanted") and n,
]


async def wake(node):
    if R.random() < 0.5:
        links(R.choice(["none", "pairs", "split", "line"]))
    start(node)


async def flap(node, hows):
    for _ in range(R.choice([1, 2, 4])):
        await asyncio.sleep(R.choice([0.03, 0.1, 0.2, 0.4, 0.8]) * R.uniform(0.5, 1.5))
        await stop(node, R.choice([how for how in hows if how != "term"]))
        if R.random() < 0.4:
            links(R.choice(["mesh", "pairs", "split", "line", "star"]))
        start(node)


async def upgrade(hows):
    for node in nodes:
        relieve(node)
    await asyncio.gather(
        *(stop(node, R.choice(hows)) for node in nodes if not node.gone and not hasattr(node, "program"))
    )
    lab.RILLE = NEW_PROGRAM
    note("upgrade")
    for node in nodes:
        if not node.gone and R.random() < 0.8:
            start(node)


async def nemesis():
    global loading, is_rolling
    sound, left, pace = await meet(), SECONDS, 0.5 if "quick" in FAULTS else 1.5
    acts = {
        "links": 5,
        "bounce": 3,
        "down": 1,
        "pause": 1,
        "up": 3,
        "backup": 1.5 * ("disk" in FAULTS),
        "live": 1 + 2 * ("disk" in FAULTS),
        "ambush": 6 * ("ambush" in FAULTS),
        "flap": 1 * ("ambush" in FAULTS),
        "chown": 0.7 * ("damage" in FAULTS),
        "revise": 2.5 * ("revise" in FAULTS),
        "disk": (1.2 if LIGHT == 1 else 2.5) * ("disk" in FAULTS),
        "key": 6 * ({"keys", "ops"} <= FAULTS),
        "eio": 4 * ("eio" in FAULTS),
        "nospace": 2 * ("nospace" in FAULTS),
        "thin": 6 * ("thin" in FAULTS),
        "role": 0.8 * ("roles" in FAULTS),
        "add": 0.4 * ("team" in FAULTS),
        "retire": 0.4 * ("team" in FAULTS),
    }
    hows, since_fault = (
        ["kill", "term"] + ["reboot"] * ("reboot" in FAULTS) + ["reboot"] * 4 * ("power" in FAULTS),
        0,
    )
    struck, last_fault = set(), None
    for node in nodes if {"image", "power", "disk"} <= FAULTS and "clocks" not in FAULTS and sound else ():
        await stop(node, R.choice(hows))
        node.image = lab.FOLDER / "backups" / f"{node.name}.img", now()
        await asyncio.to_thread(node.copy_image, node.device, node.image[0])
        start(node)
    if "disk" in FAULTS:
        await asyncio.gather(*(live_backup(node, sound) for node in nodes if R.random() < 0.5))
    if "shift" in FAULTS:
        return await shift()
    while left > 0:
        pause = R.expovariate(1 / pace)
        left, since_fault = left - pause, since_fault + pause
        loading = not ("sparse" in FAULTS and left < 5)
        await asyncio.sleep(pause)
        is_rolling = {"rolling", "upgrade"} <= FAULTS and left < SECONDS * 0.85
        if lab.RILLE != NEW_PROGRAM and left < SECONDS * (0.15 if "rolling" in FAULTS else 0.6):
            await upgrade(hows)
        act, alive = R.choices(list(acts), acts.values())[0], [n for n in nodes if not n.gone]
        node = R.choice(alive + alive[:1])
        voters = [n for n in alive if n.role == "voter"]
        for it in alive if act in ("disk", "chown", "backup") else ():
            relieve(it)
        if act == "disk" and len(voters) == 1:  # A lone voter's disk must last.
            if node.place == 0:
                continue
        if act == "eio" or act in ("nospace", "thin") and hasattr(node, "disk"):
            relieve(node)
            spawn(ail(node, act))
            await asyncio.sleep(0)
        elif act == "key":
            await change_key(R.choice([1, 1, 2, 9]))
        elif act == "links":
            links(R.choice(["mesh", "line", "line", "star", "split", "pairs", "random", "one-way"]))
        elif act in ("bounce", "down"):
            await stop(node, R.choice(hows))
            if act == "bounce":
                start(node)
        elif act == "pause" and node.state == "up":
            node.process.send_signal(signal.SIGSTOP)
            node.state = "paused"
            note("pause", node)
        elif act == "up":
            for node in alive:
                if R.random() < 0.7:
                    start(node)
        elif act == "backup" and sound:
            await stop(node, R.choice(hows))
            node.backups.append((node.back_up(), now()))
            note("backup", node)
            start(node)
        elif act == "ambush":
            if R.random() < 0.5:
                links(R.choice(["mesh", "line", "star"]))
            how, done = (
                R.choice([how for how in hows if how != "term"]),
                asyncio.get_running_loop().create_future(),
            )
            ambush.update(test=R.choice(AMBUSHES), how=how, done=done)
            await asyncio.wait([done], timeout=1.5)
            ambush.clear()
            if done.done():
                note("ambush", done.result())
                await stop(done.result(), how)
                await wake(done.result())
        elif act == "flap":
            await flap(node, hows)
        elif act == "chown" and sound and node.state == "up":
            await stop(node, "term")
            subprocess.run(["chown", "-R", "0:0", node.dir], check=True)
            note("chown", node)
            start(node)
        elif act == "live":
            t0 = now()
            await (
                live_backup(node, sound) if R.random() < 0.8 else export(node, node.dir, t0, what="export")
            )
        elif act == "revise":
            for node in R.sample(alive, R.choice([1, 1, 2])):
                if node.state == "up" and node.role != "relay":
                    spawn(revise(node))
        elif act == "disk" and (
            sound
            or "rush" in FAULTS
            and (node is last_fault or len(struck | {node}) <= (len(voters) - 1) // 2)
        ):
            struck, last_fault = (set() if sound else struck) | {node}, node
            node = (
                R.choice([n for n in alive if n.backups and (len(voters) > 1 or n.place)] or [node])
                if sound and R.random() < 0.6
                else node
            )
            struck, last_fault = ({node} if sound else struck), node
            acts["disk"] *= "once" not in FAULTS
            await stop(node, R.choice(hows))
            is_first = not any('"e":"disk"' in line for _, line in lines)
            if is_first and getattr(node, "image", None):
                await asyncio.to_thread(node.copy_image, node.image[0], node.device)
                note("disk", node, how="image", taken=node.image[1])
            elif "damage" in FAULTS and R.random() < 0.6:
                note("disk", node, how="damage", what=node.damage(R))
            elif node.backups and R.random() < 0.8:
                backup, taken = R.choice(node.backups)
                tool = node.put_back(backup, R) if (backup / "log").exists() else node.restore(backup, R)
                note("disk", node, how="restore", taken=taken, tool=tool)
            else:
                node.wipe()
                if whole := R.random() < 0.5:
                    shutil.rmtree(node.dir / "files", ignore_errors=True)
                    for name in ("revision.toml", "above", "stopped"):
                        (node.dir / name).unlink(missing_ok=True)
                    node.sync()
                note("disk", node, how="wipe", files=whole)
            sound, since_fault = False, 0
            shape = R.choice(["line", "split", "pairs", "random", "none", "none", None, None])
            shape and links(shape)
            start(node)
            if shape == "none":
                note(
                    "noticed",
                    node,
                    behind=json.loads(
                        (await run("status", "--json", "--patience", "5s", "-n", node.dir)).stdout or "{}"
                    ).get("catching_up"),
                )
            if "ambush" in FAULTS and R.random() < 0.6:
                await flap(node, hows)
        elif act == "disk" and since_fault > 6 and left > 3:
            sound = await meet()
        elif act == "role" and node.place > 1 and (node.role != "voter" or len(voters) > 3):
            role = R.choice(
                [
                    r
                    for r in ("voter", "member", "observer", "relay")
                    if r != node.role and (r != "relay" or node.place > 2)
                ]
            )
            note("role-call", node, role=role)
            if await change("team", "change", "--set", node.name, "--role", role):
                node.role = role
                note("role", node, role=role)
        elif act == "add" and len(nodes) < 9 and len(alive) < 8:
            name, role = (
                f"n{len(nodes)}",
                R.choice(["voter", "voter", "member"] + ["observer", "relay"] * ("roles" in FAULTS)),
            )
            into = lab.FOLDER / "backups" / name / "t"
            into.mkdir(parents=True, exist_ok=True)
            (into.parent / f"{name}.log").touch()
            note("add-call", name=name)
            if not await change("team", "change", "--add", name, "--role", role, "--into", into):
                return
            nodes.append(lab.Node(into / name, len(nodes)))
            enlist(nodes[-1], role)
            links(R.choice(["mesh", "line", "random"]))
            sound = False
        elif act == "retire" and node.place > 2 and (node.role != "voter" or len(voters) > 3):
            if node.role == "voter" and not await meet():  # So that enough of the others vote.
                continue
            links(R.choice(["line", "split", "random"]))
            await asyncio.sleep(1)
            await stop(node, "kill")
            node.gone = True
            for task in list(node.tasks):
                task.cancel()
            note("retire", node)
            if not await change("retire", node.name, "--yes", "--force"):
                return


async def probe():
    global loading
    loading, keepers = False, [n for n in nodes if not n.gone and n.role in ("voter", "member")]
    if not await meet():
        return
    last = [
        n
        for n in keepers
        if any(
            f'"n":"{n.name}"' in line for _, line in lines if line.startswith(('{"e":"disk"', '{"e":"chown"'))
        )
    ]
    second = R.choice(last or keepers)
    origin = R.choice([n for n in keepers if n is not second])
    rest = [n.place for n in nodes if not n.gone and n is not second]

    def only(*groups):
        radio.groups(*groups)
        note(
            "links",
            shape="probe",
            pairs=[(a, b) for group in groups for a in group for b in group if a < b],
            one_way=[],
            percent=100,
        )

    only([origin.place, second.place])
    items = [
        {"k": k, "key": "probe", "w": next(numbers)} for k in ("state", "alert", "finding", "area", "vault")
    ]
    for item in items:
        item["crc"] = zlib.crc32(data := b"%08d" % item["w"])
        t0 = now()
        note("write-call", origin, items=[item])
        try:
            receipt = await origin.client.write(item["k"], "probe", data)
        except rille.Error as error:
            note("write", origin, t0=t0, items=[item], **failure(error))
            continue
        item.update(b=receipt.id.boot, q=receipt.id.seq, v=receipt.version)
        note("write", origin, t0=t0, items=[item])
        try:
            answer = (await origin.client.confirm(receipt, timeout=15)).name
        except (rille.Error, TimeoutError) as error:
            answer = type(error).__name__
        note("probe", origin, w=item["w"], r=answer, second=second.name)
    await stop(origin, "kill")
    origin.wipe()
    note("disk", origin, how="wipe", files=False, is_probe=True)
    await stop(second, R.choice(["kill", "term"]))
    only(rest)
    start(second), start(origin)
    await asyncio.sleep(5)


async def afterwards(alive):
    """Once the team is sound again, each node in turn writes the busiest key of each type. All must then give that write."""
    limit, users = now() + 20, [n for n in alive if n.role != "relay"]
    await asyncio.sleep(5)
    while not is_sound(await statuses(), 0):
        if now() > limit:
            return
        await asyncio.sleep(0.5)
    for node in R.sample(users, min(len(users), 3)):
        items = []
        for kind in ("state", "plan", "area", "warn", "mid", "alert", "finding", "pose"):
            item = {"k": kind, "key": "0/0/0" if kind == "area" else "k0", "w": next(numbers)}
            item["crc"], t0 = zlib.crc32(data := b"%08d" % item["w"]), now()
            note("write-call", node, items=[item])
            try:
                receipt = await node.client.write(kind, item["key"], data)
            except rille.Error as error:
                note("write", node, t0=t0, items=[item], **failure(error))
                continue
            item.update(b=receipt.id.boot, q=receipt.id.seq, v=receipt.version)
            note("write", node, t0=t0, items=[item])
            items.append(item)
            spawn(wait(node, node.client, receipt, item["w"]), node)

        async def look(reader, item):
            async with rille.AsyncClient(reader.dir) as client:
                limit, got, in_step = now() + 8, None, None
                while got != item["w"] and now() < limit:
                    try:
                        value, in_step = await client.get(item["k"], item["key"])
                        got = told(value)["w"] if value else got
                    except rille.Error as error:
                        got = type(error).__name__
                    await asyncio.sleep(0.1)
            note("calm-read", reader, w=item["w"], got=got, in_step=in_step)

        await asyncio.gather(
            *(look(reader, item) for reader in users for item in items if item["k"] in LATEST)
        )
        note("calm-writes", node, ws=[item["w"] for item in items])


async def ending(alive, least):
    since = now()
    while True:
        await asyncio.sleep(1)
        found = await statuses()
        for node in alive:  # As an operator would, on a virtual machine.
            if found and any("run `rille resume --claims`" in p for p in found[node.name].problems):
                note(
                    "resume-claims",
                    node,
                    why=list(found[node.name].problems),
                    status=(await run("resume", "--claims", "-n", node.dir)).returncode,
                )
        # A wait for a time-sensitive record that names a far node gets no answer, as the manual says.
        calls = [
            c
            for c in pending.values()
            if c["node"] in (found or ()) and c["what"] != "wait" and "absent" not in FAULTS
        ]
        settled = (
            is_sound(found, 0)
            and all(s.in_step or s.role == "relay" for s in found.values())
            and not calls
            and ("absent" in FAULTS or not any(n.open_files for n in alive))
        )
        if (
            settled
            and now() > max(healed + least, last_event + least / 2)
            or now() > max(since + 40, last_event + 25)
            or now() > since + 80
        ):
            break
    note("settled", settled=bool(settled))
    users = [n for n in alive if n.role != "relay"]
    if before := await statuses():
        await asyncio.sleep(2)
        for name, after in (await statuses() or {}).items():
            note(
                "idle",
                name=name,
                **{
                    f: getattr(after.counters, f) - getattr(before[name].counters, f)
                    for f in ("commits", "sent_bulk", "sent_urgent", "sent_control", "frames_sent")
                },
            )
    await asyncio.gather(
        *(ask(n, "claim", f"last-{n.name}", timeout=30) for n in users if "absent" not in FAULTS),
        *(ask(n, "my_tasks", None, timeout=30) for n in users if "absent" not in FAULTS),
        *(command(n, R.choice([m.name for m in users if m is not n]), 20) for n in users),
    )
    for node in alive:
        if node.process.poll() is not None:
            note("crash", node, status=node.process.returncode)
            continue
        note(
            "status", node, status=json.loads((await run("status", "--json", "-n", node.dir)).stdout or "{}")
        )
        if node.role == "relay":
            continue
        try:
            async with rille.AsyncClient(node.dir) as client:
                note("open", node, s=f"{node.name}-replay", style="replay", t0=now())
                known = [t.name for t in (await client.status()).types if t.name in EXTRA]
                async for x in await client.subscribe(DATA + known, follow=False):
                    note("ev", node, s=f"{node.name}-replay", **event(x))
            async with rille.AsyncClient(node.dir) as client:
                for kind in LATEST + ["extra2"] * ("extra2" in known):
                    scan = client.scan(kind)
                    note(
                        "final",
                        node,
                        k=kind,
                        got=[told(r) async for r in scan],
                        each=[told(r) async for r in client.scan(kind, each_origin=True)],
                        conflicts={k: event(c) for k, c in scan.conflicts.items()},
                        in_step=scan.in_step,
                    )
            if MORE:
                await more["final"](node)
            if OPS:
                await ops_final(node)
            note("shown-team", node, text=(await run("team", "show", "-n", node.dir)).stdout.decode())
            for join in node.joins[-12:]:
                rest, gaps = await asyncio.wait_for(replayed(node, join["token"]), 20)
                note(
                    "joined",
                    node,
                    final=True,
                    **{k: v for k, v in join.items() if k != "token"},
                    rest=rest,
                    gaps=gaps,
                )
            await transfers(node, final=True)
            note(
                "claims",
                node,
                tasks={
                    t.name: [
                        t.state.replace("unconfirmed", "held"),
                        t.node if t.state != "free" else None,
                        t.fence,
                    ]
                    for t in await node.client.claims()
                    if t.name[0] == "d"
                },
            )
        except (rille.Error, TimeoutError, OSError) as error:
            note("final-error", node, **failure(error))
    if OPS and KEYS["keys"]:
        note_keys(final=True)
    for log in lab.FOLDER.rglob("n*.log"):
        for line in log.read_text(errors="replace").splitlines():
            if "panick" in line or "ERROR" in line:
                note("log", line=f"{log.stem} {line[:400]}")
    note("end", pending=list(pending.values()))


async def watchdog(task):
    """Says where a run that takes too long is, and keeps its record."""
    await asyncio.sleep(335)
    places, step = [], task.get_coro()
    while frame := getattr(step, "cr_frame", None):
        places, step = places + [f"{frame.f_code.co_name}:{frame.f_lineno}"], step.cr_await
    OUT.writelines(line + "\n" for _, line in lines)
    OUT.close()
    Path(sys.argv[3] + ".logs").write_text(
        "".join(
            f"== {log.name}\n{log.read_text(errors='replace')}"
            for log in sorted(lab.FOLDER.rglob("n*.log"))
            if log.stat().st_size
        )
    )
    lab.leave(2, f"still in {places}")


async def main():
    global loading, healed
    healed = 1e18
    spawn(watchdog(asyncio.current_task()))
    note(
        "team",
        seed=SEED,
        faults=sorted(FAULTS),
        size=SIZE,
        hot=HOT,
        broadcast=BROADCAST,
        mtu=MTU,
        earth=EARTH,
        types=TYPES | EXTRA,
        folder=lab.FOLDER.name,
    )
    for node in nodes:
        enlist(node, ROLES.get(node.place, "voter"))
    for _ in range(2):
        spawn(subscriber(None, "roam"))
    await nemesis()
    if lab.RILLE != NEW_PROGRAM:
        await upgrade(["kill", "term"])
    for node in nodes:
        relieve(node)
    await asyncio.sleep(0.3)
    if {"keys", "ops"} <= FAULTS and R.random() < 0.7:
        await change_key(9, may_begin=False)
    if (
        "probe" in FAULTS
        and "absent" not in FAULTS
        and sum(n.role == "voter" and not n.gone for n in nodes) > 1
    ):
        await probe()
    FAULTS.discard("absent") if SIZE == 2 else None
    if "absent" in FAULTS:
        await stop(node := R.choice([n for n in nodes if not n.gone] + nodes[:1] * 4), "kill")
        node.gone = True
        for task in list(node.tasks):
            task.cancel()
        note("absent", node)
    loading, alive = False, [n for n in nodes if not n.gone]
    for node in alive:
        start(node)
    links(
        R.choice(
            ["heal", "last-line", "last-one-way", "last-clump", "last-clump"]
            + ["last-faint"] * (LIGHT == 1 and BROADCAST)
        )
    )
    healed = now()
    note("healed")
    await afterwards(alive)
    # An objection may only mean that the team needs more time, so the ending is then played again.
    for least in (7, 30):
        lines[:] = [line for line in lines if not line[0]]
        await ending(alive, least)
        found = (await asyncio.to_thread(Judge, [json.loads(line) for _, line in lines])).found
        if not any(
            rule.startswith(
                (
                    "never",
                    "probe-lost",
                    "stays-out",
                    "not-passed",
                    "wait-hangs",
                    "disagree",
                    "mirror",
                    "want-stale",
                    "file-",
                    "claims-disagree",
                    "value-lost",
                    "older-wins",
                    "revisions-",
                    "claim-unanswered",
                    "saved-alert",
                    "confirmed-alert",
                )
            )
            for rule in found
        ):
            break
    last = max(index for index, (_, line) in enumerate(lines) if line.startswith('{"e":"end"'))
    kept, count_ = [line for _, line in lines[: last + 1]], len(lines)
    await asyncio.gather(*(stop(node, "kill", True) for node in alive))
    Path(sys.argv[3] + ".logs").write_text(
        "".join(
            f"== {log.name}\n{log.read_text(errors='replace')}"
            for log in sorted(lab.FOLDER.rglob("n*.log"))
            if log.stat().st_size
        )
    )
    kept[-1:-1] = [line for _, line in lines[count_:] if line.startswith('{"e":"export"')]
    OUT.writelines(line + "\n" for line in kept)
    OUT.close()
    lab.leave(0, f"seed {SEED}: {SIZE} nodes, recorded")


more = {}
if MORE:
    exec(compile(Path(__file__).with_name("more-load.py").read_text(), "more-load.py", "exec"))
    more = {"PROGRAMS": PROGRAMS, "final": more_final}
if OPS:
    exec(compile(Path(__file__).with_name("ops-load.py").read_text(), "ops-load.py", "exec"))
asyncio.run(main())
