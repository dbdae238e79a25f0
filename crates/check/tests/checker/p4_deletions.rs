use rille_check::{Digest, NodeChange, Observation, Phase, Promise, Record, RecordId, Setup};
use rille_types::{BootId, NodeSet, Time};

use crate::story::*;

/// A writes a value, which B gets and deletes.
fn deleted(mut story: Story) -> (Story, Record, Record) {
    let value = story.write(A, TILE);
    story.deliver(&value, &[B]);
    let deletion = story.at(1.0).begin(B, TILE, "key", Digest::DELETION, Phase::Run);
    story.save(&deletion);
    (story, value, deletion)
}

#[test]
fn a_deleted_value_is_not_in_step_for_long_beside_a_neighbour_with_the_deletion() {
    for (at, in_step, links, violations) in
        [(30.0, true, (B, C), 1), (30.0, false, (B, C), 0), (10.0, true, (B, C), 0), (30.0, true, (A, B), 0)]
    {
        let mut story = Story::unsettled();
        let value = story.write(A, TILE);
        story.deliver(&value, &[A, B, C]);
        let deletion = story.at(1.0).begin(B, TILE, "key", Digest::DELETION, Phase::Run);
        story.save(&deletion);
        story.link(&[links]);
        let (called, key, records) = (story.at(at).now, value.key.clone(), vec![value]);
        story.observe(Observation::Read {
            node: C,
            conflict: None,
            called,
            kind: TILE,
            key,
            each_origin: true,
            records,
            in_step,
        });
        assert_eq!(story.checker.violation_count(), violations);
    }
}

#[test]
fn a_deletion_is_owed_in_place_of_the_values_that_it_covers() {
    for told in [&[A, B, C][..], &[A, B]] {
        let (mut story, _, deletion) = deleted(Story::new());
        story.deliver(&deletion, told);
        story.at(2.0).read(B, TILE, true, &[&deletion]);
        if told.contains(&C) {
            story.keeps_all();
        } else {
            story.breaks(Promise::P4, "did not end with");
        }
    }
}

#[test]
fn objects_to_a_deleted_value_that_is_read_again() {
    let (mut story, value, deletion) = deleted(Story::unsettled());
    story.at(2.0).read(B, TILE, true, &[&value, &deletion]);
    story.breaks(Promise::P4, "read an older value");
}

#[test]
fn objects_to_a_deleted_value_that_is_held_in_the_end() {
    let (mut story, value, deletion) = deleted(Story::new());
    story.deliver(&deletion, &[A, B, C]);
    story.observe(Observation::Holds { node: C, conflicts: Vec::new(), records: vec![value, deletion] });
    story.breaks(Promise::P4, "holds the deleted version");
}

#[test]
fn only_a_cursor_may_repeat_a_deletion_and_the_value_that_undid_it_must_follow() {
    for (cursor, is_followed) in [(C, true), (C, false), (A, true)] {
        let (mut story, _, deletion) =
            deleted(Story::with(Setup { named_cursors: NodeSet::of(cursor), ..setup() }));
        story.deliver(&deletion, &[A, B, C]);
        let later = story.at(2.0).write(B, TILE);
        story.deliver(&later, &[A, B, C]);
        story.at(3.0).observe(Observation::FloorsLost(C));
        story.at(4.0).deliver(&deletion, &[C]);
        if is_followed {
            story.deliver(&later, &[C]);
        }
        match (cursor == C, is_followed) {
            (true, true) => story.keeps_all(),
            (true, false) => drop(story.breaks(Promise::P4, "did not end with")),
            (false, _) => drop(story.breaks(Promise::P4, "after it had seen a newer value")),
        }
    }
}

#[test]
fn a_deletion_may_come_once_after_the_value_that_undid_it_if_that_value_follows_again() {
    for is_followed in [true, false] {
        let (mut story, _, deletion) = deleted(Story::new());
        story.deliver(&deletion, &[A, B]);
        let later = story.at(2.0).write(B, TILE);
        story.deliver(&later, &[A, B, C]);
        story.at(3.0).deliver(&deletion, &[C]);
        if is_followed {
            story.deliver(&later, &[C]);
            story.keeps_all();
        } else {
            story.breaks(Promise::P4, "did not end with");
        }
    }
}

#[test]
fn a_copy_of_a_deletion_covers_a_value_unless_it_was_lost_with_every_disk_that_had_it() {
    // The time of B's backup, who saw the copy at 20 s, whether B is cut off, and whether the copy's loss is excused.
    let cases = [
        (10, &[B][..], true, true),
        (10, &[B, C], true, false),
        (30, &[B], true, false),
        (10, &[B], false, false),
    ];
    for (backup, seen_by, is_cut_off, is_lost) in cases {
        let mut story = Story::new();
        let value = story.write_version(A, 900);
        story.deliver(&value, &[A, C]);
        if is_cut_off {
            story.link(&[(A, C)]);
        }
        story.at(1.0).wipe(B);
        let deletion = story.at(2.0).begin(B, TILE, "key", Digest::DELETION, Phase::Run);
        let deletion = Record { version: 5, ..deletion };
        story.save(&deletion);
        let id = RecordId { boot: BootId::from_u64(901), ..deletion.id };
        story.at(20.0).deliver(&Record { id, version: 901, ..deletion }, seen_by);
        story.at(40.0).restart(B, Some(NodeChange::Restore(Time(backup * 1_000_000))));
        story.at(50.0).observe(Observation::Holds { node: A, conflicts: Vec::new(), records: vec![value] });
        let violations = story.finish().violations;
        let objects = violations.iter().any(|violation| violation.evidence.contains("holds the deleted"));
        assert_eq!(objects, !is_lost, "{backup} {seen_by:?}: {violations:?}");
    }
}

#[test]
fn a_deletion_does_not_cover_a_value_of_its_own_version() {
    for is_kept in [true, false] {
        let mut story = Story::new();
        let deletion = story.begin(B, TILE, "key", Digest::DELETION, Phase::Run);
        story.save(&deletion);
        let value = story.write_version(A, deletion.version);
        story.deliver(&deletion, &[A, B, C]);
        story.deliver(&value, &[A, B, C]);
        let records = if is_kept { vec![value, deletion] } else { vec![deletion] };
        story.observe(Observation::Holds { node: C, conflicts: Vec::new(), records });
        if is_kept { story.keeps_all() } else { drop(story.breaks(Promise::P4, "")) }
    }
}

#[test]
fn a_deletion_may_repeat_only_once_for_each_fault_and_each_resume_that_may_rewind() {
    for (cursor, fault, each) in [(A, None, 0), (C, None, 1), (A, Some(NodeChange::Damage), 2)] {
        for (restarts, repeats) in [(0, 1), (1, 1), (1, 2), (1, 3), (2, 2), (2, 5)] {
            let (mut story, _, deletion) =
                deleted(Story::with(Setup { named_cursors: NodeSet::of(cursor), ..setup() }));
            story.deliver(&deletion, &[A, B, C]);
            let later = story.at(2.0).write(B, TILE);
            story.deliver(&later, &[A, B, C]);
            (0..restarts).for_each(|round| story.at(3.0 + f64::from(round)).restart(C, fault));
            story.at(10.0).deliver(&later, &[C]);
            for _ in 0..repeats {
                story.deliver(&deletion, &[C]);
                story.deliver(&later, &[C]);
            }
            match repeats <= restarts * each {
                true => story.keeps_all(),
                false => drop(story.breaks(Promise::P4, "after it had seen a newer value")),
            }
        }
    }
}

#[test]
fn the_copy_of_a_held_deletion_is_not_taken_for_a_later_one_that_was_cut_off() {
    let mut story = Story::unsettled();
    story.wipe(B);
    let deletion = story.at(1.0).begin(B, TILE, "key", Digest::DELETION, Phase::Run);
    story.save(&deletion);
    let value = story.at(2.0).write(B, TILE);
    story.at(3.0).begin(B, TILE, "key", Digest::DELETION, Phase::Run);
    story.at(4.0).restart(B, None);
    for record in [deletion, value] {
        let id = RecordId { boot: BootId::from_u64(9), ..record.id };
        story.at(5.0).deliver(
            &Record { id, version: record.version + rille_types::VERSIONS_PER_EPOCH, ..record },
            &[A],
        );
    }
    story.keeps_all();
}

#[test]
fn the_copy_of_a_held_deletion_is_not_taken_for_a_lost_one_of_the_same_version() {
    let mut story = Story::new();
    let lost = story.at(1.0).begin(B, TILE, "key", Digest::DELETION, Phase::Run);
    story.save(&lost);
    story.at(2.0).wipe(B);
    let held = story.at(3.0).begin(B, TILE, "key", Digest::DELETION, Phase::Run);
    story.save(&Record { version: lost.version, ..held.clone() });
    let id = RecordId { seq: 99, ..held.id };
    story
        .at(5.0)
        .deliver(&Record { id, version: lost.version + rille_types::VERSIONS_PER_EPOCH, ..held }, &[A, B, C]);
    story.keeps_all();
}

/// A writes a value, and B deletes a prefix.
fn swept(prefix: &str) -> (Story, Record, Record) {
    let mut story = Story::new();
    let value = story.write(A, TILE);
    story.deliver(&value, &[A, B]);
    let deletion =
        story.at(1.0).begin(B, TILE, &rille_types::prefix_key(prefix), Digest::DELETION, Phase::Run);
    story.save(&deletion);
    story.deliver(&deletion, &[A, B, C]);
    (story, value, deletion)
}

#[test]
fn a_deleted_prefix_is_owed_in_place_of_the_values_under_it_and_of_no_others() {
    swept("ke").0.keeps_all();
    swept("key/").0.breaks(Promise::P4, "did not end with");
}

#[test]
fn no_value_comes_after_the_deletion_of_its_prefix() {
    let (mut story, value, _) = swept("ke");
    story.at(2.0).deliver(&value, &[C]);
    story.breaks(Promise::P4, "had deleted its prefix");
}
