"""The checks of what changes under a running team: disks, subscribers, deleted keys, tasks and members."""

import itertools

import pytest

from ..team import FLOOD, NOTE
from .story import ALL, LATEST, NODES, Story


@pytest.mark.parametrize("order", ["12", "23", "123", "012", "13", "3", "32"])
def test_a_subscription_from_now_has_all_that_follows_and_nothing_before(story: Story, order: str) -> None:
    records = [story.write("a", ALL) for _ in range(2)]
    story.deliver("b", records[0])
    story.note("b", "subscribe", subscriber="now", count=0, asked=story.now + 0.005)
    records += [story.write("a", ALL) for _ in range(2)]
    story.deliver("b", *(records[int(index)] for index in order), to="now")
    assert story.broken() == (set() if order in ("12", "23", "123") else {"P3"})


@pytest.mark.parametrize("overlap", [True, False])
def test_only_calls_that_overlap_may_change_places(story: Story, overlap: bool) -> None:
    story.note("a", "write", call="first", records=[["one", ALL, "", 20]])
    answer = story.note("a", "answer", call="first", receipts=[[[ALL, "a", 1, 9], 0]])
    story.call("a", "write", {"receipts": [[[ALL, "a", 1, 5], 0]]}, records=[["two", ALL, "", 20]])
    answer["t"] += overlap
    assert story.broken() == (set() if overlap else {"P3"})


@pytest.mark.parametrize(
    ("first", "second", "between", "sound"),
    [
        ("", "wipe", "", False),
        ("", "silent-restore", "", False),
        ("", "silent-restore", "clock", True),
        ("wipe", "copied-restore", "connected", False),
        ("wipe", "copied-restore", "", True),
        ("wipe", "silent-restore", "connected", True),
    ],
)
def test_a_later_write_wins_within_the_conditions(
    story: Story, first: str, second: str, between: str, sound: bool
) -> None:
    story.connect()
    story.note("a", "back-up")
    story.deliver("b", story.write("a", LATEST, version=500))
    if first:
        story.wipe("c", first)
    if between == "connected":
        story.connect()
    elif between:
        story.note("a", between)
    story.wipe("a", second)
    story.note("a", "start", team=NODES, floors_from=0.0)
    story.deliver("c", story.write("a", LATEST, version=400))
    assert story.broken() == (set() if sound else {"P4"})


@pytest.mark.parametrize("raised", [550, 700])
def test_a_value_that_is_raised_does_not_beat_a_reply_to_it(story: Story, raised: int) -> None:
    value = story.write("a", LATEST, version=500)
    story.deliver("b", value)
    story.deliver("c", story.write("b", LATEST, version=600), value | {"version": raised})
    assert story.broken() == (set() if raised < 600 else {"P4"})


def test_a_subscriber_that_lost_its_floors_does_not_regress(story: Story) -> None:
    old, new = story.write("a", LATEST), story.write("a", LATEST)
    story.deliver("b", new)
    story.note("b", "start", team=NODES, floors_from=0.0)
    story.deliver("b", old)
    assert story.broken() == {"P4"}


@pytest.mark.parametrize(
    ("fault", "in_step", "holders", "sound"),
    [
        ("wipe", False, "c", False),
        ("wipe", False, "", True),
        ("silent-restore", False, "c", True),
        ("silent-restore", True, "c", False),
    ],
)
def test_catching_up_lasts_until_the_node_has_what_its_teammates_had(
    story: Story, fault: str, in_step: bool, holders: str, sound: bool
) -> None:
    story.note("b", "back-up")
    value = story.write("a", LATEST)
    for node in holders:
        story.deliver(node, value)
    story.wipe("b", fault)
    story.read("b", in_step=in_step)
    assert story.broken() == (set() if sound else {"catching up"})


@pytest.mark.parametrize("deleted", [True, False])
@pytest.mark.parametrize("shown", [True, False])
def test_a_value_leaves_reads_just_when_it_is_deleted(story: Story, deleted: bool, shown: bool) -> None:
    value = story.write("a", NOTE, version=500)
    story.deliver("b", value)
    if deleted:
        story.call("b", "delete", {"id": [NOTE, "b", 1, 1], "version": 600}, key="key")
    story.read("b", *[value] * shown, kind=NOTE)
    assert story.broken() == (set() if deleted != shown else {"deletion" if deleted else "P4"})


@pytest.mark.parametrize("case", ["sound", "not told", "comes back", "nobody deleted"])
def test_a_deletion_reaches_subscribers_and_lasts(story: Story, case: str) -> None:
    value = story.write("a", NOTE, version=500)
    deletion = {"id": [NOTE, "c" if case == "nobody deleted" else "b", 1, 1], "version": 600}
    story.deliver("c", value)
    story.call("b", "delete", deletion, key="key")
    if case != "not told":
        story.note("c", "deletion", subscriber="bulk", key="key", **deletion)
    story.finish(*[value] * (case == "comes back"))
    assert ("deletion" in story.broken(ended=True)) == (case != "sound")


@pytest.mark.parametrize("lacking", ["b", "c"])
def test_only_a_client_that_has_seen_a_lost_deletion_skips_the_value_below_it(
    story: Story, lacking: str
) -> None:
    value = story.write("a", NOTE, version=500)
    story.call("b", "delete", {"id": [NOTE, "b", 1, 1], "version": 600}, key="key")
    story.wipe("b")
    for node in set(NODES) - {lacking}:
        story.deliver(node, value)
        story.deliver(node, value, to="cursor")
    story.finish(value)
    assert ("P4" in story.broken(ended=True)) == (lacking == "c")


@pytest.mark.parametrize("case", ["sound", "kept elsewhere", "floor forgotten"])
def test_a_deletion_excuses_nothing_unless_it_is_lost_and_its_floor_is_not(story: Story, case: str) -> None:
    value, deletion = story.write("a", NOTE, version=500), {"id": [NOTE, "b", 1, 1], "version": 600}
    story.call("b", "delete", deletion, key="key")
    if case == "kept elsewhere":
        story.note("c", "deletion", subscriber="bulk", key="key", **deletion)
    story.wipe("b")
    story.note("b", "start", team=NODES, floors_from=0.0 if case == "floor forgotten" else story.now)
    for node in "ac":
        story.deliver(node, value)
        story.deliver(node, value, to="cursor")
    story.finish(value)
    assert ("P4" in story.broken(ended=True)) == (case != "sound")


@pytest.mark.parametrize(
    ("voting", "owed", "broken"), [(False, {}, False), (True, {}, True), (False, {"d": 0}, True)]
)
def test_a_remade_node_is_catching_up_on_a_newcomer_only_until_it_votes_or_shows_it(
    story: Story, voting: bool, owed: dict[str, int], broken: bool
) -> None:
    story.call("a", "add", {}, newcomer="d")
    story.status("a", owed={"d": 0})
    story.wipe("a", "remade")
    record = story.write("a", ALL)
    story.status("a", voting=voting, owed=owed)
    story.call("a", "wait", {"error": "CatchingUp"}, name=record["name"], peer="d")
    assert ("refusal" in story.broken()) == broken


@pytest.mark.parametrize("case", ["forgotten", "not in the token", "not remade", "voting", "shown"])
def test_an_acknowledgement_is_refused_only_if_its_token_names_a_forgotten_newcomer(
    story: Story, case: str
) -> None:
    story.call("a", "add", {}, newcomer="d")
    story.wipe("a", "wipe" if case == "not remade" else "remade")
    story.status("a", voting=case == "voting", owed={"d": 0} if case == "shown" else {})
    origins = NODES if case == "not in the token" else [*NODES, "d"]
    story.call("a", "acknowledge", {"error": "CatchingUp"}, subscriber="cursor", origins=origins)
    assert ("refusal" in story.broken()) == (case != "forgotten")


def test_only_recipients_get_an_addressed_record(story: Story) -> None:
    record = story.write("a", "all.addressed.key")
    story.deliver("a", record)
    assert story.broken() == set()
    story.deliver("b", record)
    assert story.broken() == {"recipients"}


@pytest.mark.parametrize("holder", ["b", "c"])
def test_a_wait_for_a_named_node_ends_with_the_record_on_its_disk(story: Story, holder: str) -> None:
    record = story.write("a", ALL)
    story.call("a", "wait", {"replicated": True}, name=record["name"], peer="b")
    for node in "bc":
        story.inspect(node, *[record] * (node == holder))
    assert story.broken() == (set() if holder == "b" else {"P2"})


@pytest.mark.parametrize("missing", ["", "status", "claims", "all.mission-critical", ALL])
def test_a_flood_is_refused_in_the_open_and_stops_nothing_else(story: Story, missing: str) -> None:
    for _ in range(8):
        story.write("a", FLOOD, error="OverRate")
        story.status("a", problems=[f"Writes of {FLOOD} are refused."] * (missing != "status"))
        if missing != "claims":
            story.task("b", "claim", "Granted", fence=1)
        for kind in {"all.mission-critical", ALL} - {missing}:
            story.deliver("c", story.write("b", kind))
        story.now += 0.5
    story.finish()
    assert story.broken(deadline=True) == ({"overload"} if missing else set())


@pytest.mark.parametrize(
    ("node", "request_", "outcome", "fields", "sound"),
    [
        ("b", "claim", "Granted", {"fence": 6}, True),
        ("a", "claim", "Granted", {"fence": 6}, True),
        ("a", "release", "NotHolder", {}, True),
        ("a", "claim", "Granted", {"fence": 5}, False),
        ("b", "claim", "Granted", {"fence": 5}, False),
        ("b", "claim", "Refused", {"holder": "a"}, False),
        ("a", "release", "Done", {}, False),
    ],
)
def test_answers_after_a_task_is_taken_away(
    story: Story, node: str, request_: str, outcome: str, fields: dict[str, object], sound: bool
) -> None:
    story.task("a", "claim", "Granted", fence=5)
    story.revoke("c", None, "Revoked", node="a", fence=5)
    story.task(node, request_, outcome, **fields)
    assert story.broken() == (set() if sound else {"P7"})


@pytest.mark.parametrize(
    ("limit", "outcome", "fields", "sound"),
    [
        (5, "Revoked", {"node": "a", "fence": 5}, True),
        (4, "Refused", {"holder": "a"}, True),
        (4, "Revoked", {"node": "a", "fence": 5}, False),
        (6, "Refused", {"holder": "a"}, True),
        (6, "Revoked", {"node": "a", "fence": 5}, False),
        (6, "Done", {}, False),
        (5, "Revoked", {"node": "b", "fence": 5}, False),
        (None, "Done", {}, False),
        (None, "Refused", {"holder": "a"}, False),
    ],
)
def test_a_task_is_taken_away_on_the_callers_terms(
    story: Story, limit: int | None, outcome: str, fields: dict[str, object], sound: bool
) -> None:
    story.task("a", "claim", "Granted", fence=5)
    story.revoke("c", limit, outcome, **fields)  # type: ignore[arg-type]
    assert story.broken() == (set() if sound else {"P7"})


@pytest.mark.parametrize("reopen", [True, False])
def test_only_reopening_frees_a_completed_task(story: Story, reopen: bool) -> None:
    story.task("a", "claim", "Granted", fence=5)
    story.task("a", "complete", "Done")
    story.revoke("c", 5, "Revoked", reopen, node="a", fence=5)
    story.task("b", "claim", "Granted", fence=6)
    assert story.broken() == (set() if reopen else {"P7"})


@pytest.mark.parametrize("added", [True, False])
def test_a_team_that_has_grown_needs_a_larger_majority(story: Story, added: bool) -> None:
    if added:
        story.call("a", "add", {}, newcomer="d")
    story.task("a", "claim", "Granted", fence=1)
    story.now += 1
    for sender, listener in itertools.product("cd", "ab"):
        story.note(listener, "silence", sender=sender, since=0.0)
    assert story.broken() == ({"P7"} if added else set())


@pytest.mark.parametrize("cause", ["", "boot", "add"])
def test_a_node_does_not_restart_by_itself(story: Story, cause: str) -> None:
    story.status("a", boot=1)
    if cause == "add":
        story.call("b", "add", {}, newcomer="d")
    elif cause:
        story.note("a", cause)
    story.status("a", boot=2)
    assert story.broken() == (set() if cause else {"crash"})


@pytest.mark.parametrize(("wait", "broken"), [(0.3, set()), (0.6, {"overload"})])
def test_a_burst_is_refused_within_the_deadline(story: Story, wait: float, broken: set[str]) -> None:
    story.write("a", FLOOD, error="OverRate")
    story.events[-1]["t"] += wait
    story.now += 1
    story.finish()
    assert story.broken(deadline=True) == broken


@pytest.mark.parametrize(
    ("version", "is_stepped", "broken"), [(60, False, set()), (40, False, {"P4"}), (40, True, set())]
)
def test_the_later_of_two_unseen_writes_wins_while_clocks_are_right(
    story: Story, version: int, is_stepped: bool, broken: set[str]
) -> None:
    story.write("a", LATEST, version=50)
    story.now += 2
    if is_stepped:
        story.note("b", "clock")
    story.write("b", LATEST, version=version)
    assert story.broken() == broken


@pytest.mark.parametrize(("action", "broken"), [("join", {"P4"}), ("wipe", set())])
def test_a_newcomers_start_is_no_excuse_for_a_later_write_that_loses(
    story: Story, action: str, broken: set[str]
) -> None:
    story.note("c", "disk", action=action)
    story.write("a", LATEST, version=50)
    story.now += 2
    story.write("b", LATEST, version=40)
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("is_restored", "order", "broken"), [(True, "01", set()), (True, "10", {"P3"}), (False, "01", {"P3"})]
)
def test_a_cursor_goes_back_into_a_gap_only_with_its_disk(
    story: Story, is_restored: bool, order: str, broken: set[str]
) -> None:
    records = [story.write("a", ALL) for _ in range(3)]
    for node in "ac":
        story.deliver(node, *records, to="cursor")
        story.acknowledge(node)
    story.wipe("b", "set-aside")
    story.gap("b", records[1], to="cursor")
    story.deliver("b", records[2], to="cursor")
    story.acknowledge("b")
    if is_restored:
        story.note("b", "back-up")["t"] = 101.0
        story.wipe("b", "moved-restore")
    story.note("b", "subscribe", subscriber="cursor", count=None)
    story.deliver("b", *(records[int(index)] for index in order), to="cursor")
    assert story.broken() == broken
