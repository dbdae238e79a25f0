"""The application that loads one node. It may be killed at any moment, and goes on from its saved state."""

import asyncio

from .. import team
from . import claims, features, reads, subscribers, writes
from .application import Application


async def play(application: Application) -> None:
    """Loads the node until the load is to end, and then keeps reading until it is cancelled."""
    parts = [reads.play, subscribers.play]
    parts += [writes.play, claims.play] * (application.team.me != team.OBSERVER)
    parts += [features.play] * application.team.is_mixed
    await asyncio.gather(application.keep_state(), *(part(application) for part in parts))
