"""`rille status --team`, and `rille view` in a real browser, on a line of four nodes."""

import json
import re
import shutil
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from conftest import BINARY, LONG, Node, eventually
from playwright.sync_api import Page, expect, sync_playwright

import rille

NODES = ["lander", "relay-1", "relay-2", "rover"]
SCENARIO = f"""
name = "line"
duration = "10m"
node = [{", ".join(f'{{ name = "{name}" }}' for name in NODES)}]
type = [{{ name = "map", policy = "all", urgency = "key", compress = false }}]
topology = [{{ at = "0s", lines = [{json.dumps(NODES)}] }}]
"""
MARKUP = "<img src=x onerror=alert(1)>"


@contextmanager
def running(*arguments: str | Path, until: str) -> Iterator[tuple[subprocess.Popen[str], str]]:
    """A command, and its first line that starts with `until`."""
    pipe = subprocess.PIPE
    with subprocess.Popen([BINARY, *arguments], stdin=pipe, stdout=pipe, text=True) as process:
        try:
            yield process, next(line for line in process.stdout or () if line.startswith(until)).strip()
        finally:
            process.terminate()


def test_the_page_shows_the_link_that_has_gone_and_what_waits_behind_it(tmp_path: Path) -> None:
    (tmp_path / "line.toml").write_text(SCENARIO)
    lander = tmp_path / "team/lander"
    expect.set_options(timeout=LONG * 1000)
    with (
        running("up", tmp_path / "line.toml", "--dir", tmp_path / "team", until="Ctrl-C") as (team, _),
        running("view", "--node", lander, "--listen", "127.0.0.1:0", until="http") as (_, address),
        rille.Client(lander) as client,
        sync_playwright() as playwright,
    ):
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.goto(address)
        eventually(lambda: [link.node for link in client.team_status().nodes[3].hears] == ["relay-2"])
        table = subprocess.check_output([BINARY, "status", "--team", "--node", lander], text=True)
        assert table.splitlines()[-1].startswith("rover") and "relay-2" in table.splitlines()[-1]
        client.claim(MARKUP, timeout=LONG)
        expect(page.locator("#claims td").first).to_have_text(MARKUP)
        expect(page.locator("#mesh line")).to_have_count(3)

        print("sleep relay-2", file=team.stdin, flush=True)
        expect(page.locator("#mesh line.gone")).to_have_text(["relay-1 and relay-2: gone"])
        client.write("map", "", bytes(200_000))
        expect(page.locator("#alerts")).to_contain_text("Out of reach: relay-2, rover.")
        expect(page.locator("#alerts")).to_contain_text("relay-1 holds 200.0 kB of map")

        with pytest.raises(urllib.error.HTTPError, match="403"):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            opener.open(urllib.request.Request(f"{address}team.json", headers={"Host": "elsewhere.invalid"}))
        print("sleep lander", file=team.stdin, flush=True)
        expect(page.locator("#alerts")).to_contain_text("s old: no node answers")


class Viewer:
    """The page in a browser whose clock and answers the test gives."""

    def __init__(self, page: Page, address: str) -> None:
        self.page, self.alerts, self.links = page, page.locator("#alerts"), page.locator("#mesh line")
        self.team = page.request.get(f"{address}team.json").json()
        self.team["status"]["problems"] = []
        page.clock.install()
        page.route("**/team.json", lambda route: route.fulfill(json=self.team))
        page.goto(address)

    def say(self, place: int, age_ms: int, *hears: str) -> None:
        self.team["nodes"][place] |= {"age_ms": age_ms, "hears": [{"node": it, "loss": 0} for it in hears]}


@pytest.fixture
def viewer(alone: Node) -> Iterator[Viewer]:
    expect.set_options(timeout=LONG * 1000)
    with (
        running("view", "--node", alone.directory, "--listen", "127.0.0.1:0", until="http") as (_, address),
        sync_playwright() as playwright,
    ):
        yield Viewer(playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page(), address)


def test_the_page_tells_silent_old_and_one_way_from_gone(viewer: Viewer) -> None:
    viewer.say(0, 0, "rover-1")
    expect(viewer.alerts).to_have_text("No word from rover-1 yet, rover-2 yet.")
    viewer.say(1, 2000, "lander", "rover-2")
    viewer.say(2, 1000)
    expect(viewer.links).to_have_text(["lander and rover-1: up", "rover-1 and rover-2: poor"])
    expect(viewer.alerts).to_have_text("")
    viewer.say(1, 180_000, "lander", "rover-2")
    viewer.say(2, 180_000, "rover-1")
    expect(viewer.links).to_have_text(["lander and rover-1: up", "rover-1 and rover-2: unknown"])
    expect(viewer.alerts).to_have_text("No word from rover-1 for 3 min, rover-2 for 3 min.")
    viewer.say(0, 0)
    viewer.team["status"]["peers"][1]["owed_bytes"]["key"] = 3000
    expect(viewer.alerts).to_contain_text(
        "Out of reach: rover-1, rover-2. Gone: the link of lander and rover-1"
    )
    expect(viewer.alerts).to_contain_text("lander holds 3.0 kB for rover-2.")


def test_the_page_shows_every_neighbour_every_name_and_each_break(viewer: Viewer) -> None:
    viewer.say(0, 0, *(f"n{number}" for number in range(9)))
    viewer.team["nodes"][0] |= {
        "waiting": [{"type": "map", "bytes": 5}],
        "slowest": "n0",
        "drain_ms": 2**64 - 1,
    }
    viewer.team["claims"] = [{"task": "a\u202e\nb", "state": "free"}]
    expect(viewer.page.locator("#nodes")).to_contain_text("n8 0%")
    expect(viewer.page.locator("#nodes")).to_contain_text("never for n0")
    expect(viewer.page.locator("#claims td").first).to_have_text(r"a\u{202e}\u{a}b")
    viewer.page.clock.fast_forward(300_000)
    expect(viewer.page.locator("#backlogs path")).to_have_attribute("d", re.compile("M.*M"))
