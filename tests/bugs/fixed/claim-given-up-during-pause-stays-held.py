"""A claim with `within` is given up if its caller leaves without its answer (guide/tasks.md).

A pause of the node can begin after it has decided to answer. It then writes the answer to a caller that has timed out, and reads the
cancellation only afterwards. This plays just that order: the caller cancels once the answer is in its socket.
Expected: a teammate can take the task. It cannot if the caller only closes its connection, since it may have read the answer.
--deaf: the caller has stopped reading, so that the answer cannot be written. --control: the caller releases the task.
"""
# Variants: --deaf

import select
import socket
import sys

import rille
from rille import rille_pb2 as proto
from rille._wire import call_frame, cancel_frame

import lab
from clients_lab import CONTROL, team

rover, lander, _ = team(3)
rival = rille.Client(lander.dir)


def claim(task: str, is_deaf: bool = False) -> socket.socket:
    """Returns once the teammate knows of the grant, and the answer has come."""
    (caller := socket.socket(socket.AF_UNIX)).connect(str(rover.dir / "rille.sock"))
    if is_deaf:
        caller.shutdown(socket.SHUT_RD)
    request = proto.ClaimWithinRequest(task=task, within_us=300_000_000)
    caller.sendall(call_frame(1, "ClaimWithin", request.SerializeToString()))
    lab.need(lambda: any(it.name == task and it.fence for it in rival.claims()), 90, "no grant")
    lab.need(lambda: select.select([caller], [], [], 90)[0], 0, "no answer")
    return caller


claim("kept").close()
caller = claim("left", "--deaf" in sys.argv)
if CONTROL:
    rille.Client(rover.dir).release("left")
elif "--deaf" not in sys.argv:
    caller.sendall(cancel_frame(1))
is_free = lab.until(lambda: rival.claim("left", timeout=60), 30)
is_kept = not rival.claim("kept", timeout=60)
lab.verdict(
    is_free and is_kept, f"the task that was left is free: {bool(is_free)}; the other is held: {is_kept}"
)
