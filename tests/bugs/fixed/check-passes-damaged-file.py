#!/usr/bin/env python3
"""`rille check` is to "verify every checksum in a stopped node's directory", and exits "with 0 if it is intact" (its help).

A rover has been given a file while its teammate is away, so `files/` has the only copy. One bit of that flips. `rille check` must
not call the directory intact, if the file then turns out to be lost.
--control: the bit flips in the log.
"""

import os
import time

from ops_lab import CONTROL, FOLDER, RILLE, attempt, team, until, verdict

rover, lander = team(2, "--rate-bps", 20_000_000)
(scan := FOLDER / "logs/scan.laz").write_bytes(os.urandom(8_000_000))
rover.start().put("map.fine", "tile", os.urandom(50_000))
assert rover.call("send", "file", scan).returncode == 0
time.sleep(1)
rover.stop()

victim = max(rover.dir.glob("log/*.log" if CONTROL else "files/*"), key=lambda path: path.stat().st_size)
with open(victim, "r+b") as file:
    file.seek(place := 20_000 if CONTROL else 7_900_000)
    byte = file.read(1)[0]
    file.seek(place)
    file.write(bytes([byte ^ 1]))
done = attempt(RILLE, "check", rover.dir)
said = done.stdout.decode().splitlines()[-1]

rover.start(), lander.start()
until(lambda: lander.json("transfers").get("state") in ("lost", "whole"), 90, 1)
state = lander.json("transfers").get("state")
verdict(
    said != "The directory is intact." or state == "whole",
    f"check exits with {done.returncode} and says {said!r}; at the recipient the file then is {state}",
)
