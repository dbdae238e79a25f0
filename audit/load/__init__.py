"""The application that loads one node. It may be killed at any moment, and goes on from its saved state."""

import asyncio

from . import claims, reads, subscribers, writes
from .application import Application


async def play(application: Application) -> None:
    """Loads the node until the load is to end, and then keeps reading until it is cancelled."""
    parts = [writes.play, reads.play, subscribers.play, claims.play]
    await asyncio.gather(application.keep_state(), *(part(application) for part in parts))
