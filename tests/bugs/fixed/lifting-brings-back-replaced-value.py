"""A value that a replicated write has replaced must not win again when that write's node loses its disk.

--delete: the value was deleted. --urgent: a time-sensitive type. --fast: instead, the first writer's clock is ahead.
--control: all clocks are right.
"""

# Variants: --delete, --urgent, --fast

import sys
import time

from values_lab import CONTROL, TYPES, Team, need, verdict

KIND = "goal" if "--urgent" in sys.argv else "map.coarse"
GOAL = '[[type]]\nname = "goal"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "120s"\n'
team = Team(["author", "editor", "reader"], TYPES + GOAL)
team.nodes[0].clock = 60 if "--fast" in sys.argv and not CONTROL else 0
author, editor, reader = team.start()
app = reader.client()
seen = []


def read():
    record = app.get(KIND, "k").record
    value = record and record.payload
    if seen[-1:] != [value] and (seen or value):
        seen.append(value)
    return value


author.client().write(KIND, "k", b"draft")
need(lambda: read() == editor.value(KIND, "k") == b"draft", 20, "the draft did not spread")
team.groups([editor, reader])
if "--delete" in sys.argv:
    editor.client().delete(KIND, "k")
else:
    editor.client().write(KIND, "k", b"second")
need(lambda: read() != b"draft", 20, "the edit did not spread")

team.groups()
editor.kill()
editor.wipe()
editor.clock = 0 if CONTROL or "--fast" in sys.argv else -60
editor.start()
editor.client().write(KIND, "k", b"third")
team.groups([editor, author])
time.sleep(6)
team.join()
for _ in range(100):
    read()
    time.sleep(0.1)
ends = [node.value(KIND, "k") for node in team.nodes]
verdict(
    seen.count(b"draft") == 1 and b"draft" not in ends, f"one client read {seen}; the nodes end with {ends}"
)
