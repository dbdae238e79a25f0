"""Only the lander's address is listed. Two rovers have found each other, and the lander is off. A revision changes a priority.

No process restarts, so the rovers must go on hearing each other's warnings. Their fsyncs take 20 ms, by strace, as on an SD card.
They part if both reopen at once, so up to five revisions are applied.
With --control, the rovers' addresses are listed too.
"""

import re
import subprocess
import time

from lab import FOLDER, give_up, started
from ops_lab import CONTROL, meet, team, verdict

SLOW = "-f -qq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=20000".split()

lander, *rovers = nodes = team(3)
# On loopback a rover takes its port from its own file. No other file has its address.
for node in [] if CONTROL else nodes:
    text = (node.dir / "team.toml").read_text()
    for other in set(rovers) - {node}:
        text, count = re.subn(rf'(name = "{other.name}"\n)address = .*\n', r"\1", text)
        count == 1 or give_up("the team file has another form")
    (node.dir / "team.toml").write_text(text)
for node in nodes:
    node.start()
meet(*nodes)
rovers[0].call("claim", "first", "--timeout", "20s").returncode == 0 or give_up("the team does not vote")
lander.stop()
for rover in rovers:
    started.append(subprocess.Popen(["strace", *SLOW, "-p", str(rover.process.pid)]))


def revise(number: int) -> None:
    text, edit = rovers[0].call("team", "show").stdout.decode(), FOLDER / "logs/edit.toml"
    edit.write_text(re.sub(r"priority = \d+", f"priority = {number}", text, count=1))
    done = rovers[0].call("team", "apply", edit, "--timeout", "5s")
    done.returncode in (0, 4) or give_up(done.stderr.decode())


def unheard() -> list[str]:
    """The rovers whose warning no teammate confirms."""
    return [
        rover.name for rover in rovers if rover.call("put", "warning", "", "rock", "--replicated").returncode
    ]


unheard() and give_up("the rovers do not hear each other")
for number in range(1, 6):
    revise(number)
    time.sleep(3)
    if unheard():
        time.sleep(15)
        if alone := unheard():
            verdict(False, f"20 s after revision {number}, nobody hears the warnings of {alone}")
verdict(True, "the rovers' warnings were confirmed after each revision")
