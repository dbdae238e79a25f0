//! Retiring a node, which may turn out to be running.

use std::time::Duration;

use rille_claims::{Objection, Outcome, Request};
use rille_core::{Keys, Notice, Read, Receipt};
use rille_log::SimDisk;
use rille_types::NodeId;

use crate::team::*;

const RETIRED: usize = 2;

/// A team that has parts of one record of its last node, and is retiring that node.
fn retiring() -> (Script, Receipt) {
    retire_in(Script::new(3, None))
}

/// Steps until something has happened, or for two seconds.
fn step_until(team: &mut Script, has_happened: impl Fn(&Script) -> bool) {
    let limit = team.now + Duration::from_secs(2);
    while team.now < limit && !has_happened(team) {
        team.step();
    }
}

fn retire_in(mut team: Script) -> (Script, Receipt) {
    team.run(2);
    let receipt = team.write(RETIRED, ALL, "", &[1; 1_000_000]);
    if !team.team.radio.broadcast {
        // Here each teammate misses other bytes, so they may have no hole in common. A new boot is told where the run
        // ends, which makes one of all that has not come.
        team.restart(0);
        // The record is far from whole by then.
        step_until(&mut team, |team| team.nodes[0].counters().bulk_useful > 0);
    }
    for in_range in [true, false, true, false] {
        team.in_range[RETIRED] = in_range;
        // Some more of the record leaves, in a slot that may be a round away.
        let sent = |team: &Script| team.nodes[RETIRED].counters().sent.bulk;
        let enough = sent(&team) + 10_000;
        step_until(&mut team, |team| sent(team) >= enough);
    }
    team.nodes[0].claim(team.now, Request::Retire(NodeId(RETIRED as u8))).unwrap();
    for node in &team.nodes[..RETIRED] {
        assert!(node.counters().bulk_useful < 1_000_000, "a teammate has all of the record");
    }
    (team, receipt)
}

#[test]
fn a_record_of_a_retired_node_is_a_gap_to_all_or_to_none() {
    for restarts in [false, true] {
        let (mut team, _) = retiring();
        let step = |_| {
            team.step();
            (0..2).find(|&node| team.nodes[node].counters().holes_given_up > 0)
        };
        let first = (0..10_000).find_map(step).expect("a hole is given up");
        // The other has signed, and meets the retired node before it hears that the hole has been given up.
        (team.in_range[first], team.in_range[RETIRED]) = (false, true);
        if restarts {
            team.restart(1 - first);
        }
        team.run(5);
        team.in_range.fill(true);
        team.run(10);
        assert_eq!([0, 1].map(|node| team.history(node, ALL).iter().flatten().count()), [0, 0]);
    }
}

#[test]
fn records_that_nobody_has_given_up_are_still_taken_from_a_retired_node() {
    let (mut team, _) = retiring();
    team.write(RETIRED, ALL, "", b"late");
    team.run(15);
    team.in_range.fill(true);
    team.run(10);
    for node in 0..2 {
        assert!(team.history(node, ALL).into_iter().flatten().eq([b"late"]));
    }
}

#[test]
fn a_damaged_claim_message_does_not_wait_for_the_node_that_is_to_be_retired() {
    let mut damaged_reads = 0;
    for seed in 0..20 {
        // The others recover without the retired node, and need each other for that.
        let mut team = Script::new(4, None);
        team.in_range.fill(false);
        team.step();
        team.disks[0].damage(seed);
        team.in_range = (0..4).map(|node| node != RETIRED).collect();
        let call = team.nodes[0].claim(team.now, Request::Retire(NodeId(RETIRED as u8))).unwrap();
        team.run(15);
        assert_eq!(team.notices[0], [Notice::Claim(call, Outcome::Done)], "seed {seed}");
        damaged_reads += team.nodes[0].counters().damaged_reads;
    }
    assert!(damaged_reads > 0);
}

#[test]
fn a_retired_node_is_not_told_that_a_gap_is_replicated() {
    let (mut team, receipt) = retiring();
    team.run(15);
    team.in_range.fill(true);
    team.run(40);
    let call = team.nodes[RETIRED].wait_replicated(team.now, receipt).unwrap();
    team.run(5);
    assert_eq!(team.notices[RETIRED], [Notice::Expired(call)]);
}

#[test]
fn a_retired_node_is_not_told_that_a_record_after_a_gap_is_replicated() {
    for case in 0..8 {
        let [restarts, waits_early, broadcast] = [1, 2, 4].map(|bit| case & bit != 0);
        let (mut team, _) =
            if broadcast { retiring() } else { retire_in(Script::new(3, None).without_broadcast()) };
        if restarts {
            team.restart(RETIRED);
        }
        let receipt = team.write(RETIRED, ALL, "", b"late");
        let wait =
            |team: &mut Script| team.nodes[RETIRED].wait_replicated(team.now, receipt.clone()).unwrap();
        let early = waits_early.then(|| wait(&mut team));
        team.run(15);
        team.in_range.fill(true);
        team.run(40);
        let call = early.unwrap_or_else(|| wait(&mut team));
        team.run(5);
        assert!(team.history(0, ALL).ends_with(&[None, Some(b"late".into())]), "case {case}");
        assert_eq!(team.notices[RETIRED], [Notice::Retired(call)], "case {case}");
    }
}

#[test]
fn a_node_that_has_not_heard_of_its_retirement_is_not_told_that_a_gap_is_replicated() {
    for prunes in [false, true] {
        let mut team = Script::new(3, BUDGET);
        team.run(2);
        // The first record's only frame is lost, and the node leaves before it can know.
        let [lost, late] = [(false, b"lost"), (true, b"late")].map(|(in_range, payload)| {
            team.in_range[RETIRED] = in_range;
            let receipt = team.write(RETIRED, ALL, "", payload);
            let sent = team.nodes[RETIRED].counters().sent.bulk;
            while team.nodes[RETIRED].counters().sent.bulk == sent {
                team.step();
            }
            team.nodes[RETIRED].wait_replicated(team.now, receipt).unwrap()
        });
        team.in_range[RETIRED] = false;
        team.nodes[0].claim(team.now, Request::Retire(NodeId(RETIRED as u8))).unwrap();
        team.run(15);
        assert_eq!(team.history(0, ALL), [None, Some(b"late".into())]);
        if prunes {
            (0..2).for_each(|node| team.prune(node));
        }
        team.in_range[RETIRED] = true;
        team.run(10);
        assert_eq!(team.notices[RETIRED], [Notice::Expired(lost), Notice::Retired(late)]);
    }
}

#[test]
fn what_an_empty_disk_has_skipped_as_pruned_is_no_gap_to_a_retired_node() {
    let mut team = Script::new(3, BUDGET);
    team.write(RETIRED, ALL, "", b"delivered");
    team.run(2);
    team.in_range[RETIRED] = false;
    team.restart(RETIRED);
    team.nodes[0].claim(team.now, Request::Retire(NodeId(RETIRED as u8))).unwrap();
    team.run(5);
    team.prune(0);
    team.replace_disk(1, SimDisk::new(9));
    team.run(40);
    assert_eq!(team.history(1, ALL), [None]);
    let receipt = team.write(RETIRED, ALL, "", b"late");
    team.in_range = vec![false, true, true];
    team.run(10);
    let call = team.nodes[RETIRED].wait_replicated(team.now, receipt).unwrap();
    team.run(5);
    assert_eq!(team.notices[RETIRED], [Notice::Replicated(call)]);
}

#[test]
fn a_retired_node_is_told_that_a_stream_without_gaps_is_replicated() {
    let mut team = Script::new(3, None);
    team.run(2);
    team.in_range[RETIRED] = false;
    team.write(RETIRED, ALL, "", b"first");
    team.restart(RETIRED);
    let receipt = [b"second", b"latest"].map(|payload| team.write(RETIRED, ALL, "", payload))[1].clone();
    team.nodes[0].claim(team.now, Request::Retire(NodeId(RETIRED as u8))).unwrap();
    team.run(15);
    team.in_range.fill(true);
    team.run(10);
    let call = team.nodes[RETIRED].wait_replicated(team.now, receipt).unwrap();
    team.run(5);
    assert_eq!(team.notices[RETIRED], [Notice::Replicated(call)]);
}

#[test]
fn a_retired_node_stops_sending_on_a_radio_without_broadcast() {
    let mut team = Script::new(3, None).without_broadcast();
    team.run(2);
    team.in_range[RETIRED] = false;
    team.write(RETIRED, ALL, "", &[1; 100_000]);
    team.nodes[0].claim(team.now, Request::Retire(NodeId(RETIRED as u8))).unwrap();
    team.run(15);
    team.in_range.fill(true);
    team.run(10);
    let sent = team.nodes[RETIRED].counters().sent.bulk;
    team.run(10);
    assert_eq!(team.history(0, ALL).iter().flatten().count(), 1);
    assert_eq!(team.nodes[RETIRED].counters().sent.bulk, sent);
}

/// A team that has retired its last node, and sent a value of that node's again for it.
fn repeating_for_the_retired() -> Script {
    let mut team = Script::new(3, None);
    team.write(RETIRED, LATEST, "key", b"kept");
    team.run(2);
    // Everybody has the value, so its origin drops it. An emptied disk is then told to skip it.
    team.in_range.fill(false);
    team.write(RETIRED, LATEST, "key", &[1; 2_000_000]);
    team.replace_disk(0, SimDisk::new(9));
    (team.in_range[0], team.in_range[RETIRED]) = (true, true);
    let step = |_| {
        team.step();
        team.nodes[0].counters().bulk_useful > 100_000
    };
    assert!((0..5000).any(step));
    team.in_range = vec![true, true, false];
    team.nodes[1].claim(team.now, Request::Retire(NodeId(RETIRED as u8))).unwrap();
    team.run(60);
    team
}

#[test]
fn a_retired_node_does_not_take_what_was_sent_again_for_it_for_a_lost_past() {
    let mut team = repeating_for_the_retired();
    team.in_range.fill(true);
    let read = Read { kind: LATEST, keys: Keys::One("other".into()), each_origin: false, floors: Vec::new() };
    for _ in 0..10_000 {
        team.step();
        team.nodes[RETIRED].read(team.now, &read).unwrap();
    }
}

#[test]
fn a_value_that_was_skipped_for_a_successor_which_only_a_retired_node_had_reaches_everybody() {
    let mut team = repeating_for_the_retired();
    for node in 0..2 {
        let values = team.read(node, LATEST, Keys::One("key".into())).records;
        let values: Vec<_> =
            values.iter().map(|value| (value.id.origin.index(), &value.payload[..])).collect();
        assert_eq!(values, [(RETIRED, &b"kept"[..])]);
        assert_eq!(team.history(node, LATEST), records(["kept"]));
    }
}

#[test]
fn a_retired_node_that_sends_in_vain_keeps_no_teammate_from_sending() {
    // In some of these rounds the retired node's turn comes first.
    for round in 0..8 {
        let mut team = Script::new(5, None);
        team.write(RETIRED, ALL, "", &[0xa5; 3000]);
        let (mut team, _) = retire_in(team);
        team.run(15);
        team.in_range.fill(true);
        team.run(10);
        (0..round * 13).for_each(|_| team.step());
        // Its teammates have pledged to take nothing from it up to the hole that they gave up.
        let node = round % 2;
        team.damage_first(node, &[0xa5; 100]);
        assert_eq!(team.history(node, ALL), [], "the read finds the damage");
        team.run(1);
        assert_eq!(team.history(node, ALL).first(), Some(&Some(vec![0xa5; 3000])), "round {round}");
    }
}

#[test]
fn a_record_that_has_begun_to_arrive_counts_as_missing_after_a_sleep() {
    let mut team = Script::new(2, None);
    let missing = |team: &mut Script| {
        team.nodes[0].measure_missing();
        team.nodes[0].status(team.now).peers[0].missing
    };
    team.run(2);
    team.write(1, ALL, "", &[1; 1_000_000]);
    step_until(&mut team, |team| team.nodes[0].counters().bulk_useful > 300_000);
    for is_whole in [false, true] {
        team.in_range[1] = false;
        team.run(5);
        team.restart(0);
        assert_eq!(missing(&mut team) > 500_000, !is_whole);
        assert_eq!(missing(&mut team) == 0, is_whole);
        team.in_range[1] = true;
        team.run(5);
    }
}

/// The answer that node 0 has within some seconds to a call to retire `node` if it is dead.
fn retire_if_dead(team: &mut Script, node: u8, seconds: u64) -> Option<Outcome> {
    team.notices[0].clear();
    team.nodes[0].retire_if_dead(team.now, NodeId(node)).unwrap();
    answer_within(team, seconds)
}

fn answer_within(team: &mut Script, seconds: u64) -> Option<Outcome> {
    team.run(seconds);
    team.notices[0].iter().find_map(|notice| match notice {
        Notice::Claim(_, outcome) => Some(outcome.clone()),
        _ => None,
    })
}

fn line(size: usize) -> Script {
    let mut team = Script::new(size, None);
    let pairs = (0..size).flat_map(|a| (0..size).map(move |b| (a, b)));
    team.cut.extend(pairs.filter(|(a, b)| a.abs_diff(*b) > 1));
    team.run(10);
    team
}

fn is_running(outcome: Option<Outcome>) -> bool {
    matches!(outcome, Some(Outcome::Spared { objection: Objection::Running, .. }))
}

#[test]
fn a_running_node_is_spared_at_any_distance_and_a_dead_one_is_retired() {
    let mut team = line(6);
    for node in 0..6 {
        assert!(is_running(retire_if_dead(&mut team, node, 20)), "{node}");
    }
    assert!(team.nodes.iter().all(|node| node.retired().is_empty()));
    team.in_range[5] = false;
    assert_eq!(retire_if_dead(&mut team, 5, 60), Some(Outcome::Done));
    assert_eq!(retire_if_dead(&mut team, 5, 1), Some(Outcome::Done));
}

#[test]
fn a_call_that_was_made_out_of_range_spares_a_node_that_the_team_hears() {
    let mut team = line(5);
    team.in_range[0] = false;
    assert_eq!(retire_if_dead(&mut team, 4, 60), None);
    team.in_range[0] = true;
    assert!(is_running(answer_within(&mut team, 30)));
}

#[test]
fn a_witness_that_restarts_is_asked_again() {
    let mut team = line(5);
    team.in_range[4] = false;
    assert_eq!(retire_if_dead(&mut team, 4, 4), None);
    team.restart(3);
    assert_eq!(answer_within(&mut team, 90), Some(Outcome::Done));
}

#[test]
fn a_node_whose_record_has_reached_a_teammate_in_part_is_spared() {
    let mut team = line(4);
    team.write(3, ALL, "", &[1; 1_000_000]);
    step_until(&mut team, |team| team.nodes[2].counters().bulk_useful > 20_000);
    team.in_range[3] = false;
    let outcome = retire_if_dead(&mut team, 3, 30);
    assert!(matches!(outcome, Some(Outcome::Spared { objection: Objection::Missing(_), .. })), "{outcome:?}");
}
