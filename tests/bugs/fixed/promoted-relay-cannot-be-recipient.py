"""A revision can change a type's `to` and each `keep`, and a relay can become a member.

n3 begins as a relay, and no revision may name it. Once it is a member, one must be able to, and n3 must then get the records.
With --control, n3 begins as an observer.
"""

import rille

from lab import CONTROL, give_up, need, verdict
from record_lab import kind, team
from revision_lab import await_revision, table, try_apply

types = [kind("science", "all", "key", to=["n0", "n1"])]
radio, nodes = team(4, types, roles={3: "observer" if CONTROL else "relay"})
radio.groups(nodes)
for node in nodes:
    node.start()


def name_it(file: dict) -> None:
    table(file, "science")["to"].append("n3")


def have_it_keep(file: dict) -> None:
    table(file, "n3", "node")["keep"] = {"science": "always"}


for edit in () if CONTROL else (name_it, have_it_keep):
    b"is a relay" in try_apply(nodes[0], edit).stderr or verdict(False, f"{edit.__name__} passed for a relay")
done = nodes[0].call("team", "change", "--set", "n3", "--role", "member", "--timeout=30s")
done.returncode and give_up(done.stderr.decode())
need(lambda: nodes[3].status().get("role") == "member", 30, "n3 did not become a member")

done = try_apply(nodes[0], lambda file: (name_it(file), have_it_keep(file)))
done.returncode and verdict(False, f"apply says: {done.stderr.decode()}")
await_revision(1, *nodes)
client = rille.Client(nodes[0].dir)
verdict(client.wait_received(client.write("science", "", b"basalt"), "n3", timeout=60), "n3 is a recipient")
