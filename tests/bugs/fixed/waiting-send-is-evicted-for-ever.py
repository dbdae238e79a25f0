"""A send loses its room only if it "has paused for 3 s" (files.md). One that waits for the node's disk has not paused.

The node's disk writes 2 MB a second, as a worn SD card. One program sends 20 MiB. Another tries a file that is larger than the disk, and
again a second after each `DiskFull`. Expected: the node takes the first file in 11 s, as 0.8.0 does.
--control: nobody tries the file that is too large.
"""

import os
import subprocess
import threading
import time

import lab
from files_lab import CONTROL, Team, folder, made, own_mounts, small_disk, verdict

own_mounts()

# An fsync takes as long as the disk needs for what has been written to that file since the last one.
SLOW_DISK = """
#include <sys/syscall.h>
#include <unistd.h>
static _Atomic long dirty[4096];
ssize_t write(int fd, const void *bytes, size_t size) {
    if (fd < 4096 && size > 65536) dirty[fd] += size;
    return syscall(SYS_write, fd, bytes, size);
}
int close(int fd) {
    if (fd >= 0 && fd < 4096) dirty[fd] = 0;
    return syscall(SYS_close, fd);
}
int fdatasync(int fd) {
    if (fd < 4096 && dirty[fd]) usleep(dirty[fd] / MEGABYTES_A_SECOND), dirty[fd] = 0;
    return syscall(SYS_fdatasync, fd);
}
"""
library = folder() / "slow.so"
words = ["cc", "-shared", "-fPIC", "-DMEGABYTES_A_SECOND=2", "-xc", "-", "-o", library]
subprocess.run(words, input=SLOW_DISK.encode(), check=True)
rover = Team("rover", "lander").nodes[0]
small_disk(rover, 280)
rover.start("env", f"LD_PRELOAD={library}")
scan, sent, refusals = made("scan", os.urandom(20 << 20)), [], []


def send(path, name: str) -> None:
    while (done := rover.call("send", "file", path, "--name", name, "--offer")).returncode:
        refusals.append(done.stderr)
        time.sleep(1)
    sent.append(name)


def written() -> int:
    with open(f"/proc/{rover.process.pid}/io") as file:
        return int(file.read().split("wchar:")[1].split()[0]) // 10**6


began = time.monotonic()
threading.Thread(target=send, args=(scan, "scan"), daemon=True).start()
if not CONTROL:
    os.truncate(bag := made("bag", b""), 1 << 30)
    threading.Thread(target=send, args=(bag, "bag"), daemon=True).start()
lab.until(lambda: sent, 60)
verdict(
    bool(sent),
    f"after {time.monotonic() - began:.0f} s the node has taken {sent}, written {written()} MB and refused {len(refusals)} calls",
)
