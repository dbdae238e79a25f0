//! Keys take room in the table and its checkpoints, beside their records.

use std::time::Duration;

use rille_core::{Keys, Read, Refusal};
use rille_log::Disk;
use rille_types::{Policy, TypeId};

use crate::team::*;

fn write_keys(
    team: &mut Script,
    node: usize,
    kind: TypeId,
    keys: std::ops::Range<usize>,
) -> Result<(), Refusal> {
    let keys: Vec<_> = keys.map(|key| format!("{key:0100}")).collect();
    let batch: Vec<_> = keys.iter().map(|key| (&**key, &b"ok"[..])).collect();
    team.write_all(node, kind, &batch).map(drop)
}

#[test]
fn the_largest_batch_of_keys_that_is_accepted_leaves_the_node_working() {
    for (budget, capacity) in [(BUDGET, None), (None, Some(20 << 20))] {
        let mut team = Script::new(2, budget);
        team.disks[0].set_capacity(capacity);
        let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(1));
        let mut counts = (1..=32).rev().map(|thousands| thousands * 1000);
        let count = counts.find(|count| write_keys(&mut team, 0, NONE, 0..*count).is_ok()).unwrap();
        for _ in 0..2 {
            team.run(10);
            assert!(team.disks[0].used() <= budget.or(capacity).unwrap());
            team.write(0, pose, "", b"here");
            assert_eq!(team.get(0, NONE, &format!("{:0100}", count - 1)).unwrap(), b"ok");
            team.restart(0);
        }
    }
}

#[test]
fn a_teammates_keys_wait_for_room_and_stop_nothing_else() {
    let mut team = Script::new(2, None);
    team.disks[0].set_capacity(Some(12 << 20));
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(1));
    team.in_range[0] = false;
    write_keys(&mut team, 1, LATEST, 0..32_000).unwrap();
    team.in_range[0] = true;
    for _ in 0..30 {
        team.run(1);
        team.write(0, pose, "", b"here");
    }
    let last = format!("{:0100}", 31_999);
    let read = team.read(0, LATEST, Keys::One(last.clone()));
    assert!(read.records.is_empty() && !read.in_step);
    team.disks[0].set_capacity(None);
    team.run(10);
    assert_eq!(team.get(0, LATEST, &last).unwrap(), b"ok");
}

#[test]
fn own_keys_that_a_smaller_disk_cannot_list_stop_only_their_reads() {
    let mut team = Script::new(2, None);
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(1));
    write_keys(&mut team, 0, NONE, 0..32_000).unwrap();
    team.team.disk_budget = Some(12 << 20);
    team.restart(0);
    team.run(10);
    team.write(0, pose, "", b"here");
    assert!(team.disks[0].used() <= 12 << 20);
    team.team.disk_budget = None;
    team.restart(0);
    assert_eq!(team.get(0, NONE, &format!("{:0100}", 31_999)).unwrap(), b"ok");
}

#[test]
fn a_value_that_was_shown_is_not_denied_after_a_restart_without_room_to_list_it() {
    let mut team = Script::new(2, None);
    team.run(2);
    team.write(1, LATEST, "key", b"shown");
    while team.get(0, LATEST, "key").is_none() {
        team.step();
    }
    team.disks[0].remove("reserve").and_then(|()| team.disks[0].sync_names()).unwrap();
    team.disks[0].set_capacity(Some(team.disks[0].used() + 50_000));
    team.restart(0);
    let read = Read { kind: LATEST, keys: Keys::One("key".into()), each_origin: false, floors: Vec::new() };
    assert!(matches!(team.nodes[0].read(team.now, &read), Err(Refusal::CatchingUp(_))));
    team.disks[0].set_capacity(None);
    team.restart(0);
    assert_eq!(team.get(0, LATEST, "key").unwrap(), b"shown");
}

/// Repeats a call that is refused, for up to five seconds.
fn insist<T>(team: &mut Script, mut call: impl FnMut(&mut Script) -> Result<T, Refusal>) {
    for _ in 0..5 {
        if call(team).is_ok() {
            return;
        }
        team.run(1);
    }
    call(team).unwrap_or_else(|refusal| panic!("{refusal}"));
}

#[test]
fn keys_that_fit_can_be_written_again_and_again() {
    let mut team = Script::new(2, BUDGET);
    team.run(2);
    for start in (0..5 * 1600).step_by(20).map(|count| count % 1600) {
        insist(&mut team, |team| write_keys(team, 0, LATEST, start..start + 20));
    }
}

#[test]
fn a_budget_that_is_full_of_small_values_takes_their_deletions_and_poses_meanwhile() {
    let mut team = Script::new(2, BUDGET);
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(1));
    team.run(2);
    let count = (0..).step_by(20).find(|start| write_keys(&mut team, 0, LATEST, *start..start + 20).is_err());
    for key in 0..count.unwrap() {
        insist(&mut team, |team| {
            let outcome = team.nodes[0].delete(team.now, 1, LATEST, &format!("{key:0100}"), 0);
            if outcome.is_err() {
                team.write(0, pose, "", b"here");
            }
            outcome
        });
        team.step();
    }
}
