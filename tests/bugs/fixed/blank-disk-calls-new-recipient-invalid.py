"""An open wait outlasts its node's restart, and `Invalid` means that a call can never work.

A revision has added n2 to the `to` of two types, and has raised a `max_bytes`. A program on n0 waits until n2 has a replicated record.
n0 gets a blank disk, and starts out of range. It knows that it may have lost a revision, and says "catching up" for an unknown type.
So it must for a command to n2 and a large write, and the open wait must go on.
So must a wait for a file, whose type the revision has addressed to n0.
With --control, n0 loses only its log, and the directory keeps its revision.
"""

import threading
import time

import rille

from lab import CONTROL, FOLDER, verdict
from record_lab import kind, team
from revision_lab import apply, await_revision, blank_disk, table

order = kind("order", "all", "time-sensitive", expiry="30s", to=["n0", "n1"], max_bytes=100)
plan = kind("plan", "all", "key", files=True, to=["n2"])
radio, nodes = team(3, [kind("science", "all", "key", to=["n1"]), order, plan])
victim, lander, spare = nodes
radio.groups(nodes)
for node in nodes:
    node.start()


def edit(file: dict) -> None:
    table(file, "science")["to"].append("n2")
    table(file, "plan")["to"].append("n0")
    table(file, "order").update(to=["n0", "n1", "n2"], max_bytes=1000)


apply(lander, edit, *nodes)
radio.groups([victim, lander])
client, outcomes = rille.Client(victim.dir), {}
client.wait_replicated(receipt := client.write("science", "", b"basalt"), timeout=30)


def note(name: str, call) -> None:
    try:
        outcomes[name] = "done" if call() else "no"
    except rille.Error as error:
        outcomes[name] = type(error).__name__


waiting = threading.Thread(
    target=note, args=["the open wait", lambda: client.wait_received(receipt, "n2", timeout=90)]
)
waiting.start()
time.sleep(1)
radio.groups()
victim.kill()
victim.wipe() if CONTROL else blank_disk(victim)
victim.start()
receiving = threading.Thread(
    target=note,
    args=["a file", lambda: client.receive_file("plan", "route", into=FOLDER / "received", timeout=90)],
)
(FOLDER / "received").mkdir()
receiving.start()
note("a command", lambda: client.call("order", "n2", b"stop", timeout=2))
note("a write of 500 bytes", lambda: client.write("order", "", bytes(500)))
radio.groups(nodes)
await_revision(1, victim)
(FOLDER / "route").write_text("north")
rille.Client(lander.dir).send_file("plan", FOLDER / "route")
waiting.join()
receiving.join()
note("the same write later", lambda: client.write("order", "", bytes(500)))
is_done = outcomes["the open wait"] == outcomes["a file"] == outcomes["the same write later"] == "done"
verdict(is_done and not {"Invalid", "TooLarge"} & set(outcomes.values()), str(outcomes))
