"""One 4 KiB block of a sealed segment cannot be read (EIO), as a worn card does. Needs a C compiler.

The node is alone, and holds 1 KB findings. Expected: the block costs about 8 KiB, so at most 16 records are lost
for good. With --once the block fails a single read, and is sound afterwards.

--control overwrites the same block with zeros instead.
"""
# Variants: --once

import contextlib
import os
import random
import subprocess
import sys
import time

import rille

import lab
import storage_lab as s

BLOCK, COUNT = 50 * 4096, 2000
SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int failures;
ssize_t pread64(int fd, void *buffer, size_t count, off64_t at) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("BAD_FILE")) && at < BLOCK + 4096
        && at + count > BLOCK && !(ONCE && failures)) {
        if (at >= BLOCK) { failures++; errno = EIO; return -1; }
        count = BLOCK - at;
    }
    return syscall(SYS_pread64, fd, buffer, count, at);
}
"""
shim = lab.FOLDER / "shim.so"
words = [
    "cc",
    "-shared",
    "-fPIC",
    f"-DBLOCK={BLOCK}",
    f"-DONCE={int('--once' in sys.argv)}",
    "-o",
    shim,
    "-xc",
    "-",
]
subprocess.run(words, input=SHIM.encode(), check=True)

rover = s.team(2, budget=32 * s.MIB)[0].start()
client = s.client(rover)
for first in range(0, COUNT, 100):
    client.write_batch(
        [("finding", f"{number}", random.randbytes(1000)) for number in range(first, first + 100)]
    )
time.sleep(2)
s.stop(rover)
segment = min((rover.dir / "log").glob("*.log"))
if s.CONTROL:
    with open(segment, "r+b") as file:
        os.pwrite(file.fileno(), bytes(4096), BLOCK)
    rover.start()
else:
    rover.start("env", f"LD_PRELOAD={shim}", f"BAD_FILE={segment.name}")
# The replay finds the damage. It cannot end with success while the teammate may have the records.
# One failed read is no damage.
with contextlib.nullcontext() if "--once" in sys.argv else contextlib.suppress(rille.CatchingUp):
    list(client.subscribe("finding", follow=False))
time.sleep(3)
s.stop(rover)

export = subprocess.run([lab.RILLE, "export", rover.dir], capture_output=True, text=True)
kept = sum('"key"' in line and '"finding"' in line for line in export.stdout.splitlines())
if not kept:
    s.give_up(export.stderr)
lab.verdict(
    COUNT - kept <= 16,
    f"one block cost {COUNT - kept} records of 1 KB; the segment still exists: {segment.exists()}",
)
