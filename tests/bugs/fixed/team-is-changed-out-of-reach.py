"""Kestrel's eight nodes and their load, while an operator changes a team that is partly out of reach.

Two rovers are cut off. The operator adds a type, raises a priority and names the spare lander in `to`. A mule takes that
to the two, and brings their new records back. The first lander is backed up before the revision, loses its disk after it,
and is restored. Nodes are killed meanwhile. All that programs send and get is recorded, and judged at the end.
"""

import asyncio
import base64
import json
import random
import re
import shutil
import subprocess
import time
import zlib
from collections import defaultdict
from itertools import combinations, count

import rille

from lab import FOLDER, RILLE, verdict
from record_lab import kind, team

EXPIRY, PATIENCE = 2, 120
# Each type's mean seconds between a rover's writes, and its sizes. Findings come 60 times as often as on Kestrel.
LOAD = {
    "pose": (0.1, 56, 56),
    "warning": (10, 96, 96),
    "finding": (2, 500, 3500),
    "map.coarse": (6, 1000, 3000),
    "map.medium": (6, 4000, 12_000),
    "map.fine": (6.4, 8000, 56_000),
    "sample": (1, 100, 1000),
}
STREAMS = ["finding", "map.medium", "map.fine", "sample"]
radio, nodes = team(
    8,
    [
        kind("pose", "latest", "time-sensitive", expiry=f"{EXPIRY}s"),
        kind("warning", "all", "time-sensitive", expiry=f"{EXPIRY}s", priority=1),
        kind("finding", "all", "mission-critical"),
        kind("map.coarse", "latest", "key", priority=2),
        kind("map.medium", "all", "key", priority=1),
        kind("map.fine", "all", "key", to=["n0"]),
    ],
)
lander, spare, *rovers = nodes
near, mule, far = rovers[:3], rovers[3], rovers[4:]
base = [lander, spare, *near]

numbers, is_loading, broken, programs = count(), True, [], []
writes: dict[int, dict] = {}
got: dict[str, set[int]] = {node.name: set() for node in nodes}
# A task, its node, and the time in which that surely held it.
grants: list[tuple[str, str, float, float]] = []


def connect(node) -> rille.AsyncClient:
    return rille.AsyncClient(node.dir, patience=PATIENCE)


async def put(client: rille.AsyncClient, node, name: str) -> rille.Receipt | None:
    number, key = next(numbers), str(int(random.paretovariate(0.9)) % 2000) if name == "map.coarse" else ""
    payload = b"%08d" % number + random.randbytes(random.randint(*LOAD[name][1:]) - 8)
    write = writes[number] = {"stream": (name, node.name), "key": key, "crc": zlib.crc32(payload)}
    write["called"] = time.monotonic()
    try:
        receipt = await client.write(name, key, payload)
    except rille.OutcomeUnknown:
        return None
    except (rille.OverRate, rille.Invalid, rille.CatchingUp) as refusal:
        if isinstance(refusal, rille.CatchingUp) and 'knows no type "sample"' not in str(refusal):
            raise
        del writes[number]
        return None
    write["version"] = receipt.version
    return receipt


async def write_steadily(node, name: str) -> None:
    async with connect(node) as client:
        await asyncio.sleep(random.uniform(0, min(LOAD[name][0], 3)))
        while is_loading:
            await put(client, node, name)
            due = time.monotonic() + (
                LOAD[name][0] if name == "pose" else random.expovariate(1 / LOAD[name][0])
            )
            while is_loading and time.monotonic() < due:
                await asyncio.sleep(0.1)


async def claim_steadily(node) -> None:
    async with connect(node) as client:
        while is_loading:
            try:
                if choice := await client.claim_any(
                    [f"site-{n}" for n in random.sample(range(4), 2)], within=2
                ):
                    since = time.monotonic()
                    await asyncio.sleep(1)
                    grants.append((choice.task, node.name, since, time.monotonic()))
                    await client.release(choice.task, wait=False, timeout=2)
            except (rille.OutcomeUnknown, TimeoutError):
                pass
            await asyncio.sleep(random.uniform(0, 2))


async def follow(node, names: list[str]):
    """Each event, and when it was asked for. A node refuses a type until it has the revision, also after its restore."""
    client, token = connect(node), None
    while True:
        try:
            async with await client.subscribe(names, token=token) as events:
                while True:
                    yield time.monotonic(), await events.next()
                    token = events.token()
        except rille.Invalid as error:
            if 'unknown type "sample"' not in str(error):
                raise
            await asyncio.sleep(0.2)


async def listen(node, names: list[str]) -> None:
    highest = defaultdict(lambda: -1)
    async for asked, event in follow(node, names):
        if not isinstance(event, rille.Record):
            if event.place.kind != "warning":
                broken.append(f"{node.name} got {event}")
            continue
        name, origin, number = event.id.kind, event.id.origin, int(event.payload[:8])
        write, place = writes.get(number, {}), (name, origin, event.key)
        what = f"{node.name} got {name} {number} of {origin}"
        if (write.get("stream"), write.get("crc")) != ((name, origin), zlib.crc32(event.payload)):
            broken.append(f"{what}, which nobody wrote")
        elif number < highest[place] or number == highest[place] and name not in ("pose", "map.coarse"):
            broken.append(f"{what} after {highest[place]}")
        elif name in ("pose", "warning") and asked > write["called"] + EXPIRY + 0.25:
            broken.append(f"{what} after its expiry")
        elif name == "map.fine" and node not in (lander, spare) and origin != node.name:
            broken.append(f"{what}, and is no recipient")
        highest[place] = number
        got[node.name].add(number)


async def demand(condition, what: str) -> None:
    end = time.monotonic() + PATIENCE
    while not await asyncio.to_thread(condition):
        if ended := [each for each in programs if each.done() and each.exception()]:
            verdict(False, f"a program failed with {ended[0].exception()!r}")
        if time.monotonic() > end:
            verdict(False, f"in {PATIENCE} s it never came true that {what}. {broken[:5]}")
        await asyncio.sleep(0.2)


def runs_on_revision(*some) -> bool:
    return all(node.status().get("revision") == 1 for node in some)


def saved(names: list[str], origins: list) -> set[int]:
    streams = {(name, node.name) for name in names for node in origins}
    return {number for number, it in list(writes.items()) if it["stream"] in streams and "version" in it}


def lacking(node) -> set[int]:
    names = [name for name in STREAMS if name != "map.fine" or node in (lander, spare)]
    return saved(names, rovers) - got[node.name]


async def crash(node) -> None:
    node.kill()
    await asyncio.sleep(0.5)
    await asyncio.to_thread(node.start)


async def command(node, *words: object) -> str:
    done = await asyncio.to_thread(node.call, *words)
    if done.returncode:
        verdict(False, f"rille {words} says: {done.stderr.decode()}")
    return done.stdout.decode()


async def back_up_lander() -> None:
    had = got[lander.name] & saved(STREAMS, rovers)
    await command(lander, "backup", FOLDER / "backups/lander")
    export = await asyncio.to_thread(subprocess.check_output, [RILLE, "export", FOLDER / "backups/lander"])
    payloads = (base64.b64decode(json.loads(line).get("base64", "")) for line in export.splitlines())
    if missing := had - {int(payload[:8]) for payload in payloads if payload}:
        broken.append(f"the backup lacks {sorted(missing)}")


async def revise() -> None:
    text = await command(lander, "team", "show")
    text, raised = re.subn(r'(name = "map.medium"\n(?:.+\n)*?priority = )1', r"\g<1>3", text)
    text, named = re.subn(r'(?m)^to = \["n0"\]', 'to = ["n0", "n1"]', text)
    assert raised == named == 1, text
    (FOLDER / "edit.toml").write_text(f"{text}\n{kind('sample', 'all', 'mission-critical')}")
    await command(lander, "team", "apply", FOLDER / "edit.toml", f"--timeout={PATIENCE}s")


async def restore_lander() -> None:
    lander.kill()
    lander.wipe()
    (lander.dir / "revision.toml").unlink()
    shutil.copytree(FOLDER / "backups/lander/log", lander.dir / "log")
    await asyncio.to_thread(lander.start)


async def ride_out() -> set[int]:
    """Returns records of the two rovers that the mule surely has."""
    radio.groups(base)
    await crash(mule)
    radio.groups(base, [mule, *far])
    await demand(lambda: runs_on_revision(*far), "the mule has brought the revision")
    await crash(far[0])
    for rover in far:
        async with connect(rover) as client:
            receipt = await put(client, rover, "sample")
            if not receipt or not await client.wait_received(receipt, mule.name, timeout=PATIENCE):
                verdict(False, f"the mule has not taken a sample of {rover.name}")
    return got[mule.name] & saved(STREAMS, far)


async def judge_the_end() -> None:
    await demand(lambda: not any(map(lacking, nodes)), "every node has had all that it is owed")
    await demand(lambda: runs_on_revision(*nodes), "all nodes run on the revision")
    winners = defaultdict(int)
    for number in saved(["map.coarse"], rovers):
        winners[writes[number]["key"]] = max(winners[writes[number]["key"]], writes[number]["version"])

    def is_level() -> bool:
        views = []
        for node in nodes:
            with rille.Client(node.dir) as client:
                try:
                    views.append({each.key: each.version for each in client.scan("map.coarse")})
                except rille.CatchingUp:
                    return False
        return all(view == views[0] for view in views) and all(
            views[0].get(key, 0) >= version for key, version in winners.items()
        )

    await demand(is_level, "all nodes have each tile's last version")
    for node in nodes:
        if {each["name"]: each["priority"] for each in node.status()["types"]}["map.medium"] != 3:
            broken.append(f"{node.name} has the old priority")
    for (task, one, since, until), (other_task, other, start, end) in combinations(grants, 2):
        if task == other_task and one != other and since < end and start < until:
            broken.append(f"{one} and {other} both held {task}")


async def main() -> None:
    global is_loading
    began = time.monotonic()
    radio.groups(nodes)
    await asyncio.gather(*(asyncio.to_thread(node.start) for node in nodes))
    old = [name for name in LOAD if name != "sample"]
    programs.extend(asyncio.create_task(listen(node, each)) for node in nodes for each in (old, ["sample"]))
    load = [asyncio.create_task(write_steadily(rover, name)) for rover in rovers for name in LOAD]
    load += [asyncio.create_task(claim_steadily(rover)) for rover in rovers]
    programs.extend(load)
    await demand(lambda: grants and all(node.status().get("voting") for node in nodes), "the team works")

    radio.groups([*base, mule], far)
    await demand(lambda: got[lander.name] & saved(["map.fine"], rovers), "the lander has a fine map")
    await asyncio.gather(back_up_lander(), crash(near[0]))
    if got[spare.name] & saved(["map.fine"], rovers):
        broken.append("the spare lander got a fine map before it was named")
    await revise()
    await demand(lambda: runs_on_revision(*base, mule), "the nodes in reach run on the revision")
    carried, _ = await asyncio.gather(ride_out(), restore_lander())

    radio.groups([*base, mule], far)
    granted = len(grants)
    await crash(spare)
    await demand(lambda: carried <= got[lander.name] & got[spare.name], "the mule's load is at both landers")
    await demand(lambda: len(grants) > granted, "a task is granted after the restore")

    is_loading = False
    radio.groups(nodes)
    await asyncio.gather(*load)
    await judge_the_end()
    verdict(
        not broken,
        f"{len(writes)} writes, {sum(map(len, got.values()))} deliveries, {len(grants)} grants and"
        f" {len(carried)} carried records in {time.monotonic() - began:.0f} s. Broken: {broken[:5]}",
    )


asyncio.run(main())
