"""A node takes 32 files at once, and a file that changes while it is read is refused.

A script tries again and again to send a log that is still being written. Each try has ended when the next begins. Another program's
file is then refused for a minute, since "too many files are being given". --control: the log is not being written.
"""

import os
import threading
import time

from files_lab import CONTROL, Team, give_up, made, verdict

rover, _ = Team("rover", "lander").start()
log, done = made("drive.log", os.urandom(8 << 20)), threading.Event()


def append() -> None:
    with log.open("ab", buffering=0) as file:
        while not done.wait(0.02):
            file.write(b"" if CONTROL else b"line\n")


threading.Thread(target=append, daemon=True).start()
refused = sum(rover.call("send", "file", log).returncode != 0 for _ in range(60))
done.set()
CONTROL or refused >= 32 or give_up(f"only {refused} tries were refused")
time.sleep(5)
sent = rover.call("send", "file", made("plan", b"north tube"))
verdict(
    sent.returncode == 0,
    f"5 s after {refused} refused tries, `send` exits with {sent.returncode} {sent.stderr}",
)
