"""A file that is sent and not cancelled arrives, and has its name (guide/files.md).

The sender's node is frozen for 0.2 s. One program cancels the old plan and gives up. Another then sends a new plan.
--send: the call that is given up sends another plan.  --control: the node is not frozen.
"""
# Variants: --send

import asyncio
import sys

import rille
from rille.rille_pb2 import Transfer

from record_lab import FOLDER, kind, race, team, until, verdict

radio, (lander, rover) = team(2, [kind("file", "all", "key", files=True)])
radio.groups([lander.start(), rover.start()])
names = [f"plan-{i}" for i in range(120)]
for text in "old", "given up", "new":
    (FOLDER / text).write_text(text)


def send(text: str, name: str):
    return lambda client: client.send_file("file", FOLDER / text, name=name)


def cancel(name: str):
    return lambda client: client.remove_file("file", name)


async def main():
    for name in names:
        await race(
            lander, send("given up", name) if "--send" in sys.argv else cancel(name), send("new", name)
        )


def received(name: str) -> str:
    try:
        recipient.receive_file("file", name, into=FOLDER / "files", timeout=2)
    except TimeoutError:
        return "nothing"
    return (FOLDER / "files" / name).read_text()


def await_delivery() -> None:
    assert until(lambda: all(file.state == Transfer.STATE_DELIVERED for file in sender.transfers()), 30)


sender, recipient = rille.Client(lander.dir), rille.Client(rover.dir)
for name in names:
    send("old", name)(sender)
await_delivery()
asyncio.run(main())
await_delivery()
wrong = [text for text in map(received, names) if text != "new"]
verdict(not wrong, f"{len(wrong)} of {len(names)} names do not give the new plan: {set(wrong) or ''}")
