#!/usr/bin/env python3
"""A node does not read a time-sensitive value that its own replicated write has replaced.

a writes "go". b reads it and writes "stop", which is replicated. b then powers down and up; all links stay up.
Expected: b reads "stop" as its teammates do, or no value, or "catching up"; anything but "go".
The reboot is another boot ID of the kernel, in a mount namespace of its own. `--control`: b stays on.
"""

import subprocess
import time
import uuid

import values_lab as lab

ORDER = '[[type]]\nname = "order"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "600s"\n'

a, b, c = lab.Team("abc", lab.TYPES + ORDER).start()
a.client().write("order", "drill", b"go")
lab.need(lambda: b.value("order", "drill") == b"go", 10, "b lacks go")
with b.client() as client:
    client.wait_replicated(client.write("order", "drill", b"stop"), timeout=10) or lab.give_up(
        "not replicated"
    )
time.sleep(1)
if not lab.CONTROL:
    b.kill()
    boot_id = lab.FOLDER / "boot_id"
    boot_id.write_text(f"{uuid.uuid4()}\n")
    words = f"mount --bind {boot_id} /proc/sys/kernel/random/boot_id && exec {lab.RILLE} node {b.dir}"
    lab.started.append(subprocess.Popen(["unshare", "--mount", "sh", "-c", words], stderr=subprocess.DEVNULL))
time.sleep(20)
values = {node.name: node.value("order", "drill") for node in (a, b, c)}
lab.verdict(values["b"] != b"go", f"after 20 s together, new clients read {values}")
