"""An export has each record of an `all` stream once, in order.

A rover writes three warnings that live for 30 s, and waits for the replication of each. The lander is stopped with SIGTERM and started
again, and the rover writes a fourth and waits. Expected: the lander's export has 0, 1, 2, 3. With --control the lander runs on.
"""

import json
import subprocess
import sys

import lab

lander, rover = lab.team(2)
for node in lander, rover:
    file = node.dir / "team.toml"
    file.write_text(file.read_text().replace('priority = 1\nexpiry = "2s"', 'priority = 1\nexpiry = "30s"'))
    node.start()


def warn(number: int) -> None:
    if rover.call("put", "warning", "rock", number, "--replicated", "--timeout", "20s").returncode:
        print("the set-up failed: a warning was not replicated")
        sys.exit(2)


def stop() -> None:
    lander.process.terminate()
    lander.process.wait()


for number in range(3):
    warn(number)
if "--control" not in sys.argv:
    stop()
    lander.start()
warn(3)
stop()
export = subprocess.run([lab.RILLE, "export", lander.dir, "--type", "warning"], capture_output=True)
texts = [json.loads(line).get("text") for line in export.stdout.splitlines()]
lab.verdict(texts == list("0123"), f"the export has {texts}, and its status is {export.returncode}")
