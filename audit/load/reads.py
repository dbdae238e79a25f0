"""Reads of current values, and of the node's status."""

import asyncio

import rille

from .. import team
from ..record import describe
from .application import HOT_KEYS, Application

_READABLE = [kind for kind in team.KINDS if team.policy(kind) != "all"]


async def play(application: Application) -> None:
    await asyncio.gather(_get(application), _status(application))


async def _get(application: Application) -> None:
    # Floors would hide a node's own regressions, so every other read goes through a client without any.
    bare, random, recorder = application.connect(), application.random, application.recorder
    while application.is_loading():
        kind, key = random.choice(_READABLE), random.choice([*HOT_KEYS, f"own/{application.team.me}"])
        floors, each_origin = random.random() < 0.5, random.random() < 0.7
        client = application.client if floors else bare
        bare.forget_floors(kind)
        call = recorder.call("read", kind=kind, key=key, floors=floors, each_origin=each_origin)
        try:
            if each_origin:
                records = (await client.get_each_origin(kind, key)).records
            else:
                winner = (await client.get(kind, key)).record
                records = [winner] if winner else []
            recorder.note("answer", call=call, values=[describe(record) for record in records])
        except rille.Error as error:
            recorder.fail(call, error)
        await application.idle(0.05)
    await _scan(application, bare)


async def _scan(application: Application, bare: rille.AsyncClient) -> None:
    """Notes each change in the node's whole picture. The last one must match every other node's."""
    noted: dict[str, object] = {}
    while True:
        for kind in set(_READABLE) & set(team.BULK):
            bare.forget_floors(kind)
            try:
                picture = {
                    "values": [describe(record) async for record in bare.scan(kind, each_origin=True)],
                    "winners": [describe(record) async for record in bare.scan(kind)],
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
        application.recorder.note(
            "status",
            boot=status.boot,
            voting=status.voting,
            catching_up=list(status.catching_up),
            disk_used=status.disk_used,
            budget=application.team.budget,
            owed={peer.node: peer.owed_mission_critical + peer.owed_key for peer in status.peers},
            problems=list(status.problems),
            pending=[f"{claim.request} {claim.subject}: {claim.reason}" for claim in status.pending_claims],
        )
        await asyncio.sleep(1)
