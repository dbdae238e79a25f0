"""Two workers share a cursor. One is still busy with the last finding when the node is restored from a backup. The other acknowledges a new finding.

Then the first acknowledges its own. A cursor never moves back, but the new finding comes again.
With --control, the two acknowledgements come in the other order.
"""

import time

import rille

from lab import CONTROL, need, verdict
from record_lab import kind, team, texts

radio, nodes = team(3, [kind("finding", "all", "key")])
rover = nodes[0]
radio.groups(nodes)
for node in nodes:
    node.start()
client = rille.Client(rover.dir)


def write(text: str) -> None:
    receipt = client.write("finding", "", text.encode())
    for node in nodes[1:]:
        need(lambda: client.wait_received(receipt, node.name, timeout=30), 0, f"{text} did not arrive")


write("monday")
rover.stop()
backup = rover.back_up()
for day in ("tuesday", "wednesday"):
    rover.start()
    write(day)
    rover.stop()
rover.start()
time.sleep(2)
slow = client.subscribe("finding", cursor="workers")
need(lambda: texts(slow, 1) == ["monday", "tuesday", "wednesday"], 0, "the first worker lacks findings")
slow_token = slow.token()
slow.close()

rover.stop()
rover.restore(backup)
radio.groups(nodes[1:])
rover.start()
client.write("finding", "", b"new")
quick = client.subscribe("finding", cursor="workers")
need(lambda: "new" in texts(quick, 1), 0, "the second worker lacks the new finding")
for token in (slow_token, quick.token()) if CONTROL else (quick.token(), slow_token):
    client.acknowledge("workers", token)

radio.groups(nodes)
write("last")
again = texts(client.subscribe("finding", cursor="workers"), 3)
verdict(again == ["last"], f"all but the last finding were acknowledged, and the cursor gives {again}")
