"""Commands, on real nodes, through Python and the command line."""

import asyncio
import json
import re
import shutil
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import pytest
from conftest import BINARY, LONG, REPOSITORY, Node, eventually

import rille

Later = Callable[..., Future[Any]]


@pytest.fixture
def later() -> Iterator[Later]:
    pool = ThreadPoolExecutor(8)
    yield pool.submit
    pool.shutdown(wait=False, cancel_futures=True)


def take(requests: rille.Requests) -> rille.Request[rille.Receipt]:
    request = requests.next(LONG)
    assert request
    return request


def payloads(node: Node) -> list[bytes]:
    events = node.client.subscribe("command", follow=False)
    return [event.payload for event in events if isinstance(event, rille.Record)]


def test_only_the_addressee_gets_a_command_and_each_caller_its_own_reply(
    team: list[Node], later: Later
) -> None:
    lander, rover, other = team
    calls = [later(node.client.call, "command", "rover-1", node.directory.name.encode()) for node in team]
    with rover.client.serve("command") as requests, other.client.serve("command") as others:
        for _ in team:
            request = take(requests)
            assert request.payload.decode() == request.caller
            request.reply(b"\0" + request.payload)
        assert [call.result(LONG) for call in calls] == [b"\0lander", b"\0rover-1", b"\0rover-2"]
        last = later(lander.client.call, "command", "rover-2", b"last")
        request = take(others)
        request.reply(b"")
        assert (request.payload, last.result(LONG)) == (b"last", b"")


def test_programs_that_serve_one_type_share_its_commands(alone: Node) -> None:
    async def serve(client: rille.AsyncClient, seen: list[bytes]) -> None:
        async for request in await client.serve("command"):
            seen.append(request.payload)
            await request.reply(request.payload.upper())

    async def main() -> None:
        seen: list[bytes] = []
        words = [b"a", b"b", b"c", b"d", b"e", b"f"]
        async with rille.AsyncClient(alone.directory) as client:
            servers = asyncio.gather(serve(client, seen), serve(client, seen))
            replies = await asyncio.gather(*(client.call("command", "lander", word) for word in words))
            servers.cancel()
        assert (sorted(seen), replies) == (words, [word.upper() for word in words])

    asyncio.run(main())


def test_a_command_waits_through_restarts_of_both_nodes(team: list[Node], later: Later) -> None:
    lander, rover, relay = team
    requests = rover.client.serve("command")
    rover.kill()
    call = later(lander.client.call, "command", "rover-1", b"drill")
    eventually(lambda: payloads(relay))
    lander.restart()
    rover.start()
    take(requests).reply(b"done")
    assert call.result(LONG) == b"done"


@pytest.mark.parametrize(("kind", "timeout"), [("command", 0.5), ("warning", None), ("warning", 2.5)])
def test_silence_is_unknown_and_the_command_is_not_handed_over_afterwards(
    team: list[Node], kind: str, timeout: float | None
) -> None:
    lander, rover, _ = team
    with pytest.raises(rille.OutcomeUnknown, match="rover-1 has not replied"):
        lander.client.call(kind, "rover-1", b"late", timeout=timeout)
    with rover.client.serve(kind) as requests, pytest.raises(TimeoutError):
        requests.next(0.5)


def test_a_caller_learns_that_a_command_has_not_run_only_if_nobody_took_it(
    team: list[Node], later: Later
) -> None:
    lander, rover, _ = team

    def failure(robot: str, timeout: float) -> type[Exception]:
        with pytest.raises(rille.OutcomeUnknown) as raised:
            lander.client.call("command", robot, b"drill", timeout=timeout)
        return raised.type

    # A node that is slow to answer leaves the outcome unknown.
    eventually(lambda: failure("rover-2", 0.3) is rille.NotRun)
    taken = later(take, rover.client.serve("command"))
    failures = set()
    while not taken.done():
        failures.add(failure("rover-1", 2))
    assert taken.result().payload == b"drill" and rille.OutcomeUnknown in failures


@pytest.mark.parametrize("fault", ["kill", "wipe", "restore"])
def test_a_command_does_not_come_again_after_a_fault(team: list[Node], later: Later, fault: str) -> None:
    lander, rover, _ = team
    log, backup = rover.directory / "log", rover.directory.parent / "backup"
    rover.kill()
    shutil.copytree(log, backup)
    rover.start()
    requests = rover.client.serve("command")
    for payload in (b"first", b"second", b"third"):
        call = later(lander.client.call, "command", "rover-1", payload)
        request = take(requests)
        request.reply(request.payload)
        assert request.payload == payload == call.result(LONG)
        rover.kill()
        if fault != "kill" and payload == b"first":
            shutil.rmtree(log)
            if fault == "restore":
                shutil.copytree(backup, log)
        rover.start()
        eventually(lambda: b"first" in payloads(rover))
        with pytest.raises(TimeoutError):
            requests.next(1)


def test_mistakes_are_refused_and_send_nothing(alone: Node) -> None:
    for kind, to, payload, error, words in [
        ("command", "rover-9", b"", rille.Invalid, "rover-9"),
        ("comand", "rover-1", b"", rille.Invalid, "comand"),
        ("finding", "rover-1", b"", rille.Invalid, "time-sensitive"),
        ("pose", "rover-1", b"", rille.Invalid, '"all"'),
        ("command", "rover-1", bytes(1 << 20), rille.TooLarge, "max_bytes"),
    ]:
        with pytest.raises(error, match=words):
            alone.client.call(kind, to, payload)
    with pytest.raises(rille.Invalid, match="time-sensitive"):
        alone.client.serve("finding")
    with pytest.raises(rille.Invalid, match="node's own"):
        alone.client.delete_cursor("rille.commands")
    assert payloads(alone) == []


def test_the_command_line_calls_and_serves(team: list[Node]) -> None:
    lander, rover, _ = team
    program = ["sh", "-c", 'echo "$RILLE_CALLER says $(cat)"']
    serve: list[Any] = [
        BINARY,
        "serve",
        "command",
        "-n",
        rover.directory,
        "--count",
        "1",
        "--json",
        "--",
        *program,
    ]
    call: list[Any] = [BINARY, "call", "command", "rover-1", "drill", "-n", lander.directory]
    with subprocess.Popen(serve, stdout=subprocess.PIPE) as server:
        try:
            assert subprocess.check_output(call) == b"lander says drill\n"
            assert json.loads(server.communicate(timeout=LONG)[0])["text"] == "drill"
        finally:
            server.kill()
    unanswered = subprocess.run([*call, "--timeout", "300ms", "--json"], capture_output=True)
    assert (unanswered.returncode, json.loads(unanswered.stdout)["state"]) == (4, "unknown")


def test_the_guide(team: list[Node], later: Later) -> None:
    page = (REPOSITORY / "docs/guide/commands.md").read_text()
    serving, calling = re.findall("```python\n(.*?)```", page, re.DOTALL)
    later(exec, serving, {"rover": team[1].client, "carry_out": lambda order: b"did " + order})
    names = {"lander": team[0].client, "rille": rille}
    exec(calling, names)
    assert names["reply"] == b"did drill"


def test_a_program_stops_serving_when_its_node_becomes_a_relay(team: list[Node]) -> None:
    lander, rover, _ = team
    with rover.client.serve("command") as requests:
        lander.client.change_team(roles={"rover-1": "relay"}, timeout=LONG)
        with pytest.raises(rille.Invalid, match="is a relay"):
            requests.next(LONG)


def test_calls_and_waits_end_on_a_frozen_node(alone: Node) -> None:
    with rille.Client(alone.directory, patience=0) as client, client.serve("command") as requests:
        client.status()
        alone.pause()
        with pytest.raises(TimeoutError):
            requests.next(0.1)
        with pytest.raises(rille.OutcomeUnknown):
            client.call("command", "lander", b"late")
        alone.resume()
        with pytest.raises(TimeoutError):
            requests.next(1)
