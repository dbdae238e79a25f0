"""A refused call has changed nothing.

Other files have filled a recipient's disk, and status advises declining a waiting file. That fails with status 1, so the operator
frees room instead. The file never comes: it was declined after all, and its origin has dropped its copy.
--control: no decline is tried.
"""

import lab

lab.own_mounts()

import os
import subprocess

from files_lab import CONTROL, Team, made, need, small_disk, until, verdict

team = Team("rover", "lander")
small_disk(team.nodes[1], 80)
rover, lander = team.start()
subprocess.run(["dd", "if=/dev/zero", f"of={lander.dir}/other", "bs=4k"], capture_output=True)
assert rover.call("send", "file", made("scan", os.urandom(100_000))).returncode == 0
need(lambda: [it["state"] for it in lander.transfers()] == ["no-room"], 20, "the file does not wait")
subprocess.run(["dd", "if=/dev/zero", f"of={lander.dir}/more", "bs=4k"], capture_output=True)
status = 1 if CONTROL else lander.call("transfers", "--cancel", "file", "scan").returncode
(lander.dir / "other").unlink()
until(lambda: rover.transfers()[0]["state"] == "delivered", 40)
state = lander.transfers()[0]["state"]
verdict(
    state == ("removed" if status == 0 else "whole"),
    f"the decline exited with {status}; the file is {state}, and {rover.transfers()[0]['state']} at its origin",
)
