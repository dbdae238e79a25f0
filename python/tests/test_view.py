"""`rille status --team`, and `rille view` in a real browser, on real teams."""

import json
import re
import shutil
import subprocess
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from itertools import combinations
from pathlib import Path

import pytest
from conftest import BINARY, LONG, Node, eventually, free_addresses
from playwright.sync_api import Browser, Locator, expect, sync_playwright

import rille

# Keeps the browser from calling its maker.
QUIET = ["--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"]
TYPES = """[
  { name = "map", policy = "all", urgency = "key", compress = false },
  { name = "file", policy = "all", urgency = "key", files = true },
]"""
MARKUP = "<img src=x onerror=alert(1)>"
# Notes every alarm that the page ever shows.
NOTE_ALARMS = """
window.alarms = [];
setInterval(() => alarms.push(...document.body.innerText.match(/(Out of reach|Deaf):.*/g) ?? []), 200);
"""


@contextmanager
def running(*arguments: str | Path, until: str) -> Iterator[tuple[subprocess.Popen[str], str]]:
    """A command, and its first line that starts with `until`."""
    pipe = subprocess.PIPE
    with subprocess.Popen([BINARY, *arguments], stdin=pipe, stdout=pipe, text=True) as process:
        try:
            yield process, next(line for line in process.stdout or () if line.startswith(until)).strip()
        finally:
            process.terminate()


class View:
    """The page of one node."""

    def __init__(self, stack: ExitStack, browser: Browser, node: Path) -> None:
        serving = running("view", "--node", node, "--listen", "127.0.0.1:0", until="http")
        self.node, (self.server, self.address) = node, stack.enter_context(serving)
        self.client = stack.enter_context(rille.Client(node))
        self.page = stack.enter_context(browser.new_page())
        self.page.add_init_script(NOTE_ALARMS)
        self.page.goto(self.address)
        self.alerts, self.census = self.page.locator("#alerts"), self.page.locator("#census")
        self.team: subprocess.Popen[str] | None = None

    def type(self, line: str) -> None:
        """Types into the terminal of `rille up`."""
        assert self.team
        print(line, file=self.team.stdin, flush=True)

    def links(self, state: str) -> Locator:
        return self.page.locator(f"#mesh .link.{state}")

    def column(self, table: str, heading: str) -> Locator:
        return self.page.locator(f'#{table} td[data-heading="{heading}"]')

    def status(self, *options: str) -> str:
        return subprocess.check_output([BINARY, "status", "--team", "--node", self.node, *options], text=True)


Up = Callable[[str, str], View]


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    expect.set_options(timeout=LONG * 1000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"), args=QUIET)


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def up(tmp_path: Path, stack: ExitStack, browser: Browser) -> Up:
    """Starts `base` and some more nodes, with the rest of a scenario. Gives the page of `base`."""

    def start(nodes: str, rest: str) -> View:
        scenario = f'name = "t"\nduration = "1h"\nnode = [{{ name = "base" }}, {nodes}]\ntype = {TYPES}\n'
        (tmp_path / "t.toml").write_text(scenario + rest)
        team, _ = stack.enter_context(
            running("up", tmp_path / "t.toml", "--dir", tmp_path / "t", until="Ctrl-C")
        )
        view = View(stack, browser, tmp_path / "t/base")
        view.team = team
        return view

    return start


def test_a_dead_relay_is_named_with_what_waits_behind_it_and_a_reload_changes_nothing(up: Up) -> None:
    view = up('{ name = "r", count = 3 }', 'topology = [{ lines = [["base", "r-*"]] }]')
    expect(view.census).to_have_text("4 up")
    assert re.search(r"(?m)^r-3 +up, 3 hops .* r-2", view.status())

    view.type("sleep r-2")
    expect(view.links("gone")).to_contain_text(["r-1 and r-2: gone"])
    view.client.write("map", "", bytes(200_000))
    alarm = r"Out of reach: r-2, r-3\. r-2 was last heard .* ago, by r-1\..* holds 200\.0 kB for r-3"
    expect(view.alerts).to_contain_text(re.compile(alarm))
    expect(view.column("nodes", "Drain").last).to_have_text(re.compile("^r-[23]: out of reach$"))
    assert re.match(f"alarm: {alarm}", view.status())

    view.page.reload()
    view.page.wait_for_selector("#nodes td")
    assert re.match(alarm, view.alerts.inner_text())
    assert view.column("nodes", "State").all_inner_texts() == ["out of reach"] * 2 + ["up"] * 2
    assert view.page.locator("#backlogs path").first.evaluate("it => it.getAttribute('d').includes('L')")
    view.type("wake r-2")
    expect(view.census).to_have_text("4 up")
    expect(view.alerts).to_have_text("")


def test_a_deaf_node_has_one_way_links_and_hides_no_other_alarm(up: Up) -> None:
    deaf = ", ".join(f'{{ from = "{node}", to = "r-3" }}' for node in ["base", "r-1", "r-2"])
    view = up(
        '{ name = "r", count = 3 }', f'topology = [{{ at = "0s" }}, {{ at = "15s", block = [{deaf}] }}]'
    )
    expect(view.links("one-way")).to_contain_text([f"only from r-3 to {it}" for it in ["base", "r-1", "r-2"]])
    expect(view.alerts).to_contain_text("Deaf: r-3. r-3 is heard by base, r-1, r-2, but does not hear back.")
    view.type("sleep r-2")
    expect(view.alerts).to_contain_text("Out of reach: r-2.")
    states = [node["state"] for node in json.loads(view.status("--json"))["nodes"]]
    assert states == ["up", "up", "out-of-reach", "one-way"]


def test_a_crowd_has_all_its_links_and_an_alarm_for_one_node(up: Up) -> None:
    view = up('{ name = "m", count = 26, role = "member" }', "radio = { rate_bps = 6_000_000 }")
    expect(view.page.locator("#mesh .link:is(.up, .lossy)")).to_have_count(27 * 26 // 2)
    view.type("sleep m-1")
    expect(view.alerts).to_contain_text("Out of reach: m-1.")
    expect(view.census).to_have_text("26 up, 1 out of reach")
    expect(view.links("gone")).to_have_count(26)


def test_a_long_line_has_no_alarm_until_its_last_node_stops_and_fits_a_phone(up: Up) -> None:
    nodes = '{ name = "relay", count = 20, role = "relay" }, { name = "rover" }'
    view = up(nodes, 'topology = [{ lines = [["base", "relay-*", "rover"]] }]')
    expect(view.column("nodes", "State").last).to_have_text("up, 21 hops")
    view.page.evaluate("alarms.length = 0")
    # No word of the far end is as fresh as this.
    view.page.wait_for_timeout(35_000)
    assert view.page.evaluate("alarms") == []
    view.type("sleep rover")
    expect(view.alerts).to_contain_text("Out of reach: rover.")
    expect(view.census).to_have_text("21 up, 1 out of reach")

    view.page.set_viewport_size({"width": 390, "height": 800})
    expect(view.page.locator("#mesh svg")).to_have_attribute("viewBox", re.compile(r"0 0 3\d\d "))
    boxes = "all => all.map(it => it.getBoundingClientRect().toJSON())"
    assert all(it["right"] <= 390 for it in view.page.locator("td").evaluate_all(boxes))
    labels = view.page.locator("#mesh text").evaluate_all(boxes)
    assert len(labels) > 10 and all(label["height"] >= 12 for label in labels)
    for a, b in combinations(labels, 2):
        assert a["right"] <= b["left"] or b["right"] <= a["left"] or abs(a["top"] - b["top"]) >= 12


def test_a_link_names_its_radios_and_stays_up_on_the_last(up: Up) -> None:
    radios = """radios.long = { rate_bps = 200_000, nodes = ["base", "r-1"] }
topology = [{ at = "0s" }, { at = "25s", lines = [["r-1", "r-2"]] }]"""
    view = up('{ name = "r", count = 2 }', radios)
    links = view.column("nodes", "Links, with loss").first
    expect(links).to_have_text(re.compile(r"^r-1 \d+% on long\+radio, r-2 \d+% on radio$"))
    expect(links).to_have_text(re.compile(r"^r-1 \d+% on long, r-2 gone$"))
    expect(view.column("nodes", "State")).to_have_text(["up", "up", "up, 2 hops"])


def test_a_node_that_is_added_appears_in_the_open_page(
    team: list[Node], stack: ExitStack, browser: Browser
) -> None:
    view = View(stack, browser, team[0].directory)
    expect(view.census).to_have_text("3 up")
    addition = ["team", "change", "--add", f"new={free_addresses(1)}", "--into", str(view.node.parent)]
    subprocess.run([BINARY, *addition, "--node", view.node], check=True)
    expect(view.alerts).to_contain_text(
        "Out of reach: new. No node in reach can say when new was last heard."
    )
    newcomer = Node(view.node.parent / "new")
    stack.callback(newcomer.kill)
    stack.callback(newcomer.client.close)
    newcomer.start()
    expect(view.census).to_have_text("4 up")
    expect(view.page.locator("#mesh .link:is(.up, .lossy)")).to_have_count(6)


def test_a_sender_sees_each_recipient_and_a_claimant_whom_it_waits_for(up: Up, tmp_path: Path) -> None:
    view = up('{ name = "r", count = 2 }', "")
    expect(view.census).to_have_text("3 up")
    view.type("sleep r-2")
    expect(view.census).to_contain_text("1 out of reach")
    (tmp_path / "scan").write_bytes(bytes(100_000))
    subprocess.run([BINARY, "send", "file", tmp_path / "scan", "--node", view.node], check=True)
    expect(view.column("transfers", "To")).to_have_text(["r-1", "r-2"])
    expect(view.column("transfers", "Done")).to_have_text(["100%", "0%"])

    view.type("sleep r-1")
    expect(view.census).to_contain_text("2 out of reach")
    subprocess.run([BINARY, "claim", MARKUP, "--timeout", "1s", "--node", view.node], check=False)
    expect(view.column("claims", "Task")).to_have_text([MARKUP])
    expect(view.column("claims", "State")).to_have_text(re.compile(r"^pending claim: .*r-1, r-2"))


def test_running_and_recent_rows_come_first_and_the_rest_can_be_reached(
    team: list[Node], stack: ExitStack, browser: Browser, tmp_path: Path
) -> None:
    view = View(stack, browser, team[0].directory)
    view.client.claim("z\u202e\nheld", timeout=LONG)
    names = [f"task-{number * 7 % 60}" for number in range(60)]
    for name in names:
        view.client.claim(name, timeout=LONG)
        view.client.complete(name, timeout=LONG)
        (tmp_path / name).write_text(name)
        subprocess.run([BINARY, "send", "file", tmp_path / name, "--node", view.node], check=True)
    tasks = [r"z\u{202e}\nheld", *reversed(names)]
    expect(view.column("claims", "Task")).to_have_text(tasks[:50])
    view.page.locator("#claims button").click()
    expect(view.column("claims", "Task")).to_have_text(tasks)
    expect(view.column("transfers", "File").first).to_have_text(names[-1])

    view.column("claims", "Task").nth(3).select_text()
    view.client.claim("newest", timeout=LONG)
    expect(view.column("claims", "Task").first).to_have_text("newest")
    assert view.page.evaluate("getSelection().toString()") == tasks[3]


# The left edge of each word in an element.
WORD_PLACES = r"""cell => {
  const [texts, range, places] = [document.createTreeWalker(cell, NodeFilter.SHOW_TEXT), new Range(), []];
  for (let text; (text = texts.nextNode());) for (const { index } of text.data.matchAll(/\p{L}+/gu)) {
    range.setStart(text, index), range.setEnd(text, index + 1);
    places.push(range.getBoundingClientRect().left);
  }
  return places;
}"""


def test_a_right_to_left_name_keeps_its_order_and_is_copied_as_it_is(
    team: list[Node], stack: ExitStack, browser: Browser
) -> None:
    view = View(stack, browser, team[0].directory)
    name = "\u05d0\u05ea\u05e8-7/\u05e6\u05e4\u05d5\u05df \u05de\u05d6\u05e8\u05d7"
    view.client.claim(name, timeout=LONG)
    cell = view.column("claims", "Task")
    cell.select_text()
    assert view.page.evaluate("getSelection().toString()") == name
    first, second, third = cell.evaluate(WORD_PLACES)
    assert first > second > third


def test_the_page_says_when_it_is_old_and_why(alone: Node, stack: ExitStack, browser: Browser) -> None:
    view = View(stack, browser, alone.directory)
    expect(view.census).to_have_text("1 up, 2 out of reach")
    with pytest.raises(urllib.error.HTTPError, match="403"):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(urllib.request.Request(f"{view.address}team.json", headers={"Host": "elsewhere.invalid"}))
    alone.client.write("image", "", bytes(1000))
    view.page.wait_for_selector("#backlogs path", state="attached")
    alone.kill()
    expect(view.alerts).to_contain_text("s old: no node answers")
    expect(view.column("nodes", "State")).to_have_text(["unknown"] * 3)
    view.page.wait_for_timeout(5000)
    alone.start()
    eventually(lambda: re.match("M.*M", view.page.locator("#backlogs path").get_attribute("d") or ""))
    view.server.terminate()
    expect(view.alerts).to_contain_text("s old: rille view does not answer")
