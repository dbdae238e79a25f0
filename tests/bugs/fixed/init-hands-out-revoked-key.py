#!/usr/bin/env python3
"""For a blank disk, "run `rille init kestrel` again" and hand the directory out; its teammates then refill the node (recovery.md).

Each step is the manual's.
1. The directories are handed out, and removed from the team's.
2. The team file is edited, and `rille init` is run to check it. That makes all directories again, with the key of that day.
3. The key is changed and the change ended, on each robot and on the team's directory.
4. n1 gets a blank disk: `rille init`, and hand out.

n1 must not get the key that was given up, and must be refilled, unless `rille init` fails.
--control: step 2 is left out.
"""

import shutil

from ops_lab import CONTROL, FOLDER, RILLE, Node, attempt, meet, run, team, until, verdict

made = team(3)
home, robots = made[0].dir.parent, FOLDER / "robots"
robots.mkdir()


def hand_out(name: str) -> Node:
    run("cp", "-a", home / name, robots / name)
    shutil.rmtree(home / name)
    return Node(robots / name).start()


nodes = [hand_out(node.name) for node in made]
meet(*nodes)
nodes[0].put("map.coarse", "site", "basalt", "--replicated")
if not CONTROL:
    run(RILLE, "init", home)

revoked = (home / "team.key").read_bytes()
run(RILLE, "key", "change", home)
for node in nodes:
    run(RILLE, "key", "change", node.dir, "--to", home / "team.key")
for place in [node.dir for node in nodes] + [home]:
    run(RILLE, "key", "end", place)

shutil.rmtree(nodes[1].kill().dir)
done = attempt(RILLE, "init", home)
print(done.stdout.decode(), done.stderr.decode())
if done.returncode != 0:
    verdict(True, "`rille init` refuses")
spare = hand_out("n1")
is_refilled = until(lambda: spare.get("map.coarse", "site") == "basalt", 20)
has_revoked = (spare.dir / "team.key").read_bytes() == revoked
verdict(
    is_refilled and not has_revoked,
    f"init exits with 0; the new directory has the revoked key: {has_revoked}; it is refilled: {is_refilled}",
)
