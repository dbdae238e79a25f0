"""Audits Rille's promises on real nodes. `run` does it all on one machine; the rest is for separate ones."""

import argparse
import asyncio
import functools
import gc
import multiprocessing
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from . import beacons, grpc_bridge, load, mesh, people, report, team
from .conductor import EVENTS, Conductor, Settings
from .load.application import Application
from .machine import DISK_ACTIONS, Machine
from .record import Recorder, now

_MIB = 1 << 20
_SAME_HOST_CLOCK_ERROR = 0.002
_DRIFT = 0.02
"""Crystals that are 30 parts in a million apart drift by less in ten minutes."""
_STALL_SECONDS = 90
"""A healed team that gets no closer to the end for this long has hung. It is no speed target."""
_BEACON_PORT, _MESH_PORT = 7456, 7457


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser(
        "run", help="start a team, load it, inject faults, heal it and check the record"
    )
    run.add_argument("--laps", type=int, default=1, choices=range(1, 4), help="how often each fault comes")
    run.add_argument(
        "--nodes", type=int, default=team.MIN_NODES, choices=range(team.MIN_NODES, 29), metavar="N"
    )
    run.add_argument("--seed", type=int, default=1, help="draws the faults")
    run.add_argument(
        "--mixed", action="store_true", help="add relays, an observer, a radio, wants, commands and files"
    )
    run.add_argument("--upkeep", action="store_true", help="add roll calls, a change of the key and a clone")
    run.add_argument(
        "--changes", action="store_true", help="add deleted prefixes and backups of running nodes"
    )
    run.add_argument("--revisions", action="store_true", help="add revisions of the team's types")
    run.add_argument("--auto", action="store_true", help="declare no rate, as a team does by default")
    run.add_argument("--fast", type=int, metavar="RATE", help="bits a second of frames for a single node")
    run.add_argument(
        "--upgrade-from", type=Path, metavar="BINARY", help="start on this release, and upgrade node by node"
    )
    run.add_argument(
        "--rounds", nargs="+", choices=EVENTS, metavar="EVENT", help="play only these, each once: %(choices)s"
    )
    run.add_argument("--dir", type=Path, help="keep the files here; otherwise only a failed run keeps them")
    init = commands.add_parser("init", help="make a team for separate machines")
    init.add_argument("dir", type=Path)
    init.add_argument("addresses", nargs="+", help="each node's IPv4 address")
    record = commands.add_parser("record", help="load one node and record its answers, until killed")
    record.add_argument(
        "--start", type=Path, metavar="BINARY", help="inspect the disk and start the node too"
    )
    record.add_argument("--prefixes", action="store_true", help="delete prefixes too")
    record.add_argument("--disk", choices=DISK_ACTIONS, default="keep", help="what --start does to the disk")
    record.add_argument(
        "--hosts",
        nargs="+",
        default=[],
        metavar="ADDRESS",
        help="of rover-0, rover-1 and so on, newcomers too",
    )
    retire = commands.add_parser("retire", help="retire a node, and record that")
    add = commands.add_parser("add", help="add a node, make its directory beside this one, and record that")
    forge = commands.add_parser("forge", help="present foreign tokens and floors, and record that")
    note = commands.add_parser("note", help="record a fault of this host that begins now")
    check = commands.add_parser("check", help="check a finished record")
    check.add_argument(
        "paths", type=Path, nargs="+", help="files of the record, or directories that hold them"
    )
    check.add_argument(
        "--clock-error", type=float, default=_DRIFT, help="seconds that remain once offsets are corrected"
    )
    for each in (record, retire, add, forge, note):
        each.add_argument("dir", type=Path, help="the directory of this host's node")
        each.add_argument("file", type=Path, help="the .jsonl file to add to, which must outlast the faults")
    retire.add_argument("dead", help="the node to retire")
    add.add_argument("newcomer", metavar="NAME[=ADDRESS]")
    note.add_argument("fault", choices=["clock step", "slow disk", "full disk"])
    note.add_argument("--seconds", type=float, default=0, help="how long the disk's trouble lasts")
    for each in (run, init, add):
        each.add_argument("--binary", type=Path, default=Path("target/release/rille"))
    for each in (run, init):
        each.add_argument("--unicast", action="store_true", help="a radio without broadcast")
        each.add_argument("--rate", type=int, default=1_000_000, help="the radio's bits a second")
        each.add_argument("--budget", type=int, default=6, help="each disk's MiB")
    for each in (run, record):
        each.add_argument("--bytes-a-second", type=int, default=2000, help="of images, from each node")
    for each in (run, check):
        host = each.add_mutually_exclusive_group()
        host.add_argument("--deadline", action="store_true", help="check P6 and waits too, on idle machines")
        host.add_argument("--busy", action="store_true", help="judge no time, on overloaded machines")
    arguments = parser.parse_args()
    grpc_bridge.use_if_inherited()
    if getattr(arguments, "upgrade_from", None):
        grpc_bridge.use()
    if arguments.command == "run" and arguments.mixed and arguments.deadline:
        parser.error("--deadline cannot tell who was a neighbour in a --mixed team")
    return arguments


async def run(arguments: argparse.Namespace) -> int:
    directory = (arguments.dir or Path(tempfile.mkdtemp(prefix="rille-audit-"))).absolute()
    conductor = Conductor(
        Settings(
            arguments.binary.absolute(),
            directory,
            arguments.nodes,
            arguments.laps,
            arguments.seed,
            arguments.rate,
            not arguments.auto,
            arguments.fast,
            not arguments.unicast,
            arguments.budget * _MIB,
            arguments.bytes_a_second,
            arguments.mixed,
            arguments.upkeep,
            arguments.changes,
            arguments.revisions,
            arguments.upgrade_from and arguments.upgrade_from.absolute(),
            arguments.rounds and list(dict.fromkeys(arguments.rounds)),
        )
    )
    judge = functools.partial(
        report.judge, [directory / "records"], _SAME_HOST_CLOCK_ERROR, arguments.deadline, arguments.busy
    )
    task = asyncio.current_task()
    assert task
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    try:
        await conductor.play()
        progress, progressed = None, now()
        while True:
            await conductor.watch()
            history, findings = judge()
            if progress != (progress := len(history.all["delivery"])):
                progressed = now()
            if not any(finding.pending for finding in findings) or now() - progressed > _STALL_SECONDS:
                break
    finally:
        conductor.stop()
    conductor.inspect()
    history, at_last = judge()
    # What the stop has cut off is owed no end.
    findings = [each for each in findings if each.pending] + [each for each in at_last if not each.pending]
    report.show(history, findings)
    if findings or arguments.dir:
        print(f"The record and the nodes' directories are in {directory}")
    else:
        shutil.rmtree(directory)
    return int(bool(findings))


async def record(arguments: argparse.Namespace) -> None:
    members = team.Team.of(arguments.dir)
    recorder = Recorder(arguments.file, members.me)
    hosts = {team.name(index): address for index, address in enumerate(arguments.hosts)}
    peers = {name: address for name, address in hosts.items() if name != members.me}
    parts = [asyncio.create_task(beacons.exchange(peers, recorder, _BEACON_PORT))] if peers else []
    # A full collection of the imported modules would stall the subscriber that P6 is timed by.
    gc.freeze()
    try:
        if peers and members.broadcast:
            radio = (list(peers.values()), _MESH_PORT, int(members.rate))
            multiprocessing.get_context("fork").Process(target=mesh.serve, args=radio, daemon=True).start()
        if arguments.start:
            machine = Machine(arguments.start.absolute(), arguments.dir, recorder)
            await machine.start(arguments.disk)
            parts.append(asyncio.create_task(machine.watch()))
        application = Application(arguments.dir, recorder, arguments.bytes_a_second, arguments.prefixes)
        await asyncio.gather(load.play(application), *parts)
    except Exception:
        recorder.note("crash", why=f"the application failed: {traceback.format_exc()}")
        raise


async def intervene(arguments: argparse.Namespace) -> None:
    recorder = Recorder(arguments.file, team.Team.of(arguments.dir).me)
    match arguments.command:
        case "retire":
            await people.retire(arguments.dir, recorder, arguments.dead)
        case "add":
            await people.add(arguments.binary, arguments.dir, recorder, arguments.newcomer)
        case "forge":
            await people.present_forgeries(arguments.dir, recorder)
        case "note" if arguments.fault == "clock step":
            recorder.note("clock")
        case "note":
            recorder.note("outage", fault=arguments.fault, since=now(), t=now() + arguments.seconds)


def main() -> int:
    arguments = parse()
    match arguments.command:
        case "run":
            return asyncio.run(run(arguments))
        case "init":
            members = [f'address = "{address}"' for address in arguments.addresses]
            transport = (
                '[transport]\nkind = "unicast"' if arguments.unicast else team.emulated(_MESH_PORT, True)
            )
            team.create(
                arguments.binary, arguments.dir, members, transport, arguments.rate, arguments.budget * _MIB
            )
        case "record":
            asyncio.run(record(arguments))
        case "check":
            history, findings = report.judge(
                arguments.paths, arguments.clock_error, arguments.deadline, arguments.busy
            )
            report.show(history, findings)
            return int(bool(findings))
        case _:
            asyncio.run(intervene(arguments))
    return 0


try:
    sys.exit(main())
except (OSError, ValueError, subprocess.CalledProcessError) as error:
    sys.exit(f"error: {error}")
except (KeyboardInterrupt, asyncio.CancelledError):
    sys.exit("interrupted")
