//! What must not be pruned, though everybody has it.

use rille_core::Start;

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
    assert_eq!(team.history(0, ALL), [None, Some(b"after".into())]);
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
