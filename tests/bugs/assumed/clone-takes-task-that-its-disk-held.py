"""A clone that differs in nothing passes for a reboot, but never has its original's fencing number (P7).

A rover is granted a task, and its virtual machine is then cloned with its addresses. The original drives out of range and goes on running.
The clone has its disk and path on another boot of the kernel. It must get the task back unattended, under a higher number.
"""

import signal
import subprocess

import lab

lab.own_mounts()
from files_lab import Robot, Team, folder, made, need, verdict

subprocess.run(["mount", "--bind", made("cpuinfo", b"flags : hypervisor\n"), "/proc/cpuinfo"], check=True)
team = Team("lander", "base", "rover")
*voters, original = team.start()
need(lambda: original.call("claim", "site-7", "--timeout", "60s").returncode == 0, 0, "no first grant")

# The two have one address on the emulated radio, so the original stands still while the clone is in range.
original.process.send_signal(signal.SIGSTOP)
aside = original.dir.rename(folder() / "rover")
subprocess.run(["cp", "-a", aside, original.dir], check=True)
clone = Robot(original.dir).start(new_boot=True)
second = clone.json("claim", "site-7", "--timeout", "30s")
is_said = clone.json("status").get("anonymous")
verdict(second.get("fence", 0) > 1 and is_said, f"the clone is answered {second}; status says so: {is_said}")
