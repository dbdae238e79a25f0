"""Only a node's owner can read its log, and its backups. Other users of the robot must not be able to read its records elsewhere.

With the usual umask, `rille export -o` makes a file that all can read. Model-written.
--log: `log/` is put back with the mode 0755, as from a stick with exFAT. Closing it must not pass for a restore at the next start.
--control: the umask is 077, and the log keeps its mode.
"""
# Variants: --log

import os
import subprocess
import sys

import lab

os.umask(0o077 if lab.CONTROL else 0o022)
node = lab.team(2)[0].start()
lab.need(lambda: node.call("put", "finding", "site-7", "basalt").returncode == 0, 90, "the write was refused")
node.stop()
if "--log" in sys.argv:
    path = node.dir / "log"
    lab.CONTROL or path.chmod(0o755)
    node.start()
    alarms = node.log().count("may be a backup")
    node.kill()
    node.start()
    if node.log().count("may be a backup") > alarms:
        lab.verdict(False, "the next start has taken the log for a backup")
else:
    (lab.FOLDER / "out").mkdir()
    path = lab.FOLDER / "out/shift.mcap"
    subprocess.run([lab.RILLE, "export", node.dir, "-o", path], check=True)
mode = path.stat().st_mode & 0o777
lab.verdict(not mode & 0o077, f"{path.name} has the mode {mode:o}")
