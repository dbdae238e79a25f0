use rille_check::{Digest, NodeChange, Observation, Phase, Promise, Record, RecordId, Request, Setup};

use crate::story::*;

#[test]
fn objects_to_a_repeat() {
    let mut story = Story::unsettled();
    let record = story.write(A, FINDING);
    story.deliver(&record, &[B, B]);
    story.breaks(Promise::P3, "again");
}

#[test]
fn objects_to_records_out_of_order_within_and_across_boots() {
    for restart in [false, true] {
        let mut story = Story::unsettled();
        let first = story.write(A, FINDING);
        story.deliver(&first, &[C]);
        if restart {
            story.restart(A, None);
        }
        let second = story.at(2.0).write(A, FINDING);
        story.deliver(&second, &[B]);
        story.deliver(&first, &[B]);
        let report = story.breaks(Promise::P3, "was not told that it skipped");
        assert!(report.violations[1].evidence.contains("after later records"));
    }
}

#[test]
fn objects_to_skipping_a_write_that_turns_up_later_elsewhere() {
    let mut story = Story::unsettled();
    let cut_off = story.call(A, FINDING);
    let saved = story.write(A, FINDING);
    story.deliver(&saved, &[B]);
    story.deliver(&cut_off, &[C]);
    assert_eq!(story.breaks(Promise::P3, "not told of a gap").violations[0].node, "b");
}

#[test]
fn only_calls_that_overlap_may_be_saved_in_another_order() {
    for overlap in [true, false] {
        let mut story = Story::unsettled();
        let first = story.at(1.0).call(A, FINDING);
        let save_first = |story: &mut Story| {
            story.observe(Observation::WriteSaved {
                call: 1,
                id: RecordId { seq: 9, ..first.id },
                version: 0,
            });
        };
        if !overlap {
            save_first(&mut story);
        }
        story.at(2.0).write(A, FINDING);
        if overlap {
            save_first(&mut story);
            story.keeps_all();
        } else {
            story.breaks(Promise::P3, "was put before");
        }
    }
}

#[test]
fn objects_to_a_record_that_never_arrives_unless_its_reader_is_retired() {
    for retire in [false, true] {
        let mut story = Story::new();
        let record = story.write(A, FINDING);
        story.deliver(&record, &[A, B]);
        if retire {
            story.change(C, NodeChange::Retire);
            story.keeps_all();
        } else {
            story.breaks(Promise::P3, "never got");
        }
    }
}

#[test]
fn a_gap_in_a_lasting_stream_needs_a_lost_disk() {
    let with_gap = |wipe| {
        let mut story = Story::new();
        let record = story.write(A, FINDING);
        story.deliver(&record, &[A]);
        if wipe {
            story.at(1.0).wipe(A);
        }
        story.gap(&record, B);
        story.gap(&record, C);
        story
    };
    with_gap(false).breaks(Promise::P3, "needless gap");
    with_gap(true).keeps_all();
}

#[test]
fn what_a_peer_holds_is_not_lost_with_the_origin() {
    let mut story = Story::new();
    let record = story.write(A, FINDING);
    story.deliver(&record, &[A, B]);
    story.at(1.0).wipe(A);
    story.deliver(&record, &[A]);
    story.gap(&record, C);
    story.breaks(Promise::P3, "needless gap");
}

#[test]
fn a_dead_disk_is_lost_only_once_a_majority_can_have_heard_the_call_to_retire_it() {
    let with_gap = |links| {
        let mut story = Story::unsettled();
        story.link(&[]);
        let record = story.at(1.0).write(A, FINDING);
        story.at(2.0).change(A, NodeChange::PowerOff);
        story.at(3.0).ask(B, Request::Retire(A));
        story.at(4.0).link(links);
        story.at(5.0).gap(&record, B);
        story
    };
    with_gap(&[(B, C)]).keeps_all();
    with_gap(&[(A, B)]).breaks(Promise::P1, "needless gap");
}

#[test]
fn a_named_cursor_may_repeat_a_record_or_the_gap_that_stood_for_it() {
    let mut story = Story::unsettled();
    story.link(&[]);
    let [first, second] = [1.0, 2.5].map(|at| story.at(at).write(A, WARNING));
    story.gap(&first, B);
    story.deliver(&second, &[B]);
    story.restart(B, None);
    story.repeat(&first, B);
    story.repeat(&second, B);
    story.keeps_all();
}

#[test]
fn what_passes_for_a_repeat_is_checked_like_any_record() {
    let repeating = |at, index: usize| {
        let mut story = Story::unsettled();
        story.link(&[]);
        let records = [1.0, 1.1, 1.2].map(|at| story.at(at).write(A, WARNING));
        story.deliver(&records[0], &[B]);
        story.at(at).repeat(&records[index], B);
        story
    };
    repeating(1.5, 1).keeps_all();
    repeating(1.5, 2).breaks(Promise::P3, "was not told that it skipped");
    repeating(9.0, 0).breaks(Promise::P5, "");
}

#[test]
fn order_across_a_lost_disk_is_free_if_it_is_marked() {
    let mut story = Story::new();
    let old = story.write(A, FINDING);
    story.at(1.0).wipe(A);
    let new = story.at(3.0).write(A, FINDING);
    for node in [A, B, C] {
        story.observe(Observation::AfterBreak(node, new.id));
        story.observe(Observation::Late(node, old.id));
    }
    story.deliver(&new, &[A, B, C]);
    story.deliver(&old, &[A, B, C]);
    story.keeps_all();
}

#[test]
fn an_urgent_stream_skips_only_expired_records_and_says_so() {
    let skip = |resumed_at, tell| {
        let mut story = Story::unsettled();
        story.link(&[]);
        let missed = story.at(1.0).write(A, WARNING);
        let next = story.at(resumed_at).write(A, WARNING);
        if tell {
            story.gap(&missed, B);
        }
        story.deliver(&next, &[B]);
        story
    };
    skip(4.0, true).keeps_all();
    skip(4.0, false).breaks(Promise::P3, "was not told");
    skip(1.1, true).breaks(Promise::P3, "needless gap");
}

#[test]
fn history_may_be_skipped_and_a_wiped_node_is_owed_everything_again() {
    let mut story = Story::new();
    let history = story.write_sized(A, FINDING, 100, Phase::History);
    let record = story.write(A, FINDING);
    story.deliver(&record, &[A, B, C]);
    assert!(story.is_settled());
    story.at(1.0).wipe(B);
    assert!(!story.is_settled());
    story.deliver(&history, &[B]);
    story.deliver(&record, &[B]);
    story.keeps_all();
}

#[test]
fn empty_records_may_arrive_before_their_receipts_beside_one_that_was_cut_off() {
    let mut story = Story::new();
    let empty = |story: &mut Story| story.begin(A, FINDING, "", Digest::of(&[]), Phase::Run);
    empty(&mut story);
    story.restart(A, None);
    let records: [Record; 3] = [2.0, 3.0, 4.0].map(|at| empty(story.at(at)));
    records.iter().for_each(|record| story.deliver(record, &[A, B, C]));
    records.iter().rev().for_each(|record| story.save(record));
    story.keeps_all();
}

#[test]
fn the_list_is_capped_and_the_count_is_not() {
    let mut story = Story::with(Setup { seed: 7, ..setup() });
    let record = story.write(A, FINDING);
    story.deliver(&record, &[A, B]);
    story.deliver(&record, &[C; 1001]);
    let report = story.breaks(Promise::P3, "again");
    assert_eq!((report.violations.len(), report.violation_count, report.violations[0].seed), (25, 1000, 7));
}

#[test]
fn a_subscriber_that_starts_now_gets_the_rest_in_order() {
    let joiner_gets = |order: &[usize]| {
        let mut story = Story::new();
        let first = story.at(1.0).write(A, FINDING);
        story.at(2.0).restart(A, None);
        let second = story.write(A, FINDING);
        story.at(3.0).observe(Observation::Joined(B));
        let records = [first, second, story.at(4.0).write(A, FINDING)];
        records.iter().for_each(|record| story.deliver(record, &[A, B, C]));
        for &place in order {
            story.observe(Observation::JoinerGot { node: B, record: records[place].clone() });
        }
        story
    };
    for order in [&[0, 1, 2][..], &[1, 2], &[2]] {
        joiner_gets(order).keeps_all();
    }
    joiner_gets(&[2, 0]).breaks(Promise::P3, "after later records");
    joiner_gets(&[0, 2]).breaks(Promise::P3, "was not told that it skipped");
    joiner_gets(&[0, 1]).breaks(Promise::P3, "a subscriber since 3.000 s never got");
}

#[test]
fn objects_to_a_gap_in_a_boot_that_never_was() {
    let mut story = Story::unsettled();
    let id = story.write(A, FINDING).id;
    let place = rille_check::RecordId { boot: rille_types::BootId::from_u64(77), ..id };
    story.observe(Observation::Gap { node: B, place });
    story.breaks(Promise::P3, "which wrote none");
}

#[test]
fn a_subscriber_that_starts_now_is_not_given_what_its_node_had_handed_over() {
    let mut story = Story::unsettled();
    let record = story.write(A, FINDING);
    story.deliver(&record, &[B]);
    story.at(1.0).observe(Observation::Joined(B));
    story.observe(Observation::JoinerGot { node: B, record });
    story.breaks(Promise::P3, "from before its start");
}

#[test]
fn a_node_that_must_have_caught_up_lacks_no_bulk_record() {
    let mut story = Story::new();
    let record = story.write(A, FINDING);
    story.deliver(&record, &[A, B]);
    [B, C].into_iter().for_each(|node| story.observe(Observation::CaughtUp(node)));
    story.deliver(&record, &[C]);
    assert_eq!(story.breaks(Promise::Service, "still lacks").violations.len(), 1);
}
