"""A stored token is refused, and repeats no record, when every disk of the team is put back from a backup.

Both nodes are backed up after a's first finding. a boots and writes four more times, and a subscriber stores its token after each. Both
backups are put back. No disk knows what the token has passed, so it must be refused before any event, or give just the new finding.
After a refusal, a subscription from the start must give that one.
--control: only a's backup is put back, and the token must resume.
--two-days: b is backed up after the second finding, which the token must not get again.
--old-token: the token has no links, as if 0.6.0 had made it.
"""
# Variants: --two-days, --control, --old-token, --old-token --two-days, --old-token --control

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
keys = []


def read_from(token: bytes | None) -> None:
    findings = a.client().subscribe("finding", token=token)
    while "new" not in keys:
        keys.append(getattr(findings.next(timeout=60), "key", "a gap"))


try:
    read_from(token)
except rille.Invalid as refusal:
    if keys or lab.CONTROL:
        lab.verdict(False, f"the token got {keys}, and then: {refusal}")
    read_from(None)
    saved = [*map(str, range(last_saved + 1)), "new"]
    lab.verdict(keys == saved, f"the token was refused, and a new subscription got {keys}")
lab.verdict(keys == ["new"], f"the token got {keys}")
