"""Real nodes behind a small radio whose links can be cut. The program is $RILLE. Everything goes at exit."""

import atexit
import heapq
import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
os.environ.setdefault("GRPC_VERBOSITY", "NONE")

CONTROL = "--control" in sys.argv
MIB = 1 << 20
PORTS = range(23000, 24000)
_teams = []


def _radio(rate):
    """One shared channel. Lines on standard input give the chance that a frame passes, as {"a,b": p}."""
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
    for port in random.sample(PORTS, len(PORTS)):
        try:
            s.bind(("127.0.0.1", port))
            break
        except OSError:
            pass
    s.setblocking(False)
    print(s.getsockname()[1], flush=True)
    where, links, queue, free, n, text = {}, {}, [], 0.0, 0, b""
    while True:
        ready = select.select([s, 0], [], [], max(0, queue[0][0] - time.monotonic()) if queue else 1)[0]
        if 0 in ready:
            if not (more := os.read(0, 1 << 16)):
                return
            *lines, text = (text + more).split(b"\n")
            for line in lines:
                links = {tuple(map(int, k.split(","))): p for k, p in json.loads(line).items()}
        while s in ready:
            try:
                data, address = s.recvfrom(4096)
            except OSError:
                break
            where[data[1]], t = address, time.monotonic()
            if len(data) > 11 and free - t < 1:
                free, n = max(free, t) + (len(data) - 11 + 28) * 8 / rate, n + 1
                heapq.heappush(queue, (free, n, data))
        while queue and queue[0][0] <= time.monotonic():
            data = heapq.heappop(queue)[2]
            for to, address in where.items():
                if to != data[1] and data[2] in (255, to) and random.random() < links.get((data[1], to), 0):
                    try:
                        s.sendto(data[11:], address)
                    except OSError:
                        pass


class Team:
    """Nodes n0, n1, ... `types` maps a name to the other keys of its table. No node is started."""

    def __init__(self, size, types, rate=1_000_000, budget=None, broadcast=True, roles=None):
        self.rille = os.path.abspath(shutil.which(os.environ.get("RILLE", "rille")) or give_up("set RILLE"))
        self.folder = Path(tempfile.mkdtemp(prefix="rille-case-"))
        self.names, self.process = [f"n{i}" for i in range(size)], {}
        self.types, self.rate, self.budget, self.broadcast, self.roles = (
            types,
            rate,
            budget,
            broadcast,
            roles or {},
        )
        self.radio = subprocess.Popen(
            [sys.executable, __file__, str(rate)], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        _teams.append(self)
        self.port = int(self.radio.stdout.readline())
        (self.folder / "team.toml").write_text(self.text(types, budget))
        words = [self.rille, "init", self.folder / "team", "--from", self.folder / "team.toml"]
        if (made := subprocess.run(words, capture_output=True, text=True)).returncode:
            give_up(made.stderr)
        self.groups(self.names)

    def text(self, types, budget):
        text = 'name = "t"\n' + (f"disk_budget = {budget}\n" if budget else "")
        text += f"[radio]\nrate_bps = {self.rate}\nbroadcast = {json.dumps(self.broadcast)}\n"
        text += f'[transport]\nkind = "emulated"\nshim = "127.0.0.1:{self.port}"\n'
        for name in self.names:
            text += f'[[node]]\nname = "{name}"\n' + (
                f'role = "{self.roles[name]}"\n' if name in self.roles else ""
            )
        for name, keys in types.items():
            text += f'[[type]]\nname = "{name}"\n' + "".join(
                f"{k} = {json.dumps(v)}\n" for k, v in keys.items()
            )
        return text

    def edit(self, names, types=None, budget=None):
        """Gives nodes another team file, which they read at their next start."""
        for name in names:
            (self.dir(name) / "team.toml").write_text(
                self.text(self.types if types is None else types, budget or self.budget)
            )

    def env(self, name):
        return {}

    def dir(self, name):
        return self.folder / "team" / name

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def links(self, chances):
        """{(from, to): chance}. Pairs that are left out hear nothing."""
        self.radio.stdin.write(
            json.dumps({f"{a[1:]},{b[1:]}": p for (a, b), p in chances.items()}).encode() + b"\n"
        )
        self.radio.stdin.flush()

    def groups(self, *groups):
        """Only nodes that share a group hear each other."""
        self.links({(a, b): 1 for group in groups for a in group for b in group if a != b})

    def client(self, name, patience=10):
        import rille

        return rille.Client(self.dir(name), patience=patience)

    def start(self, *names, wait=True):
        for name in names:
            with open(self.folder / f"{name}.log", "a") as log:
                words = [self.rille, "node", self.dir(name)]
                self.process[name] = subprocess.Popen(
                    words, stderr=log, stdin=subprocess.DEVNULL, env={**os.environ, **self.env(name)}
                )
        for name in names if wait else ():
            if self.call(name, "status", "--patience", "10s").returncode == 1:
                give_up(f"{name} does not start: {self.log(name)[-500:]}")

    def call(self, name, *words):
        return subprocess.run(
            [self.rille, *map(str, words), "-n", self.dir(name)], capture_output=True, text=True
        )

    def kill(self, *names, how=signal.SIGKILL):
        for name in names:
            if process := self.process.pop(name, None):
                process.send_signal(how)
                process.send_signal(signal.SIGCONT)
                process.wait()

    def stop(self, *names):
        self.kill(*names, how=signal.SIGTERM)

    def restart(self, *names):
        self.stop(*names)
        self.start(*names)

    def used(self, name):
        """The bytes of the files in a node's log."""
        total = 0
        for entry in os.scandir(self.dir(name) / "log"):
            try:
                total += entry.stat().st_size
            except FileNotFoundError:
                pass
        return total

    def end(self):
        self.kill(*list(self.process))
        self.radio.kill()
        self.radio.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)


_FAULTY_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>
static int fails(const char *call, const char *path) {
    char rule[256] = {0}, calls[128], part[64]; int chance, error; unsigned lot;
    int fd = syscall(SYS_openat, AT_FDCWD, getenv("DISK_RULE"), O_RDONLY);
    if (fd < 0) return 0;
    syscall(SYS_read, fd, rule, 255); close(fd); getrandom(&lot, 4, 0);
    if (sscanf(rule, "%127s %63s %d %d", calls, part, &chance, &error) < 4) return 0;
    if (!strstr(calls, call) || !strstr(path, "/log") || !strstr(path, part) || lot % 1000 >= chance) return 0;
    dprintf(2, "disk: %s %s fails\n", call, strrchr(path, '/'));
    errno = error; return 1;
}
static int fails_fd(const char *call, int fd) {
    char link[32], path[512] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    return readlink(link, path, 511) > 0 && fails(call, path);
}
#define WRAP(type, name, params, args, test) type name params { return test ? -1 : ((type (*) params) dlsym(RTLD_NEXT, #name)) args; }
WRAP(int, fsync, (int fd), (fd), fails_fd("sync", fd))
WRAP(int, fdatasync, (int fd), (fd), fails_fd("sync", fd))
WRAP(int, ftruncate64, (int fd, off64_t n), (fd, n), fails_fd("truncate", fd))
WRAP(ssize_t, pwrite64, (int fd, const void *b, size_t n, off64_t at), (fd, b, n, at), fails_fd("write", fd))
WRAP(ssize_t, pread64, (int fd, void *b, size_t n, off64_t at), (fd, b, n, at), fails_fd("read", fd))
WRAP(int, rename, (const char *a, const char *b), (a, b), fails("rename", a))
WRAP(int, unlink, (const char *a), (a), fails("unlink", a))
int open64(const char *path, int flags, ...) {
    __builtin_va_list list; __builtin_va_start(list, flags);
    return fails("open", path) ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, __builtin_va_arg(list, int));
}
"""


def faulty_disks(team):
    """From their next start on, the nodes' file calls fail as `NAME.rule` says: "CALL,CALL PART_OF_PATH PER_MILLE ERRNO". Needs a C compiler."""
    library = team.folder / "faulty.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-w", "-xc", "-", "-o", library, "-ldl"],
        input=_FAULTY_DISK.encode(),
        check=True,
    )
    team.env = lambda name: {"LD_PRELOAD": str(library), "DISK_RULE": str(team.folder / f"{name}.rule")}


def drain(subscription, quiet=1.0):
    """The events that come until there is none for `quiet` seconds."""
    events = []
    try:
        while (event := subscription.next(quiet)) is not None:
            events.append(event)
    except TimeoutError:
        pass
    return events


@atexit.register
def _end():
    while _teams:
        _teams.pop().end()


def _leave(status, line):
    print(line, flush=True)
    _end()
    os._exit(status)


def verdict(holds, figure):
    _leave(0 if holds else 1, figure)


def give_up(why):
    """The set-up failed, so nothing is known of the promise."""
    _leave(2, f"set-up failed: {why}")


def _crash(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    give_up(repr(error))


if __name__ == "__main__":
    _radio(int(sys.argv[1]))
else:
    sys.excepthook = _crash
    signal.signal(signal.SIGTERM, lambda *_: give_up("stopped"))
