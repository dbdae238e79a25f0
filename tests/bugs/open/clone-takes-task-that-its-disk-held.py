"""A task is never granted twice (P7).

A node is granted a task, and its virtual machine is then cloned with its addresses. The original goes on out of range, which no
teammate can tell from its end, so here it is killed. The clone has its disk and path on another boot of the kernel, and is granted the task.
So is a machine after a power cut, which looks the same.
--control: the clone has another directory.
"""

import shutil

from files_lab import CONTROL, Robot, Team, folder, need, verdict

*_, original = Team("lander", "base", "rover").start()
need(lambda: original.call("claim", "site-7", "--timeout", "60s").returncode == 0, 0, "no first grant")
original.kill()
place = original.dir
if CONTROL:
    place = shutil.copytree(place, folder() / "rover", ignore=shutil.ignore_patterns("*.sock"))
second = Robot(place).start(new_boot=True).call("claim", "site-7", "--timeout", "15s")
verdict(second.returncode != 0, f"the clone is answered: {second.stdout.decode()}")
