"""Deleted prefixes, backups of running nodes, and revisions."""

import pytest

from ..record import Event
from ..team import NOTE
from .story import ALL, LATEST, NODES, Story


def delete(story: Story, node: str, prefix: str, version: int = 600) -> Event:
    receipt = {"id": [NOTE, node, 1, 1], "version": version}
    story.call(node, "delete", receipt, key=prefix, is_prefix=True)
    return receipt | {"key": prefix, "is_prefix": True}


@pytest.mark.parametrize(("prefix", "is_deleted"), [("", True), ("ke", True), ("kez", False)])
@pytest.mark.parametrize("is_shown", [True, False])
def test_a_prefix_takes_just_its_keys(story: Story, prefix: str, is_deleted: bool, is_shown: bool) -> None:
    value = story.write("a", NOTE, version=500)
    story.deliver("b", value)
    delete(story, "b", prefix)
    story.read("b", *[value] * is_shown, kind=NOTE)
    assert story.broken() == (set() if is_deleted != is_shown else {"deletion" if is_deleted else "P4"})


@pytest.mark.parametrize("case", ["sound", "not told", "told of a key", "comes back", "straggler"])
def test_a_deleted_prefix_reaches_subscribers_and_lasts(story: Story, case: str) -> None:
    value = story.write("a", NOTE, version=500)
    story.deliver("c", *[value] * (case != "straggler"))
    deletion = delete(story, "b", "key") | {"is_prefix": case != "told of a key"}
    if case != "not told":
        story.note("c", "deletion", subscriber="bulk", **deletion)
    story.deliver("c", *[value] * (case == "straggler"))
    story.finish(*[value] * (case == "comes back"))
    assert ("deletion" in story.broken(ended=True)) == (case != "sound")


@pytest.mark.parametrize("version", [400, 600, 800])
def test_a_deletion_lies_between_its_nodes_values(story: Story, version: int) -> None:
    story.deliver("b", story.write("a", NOTE, version=500))
    delete(story, "b", "k", version)
    story.write("b", NOTE, version=700)
    assert story.broken() == (set() if version == 600 else {"deletion"})


@pytest.mark.parametrize("version", [650, 800])
def test_a_prefix_that_may_have_risen_excuses_no_later_loss(story: Story, version: int) -> None:
    story.wipe("b")
    delete(story, "b", "")
    story.connect(2)
    story.write("b", NOTE, version=700)
    story.write("a", NOTE, version=version)
    story.inspect("a")
    assert story.broken() == (set() if version < 700 else {"P1"})


@pytest.mark.parametrize("case", ["sound", "no gap", "has the key"])
def test_a_backup_names_what_was_pruned_and_has_no_key(story: Story, case: str) -> None:
    record = story.write("a", ALL)
    story.deliver("a", record, to="cursor")
    story.acknowledge("a")
    gaps = [record["id"]] * (case != "no gap")
    story.note("a", "snapshot", since=story.now, held=[], gaps=gaps, has_key=case == "has the key")
    assert story.broken() == (set() if case == "sound" else {"backup"})


def test_later_faults_do_not_excuse_an_old_value_in_a_backup(story: Story) -> None:
    old, _ = story.write("a", LATEST), story.write("a", LATEST)
    story.note("a", "snapshot", since=story.now + 0.001, held=[old["name"]])
    story.wipe("a")
    story.wipe("a")
    assert story.broken() == {"backup"}


@pytest.mark.parametrize("missing", ["own", "teammate's", "later"])
def test_a_backup_has_what_was_saved_before_the_call(story: Story, missing: str) -> None:
    records = {"own": story.write("a", ALL), "teammate's": story.write("b", ALL)}
    story.deliver("a", records["teammate's"])
    since = story.now + 0.001
    records["later"] = story.write("a", ALL)
    del records[missing]
    story.note("a", "snapshot", since=since, held=[each["name"] for each in records.values()])
    assert story.broken() == (set() if missing == "later" else {"backup"})


@pytest.mark.parametrize(
    ("rival", "is_sound"), [({"error": "Invalid"}, True), ({"revision": 1}, False), ({"revision": 2}, False)]
)
def test_only_one_edit_of_a_revision_is_chosen(story: Story, rival: Event, is_sound: bool) -> None:
    story.call("a", "revise", {"revision": 1}, follows=0, kind="x")
    story.call("b", "revise", rival, follows=0, kind="y")
    assert story.broken() == (set() if is_sound else {"revision"})


def test_an_edit_without_a_rival_is_not_refused(story: Story) -> None:
    story.call("a", "revise", {"error": "Invalid"}, follows=0, kind="x")
    assert story.broken() == {"revision"}


@pytest.mark.parametrize(
    ("errors", "revision", "is_sound"),
    [
        (["Invalid", "OutcomeUnknown"], 2, True),
        (["Invalid", "Invalid"], 1, False),
        (["OutcomeUnknown", "OutcomeUnknown"], 0, False),
    ],
)
def test_rivals_do_not_all_fail(story: Story, errors: list[str], revision: int, is_sound: bool) -> None:
    story.call("c", "revise", {"error": "OutcomeUnknown"}, follows=0, kind="x")
    for node, kind in zip("ab", "yz", strict=True):
        story.note(node, "revise", call=kind, follows=1, kind=kind)
    for node, kind, error in zip("ab", "yz", errors, strict=True):
        story.note(node, "answer", call=kind, error=error)
    for node in NODES:
        story.status(node, revision=revision, added=list("xz"[:revision]))
    assert ("revision" in story.broken(ended=True)) != is_sound


@pytest.mark.parametrize("case", ["sound", "another edit", "goes back", "left behind"])
def test_every_node_ends_on_the_chosen_edit(story: Story, case: str) -> None:
    story.call("a", "revise", {"revision": 1}, follows=0, kind="x")
    story.call("b", "revise", {"error": "OutcomeUnknown"}, follows=0, kind="y")
    steps = {"another edit": ["y"], "goes back": ["x", "", "x"], "left behind": [""]}
    for node in NODES:
        for added in steps.get(case if node == "c" else "", ["x"]):
            story.status(node, revision=len(added), added=list(added))
    assert ("revision" in story.broken(ended=True)) == (case != "sound")
