"""A time-sensitive `all` topic within its type's `max_rate` (100 a second), on flash whose fsync takes 30 ms.

A program publishes 50 warnings a second for 8 s. Expected: warnings go on arriving within 500 ms, if need be fewer.
With --control the disk is not slowed.
"""

import time

from connectors_lab import CONTROL, DDS, need, now, robots, verdict

lander, rover = robots(2, [{"name": "/warn", "type": "warning"}])
if not CONTROL:
    rover.node.process.terminate(), rover.node.process.wait()
    rover.node.start(
        "strace",
        "-f",
        "--seccomp-bpf",
        "-o",
        "/dev/null",
        "-e",
        "trace=fsync,fdatasync",
        "-e",
        "inject=fsync,fdatasync:delay_exit=30000",
    )
lander.start_bridge(), rover.start_bridge()
heard, out = lander.program().subscriber("/n1/warn"), rover.program().publisher("/warn")
need(lambda: heard.matched and out.matched, "discovery")
time.sleep(2)
began, sent = now(), []
for number in range(400):
    time.sleep(max(0, began + number / 50 - now()))
    sent.append(now()), out.write(number)
time.sleep(2)
ages = {int(text): at - sent[int(text)] for at, text in heard.got}
need(lambda: ages, "any warning arrives", 0)
seconds = [[age for number, age in ages.items() if number // 50 == second] for second in range(8)]
in_time = sum(age < 0.5 for second in seconds[4:] for age in second)
figures = ", ".join(f"{len(it)} ({max(it, default=0):.1f} s)" for it in seconds)
verdict(
    in_time >= 40,
    f"{DDS}: of 50 a second, arrived (oldest): {figures}; the bridge logged {rover.warnings()!r}",
)
