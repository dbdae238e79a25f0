"""Subscribers: by token, by named cursor and from the present, prompt and slow."""

import asyncio
import os

import rille
from rille._progress import token_from_bytes

from .. import team
from ..record import describe, now
from .application import Application

CURSOR = "cursor"
PROMPT = "urgent"


async def play(application: Application) -> None:
    await asyncio.gather(
        _Subscriber(application, PROMPT, team.URGENT, stall=0).follow_token(),
        _Subscriber(application, "slow-urgent", team.URGENT, stall=2 * team.EXPIRY).follow_token(),
        _Subscriber(application, "bulk", team.BULK, stall=1).follow_token(),
        _Subscriber(application, CURSOR, team.BULK, stall=3).follow_cursor(),
        _drop_in(application),
    )


async def _drop_in(application: Application) -> None:
    kinds = [kind for kind in team.KINDS if team.policy(kind) == "all"]
    while application.is_loading():
        await _Subscriber(application, f"now-{os.urandom(4).hex()}", kinds, stall=1).follow_now()


def _origins(token: bytes) -> list[str]:
    return sorted({mark.origin for mark in token_from_bytes(token).marks})


class _Subscriber:
    def __init__(self, application: Application, name: str, kinds: list[str], stall: float) -> None:
        self._application = application
        self._recorder = application.recorder
        self._name = name
        self._kinds = kinds
        self._stall = stall
        self._count = 0

    async def follow_token(self) -> None:
        places = self._application.places
        token, self._count = places.get(self._name, (None, 0))
        while True:
            self._recorder.note("subscribe", subscriber=self._name, count=self._count)
            start = None if token is None else bytes.fromhex(token)
            async with await self._application.client.subscribe(self._kinds, token=start) as events:
                # Only the prompt subscriber never starts again by choice.
                while self._name == PROMPT or self._application.random.random() > 0.03:
                    await self._take_some(events)
                    token = events.token().hex()
                    places[self._name] = (token, self._count)

    async def follow_now(self) -> None:
        asked = now()
        async with await self._application.client.subscribe(self._kinds, now=True) as events:
            self._recorder.note("subscribe", subscriber=self._name, count=0, asked=asked)
            while self._application.random.random() > 0.1:
                await self._take_some(events)

    async def follow_cursor(self) -> None:
        client = self._application.client
        while True:
            self._recorder.note("subscribe", subscriber=self._name, count=None)
            async with await client.subscribe(self._kinds, cursor=self._name) as events:
                # Leaving before the acknowledgement makes the node repeat what was last taken.
                while self._application.random.random() > 0.03:
                    token = events.token()
                    call = self._recorder.call("acknowledge", subscriber=self._name, origins=_origins(token))
                    try:
                        await client.acknowledge(self._name, token)
                        self._recorder.note("answer", call=call)
                    except rille.Error as error:
                        self._recorder.fail(call, error)
                    await self._take_some(events)

    async def _take_some(self, events: rille.AsyncSubscription) -> None:
        """Takes events for half a second, and now and then stops reading."""
        application, end = self._application, now() + 0.5
        if application.is_loading() and application.random.random() < 0.1:
            await asyncio.sleep(self._stall)
        while (asked := now()) < end:
            try:
                event = await events.next(timeout=end - asked)
            except TimeoutError:
                return
            assert event is not None, "a subscription that follows has no end"
            self._count += 1
            if isinstance(event, rille.Deletion):
                what = {"key": event.key, "is_prefix": event.is_prefix, "version": event.version}
                self._recorder.note("deletion", subscriber=self._name, id=event.place, **what)
            elif isinstance(event, rille.Gap):
                self._recorder.note("gap", subscriber=self._name, id=event.place)
            else:
                self._recorder.note("delivery", subscriber=self._name, asked=asked, **describe(event))
            # A backlog is handed over without waiting, which would starve the prompt subscriber.
            if self._name != PROMPT:
                await asyncio.sleep(0)
