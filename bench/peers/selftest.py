"""Checks the rig's radio and scorer against arithmetic, with plain UDP. Takes about 45 s."""

import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from run import run
from scenario import Table

SECONDS = 40
URGENT = "time-sensitive"
OUTAGES = '[outages]\nscope = "mesh"\nup = 0.4\nmean_up = "1s"'
ONE_NEIGHBOUR = '[[topology]]\nat = "0s"\ngroups = [["a", "b"], ["b", "c", "d"]]'


def play(config: str, senders: str, every: str, size: int, extra: str = "", urgency: str = "key") -> Table:
    text = f"""
        name = "check"
        duration = "{SECONDS}s"
        node = [{{ name = "a" }}, {{ name = "b" }}, {{ name = "c" }}, {{ name = "d" }}]
        type = [{{ name = "t", policy = "all", urgency = "{urgency}" }}]
        load = [{{ type = "t", nodes = {list(senders)}, every = "{every}", arrivals = "periodic", bytes = {size} }}]
        {extra}
    """
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "check.toml")
        path.write_text(text)
        return run(config, path, seed=1, duration=None, warmup=3, out=Path(folder))


def airtime(size: int) -> float:
    return 800e-6 + (size + 28) * 8 / 1e6


def main() -> None:
    with ProcessPoolExecutor(7) as pool:
        jobs = [
            pool.submit(play, "udp.broadcast", "abcd", "10ms", 1472),
            pool.submit(play, "udp.broadcast", "ab", "2ms", 56),
            pool.submit(play, "udp.unicast", "b", "10ms", 200, "[radio]\nloss = 0.5"),
            pool.submit(play, "udp.broadcast", "a", "10ms", 1472, "[radio]\nloss = 0.0", URGENT),
            pool.submit(play, "udp.broadcast", "a", "20ms", 1472, "", URGENT),
            pool.submit(play, "udp.broadcast", "a", "10ms", 200, OUTAGES),
            pool.submit(play, "udp.broadcast", "a", "10ms", 200, ONE_NEIGHBOUR),
        ]
    big, small, unicast, queue, idle, outage, line = (job.result() for job in jobs)
    full_ms = airtime(1472) * 1e3
    checks = [
        ("frames/s, 1500-byte blast", big["air"]["frames"] / SECONDS, 1 / airtime(1472), 0.005),
        ("goodput, 3 listeners, 10% loss", big["goodput_bps"], 3 * 0.9 * 1472 * 8 / airtime(1472), 0.015),
        ("frames/s, 84-byte blast", small["air"]["frames"] / SECONDS, 1 / airtime(56), 0.005),
        ("unicast tries at 50% loss", unicast["air"]["frames"] / SECONDS / 100, 1.875, 0.03),
        ("unicast delivery at 50% loss", unicast["delivered_share"] * 3, 1 - 0.5**4, 0.015),
        ("delay behind a full queue, ms", queue["urgent"]["delay_ms"]["p50"], 64 * full_ms - 5, 0.02),
        ("delay on an idle channel, ms", idle["urgent"]["delay_ms"]["p50"], full_ms, 0.1),
        ("late share at 10% loss", idle["urgent"]["late"] / idle["urgent"]["count"], 0.1, 0.12),
        ("delivery under outages", outage["delivered_share"], 0.9 * outage["usable_s"] / SECONDS, 0.03),
        ("delivery with 1 of 3 in range", line["delivered_share"], 0.3, 0.02),
    ]
    failed = 0
    for what, measured, expected, tolerance in checks:
        ok = abs(measured / expected - 1) <= tolerance
        failed += not ok
        print(f"{'ok  ' if ok else 'FAIL'} {what}: {measured:.5g}, calculated {expected:.5g}")
    print(f"{len(checks) - failed} passed, {failed} failed")
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
