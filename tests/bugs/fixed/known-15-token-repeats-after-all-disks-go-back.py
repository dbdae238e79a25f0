"""A stored token gives each record once (S1), also when every disk of the team is put back from a backup.

Both nodes are backed up after a's first finding. a boots and writes four more times, and a subscriber stores its token after each. Both
backups are put back. Expected: the token does not get the first finding again. It may be refused, as no disk can know.
`--control` puts back only a's.
--two-days: b is backed up after the second finding, which the token must not get again.
--old-token: the token has no links, as if 0.6.0 had made it.
"""
# Variants: --two-days
# Open variants: --old-token

import shutil
import sys

import rille
from rille import rille_pb2 as proto
from rille._progress import _TOKEN_TAG

import values_lab as lab

team = lab.Team("ab")
a, b = team.start()
token, last_saved = None, int("--two-days" in sys.argv)
for boot in range(5):
    with a.client() as client:
        client.wait_replicated(client.write("finding", str(boot), b"x"), timeout=30)
        with client.subscribe("finding", token=token) as findings:
            findings.next(timeout=30)
            token = findings.token()
    for node in (a, b):
        node.stop()
        if boot == (0 if node is a else last_saved):
            shutil.copytree(node.dir / "log", node.dir / "backup")
        if boot == 4 and (node is a or not lab.CONTROL):
            node.wipe()
            shutil.copytree(node.dir / "backup", node.dir / "log")
    team.start()
if "--old-token" in sys.argv:
    old = proto.Token.FromString(token.removeprefix(_TOKEN_TAG))
    for mark in old.marks:
        mark.version = 0
    token = _TOKEN_TAG + old.SerializeToString()
if last_saved:
    lab.need(lambda: len(list(a.client().subscribe("finding", follow=False))) > 1, 30, "a was not refilled")
a.client().write("finding", "new", b"x")
findings, keys = a.client().subscribe("finding", token=token), []
try:
    while "new" not in keys:
        keys.append(getattr(findings.next(timeout=60), "key", "a gap"))
except rille.Invalid as refusal:
    lab.verdict(not keys and not lab.CONTROL, f"the token got {keys}, and then: {refusal}")
lab.verdict(str(last_saved) not in keys, f"the token got {keys}")
