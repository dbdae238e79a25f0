"""A directory never takes a key back that it has revoked, and the old key reads only until the change has ended.

A rover is lost and retired, and the key is changed. `rille key end` is run on each robot and on
the team's directory. The team file had been edited, and `rille init` run, while the change was open. That refreshed directory now goes
to its robot whole, as in the manual's hand-out. The node speaks the key that its own team.key.revoked lists, and the lost rover reads it.
--control: only team.toml is copied.
"""

import shutil

from files_lab import CONTROL, RILLE, Robot, Team, folder, need, until, verdict
from ops_lab import run

team = Team("lander", "rover", "lost")
for place, node in enumerate(team.nodes):
    team.nodes[place] = Robot(folder() / node.name)
    run("cp", "-a", node.dir, team.nodes[place].dir)
    shutil.rmtree(node.dir)
lander, rover, lost = team.start()
need(lambda: all(node.json("status").get("voting") for node in team.nodes), 30, "the nodes do not vote")
team.groups([lander, rover])
run(RILLE, "retire", "lost", "--yes", "--force", "--timeout", "20s", "-n", lander.dir)
run(RILLE, "key", "change", team.home)
team.edit(lambda text: text.replace("priority = 2", "priority = 3"))
for node in (lander, rover):
    run(RILLE, "key", "change", node.dir, "--to", team.home / "team.key")
for directory in (lander.dir, rover.dir, team.home):
    run(RILLE, "key", "end", directory)

rover.stop()
run("cp", "-a", team.home / "rover/team.toml" if CONTROL else f"{team.home}/rover/.", rover.dir)
team.groups([rover, lost])
assert rover.start().call("put", "finding", "k", "secret").returncode == 0
has_read = until(lambda: b"secret" in lost.call("sub", "finding", "--no-follow").stdout, 15, 0.5)
verdict(
    not has_read,
    f"the lost rover reads: {has_read}; the rover has {sorted(p.name for p in rover.dir.glob('team.key*'))}",
)
