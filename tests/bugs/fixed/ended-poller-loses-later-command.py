#!/usr/bin/env python3
"""A command waits until its deadline if the robot is off, or no program serves the type (guide/commands.md).

A program polls once and ends. Only then a command comes. The rover is killed, and starts again.
The command never runs: the node has asked for it, though no program was there.
--control: no program polls.
"""

import contextlib
import subprocess
import time

import rille

from files_lab import CONTROL, Team, verdict

rover, lander = Team("rover", "lander").start()


def call(kind: str, order: str) -> None:
    lander.spawn("call", kind, "rover", order, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def take(kind: str) -> bytes | None:
    with rille.Client(rover.dir) as client, client.serve(kind) as requests:
        try:
            request = requests.next(10)
        except TimeoutError:
            return None
        request.reply(b"done")
        return request.payload


time.sleep(2)
with (
    rille.Client(rover.dir) as client,
    client.serve("command") as requests,
    contextlib.suppress(TimeoutError),
):
    if not CONTROL:
        requests.next(0.5)
time.sleep(2)
call("command", "drill")
time.sleep(3)
rover.kill()
rover.start()
command = take("command")
verdict(command == b"drill", f"after the restart, the program got {command}")
