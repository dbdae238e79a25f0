use std::time::Duration;

use rille_check::{NodeChange, Observation, Promise, Record, RecordId, Setup};
use rille_types::{NodeId, Time};

use crate::story::*;

#[test]
fn objects_to_replication_with_nobody_in_range() {
    let mut story = Story::unsettled();
    story.link(&[(B, C)]);
    let record = story.at(1.0).write(A, FINDING);
    story.at(2.0).observe(Observation::Replicated(record.id));
    story.breaks(Promise::P2, "no other node has been in range");
}

#[test]
fn objects_to_losing_a_replicated_write_or_those_before_it_with_one_disk() {
    let mut story = Story::new();
    let [_, replicated, _] = [1.0, 2.0, 3.0].map(|at| story.at(at).write(A, FINDING));
    story.observe(Observation::Replicated(replicated.id));
    story.at(4.0).wipe(A);
    // Each node lacks two records, and the wait was wrong.
    assert_eq!(story.breaks(Promise::P2, "never got").violation_count, 2 * 3 + 1);
}

#[test]
fn objects_to_losing_a_replicated_value() {
    let mut story = Story::new();
    let value = story.at(1.0).write(A, TILE);
    // So that B may have the value unread.
    story.change(B, NodeChange::Pause);
    story.observe(Observation::Replicated(value.id));
    story.change(B, NodeChange::Resume);
    story.at(2.0).write(A, TILE);
    story.at(4.0).wipe(A);
    story.breaks(Promise::P2, "did not end with a's tile written at 1.000 s");
}

#[test]
fn objects_to_a_wait_for_a_value_that_the_teammate_does_not_read() {
    let mut story = Story::unsettled();
    let [skipped, newer] = [1.0, 2.0].map(|at| story.at(at).write(A, TILE));
    story.deliver(&newer, &[B]);
    story.observe(Observation::Received(skipped.id, B));
    story.observe(Observation::Received(skipped.id, C));
    assert_eq!(story.breaks(Promise::P2, "which reads an older value").violation_count, 1);
}

#[test]
fn a_subscriber_may_get_a_value_one_commit_after_a_wait_has_ended() {
    for (delivered, violations) in [(1.9, 0), (2.1, 1)] {
        let mut story = Story::with(Setup { slowest_sync: std::time::Duration::from_secs(1), ..setup() });
        let value = story.write(A, TILE);
        story.at(1.0).observe(Observation::Received(value.id, B));
        story.at(delivered).deliver(&value, &[A, B, C]);
        assert_eq!(story.finish().violation_count, violations);
    }
}

#[test]
fn a_read_shows_that_a_teammate_has_a_value_but_only_for_that_teammate() {
    for (reader, violations) in [(B, 0), (C, 1)] {
        let mut story = Story::new();
        let value = story.write(A, TILE);
        story.at(1.0).observe(Observation::Received(value.id, B));
        story.observe(Observation::Readable(value.id, reader));
        story.at(9.0).deliver(&value, &[A, B, C]);
        assert_eq!(story.finish().violation_count, violations);
    }
}

#[test]
fn damage_may_lose_only_what_was_not_replicated_before_it() {
    let mut story = Story::new();
    let [safe, _, later] = [1.0, 2.0, 3.0].map(|at| story.at(at).write(A, FINDING));
    story.observe(Observation::Replicated(safe.id));
    story.at(4.0).change(A, NodeChange::Rollback(Time::ZERO));
    story.observe(Observation::Replicated(later.id));
    story.deliver(&safe, &[A, C]);
    for node in [A, B, C] {
        story.gap(&Record { id: RecordId { seq: later.id.seq - 1, ..later.id }, ..later.clone() }, node);
        story.deliver(&later, &[node]);
    }
    assert_eq!(story.breaks(Promise::P2, "written at 1.000 s").violation_count, 1);
}

#[test]
fn two_lost_disks_may_lose_a_replicated_write() {
    let mut story = Story::new();
    let record = story.at(1.0).write(A, FINDING);
    story.deliver(&record, &[A, B]);
    story.observe(Observation::Replicated(record.id));
    story.at(4.0).wipe(A);
    assert!(!story.is_settled());
    story.wipe(B);
    assert!(story.is_settled());
    story.keeps_all();
}

#[test]
fn objects_to_the_expiry_of_a_lasting_record_unless_it_was_lost() {
    let mut story = Story::unsettled();
    let record = story.write(A, FINDING);
    story.at(9.0).observe(Observation::Expired(record.id));
    story.wipe(A);
    story.observe(Observation::Expired(record.id));
    assert_eq!(story.breaks(Promise::P2, "neither time-sensitive nor lost").violation_count, 1);
}

#[test]
fn objects_to_an_expired_wait_for_a_node_that_cannot_have_skipped_the_record() {
    let mut story = Story::unsettled();
    let record = story.at(1.0).write(A, FINDING);
    story.at(2.0).observe(Observation::NotReceived(record.id, B));
    story.breaks(Promise::P2, "neither time-sensitive nor lost");
}

#[test]
fn a_wait_for_an_emptied_node_expires_only_for_a_gap_over_what_everybody_had() {
    let with = |readers: &[NodeId], [before, after]: [bool; 2]| {
        let mut story = Story::with(Setup { may_prune: true, settle: Duration::ZERO, ..setup() });
        let record = story.at(1.0).write(A, FINDING);
        story.deliver(&record, readers);
        story.at(2.0).wipe(B);
        story.at(4.0).deliver(&record, before.then_some(B).as_slice());
        story.at(5.0).observe(Observation::NotReceived(record.id, B));
        story.at(6.0).deliver(&record, after.then_some(B).as_slice());
        story
    };
    with(&[A, B, C], [false, false]).keeps_all();
    with(&[A, B], [false, false]).breaks(Promise::P2, "neither time-sensitive nor lost");
    with(&[A, B, C], [true, false]).breaks(Promise::P2, "neither time-sensitive nor lost");
    with(&[A, B, C], [false, true]).breaks(Promise::P2, "though a wait for that expired");
}

#[test]
fn a_node_that_is_said_to_have_a_record_must_get_it() {
    let mut story = Story::with(Setup { may_prune: true, ..setup() });
    story.restart(C, None);
    let record = story.write(A, FINDING);
    story.deliver(&record, &[A, B]);
    story.at(5.0).observe(Observation::Received(record.id, C));
    let report = story.finish();
    assert!(
        report.violations.iter().any(|violation| violation.evidence.contains("which it never got")),
        "{report}"
    );
}
