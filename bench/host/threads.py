"""Follows what the kernel counts for each thread of a `rille run`: time on a core, in its queue, and on the disk."""

import bisect
import contextlib
import os
import re
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

TICKS = os.sysconf("SC_CLK_TCK")


class Times(NamedTuple):
    """A thread's totals in seconds, but for `wakes`. `user` and `kernel` are coarser than their sum, `run`."""

    clock: float
    run: float
    queue: float
    disk: float
    user: float
    kernel: float
    wakes: float

    def since(self, before: "Times") -> "Times":
        return Times(*(mine - theirs for mine, theirs in zip(self, before, strict=True)))


@dataclass
class Thread:
    team: int
    node: str
    role: str
    schedstat: int
    stat: int
    false_disk: float = 0
    samples: list[Times] = field(default_factory=list)

    def sample(self) -> None:
        run, queue, wakes = map(int, os.pread(self.schedstat, 99, 0).split())
        stat = os.pread(self.stat, 999, 0).rpartition(b")")[2].split()
        disk, user, kernel = int(stat[39]) / TICKS, int(stat[11]) / TICKS, int(stat[12]) / TICKS
        now = time.monotonic()
        # Now and then the kernel counts a wait for the disk as if it had begun when the host started.
        if disk - self.false_disk > (self.samples[-1].disk if self.samples else 0) + now * 0.9:
            self.false_disk = disk - (self.samples[-1].disk if self.samples else 0)
        disk -= self.false_disk
        self.samples.append(Times(now, run / 1e9, queue / 1e9, disk, user, kernel, wakes))

    def during(self, start: float, end: float) -> Times:
        """From the last sample before `start` to the first after `end`. A wait counts when it ends."""
        first = bisect.bisect(self.samples, (start,)) - 1
        last = min(bisect.bisect(self.samples, (end,)), len(self.samples) - 1)
        return self.samples[last].since(self.samples[max(first, 0)])


class Threads:
    """The threads of one team in `every`."""

    def __init__(self, runner: int, every: int) -> None:
        self.runner, self.every = runner, every
        self.living: dict[int, Thread] = {}
        self.all: list[Thread] = []
        self.nodes: dict[int, tuple[int, str]] = {}
        self.seen: set[int] = set()

    def discover(self) -> None:
        for pid in {int(name) for name in os.listdir("/proc") if name.isdigit()} - self.seen:
            with contextlib.suppress(OSError):
                command = Path(f"/proc/{pid}/cmdline").read_text()
                found = re.search(
                    rf"\x00tether\x00{self.runner}\x00node\x00.*/team-(\d+)/([^\x00]+)", command
                )
                if found and int(found[1]) % self.every == 0:
                    self.nodes[pid] = int(found[1]), found[2]
                if found:
                    self.seen.add(pid)
        for pid in [self.runner, *self.nodes]:
            try:
                tids = {int(tid) for tid in os.listdir(f"/proc/{pid}/task")}
            except OSError:
                self.nodes.pop(pid, None)
                continue
            for tid in tids - self.living.keys():
                with contextlib.suppress(OSError):
                    self.add(pid, tid)

    def add(self, pid: int, tid: int) -> None:
        task = Path(f"/proc/{pid}/task/{tid}")
        name = (task / "comm").read_text().strip()
        of_team = re.fullmatch(r"team-(\d+)(-radio)?", name)
        if pid == self.runner and of_team and int(of_team[1]) % self.every == 0:
            team, node, role = int(of_team[1]), "", "radio" if of_team[2] else "applications"
        elif pid != self.runner and (tid == pid or name in ("commit", "lazy-sync")):
            (team, node), role = self.nodes[pid], "main" if tid == pid else name
        else:
            return
        schedstat, stat = (os.open(task / file, os.O_RDONLY) for file in ("schedstat", "stat"))
        thread = Thread(team, node, role, schedstat, stat)
        thread.sample()
        self.living[tid] = thread
        self.all.append(thread)

    def sample(self) -> None:
        for tid, thread in list(self.living.items()):
            try:
                thread.sample()
            except OSError:
                os.close(thread.schedstat)
                os.close(thread.stat)
                del self.living[tid]
