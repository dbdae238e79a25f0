#!/usr/bin/env python3
"""A record names its origin, and `rille team change --add` makes a directory that can be handed out (deployment.md: Add a rover).

A rehearsal team adds m1 and m2 with `--into new`, whose directories are copied out and never run there. A second team then adds m2 and m1, in that order,
with the same `--into`. Its m1 starts out of range, writes a record and meets the team. Nobody edits a file.
Expected: the command refuses, or m1 runs and its record is m1's. `--control` removes `new` between the teams.
"""

import shutil

import claims_lab as c
import lab
from operator_lab import events, last_words, put

new = lab.FOLDER / "new"
for order in (["m1", "m2"], ["m2", "m1"]):
    radio = c.Radio()
    nodes = a, *_ = c.team(3, radio=radio)
    c.start(nodes)
    made = a.ask("team", "change", "--add", order[0], "--add", order[1], "--into", new, timeout=40)
    if order[0] == "m1":
        assert made["outcome"] == "changed", made
        [node.stop() for node in nodes]
        c.CONTROL and shutil.rmtree(new)
if made["outcome"] != "changed":
    lab.verdict(made["outcome"] == "error", f"the command says {made}")
m1 = c.Node(shutil.copytree(new / "m1", a.dir.parent / "m1"), 4)
radio.split(nodes)
m1.start()
put(m1, "finding", "by-m1", "x")
radio.heal()
origins = c.until(lambda: [each.get("origin") for each in events(a, "finding")], 60)
c.until(lambda: not m1.is_running(), 5)
lab.verdict(
    origins == ["m1"] and m1.is_running(),
    f"n0 has m1's record from {origins}; m1 runs: {m1.is_running()}; its last words: {last_words(m1)}",
)
