"""The checks of endings, renewals, levels, conflicts, breaks and withdrawals object to what they should."""

import pytest

from .. import team
from .story import ALL, LATEST, Story


def saved(request: str) -> Story:
    story = Story()
    story.task("a", "claim", "Granted", fence=1)
    story.call("a", "task", {"outcome": "Saved"}, request=request, task="task", wait=False)
    return story


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize(
    ("ending", "fence", "broken"), [("release", 1, {"P7"}), ("release", 2, set()), ("complete", 2, {"saved"})]
)
def test_only_a_disk_fault_drops_a_saved_ending(
    ending: str, fence: int, broken: set[str], is_wiped: bool
) -> None:
    story = saved(ending)
    if is_wiped:
        story.wipe("a")
    story.task("a", "claim", "Granted", fence=fence)
    assert story.broken() == (set() if is_wiped else broken)


def test_a_saved_release_may_be_on_its_way() -> None:
    story = saved("release")
    story.task("b", "claim", "Refused", holder="a")
    story.task("b", "claim", "Granted", fence=2)
    assert story.broken() == set()
    story.call("c", "task", {"outcome": "Saved"}, request="release", task="task", wait=False)
    assert story.broken() == {"P7"}


@pytest.mark.parametrize("is_listed", [False, True])
@pytest.mark.parametrize("is_ended", [False, True])
def test_held_lists_a_grant_until_it_is_ended(is_listed: bool, is_ended: bool) -> None:
    story = saved("release") if is_ended else Story()
    if not is_ended:
        story.task("a", "claim", "Granted", fence=1)
    story.call("a", "held", {"tasks": {"task": 1} if is_listed else {}})
    assert story.broken() == ({"held"} if is_listed == is_ended else set())


@pytest.mark.parametrize("fault", ["wipe", "copied-restore", "silent-restore"])
@pytest.mark.parametrize("is_ended", [False, True])
def test_only_an_unnoticed_fault_excuses_a_list_until_a_majority_answers(fault: str, is_ended: bool) -> None:
    story = Story()
    story.note("a", "back-up")
    story.task("a", "claim", "Granted", fence=1)
    if is_ended:
        story.task("a", "release", "Done")
    story.wipe("a", fault)
    right, wrong = ({}, {"task": 1}) if is_ended else ({"task": 1}, {})
    story.call("a", "held", {"tasks": wrong})
    assert story.broken() == (set() if fault == "silent-restore" else {"held"})
    story.call("a", "mine", {"tasks": right})
    story.call("a", "held", {"tasks": wrong})
    assert story.broken() == {"held"}


def choose(story: Story, outcome: str, within: float = 0.005) -> None:
    story.call("a", "task", {"outcome": outcome}, request="claim", task="task", within=within)


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize("listing", ["held", "mine"])
def test_only_a_disk_fault_leaves_a_claim_held_that_was_given_up(listing: str, is_wiped: bool) -> None:
    story = Story()
    choose(story, "GivenUp")
    story.task("b", "claim", "Refused", holder="a")
    story.call("a", listing, {"tasks": {}})
    assert story.broken() == set()
    if is_wiped:
        story.wipe("a")
    story.call("a", listing, {"tasks": {"task": 1}})
    assert story.broken() == (set() if is_wiped else {"held"})


@pytest.mark.parametrize("is_stopped", [False, True])
def test_only_a_stop_gives_a_claim_up_early(is_stopped: bool) -> None:
    story = Story()
    story.status("a")
    choose(story, "GivenUp", within=1)
    story.now += 2
    story.note("a", "boot")
    story.status("a", boot=1 + is_stopped)
    assert story.broken() == (set() if is_stopped else {"P7"})


@pytest.mark.parametrize("is_taken", [False, True])
def test_a_choice_passes_over_no_free_task(is_taken: bool) -> None:
    story = Story()
    story.task("b", "claim", "Granted", fence=1)
    if not is_taken:
        story.task("b", "release", "Done")
    choose(story, "Taken")
    assert story.broken() == (set() if is_taken else {"P7"})


def test_a_choice_grants_no_second_task() -> None:
    story = Story()
    choose(story, "Untried")
    assert story.broken() == set()
    story.call("a", "held", {"tasks": {"task": 1}})
    assert story.broken() == {"held"}


@pytest.mark.parametrize(
    ("steps", "is_true"),
    [
        (["grant", "refusal", "release", "close", "closed"], True),
        (["grant", "close"], False),
        (["close", "grant"], False),
        (["refusal", "grant"], False),
        (["grant", "refusal", "closed"], False),
    ],
)
def test_a_prefix_is_closed_only_while_free_and_then_for_good(steps: list[str], is_true: bool) -> None:
    story = Story()
    held: dict[str, object] = {"outcome": "StillHeld", "task": "task", "holder": "a", "fence": 1}
    play = {
        "grant": lambda: story.task("a", "claim", "Granted", fence=1),
        "release": lambda: story.task("a", "release", "Done"),
        "refusal": lambda: story.call("c", "close", held, prefix="ta"),
        "close": lambda: story.call("c", "close", {"outcome": "Done"}, prefix="ta"),
        "closed": lambda: story.task("b", "claim", "Closed"),
    }
    for step in steps:
        play[step]()
    assert story.broken() == (set() if is_true else {"P7"})


def rebooted(*, clock: str = "second") -> Story:
    """`a` holds the task with fence 2, and then has this clock."""
    story = Story()
    story.note("a", "format", clock="first")
    story.task("a", "claim", "Granted", fence=2)
    story.note("a", "format", clock=clock)
    return story


@pytest.mark.parametrize("clock", ["first", "second"])
@pytest.mark.parametrize("fences", [(2, 2), (3, 3), (2, 3), (3, 4)])
def test_just_a_reboot_raises_the_fence_of_a_grant(clock: str, fences: tuple[int, int]) -> None:
    story = rebooted(clock=clock)
    story.call("a", "mine", {"tasks": {"task": fences[0]}})
    story.task("a", "claim", "Granted", fence=fences[1])
    story.task("a", "release", "Done")
    story.task("b", "claim", "Granted", fence=5)
    right = (3, 3) if clock == "second" else (2, 2)
    assert story.broken() == (set() if fences == right else {"P7"})


@pytest.mark.parametrize("named", [1, 3, 4, 9])
def test_after_a_reboot_only_a_revocation_of_the_renewed_fence_frees_the_task(named: int) -> None:
    story = rebooted()
    story.call("c", "revoke", None, task="task", fence=named, reopen=False)
    story.task("b", "claim", "Granted", fence=4)
    assert story.broken() == (set() if named == 3 else {"P7"})


@pytest.mark.parametrize(("age", "given", "is_true"), [(0.5, 1, True), (0.5, 0, False), (1.5, 0, True)])
def test_a_read_has_what_a_level_teammate_had(age: float, given: int, is_true: bool) -> None:
    story = Story()
    values = [story.write("a", LATEST) for _ in range(2)]
    story.now += 1
    answer = {"values": [values[given]], "level_with": {"a": age}}
    story.call("b", "read", answer, kind=LATEST, key="key", floors=False, each_origin=False)
    assert story.broken() == (set() if is_true else {"level"})


@pytest.mark.parametrize("mistake", ["", "no fault", "wins", "unwritten"])
def test_a_conflict_is_a_write_that_loses_after_a_disk_fault(mistake: str) -> None:
    story = Story()
    if mistake != "no fault":
        story.wipe("a")
    winner = story.write("a", LATEST, version=200)
    conflict = story.write("b", LATEST, version=300 if mistake == "wins" else 199)
    answer = {
        "values": [winner],
        "conflicts": [conflict | {"name": "?"} if mistake == "unwritten" else conflict],
    }
    story.call("c", "read", answer, kind=LATEST, key="key", floors=False, each_origin=False)
    assert story.broken() == ({"conflict"} if mistake else set())


@pytest.mark.parametrize("mistake", ["", "break", "late", "needless"])
def test_a_break_and_a_late_record_are_marked(mistake: str) -> None:
    story = Story()
    first, late = story.write("a", ALL), story.write("a", ALL)
    story.deliver("b", first | {"is_late": mistake == "needless"})
    story.wipe("a")
    story.deliver("b", story.write("a", ALL) | {"follows_break": mistake != "break"})
    story.deliver("b", late | {"is_late": mistake != "late"})
    assert story.broken() == ({"break"} if mistake else set())


def test_a_late_record_is_marked_after_any_number_of_faults() -> None:
    story = Story()
    late = story.write("a", ALL)
    for _ in range(3):
        story.wipe("a")
    story.deliver("b", story.write("a", ALL) | {"follows_break": True}, late)
    assert "break" in story.broken()


@pytest.mark.parametrize("marks", [["follows_break"], ["is_late"], ["follows_break", "is_late"]])
def test_no_break_lies_within_a_boot(marks: list[str]) -> None:
    story = Story()
    story.wipe("a")
    first, second = story.write("a", ALL), story.write("a", ALL)
    story.deliver("b", first, second | dict.fromkeys(marks, True))
    assert story.broken() == ({"break"} if len(marks) == 1 else set())


def test_the_last_scans_are_in_step() -> None:
    story = Story()
    story.finish()
    assert story.broken(ended=True) == set()
    story.note("a", "picture", kind=LATEST, values=[], winners=[], in_step=False)
    assert (story.broken(), story.broken(ended=True)) == (set(), {"in step"})


@pytest.mark.parametrize("is_told", [False, True])
def test_a_note_is_gone_in_the_end_only_if_somebody_was_told_of_its_deletion(is_told: bool) -> None:
    story = Story()
    story.write("a", team.NOTE, version=5)
    story.call("b", "delete", {"error": "OutcomeUnknown"}, key="k", is_prefix=True)
    if is_told:
        place = [team.NOTE, "b", 1, 1]
        story.note("b", "deletion", subscriber="bulk", id=place, key="k", is_prefix=True, version=6)
    story.finish()
    assert story.broken(ended=True) == (set() if is_told else {"P4"})


@pytest.mark.parametrize("is_busy", [False, True])
@pytest.mark.parametrize("delay", [1.0, 5.0])
def test_a_busy_host_may_make_a_call_at_any_time_before_its_answer(is_busy: bool, delay: float) -> None:
    story = Story()
    story.note("a", "command", call="call", to="b", order="01", timeout=0.3)
    story.now += 2
    story.note("a", "answer", call="call", error="OutcomeUnknown")
    story.note("b", "served", order="01", reply="02", asked=story.now - 2 + delay)
    assert story.broken(is_busy=is_busy) == (set() if is_busy and delay < 2 else {"command"})


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_command_that_is_withdrawn_out_of_reach_does_not_run(is_cut: bool) -> None:
    story = Story()
    since = story.now
    story.note("a", "command", call="call", to="b", order="01", timeout=2.0)
    story.note("a", "withdrawal", order="01")
    story.now += 1
    if is_cut:
        story.note("a", "silence", sender="b", since=since)
    story.note("b", "served", order="01", reply="02", asked=story.now)
    assert story.broken() == ({"command"} if is_cut else set())


@pytest.mark.parametrize("is_whole", [False, True])
def test_damage_breaks_a_stream_only_if_a_record_is_missing(is_whole: bool) -> None:
    story = Story()
    records = [story.write("a", ALL) for _ in range(2)]
    story.wipe("a", "damage")
    story.deliver("b", *records[: 1 + is_whole], story.write("a", ALL))
    assert story.broken() == (set() if is_whole else {"break"})
