//! What a node has heard or told outlasts its sleep.

use rille_core::Notice;
use rille_log::SimDisk;
use rille_types::NodeId;

use crate::team::*;

const EPOCH: u64 = rille_types::VERSIONS_PER_EPOCH;

#[test]
fn an_epoch_that_was_only_heard_of_outlasts_a_sleep() {
    let mut team = Script::new(3, None);
    team.run(7);
    team.group(&[0, 1]);
    (0..2).for_each(|node| team.replace_disk(node, SimDisk::new(8 + node as u64)));
    team.run(100);
    // Node 1 answers with an epoch of its own.
    team.nodes[0].resume(team.now);
    team.run(15);
    team.group(&[]);
    team.restart(0);
    let [later, earlier] = [0, 1].map(|node| team.write(node, LATEST, "key", b"").version / EPOCH);
    assert_eq!((later, earlier), (2, 2));
}

#[test]
fn a_teammate_that_has_deleted_a_value_and_slept_still_shows_its_writer_to_be_behind() {
    let mut team = Script::new(2, None);
    team.run(7);
    let backup = team.disks[0].snapshot();
    team.wall_ms = 1_000_000;
    team.write(0, LATEST, "key", b"lost past");
    team.run(2);
    team.nodes[1].delete(team.now, team.wall_ms, LATEST, "key", 0).unwrap();
    team.run(40);
    team.restart(1);
    team.wall_ms = 1;
    team.replace_disk(0, backup);
    team.write(0, LATEST, "key", b"later");
    team.run(20);
    assert_eq!(team.get(1, LATEST, "key").unwrap(), b"later");
}

#[test]
fn a_carrier_that_sleeps_soon_after_a_contact_still_brings_the_acknowledgement_back() {
    let mut team = Script::new(3, None);
    team.run(5);
    team.group(&[0, 1]);
    let receipt = team.write(0, ALL, "", b"finding");
    let call = team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap();
    team.run(27);
    team.group(&[1, 2]);
    team.run(5);
    team.group(&[]);
    team.run(20);
    team.restart(1);
    team.group(&[0, 1]);
    team.run(60);
    assert_eq!(team.notices[0], [Notice::Replicated(call)]);
}

#[test]
fn a_carrier_that_is_stopped_during_a_contact_still_brings_the_acknowledgement_back() {
    let mut team = Script::new(3, None);
    team.run(5);
    team.group(&[0, 1]);
    let receipt = team.write(0, ALL, "", b"finding");
    let call = team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap();
    team.run(27);
    team.group(&[1, 2]);
    team.run(5);
    team.nodes[1].flush(team.now);
    team.step();
    team.restart(1);
    team.group(&[0, 1]);
    team.run(20);
    assert_eq!(team.notices[0], [Notice::Replicated(call)]);
}
