"""In a child of `fork`, the parent's streams fail with `Invalid`.

A program has read one finding of 500, and forks. The child is given the other 499 without an error, and so is the parent.
--c: the same with librille. --control: the findings are written after the fork.
"""

# Variants: --c

import contextlib
import os
import subprocess
import sys

import rille

from clients_lab import CONTROL, build, team
from lab import verdict

CODE = r"""
#include <rille.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char **words) {
    const char *kind = "finding";
    rille_client *client;
    rille_subscription *findings;
    const rille_event *event;
    if (rille_open(words[1], 10000, &client) || rille_subscribe(client, &kind, 1, NULL, -1, &findings)) return 1;
    if (rille_subscription_next(findings, -1, &event)) return 1;
    if (fork() == 0) {
        printf("forked\n");
        fflush(stdout);
        getchar();
        for (count = 0; rille_subscription_next(findings, 1000, &event) == RILLE_OK;) count++;
        printf("%d\n", count);
    }
    wait(NULL);
    return 0;
}
"""


def write(count: int) -> None:
    rille.Client(node.dir).write_batch([("finding", "site", b"basalt")] * count)


node = team(2)[0]
write(1 if CONTROL else 500)
if "--c" in sys.argv:
    program = subprocess.Popen(
        [build("forks.c", CODE), node.dir], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    program.stdout.readline()
    write(499 * CONTROL)
    given = int(program.communicate(b"\n", 20)[0])
else:
    findings, (reading, writing) = rille.Client(node.dir).subscribe("finding"), os.pipe()
    findings.next()
    if os.fork() == 0:
        write(499 * CONTROL)
        given = 0
        with contextlib.suppress(rille.Invalid, TimeoutError):
            while findings.next(1):
                given += 1
        os.write(writing, str(given).encode())
        os._exit(0)
    os.close(writing)
    given = int(os.read(reading, 10))
verdict(given == 0, f"the child was given {given} of its parent's findings")
