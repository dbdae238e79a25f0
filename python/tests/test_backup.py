"""`rille backup`, and `export` and `check` of a node that runs."""

import fcntl
import json
import os
import random
import shutil
import subprocess
import threading
from pathlib import Path

import pytest
from conftest import BINARY, LONG, Node, eventually

import rille


def run(*words: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BINARY, *words], capture_output=True, text=True, timeout=LONG, check=False)


def back_up(node: Node, to: Path) -> None:
    done = run("backup", to, "--node", node.directory)
    assert done.returncode == 0, done.stderr


def exported(directory: Path) -> list[str]:
    done = run("export", directory, "--type", "finding")
    assert done.returncode == 0, done.stderr
    return [json.loads(line)["key"] for line in done.stdout.splitlines()]


def has_new(node: Node) -> bool:
    return run("get", "map.coarse", "k", "--raw", "--node", node.directory).stdout.strip() == "new"


def test_each_has_all_that_was_saved_before_while_the_node_writes(alone: Node, tmp_path: Path) -> None:
    saved: list[str] = []
    stop = threading.Event()

    def write() -> None:
        while not stop.wait(0.002):
            key = str(len(saved))
            alone.client.write("finding", key, random.Random(key).randbytes(8000))
            saved.append(key)

    writer = threading.Thread(target=write)
    writer.start()
    try:
        eventually(lambda: saved)
        for number in range(3):
            before, copy = saved.copy(), tmp_path / f"backup-{number}"
            back_up(alone, copy)
            for keys in exported(copy), exported(alone.directory):
                assert keys[: len(before)] == before
            assert [run("check", it).returncode for it in (copy, alone.directory)] == [0, 0]
    finally:
        stop.set()
        writer.join()


@pytest.mark.parametrize("is_running", [True, False])
@pytest.mark.parametrize("tool", ["mv", "rsync"])
def test_a_backup_that_is_put_back_is_noticed_and_refilled(
    team: list[Node], tmp_path: Path, is_running: bool, tool: str
) -> None:
    lander, *rovers = team
    copy, log = tmp_path / "backup", lander.directory / "log"
    lander.client.write("map.coarse", "k", b"old")
    if not is_running:
        lander.kill()
    back_up(lander, copy)
    if not is_running:
        lander.start()
    lander.client.write("map.coarse", "k", b"new")
    eventually(lambda: all(has_new(rover) for rover in rovers))
    for node in team:
        node.kill()
    if tool == "mv":
        shutil.rmtree(log)
        (copy / "log").rename(log)
    else:
        subprocess.run(["rsync", "-rc", "--inplace", f"{copy}/log/", f"{log}/"], check=True)
    lander.start()
    with pytest.raises(rille.CatchingUp):
        lander.client.get("map.coarse", "k")
    for rover in rovers:
        rover.start()
    eventually(lambda: has_new(lander))


def test_it_has_the_files_and_no_key(alone: Node, tmp_path: Path) -> None:
    content, copy = random.Random(1).randbytes(5 << 20), tmp_path / "backup"
    (tmp_path / "scan").write_bytes(content)
    alone.client.send_file("file", tmp_path / "scan")
    back_up(alone, copy)
    contents = [path.read_bytes() for path in copy.rglob("*") if path.is_file()]
    key = (alone.directory / "team.key").read_bytes().strip()
    assert content in contents
    assert not any(key in it or bytes.fromhex(key.decode()) in it for it in contents)
    assert "team.key" in run("node", copy).stderr


def test_mistakes_are_named_and_leave_nothing(alone: Node, tmp_path: Path) -> None:
    (tmp_path / "taken").mkdir()
    (tmp_path / "own.partial/notes").mkdir(parents=True)
    before = sorted(tmp_path.iterdir())
    for to, source, cause in [
        (tmp_path / "taken", alone.directory, "it exists"),
        (tmp_path / "own", alone.directory, "no backup has made it"),
        (tmp_path / "no/such", alone.directory, "cannot open"),
        (alone.directory / "log/copy", alone.directory, "inside the node's directory"),
        (tmp_path / "copy", tmp_path / "taken", "not a node's directory"),
    ]:
        done = run("backup", to, "--node", source)
        assert done.returncode == 1 and cause in done.stderr, done.stderr
    assert sorted(tmp_path.iterdir()) == before


def test_what_a_killed_backup_has_left_is_replaced(alone: Node, tmp_path: Path) -> None:
    back_up(alone, tmp_path / "backup")
    (tmp_path / "backup").rename(tmp_path / "backup.partial")
    assert run("backup", tmp_path / "backup", "--node", alone.directory).returncode == 1
    (tmp_path / "backup.partial/unfinished").touch()
    alone.client.write("finding", "later", b"")
    back_up(alone, tmp_path / "backup")
    assert exported(tmp_path / "backup") == ["later"] and not (tmp_path / "backup.partial").exists()


def test_a_start_waits_for_a_reader(stopped: list[Node]) -> None:
    reader = os.open(stopped[0].directory / "log", os.O_RDONLY)
    fcntl.flock(reader, fcntl.LOCK_SH)
    threading.Timer(2, os.close, [reader]).start()
    stopped[0].start()
    assert exported(stopped[0].directory) == []
