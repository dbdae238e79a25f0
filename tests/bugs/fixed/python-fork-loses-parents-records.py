#!/usr/bin/env python3
"""`all` records reach every application once, and what is lost is a gap (P3). A program with a `rille.Client` may `fork` (api.md).

Threads of a program follow the findings, which another process writes. Its main thread starts `multiprocessing` children that only sleep, and
never touch the client. The parent's subscriptions then lack records in the middle, with no gap and no error, and their tokens pass them.
--writes: three of its threads do the writing, and some calls never return. --children: the same, but the verdict is on the children, of which some die of a signal.
--other-grpc: the program has made a gRPC channel before it imports rille. --asyncio: each thread follows with an asyncio client. --control: the children are started with `subprocess`, which runs no handlers of `fork`.
"""
# Variants: --writes, --other-grpc

import asyncio
import collections
import faulthandler
import multiprocessing
import resource
import subprocess
import sys
import threading
import time

import grpc

if "--other-grpc" in sys.argv:
    other = grpc.insecure_channel("unix:nothing.sock")
    # gRPC's handlers may also hang the program. This ends it with status 1.
    faulthandler.dump_traceback_later(200, exit=True)

import rille

import lab
from clients_lab import CONTROL, team

WRITES = "--writes" in sys.argv or "--children" in sys.argv
WRITER = """import itertools, rille, sys, time
client = rille.Client(sys.argv[1])
for number in itertools.count():
    client.write("finding", str(number), b""), time.sleep(0.005)"""
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
node = team(2)[0]
client, ends, skips, counts, returned = rille.Client(node.dir), collections.Counter(), [], [0] * 6, {}
heard = [0.0] * 6
# Missing bytes can also corrupt a message.
threading.excepthook = lambda it: skips.append(repr(it.exc_value))


def note(index: int, event) -> None:
    if not WRITES and int(event.key) != counts[index]:
        skips.append(f"{counts[index] - 1} then {event.key}")
    counts[index], heard[index] = int(event.key) + 1, time.monotonic()


async def follow_in_loop(index: int) -> None:
    async for event in await rille.AsyncClient(node.dir).subscribe("finding"):
        note(index, event)


def follow(index: int) -> None:
    if "--asyncio" in sys.argv:
        asyncio.run(follow_in_loop(index))
    for event in client.subscribe("finding"):
        note(index, event)


def write(index: int) -> None:
    while True:
        returned[index] = time.monotonic()
        try:
            client.write("finding", "0", b""), time.sleep(0.01)
        except rille.OutcomeUnknown:
            pass


stuck = lambda: sum(time.monotonic() - it > 20 for it in list(returned.values()))
has_failed = (lambda: set(ends) - {0}) if "--children" in sys.argv else (lambda: skips or stuck())
if not WRITES:
    lab.started.append(subprocess.Popen([sys.executable, "-c", WRITER, node.dir], stderr=subprocess.DEVNULL))
for index in range(6):
    threading.Thread(target=write if WRITES and index < 3 else follow, args=[index], daemon=True).start()
end = time.monotonic() + 90
while time.monotonic() < end and not has_failed():
    if CONTROL:
        ends[subprocess.call(["sleep", "0.02"])] += 1
    else:
        child = multiprocessing.get_context("fork").Process(target=time.sleep, args=[0.02])
        child.start(), child.join(10)
        ends[child.exitcode] += 1
        child.kill()
lab.verdict(
    not has_failed() and lab.until(lambda: min(heard[3 * WRITES :]) > end, 60) and not has_failed(),
    f"subscriptions got {skips or 'each in turn'}; {stuck()} writes have hung for 20 s; the children's statuses: {dict(ends)}",
)
