//! A node can always free what nobody needs.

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
