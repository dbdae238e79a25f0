#!/usr/bin/env python3
"""A node keeps a whole file until it is removed, through any power cut (files.md). Needs root, e2fsprogs and $RILLE_08.

Under 0.8.0 the lander gets a scan, and then so many pictures that their origin forgets the scan. It is upgraded. While a program takes the scan,
the power fails inside the fsync of the file's state: after its data, and before ext4's journal. A cut is a copy of a loop device's file.
Expected: the program can take the scan again. --control: the new release has run from the start. --few: the origin still lists the scan.
"""

import os
import subprocess
import sys
import time

import lab

lab.own_mounts()

import rille

import files_lab
from files_lab import CONTROL, FOLDER, Team, folder, made, need, verdict

CUT = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int cut(int fd, long call) {
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, sizeof path - 1);
    if (length > 0 && strstr(path, ".state") && !access(getenv("ARMED"), F_OK)) {
        sync_file_range(fd, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
        kill(getpid(), SIGKILL);
    }
    return syscall(call, fd);
}
int fdatasync(int fd) { return cut(fd, SYS_fdatasync); }
int fsync(int fd) { return cut(fd, SYS_fsync); }
"""


def run(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


(FOLDER / "cut.c").write_text(CUT)
run(f"cc -shared -fPIC -o {FOLDER}/cut.so {FOLDER}/cut.c")
NEW = lab.RILLE
lab.RILLE = files_lab.RILLE = NEW if CONTROL else os.environ["RILLE_08"]
pictures = '\n[[type]]\nname = "picture"\npolicy = "all"\nurgency = "key"\nfiles = true\nto = ["mule"]\n'
team = Team(
    "rover", "lander", "mule", rate_bps=20_000_000, to=["lander"], change=lambda text: text + pictures
)
rover, lander, mule = team.nodes
home, image = lander.dir, FOLDER / "image"
run(f"mv {home} {home}.new; mkdir {home}; truncate -s 128M {image}; mkfs.ext4 -q -b 4096 {image}")
run(f"mount -o loop,commit=300 {image} {home}; cp -a {home}.new/. {home}")
lab.mounts.append(home)
team.start()
content = os.urandom(20_000)
scan = rover.json("send", "file", made("scan", content), "--wait")
if "--few" not in sys.argv:
    client, path = rille.Client(rover.dir), made("picture", b"x")
    for number in range(1010):
        client.send_file("picture", path, name=f"picture-{number}")
    need(
        lambda: lander.call("get", "rille.files", scan["id"], "--json").stdout.count(b"rover") == 0,
        60,
        "the scan is not forgotten",
    )
time.sleep(2)
for node in team.nodes:
    node.stop()
lab.RILLE = files_lab.RILLE = NEW
rover.start(), mule.start()
lander.start("env", f"LD_PRELOAD={FOLDER}/cut.so", f"ARMED={FOLDER}/armed")
need(lambda: [it["state"] for it in lander.transfers() if it["name"] == "scan"] == ["whole"], 20, "no scan")
time.sleep(3)
run(f"sync -f {home}; touch {FOLDER}/armed")
lander.call("receive", "file", "scan", "--into", first := folder(), "--timeout", "5s", "--patience", "1s")
need(lambda: not lander.is_running(), 5, "the state was not amended")
run(f"cp --sparse=always {image} {image}.cut; umount {home}; mount -o loop {image}.cut {home}")
lander.start(new_boot=True)
time.sleep(3)
done = lander.call("receive", "file", "scan", "--into", second := folder(), "--timeout", "10s")
got = [[path.read_bytes() == content for path in into.iterdir()] for into in (first, second)]
verdict(
    [True] in got,
    f"saved before and after the cut: {got}; receive exits with {done.returncode}; the lander has {[it['state'] for it in lander.transfers() if it['name'] == 'scan']} "
    f"and {lander.problems()}; {lander.log().count('is damaged')} states are damaged",
)
