"""Finds out when hosts could not reach each other, and how their clocks differ, without asking Rille."""

import asyncio
import math

from .record import Recorder, clock, now

_PERIOD = 0.05
_SILENCE = 0.4


class _Listener(asyncio.DatagramProtocol):
    def __init__(self, peers: list[str], recorder: Recorder) -> None:
        self._recorder = recorder
        self._heard = dict.fromkeys(peers, now())
        self._least_lags: dict[str, float] = {}
        """For each clock, the least by which this host's was later on hearing it."""

    def datagram_received(self, data: bytes, _: object) -> None:
        match data.decode(errors="replace").split():
            case [peer, its_clock, sent] if peer in self._heard:
                lag = round(now() - float(sent), 6)
                if lag < self._least_lags.get(its_clock, math.inf):
                    self._least_lags[its_clock] = lag
                    self._recorder.note("lag", of=its_clock, seconds=lag)
                self._note_silence(peer)
                self._heard[peer] = now()

    def note_long_silences(self) -> None:
        """A peer may never be heard again, and this process may be killed first."""
        for peer in self._heard:
            self._note_silence(peer)

    def _note_silence(self, peer: str) -> None:
        if now() - self._heard[peer] > _SILENCE:
            self._recorder.note("silence", sender=peer, since=self._heard[peer])


async def exchange(peers: dict[str, str], recorder: Recorder, port: int) -> None:
    """Sends a datagram to each teammate's host twenty times a second, and notes the silences and the lags."""
    transport, listener = await asyncio.get_running_loop().create_datagram_endpoint(
        lambda: _Listener(list(peers), recorder), local_addr=("0.0.0.0", port)
    )
    while True:
        for _ in range(10):
            for address in peers.values():
                transport.sendto(f"{recorder.node} {clock()} {now()}".encode(), (address, port))
            await asyncio.sleep(_PERIOD)
        listener.note_long_silences()
