"""A stored token is refused, and repeats no record, when every disk of the team is put back from a backup (P3).

a gets a new disk, and both nodes are backed up after its first finding. It boots and writes four more times. A subscriber has read all, and
its token has no links, as 0.6.0's client leaves it. Both backups are put back. --control: the token has its links.
"""

import shutil

import rille
from rille import rille_pb2 as proto
from rille._progress import _TOKEN_TAG

import values_lab as lab

team = lab.Team("ab")
a, b = team.start()
a.stop(), a.wipe(), b.stop()
team.start()
findings = b.client().subscribe("finding")
for boot in range(5):
    with a.client() as client:
        client.wait_replicated(client.write("finding", str(boot), b"x"), timeout=30)
    findings.next(timeout=30)
    token = proto.Token.FromString(findings.token().removeprefix(_TOKEN_TAG))
    for node in (a, b):
        node.stop()
        if boot == 0:
            shutil.copytree(node.dir / "log", node.dir / "backup")
        if boot == 4:
            node.wipe()
            shutil.copytree(node.dir / "backup", node.dir / "log")
    team.start()
for mark in [] if lab.CONTROL else token.marks:
    mark.version = 0
a.client().write("finding", "new", b"x")
try:
    findings = b.client().subscribe("finding", token=_TOKEN_TAG + token.SerializeToString())
    first = getattr(findings.next(timeout=60), "key", "a gap")
except rille.Invalid:
    first = "a refusal"
lab.verdict(first in ("new", "a refusal"), f"the token has had 0 to 4, and gets {first}")
