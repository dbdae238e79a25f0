"""The audit on one machine: starts a team with its load, injects faults in rounds, and heals it.

Each round has one fault of a disk or change of the team, and two lesser faults at about the same time. The
team is then left alone until all its nodes hear each other and vote, as the promises about disks require.
"""

import asyncio
import contextlib
import itertools
import math
import random
import shutil
import signal
import subprocess
import sys
from collections.abc import AsyncIterator, Awaitable
from dataclasses import dataclass
from pathlib import Path

import rille

from . import people, radio, team
from .conditions import CONNECTED_SECONDS
from .load import writes
from .machine import PATIENCE, WATCH_SECONDS, Machine
from .record import END_OF_LOAD, Recorder, now

_CLOCK_OFFSETS = ["0s", "1h", "-1h", "19d", "-19d", "-20000d"]
_KNOWN_DISK_FAULTS = ["wipe", "damage", "copied-restore", "announced-restore"]
EVENTS = [*_KNOWN_DISK_FAULTS, "join", "death", "two disks", "remade", "new key", "clone"]
_STOPS = ["kill", "kill both", "kill application", "terminate", "kill in a batch", "blackout"]
_LESSER_FAULTS = [*_STOPS, "pause", "pause application", "cut", "one way", "hold", "wake alone", "forgery"]


@dataclass(frozen=True)
class Settings:
    binary: Path
    directory: Path
    nodes: int
    laps: int
    seed: int
    rate: int
    is_rate_declared: bool
    fast_rate: int | None
    broadcast: bool
    budget: int
    bytes_a_second: int
    is_mixed: bool
    has_upkeep: bool
    has_changes: bool
    has_revisions: bool
    earlier_binary: Path | None
    rounds: list[str] | None
    """The event of each round, in place of all of them."""


class _Rover:
    """A node and, unless it is a relay, its application."""

    def __init__(self, settings: Settings, index: int, name: str) -> None:
        self.index = index
        self.name = name
        records, self.directory = settings.directory / "records", settings.directory / "team" / self.name
        self.recorder = Recorder(records / f"{self.name}-faults.jsonl", self.name)
        self.machine = Machine(settings.binary, self.directory, self.recorder)
        self.busy = asyncio.Lock()
        self._command = [sys.executable, "-m", "audit", "record", str(self.directory)]
        self._command += [str(records / f"{self.name}.jsonl"), f"--bytes-a-second={settings.bytes_a_second}"]
        self._command += ["--prefixes"] * settings.has_changes
        self.application: subprocess.Popen[bytes] | None = None

    def start_application(self) -> None:
        if self.name not in team.RELAYS:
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

    async def is_with(self, teammates: list["_Rover"]) -> bool:
        """Whether it votes, and its links to them are up."""
        async with rille.AsyncClient(self.directory, patience=math.inf) as client:
            status = await client.status()
        up = {peer.node for peer in status.peers if peer.link == peer.LINK_UP}
        return status.voting and all(other is self or other.name in up for other in teammates)


class Conductor:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._random = random.Random(settings.seed)
        guests = team.GUESTS * settings.is_mixed
        self._names = guests + [team.name(index) for index in range(settings.nodes + settings.laps + 1)]
        rates = [(settings.rate, settings.fast_rate), *[(team.SECOND_RATE, None)] * settings.is_mixed]
        self._radios = [radio.Radio(len(self._names), *each) for each in rates]
        self._links = asyncio.Lock()
        members, directory = [""] * settings.nodes, settings.directory / "team"
        port, *further = (each.port for each in self._radios)
        transport = team.emulated(port, settings.broadcast)
        binary = settings.earlier_binary or settings.binary
        rate = settings.rate if settings.is_rate_declared else None
        team.create(binary, directory, members, transport, rate, settings.budget, *further)
        self._founders = len(guests) + settings.nodes
        self._rovers = [_Rover(settings, *each) for each in enumerate(self._names[: self._founders])]
        for rover in self._rovers:
            rover.machine.binary = binary
        self._guests, self._living = self._rovers[: len(guests)], self._rovers[len(guests) :]
        self._are_clocks_right = True

    async def play(self) -> None:
        """Returns once every fault has been undone. The team runs on until `stop`."""
        for rover in self._rovers:
            await rover.machine.start()
            rover.start_application()
        events = [*_KNOWN_DISK_FAULTS, "join", "death"]
        rounds = [
            each for _ in range(self._settings.laps) for each in self._random.sample(events, len(events))
        ]
        lesser = itertools.cycle(self._random.sample(_LESSER_FAULTS, len(_LESSER_FAULTS)))
        try:
            await self._settle()
            if self._settings.earlier_binary:
                await self._upgrade()
            await self._add_a_rover_behind_a_cut()
            await self._settle()
            await asyncio.gather(*(self._kill(rover, "blackout", "back-up") for rover in self._living))
            await asyncio.sleep(4)
            await self._play_event("in-place-restore")
            upkeep = ["new key", "clone"] * self._settings.has_upkeep
            if upkeep:
                await self._settle()
                host, running = self._random.sample(self._living, 2)
                async with asyncio.timeout(PATIENCE):
                    await people.retire(
                        host.directory, host.recorder, running.name, force=False, is_heard=True
                    )
            for event in self._settings.rounds or [*rounds, "two disks", "remade", *upkeep]:
                await self._settle()
                if self._settings.has_changes:
                    some = self._random.sample(self._living, 3)
                    await asyncio.gather(*(asyncio.to_thread(each.machine.back_up_running) for each in some))
                self._are_clocks_right = False
                faults = [self._play_event(event), *map(self._play_fault, itertools.islice(lesser, 2))]
                faults += [self._trouble_guests()] if self._guests else []
                faults += [self._revise()] if self._settings.has_revisions else []
                async with asyncio.timeout(PATIENCE), asyncio.TaskGroup() as group:
                    for fault in faults:
                        group.create_task(self._soon(fault))
        except TimeoutError:
            self._rovers[0].recorder.note("crash", why="the team did not get over a round of faults")
        (self._settings.directory / "records" / END_OF_LOAD).touch()

    async def watch(self) -> None:
        """Returns once no node sends records, since a check takes long, or after half a minute."""
        before, end = None, now() + 30
        while now() < end:
            await asyncio.sleep(WATCH_SECONDS)
            for rover in self._rovers:
                rover.machine.note_any_exit()
            if before == (before := [rover.machine.note_traffic() for rover in self._rovers]):
                return

    def stop(self) -> None:
        for rover in self._rovers:
            rover.kill_application()
            rover.machine.kill()

    def inspect(self) -> None:
        """Reads the disks of a team that has stopped."""
        for rover in self._rovers:
            rover.machine.inspect()

    async def _wait(self, least: float, most: float) -> None:
        await asyncio.sleep(self._random.uniform(least, most))

    async def _soon(self, fault: Awaitable[None]) -> None:
        await self._wait(0, 2)
        await fault

    async def _settle(self) -> None:
        since = now()
        async with asyncio.timeout(PATIENCE):
            # The applications note their nodes' links only once a second.
            while now() < since + CONNECTED_SECONDS + 2:
                if not all([await rover.is_with(self._living + self._guests) for rover in self._living]):
                    since = now()
                await asyncio.sleep(0.25)

    async def _upgrade(self) -> None:
        """Node by node, beside other faults. Half of the nodes are killed again in their first start."""

        async def upgrade(rover: _Rover) -> None:
            rover.machine.binary = self._settings.binary
            await self._kill(rover, self._random.choice(["terminate", "kill"]))
            if self._random.random() < 0.5:
                await self._wait(0, 0.2)
                await self._kill(rover, "kill")

        for rover in self._random.sample(self._rovers, len(self._rovers)):
            async with asyncio.timeout(PATIENCE):
                await asyncio.gather(upgrade(rover), self._play_fault(self._random.choice(_LESSER_FAULTS)))
        await self._settle()

    async def _play_event(self, event: str) -> None:
        founders = [rover for rover in self._living if rover.index < self._founders]
        victim, other = self._random.sample(founders, 2)
        if event == "join":
            await self._add_a_rover(other)
        elif event == "death":
            doomed = self._random.choice([rover for rover in founders if rover.name not in team.RECIPIENTS])
            await self._lose_a_rover(doomed, self._living[0])
        elif event == "new key":
            await self._change_key()
        elif event == "clone":
            await self._run_a_clone(victim)
        elif event == "two disks":
            faults = self._random.sample(_KNOWN_DISK_FAULTS, 2)
            await asyncio.gather(
                self._kill(victim, "kill", faults[0]), self._kill(other, "kill both", faults[1])
            )
        elif event == "remade":
            # Only a newcomer has the victim's last records, and the new directory has never heard of it.
            newcomer = self._rovers[-1]
            async with self._split("cut", [victim, newcomer]):
                await self._wait(2, 3)
            async with self._split("cut", [newcomer]):
                await self._kill(victim, "kill", event)
                await self._wait(2, 4)
        else:
            # Out of range, the disk has writes of its own to lose, and the node must do without teammates.
            async with self._split(self._random.choice(["cut", "one way"]), [victim]):
                await self._wait(0, 1.5)
                await self._kill(victim, self._random.choice(["kill", "kill both"]), event)
                await self._wait(0, 2)

    async def _play_fault(self, fault: str) -> None:
        victims = self._random.sample(self._living, self._random.randint(1, 2))
        if fault in ("cut", "one way", "hold"):
            async with self._split(fault, self._random.sample(self._living, self._random.randint(1, 3))):
                await self._wait(1, 2.5 * team.EXPIRY)
        elif fault == "wake alone":
            async with self._split("cut", victims[:1]):
                await self._kill(victims[0], fault)
                await self._wait(1, 2)
        elif fault == "forgery":
            await people.present_forgeries(victims[0].directory, victims[0].recorder)
        else:
            action = self._pause if fault.startswith("pause") else self._kill
            await asyncio.gather(
                *(action(each, fault) for each in (self._living if fault == "blackout" else victims))
            )

    async def _trouble_guests(self) -> None:
        """Some rovers are left with only the guests or the second radio, and guests fail meanwhile."""
        observer, *relays = self._guests
        side = {rover.index for rover in self._random.sample(self._living, self._random.randint(1, 3))}
        fault = self._random.choice(["detour", "second radio only"])
        first, radios = (len(self._guests), self._radios) if fault == "detour" else (0, self._radios[:1])
        others = set(range(first, len(self._names))) - side
        links = [*itertools.product(side, others), *itertools.product(others, side)]
        async with self._set_links(radios, links, radio.DOWN):
            await self._wait(1, 3)
            await asyncio.gather(
                self._kill(observer, self._random.choice(["kill", "kill both", "terminate"])),
                self._kill(
                    self._random.choice(relays), "kill a relay", self._random.choice(["keep", "wipe"])
                ),
            )
            await self._wait(1, 3)
        observer.recorder.note("fault", fault=fault)

    async def _kill(self, rover: _Rover, fault: str, disk: str = "keep") -> None:
        node, application = fault != "kill application", fault in ("kill both", "kill application")
        async with rover.outage(fault):
            if fault == "terminate":
                await rover.machine.terminate()
            elif fault == "kill in a batch":
                await self._kill_in_a_batch(rover)
            elif node:
                rover.machine.kill()
            if application:
                rover.kill_application()
            await self._wait(0, 1.5)
            if node:
                if not self._are_clocks_right:
                    rover.machine.step_clock(self._random.choice(_CLOCK_OFFSETS))
                await rover.machine.start(disk)
            if application:
                rover.start_application()

    async def _kill_in_a_batch(self, rover: _Rover) -> None:
        async with rille.AsyncClient(rover.directory, patience=PATIENCE) as client:
            await client.status()
            calls = [
                asyncio.create_task(writes.write(client, rover.recorder, writes.large_batch()))
                for _ in range(2)
            ]
            await self._wait(0.005, 0.05)
            rover.machine.kill()
            for call in calls:
                call.cancel()
            await asyncio.wait(calls)

    async def _pause(self, rover: _Rover, fault: str) -> None:
        async with rover.outage(fault):
            assert rover.application
            send = rover.machine.signal if fault == "pause" else rover.application.send_signal
            send(signal.SIGSTOP)
            try:
                await self._wait(0.5, 2 * team.EXPIRY)
            finally:
                send(signal.SIGCONT)

    @contextlib.asynccontextmanager
    async def _split(self, fault: str, side: list[_Rover]) -> AsyncIterator[None]:
        """One way, the side hears nobody else. A newcomer's links are cut before it has started."""
        others = set(range(len(self._names))) - {rover.index for rover in side}
        links = list(itertools.product(others, [rover.index for rover in side]))
        if fault != "one way":
            links += [(listener, sender) for sender, listener in links]
        async with self._set_links(self._radios, links, radio.HELD if fault == "hold" else radio.DOWN):
            since = now()
            try:
                yield
            finally:
                for sender, listener in links:
                    if listener < len(self._rovers):
                        self._rovers[listener].recorder.note(
                            "silence", sender=self._names[sender], since=since
                        )
        side[0].recorder.note("fault", fault=fault)

    @contextlib.asynccontextmanager
    async def _set_links(
        self, radios: list[radio.Radio], links: list[tuple[int, int]], state: int
    ) -> AsyncIterator[None]:
        async with self._links:
            for each, link in itertools.product(radios, links):
                each.set_link(*link, state)
            try:
                yield
            finally:
                for each, link in itertools.product(radios, links):
                    each.set_link(*link, radio.UP)

    async def _add_a_rover(self, host: _Rover) -> None:
        name = self._names[len(self._rovers)]
        await people.add(self._settings.binary, host.directory, host.recorder, name)
        rover = _Rover(self._settings, len(self._rovers), name)
        self._rovers.append(rover)
        await rover.machine.start("join")
        rover.start_application()
        self._living.append(rover)

    async def _add_a_rover_behind_a_cut(self) -> None:
        """The last founder misses the newcomer's first start, before any clock or disk has failed."""
        async with asyncio.timeout(PATIENCE), self._split("cut", self._rovers[-1:]):
            await self._add_a_rover(self._rovers[0])
            await asyncio.sleep(5)

    async def _lose_a_rover(self, doomed: _Rover, host: _Rover) -> None:
        """Its teammates keep what it is owed until it is retired. Then it turns out to be alive."""
        self._living.remove(doomed)
        async with doomed.outage("death"):
            doomed.machine.kill()
            await self._wait(2, 5)
            for force in (not self._settings.has_upkeep, True):
                if await people.retire(host.directory, host.recorder, doomed.name, force=force):
                    break
            await doomed.machine.start()

    async def _revise(self) -> None:
        """Two operators at once, each with an edit of their own."""
        hosts = self._random.sample(self._living, 2)
        binary = self._settings.binary
        await asyncio.gather(*(people.revise(binary, host.directory, host.recorder) for host in hosts))

    async def _change_key(self) -> None:
        """Node by node, but for the retired. The nodes must then give up the old key by themselves."""
        binary, directory = self._settings.binary, self._settings.directory / "team"
        rovers = self._living + self._guests
        await people.change_key(binary, directory)
        for rover in self._random.sample(rovers, len(rovers)):
            await people.change_key(binary, rover.directory, f"--to={directory / 'team.key'}")
            await self._wait(0, 1)
        while any((rover.directory / "team.key.old").exists() for rover in rovers):
            await asyncio.sleep(0.25)
        rovers[0].recorder.note("fault", fault="new key")

    async def _run_a_clone(self, rover: _Rover) -> None:
        """A copy of its directory runs at another path while it is away, and asks for its tasks."""
        clone = rover.directory.parent.with_name("clone")
        async with rover.outage("clone"):
            rover.machine.kill()
            await asyncio.to_thread(
                shutil.copytree, rover.directory, clone, ignore=shutil.ignore_patterns("*.sock")
            )
            await rover.machine.start()
            await self._wait(1, 3)
            rover.machine.kill()
            async with rover.machine.replaced_by(clone):
                await people.claim_on_clone(clone, rover.recorder)
            await rover.machine.start()
