#!/usr/bin/env python3
"""A command is handed over at most once (guide/commands.md).

The rover runs "drill". An earlier image of its disk is then put back, without `rille restored`.
--restart: the lander restarts too. --mule: the rover then meets only a mule, which has the command and has not heard that it was taken.
--far-after: the lander has once written a pose with an `after` that is far ahead.
--control: the disk is left alone, or that pose has no `after`.
"""
# Variants: --restart, --mule, --far-after --restart

import os
import subprocess
import sys
import time

if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})

import grpc
import rille
from rille import rille_pb2 as proto

from files_lab import CONTROL, Node, Team, folder, need, verdict

FAR_AFTER = "--far-after" in sys.argv
team = Team("rover", "lander", "mule")
rover, lander, mule = team.nodes
scratch = folder()
done = scratch / "done"


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script, rover.dir], cwd=scratch, check=True)


def write_far_ahead(caller: Node) -> None:
    client = rille.Client(caller.dir)
    client.write("pose", "k", b"1")
    version = client.get("pose", "k").record.version
    pose = proto.NewRecord(kind="pose", key="k", after=0 if CONTROL else version + version // 100)
    write = grpc.insecure_channel(
        f"unix:{caller.dir}/rille.sock", [("grpc.default_authority", "rille")]
    ).unary_unary("/rille.v1.Node/Write")
    called_us = int(time.clock_gettime(time.CLOCK_BOOTTIME) * 1e6)
    write(proto.WriteRequest(records=[pose], called_us=called_us).SerializeToString())
    need(lambda: rover.call("get", "pose", "k").returncode == 0, 2, "the pose arrives")
    time.sleep(1)


def serve_and_stop(caller: Node, poses: bool = False) -> None:
    shell('mount -o loop disk "$0"')
    team.groups([rover, caller])
    server = rover.start().spawn("serve", "command", stdout=done.open("a"))
    assert caller.call("call", "command", "rover", "ping").returncode == 0
    need(lambda: rover.json("status")["in_step"], 30, "the rover is in step")
    if poses:
        write_far_ahead(caller)
    server.kill()
    server.wait()
    rover.stop()
    shell('umount "$0"')


shell('truncate -s 256M disk; mkfs.ext4 -q -d "$0" disk')
lander.start()
mule.start()
serve_and_stop(lander, poses=FAR_AFTER)
shell("cp disk image")
team.groups([lander, mule])
lander.spawn("call", "command", "rover", "drill", stdout=subprocess.DEVNULL)
need(lambda: b"drill" in mule.call("sub", "command", "--no-follow").stdout, 30, "the mule has the command")
serve_and_stop(lander)
if FAR_AFTER or not CONTROL:
    shell("cp image disk")
if "--restart" in sys.argv:
    lander.stop()
    lander.start()
serve_and_stop(mule if "--mule" in sys.argv else lander)
count = done.read_text().count("drill")
verdict(count == 1, f"one call of 'drill' was handed over {count} times")
