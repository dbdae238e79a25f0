#!/usr/bin/env python3
"""Runs teams, and prints the figures by which two builds are compared. It adds no load.

bench/host/summary.py target/release/rille SCENARIO --teams 150 --seed 1
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from threads import TICKS

Report = dict[str, Any]
SHOWN = 5


def run(rille: str, arguments: list[str]) -> tuple[Report, float, float]:
    """Gives the report, and the processor time of the runner and of its nodes."""
    with tempfile.TemporaryFile("w+") as output:
        runner = subprocess.Popen([rille, "run", *arguments, "--json", "--log=error"], stdout=output)
        os.waitid(os.P_PID, runner.pid, os.WEXITED | os.WNOWAIT)
        ticks = Path(f"/proc/{runner.pid}/stat").read_text().rpartition(")")[2].split()[11:15]
        runner.wait()
        output.seek(0)
        user, kernel, nodes_user, nodes_kernel = (int(word) / TICKS for word in ticks)
        return json.loads(output.readlines()[-1]), user + kernel, nodes_user + nodes_kernel


def delays(figures: Report) -> str:
    return "/".join(str(figures[rank]) for rank in ("p50", "p99", "max")) + f" of {figures['count']}"


def show_late(report: Report) -> None:
    seconds = sorted(report.get("host", []), key=lambda row: -row["late"])
    for row in seconds[:SHOWN]:
        print(
            "  second {second}: {late} missed, {busy_percent}% busy, {stolen_ms} ms withheld, "
            "waits for cores {cpu_stall_ms} and disks {io_stall_ms}".format(**row)
        )
    # One for each record, with the other promises first.
    records = {(it["promise"] == "P6", it["seed"], it["at_s"]): it for it in report["violations"]}
    for key in sorted(records)[:SHOWN]:
        print("  {promise} {seed} {evidence:.120}".format(**records[key]))


def main() -> None:
    started = time.monotonic()
    report, runner, nodes = run(sys.argv[1], sys.argv[2:])
    urgent, used, driver = report["urgent"], report["nodes"], report["driver"]
    show_late(report)
    print(f"{report['scenario']}, seed {report['run']['seed']}: late {urgent['late']} of {urgent['count']}")
    print(f"violations {report.get('violations_by_promise', {})}")
    print(f"picture {report['picture_share']}, delivered {report['delivered_share']}")
    print(
        f"p50/p99/max ms: urgent {delays(urgent['delay_ms'])}, claims {delays(report['claims']['connected_delay_ms'])}"
    )
    print(
        f"a node {used['mean_cpu_percent']}%, {used['max_rss_mb']} MB; nodes {nodes:.0f} s, runner {runner:.0f} s"
    )
    print(f"the worst team wrote {sum(used['device_bytes'].values()) / 1e6:.0f} MB")
    print(f"withheld {driver.get('host_stolen_s')} s, in {time.monotonic() - started:.0f} s")


if __name__ == "__main__":
    main()
