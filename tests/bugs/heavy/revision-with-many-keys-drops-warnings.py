#!/usr/bin/env python3
"""`rille team apply` stops every node for two seconds for each million keys, on a fast network too. Accepted warnings are late, and others expire.

Two nodes hold 1.5 million keys. An operator adds a type, while a program writes a warning every 50 ms.
Expected: each accepted warning arrives within 500 ms, as with `--control`, where the nodes hold 1,000 keys.
"""

import time

import lab
from sizes_lab import Warnings, fill, kind, level, team

n0, n1 = [node.start() for node in team(2, [kind("tile", "latest", "key")])]
fill(n0, "tile", (f"day1/{i:07}" for i in range(1000 if lab.CONTROL else 1_500_000)))
lab.need(lambda: level(n0, n1), 1, "n1 lacks the tiles")
warnings = Warnings(n0, n1)
(file := lab.FOLDER / "edit.toml").write_bytes(
    n0.call("team", "show").stdout + kind("new", "all", "key").encode()
)
lab.need(lambda: n0.call("team", "apply", file).returncode == 0, 1, "the revision was refused")
time.sleep(12)
seen = warnings.look()
lab.verdict(seen["late"] + seen["missing"] == 0, f"warnings: {seen}")
