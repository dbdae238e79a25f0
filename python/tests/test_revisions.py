"""`rille team show` and `rille team apply`, on real nodes."""

import json
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import BINARY, LONG, Node, eventually, free_addresses

import rille

SAMPLE = '\n[[type]]\nname = "sample"\npolicy = "all"\nurgency = "key"\n'


def run(node: Node, *words: str | Path, text: str = "") -> subprocess.CompletedProcess[str]:
    command = [BINARY, *words, "--node", node.directory, "--patience", f"{LONG}s"]
    return subprocess.run(command, input=text, capture_output=True, text=True, timeout=LONG, check=False)


def show(node: Node) -> str:
    return run(node, "team", "show").stdout


def try_apply(node: Node, text: str, *options: str) -> subprocess.CompletedProcess[str]:
    file = node.directory.with_suffix(".edit")
    file.write_text(text)
    return run(node, "team", "apply", file, *options)


def apply(node: Node, text: str) -> list[str]:
    done = try_apply(node, text, "--json")
    assert done.returncode == 0, done.stderr
    answer = json.loads(done.stdout)
    await_revision(answer["revision"], node)
    changes: list[str] = answer["changes"]
    return changes


def await_revision(number: int, *nodes: Node) -> None:
    eventually(lambda: all(node.client.status().revision == number for node in nodes))


def with_key(text: str, kind: str, line: str) -> str:
    """The same file with one line in a type's table."""
    table = rf'(name = "{kind}"\n)((?:.+\n)*)'
    key = re.compile(rf"(?m)^{line.split()[0]} = .*\n")
    return re.sub(table, lambda found: f"{found[1]}{line}\n{key.sub('', found[2])}", text)


def first_payload(node: Node, kind: str) -> bytes:
    with node.client.subscribe(kind) as records:
        record = records.next(timeout=LONG)
    assert isinstance(record, rille.Record)
    return record.payload


def problems(node: Node) -> str:
    return "\n".join(node.client.status().problems)


def test_a_mule_brings_a_new_type_to_a_rover_and_its_records_back(team: list[Node]) -> None:
    lander, mule, rover = team
    eventually(lambda: all(node.client.status().voting for node in team))
    rover.kill()
    edit = with_key(show(lander), "image", "priority = 7") + SAMPLE + 'to = ["lander"]\n'
    assert "would be revision 1" in try_apply(lander, edit, "--check").stdout
    assert apply(lander, edit) == ['type "sample" is added', 'priority of type "image": 0 -> 7']
    await_revision(1, mule)
    lander.kill()

    rover.start()
    await_revision(1, rover)
    assert [kind.priority for kind in rover.client.status().types if kind.name == "image"] == [7]
    rover.client.write("sample", "", b"basalt")
    eventually(
        lambda: re.search(r"(?m)^rover-1 .*, revision 1 .* sample ", run(mule, "status", "--team").stdout)
    )
    rover.kill()
    lander.start()
    assert first_payload(lander, "sample") == b"basalt"


def test_a_spare_that_is_named_while_it_is_away_gets_all_from_another_recipient(team: list[Node]) -> None:
    lander, rover, spare = team
    apply(lander, show(lander) + SAMPLE + 'to = ["lander"]\n')
    await_revision(1, *team)
    eventually(lambda: all(node.client.status().voting for node in team))
    assert rover.client.wait_replicated(rover.client.write("sample", "", b"before"), timeout=LONG)
    spare.kill()
    edit = with_key(show(lander), "sample", 'to = ["lander", "rover-2"]')
    assert len(apply(lander, with_key(edit, "sample", 'urgency = "mission-critical"'))) == 2
    await_revision(2, rover)
    assert rover.client.wait_replicated(rover.client.write("sample", "", b"after"), timeout=LONG)
    rover.kill()
    spare.start()
    with spare.client.subscribe("sample") as records:
        events = [records.next(timeout=LONG) for _ in range(2)]
    assert [isinstance(it, rille.Record) and it.payload for it in events] == [b"before", b"after"]


def test_a_repeat_is_done_an_older_edit_is_refused_and_a_setting_goes_back(team: list[Node]) -> None:
    lander, rover, _ = team
    first = show(lander)
    frozen = with_key(with_key(first, "finding", "read_only = true"), "file", "read_only = true")
    lander.client.write("finding", "", b"owed")
    assert len(apply(lander, frozen)) == 2
    await_revision(1, *team)
    assert apply(rover, frozen) == []
    stale = try_apply(rover, first + SAMPLE)
    assert stale.returncode == 1 and "the team is at revision 1" in stale.stderr

    with pytest.raises(rille.Invalid, match="read-only"):
        rover.client.write("finding", "", b"")
    with pytest.raises(rille.Invalid, match="read-only"):
        rover.client.send_file("file", rover.directory / "team.toml")
    assert first_payload(rover, "finding") == b"owed"
    apply(rover, show(rover).replace("read_only = true\n", ""))
    rover.client.write("finding", "", b"")


def test_of_two_operators_at_once_one_is_refused(team: list[Node]) -> None:
    eventually(lambda: all(node.client.status().voting for node in team))
    edits = [show(team[0]) + SAMPLE.replace("sample", name) for name in "ab"]
    with ThreadPoolExecutor() as pool:
        won, lost = sorted(pool.map(try_apply, team[:2], edits), key=lambda done: done.returncode)
    assert (won.returncode, lost.returncode) == (0, 1) and "another edit was first" in lost.stderr, (
        lost.stderr
    )


def test_edits_that_could_harm_a_node_are_refused_at_once(alone: Node) -> None:
    text = show(alone)
    for edit, cause in [
        (with_key(text, "finding", 'policy = "latest"'), "cannot change `policy`"),
        (with_key(text, "pose", 'expiry = "9s"'), "cannot change `expiry`"),
        (text.replace('name = "image"', 'name = "picture"'), '"image" is missing'),
        (text.replace("mtu = 1500", "mtu = 900"), "cannot change a radio"),
        (text.replace("127.0.0.1", "127.0.0.2"), "an address"),
        (text.replace('name = "rover-2"', 'name = "rover-3"'), "cannot change the nodes"),
        (text.replace("revision = 0", "revision = 4"), "this node runs on revision 0"),
        ('disk_budget = "1 kB"\n' + text, "line 1: a disk budget"),
        (text + SAMPLE + 'to = ["nobody"]\n', "not in the team\n    to = "),
    ]:
        done = try_apply(alone, edit)
        assert done.returncode == 1 and cause in done.stderr, done.stderr
    pending = try_apply(alone, text + SAMPLE, "--timeout", "1s")
    assert pending.returncode == 4 and "waiting for" in pending.stdout + pending.stderr


def test_a_robot_with_a_private_past_runs_on_and_says_so(team: list[Node]) -> None:
    lander, keeps, drops = team
    for node in keeps, drops:
        file = node.directory / "team.toml"
        plain = file.read_text()
        file.write_text(plain + SAMPLE.replace("all", "latest") + SAMPLE.replace("sample", "private"))
        node.restart()
        node.client.write("sample", "k", b"own")
    file.write_text(plain)
    drops.restart()
    apply(lander, show(lander) + SAMPLE)
    await_revision(1, *team)
    assert "keeps its own" in problems(keeps) and "runs without that type" in problems(drops)
    keeps.client.write("private", "", b"")
    assert '"private"' not in show(keeps)

    file.write_text(with_key(plain, "image", "priority = 5"))
    drops.restart()
    assert 'overrides that: priority of type "image": 5 -> 0' in problems(drops)
    lander.client.write("finding", "", b"flows")
    assert first_payload(drops, "finding") == first_payload(keeps, "finding") == b"flows"


def test_a_blank_disk_and_a_newcomer_get_the_revision(team: list[Node]) -> None:
    lander, rover, other = team
    home = lander.directory.parent
    apply(lander, show(lander) + SAMPLE.replace("all", "latest"))
    await_revision(1, *team)
    receipt = rover.client.write("sample", "k", b"before")
    assert rover.client.wait_replicated(receipt, timeout=LONG)
    rover.kill()
    shutil.rmtree(rover.directory)
    assert "has a revision" in subprocess.check_output([BINARY, "init", home], text=True)
    rover.start()
    await_revision(1, rover)
    eventually(lambda: "before" in run(rover, "get", "sample", "k").stdout)

    assert (
        run(
            lander, "team", "change", "--add", f"new={free_addresses(1)}", "--role", "member", "--into", home
        ).returncode
        == 0
    )
    subprocess.run([BINARY, "backup", home / "backup", "--node", lander.directory], check=True)
    assert (home / "new/revision.toml").exists() and (home / "backup/revision.toml").exists()
    eventually(lambda: all(node.client.status().voting and node.client.status().peers[2:] for node in team))
    other.kill()
    apply(lander, show(lander) + SAMPLE.replace("sample", "order") + 'to = ["new", "rover-2"]\n')
    lander.client.write("order", "", b"drill")
    other.start()
    await_revision(2, other)
    assert first_payload(other, "order") == b"drill"
    changes = apply(lander, with_key(show(lander), "new", 'disk_budget = "64 MiB"'))
    assert len(changes) == 1 and "new" in changes[0] and "disk_budget" in changes[0]
    assert show(lander).count('name = "new"') == 1


def test_a_command_is_answered_though_its_type_has_become_read_only(team: list[Node]) -> None:
    lander, rover, _ = team
    order = '\n[[type]]\nname = "order"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "10m"\n'
    apply(lander, show(lander) + order)
    await_revision(1, *team)
    with ThreadPoolExecutor() as pool, rover.client.serve("order") as requests:
        call = pool.submit(lander.client.call, "order", "rover-1", b"drill", timeout=2 * LONG)
        request = requests.next(LONG)
        assert request is not None
        apply(lander, with_key(show(lander), "order", "read_only = true"))
        await_revision(2, *team)
        request.reply(b"done")
        assert call.result() == b"done"
    assert "read-only" in run(lander, "call", "order", "rover-1", "again").stderr


def test_a_node_that_cannot_write_its_revision_runs_on_it_and_writes_it_later(team: list[Node]) -> None:
    lander, rover, _ = team
    obstacle = rover.directory / "revision.toml.new"
    obstacle.mkdir()
    apply(lander, show(lander) + SAMPLE)
    eventually(lambda: "its directory lacks that for now: cannot write" in problems(rover))
    lander.client.write("sample", "", b"added")
    lander.client.write("finding", "", b"flows")
    assert (first_payload(rover, "sample"), first_payload(rover, "finding")) == (b"added", b"flows")
    rover.kill()
    rover.start()
    assert rover.client.status().revision == 1
    obstacle.rmdir()
    eventually((rover.directory / "revision.toml").exists)
    eventually(lambda: "lacks that" not in problems(rover))
