use std::time::Duration;

use rille_check::{NodeChange, Observation, Outcome, Phase, Promise, Request, Setup};
use rille_types::{NodeId, NodeSet, Time};

use crate::story::*;

/// A's warning reaches everybody, and its wait ends in "expired" at `end`.
fn expire(mut story: Story, end: f64, meanwhile: impl Fn(&mut Story)) -> Story {
    let warning = story.at(1.0).write(A, WARNING);
    story.deliver(&warning, &[A, B, C]);
    meanwhile(story.at(2.0));
    story.at(end).observe(Observation::Expired(warning.id));
    story
}

#[test]
fn a_wait_may_expire_only_without_a_lasting_neighbour_on_a_calm_radio() {
    expire(Story::new(), 3.0, |story| story.link(&[(A, C)])).breaks(Promise::Service, "c was a neighbour");
    expire(Story::new(), 3.0, |story| story.link(&[(B, C)])).keeps_all();
    expire(Story::with(Setup { slowness: 1.5, ..setup() }), 3.0, |_| {}).keeps_all();
}

#[test]
fn a_wait_may_expire_beside_a_newcomer_that_its_node_has_not_heard_of() {
    let story = || {
        let mut setup = setup();
        setup.team.newcomers = 1;
        Story::with(setup)
    };
    expire(story(), 3.0, |story| story.link(&[(A, C)])).keeps_all();
    let mut acquainted = story();
    acquainted.at(0.5).observe(Observation::TeamGrew(A, 3));
    expire(acquainted, 3.0, |story| story.link(&[(A, C)])).breaks(Promise::Service, "c was a neighbour");
}

#[test]
fn a_wait_may_expire_early_only_after_a_restart() {
    expire(Story::new(), 2.5, |story| story.link(&[])).breaks(Promise::Service, "still alive");
    expire(Story::new(), 2.5, |story| story.restart(A, None)).keeps_all();
}

#[test]
fn objects_to_catching_up_on_an_intact_disk() {
    let mut story = Story::new();
    story.restart(A, None);
    story.observe(Observation::CatchingUp { node: A, kind: TILE, for_floors: true });
    story.breaks(Promise::Service, "its disk is intact");
}

#[test]
fn catching_up_must_end_unless_it_is_for_floors() {
    let wiped = |for_floors| {
        let mut story = Story::new();
        story.wipe(A);
        story.observe(Observation::CatchingUp { node: A, kind: TILE, for_floors });
        story
    };
    wiped(true).keeps_all();
    wiped(false).breaks(Promise::Service, "has been catching up");
    let mut story = wiped(false);
    assert!(!story.is_settled());
    story.read(A, TILE, false, &[]);
    story.keeps_all();
}

#[test]
fn a_node_catches_up_again_only_while_a_teammate_may_have_news_of_its_lost_disk() {
    let again = |at, has_fault| {
        let mut story = Story::unsettled();
        story.wipe(A);
        story.read(A, TILE, false, &[]);
        story.at(at);
        if has_fault {
            story.wipe(A);
        }
        story.observe(Observation::CatchingUp { node: A, kind: TILE, for_floors: false });
        story
    };
    again(10.0, false).keeps_all();
    again(30.0, true).keeps_all();
    again(30.0, false).breaks(Promise::Service, "has met since its fault");
}

#[test]
fn a_claim_may_be_slow_only_while_the_team_is_apart() {
    let granted_after = |reunion| {
        let mut story = Story::new();
        story.link(&[(A, B)]);
        let call = story.ask(A, Request::Claim("task".into()));
        story.at(reunion).link(&[(A, B), (A, C), (B, C)]);
        story.at(50.0).answer(call, Outcome::Granted { fence: 1 });
        story
    };
    granted_after(40.0).keeps_all();
    granted_after(20.0).breaks(Promise::Service, "the team was together");
}

#[test]
fn a_disk_may_be_full_only_of_records_that_are_new_or_owed() {
    let refused = |at, receivers: &[_]| {
        let mut setup = Setup { settle: Duration::ZERO, ..setup() };
        setup.team.disk_budget = Some(4 << 20);
        let mut story = Story::with(setup);
        let record = story.write_sized(A, FINDING, 3 << 20, Phase::Run);
        story.deliver(&record, receivers);
        story.at(at).observe(Observation::NoRoom(A));
        story
    };
    refused(15.0, &[A, B, C]).keeps_all();
    refused(30.0, &[A, B]).keeps_all();
    refused(30.0, &[A, B, C]).breaks(Promise::Service, "for want of room");
}

#[test]
fn objects_to_a_class_that_stands_still_between_neighbours() {
    for (delay, is_linked) in [(15.0, true), (30.0, true), (30.0, false)] {
        let mut story = Story::unsettled();
        story.link(if is_linked { &[(A, B)] } else { &[] });
        let record = story.write(A, FINDING);
        story.at(delay).deliver(&record, &[B]);
        assert_eq!(story.checker.violation_count(), u64::from(delay > 20.0 && is_linked));
    }
}

/// Has `node` write a warning, which is refused as over the rate.
fn refuse(story: &mut Story, node: NodeId) {
    let call = story.call(node, WARNING).id.seq;
    story.observe(Observation::OverRate(call));
    story.observe(Observation::WriteRefused { call, reason: String::new(), expected: true });
}

#[test]
fn only_the_node_that_exceeds_the_max_rate_may_be_refused_and_only_then() {
    let after_a_burst = |node, at| {
        let mut story = Story::with(Setup { deadline_is_possible: false, settle: Duration::ZERO, ..setup() });
        (0..110).for_each(|_| _ = story.at(1.0).write(A, WARNING));
        refuse(story.at(at), node);
        story
    };
    after_a_burst(A, 1.0).keeps_all();
    after_a_burst(B, 1.0).breaks(Promise::Service, "within its `max_rate`");
    after_a_burst(A, 1.2).breaks(Promise::Service, "within its `max_rate`");
}

#[test]
fn an_overload_excuses_refusals_only_while_it_lasts() {
    let refused_at = |at| {
        let mut story =
            Story::with(Setup { overloads: vec![(WARNING, Time::ZERO..Time(5_000_000))], ..setup() });
        refuse(story.at(at), A);
        story
    };
    refused_at(4.9).keeps_all();
    refused_at(5.0).breaks(Promise::Service, "air to spare");
}

#[test]
fn a_slow_radio_excuses_refusals_only_while_it_links_nodes_that_the_first_does_not() {
    let refused_with = |first| {
        let further_overloads = vec![vec![(WARNING, Time::ZERO..Time::NEVER)]];
        let mut story = Story::with(Setup { further_overloads, ..setup() });
        story.observe(Observation::Links(vec![vec![first; 3], vec![NodeSet::all(3); 3]]));
        refuse(story.at(1.0), A);
        story
    };
    refused_with(NodeSet::EMPTY).keeps_all();
    refused_with(NodeSet::all(3)).breaks(Promise::Service, "air to spare");
}

#[test]
fn a_newcomer_that_has_the_roster_must_be_taken_up_by_its_only_neighbour() {
    let mut setup = Setup { settle: std::time::Duration::ZERO, ..setup() };
    setup.team.newcomers = 1;
    let mut story = Story::with(setup);
    story.link(&[(B, C)]);
    let finding = story.at(1.0).write(A, FINDING);
    story.observe(Observation::TeamGrew(B, 3));
    story.at(25.0).link(&[(A, C)]);
    story.at(90.0).deliver(&finding, &[C]);
    story.breaks(Promise::Service, "since 45.000 s");
}

#[test]
fn a_newcomer_is_starved_once_its_neighbour_has_heard_of_it_or_must_have() {
    let wait = |grown: Option<_>, links: &[_]| {
        let mut setup = Setup { settle: std::time::Duration::ZERO, ..setup() };
        setup.team.newcomers = 1;
        let mut story = Story::with(setup);
        story.link(links);
        let finding = story.at(1.0).write(A, FINDING);
        grown.into_iter().for_each(|node| story.observe(Observation::TeamGrew(node, 3)));
        story.at(50.0).deliver(&finding, &[C]);
        story
    };
    wait(None, &[(A, C), (A, B)]).keeps_all();
    wait(Some(B), &[(A, C)]).keeps_all();
    wait(Some(A), &[(A, C)]).breaks(Promise::Service, "since 1.000 s");
    wait(Some(B), &[(A, C), (A, B)]).breaks(Promise::Service, "since 21.000 s");
}

/// A claim at the start, which is granted after 50 s.
fn slow_claim(mut story: Story) -> Story {
    let call = story.ask(A, Request::Claim("task".into()));
    story.at(50.0).answer(call, Outcome::Granted { fence: 1 });
    story
}

#[test]
fn a_slow_scenario_stretches_the_limit_of_a_claim() {
    slow_claim(Story::with(Setup { slowness: 2.6, ..setup() })).keeps_all();
    slow_claim(Story::with(Setup { slowness: 2.4, ..setup() })).breaks(Promise::Service, "was together");
}

#[test]
fn a_full_disk_excuses_a_slow_claim_only_while_it_lasts() {
    let full_until = |until| {
        let mut setup = setup();
        setup.spells.full.push((B, Time(15_000_000)..Time(until)));
        slow_claim(Story::with(setup))
    };
    full_until(35_000_000).keeps_all();
    full_until(25_000_000).breaks(Promise::Service, "since 25.000 s");
}

#[test]
fn a_team_is_together_without_its_retired_nodes() {
    let mut story = Story::new();
    story.change(C, NodeChange::Retire);
    slow_claim(story).breaks(Promise::Service, "was together");
}

#[test]
fn a_lost_disk_excuses_a_standstill_only_while_a_teammate_is_away() {
    let stalled = |links: &[_]| {
        let mut story = Story::unsettled();
        story.wipe(C);
        story.link(links);
        let record = story.at(5.0).write(A, FINDING);
        story.at(40.0).deliver(&record, &[B]);
        story
    };
    stalled(&[(A, B)]).keeps_all();
    stalled(&[(A, B), (A, C), (B, C)]).breaks(Promise::Service, "nothing of its urgency moved");
}

#[test]
fn a_value_that_a_cursor_repeats_has_not_been_waited_for() {
    let mut story = Story::unsettled();
    let value = story.at(1.0).write_version(A, 7);
    story.deliver(&value, &[B]);
    story.at(50.0).deliver(&value, &[B]);
    assert_eq!(story.checker.violation_count(), 0);
    let value = story.write_version(A, 8);
    story.at(100.0).deliver(&value, &[B]);
    story.breaks(Promise::Service, "nothing of its urgency moved");
}
