use std::time::Duration;

use rille_check::{NodeChange, Observation, Promise, Setup};
use rille_types::Time;

use crate::story::*;

#[test]
fn objects_to_a_late_record_and_to_a_missing_one() {
    let mut story = Story::new();
    let warning = story.at(1.0).write(A, WARNING);
    story.at(1.501).deliver(&warning, &[B]);
    let report = story.breaks(Promise::P6, "only after 501ms");
    assert!(report.violations[1].evidence.contains("did not get"));
    assert_eq!((report.urgent.count, report.urgent.late, report.urgent.delay_ms.max), (2, 2, None));
}

#[test]
fn says_how_much_of_a_delay_the_write_took() {
    let mut story = Story::new();
    let warning = story.at(1.0).call(A, WARNING);
    story.at(1.45).save(&warning);
    story.at(1.6).deliver(&warning, &[B, C]);
    let write_ms = story.breaks(Promise::P6, "only after 600ms; the write took 450ms").urgent.write_ms;
    assert_eq!((write_ms.count, write_ms.max), (1, Some(450.0)));
}

#[test]
fn late_records_are_only_counted_where_the_deadline_is_impossible() {
    let mut story = Story::with(Setup { deadline_is_possible: false, ..setup() });
    story.write(A, WARNING);
    let report = story.finish();
    assert_eq!((report.violation_count, report.urgent.late), (0, 2));
}

#[test]
fn a_newer_pose_is_in_time_but_is_not_the_same_record() {
    let mut story = Story::new();
    let [_, newer] = [1.0, 1.1].map(|at| story.at(at).write(A, POSE));
    story.at(1.2).deliver(&newer, &[B, C]);
    let urgent = story.finish().urgent;
    assert_eq!((urgent.count, urgent.late, urgent.received_share), (4, 0, 0.5));
    assert_eq!((urgent.delay_ms.p50, urgent.delay_ms.max), (Some(100.0), Some(200.0)));
}

#[test]
fn a_missed_pose_is_delayed_until_a_newer_one_comes_however_late() {
    let mut story = Story::new();
    story.link(&[(A, B)]);
    story.at(1.0).write(A, POSE);
    let newer = story.at(11.0).write(A, POSE);
    story.deliver(&newer, &[B]);
    assert_eq!(story.breaks(Promise::P6, "did not get").urgent.delay_ms.max, Some(10_000.0));
}

#[test]
fn only_neighbours_that_stay_awake_and_linked_count() {
    let mut story = Story::new();
    story.at(1.0).write(A, WARNING);
    story.at(1.4).change(B, NodeChange::Pause);
    story.at(1.499).link(&[(A, B)]);
    story.at(5.0).change(B, NodeChange::Resume);
    story.at(5.999).write(A, WARNING);
    story.at(6.0).write(A, WARNING);
    story.at(6.5).link(&[]);
    let report = story.breaks(Promise::P6, "written at 6.000 s");
    assert_eq!((report.urgent.count, report.violations[0].node.as_str()), (1, "b"));
}

#[test]
fn relayed_teammates_have_a_delay_and_no_deadline() {
    let mut story = Story::new();
    story.link(&[(A, B), (B, C)]);
    let warning = story.at(1.0).write(A, WARNING);
    story.at(1.02).deliver(&warning, &[B]);
    story.at(1.9).deliver(&warning, &[C]);
    let cut_short = story.at(10.0).write(A, WARNING);
    story.deliver(&cut_short, &[B]);
    story.at(11.9).link(&[(A, B)]);
    let urgent = story.finish().urgent;
    assert_eq!((urgent.count, urgent.late), (2, 0));
    assert_eq!((urgent.relayed_delay_ms.count, urgent.relayed_delay_ms.p99), (1, Some(900.0)));
}

#[test]
fn a_newcomer_is_a_neighbour_of_those_who_have_heard_of_it() {
    let mut setup = setup();
    setup.team.newcomers = 1;
    let mut story = Story::with(setup);
    let early = story.at(1.0).write(A, WARNING);
    story.deliver(&early, &[B]);
    story.write(C, WARNING);
    story.at(2.0).observe(Observation::TeamGrew(B, 3));
    story.at(3.0).write(C, WARNING);
    let report = story.breaks(Promise::P6, "written at 3.000 s");
    assert_eq!((report.urgent.count, report.urgent.late, report.violations[0].node.as_str()), (2, 1, "b"));
}

#[test]
fn a_slow_spell_excuses_only_the_records_that_meet_it() {
    let late = |slow, written: f64| {
        let mut setup = setup();
        setup.spells.slow.push((slow, Time(10_000_000)..Time(20_000_000)));
        let mut story = Story::with(setup);
        let warning = story.at(written).write(A, WARNING);
        story.deliver(&warning, &[C]);
        story.at(written + 1.0).deliver(&warning, &[B]);
        story
    };
    late(A, 9.6).keeps_all();
    late(B, 19.9).keeps_all();
    for (slow, written) in [(A, 9.4), (B, 20.0), (C, 15.0)] {
        late(slow, written).breaks(Promise::P6, "only after 1s");
    }
}

#[test]
fn a_lowered_expiry_excuses_only_the_nodes_that_disagree() {
    let late = |lowering: &[_], written: f64| {
        let mut setup = setup();
        let change = |&node| (Time(10_000_000), node, WARNING, Duration::from_secs(1));
        setup.expiries.0.extend(lowering.iter().map(change));
        let mut story = Story::with(setup);
        let warning = story.at(written).write(A, WARNING);
        story.deliver(&warning, &[C]);
        story
    };
    late(&[A], 15.0).keeps_all();
    late(&[B], 15.0).keeps_all();
    for (lowering, written) in [(&[A][..], 5.0), (&[C], 15.0), (&[A, B], 15.0)] {
        late(lowering, written).breaks(Promise::P6, "did not get");
    }
}
