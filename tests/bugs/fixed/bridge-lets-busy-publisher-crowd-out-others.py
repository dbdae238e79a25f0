"""Three programs publish on /tf, at 200, 20 and 1 Hz. Its time-sensitive type may take 100 messages a second.

Expected: a teammate gets most of the two slow ones' messages, as they ask for a fifth of that, and the rate is still used.
With --topics each has a topic of its own, of the same type. With --slow-disk the node's fsync takes 60 ms.
With --ros a subscriber behind the teammate's bridge counts the messages. With --control the first publishes at 50 Hz.
"""
# Variants: --kilted, --slow-disk, --slow-disk --ros

import sys
import threading
import time

import rille

from connectors_lab import CONTROL, need, now, robots, text_of, verdict

RATES = {"wheels": 50 if CONTROL else 200, "map": 20, "mast": 1}
topics = {frame: f"/{frame}" if "--topics" in sys.argv else "/tf" for frame in RATES}
robot, teammate = robots(2, [{"name": topic, "type": "pose"} for topic in set(topics.values())])
if "--slow-disk" in sys.argv:
    robot.node.process.terminate(), robot.node.process.wait()
    slowed = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=60000"]
    robot.node.start("strace", "-f", "--seccomp-bpf", "-o", "/dev/null", *slowed)
robot.start_bridge()
got = []


def listen() -> None:
    for record in rille.Client(teammate.node.dir).subscribe("pose"):
        got.append((now(), text_of(record.payload)))


if "--ros" in sys.argv:
    got = teammate.start_bridge().program().subscriber("/n0/tf").got
else:
    threading.Thread(target=listen, daemon=True).start()
sent = {
    frame: robot.spin(f"""
publisher = node.create_publisher(String, "{topics[frame]}", 100)
node.create_timer(1 / {rate}, lambda: print(publisher.publish(String(data="{frame}"))))""")
    for frame, rate in RATES.items()
}
need(lambda: got and all(sent.values()), "messages flow")
time.sleep(5)
for lines in [got, *sent.values()]:
    lines.clear()
start = now()
time.sleep(30)
end, counts, told = now(), {}, []
for frame, rate in RATES.items():
    times = [start, *(at for at, name in got if name == frame and at < end), end]
    counts[frame], gap = len(times) - 2, max(b - a for a, b in zip(times, times[1:]))
    told.append(f"{counts[frame]} of {len(sent[frame])} at {rate} Hz, with a gap of {gap:.1f} s")
verdict(
    all(counts[frame] >= 0.7 * len(sent[frame]) for frame in ("map", "mast")) and counts["wheels"] > 30 * 30,
    "the teammate got " + "; ".join(told) + f"; the bridge logged {robot.warnings()!r}",
)
