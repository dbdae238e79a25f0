"""Reads of current values, and of the node's status."""

import asyncio

import rille

from .. import team
from ..record import Event, describe
from .application import Application

_READABLE = [kind for kind in team.KINDS if team.policy(kind) != "all"]


async def play(application: Application) -> None:
    await asyncio.gather(_get(application), _status(application))


async def _get(application: Application) -> None:
    # Floors would hide a node's own regressions, so every other read goes through a client without any.
    bare, random, recorder = application.connect(), application.random, application.recorder
    while application.is_loading():
        kind = random.choice(_READABLE)
        key = application.key(kind, ago=random.choice([0, random.uniform(0, 60)]))
        floors, each_origin = random.random() < 0.5, random.random() < 0.7
        client = application.client if floors else bare
        bare.forget_floors(kind)
        may_fetch = application.team.is_mixed and team.is_value(kind) and random.random() < 0.2
        call = recorder.call(
            "read", kind=kind, key=key, floors=floors, each_origin=each_origin, fetches=may_fetch
        )
        try:
            if each_origin:
                values = await client.get_each_origin(kind, key)
                answer = _describe(values.records, values)
            elif may_fetch and (fetched := await _fetch(client, kind, key)):
                answer = {"values": [describe(fetched)], "in_step": False}
            else:
                value = await client.get(kind, key)
                answer = _describe([value.record] if value.record else [], value)
            recorder.note("answer", call=call, **answer)
        except rille.Error as error:
            recorder.fail(call, error)
        await application.idle(0.05)
    await _scan(application, bare)


def _describe(records: list[rille.Record], read: rille.Value | rille.Values) -> Event:
    return {
        "values": [describe(record) for record in records],
        "in_step": read.in_step,
        "level_with": dict(read.level_with),
        "conflicts": [describe(each) for each in read.conflicts.values() if isinstance(each, rille.Record)],
    }


async def _fetch(client: rille.AsyncClient, kind: str, key: str) -> rille.Record | None:
    try:
        return await client.fetch(kind, key, timeout=0.3)
    except TimeoutError:
        return None


async def _scan(application: Application, bare: rille.AsyncClient) -> None:
    """Notes each change in the node's whole picture. The last one must match every other node's."""
    noted: dict[str, object] = {}
    while True:
        for kind in set(_READABLE) & set(team.BULK):
            bare.forget_floors(kind)
            try:
                winners = bare.scan(kind)
                picture = {
                    "values": [describe(record) async for record in bare.scan(kind, each_origin=True)],
                    "winners": [describe(record) async for record in winners],
                    "in_step": winners.in_step,
                }
            except rille.CatchingUp:
                continue
            if noted.get(kind) != picture:
                noted[kind] = picture
                application.recorder.note("picture", kind=kind, **picture)
        await asyncio.sleep(2)


async def _status(application: Application) -> None:
    while True:
        status = await application.client.status()
        application.nodes = [
            status.node,
            *(peer.node for peer in status.peers if peer.node not in team.GUESTS),
        ]
        application.recorder.note(
            "status",
            up=[peer.node for peer in status.peers if peer.link == peer.LINK_UP],
            boot=status.boot,
            revision=status.revision,
            added=[kind.name for kind in status.types if kind.name.startswith(team.ADDED)],
            voting=status.voting,
            catching_up=list(status.catching_up),
            disk_used=status.disk_used,
            budget=application.team.budget,
            owed={peer.node: peer.owed_mission_critical + peer.owed_key for peer in status.peers},
            queue_delay_us=status.queue_delay_us,
            problems=list(status.problems),
            pending=[f"{claim.request} {claim.subject}: {claim.reason}" for claim in status.pending_claims],
        )
        await asyncio.sleep(1)
