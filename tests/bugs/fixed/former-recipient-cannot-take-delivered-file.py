"""A node keeps each file until it is removed, and a former recipient gives its applications what it has.

A scan is delivered to lander-a, so the rover drops its copy. The type's `to` is then changed to lander-b, as team-file.md says.
lander-a has the team's only copy and lists it as `whole`, but refuses it by name, by id and to `receive --no-follow`.
--control: the new `to` names both landers.
"""

import os

from files_lab import CONTROL, Team, folder, made, verdict

team = Team("rover", "lander-a", "lander-b", to=["lander-a"])
rover, lander, _ = team.start()
assert (
    rover.call("send", "file", made("scan", os.urandom(100_000)), "--wait", "--timeout", "30s").returncode
    == 0
)
team.edit(
    lambda text: text.replace('["lander-a"]', '["lander-a", "lander-b"]' if CONTROL else '["lander-b"]')
)
for node in team.nodes:
    node.stop()
    node.start()
(file,), into = lander.transfers(), folder()
for words in (["scan"], ["scan", "--id", file["id"]], ["--no-follow"]):
    done = lander.call("receive", "file", *words, "--keep", "--into", into, "--timeout", "5s")
verdict(
    (into / "scan").exists(),
    f"the file is {file['state']}; receive exits with {done.returncode}: {done.stderr.decode().strip()}",
)
