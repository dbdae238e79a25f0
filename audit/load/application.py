"""What the parts of the load share."""

import asyncio
import json
import math
import random
from pathlib import Path
from typing import Any

import rille

from ..record import Recorder, now
from ..team import Team

HOT_KEYS = ["shared/a", "shared/b", "shared/c"]


class Application:
    def __init__(self, directory: Path, recorder: Recorder, until: float, bytes_a_second: int) -> None:
        self.directory = directory
        self.team = Team.of(directory)
        self.recorder = recorder
        self.until = until
        self.bytes_a_second = bytes_a_second
        self.random = random.Random()
        self.client = self.connect()
        self._state_file = recorder.path.with_suffix(".state")
        saved = json.loads(self._state_file.read_text()) if self._state_file.exists() else {}
        self.places: dict[str, Any] = saved.get("places", {})
        """For each token subscriber: its token, and how many events that token has passed."""
        if saved:
            self.client.restore_floors(bytes.fromhex(saved["floors"]))
        recorder.note("start", team=self.team.nodes, floors_from=saved.get("t", 0.0))

    def connect(self) -> rille.AsyncClient:
        return rille.AsyncClient(self.directory, patience=math.inf)

    def is_loading(self) -> bool:
        return now() < self.until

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
