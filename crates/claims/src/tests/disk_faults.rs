//! The number of disk faults that a team shows is one that it survives.

use rille_types::{NodeId, NodeSet};

use super::scripts::{A, B, C, D, call, call_within, claim, group};
use super::team_changes::{add, assert_impossible, survive};
use super::world::{Disk, World};
use crate::{Outcome, Request};

/// The last voter is granted a task. As many `disks` as the team shows that it survives are then put in, and their nodes
/// meet only each other, and then also a node that was away.
fn assert_survives_what_it_shows(world: &mut World, disks: &[Disk], away: NodeId) {
    let (voters, faults) = (world.roster.voters, world.claims(A).disk_faults());
    let (holder, lost) = (voters.iter().last().unwrap(), NodeSet::all(faults));
    let granted = call_within(world, voters - NodeSet::of(away), holder, claim());
    assert_eq!(granted, Some(Outcome::Granted { fence: 1 }));
    for (node, disk) in lost.iter().zip(disks) {
        world.swap_disk(node, disk.clone());
        world.boot(node);
    }
    lost.iter().for_each(|node| world.lose_past(node, world.team()));
    world.settle(lost);
    let second = call_within(world, lost | group([A, away]), A, claim());
    assert!(!matches!(second, Some(Outcome::Granted { .. })));
}

#[test]
fn a_change_cannot_raise_the_number() {
    let world = &mut World::settled(4, 0, None);
    let outcome = call(world, A, survive(2));
    assert_survives_what_it_shows(world, &[Disk::default(), Disk::default()], C);
    assert_impossible(outcome, "cannot raise");

    let world = &mut World::settled(3, 1, None);
    assert_eq!(call(world, A, survive(0)), Outcome::Done);
    assert_impossible(call(world, A, survive(1)), "cannot raise");
}

#[test]
fn a_team_that_an_earlier_version_has_raised_shows_the_number_of_its_files() {
    let world = &mut World::settled(4, 2, None);
    assert_eq!(call(world, A, survive(2)), Outcome::Done);
    world.disk_faults = 0;
    world.team().iter().for_each(|node| world.boot(node));
    world.settle(world.team());
    assert_eq!((world.claims(A).roster().disk_faults, world.claims(A).disk_faults()), (Some(2), 0));
}

#[test]
fn a_team_that_has_shrunk_to_two_and_grown_again_survives_what_two_do() {
    let world = &mut World::settled(4, 2, None);
    for dead in [D, C] {
        assert_eq!(call(world, A, Request::Retire(dead)), Outcome::Done);
        world.crash(dead);
    }
    let backups = [A, B].map(|node| world.machine(node).disk.clone());
    for name in ["e", "f"] {
        assert_eq!(call(world, A, add(&[name])), Outcome::Done);
        world.boot_all(world.roster.voters);
        world.settle(world.team());
    }
    assert_survives_what_it_shows(world, &backups, NodeId(4));
    assert_eq!(world.claims(NodeId(5)).disk_faults(), 1);
}

#[test]
fn a_lower_number_in_one_team_file_does_not_let_its_node_vote_early() {
    let world = &mut World::settled(3, 1, None);
    assert_eq!(call_within(world, group([A, C]), C, claim()), Some(Outcome::Granted { fence: 1 }));
    world.disk_faults = 0;
    world.swap_disk(A, Disk::default());
    world.boot(A);
    world.lose_past(A, world.team());
    assert_eq!(call_within(world, group([A, B]), A, claim()), None);
    assert_eq!((world.claims(A).at_odds(), world.claims(B).at_odds()), (group([B]), group([A])));
}

#[test]
fn team_files_may_differ_above_the_number_that_a_change_has_set() {
    let world = &mut World::settled(4, 2, None);
    assert_eq!(call(world, A, survive(1)), Outcome::Done);
    world.disk_faults = 1;
    world.swap_disk(D, Disk::default());
    world.boot(D);
    assert_eq!(call(world, D, claim()), Outcome::Granted { fence: 1 });
    assert!(world.claims(D).recovered() && world.claims(D).at_odds().is_empty());
}
