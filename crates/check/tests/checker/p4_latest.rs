use rille_check::{Digest, NodeChange, Phase, Promise, Record, RecordId};
use rille_types::{BootId, Time};

use crate::story::*;

#[test]
fn objects_to_an_older_value_after_a_newer_one() {
    let mut story = Story::unsettled();
    let [old, new] = [1.0, 2.0].map(|at| story.at(at).write(A, TILE));
    story.deliver(&new, &[B]);
    story.at(3.0).restart(B, None);
    story.deliver(&old, &[B]);
    story.breaks(Promise::P4, "after it had seen a newer value");
}

#[test]
fn objects_to_an_older_write_whatever_its_version_says() {
    let mut story = Story::unsettled();
    let old = Record { version: 900, ..story.at(1.0).call(A, TILE) };
    story.restart(A, None);
    let new = story.at(3.0).write_version(A, 5);
    story.deliver(&new, &[B]);
    story.deliver(&old, &[B]);
    story.breaks(Promise::P4, "after it had seen a newer value");
}

#[test]
fn objects_to_a_write_that_loses_to_a_value_that_its_writer_had_seen() {
    for seen in [true, false] {
        let mut story = Story::unsettled();
        let theirs = story.write_version(B, 900);
        story.deliver(&theirs, if seen { &[A] } else { &[C] });
        story.at(1.0).write_version(A, 900);
        if seen {
            story.breaks(Promise::P4, "does not beat b's version 900");
        } else {
            story.keeps_all();
        }
    }
}

#[test]
fn objects_to_reads_that_go_back() {
    let read = |each_origin, answer: &[usize]| {
        let mut story = Story::unsettled();
        let values = [story.write(C, TILE), story.write(A, TILE), story.write(A, TILE)];
        story.deliver(&values[2], &[B]);
        let answer: Vec<_> = answer.iter().map(|&index| &values[index]).collect();
        story.at(1.0).read(B, TILE, each_origin, &answer);
        story
    };
    read(true, &[0, 2]).keeps_all();
    read(false, &[2]).keeps_all();
    for (each_origin, answer) in [(true, &[1][..]), (true, &[0]), (false, &[0]), (false, &[])] {
        read(each_origin, answer).breaks(Promise::P4, "read an older value of a's tile");
    }
}

#[test]
fn objects_to_a_team_that_does_not_converge() {
    let mut story = Story::new();
    let [old, new] = [1.0, 2.0].map(|at| story.at(at).write(A, TILE));
    story.deliver(&old, &[C]);
    story.deliver(&new, &[A, B]);
    story.restart(A, None);
    assert!(!story.is_settled());
    assert_eq!(story.breaks(Promise::P4, "did not end with").violations[0].node, "c");
}

#[test]
fn after_a_lost_disk_the_newer_value_must_be_stamped_above_the_older() {
    for restamp in [true, false] {
        let mut story = Story::new();
        let old = story.write_version(A, 900);
        story.deliver(&old, &[B]);
        story.at(1.0).wipe(A);
        let new = story.at(3.0).write_version(A, 5);
        story.deliver(&new, &[A, C]);
        story.deliver(&old, &[C]);
        if restamp {
            story.deliver(&Record { id: RecordId { seq: 99, ..new.id }, version: 901, ..new }, &[A, B, C]);
            story.keeps_all();
        } else {
            assert_eq!(story.breaks(Promise::P4, "did not end with").violation_count, 2);
        }
    }
}

#[test]
fn one_rollback_does_not_excuse_an_older_value_with_a_higher_version() {
    let mut story = Story::new();
    let [stale, new] = [1.0, 2.0].map(|at| story.at(at).write(A, TILE));
    story.deliver(&new, &[A]);
    story.at(6.0).restart(A, Some(NodeChange::Rollback(Time(5_000_000))));
    let id = RecordId { boot: BootId::from_u64(2), ..stale.id };
    story.deliver(&Record { id, version: 901, ..stale }, &[B, C]);
    story.breaks(Promise::P1, "did not end with");
}

#[test]
fn a_second_fault_that_leaves_the_newer_value_on_the_disk_excuses_nothing() {
    let mut story = Story::new();
    let old = story.write_version(A, 900);
    story.deliver(&old, &[B]);
    story.at(1.0).wipe(A);
    let new = story.at(3.0).write_version(A, 5);
    story.at(7.0).restart(A, Some(NodeChange::Rollback(Time(6_000_000))));
    story.deliver(&new, &[A, C]);
    story.deliver(&old, &[A, C]);
    assert!(!story.is_settled());
}

#[test]
fn a_backup_is_not_asked_to_raise_a_value_that_it_must_not_raise() {
    for raises in [false, true] {
        let mut story = Story::new();
        let old = story.write_version(A, 900);
        story.deliver(&old, &[B]);
        story.at(1.0).wipe(A);
        let kept = story.at(3.0).write_version(A, 5);
        let lost = story.at(6.5).write_version(A, 6);
        story.deliver(&lost, &[A]);
        story.at(7.0).restart(A, Some(NodeChange::Rollback(Time(6_000_000))));
        story.deliver(&kept, &[C]);
        story.deliver(&old, &[A, C]);
        if raises {
            let id = RecordId { boot: BootId::from_u64(9), ..kept.id };
            story.deliver(&Record { id, version: 901, ..kept }, &[A, B, C]);
            story.breaks(Promise::P4, "after it had seen a newer value");
        } else {
            story.keeps_all();
        }
    }
}

#[test]
fn objects_to_stamping_a_stale_value_above_a_newer_one() {
    let mut story = Story::unsettled();
    let [stale, new] = [1.0, 2.0].map(|at| story.at(at).write(A, TILE));
    story.deliver(&new, &[B]);
    story.at(3.0).wipe(A);
    let id = RecordId { boot: BootId::from_u64(2), ..stale.id };
    story.deliver(&Record { id, version: 901, ..stale }, &[B]);
    story.breaks(Promise::P4, "after it had seen a newer value");
}

const EMPTY: Digest = Digest { bytes: 0, hash: 0 };

#[test]
fn a_value_of_a_lost_disk_stands_for_a_newer_one_only_with_the_same_bytes_and_version() {
    for (payload, is_same) in [(EMPTY, true), (Digest { bytes: 1, hash: 1 }, false)] {
        let mut story = Story::new();
        let old = Record { version: 1, ..story.begin(A, TILE, "key", EMPTY, Phase::Run) };
        story.save(&old);
        story.deliver(&old, &[B]);
        story.at(1.0).wipe(A);
        let new = Record { version: 1, ..story.at(3.0).begin(A, TILE, "key", payload, Phase::Run) };
        story.save(&new);
        story.deliver(&new, &[A, C]);
        assert_eq!(story.is_settled(), is_same);
    }
}

#[test]
fn an_unanswered_write_of_the_first_boot_is_not_taken_for_an_equal_one_from_before_the_run() {
    let mut story = Story::unsettled();
    let in_setup =
        |record: Record| Record { id: RecordId { boot: BootId::from_u64(9), ..record.id }, ..record };
    for payload in [EMPTY, Digest { bytes: 1, hash: 1 }] {
        let record = in_setup(story.begin(A, TILE, "key", payload, Phase::Backlog));
        story.save(&record);
    }
    let cut_off = story.at(1.0).begin(A, TILE, "key", EMPTY, Phase::Run);
    story.at(2.0).restart(A, Some(NodeChange::Rollback(Time::ZERO)));
    story.deliver(&cut_off, &[A]);
    story.keeps_all();
}

#[test]
fn an_unanswered_write_is_not_taken_for_an_equal_one_of_another_boot() {
    let mut story = Story::unsettled();
    story.at(1.0).begin(A, TILE, "key", EMPTY, Phase::Run);
    story.write(A, FINDING);
    story.at(2.0).restart(A, None);
    let between = story.write(A, TILE);
    story.at(3.0).restart(A, None);
    let last = story.begin(A, TILE, "key", EMPTY, Phase::Run);
    story.at(4.0).restart(A, None);
    story.deliver(&between, &[A]);
    story.deliver(&last, &[A]);
    story.keeps_all();
}

#[test]
fn a_value_stamped_again_is_not_excused_by_an_unanswered_write_of_a_boot_that_also_wrote_the_backlog() {
    let mut story = Story::unsettled();
    for payload in [EMPTY, Digest { bytes: 1, hash: 1 }] {
        let record = story.begin(A, TILE, "key", payload, Phase::Backlog);
        story.save(&record);
    }
    story.at(1.0).write(A, FINDING);
    let cut_off = story.begin(A, TILE, "key", EMPTY, Phase::Run);
    story.at(2.0).restart(A, Some(NodeChange::Rollback(Time::ZERO)));
    let id = RecordId { boot: BootId::from_u64(9), ..cut_off.id };
    story.deliver(&Record { id, version: 901, ..cut_off }, &[A]);
    story.breaks(Promise::P4, "stamped with version 901");
}

#[test]
fn a_value_may_be_stamped_with_the_version_of_an_equal_one_that_is_lost() {
    let mut story = Story::new();
    let old = story.write_version(A, 900);
    story.deliver(&old, &[B]);
    let lost = Record { version: 901, ..story.begin(A, TILE, "key", EMPTY, Phase::Run) };
    story.save(&lost);
    story.at(1.0).wipe(A);
    let new = story.at(3.0).begin(A, TILE, "key", EMPTY, Phase::Run);
    story.save(&new);
    story.deliver(&Record { id: RecordId { seq: 99, ..new.id }, version: 901, ..new }, &[A, B, C]);
    story.keeps_all();
}

#[test]
fn a_value_that_is_stamped_again_is_not_taken_for_an_unanswered_write_of_a_lost_disk() {
    let mut story = Story::new();
    let old = story.write_version(A, 900);
    story.deliver(&old, &[B]);
    story.begin(A, TILE, "key", EMPTY, Phase::Run);
    story.at(1.0).wipe(A);
    let new = story.at(3.0).begin(A, TILE, "key", EMPTY, Phase::Run);
    story.save(&new);
    story.deliver(&Record { id: RecordId { seq: 99, ..new.id }, version: 901, ..new }, &[A, B, C]);
    story.keeps_all();
}

#[test]
fn an_unanswered_write_after_damage_belongs_to_the_same_boot() {
    let mut story = Story::unsettled();
    let first = story.at(1.0).begin(A, TILE, "key", EMPTY, Phase::Run);
    story.save(&first);
    let between = story.write(A, TILE);
    story.at(2.0).change(A, NodeChange::Rollback(Time::ZERO));
    let last = story.begin(A, TILE, "key", EMPTY, Phase::Run);
    story.at(3.0).restart(A, None);
    story.deliver(&between, &[A]);
    story.deliver(&last, &[A]);
    story.keeps_all();
}

#[test]
fn only_a_retired_nodes_value_may_be_sent_again_for_it_and_only_unchanged() {
    let copied = |is_retired, rise| {
        let mut story = Story::unsettled();
        let value = story.write(A, TILE);
        if is_retired {
            story.change(A, NodeChange::Retire);
        }
        let id = RecordId { boot: BootId::from_u64(99), ..value.id };
        story.deliver(&Record { id, version: value.version + rise, ..value }, &[B]);
        story
    };
    copied(true, 0).keeps_all();
    copied(true, 1).breaks(Promise::Integrity, "no application wrote it");
    copied(false, 0).breaks(Promise::Integrity, "no application wrote it");
}

#[test]
fn a_value_that_a_backup_stamps_again_is_not_taken_for_an_equal_one_of_another_disk() {
    let restored = |backup_taken| {
        let mut story = Story::unsettled();
        let first = story.at(1.0).begin(A, TILE, "key", EMPTY, Phase::Run);
        story.save(&first);
        story.at(3.0).wipe(A);
        let equal = story.at(4.0).begin(A, TILE, "key", EMPTY, Phase::Run);
        story.save(&equal);
        let newer = story.at(6.0).write_version(A, 900);
        story.deliver(&newer, &[B]);
        story.at(7.0).restart(A, Some(NodeChange::Rollback(backup_taken)));
        let id = RecordId { boot: BootId::from_u64(99), ..first.id };
        story.deliver(&Record { id, version: 901, ..first }, &[B]);
        story
    };
    restored(Time(2_000_000)).breaks(Promise::P4, "stamped with version 901");
    restored(Time(5_000_000)).breaks(Promise::P4, "after it had seen a newer value");
}

#[test]
fn objects_to_a_raised_value_only_if_it_was_raised_after_a_later_write() {
    let mut story = Story::unsettled();
    let old = story.at(1.0).write(A, TILE);
    story.at(2.0).wipe(A);
    let middle = story.write(A, TILE);
    let raised = Record { id: RecordId { seq: 99, ..middle.id }, version: 901, ..middle };
    story.at(3.0).wipe(A);
    let new = story.write(A, TILE);
    story.deliver(&new, &[B, C]);
    story.deliver(&raised, &[B]);
    assert_eq!(story.checker.violation_count(), 0);

    story.at(4.0).restart(A, Some(NodeChange::Rollback(Time(1_500_000))));
    let id = RecordId { boot: BootId::from_u64(99), ..old.id };
    story.read(C, TILE, false, &[&Record { id, version: 902, ..old }]);
    story.breaks(Promise::P4, "stamped with version 902");
}

#[test]
fn a_slow_subscriber_may_get_a_raised_value_only_if_that_is_below_every_later_write() {
    for raised in [901, 951] {
        let mut story = Story::unsettled();
        story.write_version(A, 900);
        story.at(1.0).wipe(A);
        let first = story.at(3.0).write_version(A, 5);
        story.at(4.0).write_version(A, 950);
        story.at(5.0).write_version(A, 960);
        story.deliver(&Record { id: RecordId { seq: 99, ..first.id }, version: raised, ..first }, &[A]);
        if raised < 950 {
            story.keeps_all();
        } else {
            story.breaks(Promise::P4, "stamped with version 951");
        }
    }
}
