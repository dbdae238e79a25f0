#!/usr/bin/env python3
"""A node that wakes alone on an intact disk works at once, and power cuts never look like a restore.

a is stopped cleanly. Its next start is refused, because the team file gives a type another policy. The operator puts the
file back, as the message says, and starts it out of range. Expected: it reads its own replicated value.
`--killed`: no file is edited; the start in between is killed before it makes its witness (needs strace).
`--team`: a and b both get the wrong file, and then run together while c is away.
`--control`: no start in between.
"""
# Variants: --team

import subprocess
import sys
import time

import values_lab as lab

a, b, c = lab.Team("abc").start()
with a.client() as client:
    client.write("finding", "f", b"basalt")
    client.wait_received(client.write("map.coarse", "k", b"v"), "b", timeout=20)
time.sleep(1)
for node in (c, b, a):
    node.stop()
time.sleep(0.5)
nodes = [a, b] if "--team" in sys.argv else [a]
for node in [] if lab.CONTROL else nodes:
    file, words = node.dir / "team.toml", [lab.RILLE, "node", node.dir]
    text = file.read_text()
    if "--killed" in sys.argv:
        # At the cut of the tail, which follows the write to `synced`.
        words = [
            "strace",
            "-fqq",
            "-o",
            "/dev/null",
            "-e",
            "trace=ftruncate",
            "-e",
            "inject=ftruncate:signal=KILL",
            *words,
        ]
    else:
        file.write_text(text.replace('"finding"\npolicy = "all"', '"finding"\npolicy = "latest"'))
    if subprocess.run(words, capture_output=True, timeout=20).returncode == 0:
        lab.give_up("the start in between did not fail")
    file.write_text(text)
for node in nodes:
    node.start()
value = lab.until(lambda: a.value("map.coarse", "k"), 15)
alarm = "may be a backup" in open(f"{a.dir}.log").read()
said = a.call("get", "map.coarse", "k").stderr.decode().strip()
lab.verdict(
    value == b"v" and not alarm,
    f"takes its log for a backup: {alarm}; after up to 15 s it reads {value}. {said}",
)
