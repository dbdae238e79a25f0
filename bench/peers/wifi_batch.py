"""Runs the experiments in a file side by side, unless they have a report already, and prints their table."""

import argparse
import fnmatch
import json
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from batch import cell
from scenario import Table

HERE = Path(__file__).resolve().parent
# Each column's figure, and its number of decimals.
COLUMNS: dict[str, tuple[Callable[[Table], float | None], int]] = {
    "picture %": (lambda report: report["picture_share"] * 100, 1),
    "delivered %": (lambda report: report["delivered_share"] * 100, 1),
    "goodput kbit/s": (lambda report: report["goodput_bps"] / 1e3, 0),
    "p99 ms": (lambda report: report["urgent"]["delay_ms"]["p99"], 0),
    "max ms": (lambda report: report["urgent"]["delay_ms"]["max"], 0),
    "sent air %": (lambda report: report["air"]["busy_share"] * 100, 0),
    "collided %": (lambda report: report.get("wifi", {}).get("collided_share", 0) * 100, 1),
}
TOTALS = ["late / count", "warnings late / count", "wrong", "busiest %", "lag ms", "load"]


def reports_of(folder: Path, seeds: list[str]) -> list[Table]:
    return [json.loads(path.read_text()) for seed in seeds for path in folder.glob(f"*_{seed}/report.json")]


def row(label: str, reports: list[Table]) -> list[str]:
    def late(tables: list[Table]) -> str:
        late, count = (sum(table[key] for table in tables) for key in ("late", "count"))
        return f"{late} / {count} ({late / max(count, 1):.2%})"

    def wrong(report: Table) -> int:  # the peers' adapters repeat warnings on purpose
        return int(report["corrupt"] + report["config"].startswith("rille.") * sum(report["wrong"].values()))

    broken = any(report["died"] or report["rig"]["unready"] for report in reports)
    busiest = [max(report["wifi"]["busy_at"]) for report in reports if "wifi" in report]
    return [
        label + " BROKEN" * broken,
        str(len(reports)),
        *(cell(map(figure, reports), decimals) for figure, decimals in COLUMNS.values()),
        late([report["urgent"] for report in reports]),
        late([report["types"]["warning"] for report in reports if "warning" in report["types"]]),
        str(sum(map(wrong, reports))),
        f"{statistics.median(busiest) * 100:.0f}" if busiest else "",
        f"{max(report['rig']['radio_max_lag_ms'] for report in reports):.0f}",
        f"{max(report['load_average'] for report in reports):.0f}",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("labels", nargs="*", default=["*"], help="patterns, such as 'star-*'")
    parser.add_argument("--file", type=Path, default=HERE / "wifi_experiments.txt")
    parser.add_argument("--seeds", default="21,22,23")
    parser.add_argument("--jobs", type=int, default=16, help="runs at once; 0 prints the table alone")
    parser.add_argument("--out", type=Path, default=HERE / "out/wifi")
    args = parser.parse_args()
    seeds = args.seeds.split(",")
    lines = [line.split() for line in args.file.read_text().splitlines() if line.strip() and line[0] != "#"]
    chosen = {label: rest for label, *rest in lines if any(fnmatch.fnmatch(label, p) for p in args.labels)}
    with ThreadPoolExecutor(args.jobs or 1) as pool:
        for seed in seeds:
            for label, options in chosen.items():
                if args.jobs and not reports_of(args.out / label, [seed]):
                    command = [sys.executable, str(HERE / "wifi.py"), *options]
                    command += ["--seed", seed, "--out", str(args.out / label)]
                    pool.submit(subprocess.run, command, stdout=subprocess.DEVNULL, check=False)
                    time.sleep(1)  # spreads the load of starting
    rows = [["experiment", "runs", *COLUMNS, *TOTALS], ["---"] * (len(COLUMNS) + len(TOTALS) + 2)]
    for label in chosen:
        reports = reports_of(args.out / label, seeds)
        rows += [row(label, reports)] if reports else []
    print("\n".join("| " + " | ".join(cells) + " |" for cells in rows))


if __name__ == "__main__":
    main()
