"""A wait takes a round trip on idle air (api.md), and a disagreement stops only its own type (team-file.md).

One neighbour has yet to get the new type `alert`, and 500 alerts wait for it. Then a warning, which all nodes know, waits for any node.
--control: that neighbour has the type.
"""

import asyncio
import time

import rille

from record_lab import CONTROL, kind, team, until, verdict

alert = kind("alert", "all", "time-sensitive", expiry="600s")
radio, nodes = team(3, [kind("warning", "all", "time-sensitive", expiry="8s"), alert])
if not CONTROL:
    file = nodes[1].dir / "team.toml"
    file.write_text(file.read_text().replace(alert, ""))
radio.groups([node.start() for node in nodes])
assert until(lambda: all(node.status()["recovered"] for node in nodes), 30)


async def main():
    rover, waits = rille.AsyncClient(nodes[0].dir), []
    for _ in range(500):
        waits.append(asyncio.ensure_future(rover.confirm(await rover.write("alert", "", b"x"), "n1")))
        await asyncio.sleep(0.012)
    began = time.monotonic()
    answer = await rover.confirm(await rover.write("warning", "", b"x"))
    verdict(
        answer.name == "RECEIVED",
        f"the warning's wait says {answer.name} after {time.monotonic() - began:.1f} s",
    )


asyncio.run(main())
