#!/usr/bin/env python3
"""A node saves a few values, and is then idle.

Expected: it syncs the proof of its last commit, so that damage after a power cut cannot pass for a torn write.
`--control` asks only that the commits are synced.
"""

import re
import sys
import time

import lab

node, trace = lab.team(2)[0], lab.FOLDER / "trace"
node.start("strace", "-D", "-f", "-y", "-o", str(trace), "-e", "trace=pwrite64,fdatasync")
for number in range(5):
    node.call("put", "map.coarse", "3/4", data=b"value %d" % number).check_returncode()


def last_call() -> str:
    file = r"\.log" if "--control" in sys.argv else "/synced"
    calls = re.findall(rf"(\w+)\(\d+<[^>]*{file}>", trace.read_text())
    # The proof behind a commit follows its sync.
    return calls[-2 if "--control" in sys.argv else -1]


end = time.monotonic() + 20
while (call := last_call()) != "fdatasync" and time.monotonic() < end:
    time.sleep(0.2)
lab.verdict(call == "fdatasync", f"the last call on the file is {call}")
