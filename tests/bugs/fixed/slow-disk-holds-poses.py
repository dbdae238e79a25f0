"""A pose reaches a teammate while its writer's disk stalls, and its loss in a crash misleads nobody (promises.md, api.md).

a's writes to its disk stall for a second time, and it writes a pose. Expected: b reads that while the call is open. a is
then killed, and the call ends in `OutcomeUnknown`.
The next boot suspects no disk fault, and its pose beats the lost one.
--no-room, --io-error: the stall ends in that error, in place of the kill.
--control: the disk does not stall again.
"""
# Variants: --no-room, --io-error

import concurrent.futures
import os
import subprocess
import sys
import threading

import rille

import values_lab as lab

STALL = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *bytes, size_t size, off_t at) {
    while (!access(STALLS, F_OK)) usleep(1000);
    if (!access(FAILS, F_OK)) return errno = ERROR, -1;
    return syscall(SYS_pwrite64, fd, bytes, size, at);
}
"""
error = {"--no-room": "ENOSPC", "--io-error": "EIO"}.get(sys.argv[-1])
team = lab.Team("ab", types=lab.TYPES.replace('"2s"', '"10s"'))
stalls, fails, library = (team.home / name for name in ["stalls", "fails", "stall.so"])
macros = [f'-DSTALLS="{stalls}"', f'-DFAILS="{fails}"', f"-DERROR={error or 0}"]
subprocess.run(
    ["cc", "-shared", "-fPIC", *macros, "-xc", "-", "-o", library], input=STALL.encode(), check=True
)
os.environ["LD_PRELOAD"] = str(library)
a = team.nodes[0].start()
del os.environ["LD_PRELOAD"]
b = team.nodes[1].start()
client, reader = a.client(), b.client()


def is_read(payload: bytes) -> bool:
    record = reader.get("pose", "a").record
    return record is not None and record.payload == payload


lab.need(lambda: client.get("map.coarse", "").in_step, 30, "the nodes did not meet")
tile = client.write("map.coarse", "k", b"tile")
client.wait_replicated(tile, timeout=30) or lab.give_up("not replicated")
pool = concurrent.futures.ThreadPoolExecutor()
# A host that pauses for seconds leaves the disk's ceiling behind, and the pose then has to wait.
for _ in range(3):
    stalls.touch()
    threading.Timer(0.3, stalls.unlink).start()
    client.write("pose", "a", b"slow")
    client.write("pose", "a", b"saved")
    lab.CONTROL or stalls.touch()
    call = pool.submit(client.write, "pose", "a", b"unsaved")
    if has_left := lab.until(lambda: is_read(b"unsaved"), 3):
        break
was_open = lab.CONTROL or not call.done()
if error:
    fails.touch()
else:
    a.kill()
stalls.unlink(missing_ok=True)
outcome = call.exception(30)
fails.unlink(missing_ok=True)
team.groups()
a.process or a.start()
has_tile = lab.until(lambda: a.value("map.coarse", "k") == b"tile", 10)
team.join()
with a.client() as client:
    lab.need(lambda: client.get("map.coarse", "").in_step, 30, "the nodes did not meet again")
    client.write("pose", "a", b"next")
    has_next = lab.until(lambda: is_read(b"next"), 10)
    # An epoch would put it years ahead.
    is_in_epoch = client.write("map.coarse", "k", b"").version - tile.version < 1024 * 600_000
is_unknown = lab.CONTROL or isinstance(outcome, rille.OutcomeUnknown)
lab.verdict(
    bool(has_left and was_open and is_unknown and has_tile and has_next and is_in_epoch),
    f"{has_left=}, {was_open=}, {outcome=}, {has_tile=}, {has_next=}, {is_in_epoch=}",
)
