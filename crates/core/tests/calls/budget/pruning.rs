//! What must not be pruned, though everybody has it.

use std::time::Duration;

use rille_core::{CallId, Notice, Start, Write};
use rille_log::SimDisk;
use rille_types::Policy;

use crate::team::*;

#[test]
fn a_write_that_pruning_could_not_make_room_for_prunes_nothing() {
    let mut team = Script::new(2, BUDGET);
    team.write(0, ALL, "", b"history");
    team.write(0, LATEST, "key", &vec![1; 500_000]);
    team.run(2);
    for (kind, sizes) in [(ALL, &[4 << 20][..]), (NONE, &[4 << 20]), (ALL, &[950_000; 2])] {
        let payloads: Vec<_> = sizes.iter().map(|size| vec![1; *size]).collect();
        let batch: Vec<_> = payloads.iter().map(|payload| ("", &payload[..])).collect();
        assert!(team.call_write(0, kind, &batch).is_err());
        team.run(2);
        assert_eq!(team.history(0, ALL), records(["history"]));
    }
}

/// A team whose node 0 is so full of values that it prunes at once, and has restarted under a subscription.
fn restarted_under_a_subscription() -> Script {
    let mut team = Script::new(2, BUDGET);
    (0..28).for_each(|key| drop(team.write(0, NONE, &key.to_string(), &[1; 50_000])));
    team.subscribe(0, ALL, Start::Now);
    team.write(1, ALL, "", b"before");
    team.run(1);
    team.restart(0);
    team.write(1, ALL, "", b"after");
    team
}

#[test]
fn a_restart_prunes_nothing_under_a_subscription_until_its_client_has_had_time_to_come_back() {
    let mut team = restarted_under_a_subscription();
    team.run(3);
    team.restart(0);
    team.run(120);
    assert_eq!(team.history(0, ALL), records(["before", "after"]));
    team.run(500);
    assert_eq!(team.history(0, ALL), [None]);
}

#[test]
fn a_subscription_that_does_not_come_back_gives_way_to_writes() {
    let mut team = restarted_under_a_subscription();
    team.run(2);
    (0..2).for_each(|_| team.prune(0));
    assert_eq!(team.history(0, ALL), records(["before", "after"]));
    team.run(5);
    team.prune(0);
    assert_eq!(team.history(0, ALL), [None]);
}

#[test]
fn a_new_disk_waits_for_the_subscribers_of_the_old_one() {
    let mut team = Script::new(2, BUDGET);
    team.subscribe(0, ALL, Start::Now);
    team.replace_disk(0, SimDisk::new(99));
    team.run(1);
    team.write(1, ALL, "", b"after");
    (0..28).for_each(|key| drop(team.write(0, NONE, &key.to_string(), &[1; 50_000])));
    (0..2).for_each(|_| team.prune(0));
    assert_eq!(team.history(0, ALL), records(["after"]));
    team.run(5);
    team.prune(0);
    assert_eq!(team.history(0, ALL), [None]);
}

#[test]
fn waiting_for_a_subscription_to_come_back_refuses_no_small_write() {
    let mut team = restarted_under_a_subscription();
    team.run(10);
    for _ in 0..1000 {
        team.write(0, ALL, "", &[1; 1500]);
        (0..5).for_each(|_| team.step());
    }
}

#[test]
fn pruning_does_not_keep_reading_a_record_that_a_cursor_stands_before() {
    for is_whole in [false, true] {
        let mut team = Script::new(2, BUDGET);
        (0..22).for_each(|key| drop(team.write(0, NONE, &key.to_string(), &[1; 50_000])));
        team.events(0, ALL, Start::Cursor("viewer".into()));
        team.write(1, ALL, "", &[1; 600_000]);
        while team.nodes[0].counters().bulk_useful < if is_whole { 600_000 } else { 400_000 } {
            team.step();
        }
        team.in_range[1] = false;
        team.run(5);
        let before = team.disks[0].read_bytes();
        team.run(20);
        let read = team.disks[0].read_bytes() - before;
        assert!(read < 400_000, "{read} bytes, is whole: {is_whole}");
    }
}

/// A team whose node 0 has restarted under a subscription, and keeps more history for it than it has room left.
fn sparing_history() -> Script {
    let mut team = Script::new(2, BUDGET);
    team.subscribe(0, ALL, Start::Now);
    (0..30).for_each(|_| drop(team.write(0, ALL, "", &[1; 50_000])));
    team.run(1);
    team.restart(0);
    team.run(12);
    assert_eq!(team.history(0, ALL).len(), 30);
    team
}

fn answers(team: &Script) -> Vec<(CallId, bool)> {
    let answer = |notice: &Notice| match notice {
        Notice::Saved(call, _) => Some((*call, true)),
        Notice::Refused(call, _) => Some((*call, false)),
        _ => None,
    };
    team.notices[0].iter().filter_map(answer).collect()
}

#[test]
fn a_write_waits_for_the_history_that_is_spared_and_later_ones_keep_their_order() {
    let mut team = sparing_history();
    team.in_range[1] = false;
    let payloads = [vec![2; 900_000], vec![3; 10]];
    let calls = payloads.each_ref().map(|payload| team.call_write(0, ALL, &[("", payload)]).unwrap());
    team.write(0, LATEST, "key", b"another type does not wait");
    assert_eq!(answers(&team), []);
    team.run(3);
    assert_eq!(answers(&team), calls.map(|call| (call, true)));
    assert!(team.history(0, ALL).ends_with(&payloads.map(Some)));
}

#[test]
fn a_write_that_has_waited_in_vain_is_refused() {
    let mut team = sparing_history();
    let large = team.call_write(0, ALL, &[("", &vec![2; 900_000])]).unwrap();
    team.events(0, ALL, Start::Cursor("keeps all".into()));
    let small = team.call_write(0, ALL, &[("", b"small")]).unwrap();
    team.run(4);
    assert_eq!(answers(&team), [(large, false), (small, true)]);
}

#[test]
fn a_time_sensitive_record_does_not_wait_behind_a_write_that_lacks_room() {
    let mut team = sparing_history();
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    team.run(12);
    let large = team.call_write(0, ALL, &[("", &vec![2; 900_000])]).unwrap();
    let batch = [pose, ALL].map(|kind| Write { kind, key: String::new(), payload: "small".into(), after: 0 });
    let mixed = team.nodes[0].write(team.now, team.wall_ms, batch.into()).unwrap();
    (0..100).for_each(|_| team.step());
    assert_eq!(answers(&team), [(large, false), (mixed, true)]);
}
