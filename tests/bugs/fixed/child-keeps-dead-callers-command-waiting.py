"""A caller's death withdraws its command, also where its node cannot watch its process (guide/commands.md).

A proxy stands between a program and its node, as a namespace does before Linux 6.5. The program has a connection, forks, calls and is killed.
The robot must get only the next command.
--c: the program is in C. --control: it does not fork.
"""
# Variants: --c

import contextlib
import socket
import subprocess
import sys
import threading
import time

import rille

import lab
from clients_lab import CONTROL, build, need, team

PYTHON = """
import os, rille, sys, threading, time
client = rille.Client(sys.argv[1])
threading.Thread(target=client.call, args=("command", "n1", b"drill")).start()
sys.stdin.read(1)
if sys.argv[2] == "alone" or os.fork():
    print(flush=True)
sys.stdin.read(1)
os._exit(0)
"""
C = r"""
#include <pthread.h>
#include <rille.h>
#include <string.h>
#include <unistd.h>
static void *call(void *client) { rille_call(client, "command", "n1", "drill", 5, -1, NULL); return NULL; }
int main(int count, char **words) {
    rille_client *client;
    pthread_t thread;
    char byte;
    if (rille_open(words[1], 1000, &client) || pthread_create(&thread, NULL, call, client)) return 2;
    if (read(0, &byte, 1) && (!strcmp(words[2], "alone") || fork()) && write(1, "\n", 1) < 0) return 2;
    _exit(read(0, &byte, 1));
}
"""
lander, rover = team(2)
(proxy := socket.socket(socket.AF_UNIX)).bind(path := str(lab.FOLDER / "proxy.sock"))
proxy.listen()


def forward(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(ConnectionError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    sink.shutdown(socket.SHUT_RDWR)


program = [build("caller.c", C)] if "--c" in sys.argv else [sys.executable, "-c", PYTHON]
words = [*program, path, "alone" if CONTROL else "forks"]
lab.started.append(
    caller := subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
)
ends = [proxy.accept()[0], socket.socket(socket.AF_UNIX)]
ends[1].connect(str(lander.dir / "rille.sock"))
for pair in ends, ends[::-1]:
    threading.Thread(target=forward, args=pair, daemon=True).start()
need(lambda: b"drill" in rover.call("sub", "command", "--no-follow").stdout, "the command arrives")
caller.stdin.write(b"f"), caller.stdout.readline()
caller.kill(), caller.wait()
time.sleep(2)
words = [lab.RILLE, "call", "command", "n1", "stop", "-n", lander.dir]
lab.started.append(subprocess.Popen(words, stdout=subprocess.DEVNULL))
first = rille.Client(rover.dir).serve("command").next(30).payload
lab.verdict(first == b"stop", f"the robot's program is handed {first}")
