"""Plays random saturated workloads in `rille sim`, to find where air is wasted or a change has done harm.

With one binary it lists the workloads that leave the most air idle. With two, it lists those in which the second
has lost most against the first.
"""

import argparse
import json
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from statistics import mean

from draw import draw

LISTED = 10


@dataclass
class Result:
    seed: int
    label: str
    picture: float
    delivered: float
    idle: float
    violations: int

    def __str__(self) -> str:
        figures = f"{self.picture:.2f} / {self.delivered:.2f}, {self.idle:4.0%} idle"
        return f"seed {self.seed:5}: {figures}; {self.label}"


def play(binary: str, uneven: bool, seed: int) -> Result:
    workload = draw(seed, uneven)
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(workload.scenario)
        file.flush()
        # The exit status is 1 after a violation too, so the report decides.
        run = subprocess.run([binary, "sim", file.name, "--json"], stdout=subprocess.PIPE, check=False)
    report = json.loads(run.stdout)
    idle, violations = report["air"]["account"]["idle"], report["violation_count"]
    return Result(seed, workload.label, report["picture_share"], report["delivered_share"], idle, violations)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+", help="one or two builds of rille")
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--uneven", action="store_true", help="give the types very different volumes")
    args = parser.parse_args()

    seeds = range(args.first, args.first + args.count)
    with ThreadPoolExecutor(args.jobs) as pool:
        builds = [list(pool.map(partial(play, binary, args.uneven), seeds)) for binary in args.binaries]
    for binary, results in zip(args.binaries, builds, strict=True):
        picture, delivered = mean(r.picture for r in results), mean(r.delivered for r in results)
        broken = [result.seed for result in results if result.violations]
        print(f"{binary}: mean {picture:.3f} / {delivered:.3f}; violations in seeds {broken}")
    if len(builds) == 1:
        print(*sorted(builds[0], key=lambda result: -result.idle)[:LISTED], sep="\n")
    else:
        changes = [(new.picture - old.picture, new) for old, new in zip(builds[0], builds[-1], strict=True)]
        for change, result in sorted(changes, key=lambda pair: pair[0])[:LISTED]:
            print(f"{change:+.2f} {result}")


if __name__ == "__main__":
    main()
