"""A name stands for the newest file that a teammate has sent under it (files.md).

One lander sends `plan`, and later another lander sends a new `plan`. The rover takes `plan` twice, as a loop that waits for each new plan
does. It gets the new one, and then the old one.
--again: lander-a sends A, lander-b sends B, and lander-a sends A again while a fourth node sleeps. The rover gets B.
--control: one lander sends them all.
"""

# Variants: --again

import sys

from files_lab import CONTROL, Team, folder, made, need, until, verdict

first, second, rover, sleeper = Team("lander-a", "lander-b", "rover", "sleeper").start()
second = first if CONTROL else second
sends = [(first, b"old"), (second, b"new")]
if "--again" in sys.argv:
    sleeper.stop()
    sends = [(first, b"A"), (second, b"B"), (first, b"A")]
for count, (sender, content) in enumerate(sends, 1):
    assert sender.call("send", "file", made("plan", content)).returncode == 0
    has_come = lambda: sum(it["state"] == "whole" for it in rover.transfers()) == count
    until(has_come, 10) if count == 3 else need(has_come, 30, "the plan arrives")
got = []
while rover.call("receive", "file", "plan", "--into", into := folder(), "--timeout", "3s").returncode == 0:
    got.append((into / "plan").read_bytes())
verdict(got == [sends[-1][1]], f"sent {[it for _, it in sends]}; by its name the rover got {got}")
