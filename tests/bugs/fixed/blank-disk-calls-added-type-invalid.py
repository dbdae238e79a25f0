"""A revision adds types, and n0 has a subscription to one. n0 then gets a blank disk, and starts out of range.

The subscription must go on once n0 has met the team, and other calls must say "catching up" or wait. `Invalid` would say that they
can never work. A typo is still `Invalid` at once on a sound disk, however alone, and on n0 once it has met the team.
With --control, the directory keeps its revision. With --backup, the directory is from before the revision.
"""
# Variants: --backup

import sys
import threading

import rille

from lab import CONTROL, FOLDER, need, verdict
from record_lab import kind, team

radio, nodes = team(3, [kind("finding", "all", "key")])
victim, writer, _ = nodes


def outcome(call) -> str:
    try:
        call()
    except (rille.Error, TimeoutError) as error:
        return type(error).__name__
    return "done"


def expect(wanted: str, what: str, call) -> None:
    (got := outcome(call)) == wanted or verdict(False, f"{what} ended with {got}, and not {wanted}")


def typo() -> None:
    rille.Client(victim.dir).subscribe(["smaple"])


for node in nodes:
    node.start()
expect("Invalid", "a typo in a new team", typo)
radio.groups(nodes)
rille.Client(victim.dir).claim("warm-up", timeout=60)
victim.kill()
backup = victim.back_up()
radio.groups(nodes[1:])
victim.start()
expect("Invalid", "a typo on a lone node", typo)
radio.groups(nodes)

added = [
    kind("sample", "all", "key"),
    kind("tile", "latest", "key"),
    kind("scan", "all", "key", files=True),
    kind("order", "all", "time-sensitive", expiry="15s"),
]
edit = FOLDER / "edit.toml"
edit.write_text("\n".join([writer.call("team", "show").stdout.decode(), *added]))
writer.call("team", "apply", edit, "--timeout=60s")
need(lambda: all(node.status().get("revision") == 1 for node in nodes), 60, "the revision was not taken up")

client = rille.Client(victim.dir)
samples = client.subscribe(["sample"])
served = []
threading.Thread(
    target=lambda: served.append(outcome(lambda: next(iter(client.serve("order"))))), daemon=True
).start()
client.wait_replicated(receipt := client.write("tile", "k", b"v"), timeout=60)
radio.groups(nodes[1:])
victim.kill()
victim.restore(backup) if "--backup" in sys.argv else victim.wipe()
if not CONTROL:
    (victim.dir / "revision.toml").unlink()
victim.start()
rille.Client(writer.dir).write("sample", "", b"basalt")
expect("TimeoutError", "the subscription", lambda: samples.next(2))

calls = {
    "write": ("CatchingUp", lambda: client.write("sample", "", b"")),
    "write_batch": ("CatchingUp", lambda: client.write_batch([("finding", "", b""), ("sample", "", b"")])),
    "delete": ("CatchingUp", lambda: client.delete("tile", "k")),
    "get": ("CatchingUp", lambda: client.get("tile", "k")),
    "scan": ("CatchingUp", lambda: list(client.scan("tile"))),
    "call": ("CatchingUp", lambda: client.call("order", "n1", b"", timeout=5)),
    "send_file": ("CatchingUp", lambda: client.send_file("scan", edit)),
    "remove_file": ("CatchingUp", lambda: client.remove_file("scan", "a")),
    "receive_file": ("TimeoutError", lambda: client.receive_file("scan", "a", into=FOLDER, timeout=0.5)),
    "wait_replicated": ("TimeoutError", lambda: client.wait_replicated(receipt, timeout=0.5)),
}
for name, (wanted, call) in () if CONTROL else calls.items():
    expect(wanted, name, call)
served and verdict(False, f"serve ended with {served}")

radio.groups(nodes)
samples.next(60).payload == b"basalt" or verdict(False, "the subscription gave another record")
expect("Invalid", "a typo once the node has met its team", typo)
verdict(True, "the subscription went on")
