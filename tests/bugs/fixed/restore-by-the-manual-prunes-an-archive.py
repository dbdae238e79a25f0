"""An archive that is put back from `rille backup` onto a blank disk, must not prune what was to be kept "always".

The lander's own team file gives it a budget of 1 GB and `keep = "always"`, and the team's has 32 MiB. The backup has the lander's file.
The operator runs `rille init` again, and puts back only `log/` and `files/`.
With --control the operator also puts the backup's team.toml back.
"""

import os
import shutil
import subprocess
import time

import field_lab as field
import lab
import operator_lab as operator
import storage_lab as storage
from lab import MIB

COUNT = 200
lander, rover = nodes = lab.team(2, 200_000_000)
field.edit(nodes, lambda text: 'disk_budget = "32 MiB"\n' + text)
operator.edit(
    lander.dir / "team.toml",
    'name = "n0"\n',
    'name = "n0"\nkeep = { image = "always" }\ndisk_budget = "1 GB"\n',
)
lander.start(), rover.start()
writer = storage.client(rover)
for number in range(COUNT):
    writer.wait_replicated(
        storage.write_within(writer, "image", f"{number}", os.urandom(MIB // 4), 30), timeout=30
    )

backup = lab.FOLDER / "backup"
operator.run(lab.RILLE, "backup", backup, "-n", lander.dir)
operator.stop(lander)
shutil.rmtree(lander.dir)
field.refresh(lander.dir.parent)
for name in ["log", "files"] + ["team.toml"] * lab.CONTROL:
    shutil.move(backup / name, lander.dir / name)


def held() -> int:
    exported = subprocess.run(
        [lab.RILLE, "export", lander.dir, "--type", "image"], capture_output=True
    ).stdout
    return sum(b'"key"' in line for line in exported.splitlines())


if held() != COUNT:
    lab.give_up("the backup is incomplete")
lander.start()
time.sleep(20)  # A node prunes nothing in its first 10 s.
lab.verdict(held() == COUNT, f"the archive holds {held()} of {COUNT} images. Problems: {lander.problems()}")
