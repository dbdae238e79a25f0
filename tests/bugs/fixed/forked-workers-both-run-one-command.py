"""A command is handed over at most once (guide/commands.md), and a child of `fork` connects anew (reference/api.md).

A program polls its `serve` once while its node is down, and then forks two workers that take from it. Just one must get the next command.
--caller: it forks while another thread sends a command. After a restart of the node, the worker's own commands must work.
--control: the node is up during the poll, or the other command has ended.
"""
# Variants: --caller

import contextlib
import multiprocessing
import signal
import subprocess
import sys
import threading
import time

import rille

import lab
from clients_lab import CONTROL, team

lander, rover = team(2)
fork = multiprocessing.get_context("fork")
client, orders, results = rille.Client(lander.dir), fork.Queue(), fork.Queue()


def start(work) -> None:
    (worker := fork.Process(target=work)).start()
    lab.started.append(worker)


def call() -> None:
    try:
        results.put(bytes(client.call("command", "n1", orders.get(), timeout=15)))
    except rille.Error as error:
        results.put(repr(error))


def serve() -> None:
    for request in requests:
        results.put(request.payload), request.reply(b"done")


if "--caller" in sys.argv:
    words = [lab.RILLE, "serve", "command", "-n", rover.dir, "--", "cat"]
    lab.started.append(subprocess.Popen(words, stdout=subprocess.DEVNULL))
    # The pause keeps the first command unsaved until the fork.
    lander.process.send_signal(signal.SIGSTOP)
    (thread := threading.Thread(target=client.call, args=("command", "n1", b"first"))).start()
    time.sleep(0.5)
    CONTROL and (lander.process.send_signal(signal.SIGCONT), thread.join())
    start(call)
    lander.process.send_signal(signal.SIGCONT), thread.join()
    lander.stop(), lander.start()
    orders.put(b"drill")
    got = results.get()
    lab.verdict(got == b"drill", f"the worker's command ends with {got}")

requests = rille.Client(rover.dir).serve("command")
CONTROL or rover.stop()
with contextlib.suppress(TimeoutError):
    requests.next(0.2)
CONTROL or rover.start()
start(serve), start(serve)
time.sleep(2)
client.call("command", "n1", b"drill")
time.sleep(1)
lab.verdict(results.qsize() == 1, f"the command has run {results.qsize()} times")
