"""A bulk `all` topic carries every message, and up to 1,000 wait for the node.

While the robot's node restarts, a program publishes 50 reliable messages, waits until the bridge has acknowledged
them all, and ends in an orderly way. Expected: the node has all 50 once it is back.
With --control the program stays. With --latest the type is `latest`, and the last message must be the current one.
With --slow-disk the node runs throughout, with fsyncs of 400 ms (strace), and ten programs in turn publish 300 each.
"""
# Variants: --latest

import sys
import time

from connectors_lab import CONTROL, DDS, need, robots, spans, until, verdict

kind = "map.coarse" if "--latest" in sys.argv else "finding"
lander, rover = robots(2, [{"name": "/notes", "type": kind}])
if "--slow-disk" in sys.argv:
    rover.node.kill()
    rover.node.start(
        "strace",
        "-fo",
        "/dev/null",
        "--seccomp-bpf",
        "-e",
        "trace=fsync,fdatasync",
        "-e",
        "inject=fsync,fdatasync:delay_exit=400000",
    )
rover.start_bridge()
for turn in range(10 if "--slow-disk" in sys.argv else 0):
    notes = rover.program().publisher("/notes")
    need(lambda: notes.matched, "discovery")
    need(
        lambda: notes.write(f"hello-{turn}") or f"hello-{turn}" in rover.stored(kind, "/notes"),
        "the bridge hears it",
    )
    for number in range(300):
        notes.write(f"{turn}-{number}")
    notes.flush()
    time.sleep(2) if CONTROL else notes.program.quit()
    need(lambda: notes.flushed, "the bridge acknowledges")
    until(lambda: f"{turn}-299" in rover.stored(kind, "/notes"), 5)
    stored = [int(text.split("-")[1]) for text in rover.stored(kind, "/notes") if text.startswith(f"{turn}-")]
    if len(stored) < 300 or turn == 9:
        verdict(
            len(stored) == 300,
            f"{DDS}: the bridge acknowledged 0-299 of program {turn + 1}; the node has {spans(stored)}",
        )
notes = rover.program().publisher("/notes")
need(lambda: notes.matched, "discovery")
need(lambda: notes.write(-1) or rover.stored(kind, "/notes"), "the bridge hears the publisher")
time.sleep(1)
rover.node.process.terminate()
rover.node.process.wait()
for number in range(50):
    notes.write(number)
    time.sleep(0.02)
notes.flush()
need(lambda: notes.flushed, "the bridge acknowledges")
CONTROL or notes.program.quit()
time.sleep(1)
rover.node.start()
until(lambda: "49" in rover.stored(kind, "/notes"), 10)
stored = [int(text) for text in rover.stored(kind, "/notes") if text != "-1"]
print("the bridge's warnings:", rover.warnings() or "none")
verdict(
    stored[-1:] == [49] if kind != "finding" else stored == list(range(50)),
    f"{DDS}: 0-49 were published; the node has {spans(stored)}",
)
