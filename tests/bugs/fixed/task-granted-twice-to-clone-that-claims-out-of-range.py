"""A task is never granted twice, if a running clone "was made before the task was claimed" (promises.md, P7).

A rover's virtual machine is cloned while it holds no task. The clone joins the team through a mule, and claims a task out of range.
Meanwhile the original is granted that task beside the voters. The clone meets the voters, reboots, and is granted it too.
--control: the clone claims only once it has met the voters.
"""

import signal
import subprocess
import time

import lab

lab.own_mounts()
from files_lab import CONTROL, Robot, Team, folder, made, need, verdict

subprocess.run(["mount", "--bind", made("cpuinfo", b"flags : hypervisor\n"), "/proc/cpuinfo"], check=True)
team = Team("a", "b", "c", "rover=member", "mule=relay")
*voters, original, mule = team.start()
need(lambda: all(node.json("status").get("voting") for node in voters), 30, "the voters do not vote")
need(
    lambda: original.call("claims", "--mine", "--timeout", "20s").returncode == 0,
    0,
    "the rover is not answered",
)
time.sleep(2)
original.process.send_signal(signal.SIGSTOP)
original.dir.rename(aside := folder() / "rover")
subprocess.run(["cp", "-a", aside, original.dir], check=True)
clone = Robot(original.dir)


def switch(sleeper: Robot, waker: Robot) -> None:
    """The two have one path and one address on the emulated radio, so they take turns to sleep."""
    team.groups(voters)
    sleeper.process.send_signal(signal.SIGSTOP)
    time.sleep(1)
    original.dir.rename(spare := aside.with_name("spare"))
    aside.rename(original.dir), spare.rename(aside)
    waker.process.send_signal(signal.SIGCONT)


def meet(*groups) -> None:
    team.groups(*groups)
    time.sleep(6)


def claim() -> subprocess.Popen:
    return clone.spawn("claim", "site-7", "--json", "--timeout", "30s", stdout=subprocess.PIPE)


team.groups(voters)
clone.start(new_boot=True)
meet(voters, [original, mule])
meet([*voters, mule])
switch(clone, original)
team.groups([*voters, original])
one = original.json("claim", "site-7", "--timeout", "20s")
need(lambda: one.get("outcome") == "granted", 0, f"the original: {one}")
switch(original, clone)
meet(voters, [original, mule])
if not CONTROL:
    # This hides the original's round if the clone's random boot is the higher, so in every other run.
    clone.call("claim", "site-7", "--timeout", "2s")
    claim()
    time.sleep(3)
meet([*voters, original, mule])
clone.stop()
two = clone.start(new_boot=True).json("claim", "site-7", "--timeout", "10s")
verdict(two["outcome"] != "granted", f"the original: {one}; the clone: {two}")
