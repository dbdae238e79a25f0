"""`rille status --team`, and `rille view` in a real browser, on a line of four nodes."""

import json
import shutil
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from conftest import BINARY, LONG, eventually
from playwright.sync_api import expect, sync_playwright

import rille

NODES = ["lander", "relay-1", "relay-2", "rover"]
SCENARIO = f"""
name = "line"
duration = "10m"
node = [{", ".join(f'{{ name = "{name}" }}' for name in NODES)}]
type = [{{ name = "map", policy = "all", urgency = "key", compress = false }}]
topology = [{{ at = "0s", lines = [{json.dumps(NODES)}] }}]
"""
# Keeps the browser from calling its maker.
QUIET = [
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]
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
        page = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=QUIET).new_page()
        page.goto(address)
        eventually(lambda: [link.node for link in client.team_status().nodes[3].hears] == ["relay-2"])
        table = subprocess.check_output([BINARY, "status", "--team", "--node", lander], text=True)
        assert table.splitlines()[-1].startswith("rover") and "relay-2" in table.splitlines()[-1]
        client.claim(MARKUP, timeout=LONG)
        expect(page.locator("#claims td").first).to_have_text(MARKUP)
        expect(page.locator("#mesh .link")).to_have_count(3)

        print("sleep relay-2", file=team.stdin, flush=True)
        expect(page.locator("#mesh .link.gone")).to_contain_text(["relay-1 and relay-2: gone"])
        client.write("map", "", bytes(200_000))
        expect(page.locator("#alerts")).to_contain_text("Out of reach: relay-2, rover.")
        expect(page.locator("#alerts")).to_contain_text("holds 200.0 kB for rover")

        with pytest.raises(urllib.error.HTTPError, match="403"):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            opener.open(urllib.request.Request(f"{address}team.json", headers={"Host": "elsewhere.invalid"}))
        print("sleep lander", file=team.stdin, flush=True)
        expect(page.locator("#alerts")).to_contain_text("s old: no node answers")
