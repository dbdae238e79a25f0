#!/usr/bin/env python3
"""A node saves a few values, and is then idle.

Expected: it syncs the time of its stamp, so that after a power cut a restore by `rsync --checksum` is still noticed.
`--control` asks only that the time is set.
"""

import re
import sys
import time

import lab

node, trace = lab.team(2)[0], lab.FOLDER / "trace"
node.start("strace", "-D", "-f", "-y", "-o", str(trace), "-e", "trace=utimensat,fsync")
for number in range(5):
    node.call("put", "map.coarse", "3/4", data=b"value %d" % number).check_returncode()


def last_call() -> str:
    calls = re.findall(r"(\w+)\(.*/stamp-", trace.read_text())
    return calls[-1]


wanted, end = ("utimensat", "fsync") if "--control" in sys.argv else ("fsync",), time.monotonic() + 20
while (call := last_call()) not in wanted and time.monotonic() < end:
    time.sleep(0.2)
lab.verdict(call in wanted, f"the last call on the stamp is {call}")
