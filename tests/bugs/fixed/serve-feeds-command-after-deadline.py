"""A command is never handed over after the caller's timeout: "Once the timeout has passed, it will not start" (guide/commands.md).

The output of `rille serve -- PROGRAM` is stalled: a full pipe, as behind a pager, Ctrl-S or an ssh link that has dropped. The program
is started, but gets its command only once the output moves again, here 5 s after the caller has given up.
--control: the pipe has room.
"""

import os
import time

from files_lab import CONTROL, Team, folder, need, verdict

rover, lander = Team("rover", "lander").start()
done, (reader, writer) = folder() / "done", os.pipe()
program = ("--", "sh", "-c", 'order=$(cat); echo "$order $(date +%s.%N)" >> "$0"', done)
rover.spawn("serve", "command", after=program, stdout=writer)
need(
    lambda: lander.call("call", "command", "rover", "ping", "--timeout", "5s").returncode == 0,
    30,
    "the rover serves",
)
if not CONTROL:
    # Its own description of the pipe, so that the server's stays blocking.
    filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
    try:
        while True:
            os.write(filler, b".")
    except BlockingIOError:
        pass
status = lander.call("call", "command", "rover", "drive", "--timeout", "3s").returncode
ended = time.time()
time.sleep(5)
os.read(reader, 1 << 20)
time.sleep(2)
late = [float(line.split()[1]) - ended for line in done.read_text().splitlines() if line.startswith("drive")]
verdict(
    all(it < 1 for it in late),
    f"the call ended with {status}; the program got 'drive' {[round(it, 1) for it in late]} s after that",
)
