"""Plays one scenario against one system on ns-3's 802.11, and prints the report as JSON. Needs root."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tomllib
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import run
from radio import Air
from recordings import MAPS
from scenario import Pair, Scenario, Table, is_urgent, pair_of, seconds
from score import read_events

HERE = Path(__file__).resolve().parent
MEAN_DBM, SENSED_DBM, SILENT_DBM, BEFORE_ALL = -60, -85, -200, -1e6


class Phy(NamedTuple):
    standard: str
    broadcast: str
    unicast: str
    broadcast_bps: int


PHYS = {
    "b1": Phy("b", "DsssRate1Mbps", "DsssRate1Mbps", 1_000_000),
    "p1.5": Phy("p", "OfdmRate1_5MbpsBW5MHz", "OfdmRate1_5MbpsBW5MHz", 1_500_000),
    "g1-24": Phy("g", "DsssRate1Mbps", "ErpOfdmRate24Mbps", 1_000_000),
    "g1-54": Phy("g", "DsssRate1Mbps", "ErpOfdmRate54Mbps", 1_000_000),
    "g6-24": Phy("g", "ErpOfdmRate6Mbps", "ErpOfdmRate24Mbps", 6_000_000),
    "g6-54": Phy("g", "ErpOfdmRate6Mbps", "ErpOfdmRate54Mbps", 6_000_000),
    "g24-24": Phy("g", "ErpOfdmRate24Mbps", "ErpOfdmRate24Mbps", 24_000_000),
}
# The groups of nodes that hear each other.
LAYOUTS: dict[str, Callable[[list[str]], list[list[str]]]] = {
    "star": lambda names: [[names[0], name] for name in names[1:]],
    "chain": lambda names: [names[index : index + 2] for index in range(len(names) - 1)],
    "tube": lambda names: [names[index : index + 4] for index in range(0, len(names) - 2, 2)],
}


class WifiChannel:
    """Takes the place of radio.Channel."""

    def __init__(self, scenario: Scenario, taps: list[int], zero: float, args: argparse.Namespace) -> None:
        self.scenario, self.taps, self.zero, self.args = scenario, taps, zero, args
        rng = scenario.rng("signal")
        self.dbm = {pair: MEAN_DBM + rng.uniform(-1, 1) * args.spread_db for pair in scenario.pairs}

    def link(self, pair: Pair, at: float) -> tuple[float, float]:
        """The signal and the extra loss."""
        scenario, (a, b) = self.scenario, pair
        if (loss := scenario.loss(a, b, at)) is not None:
            return self.dbm[pair], loss
        two_hops = any(
            scenario.any_usable([pair_of(a, via)], at) and scenario.any_usable([pair_of(via, b)], at)
            for via in scenario.nodes
            if via not in pair
        )
        sensed = self.args.sense == "all" or (self.args.sense == "two-hops" and two_hops)
        return SENSED_DBM if sensed and scenario.awake(a, at) and scenario.awake(b, at) else SILENT_DBM, 1

    def plan(self) -> str:
        scenario = self.scenario
        lines = [f"tap {tap}" for tap in self.taps]
        for node, flips in enumerate(scenario.sleeps):
            lines += [f"power {at} {node} {index % 2}" for index, at in enumerate(flips)]
        links: dict[Pair, tuple[float, float]] = {}
        for at in sorted({BEFORE_ALL, *scenario.moves}.union(*scenario.sleeps, *scenario.outages.values())):
            for pair in scenario.pairs:
                if links.get(pair) != (link := self.link(pair, at)):
                    links[pair] = link
                    lines.append(f"link {at} {pair[0]} {pair[1]} {link[0]} {link[1]}")
        return "\n".join(lines)

    def play(self) -> Air:
        args, scenario, phy = self.args, self.scenario, PHYS[self.args.radio]
        options = {
            "standard": phy.standard,
            "broadcast": phy.broadcast,
            "unicast": phy.unicast,
            "zero": self.zero,
            "duration": scenario.duration,
            "queue": scenario.radio["queue_frames"],
            "foreign": args.foreign * phy.broadcast_bps / (1560 * 8),  # with the headers and the preamble
            "seed": scenario.seed,
        } | ({"trace": args.trace} if args.trace else {})
        command = [str(HERE / "wifi_radio"), *(f"--{key}={value}" for key, value in options.items())]
        output = subprocess.check_output(command, input=self.plan(), pass_fds=self.taps, text=True)
        self.totals = totals = json.loads(output)
        sending_s = sum(node["sending_s"] for node in totals["nodes"])
        return Air(
            totals["frames"], totals["bytes"], totals["queue_drops"], sending_s, totals["lag_ms"]["max"]
        )

    def figures(self) -> Table:
        scenario, nodes = self.scenario, self.totals["nodes"]

        def collided(links: list[list[int]]) -> float:
            sent, intact = map(sum, zip(*links, strict=True))
            return round(max(0, 1 - intact / sent), 4) if sent else 0

        def share(key: str, node: int) -> float:
            spans = scenario.usable([pair for pair in scenario.pairs if node in pair])
            return round(float(nodes[node][key]) / max(sum(end - start for start, end in spans), 1e-9), 3)

        return {
            "collided_share": collided([link for node in nodes for link in node["links"]]),
            "collided_at": [collided([node["links"][to] for node in nodes]) for to in scenario.nodes],
            "busy_at": [share("busy_s", node) for node in scenario.nodes],
            "sending_at": [share("sending_s", node) for node in scenario.nodes],
            "lag_ms": self.totals["lag_ms"],
        }


def inline(value: object) -> str:
    """As TOML."""
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {inline(item)}" for key, item in value.items()) + " }"
    return "[" + ", ".join(map(inline, value)) + "]" if isinstance(value, list) else json.dumps(value)


def vary(args: argparse.Namespace) -> str:
    """The scenario with the command line's changes. `rille sim` can play it too, but for `--maps`."""
    raw = tomllib.loads(args.scenario.read_text())
    radio = raw.setdefault("radio", {})
    if args.radio != "model":
        radio["rate_bps"] = PHYS[args.radio].broadcast_bps
    radio |= {key: value for key in ("loss", "rate_bps") if (value := getattr(args, key)) is not None}
    if args.duration:
        raw["duration"] = f"{args.duration}s"
    if args.layout:
        raw["topology"] = [
            {"at": "0s", "groups": LAYOUTS[args.layout]([node["name"] for node in raw["node"]])}
        ]
    if args.steady:
        raw.pop("outages", None)
        for node in raw["node"]:
            node.pop("sleep", None)
    for load in raw["load"]:
        if args.maps and load["type"] in MAPS:
            load |= {"recording": MAPS[load["type"]], "stagger": "131.7s"}
    urgent = {kind["name"] for kind in raw["type"] if is_urgent(kind)}
    for load in raw["load"]:
        if load["type"] not in urgent and "every" in load and args.bulk not in (0, 1):
            load["every"] = f"{round(seconds(load['every']) / args.bulk * 1e3)}ms"
    raw["load"] = [load for load in raw["load"] if args.bulk != 0 or load["type"] in urgent]
    return "".join(f"{key} = {inline(value)}\n" for key, value in raw.items())


def wrong_answers(scenario: Scenario, folder: Path) -> Table:
    """Deliveries that go back in a stream or key, skip a bulk `all` record, or are over 100 ms past expiry."""
    logs = [read_events(folder / str(node)) for node in scenario.nodes]
    writes = {write.id: write for node in scenario.nodes for write in scenario.writes(node)}
    puts, counts = {}, Counter[tuple[int, str, int]]()
    for origin, log in enumerate(logs):
        for event in log:
            if event.what == "put":
                write = writes[event.record]
                stream = (
                    origin,
                    write.type,
                    write.key if scenario.types[write.type]["policy"] == "latest" else 0,
                )
                counts[stream] += 1
                puts[event.digest] = stream, counts[stream], event.at
    wrong = Counter(out_of_order=0, skipped=0, expired=0)
    for log in logs:
        last = Counter[tuple[int, str, int]]()
        for event in log:
            if event.what == "got" and event.digest in puts:
                stream, number, written = puts[event.digest]
                kind = scenario.types[stream[1]]
                wrong["out_of_order"] += number <= last[stream]
                wrong["skipped"] += (
                    number > last[stream] + 1 and kind["policy"] == "all" and not is_urgent(kind)
                )
                wrong["expired"] += "expiry" in kind and event.at - written > seconds(kind["expiry"]) + 0.1
                last[stream] = max(number, last[stream])
    return dict(wrong)


def parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("config", help="rille.multicast, rille.unicast, or a peer's system.variant from configs.toml")
    add("scenario", type=run.scenario_path, help="a name in scenarios/, or a .toml file")
    add(
        "--radio", choices=[*PHYS, "model"], default="b1", help="`model` is radio.py, which has no collisions"
    )
    add("--sense", choices=["links", "two-hops", "all"], default="links", help="who senses whose carrier")
    add("--spread-db", type=float, default=6, help="each link's signal is drawn within this of -60 dBm")
    add("--foreign", type=float, default=0, help="the share of the air that a stranger's frames take")
    add("--rate-bps", type=int, help="the rate that Rille is told, instead of the radio's broadcast rate")
    add("--mtu", type=int, help="the MTU that Rille is told")
    add("--loss", type=float, help="random loss on top of collisions, instead of the scenario's")
    add("--layout", choices=LAYOUTS, help="instead of the scenario's topology")
    add("--steady", action="store_true", help="no outages and no sleeps")
    add("--bulk", type=float, default=1, help="writes bulk records this many times as often; 0 for none")
    add("--maps", action="store_true", help="recorded map tiles in place of random bytes")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="changes one of a peer's settings")
    add("--seed", type=int, default=21)
    add("--duration", type=int, help="seconds, instead of the scenario's")
    add("--warmup", type=float, default=25)
    add("--trace", type=Path, help="a file for a line about each frame")
    add("--out", type=Path, default=HERE / "out/wifi", help="gets a folder for this run")
    return parser


def adapter(args: argparse.Namespace) -> tuple[str, Table]:
    system, _, transport = args.config.partition(".")
    if system == "rille":
        return "rille_wifi", {"transport": transport, "mtu": args.mtu}
    system, settings = run.configuration(args.config)
    changes = tomllib.loads("\n".join(args.set))
    if unknown := changes.keys() - settings.keys():
        raise SystemExit(f"{args.config} has no setting {min(unknown)}")
    return system, settings | changes


def play(args: argparse.Namespace) -> Table:
    channels: list[WifiChannel] = []

    def on_wifi(scenario: Scenario, taps: list[int], zero: float) -> Air:
        channels.append(WifiChannel(scenario, taps, zero, args))
        return channels[0].play()

    radio = run.on_model if args.radio == "model" else on_wifi
    args.out.mkdir(parents=True, exist_ok=True)
    path = args.out.resolve() / f"{args.scenario.stem}_{args.seed}.toml"
    path.write_text(vary(args))
    report = run.run(args.config, path, args.seed, None, args.warmup, args.out, radio, adapter(args))
    scenario = Scenario(path, args.seed)
    folder = args.out / f"{args.config}_{scenario.name}_{args.seed}"
    report |= {"wrong": wrong_answers(scenario, folder), "load_average": round(os.getloadavg()[0], 1)}
    report |= {"wifi": channels[0].figures()} if channels else {}
    (folder / "report.json").write_text(json.dumps(report) + "\n")
    shutil.rmtree(folder / "team", ignore_errors=True)
    return report


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    print(json.dumps(play(parser().parse_args())))
