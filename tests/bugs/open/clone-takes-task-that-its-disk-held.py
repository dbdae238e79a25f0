"""A task is never granted twice (P7).

A rover is granted a task, and its virtual machine is then cloned with its addresses. The original drives out of range and goes on running.
The clone has its disk and path on another boot of the kernel, and is granted the task. Both processes then say that they hold it.
--control: the clone has another directory.
"""

import signal
import subprocess

import lab

lab.own_mounts()
from files_lab import CONTROL, Robot, Team, folder, made, need, verdict

subprocess.run(["mount", "--bind", made("cpuinfo", b"flags : hypervisor\n"), "/proc/cpuinfo"], check=True)
team = Team("lander", "base", "rover")
*voters, original = team.start()
need(lambda: original.call("claim", "site-7", "--timeout", "60s").returncode == 0, 0, "no first grant")

# The two have one address on the emulated radio, so the original stands still while the clone is in range.
original.process.send_signal(signal.SIGSTOP)
place = folder() / "rover" if CONTROL else original.dir
aside = original.dir.rename(folder() / "rover")
subprocess.run(["cp", "-a", aside, place], check=True)
clone = Robot(place).start(new_boot=True)
second = clone.json("claim", "site-7", "--timeout", "30s")
team.groups(voters)
original.process.send_signal(signal.SIGCONT)
states = [node.json("claims").get("state") for node in (Robot(aside), clone)]
verdict(second["outcome"] != "granted", f"the clone is answered {second}; the two show {states}")
