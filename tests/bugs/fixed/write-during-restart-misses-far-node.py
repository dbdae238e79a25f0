"""A warning that is written while its node restarts reaches a node two hops away (P3).

No disk fails, no host reboots, no link changes and no frame is lost. Three nodes stand in a line. n0 writes a warning that lives for five minutes,
and its process stops cleanly. Its program writes a second warning at once. That call waits, as the client does, until n0 is back four seconds later.

Expected: n2 gets both warnings within 20 s, as the relay n1 does. With --control the second call is made after the start.
With --more a third warning follows, which turns the loss into a gap.
"""
# Variants: --more

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import rille

import values_lab as lab

WARNING = '[[type]]\nname = "warning"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "300s"\n'


def shown(client: rille.Client) -> list[str]:
    events = client.subscribe("warning", follow=False)
    return [event.key if isinstance(event, rille.Record) else "a gap" for event in events]


team = lab.Team(["n0", "n1", "n2"], WARNING, broadcast=True)
team.groups(team.nodes[:2], team.nodes[1:])
writer, relay, far = (node.client() for node in team.start())
time.sleep(3)
written = ["first", "second"]
writer.write("warning", "first", b"")
lab.need(lambda: shown(far), 20, "n2 did not get the first warning")
team.nodes[0].stop()
if not lab.CONTROL:
    call = ThreadPoolExecutor().submit(writer.write, "warning", "second", b"")
time.sleep(4)
team.nodes[0].start()
receipt = writer.write("warning", "second", b"") if lab.CONTROL else call.result()
lab.need(lambda: writer.wait_replicated(receipt, timeout=20), 1, "n1 did not save the second warning")
if "--more" in sys.argv:
    time.sleep(3)
    written.append(writer.write("warning", "third", b"").key)
lab.until(lambda: shown(far) == written, 20, step=0.5)
lab.need(lambda: shown(relay) == written, 1, "n1 lacks a warning")
lab.verdict(shown(far) == written, f"n1 shows {shown(relay)}, and n2 shows {shown(far)}")
