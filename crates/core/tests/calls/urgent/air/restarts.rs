//! A node that has restarted gets living values again.

use rille_core::{Keys, Start, Token};

use super::*;

#[test]
fn a_value_that_a_relay_offered_first_still_comes_from_its_origin() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(3, broadcast, Policy::Latest, 10);
        team.write(0, kind, "mode", b"reversing");
        team.run(1);
        team.restart(2);
        play(&mut team, 2000, chain);
        assert_eq!(team.history(2, kind), [], "the relay may not have the newest that was shown");
        team.run(2);
        assert_eq!(team.history(2, kind), [Some(b"reversing".into())], "{broadcast}");
    }
}

#[test]
fn a_node_two_hops_away_gets_the_records_of_every_boot() {
    for (broadcast, policy) in [(false, Policy::All), (true, Policy::All), (true, Policy::Latest)] {
        let (mut team, kind) = team(3, broadcast, policy, 600);
        play(&mut team, 10_000, chain);
        for boot in 0..6 {
            // Each boot numbers its parts from a little further on, so its predecessor's frontier lies beyond them.
            let keys: Vec<_> = (0..40 - boot * 6).map(|key| format!("{boot} {key}")).collect();
            let records: Vec<_> = keys.iter().map(|key| (key.as_str(), &b""[..])).collect();
            team.call_write(0, kind, &records).unwrap();
            play(&mut team, 6000, chain);
            assert_eq!(
                team.history(2, kind).len(),
                team.history(1, kind).len(),
                "{broadcast} {policy:?} {boot}"
            );
            team.restart(0);
            play(&mut team, 1000, chain);
        }
    }
}

#[test]
fn a_node_that_was_away_gets_the_living_records_of_an_origin_that_has_lost_power_since() {
    for (broadcast, policy) in
        [false, true].into_iter().flat_map(|on| [(on, Policy::All), (on, Policy::Latest)])
    {
        for links in [chain, everybody] {
            let (mut team, kind) = team(3, broadcast, policy, 60);
            team.group(&[0, 1]);
            team.run(10);
            team.write(0, kind, "mode", b"stuck");
            team.run(1);
            team.restart(0);
            if policy == Policy::Latest {
                team.write(0, kind, "light", b"on");
            }
            team.run(1);
            play(&mut team, 6000, links);
            assert!(team.history(2, kind).contains(&Some(b"stuck".into())), "{broadcast} {policy:?}");
            assert_eq!(team.nodes[1].status(team.now).peers[1].owed_time_sensitive, 0);
        }
    }
}

/// Node 1 holds `count` living records of node 0, which has since lost power and written one more. Node 2 has been away.
/// `is_dated`: whether node 0 can date them.
pub fn after_a_power_cut(
    broadcast: bool,
    count: u8,
    is_dated: bool,
) -> (Script, TypeId, Vec<Option<Vec<u8>>>) {
    let (mut team, kind) = team(3, broadcast, Policy::All, 60);
    if !is_dated {
        team.restart_undated(0);
    }
    team.group(&[0, 1]);
    team.run(10);
    for record in 0..=count {
        if record == count {
            team.run(1);
            team.restart(0);
        }
        team.write(0, kind, "", &noise(record.into(), 400));
        (0..50).for_each(|_| team.step());
    }
    team.run(1);
    (team, kind, (0..=count).map(|record| Some(noise(record.into(), 400))).collect())
}

#[test]
fn a_node_that_was_away_gets_a_stream_from_before_and_after_its_origins_power_cut() {
    for (broadcast, count) in [(false, 1), (true, 1), (false, 200), (true, 200)] {
        for (links, is_dated) in
            [chain, everybody].into_iter().flat_map(|links| [(links, false), (links, true)])
        {
            let (mut team, kind, all) = after_a_power_cut(broadcast, count, is_dated);
            play(&mut team, 14_000, links);
            assert!(team.history(2, kind) == all, "{broadcast} {count}");
            assert_eq!(team.nodes[1].status(team.now).peers[1].owed_time_sensitive, 0);
        }
    }
}

#[test]
fn a_restart_after_a_power_cut_does_not_end_the_relaying_of_the_records_from_before() {
    for (broadcast, count) in [(false, 1), (true, 1), (false, 200), (true, 200)] {
        for (links, is_dated) in
            [chain, everybody].into_iter().flat_map(|links| [(links, false), (links, true)])
        {
            let (mut team, kind, all) = after_a_power_cut(broadcast, count, is_dated);
            team.restart_process(0);
            team.run(3);
            play(&mut team, 14_000, links);
            assert!(team.history(2, kind) == all, "{broadcast} {count}");
        }
    }
}

#[test]
fn boots_that_wait_in_vain_for_an_expired_record_come_in_their_order() {
    for (broadcast, has_survivors) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut team, kind) = team(3, broadcast, Policy::All, 60);
        team.group(&[0, 1]);
        team.write(0, kind, "", b"expired");
        team.run(65);
        let mut expected = vec![None];
        for boot in 0..5 {
            team.write(0, kind, "", &[boot]);
            expected.push(Some(vec![boot]));
            if has_survivors {
                team.restart_process(0);
            }
            team.run(2);
            team.restart(0);
            team.run(1);
        }
        play(&mut team, 8000, chain);
        assert_eq!(team.history(2, kind), expected, "{broadcast} {has_survivors}");
    }
}

#[test]
fn a_new_record_does_not_wait_for_undated_ones_from_before_a_power_cut_and_they_never_follow_it() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(3, broadcast, Policy::All, 60);
        let all = [0, 1].map(|record| Some(noise(record, 400)));
        team.restart_undated(0);
        team.group(&[0, 1]);
        team.write(0, kind, "", &noise(0, 400));
        team.run(1);
        team.group(&[]);
        team.restart(0);
        team.write(0, kind, "", &noise(1, 400));
        team.run(1);
        team.group(&[0, 2]);
        team.restart_process(0);
        team.call_write(0, kind, &[("", b"new")]).unwrap();
        (0..250).for_each(|_| team.step());
        let (subscription, mut token) = team.subscribe(2, kind, Start::Token(Token::default()));
        let events = team.drain(2, subscription);
        events.iter().for_each(|event| token.advance(event));
        let payloads: Vec<_> = events.into_iter().map(|it| it.record.map(|it| it.payload.to_vec())).collect();
        assert_eq!(payloads, [None, all[1].clone(), Some(b"new".into())]);
        play(&mut team, 4000, everybody);
        assert_eq!(team.drain(2, subscription), []);
        assert_eq!(team.events(2, kind, Start::Token(token)), []);
        assert_eq!(team.history(2, kind), [all[0].clone(), all[1].clone(), Some(b"new".into())]);
    }
}

#[test]
fn a_node_that_meets_a_rebooted_origin_before_the_relay_gets_no_gap() {
    let (mut team, kind, all) = after_a_power_cut(true, 1, true);
    team.group(&[0, 2]);
    team.run(4);
    let (subscription, _) = team.subscribe(2, kind, Start::Token(Token::default()));
    let mut events = team.drain(2, subscription);
    play(&mut team, 4000, everybody);
    events.extend(team.drain(2, subscription));
    let payloads: Vec<_> = events.into_iter().map(|it| it.record.map(|it| it.payload.to_vec())).collect();
    assert!(payloads == all, "the earlier record is a gap");
}

#[test]
fn a_new_record_that_is_lost_waits_for_none_that_a_restarted_listeners_token_has_passed() {
    for (broadcast, missed) in [(false, 0), (true, 0), (false, 3), (true, 3)] {
        let (mut team, kind) = team(2, broadcast, Policy::All, 600);
        for seed in 0..600 {
            team.write(0, kind, "", &noise(seed, 1000));
            play(&mut team, 60, everybody);
        }
        let (subscription, mut token) = team.subscribe(1, kind, Start::Token(Token::default()));
        team.drain(1, subscription).iter().for_each(|event| token.advance(event));
        team.group(&[]);
        (0..missed).for_each(|_| _ = team.write(0, kind, "", b"missed"));
        team.restart(1);
        team.run(1);
        play(&mut team, 1000, everybody);
        team.call_write(0, kind, &[("", b"new")]).unwrap();
        play(&mut team, 100, |from, _, _| from != 0);
        play(&mut team, 390, everybody);
        let events = team.events(1, kind, Start::Token(token));
        assert!(events.len() == missed + 1 && events.iter().all(Option::is_some), "{broadcast} {missed}");
    }
}

/// Node 1 has shown a value of node 0, which has left. Node 1 and its neighbour have then lost power.
fn after_losing_a_value(outage: u64) -> (Script, TypeId) {
    let (mut team, kind) = team(3, true, Policy::Latest, 60);
    team.write(0, kind, "gate", b"shut");
    team.run(1);
    team.group(&[1, 2]);
    team.now += Duration::from_secs(outage);
    (1..3).for_each(|node| team.restart(node));
    team.run(5);
    (team, kind)
}

/// The number of values that node 1 gives, and whether it says that it is in step.
fn read_gate(team: &mut Script, kind: TypeId) -> (usize, bool) {
    let values = team.read(1, kind, Keys::One("gate".into()));
    (values.records.len(), values.in_step)
}

#[test]
fn a_read_is_not_in_step_while_a_value_that_was_shown_is_missing_and_may_live() {
    for (outage, values) in [(0, 1), (100, 0)] {
        let (mut team, kind) = after_losing_a_value(outage);
        assert_eq!(read_gate(&mut team, kind), (0, false), "{outage}");
        assert!(team.read(1, kind, Keys::One("other".into())).in_step);
        team.group(&[0, 1, 2]);
        team.run(3);
        assert_eq!(read_gate(&mut team, kind), (values, true), "{outage}");
    }
}

#[test]
fn it_is_once_that_value_has_surely_expired() {
    let (mut team, kind) = after_losing_a_value(0);
    team.run(57);
    assert_eq!(read_gate(&mut team, kind), (0, true), "by the node's running time");

    let (mut team, kind) = super::team(3, true, Policy::Latest, 60);
    team.write(0, kind, "gate", b"shut");
    team.run(1);
    team.group(&[1, 2]);
    team.now += Duration::from_secs(100);
    team.restart(1);
    team.run(3);
    assert_eq!(read_gate(&mut team, kind), (0, true), "by a teammate's clock");
}

#[test]
fn it_is_once_its_origin_has_not_sent_it() {
    let (mut team, kind) = after_losing_a_value(100);
    team.restart(0);
    team.group(&[0, 1, 2]);
    team.run(3);
    assert_eq!(read_gate(&mut team, kind), (0, true));
}

/// An observer has no copy to date, and the origin is away. A second restart has no downtime of its own.
#[test]
fn the_time_that_an_observer_was_off_counts_against_a_missing_value() {
    use rille_types::Role::{Observer, Voter};
    for (is_power_cut, outage) in [(false, 70), (true, 70), (false, 40), (true, 40)] {
        let mut team = crate::roles::team_of(&[Voter, Observer, Voter], None);
        let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(60));
        team.run(3);
        team.group(&[0, 1]);
        team.write(0, kind, "gate", b"shut");
        team.run(1);
        team.group(&[]);
        team.now += Duration::from_secs(outage);
        if is_power_cut {
            team.restart(1)
        } else {
            team.restart_process(1)
        }
        team.group(&[1, 2]);
        team.run(5);
        if outage < 60 {
            team.run(53 - outage);
            assert_eq!(read_gate(&mut team, kind), (0, false), "it still lives, {is_power_cut}");
            team.run(8);
        } else {
            assert_eq!(read_gate(&mut team, kind), (0, true), "{is_power_cut}");
            team.run(5);
            team.restart(1);
            team.run(5);
        }
        assert_eq!(read_gate(&mut team, kind), (0, true), "{is_power_cut} {outage}");
    }
}
