//! Filling nodes whose disks have gone back in time.

use rille_core::Notice;
use rille_log::SimDisk;

use crate::team::*;

const RECORDS: usize = 40;

/// From a team with new disks: that of `writer`, and that of `pruner` once it has pruned the writer's records.
fn written_and_pruned(team: &mut Script, writer: usize, pruner: usize) -> [SimDisk; 2] {
    for node in 0..team.nodes.len() {
        team.replace_disk(node, SimDisk::new(9));
    }
    for _ in 0..RECORDS {
        team.write(writer, ALL, "", &[1; 50_000]);
    }
    team.run(10);
    team.team.disk_budget = Some(2 << 20);
    team.restart(pruner);
    team.team.disk_budget = None;
    team.run(10);
    assert_eq!(team.history(pruner, ALL), [None]);
    [writer, pruner].map(|node| team.disks[node].snapshot())
}

#[test]
fn two_nodes_that_each_lack_what_the_other_has_pruned_are_filled_without_waste() {
    let mut team = Script::new(4, None);
    let disks = [written_and_pruned(&mut team, 0, 2), written_and_pruned(&mut team, 1, 3)];
    for (node, [written, pruned]) in disks.into_iter().enumerate() {
        team.replace_disk(node, written);
        team.replace_disk(node + 2, pruned);
    }
    // The writers come to hold both runs, so that they can mix them.
    team.in_range[2..].fill(false);
    team.run(10);
    team.in_range.fill(true);
    team.run(10);
    for node in 2..4 {
        assert_eq!(team.history(node, ALL).iter().flatten().count(), RECORDS);
        let counters = team.nodes[node].counters();
        assert!(counters.bulk_undecodable < counters.bulk_useful, "{counters:?}");
    }
}

#[test]
fn a_fast_transfer_is_not_taken_for_a_loss_of_large_frames() {
    let mut team = Script::new(3, None);
    team.run(2);
    team.write(0, ALL, "", &[1; 8_000_000]);
    for _ in 0..2500 {
        team.step();
        assert_eq!(team.nodes[0].status(team.now).problems, [""; 0]);
    }
}

#[test]
fn a_wait_ends_whichever_summaries_a_short_outage_takes() {
    for steps_before in (0..300).step_by(5) {
        let mut team = Script::new(2, None);
        team.run(5);
        let receipt = team.write(0, ALL, "", b"record");
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        for (in_range, steps) in [(true, steps_before), (false, 150), (true, 5000)] {
            team.in_range[1] = in_range;
            (0..steps).for_each(|_| team.step());
        }
        assert_eq!(team.notices[0], [Notice::Replicated(call)], "after {steps_before} steps");
    }
}
