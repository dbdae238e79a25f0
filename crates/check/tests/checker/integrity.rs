use rille_check::{Digest, Observation, Phase, Promise, Record, RecordId};
use rille_types::NodeId;

use crate::story::*;

#[test]
fn objects_to_a_record_that_differs_from_what_was_written() {
    type Damage = fn(&mut Record);
    let damages: [(Damage, &str); 5] = [
        (|record| record.payload = Digest::of(b"basalu"), "not what was written"),
        (|record| record.key.push('s'), "not what was written"),
        (|record| record.version += 1, "version has changed"),
        (|record| (record.id.seq, record.version) = (9, 9), "no application wrote it"),
        (|record| record.id.origin = NodeId(9), "no such node"),
    ];
    for (damage, words) in damages {
        let mut story = Story::unsettled();
        let mut record = story.begin(A, TILE, "rock", Digest::of(b"basalt"), Phase::Run);
        story.save(&record);
        damage(&mut record);
        story.deliver(&record, &[B]);
        story.breaks(Promise::Integrity, words);
    }
}

#[test]
fn a_version_never_changes_after_a_lost_disk_either() {
    for (kind, version) in [(POSE, 6), (POSE, 4), (WARNING, 6), (TILE, 6), (TILE, 4)] {
        let mut story = Story::unsettled();
        story.wipe(A);
        let record = Record { version: 5, ..story.call(A, kind) };
        story.save(&record);
        story.deliver(&Record { version, ..record }, &[B]);
        assert_eq!(story.checker.violation_count(), 1);
    }
}

#[test]
fn a_time_sensitive_value_is_written_again_only_before_a_teammate_has_it() {
    for (holders, violations) in [(&[A][..], 0), (&[A, B], 1)] {
        let mut story = Story::unsettled();
        story.wipe(A);
        let record = story.write(A, POSE);
        story.deliver(&record, holders);
        let id = RecordId { seq: 9, ..record.id };
        story.deliver(&Record { id, version: 9, ..record }, &[B]);
        assert_eq!(story.checker.violation_count(), violations);
    }
}

#[test]
fn objects_to_sending_a_local_record() {
    let mut story = Story::new();
    let record = story.write(A, DIARY);
    story.deliver(&record, &[A, B]);
    story.breaks(Promise::Integrity, "never sent");
}

#[test]
fn objects_to_one_identity_for_two_writes_and_two_for_one() {
    let mut story = Story::unsettled();
    let (first, second) = (story.write(A, FINDING), story.call(A, FINDING));
    story.observe(Observation::WriteSaved { call: second.id.seq, id: first.id, version: first.version });
    story.breaks(Promise::Integrity, "used before");

    let mut story = Story::unsettled();
    let record = story.call(A, FINDING);
    story.deliver(&Record { id: RecordId { seq: 9, ..record.id }, ..record.clone() }, &[B]);
    story.save(&record);
    story.breaks(Promise::Integrity, "another identity");
}

#[test]
fn a_refusal_must_be_expected_and_final() {
    let refused = |expected| {
        let mut story = Story::new();
        let record = story.call(A, WARNING);
        story.observe(Observation::WriteRefused {
            call: record.id.seq,
            reason: "too fast".to_owned(),
            expected,
        });
        (story, record)
    };
    refused(true).0.keeps_all();
    refused(false).0.breaks(Promise::Service, "too fast");
    let (mut story, record) = refused(true);
    story.deliver(&record, &[B]);
    story.breaks(Promise::Integrity, "its write was refused");
}

#[test]
fn objects_to_a_write_that_is_never_answered() {
    let mut story = Story::new();
    story.call(A, FINDING);
    story.breaks(Promise::Service, "never answered");
}
