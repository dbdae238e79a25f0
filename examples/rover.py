"""A survey rover: python examples/rover.py NODE_DIRECTORY

It uses the types of a team made by `rille init`. Run it on several nodes, and they share out the sites.
Kill it or its node at any moment and start it again: no finding is counted twice, and none is missed.
"""

import argparse
import asyncio
import contextlib
import json
import math
import os
import sqlite3
import time
from pathlib import Path

import rille

SITES = [f"site-{number}" for number in range(4)]
# Coarse tiles have the highest priority in the team file, so teammates get the rough picture first.
TILE_BYTES = {"map.coarse": 500, "map.medium": 2_000, "map.fine": 8_000}


async def drive(client: rille.AsyncClient, name: str) -> None:
    """Publishes a pose ten times a second."""
    while True:
        angle = time.monotonic() / 10
        pose = {"x": round(20 * math.cos(angle), 2), "y": round(20 * math.sin(angle), 2)}
        # The next pose replaces this one, so there is no need to learn whether it was saved.
        with contextlib.suppress(rille.OutcomeUnknown):
            await client.write("pose", name, json.dumps(pose).encode())
        await asyncio.sleep(0.1)


async def watch_teammates(client: rille.AsyncClient, last_poses: dict[str, rille.Record]) -> None:
    """Heeds warnings, and keeps each rover's last pose.

    The node never delivers a pose after its expiry, because steering by it would be unsafe. To look for a
    rover that has gone silent, keep the last one delivered, and ask `is_expired()` before trusting it.
    """
    async with await client.subscribe(["pose", "warning"], now=True) as events:
        async for event in events:
            if isinstance(event, rille.Gap):
                print(f"missed a warning from {event.place.origin}")
            elif event.id.kind == "warning":
                print(f"warning from {event.id.origin}: {event.payload.decode(errors='replace')!r}")
            else:
                last_poses[event.id.origin] = event


async def warn(client: rille.AsyncClient, text: str) -> None:
    """Sends a collision warning, which passes any backlog of tiles."""
    receipt = await client.write("warning", "collision", text.encode())
    print(
        "a teammate has the warning" if await client.wait_replicated(receipt) else "nobody heard the warning"
    )


async def saved_finding(client: rille.AsyncClient, name: str, site: str) -> rille.Receipt | None:
    """The finding that this rover saved before a crash, if any. Writing it again would deliver it twice."""
    async with await client.subscribe("finding", follow=False) as findings:
        async for event in findings:
            if isinstance(event, rille.Record) and (event.id.origin, event.key) == (name, site):
                return rille.Receipt(event.id, event.key, event.version)
    return None


async def survey(client: rille.AsyncClient, name: str) -> None:
    """Maps each site that no other rover has taken. A site that it held before a crash is granted again."""
    for site in SITES:
        grant = await client.claim(site)
        if not isinstance(grant, rille.Granted):
            print(f"leaving {site}: {grant}")
            continue
        finding = await saved_finding(client, name, site)
        if finding is None:
            tiles = [(kind, site, os.urandom(size)) for kind, size in TILE_BYTES.items()]
            report = f"basalt, grant {grant.fence}".encode()
            *_, finding = await client.write_batch([*tiles, ("finding", site, report)])
        # Once the site is complete nobody will survey it again, so first get the finding off this rover.
        await client.wait_replicated(finding)
        if await client.complete(site):
            print(f"completed {site}")


def open_ledger(path: Path) -> sqlite3.Connection:
    ledger = sqlite3.connect(path)
    ledger.execute("CREATE TABLE IF NOT EXISTS findings (site TEXT, origin TEXT, report BLOB)")
    ledger.execute("CREATE TABLE IF NOT EXISTS progress (id INTEGER PRIMARY KEY, token BLOB)")
    return ledger


async def collect_findings(client: rille.AsyncClient, ledger: sqlite3.Connection) -> None:
    """Enters each finding exactly once, until every site has one."""
    (token,) = ledger.execute("SELECT token FROM progress").fetchone() or (None,)
    async with await client.subscribe("finding", token=token) as findings:
        while not set(SITES) <= {site for (site,) in ledger.execute("SELECT site FROM findings")}:
            event = await findings.next()
            # One transaction: a crash keeps both the finding and the token that has passed it, or neither.
            with ledger:
                if isinstance(event, rille.Record):
                    ledger.execute(
                        "INSERT INTO findings VALUES (?, ?, ?)", (event.key, event.id.origin, event.payload)
                    )
                ledger.execute("REPLACE INTO progress VALUES (1, ?)", (findings.token(),))


async def main(node: Path, linger: float) -> None:
    ledger = open_ledger(node / "rover.sqlite")
    last_poses: dict[str, rille.Record] = {}
    async with rille.AsyncClient(node) as client:
        name = (await client.status()).node
        background = asyncio.gather(drive(client, name), watch_teammates(client, last_poses))
        await asyncio.gather(survey(client, name), collect_findings(client, ledger))
        await warn(client, f"{name} is reversing")
        await asyncio.sleep(linger)
        background.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await background

    print(f"findings: {ledger.execute('SELECT count(*) FROM findings').fetchone()[0]}")
    for rover, pose in sorted(last_poses.items()):
        print(f"{rover} {'was last seen' if pose.is_expired() else 'is'} at {json.loads(pose.payload)}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="A survey rover")
    parser.add_argument("node", type=Path, help="the node's directory")
    parser.add_argument("--linger", type=float, default=1.0, help="seconds to drive on after the survey")
    arguments = parser.parse_args()
    asyncio.run(main(arguments.node, arguments.linger))
