use rille_check::{NodeChange, Promise};
use rille_types::Time;

use crate::story::*;

#[test]
fn objects_to_a_saved_write_that_a_crash_loses() {
    let mut story = Story::new();
    let record = story.at(1.0).write(A, FINDING);
    story.deliver(&record, &[A]);
    story.at(2.0).restart(A, None);
    assert!(!story.is_settled());
    assert_eq!(story.breaks(Promise::P1, "never got a's finding written at 1.000 s").violation_count, 2);
}

#[test]
fn objects_to_a_gap_in_place_of_a_saved_local_write() {
    let mut story = Story::new();
    let record = story.at(1.0).write(A, DIARY);
    story.at(2.0).restart(A, None);
    story.gap(&record, A);
    story.breaks(Promise::P1, "needless gap");
}

#[test]
fn a_write_that_was_cut_off_need_not_turn_up() {
    let mut story = Story::new();
    story.at(1.0).call(A, FINDING);
    assert!(!story.is_settled());
    story.restart(A, None);
    let next = story.at(3.0).write(A, FINDING);
    story.deliver(&next, &[A, B, C]);
    assert!(story.is_settled());
    story.keeps_all();
}

#[test]
fn a_write_that_was_cut_off_is_owed_to_all_once_it_turns_up() {
    let mut story = Story::new();
    let record = story.at(1.0).call(A, FINDING);
    story.restart(A, None);
    story.at(3.0).deliver(&record, &[A, B]);
    assert_eq!(story.breaks(Promise::P3, "never got").violations[0].node, "c");
}

#[test]
fn a_rollback_excuses_only_the_writes_after_its_time() {
    let mut story = Story::new();
    story.at(1.0).write(A, DIARY);
    story.at(10.0).write(A, DIARY);
    story.at(20.0).restart(A, Some(NodeChange::Rollback(Time(5_000_000))));
    assert_eq!(story.breaks(Promise::P1, "written at 1.000 s").violation_count, 1);
}

#[test]
fn a_crash_must_leave_a_batch_whole_or_absent() {
    for kept in 0..=2 {
        let mut story = Story::new();
        let batch = [FINDING, TILE].map(|kind| story.call(A, kind));
        story.observe(rille_check::Observation::Batch(batch.iter().map(|record| record.id.seq).collect()));
        story.at(1.0).restart(A, None);
        batch[..kept].iter().for_each(|record| story.deliver(record, &[A, B, C]));
        if kept == 1 {
            story.breaks(Promise::P1, "saved in part");
        } else {
            story.keeps_all();
        }
    }
}

#[test]
fn pruning_excuses_a_none_record_of_a_batch_only_if_it_is_superseded() {
    for is_superseded in [true, false] {
        let mut story = Story::with(rille_check::Setup { may_prune: true, ..setup() });
        let batch = [FINDING, DIARY].map(|kind| story.call(A, kind));
        story.observe(rille_check::Observation::Batch(batch.iter().map(|record| record.id.seq).collect()));
        story.at(1.0).restart(A, None);
        story.deliver(&batch[0], &[A, B, C]);
        if is_superseded {
            let later = story.at(2.0).write(A, DIARY);
            story.deliver(&later, &[A]);
            story.keeps_all();
        } else {
            story.breaks(Promise::P1, "saved in part");
        }
    }
}

#[test]
fn a_deletion_excuses_a_value_of_a_batch_only_if_its_writer_had_not_seen_it() {
    let story = |seen_at: f64, clocks_are_right| {
        let mut story = Story::with(rille_check::Setup { clocks_are_right, ..setup() });
        let deletion =
            story.at(1.0).begin(B, TILE, "key", rille_check::Digest::DELETION, rille_check::Phase::Run);
        story.save(&deletion);
        story.deliver(&deletion, &[B, C]);
        if seen_at < 2.0 {
            story.at(seen_at).deliver(&deletion, &[A]);
        }
        let batch = [FINDING, TILE].map(|kind| story.at(2.0).call(A, kind));
        story.observe(rille_check::Observation::Batch(batch.iter().map(|record| record.id.seq).collect()));
        story.restart(A, None);
        story.deliver(&batch[0], &[A, B, C]);
        if seen_at > 2.0 {
            story.at(seen_at).deliver(&deletion, &[A]);
        }
        story
    };
    story(3.0, false).keeps_all();
    story(3.0, true).breaks(Promise::P1, "saved in part");
    story(1.5, false).breaks(Promise::P1, "saved in part");
}

#[test]
fn a_flipped_bit_excuses_the_loss_of_one_frame() {
    let losing = |lost: usize, fault| {
        let mut story = Story::new();
        let records: Vec<_> = (0..60).map(|_| story.write(A, FINDING)).collect();
        story.at(5.0).restart(A, Some(fault));
        records[..60 - lost].iter().for_each(|record| story.deliver(record, &[A, B, C]));
        story
    };
    losing(42, NodeChange::Damage).keeps_all();
    losing(60, NodeChange::Wipe).keeps_all();
    let mut story = losing(43, NodeChange::Damage);
    assert!(!story.is_settled());
    story.breaks(Promise::P1, "more than its flipped bits can cost");
}
