"""The channel that joins the hosts' TAP devices. It shares no code with Rille's own radio model."""

import contextlib
import math
import os
import select
import time
from collections import deque
from dataclasses import dataclass

from scenario import Pair, Scenario

ETHERNET_HEADER = 14


@dataclass
class Air:
    """Totals from time 0."""

    frames: int = 0
    bytes: int = 0
    queue_drops: int = 0
    busy_usable_s: float = 0
    max_lag_ms: float = 0


@dataclass
class Queued:
    frame: bytes
    arrival: float
    tries: int = 0


def is_broadcast(frame: bytes) -> bool:
    return bool(frame[0] & 1)


class Channel:
    """It keeps its own clock, so a late wake-up delays a delivery but costs no capacity."""

    def __init__(self, scenario: Scenario, taps: list[int], zero: float) -> None:
        self.scenario, self.radio, self.taps, self.zero = scenario, scenario.radio, taps, zero
        self.rng = scenario.rng("radio")
        self.queues = [deque[Queued]() for _ in taps]  # the head stays while it is on the air
        self.lost_last: dict[Pair, bool] = {}
        self.sender: int | None = None
        self.free_at, self.airtime = -math.inf, 0.0
        self.air = Air()

    def now(self) -> float:
        return time.monotonic() - self.zero

    def play(self) -> Air:
        """Carries frames until the scenario ends."""
        while (now := self.now()) < self.scenario.duration:
            if self.sender is not None and now >= self.free_at:
                self.finish(self.sender, now)
                self.sender = None
            if self.sender is None:
                self.start_next(now)
            wait = 0.1 if self.sender is None else max(0, self.free_at - self.now())
            for tap in select.select(self.taps, [], [], wait)[0]:
                self.take_frames(self.taps.index(tap))
        return self.air

    def take_frames(self, node: int) -> None:
        now = self.now()
        with contextlib.suppress(BlockingIOError):
            for _ in range(128):
                frame = os.read(self.taps[node], 65536)
                is_ipv4 = frame[12:14] == b"\x08\x00"
                blocked = is_broadcast(frame) and not self.radio["broadcast"]
                if not is_ipv4 or blocked or not self.scenario.awake(node, now):
                    continue
                if len(self.queues[node]) < self.radio["queue_frames"]:
                    self.queues[node].append(Queued(frame, now))
                elif now >= 0:
                    self.air.queue_drops += 1

    def start_next(self, now: float) -> None:
        for node, queue in enumerate(self.queues):
            if queue and not self.scenario.awake(node, now):
                queue.clear()
        arrivals = {node: queue[0].arrival for node, queue in enumerate(self.queues) if queue}
        if arrivals:
            start = max(self.free_at, min(arrivals.values()))
            self.sender = self.rng.choice([node for node, arrival in arrivals.items() if arrival <= start])
            size = len(self.queues[self.sender][0].frame) - ETHERNET_HEADER
            self.airtime = self.radio["frame_overhead_us"] / 1e6 + size * 8 / self.radio["rate_bps"]
            self.free_at = start + self.airtime

    def finish(self, sender: int, now: float) -> None:
        queued = self.queues[sender][0]
        broadcast, addressee = is_broadcast(queued.frame), queued.frame[5]
        listeners = [node for node in self.scenario.nodes if broadcast or node == addressee]
        heard = [node for node in listeners if self.hears(sender, node)]
        for node in heard:
            os.write(self.taps[node], queued.frame)
        queued.tries += 1
        if broadcast or heard or queued.tries > self.radio["unicast_retries"]:
            self.queues[sender].popleft()
        if self.free_at >= 0:
            self.air.max_lag_ms = max(self.air.max_lag_ms, (now - self.free_at) * 1e3)
            self.air.frames += 1
            self.air.bytes += len(queued.frame) - ETHERNET_HEADER
            if heard or self.scenario.any_usable(self.scenario.pairs, self.free_at):
                self.air.busy_usable_s += self.airtime

    def hears(self, sender: int, listener: int) -> bool:
        loss = self.scenario.loss(sender, listener, self.free_at)
        if loss is None:
            return False
        if self.radio["loss_burst"] > 1 and loss < 1:  # two states, with the same mean loss
            recovery = 1 / self.radio["loss_burst"]
            loss = 1 - recovery if self.lost_last.get((sender, listener)) else recovery * loss / (1 - loss)
        lost = self.lost_last[sender, listener] = self.rng.random() < loss
        return not lost
