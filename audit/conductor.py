"""The audit on one machine: starts a team with its load, injects faults, and heals it."""

import asyncio
import contextlib
import itertools
import math
import random
import signal
import subprocess
import sys
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

import rille

from . import radio, team
from .history import REFILL_SECONDS
from .machine import Machine
from .record import Recorder, now

_CLOCK_OFFSETS = ["0s", "1h", "-1h", "19d", "-19d", "-20000d"]


@dataclass(frozen=True)
class Settings:
    binary: Path
    directory: Path
    nodes: int
    seconds: float
    seed: int
    rate: int
    broadcast: bool
    budget: int
    bytes_a_second: int


async def retire(directory: Path, recorder: Recorder, dead: str) -> None:
    async with rille.AsyncClient(directory, patience=math.inf) as client:
        call = recorder.call("retire", dead=dead)
        await client.retire(dead)
        recorder.note("answer", call=call)


class _Rover:
    """A node and its application."""

    def __init__(self, settings: Settings, index: int, until: float) -> None:
        self.index = index
        self.name = f"rover-{index}"
        records, directory = settings.directory / "records", settings.directory / "team" / self.name
        self.recorder = Recorder(records / f"{self.name}-faults.jsonl", self.name)
        clock = f"--clock-offset={_CLOCK_OFFSETS[index % len(_CLOCK_OFFSETS)]}"
        self.machine = Machine(settings.binary, directory, self.recorder, [clock])
        self.busy = asyncio.Lock()
        self._command = [
            sys.executable,
            "-m",
            "audit",
            "record",
            str(directory),
            str(records / f"{self.name}.jsonl"),
        ]
        self._command += [f"--until={until}", f"--bytes-a-second={settings.bytes_a_second}"]
        self.application: subprocess.Popen[bytes] | None = None

    def start_application(self) -> None:
        self.application = subprocess.Popen(self._command, cwd=Path(__file__).parents[1])

    def kill_application(self) -> None:
        if self.application:
            self.application.kill()
            self.application.wait()

    @contextlib.asynccontextmanager
    async def outage(self, fault: str) -> AsyncIterator[None]:
        async with self.busy:
            since = now()
            yield
            self.recorder.note("outage", fault=fault, since=since)


class Conductor:
    def __init__(self, settings: Settings) -> None:
        self._random = random.Random(settings.seed)
        self._radio = radio.Radio(settings.nodes, settings.rate, settings.broadcast)
        members, directory = [""] * settings.nodes, settings.directory / "team"
        team.create(
            settings.binary, directory, members, self._radio.transport, settings.rate, settings.budget
        )
        self._seconds = settings.seconds
        self._until = now() + settings.seconds
        self._rovers = [_Rover(settings, index, self._until) for index in range(settings.nodes)]

    async def play(self) -> None:
        """Returns once every fault has been undone. The team runs on until `stop`."""
        await asyncio.gather(*(rover.machine.start() for rover in self._rovers))
        for rover in self._rovers:
            rover.start_application()
        await asyncio.sleep(3)
        await asyncio.gather(self._harass(), self._lose_disks(), self._lose_a_rover())

    def watch(self) -> None:
        for rover in self._rovers:
            rover.machine.note_any_exit()
            rover.machine.note_traffic()

    def stop(self) -> None:
        for rover in self._rovers:
            rover.kill_application()
            rover.machine.kill()

    async def _wait(self, least: float, most: float) -> None:
        await asyncio.sleep(self._random.uniform(least, most))

    async def _harass(self) -> None:
        """Plays every fault once in any order, and then more until the time is up."""
        faults = ["kill", "kill both", "kill application", "terminate", "pause", "pause application"]
        faults += ["cut", "one way", "hold", "blackout"]
        while now() < self._until:
            for index, fault in enumerate(self._random.sample(faults, len(faults))):
                if now() > self._until + index:
                    return
                await self._play_fault(fault)
                await self._wait(0.5, 3)

    async def _play_fault(self, fault: str) -> None:
        free = [rover for rover in self._rovers if not rover.busy.locked()]
        if fault in ("cut", "one way", "hold"):
            await self._split(fault)
        elif fault == "blackout":
            await asyncio.gather(*(self._kill(rover, fault) for rover in free))
        elif free:
            victims = self._random.sample(free, min(len(free), self._random.randint(1, 2)))
            action = self._pause if fault.startswith("pause") else self._kill
            await asyncio.gather(*(action(rover, fault) for rover in victims))

    async def _kill(self, rover: _Rover, fault: str, disk: str = "keep", seconds: float = 2) -> None:
        node, application = fault != "kill application", fault in ("kill both", "kill application")
        async with rover.outage(fault):
            if fault == "terminate":
                await rover.machine.terminate()
            elif node:
                rover.machine.kill()
            if application:
                rover.kill_application()
            await self._wait(0, seconds)
            if node:
                await rover.machine.start(disk)
            if application:
                rover.start_application()

    async def _pause(self, rover: _Rover, fault: str) -> None:
        async with rover.outage(fault):
            assert rover.application
            send = rover.machine.signal if fault == "pause" else rover.application.send_signal
            send(signal.SIGSTOP)
            await self._wait(0.5, 2 * team.EXPIRY)
            send(signal.SIGCONT)

    async def _split(self, fault: str) -> None:
        side = self._random.sample(self._rovers, self._random.randint(1, len(self._rovers) // 2))
        links = list(itertools.product([rover for rover in self._rovers if rover not in side], side))
        if fault != "one way":
            links += [(listener, sender) for sender, listener in links]
        since = now()
        for sender, listener in links:
            self._radio.set_link(sender.index, listener.index, radio.HELD if fault == "hold" else radio.DOWN)
        await self._wait(1, 3 * team.EXPIRY)
        for sender, listener in links:
            listener.recorder.note("silence", sender=sender.name, since=since)
            self._radio.set_link(sender.index, listener.index, radio.UP)
        side[0].recorder.note("fault", fault=fault)

    async def _lose_disks(self) -> None:
        """Loses up to `disk_faults` disks at once, and no more until those nodes have recovered."""
        for count in itertools.cycle(range(1, team.DISK_FAULTS + 1)):
            victims = self._random.sample(self._rovers[:-1], count)
            for disk in ["back-up", *self._random.sample(["roll-back", "wipe", "damage"], 3)]:
                await self._wait(2, 6)
                fault = self._random.choice(["kill", "kill both"])
                await asyncio.gather(*(self._kill(rover, fault, disk) for rover in victims))
                if not all([await self._recovers(rover) for rover in victims]):
                    return
            if now() + 2 * REFILL_SECONDS > self._until:
                return
            await asyncio.sleep(REFILL_SECONDS)

    async def _recovers(self, rover: _Rover) -> bool:
        async with rille.AsyncClient(rover.machine.directory, patience=math.inf) as client:
            while not (await client.status()).voting:
                if now() > self._until + self._seconds:
                    return False
                await asyncio.sleep(0.2)
        return True

    async def _lose_a_rover(self) -> None:
        """Its teammates keep what it is owed until it is retired. Then it turns out to be alive."""
        await asyncio.sleep(0.6 * self._seconds)
        doomed, operator = self._rovers[-1], self._rovers[0]
        async with doomed.outage("death"):
            doomed.machine.kill()
            await asyncio.sleep(0.15 * self._seconds)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(
                    retire(operator.machine.directory, operator.recorder, doomed.name), 300
                )
            await doomed.machine.start()
