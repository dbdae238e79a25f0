"""Draws a healthy team with about as much to send as its radio can carry. `draw.py SEED [--uneven]` prints it."""

import json
import sys
from dataclasses import dataclass
from random import Random

LAYOUTS = ["full"] * 4 + ["chain", "wide", "ring", "star", "two", "link", "link", "mesh"]


@dataclass
class Workload:
    label: str
    scenario: str


def table(header: str, **keys: object) -> str:
    """A TOML table whose values read the same in JSON."""
    return f"{header}\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


def groups(layout: str, nodes: list[str]) -> tuple[list[list[str]], float]:
    """The groups that hear each other, and about how often each byte must be sent."""
    n = len(nodes)
    match layout:
        case "chain":
            return [nodes[i : i + 2] for i in range(n - 1)], n - 1
        case "wide":
            return [nodes[i : i + 3] for i in range(n - 2)], n / 2
        case "ring":
            return [[nodes[i - 1], nodes[i]] for i in range(n)], n - 2
        case "star":
            return [[nodes[0], node] for node in nodes[1:]], 2
        case "two":
            return [nodes[: n // 2 + 1], nodes[n // 2 :]], 2
        case "link" | "mesh":
            return [nodes], 2.5
        case _:
            return [nodes], 1


def members(nodes: list[str], sleepers: list[str], seconds: int) -> str:
    text = ""
    for index, node in enumerate(nodes):
        text += table("[[node]]", name=node)
        if node in sleepers:
            first = 1 + index * seconds // 2 // len(nodes)
            text += f'sleep = {{ every = "{seconds // 2}s", for = "{seconds // 8}s", first = "{first}s" }}\n'
    return text


def urgent(nodes: list[str], hertz: float) -> str:
    """Rare warnings, and poses unless `hertz` is zero."""
    text = table("[[type]]", name="warning", policy="all", urgency="time-sensitive", expiry="2s")
    text += table("[[load]]", type="warning", nodes=nodes, every="10s", bytes=96)
    if hertz:
        text += table("[[type]]", name="pose", policy="latest", urgency="time-sensitive", expiry="2s")
        every = f"{round(1000 / hertz)}ms"
        text += table("[[load]]", type="pose", nodes=nodes, every=every, arrivals="periodic", bytes=56)
    return text


def bulk(rng: Random, name: str, nodes: list[str], bytes_per_second: float, urgencies: list[str]) -> str:
    """A type whose writers make so much in all."""
    policy = rng.choice(["all", "all", "latest"])
    writers = nodes[-rng.choice([1, len(nodes) // 2, len(nodes), len(nodes)]) :]
    size = rng.choice([30, 200, 1500, 8000, 30_000, 30_000, 200_000])
    size = int(min(max(size, bytes_per_second / 500), bytes_per_second * 3))
    every = f"{round(size * len(writers) / bytes_per_second * 1e6)}us"
    urgency = rng.choice(urgencies)
    keys = {"keys": rng.choice([200, 5000]), "zipf": rng.choice([0.0, 0.9])} if policy == "latest" else {}
    text = table("[[type]]", name=name, policy=policy, urgency=urgency, priority=rng.choice([0, 0, 1, 2]))
    sizes = [size // 2, size * 3 // 2]
    return text + table("[[load]]", type=name, nodes=writers, every=every, bytes=sizes, **keys)


def draw(seed: int, uneven: bool) -> Workload:
    """In an `uneven` workload one type may have 64 times the bytes of another."""
    rng = Random(seed)
    nodes = [f"n{index}" for index in range(rng.choice([3, 4, 5, 6, 8, 8, 8, 10, 12, 16]))]
    rovers, layout = nodes[len(nodes) // 4 :], rng.choice(LAYOUTS)
    rate = rng.choice([250, 500, 1000, 1000, 1000, 2000, 5000]) * 1000
    mtu, loss = rng.choice([1500] * 4 + [1200, 576]), rng.choice([0.0, 0.05, 0.1, 0.1, 0.1, 0.2, 0.3])
    burst, sleeps = rng.choice([1.0] * 4 + [2.0]), rng.random() < 0.5
    hertz = min(10, rate / 1e6 * 60 / len(nodes)) * rng.choice([0, 0.3, 1, 1])
    seconds = max(30, min(200, 90_000_000 // rate))
    heard, copies = groups(layout, nodes)

    text = table("", name=f"workload-{seed}", seed=seed, duration=f"{seconds}s")
    text += table("[radio]", rate_bps=rate, mtu=mtu, loss=loss, loss_burst=burst)
    text += table("[[topology]]", at="0s", groups=heard)
    if layout in ("link", "mesh"):
        up, mean_up = rng.choice([0.3, 0.4, 0.7]), rng.choice(["3s", "8s", "15s"])
        text += table("[outages]", scope=layout, up=up, mean_up=mean_up)
    text += members(nodes, rovers if sleeps else [], seconds) + urgent(rovers, hertz)
    types = rng.choice([2, 3, 4, 6] if uneven else [1, 1, 2, 3, 6])
    volumes = [rng.choice([1, 4, 16, 64]) if uneven else 1 for _ in range(types)]
    urgencies = ["key"] * (5 if uneven else 2) + ["mission-critical"]
    for index, volume in enumerate(volumes):
        text += bulk(rng, f"t{index}", nodes, rate / 8 * 0.8 / copies * volume / sum(volumes), urgencies)
    label = f"{len(nodes)} nodes, {layout}, {rate // 1000} kbps, MTU {mtu}, loss {loss} in runs of {burst}"
    return Workload(f"{label}, poses at {hertz:.1f} Hz{', sleeps' * sleeps}", text)


if __name__ == "__main__":
    print(draw(int(sys.argv[1]), "--uneven" in sys.argv).scenario)
