"""The old key reads only until `rille key end`.

A rover is lost, and the key is changed. Other files have filled the lander's disk by the time of `rille key end`, which then fails.
The lost rover goes on reading the lander's warnings.
--control: the disk has room.
"""

import lab

lab.own_mounts()

from files_lab import CONTROL, RILLE, Team, small_disk, until, verdict
from ops_lab import attempt, run

team = Team("lander", "lost")
small_disk(team.nodes[0], 80)
lander, lost = team.start()
run(RILLE, "key", "change", lander.dir)
if not CONTROL:
    attempt("dd", "if=/dev/zero", f"of={lander.dir}/other", "bs=4k")
ended = attempt(RILLE, "key", "end", lander.dir)


def is_read() -> bool:
    assert lander.call("put", "warning", "k", "secret").returncode == 0
    return b"secret" in lost.call("sub", "warning", "--no-follow").stdout


has_read = until(is_read, 5, 0.5)
verdict(
    not has_read,
    f"key end: {ended.returncode} {ended.stderr.decode()[-70:]!r}; the lost rover reads: {has_read}",
)
