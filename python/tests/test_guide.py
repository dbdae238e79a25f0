"""The examples of choosing-types.md and rover.md in docs/guide, taken from the pages themselves."""

import contextlib
import json
import re
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from conftest import BINARY, PAST_EXPIRY, REPOSITORY, Node, eventually

import rille


def blocks(language: str, guide: str = "choosing-types") -> list[str]:
    page = (REPOSITORY / f"docs/guide/{guide}.md").read_text()
    return re.findall(f"```{language}\n(.*?)```", page, re.DOTALL)


def functions(guide: str = "choosing-types") -> dict[str, Any]:
    names = {"json": json, "rille": rille, "time": time}
    exec("\n".join(blocks("python", guide)), names)
    return names


def test_the_budget_plays(tmp_path: Path) -> None:
    (tmp_path / "budget.toml").write_text(blocks("toml")[0])
    report = subprocess.check_output([BINARY, "sim", tmp_path / "budget.toml", "--json"])
    assert json.loads(report)["goodput_bps"] > 1_000_000, "each receiver counts"


def test_a_merged_map_has_the_cells_of_both_rovers(team: list[Node]) -> None:
    team[1].client.write("map.coarse", "3/4", bytes([0, 255, 20, 255]))
    team[2].client.write("map.coarse", "3/4", bytes([255, 100, 80, 255]))
    eventually(lambda: functions()["team_map"](team[0].client) == {"3/4": bytes([0, 100, 80, 255])})


def test_a_position_outlasts_the_pose_and_reaches_a_sleeper(stopped: list[Node]) -> None:
    guide, (lander, rover, relay) = functions(), stopped
    for node in stopped:
        with (node.directory / "team.toml").open("a") as team_file:
            team_file.write(blocks("toml")[1])
    rover.start()
    relay.start()
    guide["report_position"](rover.client, "rover-1", 3.0, 4.0)
    rover.client.write("pose", "rover-1", b'{"x": 3.5}')
    assert guide["whereabouts"](rover.client, "rover-1") == ("pose", {"x": 3.5})
    eventually(lambda: relay.client.get("position", "rover-1").record)
    rover.kill()
    time.sleep(PAST_EXPIRY)

    lander.start()
    eventually(lambda: guide["whereabouts"](lander.client, "rover-1"))
    kind, position = guide["whereabouts"](lander.client, "rover-1")
    assert (kind, position["x"], position["y"]) == ("position", 3.0, 4.0)


def test_two_rovers_of_the_guide_share_out_the_sites(team: list[Node]) -> None:
    guide, (lander, first, second) = functions("rover"), [node.client for node in team]
    sites = ["site-1", "site-2"]
    assert first.claim("site-2")  # As if its program had crashed just after the claim.
    for rover, tile in [(second, b"sand"), (first, b"basalt"), (second, b"nothing is left")]:
        guide["work"](rover, sites, lambda _, tile=tile: tile)
    with contextlib.closing(sqlite3.connect(":memory:")) as db:

        def collected() -> list[tuple[str, str]]:
            guide["collect"](lander, db)
            return sorted(db.execute("SELECT site, origin FROM findings"))

        eventually(lambda: len(collected()) >= 2)
        assert collected() == [("site-1", "rover-2"), ("site-2", "rover-1")]
    eventually(lambda: [tile.payload for tile in lander.scan("map.coarse")] == [b"sand", b"basalt"])
    eventually(lambda: [task.state for task in lander.claims()] == ["completed"] * 2)


def test_a_rover_of_the_guide_hears_poses_and_warnings(team: list[Node]) -> None:
    guide, (lander, rover, _) = functions("rover"), [node.client for node in team]

    def is_seen() -> bool:
        guide["publish_pose"](rover, "rover-1", 3.0, 4.0)
        return bool(guide["poses"](lander) == {"rover-1": [3.0, 4.0]})

    eventually(is_seen)
    with ThreadPoolExecutor() as threads:
        heeding = threads.submit(guide["heed_warnings"], lander, sys.exit)
        eventually(lambda: rover.write("warning", "collision", b"") and heeding.done())
        assert str(heeding.exception()) == "rover-1"
