#!/usr/bin/env python3
"""A command is handed over at most once (guide/commands.md).

The rover runs "drill" and replies. The operator lowers the type's `expiry` to 2 s, and then puts 60 s back, with clean restarts.
The rover runs "drill" again.
--control: the same restarts, with the expiry left alone.
"""

import time

from files_lab import CONTROL, Team, folder, need, verdict, with_expiry

team = Team("rover", "lander", "mule")
rover, lander, _ = team.start()
done = folder() / "done"
rover.spawn("serve", "command", stdout=done.open("w"))
assert lander.call("call", "command", "rover", "drill").returncode == 0
for expiry in "60s" if CONTROL else "2s", "60s":
    time.sleep(4)
    for node in team.nodes:
        node.stop()
    team.edit(lambda text: with_expiry(text, "command", expiry))
    team.start()
    need(
        lambda: lander.call("call", "command", "rover", "ping", "--timeout", "3s").returncode == 0,
        20,
        "the rover answers",
    )
time.sleep(5)
count = done.read_text().count("drill")
verdict(count == 1, f"one call of 'drill' was handed over {count} times")
