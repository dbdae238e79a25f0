#!/usr/bin/env python3
"""With `export -o`, "a file of this node or another is refused" (export.md). `--control` aims at team.toml and node.name."""

import subprocess

import lab
from operator_lab import CONTROL, put, start, stop

node = lab.team(2)[0]
assert start(node)
put(node, "finding", "k", "basalt")
stop(node)
overwritten = []
for name in ("team.toml", "node.name") if CONTROL else ("stopped", "above"):
    before = (node.dir / name).read_bytes()
    subprocess.run([lab.RILLE, "export", node.dir, "-o", node.dir / name], capture_output=True)
    overwritten += [name] * ((node.dir / name).read_bytes() != before)
lab.verdict(not overwritten, f"overwritten: {overwritten}")
