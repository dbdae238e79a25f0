"""Claims on tasks."""

import json
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import BINARY, LONG, Node, eventually

import rille
from rille import rille_pb2 as proto
from rille._blocking_transport import BlockingTransport


def test_a_task_from_first_claim_to_completion(team: list[Node]) -> None:
    lander, rover = team[0].client, team[1].client
    first = lander.claim("pit", timeout=LONG)
    assert isinstance(first, rille.Granted)
    refusal = rover.claim("pit", timeout=LONG)
    assert refusal == rille.Refused("lander") and not refusal
    assert rover.release("pit", timeout=LONG) == rille.NotHolder()
    assert lander.release("pit", timeout=LONG)
    second = rover.claim("pit", timeout=LONG)
    assert isinstance(second, rille.Granted) and second.fence > first.fence

    team[1].restart()
    assert rover.my_tasks(timeout=LONG) == [rille.Task("pit", "held", "rover-1", second.fence)]
    assert rover.complete("pit", timeout=LONG) == rille.Done()
    assert lander.claim("pit", timeout=LONG) == rille.AlreadyCompleted("rover-1")
    assert lander.claims() == [rille.Task("pit", "completed", "rover-1", second.fence)]


def test_an_operator_takes_a_task_away_and_changes_the_team(team: list[Node]) -> None:
    lander, rover = team[0].client, team[1].client
    assert rover.claim("pit", timeout=LONG) == rille.Granted(1)
    with pytest.raises(rille.Invalid, match="fencing number"):
        lander.revoke("pit", timeout=LONG)
    assert lander.revoke("pit", fence=1, timeout=LONG) == rille.Revoked("rover-1", 1)
    assert rover.my_tasks(timeout=LONG) == []
    assert rover.claim("pit", timeout=LONG) == rille.Granted(2)
    assert lander.revoke("pit", fence=1, timeout=LONG) == rille.Refused("rover-1")

    lander.change_team(disk_faults=0, timeout=LONG)
    assert lander.status().roster.disk_faults == 0
    with pytest.raises(rille.Invalid, match="from the start"):
        lander.change_team(add={"rover-1": None}, timeout=LONG)


def test_a_watch_does_not_repeat_itself_after_a_restart(team: list[Node]) -> None:
    watch = team[0].client.watch_claims()
    for name in ("pit", "ridge"):
        assert team[1].client.claim(name, timeout=LONG)
        # A node may hear of a task, as free, before it learns of the grant.
        while (task := watch.next(LONG)) and task.state == "free":
            pass
        assert task and (task.name, task.state, task.node) == (name, "held", "rover-1")
        team[0].restart()


def test_a_claim_without_a_majority_stays_pending(alone: Node) -> None:
    with pytest.raises(TimeoutError, match=r"waiting for rover-1, rover-2.*not saved"):
        alone.client.claim("pit", timeout=0.3)
    assert [pending.subject for pending in alone.client.status().pending_claims] == ["pit"]


def test_a_node_alone_lists_and_ends_its_tasks_across_restarts(team: list[Node]) -> None:
    rover, *others = team
    names = ["pit", "ridge", "rim", "slope"]
    assert all(rover.client.claim(name, timeout=LONG) for name in names)
    for node in others:
        node.kill()
    assert rover.client.complete("pit", wait=False, timeout=LONG) == rille.Saved()
    rover.restart()
    assert rover.client.complete("pit", wait=False, timeout=LONG) == rille.Saved()
    words = ["release", "ridge", "--no-wait", "--json", "--node", str(rover.directory)]
    assert json.loads(subprocess.check_output([BINARY, *words]))["outcome"] == "saved"
    with pytest.raises(TimeoutError, match=r"waiting for rover-1, rover-2.*stands"):
        rover.client.complete("rim", timeout=2)
    with pytest.raises(TimeoutError, match="not saved"):
        rover.client.complete("other", wait=False, timeout=0.3)
    rover.restart()
    assert rover.client.held() == [rille.Task("slope", "unconfirmed", "lander", 1)]
    listed = subprocess.check_output([BINARY, "claims", "--held", "--json", "--node", rover.directory])
    assert json.loads(listed)["task"] == "slope"

    for node in others:
        node.start()
    assert (
        rover.client.my_tasks(timeout=LONG)
        == rover.client.held()
        == [rille.Task("slope", "held", "lander", 1)]
    )
    answers = [others[0].client.claim(name, timeout=LONG) for name in names]
    completed = rille.AlreadyCompleted("lander")
    assert answers == [completed, rille.Granted(2), completed, rille.Refused("lander")]


def test_a_new_disk_does_not_say_that_it_holds_nothing(team: list[Node]) -> None:
    assert team[0].client.claim("pit", timeout=LONG)
    for node in team:
        node.kill()
    shutil.rmtree(team[0].directory / "log")
    team[0].start()
    with pytest.raises(rille.CatchingUp):
        team[0].client.held()
    for node in team[1:]:
        node.start()
    assert team[0].client.my_tasks(timeout=LONG) == team[0].client.held() != []


def test_a_timeout_on_a_running_node_is_always_a_timeout(alone: Node) -> None:
    def release(number: int) -> None:
        with pytest.raises(TimeoutError), rille.Client(alone.directory) as client:
            client.release(f"task-{number}", timeout=0.1 + number % 10 * 0.013)

    with ThreadPoolExecutor(20) as pool:
        list(pool.map(release, range(100)))


def test_a_call_that_has_been_overtaken_is_sent_again(
    team: list[Node], monkeypatch: pytest.MonkeyPatch
) -> None:
    client, sent = team[0].client, []
    assert client.claim("pit", timeout=LONG)
    call = BlockingTransport.call

    async def note(transport: BlockingTransport, method: str, request: bytes, timeout: float | None) -> bytes:
        sent.append(proto.TaskRequest.FromString(request).called_us)
        return await call(transport, method, request, timeout)

    monkeypatch.setattr(BlockingTransport, "call", note)
    monkeypatch.setattr("rille._client.now_us", lambda: 1)
    assert client.release("pit", timeout=LONG)
    assert len(sent) == 2 and sent[0] == 1 < sent[1]


def test_claims_that_are_given_up_are_not_left_held(team: list[Node]) -> None:
    lander, rover = team[0].client, team[1].client
    assert rover.my_tasks(timeout=LONG) == []
    team[0].pause()
    team[2].pause()
    assert rover.claim("a", within=0.2) == rille.GivenUp() == rover.claim_any(["a", "b"], within=0.2)
    with pytest.raises(TimeoutError):
        rover.claim("b", within=LONG, timeout=0.2)
    with pytest.raises(TimeoutError):
        rover.claim("stands", timeout=0.2)
    eventually(lambda: [it.is_saved for it in rover.status().pending_claims] == [True, True, False])
    team[0].resume()
    team[2].resume()
    assert [task.name for task in rover.my_tasks(timeout=LONG)] == ["stands"]
    assert lander.claim("a", within=LONG) and lander.claim("b", within=LONG)


def test_the_time_of_a_claim_counts_while_its_node_is_frozen(team: list[Node]) -> None:
    assert team[1].client.my_tasks(timeout=LONG) == []
    team[1].pause()
    thaw = threading.Timer(3, team[1].resume)
    thaw.start()
    assert team[1].client.claim("pit", within=1, timeout=LONG) == rille.GivenUp()
    thaw.join()


def test_rivals_each_get_one_of_several_tasks(team: list[Node]) -> None:
    sites = ["near", "far"]
    with ThreadPoolExecutor() as pool:
        answers = list(pool.map(lambda node: node.client.claim_any(sites, timeout=LONG), team))
    assert set(answers) == {rille.Picked("near", 1), rille.Picked("far", 1), rille.NoneFree()}
    for node, answer in zip(team, answers, strict=True):
        again = node.client.claim_any(["near", "spare", "far"], timeout=LONG)
        assert again == (answer or rille.Picked("spare", 1))
    assert not team[0].client.claim_any([])
    with pytest.raises(TypeError, match="list of names"):
        team[0].client.claim_any("near")
    with pytest.raises(rille.Invalid, match="needs a name"):
        team[0].client.claim_any(["near", ""])


def test_the_command_claims_any_task_and_gives_up(team: list[Node]) -> None:
    def claim(node: Node, *words: str) -> tuple[int, dict[str, object]]:
        command = [str(BINARY), "claim", *words, "--json", "--node", str(node.directory)]
        done = subprocess.run(command, capture_output=True, check=False, timeout=LONG)
        return done.returncode, json.loads(done.stdout or "{}")

    assert claim(team[0], "--any", "a", "b") == (0, {"task": "a", "outcome": "granted", "fence": 1})
    assert claim(team[1], "--any", "a") == (3, {"outcome": "none-free"})
    assert claim(team[1], "a", "b") == (2, {})
    team[0].pause()
    team[2].pause()
    assert claim(team[1], "b", "--within", "100ms") == (3, {"task": "b", "outcome": "given-up"})
    assert claim(team[1], "--any", "b", "--within", "100ms") == (3, {"outcome": "given-up"})
    status, answer = claim(team[1], "--any", "b", "--timeout", "100ms")
    assert (status, answer["outcome"]) == (4, "unknown")
    team[0].resume()
    team[2].resume()


def test_closed_tasks_are_forgotten_by_sleepers_and_watchers_too(team: list[Node]) -> None:
    lander, rover = team[0].client, team[1].client
    assert rover.claim("day-1/pit", timeout=LONG) and rover.claim("day-10/pit", timeout=LONG)
    with pytest.raises(rille.Invalid, match='must end in "/"'):
        lander.close_tasks("day-1")
    assert lander.close_tasks("day-1/", timeout=LONG) == rille.StillHeld("day-1/pit", "rover-1", 1)
    assert rover.complete("day-1/pit", timeout=LONG)
    eventually(lambda: [task.state for task in team[2].client.claims()] == ["completed", "held"])
    with team[2].client.watch_claims() as watch:
        tasks = iter(watch)
        assert [next(tasks).state, next(tasks).state] == ["completed", "held"]
        team[2].kill()
        command = [str(BINARY), "close", "day-1/", "--json", "--node", str(team[0].directory)]
        answer = subprocess.run(command, capture_output=True, check=True, timeout=LONG).stdout
        assert json.loads(answer) == {"prefix": "day-1/", "outcome": "closed"}
        team[2].start()
        assert team[2].client.claim("day-1/new", timeout=LONG) == rille.Closed()
        assert next(tasks) == rille.Task("day-1/pit", "closed", None, 1)
    assert lander.revoke("day-1/pit", fence=1, reopen=True) == rille.Closed() == rover.release("day-1/pit")
    for node in team:
        assert [task.name for task in node.client.claims()] == ["day-10/pit"]
        assert node.client.status().roster.closed == ["day-1/"]
