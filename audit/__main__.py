"""Audits Rille's promises on real nodes. `run` does it all on one machine; the rest is for separate ones."""

import argparse
import asyncio
import gc
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from . import beacons, load, report, team
from .conductor import Conductor, Settings, retire
from .load.application import Application
from .machine import DISK_ACTIONS, WATCH_SECONDS, Machine
from .record import Recorder, now

_MIB = 1 << 20
_SAME_HOST_CLOCK_ERROR = 0.002
_STALL_SECONDS = 90
"""A healed team that gets no closer to the end for this long has hung. It is no speed target."""


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser(
        "run", help="start a team, load it, inject faults, heal it and check the record"
    )
    run.add_argument("--seconds", type=float, default=45, help="how long the faults last")
    run.add_argument(
        "--nodes", type=int, default=team.MIN_NODES, choices=range(team.MIN_NODES, 33), metavar="N"
    )
    run.add_argument("--seed", type=int, default=1, help="draws the faults")
    run.add_argument("--unicast", action="store_true", help="a radio without broadcast; raise --rate for it")
    run.add_argument("--dir", type=Path, help="keep the files here; otherwise only a failed run keeps them")
    init = commands.add_parser("init", help="make a unicast team for separate machines")
    init.add_argument("dir", type=Path)
    init.add_argument("addresses", nargs="+", help="each node's IPv4 address")
    record = commands.add_parser("record", help="load one node and record its answers, until killed")
    record.add_argument("--until", type=float, required=True, help="the Unix time at which the load ends")
    record.add_argument(
        "--start", type=Path, metavar="BINARY", help="inspect the disk and start the node too"
    )
    record.add_argument("--disk", choices=DISK_ACTIONS, default="keep", help="what --start does to the disk")
    record.add_argument("--beacon-port", type=int, help="watch the links to the other hosts on this UDP port")
    retiring = commands.add_parser("retire", help="retire a node, and record that")
    check = commands.add_parser("check", help="check a finished record")
    check.add_argument(
        "paths", type=Path, nargs="+", help="files of the record, or directories that hold them"
    )
    check.add_argument(
        "--clock-error", type=float, default=_SAME_HOST_CLOCK_ERROR, help="between hosts, seconds"
    )
    for each in (record, retiring):
        each.add_argument("dir", type=Path, help="the directory of this host's node")
        each.add_argument("file", type=Path, help="the .jsonl file to add to, which must outlast the faults")
    retiring.add_argument("dead", help="the node to retire")
    for each in (run, init):
        each.add_argument("--binary", type=Path, default=Path("target/release/rille"))
        each.add_argument("--rate", type=int, default=8_000_000, help="the radio's bits a second")
        each.add_argument(
            "--budget", type=int, default=8, help="each disk's MiB; the largest record is an eighth"
        )
    for each in (run, record):
        each.add_argument("--bytes-a-second", type=int, default=50_000, help="of map data, from each node")
    for each in (run, check):
        each.add_argument("--deadline", action="store_true", help="check P6 and waits too, on idle machines")
    return parser.parse_args()


async def run(arguments: argparse.Namespace) -> int:
    directory = (arguments.dir or Path(tempfile.mkdtemp(prefix="rille-audit-"))).absolute()
    conductor = Conductor(
        Settings(
            arguments.binary.absolute(),
            directory,
            arguments.nodes,
            arguments.seconds,
            arguments.seed,
            arguments.rate,
            not arguments.unicast,
            arguments.budget * _MIB,
            arguments.bytes_a_second,
        )
    )
    task = asyncio.current_task()
    assert task
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    try:
        await conductor.play()
        progress, progressed = None, now()
        while True:
            await asyncio.sleep(WATCH_SECONDS)
            conductor.watch()
            history, findings = report.judge(
                [directory / "records"], _SAME_HOST_CLOCK_ERROR, arguments.deadline
            )
            if progress != (progress := len(history.all["delivery"])):
                progressed = now()
            if not any(finding.pending for finding in findings) or now() - progressed > _STALL_SECONDS:
                break
    finally:
        conductor.stop()
    report.show(history, findings)
    if findings or arguments.dir:
        print(f"The record and the nodes' directories are in {directory}")
    else:
        shutil.rmtree(directory)
    return int(bool(findings))


async def record(arguments: argparse.Namespace) -> None:
    members = team.Team.of(arguments.dir)
    recorder = Recorder(arguments.file, members.me)
    parts = []
    # A full collection of the imported modules would stall the subscriber that P6 is timed by.
    gc.freeze()
    try:
        if arguments.start:
            machine = Machine(arguments.start.absolute(), arguments.dir, recorder, [])
            await machine.start(arguments.disk)
            parts.append(machine.watch(arguments.until))
        if arguments.beacon_port:
            parts.append(beacons.exchange(members, recorder, arguments.beacon_port))
        application = Application(arguments.dir, recorder, arguments.until, arguments.bytes_a_second)
        await asyncio.gather(load.play(application), *parts)
    except Exception:
        recorder.note("crash", why=f"the application failed: {traceback.format_exc()}")
        raise


def main() -> int:
    arguments = parse()
    match arguments.command:
        case "run":
            return asyncio.run(run(arguments))
        case "init":
            members = [f'address = "{address}"' for address in arguments.addresses]
            transport = '[transport]\nkind = "unicast"'
            team.create(
                arguments.binary, arguments.dir, members, transport, arguments.rate, arguments.budget * _MIB
            )
        case "record":
            asyncio.run(record(arguments))
        case "retire":
            recorder = Recorder(arguments.file, team.Team.of(arguments.dir).me)
            asyncio.run(retire(arguments.dir, recorder, arguments.dead))
        case "check":
            history, findings = report.judge(arguments.paths, arguments.clock_error, arguments.deadline)
            report.show(history, findings)
            return int(bool(findings))
    return 0


try:
    sys.exit(main())
except (OSError, ValueError, subprocess.CalledProcessError) as error:
    sys.exit(f"error: {error}")
except (KeyboardInterrupt, asyncio.CancelledError):
    sys.exit("interrupted")
