"""Checks the bridge against 802.11 arithmetic, with plain UDP sockets in the namespaces. Needs root."""

import contextlib
import os
import select
import socket
import statistics
import struct
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import wifi
from hosts import BROADCAST, new_host
from scenario import Scenario, address

SECONDS, PORT, PAYLOAD = 15, 7700, 1472
PSDU_BITS = (1500 + 8 + 24 + 4) * 8  # IP, LLC, MAC header, FCS
# Microseconds for each frame of one saturated sender: DIFS, the mean backoff, the preamble, the bits, and any ACK.
B1 = 50 + 15.5 * 20 + 192 + PSDU_BITS
B1_UNICAST = B1 + 10 + 192 + 14 * 8
G6 = 50 + 7.5 * 20 + 20 + 4 * -(-(PSDU_BITS + 22) // 24) + 6
G54_UNICAST = 50 + 7.5 * 20 + 20 + 4 * -(-(PSDU_BITS + 22) // 216) + 6 + 10 + 34
P15 = 106 + 7.5 * 21 + 80 + 16 * -(-(PSDU_BITS + 22) // 24)


def contended(senders: int) -> float:
    """Intact broadcasts a second at 1 Mbps, if each sender picks each slot with the chance 2 / (CW + 2)."""
    chance = 2 / 33
    idle = (1 - chance) ** senders
    return senders * chance * (1 - chance) ** (senders - 1) * 1e6 / (idle * 20 + (1 - idle) * (B1 - 310))


class Case(NamedTuple):
    name: str
    options: str
    senders: int
    offered: float  # frames a second from each
    expected: float  # frames a second at node 0
    unicast: bool = False


CASES = [
    Case("light load", "", 1, 10, 10),
    Case("broadcast", "", 1, 120, 1e6 / B1),
    Case("broadcast, 10% loss", "--loss 0.1", 1, 120, 0.9e6 / B1),
    Case("unicast", "", 1, 120, 1e6 / B1_UNICAST, unicast=True),
    Case("7 senders", "--spread-db 0", 7, 30, contended(7)),
    Case("OFDM 1.5 Mbps", "--radio p1.5", 1, 200, 1e6 / P15),
    Case("802.11g, 6 Mbps broadcast", "--radio g6-54", 1, 600, 1e6 / G6),
    Case("802.11g, 54 Mbps unicast", "--radio g6-54", 1, 2500, 1e6 / G54_UNICAST, unicast=True),
    Case("2 hidden senders, OFDM", "--radio p1.5 --layout star --spread-db 0", 2, 200, 0),
    Case("2 hidden senders, DSSS", "--layout star --spread-db 0", 2, 120, 0),
]


def measure(case: Case) -> str:
    args = wifi.parser().parse_args(
        ["-", "backlog", f"--duration={SECONDS}", "--loss=0", *case.options.split()]
    )
    with tempfile.TemporaryDirectory() as folder:
        (path := Path(folder) / "scenario.toml").write_text(wifi.vary(args))
        scenario = Scenario(path)
    taps, sockets, delays = [], [], []
    for node in scenario.nodes:
        with new_host(scenario, node) as tap:
            taps.append(tap)
            sockets.append(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
            sockets[-1].setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    sockets[0].bind(("", PORT))
    zero, to = time.monotonic() + 3, (address(0) if case.unicast else BROADCAST, PORT)
    channel = wifi.WifiChannel(scenario, taps, zero, args)
    os.nice(-10)
    with ThreadPoolExecutor(1) as pool:
        playing, due = pool.submit(channel.play), zero - 1
        while (now := time.monotonic()) < zero + SECONDS:
            if now >= due:
                due += 1 / case.offered
                for sender in sockets[1 : 1 + case.senders]:
                    with contextlib.suppress(BlockingIOError):
                        sender.sendto(struct.pack("d", now).ljust(PAYLOAD), socket.MSG_DONTWAIT, to)
            if select.select(sockets[:1], [], [], max(0, due - now))[0]:
                (sent,) = struct.unpack_from("d", sockets[0].recv(PAYLOAD))
                delays += [time.monotonic() - sent] * (time.monotonic() >= zero)
        playing.result()
    rate, figures = len(delays) / SECONDS, channel.figures()
    is_good = abs(rate - case.expected) <= (0.05 * case.expected or 2)
    return (
        f"{'ok' if is_good else 'FAILED':6} {case.name:26} {rate:7.1f} frames/s, theory "
        f"{case.expected:6.1f}; collided {figures['collided_at'][0]:.1%}; "
        f"delay p50 {statistics.median(delays or [0]) * 1e3:.1f} ms; lag p99 {figures['lag_ms']['p99']:.2f} ms"
    )


if __name__ == "__main__":
    with ProcessPoolExecutor(len(CASES), max_tasks_per_child=1) as processes:
        lines = list(processes.map(measure, CASES))
    print("\n".join(lines))
    raise SystemExit(any(line.startswith("FAILED") for line in lines))
