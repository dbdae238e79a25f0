"""Files, through the Python client and the commands, which use the Rust one."""

import asyncio
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import BINARY, LONG, Node, eventually, free_addresses

import rille
from rille import Transfer

RATE_BPS = 20_000_000


@pytest.fixture(autouse=True)
def fast_radio(stopped: list[Node]) -> None:
    edit(stopped, "rate_bps = 1000000", f"rate_bps = {RATE_BPS}")


@pytest.fixture
def inbox(tmp_path: Path) -> Path:
    (tmp_path / "inbox").mkdir()
    return tmp_path / "inbox"


def edit(nodes: list[Node], old: str, new: str) -> None:
    for path in (node.directory / "team.toml" for node in nodes):
        text = path.read_text().replace("1_000_000", "1000000")
        assert old in text
        path.write_text(text.replace(old, new))


def made(path: Path, size: int) -> Path:
    path.write_bytes(random.Random(size).randbytes(size))
    return path


def command(node: Node, *words: str | Path, status: int = 0) -> str:
    done = subprocess.run(
        [BINARY, *words, "-n", node.directory], capture_output=True, text=True, timeout=LONG
    )
    assert done.returncode == status, done
    return done.stdout + done.stderr


def states(node: Node) -> list[int]:
    return [file.state for file in node.client.transfers()]


def shelf(node: Node) -> list[Path]:
    """The files' bytes and states."""
    return [path for path in node.directory.glob("files/*") if path.name != "taken"]


def owed(node: Node, to: Node) -> int:
    peer = next(peer for peer in node.client.status().peers if peer.node == to.directory.name)
    return peer.owed_key + peer.owed_mission_critical


def fetch(node: Node, source: Path, inbox: Path) -> None:
    node.client.receive_file("file", source.name, into=inbox, timeout=LONG)
    assert (inbox / source.name).read_bytes() == source.read_bytes()
    (inbox / source.name).unlink()


@pytest.mark.parametrize("size", [0, 19, 192 << 10, 1_000_001])
def test_a_file_reaches_everybody_and_then_takes_no_room(team: list[Node], inbox: Path, size: int) -> None:
    source = made(inbox.parent / "scan é\x1b.laz", size)
    assert "delivered" in command(team[0], "send", "file", source, "--wait")
    eventually(lambda: not shelf(team[0]))
    assert "scan é\\u{1b}.laz" in command(team[1], "receive", "file", "--into", inbox, "--no-follow")
    assert [path.read_bytes() for path in inbox.iterdir()] == [source.read_bytes()]
    eventually(lambda: not shelf(team[1]))
    assert (team[1].directory / "files/taken").stat().st_size == 32

    # The same file is there already, which is no error.
    file = team[2].client.receive_file("file", source.name, into=inbox)
    assert (file.origin, file.size) == ("lander", size)
    team[2].client.remove_file("file", source.name)
    team[2].restart()
    assert states(team[2]) == [Transfer.STATE_REMOVED]
    assert {path.suffix for path in shelf(team[2])} <= {".state"}
    eventually(lambda: not shelf(team[2]))
    status = team[2].client.status()
    assert not status.cursors and "rille.files" not in [kind.name for kind in status.types]


def test_a_small_file_passes_a_large_one_which_can_be_cancelled(team: list[Node], inbox: Path) -> None:
    large = inbox.parent / "large"
    large.write_bytes(os.urandom(60_000_000))
    team[0].client.send_file("file", large)
    eventually(lambda: any(file.bytes for file in team[1].client.transfers()))
    small = made(inbox.parent / "small", 19)
    team[0].client.send_file("file", small)
    fetch(team[1], small, inbox)
    assert states(team[1]) == [Transfer.STATE_RECEIVING, Transfer.STATE_WHOLE]
    assert "receiving" in command(team[0], "transfers")

    command(team[0], "transfers", "--cancel", "file", "large")
    team[0].restart()
    eventually(lambda: states(team[1]) == [Transfer.STATE_WHOLE] and len(shelf(team[1])) == 2)
    eventually(lambda: not shelf(team[0]))


def test_an_offered_file_is_sent_to_each_who_asks(team: list[Node], inbox: Path) -> None:
    source = made(inbox.parent / "image", 500_000)
    command(team[0], "send", "file", source, "--offer")
    eventually(lambda: states(team[1]) == states(team[2]) == [Transfer.STATE_OFFERED])
    assert [kind.written_bytes for kind in team[0].client.status().types if kind.files] == [0]
    fetch(team[1], source, inbox)
    team[0].restart()
    assert states(team[2]) == [Transfer.STATE_OFFERED]
    command(team[2], "receive", "file", "image", "--into", inbox)
    assert (inbox / "image").read_bytes() == source.read_bytes()


def test_a_file_survives_kills_at_both_ends(team: list[Node], inbox: Path) -> None:
    source, chance = made(inbox.parent / "cloud", 12_000_000), random.Random(1)
    giving = threading.Thread(target=team[0].client.send_file, args=("file", source))
    giving.start()
    for kill in range(20):
        time.sleep(chance.uniform(0, 0.05 if kill < 4 else 0.8))
        team[kill % 2].restart()
    giving.join()
    for node in team[1:]:
        fetch(node, source, inbox)
    eventually(lambda: states(team[0]) == [Transfer.STATE_DELIVERED])
    # The chunks leave the log too.
    eventually(lambda: isinstance(team[0].client.subscribe("file<64M").next(), rille.Gap))


@pytest.mark.parametrize("lost", [["files"], ["log"], ["files", "log"]])
def test_a_recipient_asks_again_for_what_it_has_lost(
    stopped: list[Node], inbox: Path, lost: list[str]
) -> None:
    origin, recipient, _ = stopped
    origin.start()
    recipient.start()
    source = made(inbox.parent / "cloud", 6_000_000)
    origin.client.send_file("file", source)
    eventually(lambda: any(file.bytes > 1_000_000 for file in recipient.client.transfers()))
    recipient.kill()
    for folder in lost:
        shutil.rmtree(recipient.directory / folder)
    recipient.start()
    fetch(recipient, source, inbox)


def test_a_file_that_its_origin_has_lost_is_called_lost(team: list[Node], inbox: Path) -> None:
    team[0].client.send_file("file", made(inbox.parent / "image", 1000), offer=True)
    eventually(lambda: states(team[1]))
    team[0].kill()
    shutil.rmtree(team[0].directory / "files")
    team[0].start()
    assert "no longer has" in command(team[1], "receive", "file", "image", "--into", inbox, status=1)
    assert states(team[0]) == [Transfer.STATE_LOST] and not list(inbox.iterdir())


def test_a_damaged_copy_never_appears(team: list[Node], inbox: Path) -> None:
    source = made(inbox.parent / "image", 1000)
    file = team[0].client.send_file("file", source, offer=True)
    fetch(team[1], source, inbox)
    # Nobody has fetched this one, so no sound chunk of it is about.
    unsent = team[0].client.send_file("file", source, name="unsent", offer=True)
    for node, id in ((team[0], file.id), (team[1], file.id), (team[0], unsent.id)):
        made(node.directory / f"files/{id:016x}", 1001)
    assert "damaged" in command(team[1], "receive", "file", "image", "--into", inbox, status=1)
    with pytest.raises(OSError, match="damaged"):
        team[1].client.receive_file("file", "image", into=inbox)
    with pytest.raises(rille.Invalid, match="no longer has a sound copy"):
        team[2].client.receive_file("file", "unsent", into=inbox, timeout=LONG)
    assert not list(inbox.iterdir())
    try:
        fetch(team[2], source, inbox)
    except rille.Invalid as error:
        assert "no longer has a sound copy" in str(error) and not list(inbox.iterdir())


@pytest.mark.parametrize("carry", [False, True])
def test_a_carrier_brings_an_offered_file(stopped: list[Node], inbox: Path, carry: bool) -> None:
    origin, carrier, far = stopped
    # Without `carry` only a window is written ahead.
    source = made(inbox.parent / "image", 3_000_000 if carry else 100_000)
    origin.start()
    carrier.start()
    origin.client.send_file("file", source, offer=True, carry=carry)
    eventually(lambda: states(carrier) == [Transfer.STATE_OFFERED])
    origin.kill()
    far.start()
    eventually(lambda: states(far) == [Transfer.STATE_OFFERED])
    with pytest.raises(TimeoutError):
        far.client.receive_file("file", "image", into=inbox, timeout=3)
    eventually(lambda: owed(far, carrier) == 0)
    far.kill()
    origin.start()
    eventually(lambda: owed(origin, far) == owed(carrier, far) > source.stat().st_size)
    origin.kill()
    far.start()
    fetch(far, source, inbox)


def test_a_carrier_brings_a_file_whose_origin_it_met_before(stopped: list[Node], inbox: Path) -> None:
    origin, carrier, far = stopped
    edit(stopped, "files = true", 'files = true\nto = ["rover-2"]')
    origin.start()
    carrier.start()
    source = made(inbox.parent / "cloud", 7_000_000)
    origin.client.send_file("file", source, carry=True)
    eventually(
        lambda: [kind.written_bytes for kind in origin.client.status().types if kind.files] == [7_000_000]
    )
    eventually(lambda: carrier.client.status().peers[1].owed_key == origin.client.status().peers[1].owed_key)
    origin.kill()
    far.start()
    fetch(far, source, inbox)
    assert not states(carrier)
    assert "does not name this node" in command(carrier, "receive", "file", "cloud", status=1)
    assert "names only this node" in command(far, "send", "file", source, status=1)


def test_a_retired_recipient_is_not_waited_for_and_a_newcomer_is_served(
    stopped: list[Node], inbox: Path
) -> None:
    origin, recipient, broken = stopped
    (broken.directory / "files").touch()
    for node in stopped:
        node.start()
    source = made(inbox.parent / "cloud", 5_000_000)
    origin.client.send_file("file", source)
    fetch(recipient, source, inbox)
    command(origin, "team", "change", "--add", f"rover-3={free_addresses(1)}", "--into", inbox.parent / "new")
    newcomer = Node(inbox.parent / "new/rover-3")
    try:
        newcomer.start()
        fetch(newcomer, source, inbox)
        assert states(origin) == [Transfer.STATE_SENDING]
        eventually(lambda: all(node.client.status().voting for node in [*stopped, newcomer]))
        broken.kill()
        origin.client.retire("rover-2", timeout=LONG)
        eventually(lambda: states(origin) == [Transfer.STATE_DELIVERED])
    finally:
        newcomer.kill()


def test_a_file_is_never_written_over_another(team: list[Node], inbox: Path) -> None:
    for node, size in [(team[0], 10), (team[2], 20)]:
        node.client.send_file("file", made(inbox.parent / "source", size), name="map")
    team[0].client.send_file("file", inbox.parent / "source", name="link")
    (inbox / "link").symlink_to(inbox.parent / "outside")
    eventually(lambda: states(team[1]) == [Transfer.STATE_WHOLE] * 3)
    with pytest.raises(rille.Invalid, match="give an id"):
        team[1].client.remove_file("file", "map")

    said = command(team[1], "receive", "file", "--into", inbox, "--no-follow", status=1)
    assert said.count("another file has that name") == 2
    listed = [json.loads(line) for line in command(team[1], "transfers", "--json").splitlines()]
    (taken,) = [file for file in listed if file["state"] == "removed"]
    for file in (file for file in listed if file["state"] == "whole"):
        with pytest.raises(FileExistsError):
            team[1].client.receive_file("file", file["name"], into=inbox, id=int(file["id"], 16))
    assert taken == [file for file in listed if file["name"] == "map"][-1]
    assert (inbox / "map").stat().st_size == taken["size"] and not (inbox.parent / "outside").exists()
    assert sorted(path.name for path in inbox.iterdir()) == ["link", "map"]


def test_a_note_with_a_path_for_a_name_is_passed_over(team: list[Node], inbox: Path) -> None:
    team[0].client.send_file("file", made(inbox.parent / "source", 0), name="__.up")
    eventually(lambda: states(team[1]) == [Transfer.STATE_WHOLE])
    (note,) = [it for it in team[0].client.scan("rille.files", each_origin=True) if it.id.origin == "lander"]
    team[0].client.write("rille.files", "0" * 15 + "1", note.payload.replace(b"__.up", b"../up"))
    team[0].client.write("rille.files", "0" * 15 + "2", b"\xff junk")
    team[0].client.write("file", f"{note.key}+{2**64 - 1}", b"junk")
    team[0].client.send_file("file", inbox.parent / "source", name="later")
    team[1].client.receive_file("file", "later", into=inbox, timeout=LONG)
    assert [file.name for file in team[1].client.transfers()] == ["__.up", "later"]


def test_mistakes_change_nothing(alone: Node, inbox: Path) -> None:
    source = made(inbox.parent / "source", 10)
    os.mkfifo(inbox / "pipe")
    with (inbox / "huge").open("wb") as huge:
        huge.truncate(shutil.disk_usage(inbox).total)
    mistakes: list[tuple[list[str | Path], str]] = [
        (["send", "finding", source], "no type with `files = true`; the team has: file"),
        (["send", "file", inbox / "absent"], "No such file"),
        (["send", "file", inbox], "not a regular file"),
        (["send", "file", inbox / "pipe"], "not a regular file"),
        (["send", "file", inbox / "huge"], "has room for"),
        (["send", "file", source, "--name", "../up"], "not a file's name"),
        (["send", "file", source, "--name", "n" * 256], "255 bytes"),
        (["receive", "finding"], "`files = true`"),
        (["receive", "file", "..", "--into", inbox], "not a file's name"),
        (["receive", "file", "x", "--into", source], "cannot save in"),
        (["transfers", "--cancel", "file", "absent"], "knows no file"),
        (["transfers", "--cancel", "file", "absent", "--id", "1"], "knows no file"),
    ]
    for words, cause in mistakes:
        assert cause in command(alone, *words, status=1)
    command(alone, "receive", "file", "absent", "--timeout", "100ms", status=4)
    assert not states(alone) and not shelf(alone)


def test_a_file_that_changes_while_it_is_read_is_not_sent(alone: Node, inbox: Path) -> None:
    source, done = made(inbox / "log", 20_000_000), threading.Event()

    def scribble() -> None:
        with source.open("r+b", buffering=0) as file:
            while not done.wait(0.001):
                file.write(b"x")

    threading.Thread(target=scribble).start()
    try:
        assert "has changed while it was read" in command(alone, "send", "file", source, status=1)
        with pytest.raises(OSError, match="has changed while it was read"):
            alone.client.send_file("file", source)
    finally:
        done.set()
    assert not states(alone)


def test_giving_a_file_twice_sends_it_once_with_asyncio(alone: Node, inbox: Path) -> None:
    async def send() -> Transfer:
        async with rille.AsyncClient(alone.directory) as client:
            return await client.send_file("file", made(inbox / "scan", 300_000))

    assert asyncio.run(send()).id == asyncio.run(send()).id
    assert states(alone) == [Transfer.STATE_SENDING] and len(shelf(alone)) == 2


@pytest.mark.skipif(os.geteuid() != 0, reason="a small disk needs root")
def test_a_full_recipient_takes_a_file_once_it_has_room(stopped: list[Node], inbox: Path) -> None:
    origin, recipient, _ = stopped
    (recipient.directory / "files").mkdir()
    small_disk = 'mount -t tmpfs -o size=51m files "$1/files" && exec "$0" node "$1"'
    wrapper: list[str | Path] = ["unshare", "--mount", "sh", "-c", small_disk, BINARY, recipient.directory]
    with subprocess.Popen(wrapper) as process:
        try:
            origin.start()
            first, second = made(inbox.parent / "first", 2_000_000), made(inbox.parent / "second", 2_000_001)
            origin.client.send_file("file", first)
            fetch(recipient, first, inbox)
            origin.client.send_file("file", second)
            eventually(lambda: origin.client.transfers()[1].recipients[0].state == Transfer.STATE_NO_ROOM)
            recipient.client.remove_file("file", "first")
            fetch(recipient, second, inbox)
        finally:
            process.kill()


def test_a_name_stands_for_the_last_file_that_was_sent(stopped: list[Node], inbox: Path) -> None:
    origin, recipient, _ = stopped
    origin.start()
    recipient.start()
    source = inbox.parent / "plan"
    for size in [1, 2, 1]:
        origin.client.send_file("file", made(source, size))
    eventually(lambda: states(recipient) == [Transfer.STATE_WHOLE] * 3)
    fetch(recipient, source, inbox)
    recipient.client.remove_file("file", "plan", id=recipient.client.transfers()[2].id)
    with pytest.raises(TimeoutError):
        recipient.client.receive_file("file", "plan", into=inbox, timeout=0.3)

    eventually(lambda: origin.client.transfers()[2].recipients[0].state == Transfer.STATE_REMOVED)
    origin.client.send_file("file", source)
    fetch(recipient, source, inbox)


def test_an_absent_recipient_holds_up_no_other_type(stopped: list[Node], inbox: Path) -> None:
    origin, recipient, _ = stopped
    other = '[[type]]\nname = "cloud"\npolicy = "all"\nurgency = "key"\nfiles = true\nto = ["rover-2"]'
    edit(stopped, "files = true", f"files = true\n{other}")
    origin.start()
    recipient.start()
    origin.client.send_file("cloud", made(inbox.parent / "large", 6_000_000))
    eventually(lambda: origin.client.status().types[-1].written_bytes >= 2 * RATE_BPS / 8)
    origin.client.send_file("file", made(inbox.parent / "small", 19))
    fetch(recipient, inbox.parent / "small", inbox)


def test_a_full_class_and_an_absent_teammate_hold_up_no_pressing_file(
    stopped: list[Node], inbox: Path
) -> None:
    origin, recipient, _ = stopped
    other = '[[type]]\nname = "plan"\npolicy = "all"\nurgency = "mission-critical"\nfiles = true'
    edit(stopped, "files = true", f"files = true\n{other}")
    edit(stopped, "format = 1", 'format = 1\ndisk_budget = "16 MB"')
    origin.start()
    for size in range(8):
        origin.client.send_file("file", made(inbox.parent / f"small-{size}", size))
    for size in [1_000_000, 10_000, 10]:
        with pytest.raises(rille.DiskFull):
            while True:
                origin.client.write_batch([("image", "", os.urandom(size))] * (1 if size > 10 else 100))
    origin.restart()
    recipient.start()
    origin.client.send_file("plan", made(inbox.parent / "plan", 100_000))
    assert recipient.client.receive_file("plan", "plan", into=inbox, timeout=LONG).size == 100_000


def test_programs_that_save_one_file_at_once_all_succeed(team: list[Node], inbox: Path) -> None:
    source = made(inbox.parent / "cloud", 3_000_000)
    file = team[0].client.send_file("file", source)
    made(inbox / f".rille-{file.id:016x}-left", 10)
    with ThreadPoolExecutor(6) as pool:
        words: list[str | Path] = ["receive", "file", "cloud", "--into", inbox, "--keep"]
        commands = [pool.submit(command, team[1], *words) for _ in range(3)]
        list(pool.map(lambda _: team[1].client.receive_file("file", "cloud", into=inbox), range(3)))
    assert all("whole" in done.result() for done in commands)
    assert [path.read_bytes() for path in inbox.iterdir()] == [source.read_bytes()]


def test_a_copy_that_is_cut_short_is_called_lost(team: list[Node], inbox: Path) -> None:
    file = team[0].client.send_file("file", made(inbox.parent / "image", 1000), offer=True)
    made(team[0].directory / f"files/{file.id:016x}", 10)
    assert "no longer has" in command(team[1], "receive", "file", "image", "--into", inbox, status=1)


def test_a_file_that_is_there_already_is_synced(team: list[Node], inbox: Path) -> None:
    team[0].client.send_file("file", made(inbox / "scan", 10))
    node, trace = team[1].directory, inbox.parent / "trace"
    in_python = f"import rille; rille.Client('{node}').receive_file('file', 'scan', into='{inbox}')"
    programs: list[list[str | Path]] = [
        [sys.executable, "-c", in_python],
        [BINARY, "receive", "file", "scan", "--into", inbox, "-n", node],
    ]
    for program in programs:
        subprocess.run(["strace", "-fyo", trace, "-e", "fsync", *program], check=True, timeout=LONG)
        assert f"<{inbox}/scan>" in trace.read_text()


def test_a_file_is_saved_without_hard_links(
    team: list[Node], inbox: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def refuse(*_: object) -> None:
        raise PermissionError

    monkeypatch.setattr(os, "link", refuse)
    team[0].client.send_file("file", source := made(inbox.parent / "scan", 10))
    fetch(team[1], source, inbox)
    assert not list(inbox.iterdir())


def test_a_backup_gives_no_older_file_by_its_name(team: list[Node], inbox: Path) -> None:
    origin, rover, _ = team
    files, backup = rover.directory / "files", inbox.parent / "backup"
    command(origin, "send", "file", made(inbox.parent / "plan", 1), "--wait")
    shutil.copytree(files, backup)
    with rover.rolled_back_afterwards():
        command(origin, "send", "file", source := made(inbox.parent / "plan", 2), "--wait")
        fetch(rover, source, inbox)
        for node in team:
            node.kill()
        shutil.rmtree(files)
        backup.rename(files)
    command(rover, "receive", "file", "plan", "--into", inbox, "--timeout", "2s", status=4)
    assert "catching up" in command(rover, "receive", "file", "--into", inbox, "--no-follow", status=1)
    assert not list(inbox.iterdir())


def test_a_removal_by_name_is_not_repeated(alone: Node, tmp_path: Path) -> None:
    (path := tmp_path / "plan").write_bytes(b"x")
    alone.client.send_file("file", path)
    alone.pause()
    restarter = threading.Timer(1, alone.restart)
    restarter.start()
    with pytest.raises(rille.OutcomeUnknown):
        alone.client.remove_file("file", "plan")
    restarter.join()
    assert len(alone.client.transfers()) == 1


def test_taking_a_file_again_by_its_id_needs_no_origin(team: list[Node], tmp_path: Path, inbox: Path) -> None:
    lander, rover, _ = team
    (path := tmp_path / "plan").write_bytes(b"x")
    sent = lander.client.send_file("file", path)
    rover.client.receive_file("file", "plan", id=sent.id, into=inbox, timeout=LONG)
    rover.client.remove_file("file", "plan", id=sent.id)
    lander.kill()
    again = rover.client.receive_file("file", "plan", id=sent.id, into=inbox, timeout=LONG)
    assert [file.state for file in (again, *rover.client.transfers())] == [Transfer.STATE_REMOVED] * 2
