"""`rille export DIR | less` of a running node begins just as that takes up a revision.

Nobody has stopped the node, so it must go on taking writes. To hit that moment, an export is begun every 10 ms around it.
The node's fsyncs take 20 ms, by strace, as on an SD card. With --control, the exports begin after the revision.
"""

import re
import subprocess
import time

from lab import FOLDER, RILLE, give_up, need, started, until
from ops_lab import CONTROL, meet, team, verdict

SLOW = "-f -qq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=20000".split()

lander, rover = nodes = team(2)
for node in nodes:
    node.start()
meet(*nodes)
for _ in range(4):
    rover.put("finding", "", "basalt " * 10_000)
started.append(subprocess.Popen(["strace", *SLOW, "-p", str(rover.process.pid)]))
edit, taken = FOLDER / "logs/edit.toml", rover.dir / "revision.toml"


def begin(*words: object) -> subprocess.Popen:
    """Nobody reads its output for now."""
    started.append(subprocess.Popen([RILLE, *words], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
    time.sleep(0.01)
    return started[-1]


for number in range(1, 9):
    text = lander.call("team", "show").stdout.decode()
    edit.write_text(re.sub(r"priority = \d+", f"priority = {number}", text, count=1))
    begin("team", "apply", edit, "-n", lander.dir)
    is_noted = lambda: taken.exists() and f"number = {number}\n" in taken.read_text()
    until(is_noted, 20, 0.002) or give_up("no revision came")
    if CONTROL:
        need(lambda: rover.json("status").get("revision") == number, 20, "the node did not reopen")
    exports = [begin("export", rover.dir) for _ in range(30)]
    time.sleep(1)
    if not until(lambda: rover.call("put", "warning", "", "rock", "--patience", "5s").returncode == 0, 15):
        verdict(False, f"no write was saved in 15 s: {rover.log.read_text().splitlines()[-1]}")
    for export in exports:
        export.kill()
verdict(True, "the node took writes beside each export")
