"""Without --force, `retire` refuses a node whose `all` records have arrived in part.

A rover's backlog of small findings is cut off, and `retire` is refused for the bytes that are missing. After a clean restart of the
lander the same command retires the rover, if the last frame happened to end with a record. So eight teams try it, each with its records at another offset.
--control: no restart.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rille

from files_lab import CONTROL, Team, need, verdict


def play(shift: int) -> tuple[str, int]:
    team = Team("lander", "rover=member", rate_bps=50_000)
    lander, rover = team.nodes
    with rille.Client(rover.start().dir) as client:
        for number in range(2000):
            client.write("finding", "", number.to_bytes(3 if number else 3 + shift))
    lander.start()
    need(lambda: lander.call("sub", "finding", "--no-follow").stdout, 20, "nothing arrives")
    rover.kill()
    time.sleep(1)
    first = lander.call("retire", "rover", "--yes", "--timeout", "20s").stderr.decode()
    if not CONTROL:
        lander.stop()
        lander.start()
    return first, lander.call("retire", "rover", "--yes", "--timeout", "20s").returncode


with ThreadPoolExecutor(4) as pool:
    refused = [
        (first.split()[1], then) for first, then in pool.map(play, range(8)) if "yet to arrive" in first
    ]
need(lambda: refused, 0, "no first try was refused")
verdict(
    all(then for _, then in refused),
    f"the bytes missing at the first try, and the second's status: {refused}",
)
