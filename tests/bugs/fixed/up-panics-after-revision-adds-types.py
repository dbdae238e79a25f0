"""`rille up` goes on when a revision has added types, and a node then loses power (guide/running.md). Model-written.

The revision adds seven types to the default team. The operator types `sleep rover-3`, and `rille up` panics, which stops every node.
--control: it adds one.
"""

import subprocess
import time

import lab

home, log = lab.FOLDER / "team", lab.FOLDER / "up.log"
with log.open("w") as output:
    up = subprocess.Popen(
        [lab.RILLE, "up", "--dir", home], stdin=subprocess.PIPE, stdout=output, stderr=output
    )
lab.started.append(up)
lander, rover = lab.Node(home / "lander-a"), lab.Node(home / "rover-3")
lab.need(lambda: lander.json("status").get("voting"), 90, "the lander does not vote")
added = "".join(
    f'[[type]]\nname = "new-{number}"\npolicy = "all"\nurgency = "key"\n'
    for number in range(1 if lab.CONTROL else 7)
)
(edit := lab.FOLDER / "edit.toml").write_text(lander.call("team", "show").stdout.decode() + added)
lab.need(lambda: lander.call("team", "apply", edit, "--timeout=90s").returncode == 0, 0, "no revision")
lab.need(lambda: rover.json("status").get("revision") or up.poll() is not None, 90, "no uptake")
time.sleep(2)
if up.poll() is None:
    up.stdin.write(b"sleep rover-3\n"), up.stdin.flush()
lab.until(lambda: up.poll() is not None, 15)
panics = [line for line in log.read_text().splitlines() if "panicked" in line or "out of bounds" in line]
has_ended = up.poll() is not None
up.terminate(), up.wait()
lab.verdict(not has_ended and not panics, f"rille up has {'ended' if has_ended else 'gone on'}: {panics}")
