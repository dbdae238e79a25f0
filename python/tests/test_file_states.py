"""Plays seeded histories of one file name against the table of states in `crates/daemon/files.md`."""

import contextlib
import random
import shutil
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from conftest import LONG, Node, eventually, new_team

from rille import CatchingUp, Transfer


@dataclass
class Sent:
    id: int
    content: bytes
    origin: Node
    is_cancelled: bool = False
    is_given: bool = False
    is_removed: bool = False


class History:
    """Two nodes send a plan to a third. A fourth sleeps, so that no file is delivered."""

    def __init__(self, nodes: list[Node], folder: Path, seed: int) -> None:
        *self.origins, self.rover = self.nodes = nodes
        self.folder, self.chance = folder, random.Random(seed)
        self.files: list[Sent] = []

    def send(self) -> None:
        origin, content = self.chance.choice(self.origins), self.chance.choice([b"north", b"south"])
        (self.folder / "source").write_bytes(content)
        id = origin.client.send_file("file", self.folder / "source", name="plan").id
        if id in [file.id for file in self.files]:
            last = self.files[-1]
            assert (last.id, last.content, last.is_cancelled) == (id, content, False)
        else:
            self.files.append(Sent(id, content, origin))

    def cancel(self) -> None:
        if files := [file for file in self.files[-2:] if not file.is_cancelled]:
            file = self.chance.choice(files)
            file.origin.client.remove_file("file", "plan", id=file.id)
            file.is_cancelled = True

    def receive(self) -> None:
        file = self.named()
        if file is None:
            with pytest.raises(TimeoutError):
                self.rover.client.receive_file("file", "plan", into=self.folder, timeout=0.3)
            return
        assert self.rover.client.receive_file("file", "plan", into=self.folder, timeout=LONG).id == file.id
        assert (self.folder / "plan").read_bytes() == file.content
        (self.folder / "plan").unlink()
        file.is_given, file.is_removed = True, self.chance.random() < 0.5
        if file.is_removed:
            self.rover.client.remove_file("file", "plan", id=file.id)

    def restart(self) -> None:
        self.chance.choice(self.nodes).restart()

    def wipe(self) -> None:
        (node := self.chance.choice(self.nodes)).kill()
        shutil.rmtree(node.directory / "log")
        node.start()
        eventually(lambda: (status := node.client.status()).in_step and not status.catching_up)
        # It has then read all its notes.
        node.restart()

    def named(self) -> Sent | None:
        listed = [file for file in self.files if not (file.is_cancelled and file.is_removed)]
        for file in ([file for file in listed if not file.is_cancelled] or listed)[-1:]:
            is_passed = any(later.is_given for later in self.files[self.files.index(file) + 1 :])
            return None if is_passed or file.is_removed else file
        return None

    def check_states(self) -> None:
        def state(file: Sent) -> int:
            return Transfer.STATE_REMOVED if file.is_removed else Transfer.STATE_WHOLE

        def notes(node: Node) -> list[bytes]:
            return [note.payload for note in node.client.scan("rille.files", each_origin=True)]

        own = {it.id: it for node in self.origins for it in node.client.transfers() if it.recipients}
        at_rover = [(it.id, it.state) for it in self.rover.client.transfers()]
        assert {id: (it.state, it.recipients[1].state) for id, it in own.items()} == {
            it.id: (Transfer.STATE_SENDING, state(it)) for it in self.files if not it.is_cancelled
        }
        assert at_rover == [
            (it.id, state(it)) for it in self.files if not (it.is_cancelled and it.is_removed)
        ]
        assert all(notes(node) == notes(self.rover) for node in self.origins)

    def settle(self) -> None:
        deadline = time.monotonic() + LONG
        while time.monotonic() < deadline:
            with contextlib.suppress(AssertionError, CatchingUp):
                return self.check_states()
            time.sleep(0.05)
        return self.check_states()


@pytest.fixture
def with_sleeper(tmp_path: Path) -> Iterator[list[Node]]:
    for *awake, _ in new_team(tmp_path / "team", "lander-a", "lander-b", "rover", "sleeper"):
        for node in awake:
            node.start()
        yield awake


@pytest.mark.parametrize("seed", range(3))
def test_a_name_gives_the_last_uncancelled_file_and_never_an_older_one(
    with_sleeper: list[Node], tmp_path: Path, seed: int
) -> None:
    history = History(with_sleeper, tmp_path, seed)
    steps = [history.send, history.cancel, history.receive, history.restart, history.wipe]
    for step in history.chance.choices(steps, weights=[8, 4, 6, 2, 1], k=30):
        print(step.__name__)
        step()
        history.settle()
