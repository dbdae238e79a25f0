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


def test_a_program_exits_with_an_open_subscription(alone: Node) -> None:
    assert run(alone, 'findings = client.subscribe("finding")\nfindings.next()') == ["first"]


@pytest.mark.parametrize(
    "end", ["del client, other, findings; gc.collect()", "client.close(); wait(other.close())"]
)
def test_a_child_of_fork_writes_and_ends_none_of_its_parents_connections(alone: Node, end: str) -> None:
    program = f"""
import gc
from rille import _wire
wait, other = asyncio.new_event_loop().run_until_complete, rille.AsyncClient(sys.argv[1])
findings = client.subscribe("finding")
findings.next(), wait(other.status())
if not (child := os.fork()):
    signal.alarm(20)
    client.write("finding", "child", b"")
    asyncio.run(other.write("finding", "asyncio", b""))
    wait = asyncio.run
    {end}
    sys.exit()
assert os.waitpid(child, 0)[1] == 0
_wire.connect = None
client.write("finding", "last", b""), wait(other.status())
assert [findings.next().key for _ in range(3)] == ["child", "asyncio", "last"]
"""
    assert run(alone, program) == ["first", "child", "asyncio", "last"]


def test_the_event_loops_of_one_client_leave_no_connections_behind(alone: Node) -> None:
    program = """
client, other = rille.AsyncClient(sys.argv[1]), asyncio.new_event_loop()
counts = []
for _ in range(50):
    asyncio.run(client.status())
    other.run_until_complete(client.status())
    counts.append(len(os.listdir("/proc/self/fd")))
assert counts[-1] == counts[0], counts
"""
    run(alone, program)
