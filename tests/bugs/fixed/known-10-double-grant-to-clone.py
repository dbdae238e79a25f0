#!/usr/bin/env python3
"""A task is granted to a robot, and then to a clone of the directory that it has been using, while they are apart.

Expected: the clone is granted nothing, also after a restart, until the operator says that the original has stopped. It runs from
another path. With `--volume` it is mounted at the original's, and with `--board` it is the same files on a board with another serial.
`--control` has another node claim.
"""
# Variants: --board, --volume

import shutil
import sys

import claims_lab as c
import lab

HAS_BOARD = "--board" in sys.argv


def on_board(serial: str) -> list[str]:
    tree = "/sys/firmware/devicetree/base"
    script = (
        f'mount -t tmpfs none /sys && mkdir -p {tree} && echo {serial} >{tree}/serial-number && exec "$@"'
    )
    return ["unshare", "--mount", "sh", "-c", script, "sh"] if HAS_BOARD else []


nodes = c.team(4, radio=c.Radio())
holder, clone = nodes[3], c.Node(lab.FOLDER / "clone", 3)
holder.start(*on_board("1001"))
c.start(nodes[:3])
c.need(holder.votes, 40, "the holder does not vote")
holder.stop()
shutil.copytree(holder.dir, clone.dir)
holder.start(*on_board("1001"))
first = holder.ask("claim", "site-7", timeout=60)
if first["outcome"] != "granted":
    c.give_up("no first grant")
# No teammate can tell this from a robot that drives out of range.
holder.kill()
prefix = []
if HAS_BOARD:
    clone, prefix = holder, on_board("1002")
elif "--volume" in sys.argv:
    script = f"mount --bind {clone.dir} {holder.dir} && exec {lab.RILLE} node {holder.dir}"
    prefix = ["unshare", "--mount", "sh", "-c", script]
answers = []
for _ in range(2):
    if clone.is_running():
        clone.kill()
    clone.start(*prefix)
    answers.append((nodes[0] if c.CONTROL else clone).ask("claim", "site-7", timeout=5)["outcome"])
problems = clone.status()["problems"]
clone.call("resume", "--claims")
resumed = clone.ask("claim", "site-7", timeout=60)
lab.verdict(
    "granted" not in answers
    and "resume --claims" in str(problems)
    and resumed.get("fence", 0) > first["fence"],
    f"the first robot is answered {first}, and the second {answers}; it says {problems}, and after the word {resumed}",
)
