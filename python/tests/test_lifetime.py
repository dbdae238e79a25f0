"""The client in signal handlers, exit handlers and children of `fork`. Each case is a program of its own."""

import subprocess
import sys

import pytest
from conftest import LONG, Node

import rille

START = """
import asyncio, atexit, os, signal, sys, rille
client = rille.Client(sys.argv[1])
client.write("finding", "first", b"")
"""


def run(node: Node, program: str) -> list[str]:
    """Gives the keys of the findings afterwards."""
    subprocess.run([sys.executable, "-c", START + program, node.directory], check=True, timeout=LONG)
    return [it.key for it in node.client.subscribe("finding", follow=False) if isinstance(it, rille.Record)]


@pytest.mark.parametrize("wait", ['client.claim("pit")', 'client.subscribe("image").next()'])
def test_a_signal_handler_writes_and_closes_in_the_middle_of_a_call(alone: Node, wait: str) -> None:
    program = f"""
def sign_off(*_):
    client.write("finding", "last", b"")
    client.close()
    sys.exit()
signal.signal(signal.SIGALRM, sign_off)
signal.alarm(1)
{wait}
"""
    assert run(alone, program) == ["first", "last"]


def test_an_exit_handler_writes(alone: Node) -> None:
    assert run(alone, 'atexit.register(client.write, "finding", "last", b"")') == ["first", "last"]


@pytest.mark.parametrize(
    "use",
    ["pass", "client.status()", "findings.next()", "rille.Client(sys.argv[1]).status()", "client.close()"],
)
def test_a_child_of_fork_hangs_neither_itself_nor_its_parent(alone: Node, use: str) -> None:
    program = f"""
findings = client.subscribe("finding")
findings.next()
if not (child := os.fork()):
    signal.alarm(20)
    try:
        {use}
    except rille.Invalid as error:
        assert "fork" in str(error)
    sys.exit()
assert os.waitpid(child, 0)[1] == 0
client.write("finding", "last", b"")
assert findings.next().key == "last"
"""
    assert run(alone, program) == ["first", "last"]


def test_a_program_exits_while_grpc_still_handles_its_calls(alone: Node) -> None:
    """gRPC's thread is held up with a call's lock, as on a busy host."""
    program = """
import contextlib, grpc, threading, time
def stall(frame, event, _):
    if event == "return" and frame.f_code.co_name == "_handle_event" and frame.f_locals["state"].code == code:
        time.sleep(10)
# With the program's globals, the thread would keep the client alive.
threading.setprofile(type(stall)(stall.__code__, dict(time=time, code=grpc.StatusCode.OK)))
findings = client.subscribe("finding")
with contextlib.suppress(TimeoutError):
    findings.next(), findings.next(0.5)
"""
    assert run(alone, program) == ["first"]


@pytest.mark.parametrize("kind", ["Client", "AsyncClient"])
def test_a_child_of_fork_destroys_none_of_its_parents_channels(alone: Node, kind: str) -> None:
    program = f"""
import gc, grpc, inspect, weakref
other = rille.{kind}(sys.argv[1])
if inspect.iscoroutine(call := other.status()):
    asyncio.new_event_loop().run_until_complete(call)
channels = [weakref.ref(it) for it in gc.get_objects() if isinstance(it, grpc.Channel | grpc.aio.Channel)]
assert len(channels) == 2
if not (child := os.fork()):
    signal.alarm(20)
    del client, other
    gc.collect()
    sys.exit(not all(it() for it in channels))
assert os.waitpid(child, 0)[1] == 0
"""
    assert run(alone, program) == ["first"]
