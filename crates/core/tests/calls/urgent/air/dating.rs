//! Living records outlast a power cut of their node, if a teammate's clock can date them.

use rille_core::{Start, Token};

use super::*;
use crate::team::{BUDGET, records};

#[test]
fn records_from_before_power_cuts_come_first_and_with_no_gap() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(2, broadcast, Policy::All, 600);
        let (subscription, _) = team.subscribe(1, kind, Start::Token(Token::default()));
        team.group(&[]);
        // The later boots have never met the teammate.
        for payload in ["a", "b", "c"] {
            team.write(0, kind, "", payload.as_bytes());
            team.run(20);
            team.restart(0);
        }
        team.write(0, kind, "", b"d");
        team.run(1);
        team.write(0, kind, "", b"fresh");
        team.group(&[0, 1]);
        let mut given = Vec::new();
        for _ in 0..1500 {
            team.step();
            let events = team.drain(1, subscription).into_iter();
            given.extend(events.map(|event| event.record.map(|record| record.payload.to_vec())));
        }
        assert_eq!(given, records(["a", "b", "c", "d", "fresh"]), "{broadcast}");
        assert_eq!(team.history(0, kind), given);
    }
}

#[test]
fn no_record_is_delivered_that_has_expired_without_power() {
    for (policy, off, alive) in [Policy::All, Policy::Latest, Policy::None]
        .into_iter()
        .flat_map(|policy| [(policy, 25, 2), (policy, 45, 1), (policy, 60, 0)])
    {
        let (mut team, kind) = team(2, true, policy, 60);
        team.group(&[]);
        team.write(0, kind, "old", b"old");
        team.run(20);
        team.write(0, kind, "young", b"young");
        let expired = team.now + Duration::from_secs(60);
        team.now += Duration::from_secs(off);
        team.restart(0);
        assert_eq!(team.history(0, kind), []);
        team.group(&[0, 1]);
        team.run(2);
        let reader = usize::from(policy != Policy::None);
        assert_eq!(team.history(reader, kind).iter().flatten().count(), alive, "{policy:?} {off}");
        team.now = team.now.max(expired);
        (0..2).for_each(|node| assert_eq!(team.history(node, kind), [], "{policy:?} {off}"));
    }
}

#[test]
fn a_teammate_that_has_restarted_dates_nothing() {
    let (mut team, kind) = team(2, true, Policy::All, 600);
    team.group(&[]);
    team.write(0, kind, "", b"steep");
    (0..2).for_each(|node| team.restart(node));
    team.group(&[0, 1]);
    team.run(5);
    (0..2).for_each(|node| assert_eq!(team.history(node, kind), []));
}

#[test]
fn a_witness_that_is_met_late_still_brings_the_records_and_none_is_saved_twice() {
    let (mut team, kind) = team(3, true, Policy::All, 600);
    team.group(&[]);
    team.write(0, kind, "", b"before");
    (0..2).for_each(|node| team.restart(node));
    team.group(&[0, 1]);
    for (payload, nodes) in [("first", &[0, 1][..]), ("second", &[0, 1, 2])] {
        team.group(nodes);
        team.run(3);
        let receipt = team.write(0, kind, "", payload.as_bytes());
        team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.run(3);
    }
    (0..3).for_each(|node| assert_eq!(team.history(node, kind), records(["before", "first", "second"])));
    let mut saved = team.export(1, kind);
    saved.sort();
    assert_eq!(saved, records(["before", "first", "second"]));
}

#[test]
fn a_value_that_is_dated_late_replaces_no_later_one() {
    for policy in [Policy::Latest, Policy::None] {
        let (mut team, kind) = team(2, true, policy, 600);
        team.group(&[]);
        team.wall_ms = 1_000_000;
        team.write(0, kind, "mode", b"driving");
        team.write(0, kind, "light", b"on");
        team.wall_ms = 1;
        team.restart(0);
        team.write(0, kind, "mode", b"stuck");
        team.group(&[0, 1]);
        team.run(3);
        for node in 0..=usize::from(policy == Policy::Latest) {
            let values = ["mode", "light"].map(|key| team.get(node, kind, key));
            assert_eq!(values[..], records(["stuck", "on"]), "{policy:?} {node}");
        }
    }
}

#[test]
fn pruning_spares_the_records_that_may_yet_be_dated() {
    let mut team = Script::new(2, BUDGET);
    let kind = team.add_urgent_type(Policy::All, Duration::from_secs(600));
    team.run(1);
    team.group(&[]);
    team.write(0, kind, "", b"steep");
    team.restart(0);
    team.fill(0);
    team.run(12);
    team.prune(0);
    team.group(&[0, 1]);
    team.run(3);
    assert_eq!(team.history(1, kind), records(["steep"]));
}

#[test]
fn a_value_that_expires_early_does_not_give_way_to_the_one_that_it_has_beaten() {
    let (mut team, kind) = team(2, true, Policy::Latest, 40);
    team.group(&[]);
    team.now += Duration::from_secs(20);
    team.wall_ms = 1_000_000;
    team.write(1, kind, "road", b"open");
    // This boot meets nobody, so its value is dated as if the sleep had come after it.
    team.restart(0);
    team.wall_ms += 10_000;
    team.write(0, kind, "road", b"blocked");
    team.restart(0);
    team.group(&[0, 1]);
    team.run(3);
    (0..2).for_each(|node| assert_eq!(team.get(node, kind, "road"), Some("blocked".into())));
    for second in 0..45 {
        team.run(1);
        for node in 0..2 {
            assert_ne!(team.get(node, kind, "road"), Some("open".into()), "node {node} after {second} s");
        }
    }
}
