"""Roll calls, clones, changes of the key, and `in_step`."""

import pytest

from .. import team
from .story import ALL, Story


@pytest.mark.parametrize("is_heard", [True, False])
@pytest.mark.parametrize("is_refused", [True, False])
def test_a_roll_call_must_refuse_a_node_that_is_heard(story: Story, is_heard: bool, is_refused: bool) -> None:
    answer = {"error": "Invalid"} if is_refused else {}
    story.call("a", "retire", answer, dead="c", force=False, is_heard=is_heard)
    assert story.broken() == ({"refusal"} if is_heard and not is_refused else set())


@pytest.mark.parametrize("outcome", ["Granted", "TimeoutError"])
def test_a_clone_is_granted_nothing(story: Story, outcome: str) -> None:
    story.note("a", "clone's claim", task="task", outcome=outcome)
    assert story.broken() == ({"P7"} if outcome == "Granted" else set())


@pytest.mark.parametrize(("origin", "reader"), ["ab", "ac", "ca"])
def test_a_new_key_locks_out_the_retired(story: Story, origin: str, reader: str) -> None:
    story.call("a", "retire", {}, dead="c")
    story.note("a", "fault", fault="new key")
    story.now += 3
    story.deliver(reader, story.write(origin, ALL))
    assert story.broken() == ({"key"} if "c" in (origin, reader) else set())


@pytest.mark.parametrize(
    ("seconds", "in_step", "sound"), [(20, True, False), (20, False, True), (10, True, True)]
)
def test_a_neighbours_deletion_ends_in_step(story: Story, seconds: int, in_step: bool, sound: bool) -> None:
    value = story.write("a", team.NOTE)
    story.call("a", "delete", {"id": [team.NOTE, "a", 1, 99], "version": 99}, key="key")
    story.now += 30
    story.connect(seconds)
    story.read("b", value, kind=team.NOTE, in_step=in_step)
    assert story.broken() == (set() if sound else {"in step"})


@pytest.mark.parametrize("is_closed", [True, False])
@pytest.mark.parametrize("outcome", ["Closed", "NotHolder"])
def test_a_retired_node_may_only_say_that_a_name_is_closed(
    story: Story, outcome: str, is_closed: bool
) -> None:
    if is_closed:
        story.call("a", "close", {"outcome": "Done"}, prefix="ta")
    story.call("a", "retire", {}, dead="c")
    story.call("c", "task", {"error": "Retired"}, request="claim", task="other")
    story.task("c", "release", outcome)
    assert ("P7" in story.broken()) != (is_closed and outcome == "Closed")
