#!/usr/bin/env python3
"""A command is handed over at most once (guide/commands.md).

The rover runs "drill". Its disk then goes back to an image, and nobody runs `rille restored`. The lander has restarted too, and so
has forgotten that the command was taken. --control: the lander runs on.
"""

import signal
import time

from files_lab import CONTROL, Team, folder, need, verdict

team = Team("rover", "lander")
rover, lander = team.start()
done = folder() / "done"
rover.spawn("serve", "command", stdout=done.open("w"))
assert lander.call("call", "command", "rover", "ping").returncode == 0
rover.process.send_signal(signal.SIGSTOP)
image = {file: file.read_bytes() for file in (rover.dir / "log").iterdir() if file.is_file()}
rover.process.send_signal(signal.SIGCONT)
assert lander.call("call", "command", "rover", "drill").returncode == 0
rover.kill()
for file, content in image.items():
    if file.read_bytes() != content:
        file.write_bytes(content)
if not CONTROL:
    lander.stop()
    lander.start()
rover.start()
need(
    lambda: lander.call("call", "command", "rover", "ping", "--timeout", "3s").returncode == 0,
    30,
    "the rover answers",
)
time.sleep(2)
count = done.read_text().count("drill")
verdict(count == 1, f"one call of 'drill' was handed over {count} times")
