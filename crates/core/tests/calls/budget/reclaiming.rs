//! A node can always free what nobody needs.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rille_log::Log;
use std::time::Duration;

use rille_types::Policy;

use crate::team::*;

/// Whether node 0 takes a write within so many seconds.
fn takes_a_write(team: &mut Script, seconds: usize) -> bool {
    (0..seconds).any(|_| {
        team.run(1);
        team.write_all(0, ALL, &[("", &[1; 20_000])]).is_ok()
    })
}

#[test]
fn a_node_comes_within_a_budget_that_is_set_below_its_size() {
    // The last is just above the log's size, with less to spare than any one segment keeps.
    for (budget, kept) in [(16 << 20, 200), (4 << 20, 200), (28 << 20, 40_000)] {
        let mut team = Script::new(2, None);
        team.in_range[1] = false;
        for key in 0..250 {
            team.write_all(0, NONE, &[("hot", &vec![1; 100_000 - kept]), (&key.to_string(), &vec![2; kept])])
                .unwrap();
        }
        team.run(1);
        team.team.disk_budget = Some(budget);
        team.restart(0);
        assert!(takes_a_write(&mut team, 30), "{budget}");
        assert!(team.disks[0].used() <= budget);
        assert_eq!(team.get(0, NONE, "7").unwrap(), vec![2; kept]);
    }
}

#[test]
fn segments_that_are_a_third_full_are_compacted_before_writes_stop_for_good() {
    let mut team = Script::new(2, BUDGET);
    for key in 0..130 {
        let batch = [("hot", &[1; 20_000][..]), (&key.to_string(), &[2; 10_000])];
        assert!(team.write_all(0, NONE, &batch).is_ok() || takes_a_write(&mut team, 10), "{key}");
    }
}

#[test]
fn a_disk_without_inodes_stops_only_bulk() {
    // The inodes go before the node has looked again, or with time to spare.
    for seconds in [0, 1] {
        let mut team = Script::new(2, BUDGET);
        let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(1));
        team.write(0, NONE, "key", b"value");
        team.disks[0].set_most_files(0);
        team.run(seconds);
        team.fill(0);
        team.run(1);
        team.restart(0);
        for _ in 0..300 {
            team.write(0, pose, "", &[1; 1000]);
            (0..25).for_each(|_| team.step());
        }
        assert_eq!(team.get(0, NONE, "key").unwrap(), b"value");
        assert!(team.nodes[0].problems(team.now).iter().any(|problem| problem.contains("inodes")));
        team.disks[0].set_most_files(usize::MAX);
        assert!(takes_a_write(&mut team, 10));
    }
}

/// The bytes that node 1 holds of all runs.
fn held_bytes(team: &Script) -> u64 {
    let log = Log::open_read_only(Arc::new(team.disks[1].snapshot())).unwrap();
    log.runs().into_iter().flat_map(|no| log.held(no).iter()).map(|held| held.end - held.start).sum()
}

#[test]
fn the_pieces_of_values_that_are_superseded_on_their_way_are_not_kept() {
    let mut team = Script::new(3, None);
    team.team.radio.rate_bps = 2_000_000;
    (0..3).for_each(|node| team.restart(node));
    team.run(2);
    let mut random = rand_pcg::Pcg64::seed_from_u64(1);
    for version in 0..300 {
        team.write(0, LATEST, "key", &[version as u8; 7000]);
        for _ in 0..25 {
            team.in_range[1] = random.random_bool(0.7);
            team.step();
        }
    }
    team.in_range[1] = true;
    team.run(20);
    assert_eq!(team.get(1, LATEST, "key").unwrap(), [43; 7000]);
    assert!(held_bytes(&team) < 10_000, "{} bytes", held_bytes(&team));
}

#[test]
fn the_pieces_that_an_earlier_version_has_kept_go_when_room_is_short() {
    let mut team = Script::new(2, BUDGET);
    team.write(0, LATEST, "cut", &[1; 600_000]);
    team.write(0, LATEST, "whole", b"value");
    team.run(10);
    // A value without an entry, of which one byte is void.
    let disk = team.disks[1].snapshot();
    let mut log = Log::open(Arc::new(disk.clone()), BUDGET).unwrap();
    let no = log.runs().into_iter().find(|no| log.held(*no).contains(&500_000)).unwrap();
    log.void(no, 300_000..300_001);
    log.commit(0).unwrap();
    team.in_range[0] = false;
    team.replace_disk(1, disk);
    team.prune(1);
    team.prune(1);
    team.run(6);
    assert!(held_bytes(&team) < 10_000, "{} bytes", held_bytes(&team));
    assert_eq!(team.get(1, LATEST, "whole").unwrap(), b"value");
}
