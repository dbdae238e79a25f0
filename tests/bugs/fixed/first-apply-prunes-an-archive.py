"""The first `rille team apply`, which changes only a priority, must not end another robot's `keep = "always"`.

The team has a budget of 32 MiB. The lander's own team file makes it an archive of images, with a budget of 1 GB and `keep = "always"`.
The manual calls such an edit safe, one robot at a time. On the rover, an operator raises one priority with `team show` and `team apply`.
The lander must keep its images, and say why. They must go once a revision gives it another `keep`.
With --control the operator does the same on the lander.
"""

import os
import time

import rille

import lab
import operator_lab as operator
import storage_lab as storage
from lab import MIB
from revision_lab import apply, await_revision, table

COUNT = 200

lander, rover = storage.team(2, 32 * MIB, rate_bps=200_000_000)
own = 'name = "n0"\nkeep = { image = "always" }\ndisk_budget = "1 GB"\n'
operator.edit(lander.dir / "team.toml", 'name = "n0"\n', own)
lander.start(), rover.start()

writer = storage.client(rover)
for number in range(COUNT):
    receipt = storage.write_within(writer, "image", f"{number}", os.urandom(MIB // 4), 20)
    writer.wait_replicated(receipt, timeout=30)


def held(node: lab.Node) -> int:
    with storage.client(node).subscribe("image", follow=False) as replay:
        return sum(isinstance(event, rille.Record) for event in replay)


time.sleep(8)
if held(lander) != COUNT:
    lab.give_up(f"the archive has {held(lander)} images")

desk = lander if lab.CONTROL else rover
edit = lab.FOLDER / "edit.toml"
edit.write_bytes(desk.call("team", "show").stdout)
operator.edit(edit, "priority = 2\n", "priority = 3\n")
told = [desk.call("team", "apply", edit, *words, "--timeout", "20s") for words in (["--check"], [])]
print(*(repr(it.stdout + it.stderr) for it in told), sep="\n")
await_revision(1, lander)

# A full node waits 10 s for its subscribers after it has reopened its log.
if lab.until(lambda: held(lander) < COUNT, 20, 5):
    lab.verdict(False, f"the archive holds {held(lander)} of {COUNT} images. Problems: {lander.problems()}")
if not lab.CONTROL and "was told to keep" not in str(lander.problems()):
    lab.verdict(False, f"status names no earlier `keep`: {lander.problems()}")


def end_archive(file: dict) -> None:
    table(file, "n0", "node").update(keep={"image": "while-room"}, disk_budget="32 MiB")


apply(desk, end_archive, lander)
lab.until(lambda: held(lander) < COUNT, 40, 5)
lab.verdict(held(lander) < COUNT, f"with another `keep`, it holds {held(lander)} of {COUNT} images")
