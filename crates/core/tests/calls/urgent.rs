//! Time-sensitive `all` streams tell of every gap, and of no other.

mod air;

use std::time::Duration;

use rille_core::{Keys, Mark, Start, SubscriptionId, Token};
use rille_log::SimDisk;
use rille_types::{BootId, NodeId, Policy, Time, TypeId};

use crate::team::*;

const WARNING: TypeId = TypeId(3);

/// A team that has not met yet, with warnings that live for two seconds. The last node subscribes to them.
fn strangers(size: usize) -> (Script, SubscriptionId) {
    let mut script = Script::new(size, None);
    script.add_urgent_type(Policy::All, Duration::from_secs(2));
    script.in_range.fill(false);
    let (subscription, _) = script.subscribe(size - 1, WARNING, Start::Now);
    (script, subscription)
}

fn next_frame(script: &mut Script, node: usize) -> Vec<u8> {
    loop {
        script.now += Duration::from_millis(1);
        if let Some(transmit) = script.nodes[node].poll_frame(script.now) {
            return transmit.frame;
        }
    }
}

fn pass_frame(script: &mut Script, from: usize, to: usize) {
    let frame = next_frame(script, from);
    script.nodes[to].handle_frame(script.now, &frame);
}

fn run_millis(script: &mut Script, millis: u64) {
    let end = script.now + Duration::from_millis(millis);
    while script.now < end {
        script.step();
    }
}

/// Has node 1 meet node 0 through a frame that took 1.5 s, so that all records of node 0 seem that much older.
fn meet_slowly(script: &mut Script) {
    let greeting = next_frame(script, 1);
    run_millis(script, 1500);
    script.nodes[0].handle_frame(script.now, &greeting);
    pass_frame(script, 0, 1);
}

/// Has node 0 alone learn of a lost past with higher versions, from its own application.
fn learn_of_a_lost_past(script: &mut Script) {
    let mark = ((WARNING, NodeId(0), BootId::from_u64(99)), Mark { seq: 1, version: 1000 });
    script.subscribe(0, WARNING, Start::Token(Token([mark].into())));
}

/// The payloads that the subscriber is given in the next `millis`. `None` is a gap.
fn listen(script: &mut Script, subscription: SubscriptionId, millis: u64) -> Vec<Option<Vec<u8>>> {
    let mut events = Vec::new();
    for _ in 0..millis / 10 {
        run_millis(script, 10);
        events.extend(script.drain(script.nodes.len() - 1, subscription));
    }
    events.into_iter().map(|event| event.record.map(|record| record.payload.into())).collect()
}

#[test]
fn a_missed_record_is_told_although_the_origins_disk_went_back_by_one() {
    let (mut script, subscription) = strangers(2);
    script.in_range.fill(true);
    script.write(0, WARNING, "", b"kept");
    let old_disk = script.disks[0].snapshot();
    script.write(0, WARNING, "", b"rolled back");
    assert_eq!(listen(&mut script, subscription, 1000), records(["kept", "rolled back"]));

    script.in_range[0] = false;
    script.replace_disk(0, old_disk);
    script.write(0, WARNING, "", b"missed");
    script.run(3);
    script.in_range[0] = true;
    script.run(1);
    script.write(0, WARNING, "", b"next");
    assert_eq!(listen(&mut script, subscription, 1000), [None, Some("next".into())]);
}

#[test]
fn a_missed_record_is_told_although_it_had_the_version_of_one_that_was_read() {
    let (mut script, subscription) = strangers(2);
    script.in_range.fill(true);
    let read = script.write(0, WARNING, "", b"read");
    assert_eq!(listen(&mut script, subscription, 1000), records(["read"]));

    script.in_range[0] = false;
    script.replace_disk(0, SimDisk::new(9));
    assert_eq!(script.write(0, WARNING, "", b"missed").version, read.version);
    script.restart(0);
    script.in_range[0] = true;
    script.run(1);
    script.write(0, WARNING, "", b"next");
    assert_eq!(listen(&mut script, subscription, 1000), [None, Some("next".into())]);
}

#[test]
fn a_waiting_record_that_only_seems_to_expire_is_fetched_again() {
    let (mut script, subscription) = strangers(2);
    meet_slowly(&mut script);
    script.write(0, WARNING, "", b"lost");
    next_frame(&mut script, 0);
    script.write(0, WARNING, "", b"waiting");
    pass_frame(&mut script, 0, 1);
    run_millis(&mut script, 600);

    script.in_range.fill(true);
    script.write(0, WARNING, "", b"next");
    assert_eq!(listen(&mut script, subscription, 500), records(["lost", "waiting", "next"]));
}

#[test]
fn a_relay_does_not_call_a_record_dead_that_only_seems_to_have_expired() {
    let (mut script, subscription) = strangers(3);
    meet_slowly(&mut script);
    script.write(0, WARNING, "", b"first");
    pass_frame(&mut script, 0, 1);
    run_millis(&mut script, 400);
    script.write(0, WARNING, "", b"second");
    pass_frame(&mut script, 0, 1);
    run_millis(&mut script, 110);

    script.in_range = vec![false, true, true];
    let mut events = listen(&mut script, subscription, 350);
    script.in_range[0] = true;
    events.extend(listen(&mut script, subscription, 500));
    assert_eq!(events, records(["first", "second"]));
}

#[test]
fn a_waiting_record_does_not_overtake_those_that_are_sent_again_with_higher_versions() {
    let (mut script, subscription) = strangers(2);
    script.in_range.fill(true);
    script.write(0, WARNING, "", b"first");
    assert_eq!(listen(&mut script, subscription, 200), records(["first"]));
    script.in_range.fill(false);
    script.write(0, WARNING, "", b"lost");
    next_frame(&mut script, 0);
    script.write(0, WARNING, "", b"waiting");
    pass_frame(&mut script, 0, 1);

    learn_of_a_lost_past(&mut script);
    script.in_range.fill(true);
    assert_eq!(listen(&mut script, subscription, 500), records(["lost", "waiting"]));
}

#[test]
fn the_receipts_of_values_that_a_lost_past_outranks_before_their_commit_have_their_new_versions() {
    let mut script = Script::new(2, None);
    let pose = script.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    script.run(2);
    script.wall_ms = 100_000;
    let lost = script.write(0, pose, "key", b"lost");
    script.run(1);
    (script.wall_ms, script.slow_commits) = (0, true);
    script.replace_disk(0, SimDisk::new(9));
    let mut waiting = script.call_write(0, pose, &[("key", b"new")]).unwrap();
    for _ in 0..100 {
        script.step();
        let next = script.call_write(0, pose, &[("key", b"new")]).unwrap();
        let receipt = script.receipts(0, std::mem::replace(&mut waiting, next)).remove(0);
        // A value's sequence is the version under which it is delivered.
        assert_eq!(receipt.version, receipt.id.seq);
    }
    assert!(script.read(0, pose, Keys::One("key".into())).records[0].version > lost.version);
}

/// Has node 1 hear node 0 alone for a while, and then pass on what it got to node 2 alone.
fn relay(script: &mut Script, subscription: SubscriptionId) -> Vec<Option<Vec<u8>>> {
    script.in_range = vec![true, true, false];
    run_millis(script, 300);
    script.in_range = vec![false, true, true];
    listen(script, subscription, 600)
}

#[test]
fn records_that_a_lost_past_outranks_reach_a_listener_that_cannot_tell_their_origin() {
    let (mut script, subscription) = strangers(3);
    let empty_disk = script.disks[0].snapshot();
    script.in_range = vec![true, false, true];
    script.write_all(0, WARNING, &[("", b"one"), ("", b"two"), ("", b"three")]).unwrap();
    assert_eq!(listen(&mut script, subscription, 500), records(["one", "two", "three"]));
    script.in_range.fill(false);
    script.run(3);

    // Only the listener knows of the lost past, and it hears the new boot only through the relay.
    script.replace_disk(0, empty_disk);
    script.write(0, WARNING, "", b"outranked");
    assert_eq!(relay(&mut script, subscription), [None, Some("outranked".into())]);

    // Once the origin is told, it sends the record again with a higher version.
    script.in_range.fill(true);
    script.write(0, WARNING, "", b"next");
    assert_eq!(listen(&mut script, subscription, 1000), records(["next"]));
}

#[test]
fn a_late_record_of_an_earlier_boot_is_not_lifted_above_the_present_one() {
    let (mut script, subscription) = strangers(3);
    script.in_range = vec![true, true, false];
    run_millis(&mut script, 300);
    script.write(0, WARNING, "", &[7; 500]);
    run_millis(&mut script, 50);

    // The frame in which node 1 passes the record on is held up.
    script.in_range.fill(false);
    let late = loop {
        pass_frame(&mut script, 2, 1);
        let frame = next_frame(&mut script, 1);
        if frame.len() > 500 {
            break frame;
        }
        script.nodes[2].handle_frame(script.now, &frame);
        assert!(script.now < Time::ZERO + Duration::from_secs(2), "the record was not relayed in time");
    };

    script.restart(0);
    script.in_range = vec![true, false, true];
    script.write(0, WARNING, "", b"later");
    assert_eq!(listen(&mut script, subscription, 200), [None, Some("later".into())]);
    script.nodes[2].handle_frame(script.now, &late);
    assert_eq!(listen(&mut script, subscription, 200), []);
}

#[test]
fn an_unsent_copy_is_not_sent_once_it_has_been_replaced_with_a_higher_version() {
    let (mut script, subscription) = strangers(2);
    script.in_range.fill(true);
    script.write(0, WARNING, "", b"first");
    assert_eq!(listen(&mut script, subscription, 200), records(["first"]));
    script.in_range.fill(false);
    script.write(0, WARNING, "", &[2; 1000]);
    next_frame(&mut script, 0);
    script.write(0, WARNING, "", &[3; 1000]);
    learn_of_a_lost_past(&mut script);

    // The frame with the second record's new copy is lost. The third's old copy would call that record dead.
    next_frame(&mut script, 0);
    script.in_range.fill(true);
    assert_eq!(listen(&mut script, subscription, 500), [Some(vec![2; 1000]), Some(vec![3; 1000])]);
}

#[test]
fn writes_of_different_ages_that_take_turns_do_not_age_later_survivors() {
    let mut team = Script::new(2, None);
    let kind = team.add_urgent_type(Policy::All, Duration::from_secs(20));
    team.run(3);
    for number in 0..300 {
        let write = rille_core::Write { kind, key: String::new(), payload: "busy".into(), after: 0 };
        let mut batch = rille_core::Batch::new(&team.team, vec![write]);
        batch.age = Duration::from_secs(number % 2);
        let call = team.nodes[0].write_batch(team.now, 1, batch).unwrap();
        team.receipts(0, call);
        (0..5).for_each(|_| team.step());
    }
    team.run(15);
    team.write(0, kind, "", b"warning");
    team.run(8);
    team.restart_process(0);
    assert_eq!(team.history(0, kind).last(), Some(&Some(b"warning".to_vec())));
}

#[test]
fn a_new_disk_gets_its_own_living_values_back() {
    assert_eq!(value_on_a_new_disk(120), (Some(b"newer".into()), true));
}

#[test]
fn a_new_disk_reads_no_lower_value_in_place_of_its_own_brief_one() {
    assert_eq!(value_on_a_new_disk(10), (None, false));
}

/// What a node reads of a key that it had overwritten before it lost its disk, and whether it is in step.
fn value_on_a_new_disk(expiry: u64) -> (Option<Vec<u8>>, bool) {
    let mut team = Script::new(2, None);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(expiry));
    team.run(3);
    for (node, payload) in [(1, "older"), (0, "newer")] {
        team.write(node, kind, "key", payload.as_bytes());
        team.run(1);
    }
    team.replace_disk(0, SimDisk::new(9));
    team.run(5);
    assert_eq!(team.get(1, kind, "key").unwrap(), b"newer");
    (team.get(0, kind, "key"), team.read(0, kind, Keys::One("key".into())).in_step)
}
