//! Time-sensitive records that outlive boots.

use std::time::Duration;

use rille_check::*;

use crate::story::*;

/// Records live for a day, and only `b` hears `a`. That has been so for ten seconds.
fn long_lived() -> Story {
    let mut setup = Setup { deadline_is_possible: false, ..setup() };
    let limits = setup.team.types.iter_mut().filter_map(|kind| kind.limits.as_mut());
    limits.for_each(|limits| limits.expiry = Duration::from_secs(86_400));
    let mut story = Story::with(setup);
    story.link(&[(A, B), (B, C)]);
    story.at(10.0);
    story
}

/// `a` writes a record that only its own application gets, and then its boot ends.
fn written_before(end: NodeChange, kind: rille_types::TypeId) -> (Story, Record) {
    let mut story = long_lived();
    let record = story.write(A, kind);
    story.deliver(&record, &[A]);
    story.at(11.0).change(A, end);
    story.at(12.0).change(A, NodeChange::PowerOn);
    story.at(20.0);
    (story, record)
}

#[test]
fn a_record_is_owed_after_a_restart() {
    written_before(NodeChange::Stop, WARNING).0.breaks(Promise::P3, "never got");
    written_before(NodeChange::Stop, POSE).0.breaks(Promise::P4, "did not end with the living");
    for kind in [WARNING, POSE] {
        let (mut story, record) = written_before(NodeChange::Stop, kind);
        assert!(!story.is_settled());
        story.deliver(&record, &[B, C]);
        assert!(story.is_settled());
        story.keeps_all();
    }
}

#[test]
fn no_gap_may_stand_for_it() {
    let (mut story, record) = written_before(NodeChange::Stop, WARNING);
    story.deliver(&record, &[B]);
    story.gap(&record, C);
    story.breaks(Promise::P3, "needless gap");
}

#[test]
fn after_a_power_cut_it_is_owed_only_while_a_witness_runs() {
    written_before(NodeChange::PowerOff, WARNING).0.breaks(Promise::P3, "b's clock could date");
    let (mut story, _) = written_before(NodeChange::PowerOff, WARNING);
    story.restart(B, None);
    story.keeps_all();
}

#[test]
fn after_a_power_cut_a_gap_needs_a_meeting_with_a_node_that_is_no_witness() {
    let gaps = |links: &[_]| {
        let (mut story, record) = written_before(NodeChange::PowerOff, WARNING);
        story.link(links);
        story.at(21.0).gap(&record, C);
        story.deliver(&record, &[B]);
        story
    };
    gaps(&[(A, B), (B, C)]).breaks(Promise::P3, "needless gap");
    gaps(&[(A, C)]).keeps_all();
}

#[test]
fn a_teammates_copy_is_owed_until_that_teammate_restarts() {
    let copied = || {
        let mut story = long_lived();
        story.restart(B, None);
        let record = story.at(12.0).write(A, WARNING);
        story.deliver(&record, &[A, B]);
        story.at(13.0).restart(A, None);
        story
    };
    copied().breaks(Promise::P3, "never got");
    let mut story = copied();
    story.restart(B, None);
    story.keeps_all();
}

#[test]
fn a_record_is_not_owed_once_its_origin_has_lost_its_disk() {
    let (mut story, _) = written_before(NodeChange::Stop, WARNING);
    story.wipe(A);
    story.keeps_all();
}

#[test]
fn a_gap_counts_for_a_record_without_a_receipt_that_turns_up_only_later() {
    let mut story = Story::unsettled();
    let cut_off = story.call(A, WARNING);
    story.restart(A, None);
    let second = story.write(A, WARNING);
    story.gap(&cut_off, A);
    story.deliver(&second, &[A]);
    story.deliver(&cut_off, &[B]);
    story.restart(A, None);
    let third = story.write(A, WARNING);
    story.deliver(&third, &[A]);
    assert_eq!(story.checker.violation_count(), 0);
}

#[test]
fn a_teammate_that_has_it_must_pass_it_on_while_its_origin_is_away() {
    for is_held in [false, true] {
        let mut story = long_lived();
        let record = story.write(A, WARNING);
        story.deliver(&record, &[A, B][..1 + usize::from(is_held)]);
        story.at(11.0).link(&[(B, C)]);
        story.at(60.0).observe(Observation::CaughtUp(C));
        assert_eq!(story.checker.violation_count(), u64::from(is_held));
    }
}

#[test]
fn a_voter_logs_what_it_is_given_unless_it_is_stopped_at_once() {
    let given = |stops_at: f64, is_logged: bool| {
        let mut story = long_lived();
        let record = story.write(A, WARNING);
        story.deliver(&record, &[A, B, C]);
        story.at(stops_at).restart(B, None);
        story.at(40.0).observe(Observation::Logged(B, Vec::from_iter(is_logged.then_some(record))));
        story
    };
    given(30.0, false).breaks(Promise::P2, "has not logged it");
    given(30.0, true).keeps_all();
    given(10.5, false).keeps_all();
}

#[test]
fn a_voter_logs_a_record_to_which_it_gives_another_second() {
    let given = |is_rebooted: bool, left_ms: u64| {
        let mut setup = Setup { deadline_is_possible: false, ..setup() };
        let limits = setup.team.types.iter_mut().filter_map(|kind| kind.limits.as_mut());
        limits.for_each(|limits| limits.expiry = Duration::from_secs(20));
        let mut story = Story::with(setup);
        let record = story.at(10.0).write(A, WARNING);
        story.deliver(&record, &[A, C]);
        if is_rebooted {
            story.at(11.0).restart(A, None);
        }
        story.at(27.0).observe(Observation::Lives(B, record.id, Duration::from_millis(left_ms)));
        story.deliver(&record, &[B]);
        story.at(40.0).observe(Observation::Logged(B, Vec::new()));
        story
    };
    for is_rebooted in [false, true] {
        given(is_rebooted, 1000).breaks(Promise::P2, "has not logged it");
        given(is_rebooted, 900).keeps_all();
    }
}

#[test]
fn damage_excuses_only_a_record_that_was_logged_by_then_and_is_given_in_that_boot() {
    for (was_logged, restarts) in [(true, false), (false, false), (true, true)] {
        let mut story = long_lived();
        let record = story.write(A, WARNING);
        story.deliver(&record, &[A, C]);
        story.observe(Observation::Logged(B, Vec::from_iter(was_logged.then(|| record.clone()))));
        story.change(B, rille_check::NodeChange::Damage);
        if restarts {
            story.restart(B, None);
        }
        story.deliver(&record, &[B]);
        story.at(40.0).observe(Observation::Logged(B, Vec::new()));
        match was_logged && !restarts {
            true => story.keeps_all(),
            false => drop(story.breaks(Promise::P2, "has not logged it")),
        }
    }
}
