"""`rille sub` without a type follows all but files, across restarts of its node (reference/commands.md).

Two loggers run, by a cursor and from now. A revision adds a type, and they must print each of its records once.
--control: they start after the revision.
"""

import json
import subprocess
import time

import lab
from clients_lab import CONTROL, need, team

rover, lander = team(2)
logs = {lab.FOLDER / "cursor": ["--cursor", "log"], lab.FOLDER / "now": ["--now"]}


def logged(kind: str) -> list[list[str]]:
    events = [map(json.loads, log.read_text().split("\n")[:-1]) for log in logs]
    return [[event["key"] for event in each if event["type"] == kind] for each in events]


def start() -> None:
    for log, options in logs.items():
        words = [lab.RILLE, "sub", *options, "--json", "-n", lander.dir]
        lab.started.append(subprocess.Popen(words, stdout=log.open("w")))
    need(lambda: lander.call("put", "finding", "first", "") and all(logged("finding")), "the loggers start")


CONTROL or start()
sample = '\n[[type]]\nname = "sample"\npolicy = "all"\nurgency = "key"\n'
(edit := lab.FOLDER / "edit.toml").write_text(rover.call("team", "show").stdout.decode() + sample)
rover.call("team", "apply", edit)
need(
    lambda: all(node.json("status").get("revision") == 1 for node in (rover, lander)), "the revision spreads"
)
CONTROL and start()
for kind, key in ("sample", "a"), ("sample", "b"), ("finding", "last"):
    rover.call("put", kind, key, "basalt", "--received-by", "n1").returncode and lab.give_up("a write fails")
need(lambda: all("last" in keys for keys in logged("finding")), "the loggers go on")
time.sleep(1)
lab.verdict(logged("sample") == [["a", "b"]] * 2, f"of the added type, they have printed {logged('sample')}")
