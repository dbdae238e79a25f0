//! Members, observers and relays.

use std::sync::Arc;
use std::time::Duration;

use rille_claims::{Change, Outcome, Request};
use rille_core::{Node, Notice, Refusal, Start};
use rille_log::SimDisk;
use rille_types::Role::{self, Member, Observer, Relay, Voter};
use rille_types::{NodeId, NodeSet, Policy, TypeId, VERSIONS_PER_EPOCH};

use crate::claims::answer;
use crate::deltas::{noise, versions};
use crate::team::*;

/// A team that has met, with a budget for every node.
pub fn team_of(roles: &[Role], disk_budget: Option<u64>) -> Script {
    let mut team = Script::new(roles.len(), disk_budget);
    team.team.roles = roles.iter().copied().collect();
    for node in 0..roles.len() {
        let disk = SimDisk::new(node as u64);
        Node::format(&team.team, NodeId(node as u8), Arc::new(disk.clone())).unwrap();
        team.replace_disk(node, disk);
    }
    team.run(3);
    team
}

fn give_budget(team: &mut Script, node: usize) {
    team.team.disk_budget = BUDGET;
    team.restart(node);
    team.team.disk_budget = None;
    team.run(3);
}

pub fn give_role(team: &mut Script, node: u8, role: Role) {
    let change = Change { roles: vec![(NodeId(node), role)], ..Change::default() };
    assert_eq!(answer(team, 0, Request::Change(change)), Some(Outcome::Done));
}

/// Writes 10 MB, which is more than twice the [`BUDGET`].
fn write_much(team: &mut Script) {
    for _ in 0..40 {
        team.write_all(0, ALL, &[("", &[1; 50_000][..]); 5]).unwrap();
        team.run(1);
    }
}

fn count_records(team: &mut Script, node: usize) -> usize {
    team.history(node, ALL).into_iter().flatten().count()
}

#[test]
fn only_a_voter_or_a_member_makes_a_record_replicated() {
    let mut team = team_of(&[Voter, Relay, Observer, Member], None);
    let urgent = team.add_urgent_type(Policy::All, Duration::from_secs(60));
    for kind in [ALL, LATEST, urgent] {
        team.group(&[0, 1, 2]);
        let receipt = team.write(0, kind, "key", b"sample");
        let any = team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap();
        assert!(team.nodes[0].wait_received(team.now, receipt.clone(), NodeId(1)).is_err());
        let named = team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap();
        team.run(10);
        assert_eq!(std::mem::take(&mut team.notices[0]), [Notice::Replicated(named)]);
        team.group(&[0, 3]);
        team.run(5);
        assert_eq!(std::mem::take(&mut team.notices[0]), [Notice::Replicated(any)]);
    }
}

#[test]
fn a_relay_neither_writes_nor_claims_nor_shows_what_it_carries() {
    let mut team = team_of(&[Voter, Relay, Member], None);
    assert!(
        matches!(team.call_write(1, ALL, &[("", b"")]), Err(Refusal::Invalid(why)) if why.contains("relay"))
    );
    assert!(team.nodes[1].claim(team.now, Request::Claim("task".into())).is_err());
    team.group(&[0, 1]);
    team.write(0, ALL, "", b"record");
    team.write(0, LATEST, "key", b"value");
    team.run(60);
    assert_eq!(team.history(1, ALL), []);
    team.restart(1);
    team.group(&[1, 2]);
    team.run(10);
    assert_eq!(
        (team.history(2, ALL), team.get(2, LATEST, "key")),
        (records(["record"]), Some(b"value".into()))
    );
    assert!(team.export(1, ALL).iter().all(Option::is_none));
}

#[test]
fn absent_guests_hold_up_no_pruning_and_an_observer_is_told_of_the_gap() {
    let mut team = team_of(&[Voter, Member, Relay, Observer], BUDGET);
    team.group(&[0, 1]);
    write_much(&mut team);
    team.write(0, ALL, "", b"the last");
    team.group(&[0, 1, 2, 3]);
    team.line_up();
    team.run(60);
    let history = team.history(3, ALL);
    assert_eq!((&history[0], history.last().unwrap()), (&None, &Some(b"the last".into())));
    assert_eq!(count_records(&mut team, 3), count_records(&mut team, 1));
}

#[test]
fn an_observers_gap_covers_a_last_record_that_its_present_has_cut() {
    let mut team = team_of(&[Voter, Member, Observer], None);
    team.group(&[0, 1]);
    let receipt = team.write(0, ALL, "", &[1; 1_000_000]);
    team.run_lossy(200, 0, 0);
    team.restart(2);
    team.nodes[2].start_at_present().unwrap();
    team.group(&[1, 2]);
    team.run(10);
    let (subscription, _) = team.subscribe(2, ALL, Start::Token(Default::default()));
    assert!(team.drain(2, subscription)[0].place.seq < receipt.id.seq);
    team.group(&[0, 1, 2]);
    team.run(10);
    let last = team.drain(2, subscription).pop().map(|event| (event.place, event.record));
    assert_eq!(last, Some((receipt.id, None)));
}

#[test]
fn an_observer_soon_passes_the_many_holes_that_its_relay_has_skipped() {
    let mut team = team_of(&[Voter, Member, Relay, Observer], None);
    (0..2).for_each(|node| give_budget(&mut team, node));
    team.line_up();
    let line = team.cut.clone();
    // The relay gets some frames, and cannot ask for the others before they are pruned.
    team.write(1, ALL, "", &[1; 500_000]);
    team.cut.push((2, 1));
    team.run_lossy(1000, 30, 1);
    team.cut.push((1, 2));
    team.run(60);
    (0..2).for_each(|node| team.prune(node));
    team.cut = line;
    team.write(1, ALL, "", b"the next");
    team.run(60);
    let skips = team.nodes[3].counters().holes_given_up;
    assert!(team.history(3, ALL).contains(&Some(b"the next".into())), "after {skips} holes");
}

#[test]
fn a_full_relay_goes_on_forwarding_and_keeps_what_it_holds_for_an_absent_node() {
    let mut team = team_of(&[Voter, Relay, Member, Member], None);
    give_budget(&mut team, 1);
    team.group(&[0, 1, 2]);
    team.line_up();
    write_much(&mut team);
    team.run(60);
    assert_eq!(count_records(&mut team, 2), 200);
    team.cut.clear();
    team.group(&[1, 3]);
    team.run(20);
    assert!(count_records(&mut team, 3) > 10 && !team.history(3, ALL).contains(&None));
    team.cut = vec![(0, 3), (3, 0)];
    team.group(&[0, 1, 3]);
    team.run(90);
    assert_eq!(count_records(&mut team, 3), 200);
}

#[test]
fn a_full_relay_tells_an_absent_node_from_one_that_is_16_hops_away() {
    let mut team = team_of(&[&[Voter, Relay][..], &[Member; 17]].concat(), None);
    give_budget(&mut team, 1);
    team.group(&Vec::from_iter(0..18));
    team.line_up();
    team.write_all(0, ALL, &[("", &[1; 50_000][..]); 50]).unwrap();
    let has_arrived = |_| {
        team.run(10);
        count_records(&mut team, 17) == 50
    };
    assert!((0..15).any(has_arrived));
}

#[test]
fn a_relay_takes_along_a_record_for_a_node_that_has_only_just_left() {
    for was_beside in [0, 1] {
        let mut team = team_of(&[Voter, Voter, Member, Relay], None);
        team.cut = [(1 - was_beside, 2), (1, 3)].into_iter().flat_map(|(a, b)| [(a, b), (b, a)]).collect();
        team.group(&[0, 1, 2]);
        team.run(60);
        team.group(&[0, 1]);
        team.write(0, ALL, "", b"record");
        team.run(5);
        team.group(&[0, 1, 3]);
        team.run(3);
        team.group(&[2, 3]);
        team.run(5);
        assert_eq!(team.history(2, ALL), records(["record"]));
    }
}

#[test]
fn a_record_may_be_too_large_for_a_relay_but_not_for_a_member() {
    let mut team = team_of(&[Voter, Relay, Member], None);
    give_budget(&mut team, 1);
    team.line_up();
    team.write(0, ALL, "", &vec![1; 6 << 20]);
    team.run(60);
    assert_eq!(count_records(&mut team, 2), 1);
    let mut team = team_of(&[Voter, Relay, Member], None);
    give_budget(&mut team, 2);
    assert!(matches!(team.call_write(0, ALL, &[("", &vec![1; 2 << 20])]), Err(Refusal::DiskFull(_))));
}

/// The writer has lost a record that the member has heard of. Only the relay has it.
fn hole_that_a_relay_can_fill() -> Script {
    let mut team = team_of(&[Member, Voter, Relay, Observer], None);
    team.group(&[0, 2]);
    team.write(0, ALL, "", b"the only copy");
    team.run(60);
    team.cut = vec![(2, 0), (2, 1), (2, 3)];
    team.announce(b"the only copy");
    team.cut.clear();
    team.replace_disk(0, SimDisk::new(9));
    team
}

#[test]
fn a_hole_waits_for_a_relay_only_while_that_is_in_reach() {
    for (group, expected) in [(&[0, 1, 2][..], records(["the only copy"])), (&[0, 1], vec![None])] {
        let mut team = hole_that_a_relay_can_fill();
        team.group(group);
        team.run(90);
        assert_eq!(team.history(1, ALL), expected);
        team.group(&[0, 1, 2]);
        team.run(10);
        assert_eq!([0, 1].map(|node| team.history(node, ALL)), [expected.clone(), expected]);
    }
}

#[test]
fn a_hole_does_not_wait_long_for_a_relay_that_has_left_a_line() {
    let mut team = team_of(&[&[Voter, Voter][..], &[Relay; 8]].concat(), None);
    team.line_up();
    team.run(60);
    team.in_range[0] = false;
    team.write(0, ALL, "", b"the only copy");
    team.announce(b"the only copy");
    team.group(&Vec::from_iter(0..9));
    team.run(15);
    assert_eq!(team.history(1, ALL), []);
    team.run(17);
    assert_eq!(team.history(1, ALL), [None]);
}

#[test]
fn an_observer_that_starts_at_the_present_leads_no_member_into_its_gap() {
    let mut team = team_of(&[Voter, Observer, Member], None);
    assert!(team.nodes[2].start_at_present().is_err());
    team.group(&[0]);
    team.write(0, ALL, "", b"old");
    team.write(0, LATEST, "key", b"value");
    team.restart(0);
    team.restart(1);
    team.nodes[1].start_at_present().unwrap();
    let (subscription, _) = team.subscribe(1, ALL, Start::Now);
    team.group(&[0, 1]);
    team.run(3);
    team.write(0, ALL, "", b"new");
    team.run(3);
    assert_eq!(team.drain(1, subscription).into_iter().filter_map(|event| event.record).count(), 1);
    assert_eq!(
        (team.history(1, ALL), team.get(1, LATEST, "key")),
        (vec![None, Some(b"new".into())], Some(b"value".into()))
    );
    team.restart(1);
    team.group(&[1, 2]);
    team.run(60);
    team.group(&[0, 2]);
    team.run(5);
    assert_eq!(team.history(2, ALL), records(["old", "new"]));
}

#[test]
fn observers_that_start_at_the_present_carry_the_past_for_a_node_behind_them() {
    for (is_away, is_wiped) in [(false, false), (true, false), (true, true)] {
        let mut team = team_of(&[Voter, Observer, Relay, Observer, Member], None);
        team.group(if is_wiped { &[0, 4] } else { &[0] });
        let old = vec![1; 1 << 20];
        let receipt = team.write(0, ALL, "", &old);
        team.run(60);
        for observer in [1, 3] {
            team.restart(observer);
            team.nodes[observer].start_at_present().unwrap();
        }
        team.restart(0);
        team.group(&[0, 1, 3]);
        team.run(if is_away { 60 } else { 3 });
        team.restart(1);
        if is_wiped {
            team.replace_disk(4, SimDisk::new(9));
        }
        team.group(&[0, 1, 2, 3, 4]);
        team.line_up();
        team.write(0, ALL, "", b"new");
        let wait = team.nodes[0].wait_received(team.now, receipt, NodeId(1)).unwrap();
        team.run(20);
        assert!(team.history(4, ALL) == [Some(old), Some(b"new".into())]);
        for observer in [1, 3] {
            for mut events in [team.history(observer, ALL), team.export(observer, ALL)] {
                events.dedup_by(|a, b| a.is_none() && b.is_none());
                assert!(events == [None, Some(b"new".into())], "n{observer} has {} events", events.len());
            }
        }
        assert!(!team.notices[0].contains(&Notice::Replicated(wait)));
    }
}

#[test]
fn an_observer_that_starts_at_the_present_keeps_its_past_and_fetches_nothing_for_an_absent_node() {
    let mut team = team_of(&[Voter, Observer, Member], None);
    team.write(0, ALL, "", b"held");
    team.run(3);
    team.group(&[0]);
    team.write(0, ALL, "", &vec![1; 1 << 20]);
    (0..2).for_each(|node| team.restart(node));
    team.nodes[1].start_at_present().unwrap();
    team.group(&[0, 1]);
    team.run(30);
    assert!(team.nodes[1].counters().bulk_useful < 50_000);
    team.damage_first(1, b"held");
    team.history(1, ALL);
    team.run(10);
    assert_eq!(team.history(1, ALL)[..2], [Some(b"held".into()), None]);
}

#[test]
fn a_wait_learns_of_a_gap_that_is_seven_hops_away() {
    let mut team = team_of(&[&[Voter][..], &[Member; 6], &[Observer]].concat(), None);
    team.line_up();
    team.group(&Vec::from_iter(0..7));
    let receipt = team.write(0, ALL, "", &vec![1; 1 << 20]);
    team.run(10);
    team.restart(7);
    team.nodes[7].start_at_present().unwrap();
    team.group(&Vec::from_iter(0..8));
    team.run(20);
    let wait = team.nodes[0].wait_received(team.now, receipt, NodeId(7)).unwrap();
    team.run(10);
    assert_eq!(team.notices[0], [Notice::Expired(wait)]);
}

#[test]
fn an_observer_that_starts_at_the_present_gets_later_deltas_on_what_it_has_declined() {
    let messages = (0..12).map(|number| [&[number][..], &Vec::from_iter(0..100)].concat()).collect();
    for (payloads, becomes_member) in [(versions(12), false), (messages, true)] {
        let mut team = team_of(&[Voter, Voter, Relay, Observer], None);
        team.team.types.iter_mut().for_each(|def| def.compress = true);
        team.group(&[0, 1, 2]);
        (0..4).for_each(|node| team.restart(node));
        team.nodes[3].start_at_present().unwrap();
        team.line_up();
        let write = |team: &mut Script, payloads: &[Vec<u8>]| {
            let receipts: Vec<_> =
                payloads.iter().map(|payload| team.write(0, ALL, "key", payload)).collect();
            team.run(20);
            receipts
        };
        let old = write(&mut team, &payloads[..6]).pop().unwrap();
        team.group(&[0, 1, 2, 3]);
        team.run(10);
        if becomes_member {
            give_role(&mut team, 3, Member);
        }
        let new = write(&mut team, &payloads[6..]).pop().unwrap();

        // Nobody has read them while teammates were in range.
        team.group(&[0, 1, 2]);
        team.restart(3);
        team.run(3);
        for events in [team.history(3, ALL), team.export(3, ALL)] {
            let mut expected = Vec::from_iter(payloads.iter().cloned().map(Some));
            if !becomes_member {
                expected.splice(..6, [None]);
            }
            assert!(events == expected);
        }
        team.group(&[0, 1, 2, 3]);
        let [old, new] =
            [old, new].map(|receipt| team.nodes[0].wait_received(team.now, receipt, NodeId(3)).unwrap());
        team.run(20);
        team.notices[0].retain(|notice| !matches!(notice, Notice::Claim(..)));
        let old = if becomes_member { Notice::Replicated(old) } else { Notice::Expired(old) };
        assert_eq!(team.answers(0), [old, Notice::Replicated(new)]);
    }
}

#[test]
fn an_observer_has_received_pruned_deltas_only_if_it_could_fetch_their_declined_base() {
    for is_base_gone in [true, false] {
        let mut team = team_of(&[Voter, Observer, Member], BUDGET);
        team.team.types.iter_mut().for_each(|def| def.compress = true);
        team.group(&[0, 2]);
        (0..3).for_each(|node| team.restart(node));
        team.nodes[1].start_at_present().unwrap();
        let versions = versions(3);
        let mut receipts = vec![team.write(0, ALL, "tile", &versions[0])];
        team.run(10);
        team.group(&[0, 1, 2]);
        team.run(10);
        // The deltas reach it, but it cannot ask for their base until the others have pruned that.
        team.cut.extend([(1, 0), (1, 2)].into_iter().filter(|_| is_base_gone));
        receipts.extend(versions[1..].iter().map(|version| team.write(0, ALL, "tile", version)));
        team.write(0, ALL, "the end of their window", &noise(100_000));
        team.run(60);
        [0, 2].into_iter().for_each(|node| team.prune(node));
        team.cut.clear();
        team.run(20);
        assert_eq!(count_records(&mut team, 1), if is_base_gone { 1 } else { 3 });
        team.prune(1);
        assert_eq!(count_records(&mut team, 1), 0);
        for (receipt, is_received) in receipts.into_iter().zip([false, !is_base_gone, !is_base_gone]) {
            let call = team.nodes[0].wait_received(team.now, receipt, NodeId(1)).unwrap();
            team.run(10);
            assert_eq!(team.notices[0].contains(&Notice::Replicated(call)), is_received);
        }
    }
}

#[test]
fn an_absent_voter_that_becomes_an_observer_frees_the_disks() {
    let mut team = team_of(&[Voter; 3], BUDGET);
    team.group(&[0, 1]);
    team.fill(0);
    give_role(&mut team, 2, Observer);
    team.run(20);
    write_much(&mut team);
}

#[test]
fn a_relay_that_becomes_a_member_gets_what_it_has_let_go() {
    let mut team = team_of(&[Voter, Relay, Member], None);
    team.write(0, ALL, "", b"sample");
    team.run(10);
    give_role(&mut team, 1, Member);
    team.run(10);
    assert_eq!(team.history(1, ALL), records(["sample"]));
    team.replace_disk(1, SimDisk::new(9));
    team.run(20);
    assert_eq!(team.history(1, ALL), records(["sample"]));
}

#[test]
fn a_team_file_cannot_change_the_role_of_a_node_that_has_run() {
    let mut team = team_of(&[Voter; 3], None);
    team.team.roles.set(NodeId(2), Member);
    assert!(team.try_open(0).err().unwrap().to_string().contains("--set n2 --role member"));
    team.replace_disk(0, SimDisk::new(9));
    team.run(5);
    assert!(team.nodes[0].problems(team.now).iter().any(|problem| problem.contains("other roles")));
}

#[test]
fn a_relays_lost_disk_starts_an_epoch_only_once_the_node_may_write() {
    let mut team = team_of(&[Voter, Relay, Member], None);
    team.replace_disk(1, SimDisk::new(9));
    team.run(5);
    assert_eq!(team.write(0, LATEST, "other", b"").version / VERSIONS_PER_EPOCH, 0);
    give_role(&mut team, 1, Member);
    team.wall_ms = 1_000_000;
    team.write(1, LATEST, "key", b"earlier");
    team.run(5);
    team.wall_ms = 1;
    team.replace_disk(1, SimDisk::new(8));
    team.run(5);
    let version = team.write(1, LATEST, "key", b"later").version;
    team.run(5);
    assert_eq!((version / VERSIONS_PER_EPOCH, team.get(2, LATEST, "key")), (2, Some(b"later".into())));
}

#[test]
fn a_wait_for_a_value_from_before_a_restart_ends_behind_a_relay() {
    let mut team = team_of(&[Voter, Relay, Voter], None);
    team.line_up();
    let receipts = ["one", "two"].map(|key| team.write(0, LATEST, key, b"value"));
    team.run(3);
    team.restart(0);
    let calls = receipts.map(|receipt| team.nodes[0].wait_replicated(team.now, receipt).unwrap());
    team.run(10);
    assert!(calls.iter().all(|call| team.notices[0].contains(&Notice::Replicated(*call))));
}

/// Two voters with a relay, an observer and a relay between them, and a time-sensitive type.
fn cave(policy: Policy, expiry: u64, broadcast: bool) -> (Script, TypeId) {
    let mut team = team_of(&[Voter, Relay, Observer, Relay, Voter], None);
    team.team.radio.broadcast = broadcast;
    let kind = team.add_urgent_type(policy, Duration::from_secs(expiry));
    team.line_up();
    (team, kind)
}

#[test]
fn a_time_sensitive_record_is_replicated_through_guests_once_a_voter_has_fsynced_it() {
    let long_key = "k".repeat(100);
    for (policy, key, broadcast) in
        [(Policy::All, "", true), (Policy::All, "", false), (Policy::Latest, &long_key[..], true)]
    {
        let (mut team, kind) = cave(policy, 3600, broadcast);
        team.write(0, kind, key, b"first");
        let receipt = team.write(0, kind, key, b"second");
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.stuck_disks = vec![4];
        team.run(3);
        assert_eq!(team.notices[0], []);
        team.stuck_disks.clear();
        team.run(1);
        assert_eq!(team.notices[0], [Notice::Replicated(call)]);
        team.restart(4);
        assert_eq!(
            team.export(4, kind),
            records(["first", "second"])[usize::from(policy == Policy::Latest)..]
        );
    }
}

#[test]
fn a_wait_behind_guests_outlasts_loss_an_absent_voter_and_a_restart() {
    for (policy, seed) in [Policy::All, Policy::Latest].into_iter().zip(1..) {
        let (mut team, kind) = cave(policy, 3600, true);
        team.write(0, kind, "key", b"earlier");
        team.run(2);
        team.in_range[4] = false;
        let receipt = team.write(0, kind, "key", b"record");
        team.restart_process(0);
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.run(10);
        assert_eq!(team.notices[0], []);
        team.in_range[4] = true;
        team.run_lossy(40_000, 20, seed);
        assert_eq!(team.notices[0], [Notice::Replicated(call)]);
        assert_eq!(team.export(4, kind).pop(), Some(Some(b"record".into())));
    }
}

#[test]
fn each_version_of_a_busy_key_is_replicated_through_guests_that_pass_on_only_some() {
    assert_each_version_is_replicated(10);
}

#[test]
fn a_brief_pose_is_replicated_through_three_guests() {
    assert_each_version_is_replicated(2);
}

fn assert_each_version_is_replicated(expiry: u64) {
    let (mut team, kind) = cave(Policy::Latest, expiry, true);
    let write = |_| {
        let receipt = team.write(0, kind, "pose", b"here");
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.run_lossy(100, 0, 0);
        Notice::Replicated(call)
    };
    let answers: Vec<_> = (0..50).map(write).collect();
    team.run(10);
    assert_eq!(team.answers(0), answers);
}

#[test]
fn a_voter_beyond_a_types_hops_confirms_nothing() {
    let (mut team, kind) = cave(Policy::All, 10, true);
    team.team.types[kind.index()].limits.as_mut().unwrap().hops = Some(2);
    (0..5).for_each(|node| team.restart(node));
    team.run(10);
    let receipt = team.write(0, kind, "", b"record");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(12);
    assert_eq!(team.notices[0], [Notice::Unconfirmed(call)]);
}

/// Node 2 has been a relay, and is made a member while it is away. The others have a budget.
fn relay_promoted_while_away(before: impl Fn(&mut Script)) -> Script {
    let mut team = team_of(&[Voter, Voter, Relay], None);
    (0..2).for_each(|node| give_budget(&mut team, node));
    before(&mut team);
    team.run(15);
    team.group(&[0, 1]);
    give_role(&mut team, 2, Member);
    team.run(3);
    team
}

#[test]
fn what_a_relay_has_acknowledged_is_owed_to_it_once_it_is_a_member() {
    let mut team = relay_promoted_while_away(|team| _ = team.write(0, ALL, "", b"carried"));
    (0..2).for_each(|node| team.prune(node));
    team.group(&[0, 1, 2]);
    team.run(20);
    assert_eq!(team.history(2, ALL), records(["carried"]));
}

#[test]
fn a_member_that_takes_itself_for_a_relay_lets_nothing_be_pruned_and_has_received_nothing() {
    let mut team = relay_promoted_while_away(|_| ());
    let receipt = team.write(0, ALL, "", b"owed");
    let call = team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap();
    // It cannot save the roster, and so does not learn of it.
    team.stuck_disks = vec![2];
    team.group(&[0, 1, 2]);
    team.run(20);
    (0..2).for_each(|node| team.prune(node));
    assert!(
        !team.notices[0].iter().any(|notice| matches!(notice, Notice::Replicated(_) | Notice::Expired(_)))
    );
    team.stuck_disks.clear();
    team.run(20);
    assert_eq!(team.history(2, ALL), records(["owed"]));
    assert!(team.notices[0].contains(&Notice::Replicated(call)));
}

#[test]
fn a_new_disk_prunes_nothing_by_the_roles_of_the_team_file() {
    let mut team = team_of(&[Voter, Voter, Observer], BUDGET);
    team.team.types[ALL.index()].to = Some([NodeId(2)].into_iter().collect());
    (0..3).for_each(|node| team.restart(node));
    give_role(&mut team, 2, Member);
    team.group(&[1, 2]);
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, ALL, "", b"owed");
    for _ in 0..2 {
        team.run(15);
        team.prune(0);
        team.restart(0);
    }
    team.group(&[0, 1, 2]);
    team.run(20);
    assert_eq!(team.history(2, ALL), records(["owed"]));
}

#[test]
fn a_cursor_keeps_its_records_while_its_node_is_a_relay() {
    let mut team = team_of(&[Voter, Voter, Member], BUDGET);
    team.write(0, ALL, "", b"unread");
    team.run(15);
    let unread = |team: &mut Script| team.events(2, ALL, Start::Cursor("science".into()));
    assert_eq!(unread(&mut team), records(["unread"]));
    for role in [Relay, Member] {
        give_role(&mut team, 2, role);
        team.run(5);
        team.restart(2);
        team.run(15);
        (0..2).for_each(|node| team.prune(node));
        assert_eq!(unread(&mut team), records(["unread"]));
    }
}

#[test]
fn a_demoted_node_is_no_second_disk_to_a_writer_that_has_yet_to_hear_of_that() {
    let mut team = team_of(&[Voter, Member, Member], None);
    let urgent = team.add_urgent_type(Policy::All, Duration::from_secs(600));
    team.run(5);
    team.group(&[0, 1]);
    give_role(&mut team, 1, Observer);
    team.run(3);
    for kind in [ALL, LATEST, urgent] {
        let receipt = team.write(2, kind, "key", b"sample");
        team.nodes[2].wait_replicated(team.now, receipt).unwrap();
    }
    // It cannot save the roster, and so does not learn of it.
    team.stuck_disks = vec![2];
    team.group(&[1, 2]);
    team.run(20);
    assert_eq!((team.history(1, ALL), team.nodes[2].roles().of(NodeId(1))), (records(["sample"]), Member));
    assert_eq!(team.notices[2], []);
}

#[test]
fn a_record_that_was_replicated_on_a_demoted_node_survives_its_writers_disk() {
    for (first, last) in [(Member, Observer), (Observer, Relay)] {
        let mut team = team_of(&[Member, Voter, first], None);
        give_role(&mut team, 2, Member);
        team.run(3);
        team.group(&[0, 2]);
        let receipt = team.write(0, ALL, "", b"the second copy");
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.run(60);
        assert!(team.notices[0].contains(&Notice::Replicated(call)));
        team.cut = vec![(2, 0), (2, 1)];
        team.announce(b"the second copy");
        team.cut.clear();
        team.group(&[0, 1]);
        give_role(&mut team, 2, last);
        team.replace_disk(0, SimDisk::new(9));
        team.run(120);
        team.group(&[0, 1, 2]);
        team.run(20);
        assert_eq!(team.history(1, ALL), records(["the second copy"]));
    }
}

#[test]
fn an_observer_that_becomes_a_member_gets_what_it_has_declined() {
    let mut team = team_of(&[Voter, Observer], None);
    team.group(&[0]);
    let receipt = team.write(0, ALL, "", &vec![1; 1 << 20]);
    (0..2).for_each(|node| team.restart(node));
    team.nodes[1].start_at_present().unwrap();
    team.group(&[0, 1]);
    team.run(10);
    assert_eq!(count_records(&mut team, 1), 0);
    give_role(&mut team, 1, Member);
    let call = team.nodes[0].wait_received(team.now, receipt, NodeId(1)).unwrap();
    team.run(20);
    assert_eq!(count_records(&mut team, 1), 1);
    assert!(team.notices[0].contains(&Notice::Replicated(call)));
}

/// A line, whose second node has a budget.
fn line_with_small_second(roles: &[Role]) -> Script {
    let mut team = team_of(roles, None);
    give_budget(&mut team, 1);
    team.line_up();
    team
}

fn write_values(team: &mut Script, count: usize) {
    (0..count).for_each(|key| _ = team.write(0, LATEST, &key.to_string(), &[1; 100_000]));
}

#[test]
fn a_relay_that_is_full_of_values_forwards_records() {
    let mut team = line_with_small_second(&[Voter, Relay, Voter]);
    write_values(&mut team, 60);
    team.run(60);
    team.write_all(0, ALL, &[("", &[1; 50_000][..]); 10]).unwrap();
    team.run(90);
    assert_eq!(count_records(&mut team, 2), 10);
}

#[test]
fn what_a_relay_holds_for_an_absent_node_gives_way_to_values() {
    let mut team = line_with_small_second(&[Voter, Relay, Voter, Member]);
    team.group(&[0, 1, 2]);
    team.write_all(0, ALL, &[("", &[1; 100_000][..]); 30]).unwrap();
    team.run(90);
    write_values(&mut team, 10);
    team.run(30);
    team.write(0, ALL, "", b"later");
    team.run(10);
    assert_eq!((count_records(&mut team, 2), team.get(2, LATEST, "9").is_some()), (31, true));
}

#[test]
fn a_full_member_holds_up_no_other_behind_a_full_relay() {
    let mut team = line_with_small_second(&[Voter, Relay, Voter, Member]);
    give_budget(&mut team, 3);
    team.events(3, ALL, Start::Cursor("unread".into()));
    write_much(&mut team);
    team.run(120);
    assert_eq!(count_records(&mut team, 2), 200);
}

#[test]
fn an_observer_that_starts_at_the_present_gets_a_stream_that_begins_just_after_the_meeting() {
    let mut team = team_of(&[Voter, Observer], None);
    team.restart(1);
    team.nodes[1].start_at_present().unwrap();
    team.run(2);
    // It misses the first bytes, and hears a summary before they come again.
    team.cut = vec![(0, 1)];
    team.write(0, ALL, "", &[1; 500_000]);
    team.run_lossy(20, 0, 0);
    team.cut.clear();
    team.run(10);
    assert_eq!(count_records(&mut team, 1), 1);
}

#[test]
fn a_guest_passes_on_a_record_that_is_too_large_for_it_and_goes_on() {
    for (role, kind) in [(Observer, ALL), (Observer, LATEST), (Relay, LATEST)] {
        let mut team = line_with_small_second(&[Voter, role, Voter]);
        let large = vec![1; 6 << 20];
        team.write(0, kind, "large", &large);
        team.write(0, kind, "small", b"later");
        team.run(200);
        assert!(team.history(2, kind) == [Some(large), Some(b"later".into())], "through the {role}");
        let mut events = team.history(1, kind);
        events.dedup();
        assert_eq!(events, [None, Some(b"later".to_vec())][usize::from(kind == LATEST)..]);
    }
}

#[test]
fn full_voters_drain_the_records_of_observers_that_have_left() {
    let mut team = team_of(&[Voter, Voter, Observer, Observer], None);
    (0..2).for_each(|node| give_budget(&mut team, node));
    for (voter, observer) in [(0, 2), (1, 3)] {
        team.group(&[voter, observer]);
        (0..5).for_each(|_| _ = team.write(observer, ALL, "", &[1; 600_000]));
        team.run(20);
    }
    let counts = [0, 1].map(|node| count_records(&mut team, node));
    let (subscription, _) = team.subscribe(0, ALL, Start::Now);
    team.group(&[0, 1]);
    let mut crossed = 0;
    for _ in 0..30_000 {
        team.step();
        crossed += team.drain(0, subscription).into_iter().filter_map(|event| event.record).count();
    }
    assert!(crossed == counts[1] && crossed > 0, "{crossed} of {counts:?}");
    team.write(0, ALL, "", b"room again");
}

#[test]
fn the_parts_of_records_of_absent_observers_give_way_and_come_again() {
    let mut team = team_of(&[Voter, Observer, Observer, Observer], None);
    give_budget(&mut team, 0);
    for observer in 1..4 {
        team.group(&[0, observer]);
        team.run(5);
        let before = team.nodes[0].counters().bulk_useful;
        team.write(observer, ALL, "", &[1; 1_000_000]);
        for _ in 0..2000 {
            team.in_range[observer] = team.nodes[0].counters().bulk_useful < before + 850_000;
            team.step();
        }
    }
    team.group(&[0]);
    team.run(90);
    assert_eq!(count_records(&mut team, 0), 0);
    team.write(0, LATEST, "key", &[1; 100_000]);
    let (subscription, _) = team.subscribe(0, ALL, Start::Now);
    team.group(&[0, 1, 2, 3]);
    let mut events = Vec::new();
    for _ in 0..30_000 {
        team.step();
        events.extend(team.drain(0, subscription).into_iter().map(|event| event.record.is_some()));
    }
    assert_eq!(events, [true; 3]);
}

#[test]
fn a_relay_may_fill_a_hole_after_a_later_one_has_been_given_up_without_it() {
    let mut team = team_of(&[Member, Voter, Relay], None);
    team.group(&[0, 2]);
    team.write(0, ALL, "", &vec![1; 3 << 20]);
    team.write(0, ALL, "", b"on the relay");
    team.run(60);
    team.group(&[1, 2]);
    while team.nodes[1].counters().bulk_useful < 1 << 20 {
        team.step();
    }
    team.group(&[]);
    team.write(0, ALL, "", b"between");
    team.write(0, ALL, "", b"never sent");
    team.write(0, ALL, "", b"last");
    team.damage_first(0, b"on the relay");
    team.damage_first(0, b"never sent");
    team.restart(0);
    team.group(&[0, 1]);
    while team.nodes[1].counters().bulk_useful < 3 << 20 {
        team.step();
    }
    team.run(1);
    team.replace_disk(0, SimDisk::new(9));
    team.run(120);
    team.group(&[0, 1, 2]);
    team.run(60);
    let lengths = team.history(1, ALL).into_iter().map(|event| event.map(|payload| payload.len()));
    assert_eq!(Vec::from_iter(lengths), [Some(3 << 20), Some(12), Some(7), None, Some(4)]);
}

#[test]
fn a_hole_waits_for_an_absent_relay_that_is_known_to_have_its_bytes() {
    let mut team = team_of(&[Member, Voter, Relay], None);
    team.group(&[0, 2]);
    team.write(0, ALL, "", &vec![1; 3 << 20]);
    team.run(60);
    team.group(&[1, 2]);
    while team.nodes[1].counters().bulk_useful < 1 << 20 {
        team.step();
    }
    team.group(&[0, 1]);
    team.replace_disk(0, SimDisk::new(9));
    team.run(120);
    assert!(team.nodes[1].problems(team.now).concat().contains(r#"wait for "n2""#));
    team.group(&[0, 1, 2]);
    team.run(20);
    assert_eq!(count_records(&mut team, 1), 1);
}

#[test]
fn a_full_node_waits_for_the_chunks_that_an_absent_relay_may_carry() {
    let mut team = team_of(&[Member, Voter, Relay, Member], None);
    team.team.types[ALL.index()].files = true;
    team.team.types[ALL.index()].to = Some(NodeSet::of(NodeId(1)));
    (0..3).for_each(|node| team.restart(node));
    give_budget(&mut team, 3);
    write_values(&mut team, 60);
    team.run(60);
    team.group(&[0, 2]);
    team.write(0, ALL, "", &noise(1_000_000));
    team.run(60);
    team.group(&[1, 2]);
    let before = team.nodes[1].counters().bulk_useful;
    while team.nodes[1].counters().bulk_useful < before + 200_000 {
        team.step();
    }
    team.group(&[0, 1, 3]);
    team.replace_disk(0, SimDisk::new(9));
    team.run(120);
    team.write(0, ALL, "", b"later");
    team.run(30);
    assert!(team.nodes[3].problems(team.now).concat().contains("budget is full"));
    assert_eq!(team.history(1, ALL), records(["later"]));
    team.in_range.fill(true);
    team.run(60);
    let lengths = team.history(1, ALL).into_iter().map(|event| event.map(|payload| payload.len()));
    assert_eq!(Vec::from_iter(lengths), [Some(1_000_000), Some(5)]);
}

/// Node 0 holds a record that node 1 has pruned, and that the observer 2 has come too late for. The last node has a new disk.
fn observer_with_gap(roles: &[Role]) -> (Script, Vec<Option<Vec<u8>>>) {
    let (mut team, last) = (team_of(roles, None), roles.len() - 1);
    give_budget(&mut team, 1);
    team.group(&[0, 1, last]);
    team.write(0, ALL, "", &noise(500_000));
    team.run(60);
    team.prune(1);
    team.write(0, ALL, "", b"new");
    team.group(&Vec::from_iter(0..last));
    team.line_up();
    team.run(60);
    assert_eq!(team.history(2, ALL), [None, Some(b"new".into())]);
    team.replace_disk(last, SimDisk::new(9));
    let written = team.history(0, ALL);
    (team, written)
}

#[test]
fn guests_carry_a_recalled_record_that_they_have_skipped() {
    for (roles, has_budget) in [
        (&[Voter, Voter, Observer, Member][..], false),
        (&[Voter, Voter, Observer, Member], true),
        (&[Voter, Voter, Observer, Relay, Observer, Member], false),
    ] {
        let (mut team, written) = observer_with_gap(roles);
        if has_budget {
            give_budget(&mut team, 2);
            team.run(15);
            team.prune(2);
        }
        let before = team.history(2, ALL);
        team.in_range.fill(true);
        for _ in 0..400 {
            team.run_lossy(100, 0, 0);
            assert_eq!(team.history(2, ALL), before);
        }
        assert!(team.history(roles.len() - 1, ALL) == written, "{roles:?}, with a budget: {has_budget}");
        assert_eq!(team.export(2, ALL), before);
        team.nodes.iter().for_each(Node::check_invariants);
    }
}

#[test]
fn a_node_that_sleeps_on_its_way_still_carries_a_recalled_record() {
    let (mut team, written) = observer_with_gap(&[Voter, Voter, Observer, Member]);
    team.cut.clear();
    for group in [[1, 3], [0, 1], [1, 3]] {
        team.group(&[]);
        team.restart(1);
        team.run(60);
        team.group(&group);
        team.run(20);
    }
    assert!(team.history(3, ALL) == written);
}

/// Node 0 loses its disk with two records, of which its teammates have heard of the first. Returns the waits for them.
fn lose_records(team: &mut Script, group: &[usize]) -> [Notice; 2] {
    team.group(&[]);
    let heard = team.write(0, ALL, "", b"heard of");
    let cut = std::mem::replace(&mut team.cut, vec![(2, 0), (2, 1), (0, 2), (1, 2)]);
    team.announce(b"heard of");
    team.cut = cut;
    let unheard = team.write(0, ALL, "", b"unheard");
    team.replace_disk(0, SimDisk::new(9));
    team.group(group);
    let calls = [heard, unheard].map(|receipt| team.nodes[0].wait_replicated(team.now, receipt).unwrap());
    [Notice::Expired(calls[0]), Notice::Unconfirmed(calls[1])]
}

#[test]
fn a_demoted_node_that_dies_after_its_handover_holds_up_no_hole_and_no_wait() {
    for role in [Relay, Observer] {
        let mut team = team_of(&[Member, Voter, Member, Relay], None);
        team.group(&[0, 1, 2]);
        team.write(0, ALL, "", b"shared");
        give_role(&mut team, 2, role);
        team.run(10);
        team.group(&[0, 1]);
        // The handover outlasts later changes and restarts.
        give_role(&mut team, 3, Observer);
        team.run(10);
        team.restart(1);
        let answers = lose_records(&mut team, &[0, 1]);
        team.run(90);
        assert_eq!(team.history(1, ALL), [Some(b"shared".into()), None]);
        assert_eq!(team.answers(0), answers);
    }
}

#[test]
fn a_handover_counts_no_more_once_its_node_has_been_a_member_again() {
    let mut team = team_of(&[Member, Voter, Member, Member], None);
    give_role(&mut team, 2, Observer);
    team.run(10);
    // The last node misses both of the next changes.
    team.group(&[0, 1, 2]);
    give_role(&mut team, 2, Member);
    team.run(3);
    team.group(&[0, 2]);
    let receipt = team.write(0, ALL, "", b"the second copy");
    team.run(60);
    team.group(&[0, 1]);
    team.replace_disk(0, SimDisk::new(9));
    team.run(5);
    give_role(&mut team, 2, Observer);
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.group(&[0, 1, 3]);
    team.run(120);
    assert!(team.notices[0].iter().all(|notice| matches!(notice, Notice::Claim(..))));
    team.in_range.fill(true);
    team.run(20);
    assert!(team.notices[0].contains(&Notice::Replicated(call)));
}

#[test]
fn a_dead_relay_with_the_only_copy_of_a_record_holds_up_no_later_one() {
    let mut team = team_of(&[Member, Voter, Relay], None);
    team.group(&[0, 2]);
    team.write(0, ALL, "", &[&vec![1; 3 << 20][..], b"its end"].concat());
    team.run(60);
    team.group(&[1, 2]);
    while team.nodes[1].counters().bulk_useful < 1 << 20 {
        team.step();
    }
    team.damage_first(0, b"its end");
    team.group(&[0, 1]);
    team.write(0, ALL, "", b"later");
    team.run(120);
    assert_eq!(team.history(1, ALL).pop(), Some(Some(b"later".into())));
}

/// Runs the team, and counts the records that a subscriber gets before any gap.
fn count_arrivals(
    team: &mut Script,
    node: usize,
    subscription: rille_core::SubscriptionId,
    seconds: u64,
) -> usize {
    let mut events = Vec::new();
    for _ in 0..seconds * 10 {
        team.run_lossy(100, 0, 0);
        events.extend(team.drain(node, subscription).into_iter().map(|event| event.record.is_some()));
    }
    events.into_iter().take_while(|is_record| *is_record).count()
}

#[test]
fn an_observer_that_is_full_for_an_absent_member_goes_on_forwarding_and_later_serves_that_one() {
    let mut team = line_with_small_second(&[Voter, Observer, Voter, Member]);
    let subscriptions = [2, 3].map(|node| team.subscribe(node, ALL, Start::Now).0);
    team.group(&[0, 1, 2]);
    (0..60).for_each(|_| _ = team.write(0, ALL, "", &[1; 100_000]));
    assert_eq!(count_arrivals(&mut team, 2, subscriptions[0], 80), 60);
    team.group(&[0, 1, 3]);
    team.cut = vec![(0, 3), (3, 0)];
    assert_eq!(count_arrivals(&mut team, 3, subscriptions[1], 120), 60);
}

#[test]
#[should_panic = "it skips what its neighbour has pruned"]
fn an_observer_behind_a_full_one_gets_what_their_writer_keeps_for_an_absent_member() {
    let mut team = line_with_small_second(&[Voter, Observer, Observer, Member]);
    team.group(&[0, 1]);
    (0..60).for_each(|_| _ = team.write(0, ALL, "", &[1; 100_000]));
    team.run(80);
    assert!(team.history(1, ALL).contains(&None), "the near one has pruned nothing");
    let (subscription, _) = team.subscribe(2, ALL, Start::Now);
    team.group(&[0, 1, 2]);
    assert_eq!(count_arrivals(&mut team, 2, subscription, 120), 60, "it skips what its neighbour has pruned");
}

#[test]
fn a_node_that_values_have_filled_takes_and_forwards_records() {
    for role in [Member, Observer] {
        let mut team = line_with_small_second(&[Voter, role, Voter]);
        let (subscription, _) = team.subscribe(1, ALL, Start::Now);
        write_values(&mut team, 60);
        team.run(60);
        (0..40).for_each(|_| _ = team.write(0, ALL, "", &[1; 50_000]));
        assert_eq!(count_arrivals(&mut team, 1, subscription, 150), 40, "on the {role}");
        assert_eq!(count_records(&mut team, 2), 40);
    }
}

#[test]
fn a_wait_does_not_call_a_record_lost_that_an_absent_relay_may_bring() {
    let mut team = team_of(&[Member, Voter, Relay], None);
    team.group(&[0, 2]);
    let receipt = team.write(0, ALL, "", b"on the relay");
    team.run(60);
    team.group(&[0, 1]);
    team.replace_disk(0, SimDisk::new(9));
    for _ in 0..2 {
        let call = team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap();
        team.run(30);
        assert_eq!(team.answers(0), [Notice::Unconfirmed(call)]);
        team.restart(0);
    }
    team.in_range.fill(true);
    team.run(20);
    assert_eq!(team.history(1, ALL), records(["on the relay"]));
}

#[test]
fn a_carrier_brings_word_of_a_gap_although_it_first_hears_the_question_again() {
    let mut team = team_of(&[Voter, Voter, Observer], None);
    team.group(&[0, 1]);
    let receipt = team.write(0, ALL, "", &vec![1; 1 << 20]);
    team.run(10);
    team.restart(2);
    team.nodes[2].start_at_present().unwrap();
    team.in_range.fill(true);
    team.run(20);
    team.group(&[0, 1]);
    team.run(10);
    let call = team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap();
    team.run(10);
    team.group(&[1, 2]);
    team.run(60);
    team.group(&[0, 1]);
    team.run(20);
    assert_eq!(team.answers(0), [Notice::Expired(call)]);
}

#[test]
fn a_retired_node_that_goes_on_running_prunes() {
    let mut team = team_of(&[Voter, Voter, Member], None);
    give_budget(&mut team, 2);
    team.line_up();
    team.group(&[0, 1]);
    team.run(60);
    assert_eq!(answer(&mut team, 0, Request::Retire(NodeId(2))), Some(Outcome::Done));
    team.in_range.fill(true);
    write_much(&mut team);
    team.run(30);
    assert_eq!(team.history(2, ALL).first(), Some(&None));
}

#[test]
fn a_fault_that_has_had_its_epoch_starts_none_when_its_node_ceases_to_be_a_relay() {
    let mut team = team_of(&[Voter, Member, Member], None);
    team.replace_disk(1, SimDisk::new(9));
    team.run(10);
    for role in [Relay, Member, Relay, Observer] {
        give_role(&mut team, 1, role);
        team.run(5);
        team.restart(1);
        team.run(5);
        assert_eq!(team.write(0, LATEST, "key", b"").version / VERSIONS_PER_EPOCH, 1, "as a {role}");
    }
}

#[test]
fn a_new_disk_waits_for_no_far_teammate_to_skip_pruned_claim_messages() {
    let mut team = team_of(&[Voter; 4], None);
    for task in 0..300 {
        team.nodes[task % 2].claim(team.now, Request::Claim(format!("{task:0200}"))).unwrap();
        team.run_lossy(50, 0, 0);
    }
    team.run(15);
    team.cut = vec![(0, 3), (3, 0)];
    team.replace_disk(3, SimDisk::new(9));
    let call = team.nodes[3].claim(team.now, Request::Claim("next".into())).unwrap();
    team.run(15);
    assert!(team.notices[3].contains(&Notice::Claim(call, Outcome::Granted { fence: 1 })));
}

#[test]
fn a_full_observer_prunes_no_copy_on_which_a_records_replication_rests() {
    for (first_role, writer) in [(Observer, 1), (Member, 0)] {
        let mut team = team_of(&[Voter, first_role, Member], None);
        give_budget(&mut team, 1);
        team.group(&[0, 1]);
        team.write(writer, ALL, "", b"replicated");
        team.run(5);
        give_role(&mut team, 1, Observer);
        (0..40).for_each(|_| _ = team.write(0, ALL, "", &[1; 100_000]));
        team.run(90);
        assert!(team.history(1, ALL).contains(&Some(b"replicated".into())), "of n{writer}");
    }
}

#[test]
fn a_subscriber_whose_node_was_a_relay_for_a_while_gets_the_last_record_or_its_gap() {
    let mut stuck = Vec::new();
    for seed in 0..8 {
        let mut rng: rand_pcg::Pcg64 = rand::SeedableRng::seed_from_u64(seed);
        let mut draw = |end: u64| rand::Rng::random_range(&mut rng, 0..end);
        let mut team = team_of(&[Voter, Member, Member, Member], BUDGET);
        let (subscription, _) = team.subscribe(3, ALL, Start::Now);
        let (mut written, mut read, demoted_at, promoted_at) = (None, None, draw(30), 30 + draw(200));
        team.in_range[2] = draw(2) == 0;
        for step in 0..700 {
            if step < 12 {
                let receipts = team.write_all(1, ALL, &[("", &noise(100_000 + draw(250_000) as usize))]);
                written = receipts.ok().map(|receipts| receipts[0].id).or(written);
            }
            for (_, role) in [(demoted_at, Relay), (promoted_at, Member)].iter().filter(|(at, _)| *at == step)
            {
                let change = Change { roles: vec![(NodeId(3), *role)], ..Change::default() };
                team.nodes[0].claim(team.now, Request::Change(change)).unwrap();
                team.in_range[3] = draw(3) > 0;
            }
            if step == 300 {
                team.in_range.fill(true);
            }
            team.run_lossy(100, seed % 2 * 10, step);
            read = team.drain(3, subscription).pop().map(|event| event.place).or(read);
        }
        stuck.extend((read != written).then(|| (seed, read.map(|id| id.seq), written.map(|id| id.seq))));
    }
    assert_eq!(stuck, []);
}

#[test]
fn an_added_relay_that_has_never_run_holds_up_no_wait_of_a_restored_node() {
    for is_listed in [true, false] {
        let mut team = team_of(&[Voter; 3], None);
        let mut backup = team.disks[0].snapshot();
        let add = vec![rille_claims::Newcomer { role: Relay, ..rille_claims::Newcomer::named("n3") }];
        assert_eq!(
            answer(&mut team, 0, Request::Change(Change { add, ..Change::default() })),
            Some(Outcome::Done)
        );
        team.team.roles.set(NodeId(3), Relay);
        team.add_node(SimDisk::new(8));
        team.group(&[0, 1, 2]);
        (0..3).for_each(|node| team.restart(node));
        team.run(5);
        if is_listed {
            backup = team.disks[0].snapshot();
        }
        team.group(&[1, 2]);
        team.restart(0);
        let receipt = team.write(0, ALL, "", b"lost");
        team.replace_disk(0, backup);
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.group(&[0, 1, 2]);
        team.run(60);
        assert!(team.notices[0].contains(&Notice::Unconfirmed(call)), "listed: {is_listed}");
    }
}

#[test]
fn an_observer_that_starts_at_the_present_takes_no_history_on_a_lossy_radio_though_it_reopens() {
    let mut failed = Vec::new();
    for seed in 0..200 {
        let mut team = team_of(&[Voter, Voter, Voter, Observer], None);
        team.group(&[0, 1, 2]);
        for node in (0..3).cycle().take(30) {
            team.write(node, ALL, "", &[1; 2000]);
        }
        team.run(3);
        team.restart(3);
        team.nodes[3].start_at_present().unwrap();
        team.in_range.fill(true);
        team.run_lossy(20 + seed * 4, 20, seed);
        if seed % 2 == 0 {
            let legacy = team.nodes[3].leave_legacy();
            team.nodes[3].flush(team.now);
            team.group(&[0, 1, 2]);
            team.step();
            team.restart_process(3);
            team.nodes[3].take_legacy(team.now, legacy);
            team.in_range.fill(true);
        }
        team.run_lossy(6000, 20, seed + 1000);
        team.write(0, ALL, "", b"new");
        team.run(5);
        let taken: Vec<_> = team.history(3, ALL).into_iter().flatten().collect();
        failed.extend((taken != [b"new"]).then_some((seed, taken.len())));
    }
    assert_eq!(failed, []);
}
