"""`rille sub --cursor --json >> FILE` passes a record once its line is in the file (reference/commands.md).

One run meets a full disk in the middle of a line, and the next has room. The file must have each record once, and no broken line.
--cut: the file ends within a line, as after a power cut. Only that line may be broken. --control: the disk has room throughout.
"""
# Variants: --cut

import json
import os
import subprocess
import sys

import lab
import operator_lab as operator

lab.own_mounts()
is_cut = "--cut" in sys.argv
node, disk = lab.team(2)[0].start(), lab.FOLDER / "disk"
disk.mkdir()
operator.run("mount", "-t", "tmpfs", "-o", "size=1M", "none", disk)
lab.mounts.append(disk)
for number in range(20):
    operator.put(node, "finding", f"{number}", os.urandom(3000))
(disk / "findings").write_text('{"type": "fin' * is_cut)
(disk / "other").write_bytes(bytes(0 if lab.CONTROL or is_cut else lab.MIB - 40 * 1024))

words = [lab.RILLE, "sub", "finding", "--cursor", "c", "--json", "--no-follow", "-n", node.dir]
statuses = [subprocess.run(words, stdout=open(disk / "findings", "a")).returncode]
(disk / "other").unlink()
statuses.append(subprocess.run(words, stdout=open(disk / "findings", "a")).returncode)

keys, broken = [], 0
for line in (disk / "findings").read_text().splitlines():
    try:
        keys.append(int(json.loads(line)["key"]))
    except ValueError:
        broken += 1
lab.verdict(
    (keys, broken) == (list(range(20)), is_cut),
    f"the runs ended with {statuses}; the file has {len(keys)} of 20 records, and {broken} broken lines",
)
