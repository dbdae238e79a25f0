"""A relay does not carry out a backup's release of a task that a later boot has been granted again.

A node saves a release alone, and is backed up. An older backup drops that release, and its claim is granted again. It is then made a relay, and gets the first backup.
Expected: a teammate's claim is refused. --control: it is made an observer.
"""

import shutil
import subprocess
import time

from claims_lab import CONTROL, Radio, give_up, start, team
from lab import FOLDER, RILLE, verdict

radio = Radio()
rover, rival, *_ = nodes = team(5, radio=radio)
start(nodes)


def back_up(name: str) -> None:
    rover.kill()
    shutil.copytree(rover.dir / "log", FOLDER / name)
    rover.start()


def restore(name: str) -> None:
    rover.kill()
    rover.wipe()
    shutil.copytree(FOLDER / name, rover.dir / "log")
    subprocess.run([RILLE, "restored", rover.dir], check=True, capture_output=True)
    rover.start()


answers = [rover.ask("claim", "pit")]
back_up("held")
time.sleep(2)
radio.split(nodes[1:])
answers.append(rover.ask("release", "pit", "--no-wait"))
back_up("released")
restore("held")
radio.heal()
answers.append(rover.ask("claim", "pit"))
answers.append(rival.ask("team", "change", "--set", rover.name, "--role", "observer" if CONTROL else "relay"))
if [each["outcome"] for each in answers] != ["granted", "saved", "granted", "changed"]:
    give_up(str(answers))
time.sleep(3)
restore("released")
time.sleep(8)
answer = rival.ask("claim", "pit")
verdict(answer["outcome"] == "refused", f"a teammate's claim: {answer}")
