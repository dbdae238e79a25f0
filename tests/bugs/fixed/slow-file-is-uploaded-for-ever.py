"""Files of any size can be sent.

The file takes 65 s to read, as 2 GB on a card of 30 MB/s. Here strace slows the reads of a small one. --control: it takes 40 s.
"""

import os
import subprocess

import lab
from files_lab import CONTROL, RILLE, Team, folder, made, until, verdict

rover, lander = Team("rover", "lander").start()
path, trace = made("bag", os.urandom(8 << 20)), folder() / "trace"


def send(*how):
    strace = ["strace", "-f", "-o", trace, "-P", path, "-e", "trace=read", *how]
    lab.started.append(
        subprocess.Popen(
            [*strace, RILLE, "send", "file", path, "--offer", "-n", rover.dir], start_new_session=True
        )
    )
    return lab.started[-1]


def readings():
    ends = (line.rpartition("= ")[2].split(" ")[0] for line in trace.read_text().splitlines() if "= " in line)
    return sum(int(end) for end in ends if end.isdigit()) / (8 << 20)


def ids():
    return {file.name.partition(".")[0] for file in (rover.dir / "files").glob("*")}


assert send().wait() == 0
reads, before, seen = round(trace.read_text().count("read(") / readings()), ids(), set()
path.write_bytes(os.urandom(8 << 20))
sending = send("-e", f"inject=read:delay_enter={(40 if CONTROL else 65) * 10**6 // reads}")
until(lambda: seen.update(ids() - before) or len(seen) > 1 or sending.poll() is not None, 170)
if (status := sending.poll()) is None:
    os.killpg(sending.pid, 9)
verdict(
    status == 0,
    f"send's status is {status}; it has read the file {readings():.1f} times, and begun {len(seen)} uploads",
)
