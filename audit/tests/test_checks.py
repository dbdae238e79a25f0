"""Each check accepts a sound record, and objects once one thing in it is broken."""

from pathlib import Path

import pytest

from ..record import Event, Recorder, read
from .story import ALL, LATEST, NODES, NONE, POSE, WARNING, Story


@pytest.mark.parametrize("kind", [ALL, LATEST, NONE, WARNING, POSE])
def test_a_saved_write_must_be_on_the_disk(story: Story, kind: str) -> None:
    first, second = story.write("a", kind), story.write("a", kind)
    story.inspect("a", first, second)
    assert story.broken() == set()
    story.events[-1]["held"] = [first["name"]]
    assert story.broken() == {"P1"}


@pytest.mark.parametrize(("kind", "broken"), [(ALL, {"P1"}), (WARNING, set())])
@pytest.mark.parametrize("restarts", [True, False])
def test_only_an_expired_write_may_leave_the_disk(
    story: Story, kind: str, broken: set[str], restarts: bool
) -> None:
    older, record = story.write("a", kind), story.write("a", kind)
    if restarts:
        story.inspect("a", older, record)
    else:
        story.now += 2
        story.note("a", "stop")
    story.inspect("a", older)
    assert story.broken() == broken


@pytest.mark.parametrize(("kind", "broken"), [(ALL, {"P1"}), (WARNING, {"P1"}), (POSE, set())])
def test_a_living_record_may_be_pruned_only_if_it_is_superseded(
    story: Story, kind: str, broken: set[str]
) -> None:
    _, second = story.write("a", kind), story.write("a", kind)
    story.inspect("a", second)
    assert story.broken() == broken


@pytest.mark.parametrize(("action", "broken"), [("damage", set()), ("wipe", {"crash"})])
def test_a_log_is_called_damaged_only_after_damage(story: Story, action: str, broken: set[str]) -> None:
    story.note("a", "disk", action=action)
    story.note("a", "damaged", why="rille check says so")
    assert story.broken() == broken


@pytest.mark.parametrize(("sent", "broken"), [([5, 9, 9], set()), ([5, 5, 9], {"quiet"}), ([5], {"quiet"})])
def test_a_level_team_falls_quiet(story: Story, sent: list[int], broken: set[str]) -> None:
    story.finish()
    for total in sent:
        story.note("a", "traffic", sent=total)
    assert story.broken(ended=True) == broken


@pytest.mark.parametrize("other", [ALL, NONE])
def test_a_batch_is_on_the_disk_whole_or_not_at_all(story: Story, other: str) -> None:
    story.call("a", "write", None, records=[["one", ALL, "k1", 20], ["two", other, "k2", 20]])
    story.inspect("a")
    assert story.broken() == set()
    story.inspect("a", {"name": "one", "version": 0})
    assert story.broken() == {"batch"}


@pytest.mark.parametrize(
    ("kinds", "versions", "broken"),
    [
        ([LATEST, ALL, LATEST], [1, 2, 3], set()),
        ([LATEST, LATEST, ALL], [1, 2, 3], {"batch"}),
        ([LATEST, ALL, LATEST], [3, 2, 1], {"batch"}),
    ],
)
def test_receipts_follow_their_batch(
    story: Story, kinds: list[str], versions: list[int], broken: set[str]
) -> None:
    records = [[f"w{index}", kind, "key", 20] for index, kind in enumerate([LATEST, ALL, LATEST])]
    receipts = [[[kind, "a", 1, index], versions[index]] for index, kind in enumerate(kinds)]
    story.call("a", "write", {"receipts": receipts}, records=records)
    assert story.broken() == broken


@pytest.mark.parametrize("kind", [ALL, WARNING])
def test_a_limit_binds_only_its_own_type_in_a_batch(story: Story, kind: str) -> None:
    records = [["one", POSE, "key", 20], ["two", kind, "key", 5000]]
    story.call("a", "write", {"error": "TooLarge"}, records=records)
    assert story.broken() == ({"refusal"} if kind == ALL else set())


@pytest.mark.parametrize("kept", [True, False])
@pytest.mark.parametrize("kind", [ALL, WARNING])
def test_a_replicated_write_is_on_some_peers_disk(story: Story, kind: str, kept: bool) -> None:
    older, record = story.write("a", kind), story.write("a", kind)
    story.replicated(record)
    story.inspect("b", older)
    story.inspect("c", older, *[record] * kept)
    assert story.broken() == (set() if kept else {"P2"})


@pytest.mark.parametrize("replicated", ["before", "after", "never"])
def test_only_what_was_not_replicated_is_lost_with_a_disk(story: Story, replicated: str) -> None:
    first, second = story.write("a", ALL), story.write("a", ALL)
    if replicated == "before":
        story.replicated(second)
    story.wipe("a")
    if replicated == "after":
        story.replicated(second)
    story.gap("b", first)
    story.deliver("b", second)
    assert story.broken() == ({"P2"} if replicated == "before" else set())


def test_what_a_peer_holds_reaches_everyone_despite_a_lost_disk(story: Story) -> None:
    record = story.write("a", ALL)
    story.wipe("a")
    story.note("c", "subscribe", subscriber="bulk", count=0)
    story.finish()
    assert story.broken(ended=True) == set()
    story.deliver("b", record)
    assert story.broken(ended=True) == {"P3"}


@pytest.mark.parametrize("order", ["012", "0112", "021", "02", "01"])
def test_records_come_once_and_in_order(story: Story, order: str) -> None:
    records = [story.write("a", ALL) for _ in range(3)]
    story.deliver("b", *(records[int(index)] for index in order))
    story.finish()
    assert story.broken(ended=True) == (set() if order == "012" else {"P3"})


@pytest.mark.parametrize(("stored", "again", "sound"), [(1, 1, True), (2, 1, False), (0, 1, False)])
def test_a_token_resumes_exactly(story: Story, stored: int, again: int, sound: bool) -> None:
    records = [story.write("a", ALL) for _ in range(3)]
    story.deliver("b", *records[:2])
    story.note("b", "subscribe", subscriber="bulk", count=stored)
    story.deliver("b", *records[again:])
    assert story.broken() == (set() if sound else {"P3"})


@pytest.mark.parametrize("acknowledged", [True, False])
@pytest.mark.parametrize("repeated", [True, False])
def test_a_cursor_repeats_just_what_was_not_acknowledged(
    story: Story, acknowledged: bool, repeated: bool
) -> None:
    first, second = story.write("a", ALL), story.write("a", ALL)
    story.deliver("b", first, to="cursor")
    if acknowledged:
        story.acknowledge("b")
    story.note("b", "subscribe", subscriber="cursor", count=None)
    story.deliver("b", *[first] * repeated, second, to="cursor")
    assert story.broken() == ({"P3"} if acknowledged == repeated else set())


@pytest.mark.parametrize("passed", [True, False])
def test_nothing_is_pruned_before_the_cursor_has_passed_it(story: Story, passed: bool) -> None:
    first, second = story.write("a", ALL), story.write("a", ALL)
    if passed:
        story.deliver("b", first, to="cursor")
        story.acknowledge("b")
    story.gap("b", first)
    story.deliver("b", second)
    assert story.broken() == (set() if passed else {"P3"})


@pytest.mark.parametrize("to", ["cursor", "bulk", "disk"])
@pytest.mark.parametrize(
    ("steps", "sound"),
    [
        ("write 11 back look", True),
        ("11 write back look", True),
        ("write 9 back 5 look", False),
        ("write 9 look 5 back", False),
        ("write 6 boot 6 back look", False),
        ("11 back write look", False),
    ],
)
def test_a_new_disk_prunes_only_once_it_has_waited_for_its_cursor_in_vain(
    story: Story, steps: str, to: str, sound: bool
) -> None:
    story.wipe("a")
    for step in steps.split():
        if step == "write":
            pruned, kept = story.write("a", ALL), story.write("a", ALL)
        elif step == "back":
            story.acknowledge("a")
        elif step == "boot":
            story.note("a", "boot")
        elif step != "look":
            story.now += int(step)
        elif to == "disk":
            story.inspect("a", kept)
        else:
            story.gap("a", pruned, to)
            story.deliver("a", kept, to=to)
    assert story.broken() == (set() if sound else {"P1" if to == "disk" else "P3"})


@pytest.mark.parametrize("told", [True, False])
def test_an_expired_record_leaves_a_gap(story: Story, told: bool) -> None:
    first, second = story.write("a", WARNING), story.write("a", WARNING)
    if told:
        story.gap("b", first, to="urgent")
    story.deliver("b", second)
    assert story.broken() == (set() if told else {"P3"})


@pytest.mark.parametrize("floors", [True, False])
@pytest.mark.parametrize("wiped", [True, False])
def test_only_a_client_without_floors_on_a_lost_disk_may_regress(
    story: Story, floors: bool, wiped: bool
) -> None:
    old, new = story.write("a", LATEST), story.write("a", LATEST)
    story.read("b", new, floors=floors)
    if wiped:
        story.wipe("b")
    story.read("b", old, floors=floors)
    assert story.broken() == (set() if wiped and not floors else {"P4"})


def test_a_subscription_does_not_regress(story: Story) -> None:
    old, new = story.write("a", POSE), story.write("a", POSE)
    story.deliver("b", old, new)
    assert story.broken() == set()
    story.deliver("b", old)
    assert story.broken() == {"P4"}


@pytest.mark.parametrize("version", [500, 501])
def test_a_write_beats_what_its_writer_saw(story: Story, version: int) -> None:
    story.deliver("b", story.write("a", LATEST, version=500))
    story.write("b", LATEST, version=version)
    assert story.broken() == (set() if version > 500 else {"P4"})


@pytest.mark.parametrize("stale", ["", "c", "abc"])
def test_every_node_ends_with_the_last_value(story: Story, stale: str) -> None:
    old, new = story.write("a", LATEST), story.write("a", LATEST)
    for node in NODES:
        story.deliver(node, new)
        story.deliver(node, new, to="cursor")
    story.finish(new)
    for node in stale:
        story.note(node, "picture", kind=LATEST, values=[old], winners=[old])
    assert story.broken(ended=True) == ({"P4"} if stale else set())


@pytest.mark.parametrize(("delay", "extension", "sound"), [(1.9, 0, True), (2.1, 0, False), (0, 0.1, False)])
def test_nothing_outlives_its_expiry(story: Story, delay: float, extension: float, sound: bool) -> None:
    pose = story.write("a", POSE)
    story.now += delay
    story.deliver("b", pose | {"expires": pose["expires"] + extension})
    assert story.broken() == (set() if sound else {"P5"})


@pytest.mark.parametrize(
    ("delay", "cut", "sound"), [(0.4, False, True), (0.6, False, False), (0.6, True, True)]
)
def test_neighbours_get_a_warning_in_time(story: Story, delay: float, cut: bool, sound: bool) -> None:
    since, warning = story.now, story.write("a", WARNING)
    story.deliver("c", warning)
    story.now += delay
    if cut:
        story.note("b", "silence", sender="a", since=since)
    story.deliver("b", warning)
    story.now += 1
    story.finish()
    assert story.broken(deadline=True) == (set() if sound else {"P6"})


@pytest.mark.parametrize("cut", [["b", "c"], ["b"]])
def test_a_wait_does_not_expire_with_a_neighbour_at_hand(story: Story, cut: list[str]) -> None:
    since, warning = story.now, story.write("a", WARNING)
    for node in NODES:
        story.deliver(node, warning)
    story.now += 2
    for node in cut:
        story.note(node, "silence", sender="a", since=since)
    story.call("a", "wait", {"replicated": False}, name=warning["name"])
    story.finish()
    assert story.broken(deadline=True) == (set() if "c" in cut else {"wait"})


@pytest.mark.parametrize("is_wiped", [True, False])
@pytest.mark.parametrize("is_read", [True, False])
def test_a_wait_for_a_named_node_expires_only_if_its_new_disk_cannot_get_the_record(
    story: Story, is_wiped: bool, is_read: bool
) -> None:
    record = story.write("a", ALL)
    story.deliver("a", record, to="cursor")
    if is_read:
        story.acknowledge("a")
    if is_wiped:
        story.wipe("b")
    story.call("a", "wait", {"replicated": False}, name=record["name"], peer="b")
    assert story.broken() == (set() if is_wiped and is_read else {"P2"})


@pytest.mark.parametrize("found", ["gap", "record", "nothing"])
def test_such_a_wait_takes_a_gap_on_that_disk(story: Story, found: str) -> None:
    record = story.write("a", ALL)
    story.deliver("a", record, to="cursor")
    story.acknowledge("a")
    story.wipe("b")
    story.call("a", "wait", {"replicated": False}, name=record["name"], peer="b")
    held, gaps = [record["name"]] * (found == "record"), [record["id"]] * (found != "nothing")
    story.note("b", "inspection", held=held, gaps=gaps)
    assert story.broken() == (set() if found == "gap" else {"P2"})


@pytest.mark.parametrize("kind", [POSE, WARNING])
def test_only_a_latest_record_is_on_time_through_its_successor(story: Story, kind: str) -> None:
    first, second = story.write("a", kind), story.write("a", kind)
    story.deliver("b", first, second)
    story.gap("c", first, to="urgent")
    story.deliver("c", second)
    story.now += 1
    story.finish()
    assert story.broken(deadline=True) == (set() if kind == POSE else {"P6"})


@pytest.mark.parametrize(
    ("node", "request_", "outcome", "fields", "sound"),
    [
        ("b", "claim", "Refused", {"holder": "a"}, True),
        ("a", "claim", "Granted", {"fence": 5}, True),
        ("b", "release", "NotHolder", {}, True),
        ("b", "claim", "Granted", {"fence": 6}, False),
        ("a", "claim", "Granted", {"fence": 6}, False),
        ("b", "claim", "Refused", {"holder": "c"}, False),
        ("b", "claim", "AlreadyCompleted", {"by": "a"}, False),
        ("a", "release", "NotHolder", {}, False),
        ("b", "release", "Done", {}, False),
    ],
)
def test_answers_while_a_task_is_held(
    story: Story, node: str, request_: str, outcome: str, fields: dict[str, object], sound: bool
) -> None:
    story.task("a", "claim", "Granted", fence=5)
    story.task(node, request_, outcome, **fields)
    assert story.broken() == (set() if sound else {"P7"})


@pytest.mark.parametrize("node", ["a", "b"])
@pytest.mark.parametrize("fence", [4, 5, 6])
@pytest.mark.parametrize("ending", ["release", "complete"])
def test_only_a_released_task_is_granted_again_with_a_higher_fence(
    story: Story, node: str, fence: int, ending: str
) -> None:
    story.task("a", "claim", "Granted", fence=5)
    story.task("a", ending, "Done")
    story.task(node, "claim", "Granted", fence=fence)
    assert story.broken() == (set() if fence > 5 and ending == "release" else {"P7"})


@pytest.mark.parametrize(("tasks", "sound"), [({"task": 5}, True), ({}, False)])
def test_a_node_is_told_its_own_tasks(story: Story, tasks: dict[str, int], sound: bool) -> None:
    story.task("a", "claim", "Granted", fence=5)
    story.call("a", "mine", {"tasks": tasks})
    assert story.broken() == (set() if sound else {"P7"})


def test_retirement_frees_a_task(story: Story) -> None:
    story.task("a", "claim", "Granted", fence=5)
    story.call("b", "retire", {}, dead="a")
    story.task("b", "claim", "Granted", fence=6)
    assert story.broken() == set()
    story.task("c", "claim", "Refused", holder="a")
    assert story.broken() == {"P7"}


@pytest.mark.parametrize("silent", ["b", "bc"])
def test_a_grant_needs_a_majority(story: Story, silent: str) -> None:
    story.task("a", "claim", "Granted", fence=1)
    story.now += 1
    for sender in silent:
        story.note("a", "silence", sender=sender, since=0.0)
    assert story.broken() == ({"P7"} if silent == "bc" else set())


@pytest.mark.parametrize("recovered", [True, False])
def test_a_run_that_loses_too_many_disks_at_once_is_void(story: Story, recovered: bool) -> None:
    story.wipe("a")
    story.wipe("b")
    if recovered:
        story.finish()
    story.wipe("c")
    assert story.broken() == (set() if recovered else {"assumption"})


def test_records_are_those_that_were_written(story: Story) -> None:
    record = story.write("a", ALL)
    story.deliver("b", record | {"name": "garbled"})
    story.deliver("c", record | {"id": [ALL, "a", 9, 9]})
    assert story.broken() == {"integrity", "identity"}


def test_a_local_record_stays_local(story: Story) -> None:
    story.deliver("b", story.write("a", NONE))
    assert story.broken() == {"none"}


def test_a_refused_write_changes_nothing(story: Story) -> None:
    record = story.write("a", ALL, error="DiskFull")
    assert story.broken() == set()
    story.deliver("b", record)
    assert story.broken() == {"refusal"}


@pytest.mark.parametrize(
    ("size", "error", "broken"),
    [
        (601, "TooLarge", set()),
        (601, "", {"refusal"}),
        (601, "CatchingUp", {"refusal"}),
        (9, "OverRate", {"refusal"}),
    ],
)
def test_just_what_is_past_a_limit_is_refused(story: Story, size: int, error: str, broken: set[str]) -> None:
    story.write("a", POSE, size=size, error=error)
    assert story.broken() == broken


def test_crashes_overruns_and_hangs_are_violations(story: Story) -> None:
    story.finish()
    assert story.broken(ended=True) == set()
    story.note("a", "crash", why="a panic")
    story.note("a", "status", voting=False, catching_up=[], owed={}, disk_used=3, budget=2)
    assert story.broken(ended=True) == {"crash", "budget", "progress"}


def test_only_a_line_that_a_kill_cut_short_is_skipped(tmp_path: Path) -> None:
    path = tmp_path / "a.jsonl"
    path.write_text('{"what":"deli')
    Recorder(path, "a").note("start")
    assert [event["what"] for event in read(path)] == ["format", "start"]
    path.write_text("garbage\n" * 2)
    with pytest.raises(ValueError, match="not an event"):
        list(read(path))


@pytest.mark.parametrize(
    ("kind", "cause", "sound"),
    [
        (ALL, "wipe", True),
        (ALL, "age", False),
        (ALL, "restart", False),
        (WARNING, "age", True),
        (WARNING, "restart", False),
        (WARNING, "late restart", True),
        (WARNING, "reboot", True),
        (WARNING, "", False),
    ],
)
def test_a_wait_expires_only_for_a_cause(story: Story, kind: str, cause: str, sound: bool) -> None:
    record = story.write("a", kind)
    if cause == "wipe":
        story.wipe("a")
    elif cause in ("restart", "late restart", "reboot"):
        story.now += 1.8 if cause == "late restart" else 1.6
        story.inspect("a", record)
        story.note("a", "boot", clock="another" if cause == "reboot" else None)
    elif cause == "age":
        story.now += 2
    story.call("a", "wait", {"replicated": False}, name=record["name"])
    assert story.broken() == (set() if sound else {"P2"})


@pytest.mark.parametrize(("queued", "sound"), [(1.6, True), (0.4, False)])
def test_a_wait_expires_early_only_by_an_eighth_of_the_time_that_its_write_was_queued(
    story: Story, queued: float, sound: bool
) -> None:
    record = story.write("a", WARNING)
    story.events[-1]["t"] += queued
    story.now += 1.8
    story.call("a", "wait", {"replicated": False}, name=record["name"])
    assert story.broken() == (set() if sound else {"P2"})


@pytest.mark.parametrize("case", ["given up", "retired later", "another retired", "taken", "acknowledged"])
def test_retirement_expires_only_a_wait_for_what_was_given_up(story: Story, case: str) -> None:
    record = story.write("a", ALL)
    story.deliver("a", record)
    if case == "acknowledged":
        story.replicated(story.write("a", ALL))
    if case != "retired later":
        story.call("b", "retire", {}, dead="c" if case == "another retired" else "a")
    story.call("a", "wait", {"replicated": False}, name=record["name"])
    if case == "retired later":
        story.call("b", "retire", {}, dead="a")
    elif case == "taken":
        story.deliver("b", record)
    assert story.broken() == (set() if case == "given up" else {"P2"})


@pytest.mark.parametrize("kind", [ALL, LATEST])
@pytest.mark.parametrize("case", ["nobody has it", "its holder is wiped", "it is held"])
def test_a_retired_nodes_wait_expires_only_if_no_teammate_has_kept_the_record(
    story: Story, kind: str, case: str
) -> None:
    record = story.write("a", kind)
    if case != "nobody has it":
        story.deliver("b", record)
    story.call("b", "retire", {}, dead="a")
    if case == "its holder is wiped":
        story.wipe("b")
    story.call("a", "wait", {"replicated": False}, name=record["name"])
    assert ("P2" in story.broken()) == (case == "it is held")


@pytest.mark.parametrize("found", ["gap", "earlier gap", "nothing"])
def test_a_given_up_record_must_be_a_gap_on_a_teammates_disk(story: Story, found: str) -> None:
    earlier, record = story.write("a", ALL), story.write("a", ALL)
    story.call("b", "retire", {}, dead="a")
    story.call("a", "wait", {"replicated": False}, name=record["name"])
    gaps = {"earlier gap": [earlier["id"]], "nothing": []}.get(found, [record["id"]])
    story.note("b", "inspection", held=[], gaps=gaps)
    assert ("P2" in story.broken()) == (found != "gap")


@pytest.mark.parametrize("cause", ["given up", "skipped"])
@pytest.mark.parametrize(
    ("end", "held", "sound"),
    [
        ("record", "next", True),
        ("next", "", True),
        ("restarted", "", True),
        ("restarted", "last", True),
        ("unanswered", "", True),
        ("unanswered", "restarted", True),
        ("earlier", "", False),
        ("other origin", "", False),
        ("other type", "", False),
        ("next", "record", False),
        ("restarted", "record", False),
        ("restarted", "next", False),
        ("last", "restarted", False),
        ("unanswered", "next", False),
        ("never written", "", False),
    ],
)
def test_a_gap_may_end_in_a_later_boot_but_must_cover_the_record(
    story: Story, cause: str, end: str, held: str, sound: bool
) -> None:
    records = {"earlier": story.write("a", ALL)}
    story.boots["a"] = 9
    records |= {"record": story.write("a", ALL), "next": story.write("a", ALL)}
    story.note("a", "boot")
    if end != "never written":
        story.write("a", ALL, error="OutcomeUnknown")
    story.boots["a"] = 3
    records |= {"restarted": story.write("a", ALL), "last": story.write("a", ALL)}
    ends = {name: record["id"] for name, record in records.items()}
    ends |= {"other origin": [ALL, "c", 3, 99], "other type": [NONE, "a", 3, 99]}
    if cause == "given up":
        story.call("c", "retire", {}, dead="a")
    else:
        story.deliver("a", *records.values(), to="cursor")
        story.acknowledge("a")
        story.wipe("b")
    story.call("a", "wait", {"replicated": False}, name=records["record"]["name"], peer="b")
    gap = ends.get(end, [ALL, "a", 5, 99])
    story.note("b", "inspection", held=[records[held]["name"]] if held else [], gaps=[gap])
    assert ("P2" not in story.broken()) == sound


def _expire_wait(story: Story, cause: str, record: Event, *later: Event) -> None:
    if cause == "given up":
        story.call("c", "retire", {}, dead="a")
    else:
        story.deliver("a", record, *later, to="cursor")
        story.acknowledge("a")
        story.wipe("b")
    story.call("a", "wait", {"replicated": False}, name=record["name"], peer="b")


@pytest.mark.parametrize("cause", ["given up", "skipped"])
@pytest.mark.parametrize(
    ("restart", "shown", "sound"),
    [
        ("before the call", "never", True),
        ("before the call", "after the record", True),
        ("before the call", "before the record", False),
        ("reopening", "never", True),
        ("after the call", "never", False),
        ("none", "never", False),
    ],
)
def test_a_gap_in_a_boot_without_receipts_counts_only_if_that_may_follow_the_record(
    story: Story, cause: str, restart: str, shown: str, sound: bool
) -> None:
    if shown == "before the record":
        story.status("a", boot=5)
    story.write("a", ALL, error="OutcomeUnknown")
    story.boots["a"] = 9
    record = story.write("a", ALL)
    if restart == "before the call":
        story.note("a", "boot")
    elif restart == "reopening":
        story.note("a", "outage", fault="full disk", since=story.now)
    if shown == "after the record":
        story.status("a", boot=5)
    story.write("a", ALL, error="OutcomeUnknown")
    if restart == "after the call":
        story.note("a", "boot")
    story.boots["a"] = 3
    _expire_wait(story, cause, record, story.write("a", ALL))
    story.note("b", "inspection", held=[], gaps=[[ALL, "a", 5, 99]])
    assert ("P2" not in story.broken()) == sound


@pytest.mark.parametrize("cause", ["given up", "skipped"])
@pytest.mark.parametrize(
    ("end", "held", "sound"),
    [
        ("record", "between", True),
        ("later", "before", True),
        ("later", "after", True),
        ("later", "between", False),
    ],
)
def test_a_gap_beyond_a_held_record_without_a_receipt_does_not_cover_the_one_before(
    story: Story, cause: str, end: str, held: str, sound: bool
) -> None:
    records = {"before": story.write("a", ALL, error="OutcomeUnknown")}
    story.boots["a"] = 9
    records |= {"record": story.write("a", ALL), "between": story.write("a", ALL, error="OutcomeUnknown")}
    story.boots["a"] = 3
    records |= {"later": story.write("a", ALL), "after": story.write("a", ALL, error="OutcomeUnknown")}
    _expire_wait(story, cause, records["record"], records["later"])
    story.note("b", "inspection", held=[records[held]["name"]], gaps=[records[end]["id"]])
    assert ("P2" not in story.broken()) == sound


@pytest.mark.parametrize(
    ("kind", "answer"), [(LATEST, None), (WARNING, {}), (ALL, None), (ALL, {"error": "Unavailable"})]
)
def test_only_a_retirement_that_succeeds_expires_a_wait_and_only_for_bulk(
    story: Story, kind: str, answer: Event | None
) -> None:
    record = story.write("a", kind)
    story.call("b", "retire", answer, dead="a")
    story.call("a", "wait", {"replicated": False}, name=record["name"])
    assert "P2" in story.broken()


@pytest.mark.parametrize("case", ["gap", "no gap", "later gap", "latest", "retired later", "pending"])
def test_a_wait_fails_with_retired_only_after_a_gap(story: Story, case: str) -> None:
    first, second, third = (story.write("a", LATEST if case == "latest" else ALL) for _ in range(3))
    taken = {"no gap": [first, second, third], "later gap": [first, second]}.get(case, [])
    story.deliver("b", *taken)
    if case != "retired later":
        story.call("b", "retire", None if case == "pending" else {}, dead="a")
    story.call("a", "wait", {"error": "Retired"}, name=second["name"])
    if case == "retired later":
        story.call("b", "retire", {}, dead="a")
    assert story.broken() == (set() if case == "gap" else {"refusal"})


@pytest.mark.parametrize(("what", "sound"), [("mine", True), ("read", False)])
def test_a_retired_node_still_answers_reads(story: Story, what: str, sound: bool) -> None:
    story.call("b", "retire", {}, dead="a")
    story.call("a", what, {"error": "Retired"}, kind=LATEST, key="key", floors=False, each_origin=True)
    assert story.broken() == (set() if sound else {"refusal"})


@pytest.mark.parametrize("in_step", [True, False])
@pytest.mark.parametrize(("silent", "after"), [("b", -1), ("bc", -1), ("bc", 0.005)])
def test_a_node_that_wakes_alone_says_so(story: Story, silent: str, after: float, in_step: bool) -> None:
    booted = story.note("a", "boot")["t"]
    story.read("a", in_step=in_step)
    story.now += 1
    for sender in silent:
        story.note("a", "silence", sender=sender, since=booted + after)
    assert story.broken() == ({"alone"} if in_step and silent == "bc" and after < 0 else set())


@pytest.mark.parametrize("cause", ["", "disk", "forgery"])
def test_a_node_catches_up_only_for_a_cause(story: Story, cause: str) -> None:
    if cause:
        story.note("a", cause, action="wipe")
    story.call("a", "read", {"error": "CatchingUp"}, kind=LATEST, key="key", floors=False, each_origin=True)
    assert story.broken() == (set() if cause else {"refusal"})


@pytest.mark.parametrize(
    "case", ["cut off", "given up again", "answered", "no restart", "listed", "repeated"]
)
def test_held_is_catching_up_only_until_a_cut_off_claim_is_settled(story: Story, case: str) -> None:
    answer = {"outcome": "GivenUp"} if case == "answered" else {"error": "OutcomeUnknown"}
    story.call("a", "task", answer, request="claim", task="task", within=1)
    if case != "no restart":
        story.note("a", "boot")
    if case == "listed":
        story.call("a", "mine", {"tasks": {}})
    elif case in ("repeated", "given up again"):
        outcome = {"outcome": "Granted", "fence": 1} if case == "repeated" else {"outcome": "GivenUp"}
        story.call("a", "task", outcome, request="claim", task="task", within=1)
    story.call("a", "held", {"error": "CatchingUp"})
    assert ("refusal" in story.broken()) == (case not in ("cut off", "given up again"))


def test_a_node_that_knows_of_its_retirement_says_nothing_else(story: Story) -> None:
    story.call("b", "retire", {}, dead="a")
    story.call("a", "mine", {"error": "Retired"})
    assert story.broken() == set()
    story.task("a", "release", "NotHolder")
    assert story.broken() == {"P7"}


@pytest.mark.parametrize("highest", [True, False])
def test_the_highest_version_wins(story: Story, highest: bool) -> None:
    values = [story.write("a", LATEST), story.write("b", LATEST)]
    story.finish(*values)
    for node in NODES:
        story.deliver(node, *values)
        story.deliver(node, *values, to="cursor")
        story.note(node, "picture", kind=LATEST, values=values, winners=[values[highest]])
    assert story.broken(ended=True) == (set() if highest else {"P4"})


@pytest.mark.parametrize(
    ("pruners", "wait", "sound"), [("ac", 0, True), ("a", 0, False), ("a", 31, False), ("", 31, False)]
)
def test_a_wiped_node_skips_only_what_was_pruned(story: Story, pruners: str, wait: int, sound: bool) -> None:
    first, second = story.write("a", ALL), story.write("a", ALL)
    for node in pruners:
        story.deliver(node, first, to="cursor")
        story.acknowledge(node)
    story.wipe("b")
    story.acknowledge("b")
    story.now += wait
    story.gap("b", first)
    story.deliver("b", second)
    assert story.broken() == (set() if sound else {"P3"})


@pytest.mark.parametrize("taken", [True, False])
def test_a_retired_nodes_record_is_a_gap_to_all_or_none(story: Story, taken: bool) -> None:
    first, second = story.write("a", ALL), story.write("a", ALL)
    story.wipe("b")
    story.now += 20
    story.call("b", "retire", {}, dead="a")
    story.deliver("b", *[first] * taken)
    story.gap("c", first)
    story.deliver("c", second)
    assert story.broken() == ({"P3"} if taken else set())


@pytest.mark.parametrize(
    ("wiped", "sound"),
    [("never", False), ("before", False), ("another", False), ("joined", False), ("after", True)],
)
def test_only_a_disk_lost_after_the_retirement_may_get_a_given_up_record(
    story: Story, wiped: str, sound: bool
) -> None:
    first, second = story.write("a", ALL), story.write("a", ALL)
    if wiped == "before":
        story.wipe("b")
    story.now += 20
    story.call("b", "retire", {}, dead="a")
    story.gap("c", first)
    story.deliver("c", second)
    story.call("a", "wait", {"replicated": False}, name=first["name"])
    if wiped in ("after", "another"):
        story.wipe("b" if wiped == "after" else "c")
    elif wiped == "joined":
        story.wipe("b", "join")
    story.now += 20
    story.deliver("b", first, to="cursor")
    assert story.broken() == (set() if sound else {"P2", "P3"})


@pytest.mark.parametrize("is_later", [True, False])
def test_a_gap_that_ends_in_a_later_boot_covers_the_record_of_a_wait(story: Story, is_later: bool) -> None:
    earlier = story.write("a", ALL)
    story.boots["a"] += 1
    record = story.write("a", ALL)
    story.boots["a"] += 1
    later = story.write("a", ALL)
    story.deliver("a", earlier, record, to="cursor")
    story.acknowledge("a")
    story.wipe("b")
    story.call("a", "wait", {"replicated": False}, name=record["name"], peer="b")
    story.note("b", "inspection", held=[], gaps=[(later if is_later else earlier)["id"]])
    assert story.broken() == (set() if is_later else {"P2"})
