#!/usr/bin/env python3
"""Runs many teams, and shows where the host's time goes and what late records have waited for.

    sysctl kernel.task_delayacct=1
    bench/host/measure.py OUT target/release/rille SCENARIO --teams 150 --seed 1

It needs root and `perf`, and takes about a third of a core itself.
"""

import argparse
import json
import os
import re
import resource
import subprocess
import time
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from typing import Any

import causes
from threads import TICKS, Thread, Threads, Times

STEP = 0.1
DEADLINE = 0.5
# From the moment when a team's nodes serve until its time 0.
WAKE_UP = 1.0
PHASES = ["the nodes serve", "the shift is over", "the team is checked"]
HOST = [
    "clock",
    "user",
    "kernel",
    "idle",
    "stolen",
    "cpu_stall",
    "io_stall",
    "writes",
    "MB",
    "flushes",
    "disk_ms",
]

Report = dict[str, Any]
# For each phase, when the team of each seed ended it.
Phases = dict[str, dict[int, float]]


def read_host(disk: Path) -> list[float]:
    ticks = [int(word) / TICKS for word in Path("/proc/stat").read_text().split()[1:9]]
    user, nice, system, idle, iowait, irq, softirq, stolen = ticks
    stalls = [int(Path(f"/proc/pressure/{it}").read_text().split()[4][6:]) / 1e6 for it in ("cpu", "io")]
    io = [int(word) for word in disk.read_text().split()]
    cores = [user + nice, system + irq + softirq, idle + iowait, stolen]
    return [time.monotonic(), *cores, *stalls, io[4], io[6] * 512 / 1e6, io[15], io[7]]


def read_phases(log: Path) -> Phases:
    phases: Phases = {phase: {} for phase in PHASES}
    offset = time.monotonic() - time.time()
    for stamp, phase, seed in re.findall(rf"(\S+) DEBUG ({'|'.join(PHASES)}) seed=(\d+)", log.read_text()):
        phases[phase][int(seed)] = datetime.fromisoformat(stamp).timestamp() + offset
    return phases


def ranks(values: list[float]) -> list[float]:
    """When half had come, 90%, and all."""
    return [sorted(values)[round(share * (len(values) - 1))] for share in (0.5, 0.9, 1)]


def show_host(title: str, rows: list[list[float]]) -> None:
    rise = [last - first for first, last in zip(rows[0], rows[-1], strict=True)]
    print(title, ", ".join(f"{name} {it / rise[0]:.2f}" for name, it in zip(HOST[1:], rise[1:], strict=True)))


def show_threads(threads: list[Thread], end: float) -> None:
    print("\n| thread | user, % | kernel | queue for a core | disk | asleep | wakes a second |")
    for role in ("main", "commit", "lazy-sync", "applications", "radio"):
        parts = [thread.during(0, end) for thread in threads if thread.role == role]
        clock, run, queue, disk, user, kernel, wakes = Times(*map(sum, zip(*parts, strict=True)))
        shares = [user, kernel, queue, disk, clock - run - queue - disk]
        print(f"| {role} |", *(f"{100 * it / clock:.2f} |" for it in shares), f"{wakes / clock:.0f} |")


def show_late(report: Report, threads: list[Thread], phases: Phases, seed: int, began: float) -> None:
    """Lays each late record that the report lists beside the waits of the five threads that it passes."""
    by_team: dict[int, list[Thread]] = defaultdict(list)
    for thread in threads:
        by_team[seed + thread.team].append(thread)
    longest: Counter[str] = Counter()
    examples: dict[int, str] = {}
    for late in report["violations"]:
        writer = re.search(r"(\S+)'s \S+ written at", late["evidence"])
        if late["promise"] != "P6" or not writer or late["seed"] not in by_team:
            continue
        due = phases[PHASES[0]][late["seed"]] + WAKE_UP + late["at_s"]
        path = {
            ("", "applications"): "applications",
            (writer[1], "main"): "writer",
            (writer[1], "commit"): "commit",
            ("", "radio"): "radio",
            (late["node"], "main"): "reader",
        }
        waits: Counter[str] = Counter()
        for thread in by_team[late["seed"]]:
            if stage := path.get((thread.node, thread.role)):
                times = thread.during(due - DEADLINE, due)
                for cause in ("run", "queue", "disk"):
                    waits[f"{stage} {cause}"] += round(1000 * getattr(times, cause))
        cause, millis = waits.most_common(1)[0]
        longest[cause if millis >= 100 else "none of 100 ms"] += 1
        examples[late["seed"]] = (
            f"{due - began:.1f} s, {late['node']} {late['evidence']}: {waits.most_common(4)}"
        )
    print("\nLate records by their longest wait:", dict(longest.most_common()))
    print(*list(examples.values())[:12], sep="\n")


def show_report(report: Report) -> None:
    urgent, nodes = report["urgent"], report["nodes"]
    print(f"\npicture_share {report['picture_share']}, late {urgent['late']} of {urgent['count']},", end=" ")
    print(
        f"violations {report['violations_by_promise']}, a node {nodes['mean_cpu_percent']}%, {report['driver']}"
    )
    print("writes", urgent["write_ms"], "\ndeliveries", urgent["delay_ms"])
    print("connected claims", report["claims"]["connected_delay_ms"])
    others = [it for it in report["violations"] if it["promise"] != "P6"]
    print(*sorted(others, key=lambda it: it["promise"])[:12], sep="\n")
    worst = sorted(report.get("host", []), key=lambda row: -row["late"])[:10]
    print("worst seconds", [tuple(row.values()) for row in worst])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("out", type=Path, help="a new directory for the results, on the disk to watch")
    parser.add_argument("rille")
    parser.add_argument("scenario")
    parser.add_argument("--teams", type=int, default=150)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--every", type=int, default=3, help="follow the threads of one team in so many")
    parser.add_argument("--profile-at", type=int, default=40, help="when 20 s of profile begin")
    parser.add_argument("--functions", type=int, default=0, help="how many to list for each thread")
    args = parser.parse_args()
    if Path("/proc/sys/kernel/task_delayacct").read_text().strip() != "1":
        parser.error("the kernel counts no waits for the disk; run `sysctl kernel.task_delayacct=1`")
    args.out.mkdir(parents=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    device = args.out.stat().st_dev
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

    command = [args.rille, "run", args.scenario, f"--teams={args.teams}", f"--seed={args.seed}", "--json"]
    record = ["perf", "record", "-qag", "-e", "cpu-clock", "-F", "149", "-o", str(args.out / "perf.data")]
    with open(args.out / "report.json", "w") as output, open(args.out / "log", "w") as log:
        began = time.monotonic()
        runner = subprocess.Popen([*command, "--log=info,rille_run=debug"], stdout=output, stderr=log)
    perf = subprocess.Popen(["sh", "-c", f'sleep {args.profile_at}; "$@" sleep 20', "sh", *record])
    # The samples must be on time when nothing else is.
    os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))
    threads, host = Threads(runner.pid, args.every), [read_host(disk)]
    while runner.poll() is None:
        if len(host) % 5 == 0:
            threads.discover()
        threads.sample()
        host.append(read_host(disk))
        time.sleep(STEP - (time.monotonic() - began) % STEP)
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    print(f"{time.monotonic() - began:.1f} s, with {used.ru_utime + used.ru_stime:.0f} s of processor time")
    perf.wait()

    report, phases = json.loads((args.out / "report.json").read_text()), read_phases(args.out / "log")
    print(f"of which the nodes took {report['tally']['usage']['cpu_s']:.0f} s")
    for phase, teams in phases.items():
        print(f"{phase}: half, 90%, last at", [round(at - began, 2) for at in ranks(list(teams.values()))])
    show_report(report)
    full, tail = max(phases[PHASES[0]].values()), ranks(list(phases[PHASES[-1]].values()))[1]
    show_host("\nEach second, up to the 90%:", [row for row in host if row[0] < tail])
    show_host("While all play:", [row for row in host if full < row[0] < min(phases[PHASES[1]].values())])
    (args.out / "host.json").write_text(json.dumps([HOST, *([row[0] - began, *row[1:]] for row in host)]))
    show_threads(threads.all, tail)
    show_late(report, threads.all, phases, args.seed, began)
    causes.show(args.out / "perf.data", args.functions)


if __name__ == "__main__":
    main()
