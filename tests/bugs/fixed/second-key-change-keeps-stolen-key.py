#!/usr/bin/env python3
"""`rille key change kestrel` "draws a new kestrel/team.key", and after `rille key end` the key from before reads and writes no more (deployment.md).

1. The operator begins a change of the key. It cannot be ended yet, since n3 is away.
2. n2, which has the new key, is lost. The operator follows recovery.md: retire it, and "if it may be in other hands, change the key too".
   That is the four commands of "Change the key", on each remaining robot, n3 included, which has come back.
3. n2 is switched on, unchanged.

If any of the commands is refused, the operator knows, and the promise holds. If all exit with 0, n2 must get no new record.
--control: the first change is ended before n2 is lost.
"""

import shutil
import time

from ops_lab import CONTROL, FOLDER, RILLE, attempt, meet, run, team, until, verdict

a, b, lost, away = nodes = team(4, edit=lambda text: text.replace("# disk_faults = 2", "disk_faults = 1"))
home, copy = a.dir.parent, FOLDER / "logs/new.key"
meet(*(node.start() for node in nodes))
assert a.json("claim", "warm-up", "--timeout", "20s")["outcome"] == "granted"
away.stop()

first = run(RILLE, "key", "change", home)
shutil.copy(home / "team.key", copy)
for node in nodes if CONTROL else (a, b, lost):
    run(RILLE, "key", "change", node.dir, "--to", copy)
if CONTROL:
    for place in [node.dir for node in nodes] + [home]:
        run(RILLE, "key", "end", place)

lost.kill()
meet(a, b, away.start())
run(RILLE, "retire", lost.name, "--yes", "--force", "--timeout", "60s", "-n", a.dir)


def step(*words: object) -> str:
    done = attempt(RILLE, *words)
    if done.returncode != 0:
        verdict(True, f"the operator is told: {done.stderr.decode().splitlines()[0]}")
    return done.stdout.decode()


second = step("key", "change", home)
shutil.copy(home / "team.key", copy)
for node in (a, b, away):
    step("key", "change", node.dir, "--to", copy)
time.sleep(1)
print(step("status", "--team", "-n", a.dir))
for place in (a.dir, b.dir, away.dir, home):
    step("key", "end", place)
print("The second `rille key change` prints", "the same as the first:" if first == second else "", second)
print("Problems in status afterwards:", a.problems())

a.put("finding", "secret", "ice at site 7")
lost.start()
has_read = until(
    lambda: any(it.get("key") == "secret" for it in lost.lines("sub", "finding", "--no-follow")), 15
)
is_same = (lost.dir / "team.key").read_bytes() == (a.dir / "team.key").read_bytes()
verdict(
    not has_read and not is_same,
    f"all commands exit with 0; the lost rover has the team's key: {is_same}; it reads a later record: {has_read}",
)
