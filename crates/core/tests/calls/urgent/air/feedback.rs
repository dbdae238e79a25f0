//! Feedback costs air only for what has changed, and leaves room for bulk.

use super::*;
use crate::team::ALL;

const DAY: u64 = 24 * 3600;

/// The bytes of feedback, summaries and greetings that the team has sent, and those of time-sensitive records.
fn sent(team: &Script) -> (u64, u64) {
    let sent = team.nodes.iter().map(|node| node.counters().sent);
    sent.fold((0, 0), |(control, urgent), sent| (control + sent.control, urgent + sent.urgent))
}

/// What the team sends in ten seconds, after ten in which it could settle.
fn steady_cost(team: &mut Script) -> (u64, u64) {
    team.run(10);
    let before = sent(team);
    team.run(10);
    (sent(team).0 - before.0, sent(team).1 - before.1)
}

/// A team of four with `count` time-sensitive types whose records live for a day.
fn team_with_types(broadcast: bool, policy: Policy, count: usize) -> (Script, Vec<TypeId>) {
    let (mut team, first) = team(4, broadcast, policy, DAY);
    let more = (1..count).map(|_| team.add_urgent_type(policy, Duration::from_secs(DAY)));
    let kinds = [first].into_iter().chain(more).collect();
    team.run(3);
    (team, kinds)
}

#[test]
fn the_living_records_of_old_boots_cost_no_air() {
    for (broadcast, policy) in [(true, Policy::All), (true, Policy::Latest), (false, Policy::All)] {
        let (mut team, kind) = team(4, broadcast, policy, DAY);
        let (idle, _) = steady_cost(&mut team);
        for cut in 0..10 {
            (0..3).for_each(|node| _ = team.write(node, kind, &format!("{node} {cut}"), b"crevasse"));
            team.run(1);
            (0..3).for_each(|node| team.restart(node));
            team.run(1);
        }
        let (control, urgent) = steady_cost(&mut team);
        assert!(control < idle + 1000 && urgent == 0, "{broadcast} {policy:?}: {idle}, {control}, {urgent}");
        assert_eq!(team.history(3, kind).len(), 30);
    }
}

#[test]
fn types_that_nobody_writes_any_more_cost_no_air_and_reach_a_node_that_restarts() {
    for broadcast in [true, false] {
        let (mut team, kinds) = team_with_types(broadcast, Policy::Latest, 60);
        let (idle, _) = steady_cost(&mut team);
        for (node, kind) in (0..4).flat_map(|node| kinds.iter().map(move |kind| (node, *kind))) {
            team.write(node, kind, &node.to_string(), b"ready");
        }
        team.run(5);
        team.restart(3);
        team.run_lossy(10_000, 20, 1);
        let (control, urgent) = steady_cost(&mut team);
        assert!(control < idle + 1000 && urgent == 0, "{broadcast}: {idle}, {control}, {urgent}");
        assert!(kinds.iter().all(|kind| team.history(3, *kind).len() == 4), "{broadcast}");
    }
}

#[test]
fn many_busy_types_leave_the_air_to_bulk() {
    let (mut team, kinds) = team_with_types(true, Policy::Latest, 100);
    (0..100).for_each(|seed| _ = team.write(0, ALL, "", &noise(seed, 20_000)));
    let before = sent(&team).0;
    for kind in kinds.iter().cycle().take(500) {
        (0..4).for_each(|node| _ = team.call_write(node, *kind, &[("", b"ready")]).unwrap());
        play(&mut team, 20, everybody);
    }
    let share = (sent(&team).0 - before) as f64 / 1_250_000.0;
    assert!(share < 0.2, "feedback took {share} of the air");
}

#[test]
fn a_record_that_is_lost_after_a_long_quiet_is_sent_again() {
    for broadcast in [true, false] {
        for links in [everybody, chain] {
            let (mut team, kind) = team(3, broadcast, Policy::All, DAY);
            for count in 1..4 {
                team.call_write(0, kind, &[("", b"crevasse")]).unwrap();
                play(&mut team, 800, |from, to, frame| to != 2 && links(from, to, frame));
                play(&mut team, 10_000, links);
                assert_eq!(team.history(2, kind).len(), count, "{broadcast}");
            }
        }
    }
}

#[test]
fn a_sender_that_has_missed_every_holding_is_told_again() {
    for broadcast in [true, false] {
        let (mut team, kind) = team(2, broadcast, Policy::All, DAY);
        team.write(0, kind, "", b"crevasse");
        play(&mut team, 10_000, |from, _, _| from == 0);
        assert_eq!(steady_cost(&mut team).1, 0, "{broadcast}");
        assert_eq!(team.nodes[0].status(team.now).peers[0].owed_time_sensitive, 0);
    }
}
