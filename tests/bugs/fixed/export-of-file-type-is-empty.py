#!/usr/bin/env python3
"""`rille export --type TYPE` gives, of an `all` type, "all that the node holds" (export.md).

A rover sends a file of 1 MB with the type "file" that `rille init` makes, while its teammate is away. Its log is exported
with `--type file`. That must give the chunks, which an export without `--type` has, or be refused.
--control: the same bytes are a record of `map.fine`.
"""

import json
import os
import time

from ops_lab import CONTROL, FOLDER, RILLE, attempt, run, team, verdict

rover, lander = team(2)
rover.start()
kind = "map.fine" if CONTROL else "file"
(scan := FOLDER / "logs/scan.laz").write_bytes(os.urandom(1_000_000))
assert (
    rover.call(
        *(("put", kind, "scan", "--file", scan) if CONTROL else ("send", kind, scan, "--carry"))
    ).returncode
    == 0
)
time.sleep(3)
rover.stop()

everything = [json.loads(line) for line in run(RILLE, "export", rover.dir).splitlines()]
held = sum(it.get("bytes", 0) for it in everything)
done = attempt(RILLE, "export", rover.dir, "--type", kind)
given = sum(json.loads(line).get("bytes", 0) for line in done.stdout.splitlines())
verdict(
    done.returncode != 0 or given >= 1_000_000,
    f"--type {kind} exits with {done.returncode} and gives {given} bytes; the whole export has {held}, in {sorted({it['type'] for it in everything})}",
)
