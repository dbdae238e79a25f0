"""Plays one scenario against one system, in real time, and prints the report as JSON. Needs root."""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

from hosts import new_host
from radio import Air, Channel
from scenario import Scenario, Table
from score import score

HERE = Path(__file__).resolve().parent


def scenario_path(name: str) -> Path:
    return Path(name if name.endswith(".toml") else HERE / f"../../scenarios/{name}.toml").resolve()


def configuration(name: str) -> tuple[str, Table]:
    """`system.variant` in configs.toml, over that system's `base`."""
    system, _, variant = name.partition(".")
    table = tomllib.loads((HERE / "configs.toml").read_text()).get(system, {})
    if variant not in table:
        raise SystemExit(f"configs.toml has no {name}")
    return system, table.get("base", {}) | table[variant]


def stop(process: subprocess.Popen[bytes]) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def on_model(scenario: Scenario, taps: list[int], zero: float) -> Air:
    return Channel(scenario, taps, zero).play()


def run(
    name: str,
    path: Path,
    seed: int | None,
    duration: float | None,
    warmup: float,
    out: Path,
    radio: Callable[[Scenario, list[int], float], Air] = on_model,
    adapter: tuple[str, Table] | None = None,
) -> Table:
    """`radio` joins the hosts' TAP devices until the run ends. `adapter` stands in for an entry of configs.toml."""
    scenario = Scenario(path, seed, duration)
    system, config = adapter or configuration(name)
    folder = out.resolve() / f"{name}_{scenario.name}_{scenario.seed}"
    shutil.rmtree(folder, ignore_errors=True)
    homes = [folder / str(node) for node in scenario.nodes]
    zero = time.monotonic() + warmup
    spec = {"scenario": str(path), "seed": scenario.seed, "duration": duration, "zero": zero}
    taps, processes = [], []
    with contextlib.ExitStack() as cleanup:
        for index, home in enumerate(homes):
            home.mkdir(parents=True)
            (home / "events").touch()
            argument = json.dumps(spec | {"system": system, "config": config, "index": index})
            with new_host(scenario, index) as tap, open(home / "log", "w") as log:
                cleanup.callback(os.close, tap)
                process = subprocess.Popen(
                    [sys.executable, HERE / "node.py", argument],
                    cwd=home,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
                cleanup.callback(stop, process)
            taps.append(tap)
            processes.append(process)
        os.nice(-10)  # the radio goes before the nodes
        air = radio(scenario, taps, zero)
        os.nice(10)
        died = [scenario.names[node] for node in scenario.nodes if processes[node].poll() is not None]
    report = {
        "config": name,
        "scenario": scenario.name,
        "seed": scenario.seed,
        "duration_s": scenario.duration,
        **score(scenario, homes, air),
        "died": died,
        "settings": config,
    }
    (folder / "report.json").write_text(json.dumps(report) + "\n")
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", help="system.variant, from configs.toml")
    parser.add_argument("scenario", type=scenario_path, help="a name in scenarios/, or a .toml file")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--duration", type=float, help="seconds, instead of the scenario's")
    parser.add_argument("--warmup", type=float, default=25, help="seconds without outages, for discovery")
    parser.add_argument("--out", type=Path, default=HERE / "out")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    print(json.dumps(run(args.config, args.scenario, args.seed, args.duration, args.warmup, args.out)))


if __name__ == "__main__":
    main()
