"""The checks of a mixed team object to what they should."""

import pytest

from .. import team
from ..history import History
from .story import ALL, LATEST, NODES, Story


def mixed() -> Story:
    story = Story()
    story.note(team.OBSERVER, "start", team=NODES, floors_from=0.0)
    return story


@pytest.mark.parametrize("mistake", ["", "twice", "late", "astray", "reply", "refused"])
def test_a_command_comes_once_in_time_and_to_its_robot(mistake: str) -> None:
    story = mixed()
    story.note("a", "command", call="call", to="b", order="01", timeout=1.0)
    story.now += 1.5 * (mistake == "late")
    for _ in range(1 + (mistake == "twice")):
        story.note("c" if mistake == "astray" else "b", "served", order="01", reply="02", asked=story.now)
    answers = {"reply": {"reply": "03"}, "refused": {"error": "OverRate"}}
    story.note("a", "answer", call="call", **answers.get(mistake, {"reply": "02"}))
    assert story.broken() == ({"command"} if mistake else set())


@pytest.mark.parametrize("mistake", ["", "changed", "missing", "astray"])
def test_a_file_reaches_just_its_recipients_unchanged(mistake: str) -> None:
    story = mixed()
    story.call("a", "send", {}, file="scan", hash="1")
    for node in [*team.RECIPIENTS, team.OBSERVER][mistake == "missing" :] + ["b"] * (mistake == "astray"):
        story.note(node, "received", file="scan", hash="2" if mistake == "changed" else "1")
    assert ("file" in story.broken(ended=True)) == bool(mistake)
    story.wipe("a")
    assert ("file" in story.broken(ended=True)) == (mistake in ("changed", "astray"))


@pytest.mark.parametrize("given", [[0, 1], [1], [1, 0, 1], [0], []])
def test_a_want_rises_to_the_winner(given: list[int]) -> None:
    story = mixed()
    values = [story.write("a", LATEST) for _ in range(2)]
    story.note("b", "want", keys=["key"])
    for index in given:
        story.note("b", "wanted", key="key", values=[values[index]])
    story.finish(values[1])
    assert ("want" in story.broken(ended=True)) == (given not in ([0, 1], [1]))


@pytest.mark.parametrize("is_pruned", [False, True])
def test_the_observer_has_a_gap_only_for_what_may_have_been_pruned(is_pruned: bool) -> None:
    story = mixed()
    first, second = story.write("a", ALL), story.write("a", ALL)
    if is_pruned:
        story.deliver("b", first, to="cursor")
        story.acknowledge("b")
    story.gap(team.OBSERVER, first)
    story.deliver(team.OBSERVER, second)
    assert story.broken() == (set() if is_pruned else {"P3"})


def test_no_disk_of_a_guest_counts_or_excuses() -> None:
    story = mixed()
    record = story.write("a", ALL)
    story.replicated(record)
    story.note(team.RELAYS[0], "disk", action="wipe")
    story.wipe("a")
    history = History(map(dict, story.events))
    assert not history.may_be_lost(history.writes[record["name"]])
    story.inspect(team.OBSERVER, record)
    story.inspect("b")
    story.inspect("c")
    assert story.broken() == {"P2"}
