"""The shares that a radio with unlimited air would give: a record arrives as soon as contacts can carry it."""

import argparse
import itertools
from collections.abc import Iterator
from pathlib import Path

from scenario import Scenario, Write, is_urgent
from score import Tally

# The start and end of a time in which no link changes, and for each node all that a path joins it to.
Stretch = tuple[float, float, list[set[int]]]


def stretches(scenario: Scenario) -> Iterator[Stretch]:
    cuts = {0, scenario.duration, *scenario.moves}.union(*scenario.sleeps, *scenario.outages.values())
    for start, end in itertools.pairwise(sorted(cut for cut in cuts if cut <= scenario.duration)):
        groups = [{node} for node in scenario.nodes]
        for a, b in scenario.pairs:
            if scenario.loss(a, b, (start + end) / 2) is not None:
                joined = groups[a] | groups[b]
                groups = [joined if node in joined else groups[node] for node in scenario.nodes]
        yield start, end, groups


def earliest(write: Write, origin: int, receiver: int, times: list[Stretch]) -> float | None:
    holders = {origin}
    for start, end, groups in times:
        if end > write.at:
            holders = holders.union(*(groups[node] for node in holders))
            if receiver in holders:
                return max(start, write.at)
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="a .toml file, such as wifi.py leaves beside its reports")
    parser.add_argument("--seed", type=int, default=21)
    args = parser.parse_args()
    scenario = Scenario(args.scenario, args.seed)
    tally, times = Tally(scenario), list(stretches(scenario))
    for origin in scenario.nodes:
        writes = [write for write in scenario.writes(origin) if not is_urgent(scenario.types[write.type])]
        for receiver in set(scenario.nodes) - {origin}:
            arrivals = ((write.id, earliest(write, origin, receiver, times)) for write in writes)
            tally.add_pair(origin, receiver, writes, {name: at for name, at in arrivals if at is not None})
    print(f"picture {tally.picture_share():.1%}, delivered {tally.share():.1%}")


if __name__ == "__main__":
    main()
