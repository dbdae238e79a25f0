"""`all` records reach every application once links allow.

c is dead. b's subscriber reads a finding of a's new boot, and both disks are then put back. It should get a's next finding.
--control: c runs again.
"""

import shutil

import values_lab as lab

team = lab.Team("abc")
a, b, c = team.start()
a.client().wait_received(a.client().write("finding", "first", b"x"), "b", timeout=30)
c.kill()
for node in (a, b):
    node.stop()
    shutil.copytree(node.dir / "log", node.dir / "backup")
    node.start()
with b.client().subscribe("finding") as findings:
    findings.next(timeout=30)
    a.client().write("finding", "lost", b"x")
    findings.next(timeout=30)
    token = findings.token()
for node in (a, b):
    node.stop()
    node.wipe()
    shutil.copytree(node.dir / "backup", node.dir / "log")
for node in (a, b, c) if lab.CONTROL else (a, b):
    node.start()
a.client().write("finding", "next", b"x")
try:
    key = b.client().subscribe("finding", token=token).next(timeout=30).key
except TimeoutError:
    key = None
lab.verdict(key == "next", f"the token got {key}")
