"""Runs systems on the public scenarios side by side, then prints a table of every report in --out."""

import argparse
import itertools
import json
import math
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scenario import Table

HERE = Path(__file__).resolve().parent
SHORT = ["kestrel-short", "patchy-short", "tube-short"]
# Each configuration, and the scenarios that it suits.
MATCHES = {
    "rille.default": [*SHORT, "backlog"],
    "norm.stream162": SHORT,
    "norm.stream162-feed2600": SHORT,
    "norm.stream137-b200": ["backlog"],
    "dds.shaped-slow": SHORT,
    "zenoh.multicast-twice": ["kestrel-short"],
    "zenoh.hub-shaped": ["kestrel-short", "patchy-short"],
    "zenoh.tree-reno": ["tube-short"],
}
SYSTEMS = sorted({config.partition(".")[0] for config in MATCHES})
# Each column's figure, and its number of decimals.
COLUMNS: dict[str, tuple[Callable[[Table], float | None], int]] = {
    "picture %": (lambda report: report["picture_share"] * 100, 1),
    "delivered %": (lambda report: report["delivered_share"] * 100, 1),
    "worst node %": (lambda report: report["worst_node_share"] * 100, 1),
    "goodput kbit/s": (lambda report: report["goodput_bps"] / 1e3, 0),
    "urgent count": (lambda report: report["urgent"]["count"], 0),
    "urgent late": (lambda report: report["urgent"]["late"], 0),
    "urgent p99 ms": (lambda report: report["urgent"]["delay_ms"]["p99"], 0),
    "rig lag ms": (lambda report: report["rig"]["radio_max_lag_ms"], 0),
}


def cell(values: Iterable[float | None], decimals: int) -> str:
    """The median and the range."""
    ranked = sorted(math.inf if value is None else value for value in values)
    figures = (statistics.median(ranked), ranked[0], ranked[-1])
    median, low, high = (f"{figure:.{decimals}f}".replace("inf", "never") for figure in figures)
    return median if low == high else f"{median} ({low}–{high})"


def print_table(reports: Iterable[Table]) -> None:
    groups = defaultdict(list)
    for report in reports:
        groups[report["scenario"], report["config"]].append(report)
    rows = [["scenario", "configuration", "runs", *COLUMNS], ["---"] * (len(COLUMNS) + 3)]
    for (scenario, config), runs in sorted(groups.items()):
        broken = any(run["died"] or run["corrupt"] or run["rig"]["unready"] for run in runs)
        cells = [cell(map(figure, runs), decimals) for figure, decimals in COLUMNS.values()]
        rows.append([scenario, config + " BROKEN" * broken, str(len(runs)), *cells])
    for row in rows:
        print("| " + " | ".join(row) + " |")


def play(config: str, scenario: str, seed: int, out: Path) -> bool:
    command = [sys.executable, str(HERE / "run.py"), config, scenario, f"--seed={seed}", f"--out={out}"]
    return subprocess.run(command, stdout=subprocess.DEVNULL, check=False).returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "systems", nargs="*", help=f"any of {', '.join(SYSTEMS)}; none prints the table alone"
    )
    parser.add_argument("--seeds", default="21,22,23")
    parser.add_argument("--jobs", type=int, default=24, help="runs at once")
    parser.add_argument("--out", type=Path, default=HERE / "out")
    args = parser.parse_args()
    if unknown := set(args.systems) - set(SYSTEMS):
        parser.error(f"no system is called {min(unknown)}")
    seeds = [int(seed) for seed in args.seeds.split(",")]
    runs = []
    with ThreadPoolExecutor(args.jobs) as pool:
        for config, scenarios in MATCHES.items():
            if config.partition(".")[0] not in args.systems:
                continue
            for scenario, seed in itertools.product(scenarios, seeds):
                runs.append(pool.submit(play, config, scenario, seed, args.out))
                time.sleep(1)  # spreads the load of starting
    reports = (json.loads(path.read_text()) for path in args.out.glob("*/report.json"))
    print_table(report for report in reports if report["seed"] in seeds)
    if failed := sum(not run.result() for run in runs):
        raise SystemExit(f"{failed} of {len(runs)} runs failed, and are not in the table")


if __name__ == "__main__":
    main()
