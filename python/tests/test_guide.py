"""The examples of docs/guide/choosing-types.md, taken from the page itself."""

import json
import re
import subprocess
import time
from pathlib import Path
from typing import Any

from conftest import BINARY, PAST_EXPIRY, REPOSITORY, Node, eventually

import rille


def blocks(language: str) -> list[str]:
    page = (REPOSITORY / "docs/guide/choosing-types.md").read_text()
    return re.findall(f"```{language}\n(.*?)```", page, re.DOTALL)


def functions() -> dict[str, Any]:
    names = {"json": json, "rille": rille, "time": time}
    exec("\n".join(blocks("python")), names)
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
