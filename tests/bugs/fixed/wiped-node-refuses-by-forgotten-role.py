"""An open wait, want or server outlasts its node's restarts, and `Invalid` means that a call can never work (api.md).

A relay has long been a member. A lander waits until that has a finding, and gets a new disk meanwhile.
--serve: the member itself gets the new disk, while its program serves commands.  --control: the node only restarts.
"""
# Variants: --serve

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import rille

from record_lab import CONTROL, kind, team, until, verdict

types = [kind("finding", "all", "key"), kind("command", "all", "time-sensitive", expiry="60s")]
radio, nodes = team(4, types, roles={3: "relay"})
radio.groups([node.start() for node in nodes])
lander, member, threads = rille.Client(nodes[0].dir), rille.Client(nodes[3].dir), ThreadPoolExecutor()
lander.change_team(roles={"n3": "member"}, timeout=30)
assert until(lambda: member.status().role == "member", 30)
time.sleep(6)
radio.groups(nodes[:3])
receipt = lander.write("finding", "", b"basalt")
assert lander.wait_replicated(receipt, timeout=30)
if "--serve" in sys.argv:
    node, call = nodes[3], threads.submit(member.serve("command").next)
else:
    node, call = nodes[0], threads.submit(lander.wait_received, receipt, "n3")
time.sleep(1)
radio.groups()
node.stop()
if not CONTROL:
    node.wipe()
node.start()
time.sleep(2)
radio.groups(nodes)
threads.submit(lander.call, "command", "n3", b"drill")
try:
    verdict(bool(call.result(50)), "the call has had its answer")
except rille.Invalid as error:
    verdict(False, f"the open call has ended in {error!r}")
