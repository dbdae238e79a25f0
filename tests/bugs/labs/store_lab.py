"""Real nodes behind a small radio whose links can be cut."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import lab
from lab import CONTROL, MIB, drain, give_up, verdict  # noqa: F401
from shim import Channel

os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")


def now():
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Team:
    """Nodes n0, n1, ... `types` maps a name to the other keys of its table. No node is started."""

    def __init__(
        self, size, types, rate=1_000_000, budget=None, broadcast=True, roles=None, top="", mtu=1500
    ):
        self.rille, self.folder = lab.RILLE, Path(tempfile.mkdtemp(dir=lab.FOLDER))
        self.top, self.mtu = top, mtu
        # The seconds by which a node's wall clock is ahead, from its next start on.
        self.skew = {}
        self.names, self.process = [f"n{i}" for i in range(size)], {}
        self.types, self.rate, self.budget, self.broadcast, self.roles = (
            types,
            rate,
            budget,
            broadcast,
            roles or {},
        )
        self.radio = Channel(rate)
        (self.folder / "team.toml").write_text(self.text(types, budget))
        words = [self.rille, "init", self.folder / "team", "--from", self.folder / "team.toml"]
        if (made := subprocess.run(words, capture_output=True, text=True)).returncode:
            give_up(made.stderr)
        self.groups(self.names)

    def text(self, types, budget):
        text = f'name = "t"\n{self.top}\n' + (f"disk_budget = {budget}\n" if budget else "")
        text += (
            f"[radio]\nrate_bps = {self.rate}\nmtu = {self.mtu}\nbroadcast = {json.dumps(self.broadcast)}\n"
        )
        text += f'[transport]\nkind = "emulated"\nshim = "{self.radio.address}"\n'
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
        return lab.skewed(self.skew[name]) if name in self.skew else {}

    def dir(self, name):
        return self.folder / "team" / name

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def links(self, chances):
        """{(from, to): chance}. Pairs that are left out hear nothing."""
        self.radio.links({(a[1:], b[1:]): chance for (a, b), chance in chances.items()})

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
                lab.started.append(self.process[name])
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
        return lab.log_bytes(self.dir(name))

    def wipe(self, name):
        shutil.rmtree(self.dir(name) / "log", ignore_errors=True)

    def backup(self, name):
        to = self.folder / f"{name}.backup"
        shutil.rmtree(to, ignore_errors=True)
        subprocess.run(["cp", "-a", self.dir(name) / "log", to], check=True)

    def restore(self, name):
        self.wipe(name)
        subprocess.run(["cp", "-a", self.folder / f"{name}.backup", self.dir(name) / "log"], check=True)

    def end(self):
        self.kill(*list(self.process))
        self.radio.process.kill()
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
