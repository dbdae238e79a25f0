#!/usr/bin/env python3
"""A record is not delivered after the expiry under which it was written.

a writes a warning that lives for five seconds, while b is off. The type's `expiry` is raised to ten minutes, and a is restarted.
b starts ten seconds after the write. Expected: nobody is given the warning. `--control`: the file is not changed.
"""

import time

import rille

import values_lab as lab

WARNING = '[[type]]\nname = "warning"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "5s"\n'

team = lab.Team("ab", lab.TYPES + WARNING)
a, b = team.start()
b.stop()
written = time.monotonic()
a.client().write("warning", "rockfall", b"stop")
a.stop()
if not lab.CONTROL:
    team.types = team.types.replace('"5s"', '"600s"')
    team.write_files()
a.start()
if time.monotonic() - written > 4:
    lab.give_up("the restart was too slow")
time.sleep(written + 10 - time.monotonic())
b.start()
given = {
    node.name: [
        it.key for it in lab.drain(node.client().subscribe("warning"), 3) if isinstance(it, rille.Record)
    ]
    for node in (a, b)
}
lab.verdict(not any(given.values()), f"over 10 s after the write, subscribers are given {given}")
