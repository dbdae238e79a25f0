"""What the parts of the load share."""

import asyncio
import json
import math
import random
from pathlib import Path
from typing import Any

import rille

from .. import team
from ..record import Recorder, is_loading, now

HOT_KEYS = ["shared/a", "shared/b", "shared/c"]
TILES = [f"tile/{number}" for number in range(30)]
_SECONDS_A_NOTE = 4
_FORGETFUL_SHARE = 0.4
"""Of the starts, those that lose the floors."""


class Application:
    def __init__(
        self, directory: Path, recorder: Recorder, bytes_a_second: int, deletes_prefixes: bool
    ) -> None:
        self.directory = directory
        self.team = team.Team.of(directory)
        self.nodes = self.team.founders
        """With the newcomers that the node has told of."""
        self.own_key = f"own/{self.team.me}"
        self.recorder = recorder
        self.bytes_a_second = bytes_a_second
        self.deletes_prefixes = deletes_prefixes
        self.random = random.Random()
        self.client = self.connect()
        self._state_file = recorder.path.with_suffix(".state")
        saved = json.loads(self._state_file.read_text()) if self._state_file.exists() else {}
        self.is_first_start = not saved
        self.places: dict[str, Any] = saved.get("places", {})
        """For each token subscriber: its token, and how many events that token has passed."""
        floors_from = 0.0
        if saved and self.random.random() > _FORGETFUL_SHARE:
            self.client.restore_floors(bytes.fromhex(saved["floors"]))
            floors_from = saved["t"]
        recorder.note(
            "start", team=self.team.founders, floors_from=floors_from, broadcast=self.team.broadcast
        )

    def key(self, kind: str, ago: float = 0) -> str:
        """A few tiles are far busier than the rest. A note is busy for some seconds, and then left alone."""
        if kind == team.TILE:
            return self.random.choices(TILES, [1 / (rank + 1) for rank in range(len(TILES))])[0]
        if kind == team.NOTE:
            return f"note/{int((now() - ago) / _SECONDS_A_NOTE) - self.random.randint(0, 2)}"
        return self.random.choice([*HOT_KEYS, self.own_key])

    def connect(self) -> rille.AsyncClient:
        return rille.AsyncClient(self.directory, patience=math.inf)

    def is_upgraded(self) -> bool:
        """Any rolling upgrade is over once the team has grown."""
        return len(self.nodes) > len(self.team.founders)

    def is_loading(self) -> bool:
        return is_loading(self.recorder.path.parent)

    async def idle(self, mean: float) -> None:
        await asyncio.sleep(self.random.uniform(0, 2 * mean))

    async def keep_state(self) -> None:
        """Stands for an application's transactions: a crash undoes the events since the last one."""
        while True:
            await asyncio.sleep(0.5)
            state = {"t": now(), "places": self.places, "floors": self.client.save_floors().hex()}
            draft = self._state_file.with_suffix(".draft")
            draft.write_text(json.dumps(state))
            draft.replace(self._state_file)
