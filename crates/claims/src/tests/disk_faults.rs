//! The number of disk faults that a team shows is one that it survives.

use rille_types::{NodeId, NodeSet};

use super::scripts::{A, B, C, D, call, call_within, claim, group};
use super::team_changes::{add, assert_impossible, survive};
use super::world::{Disk, World};
use crate::saved::Key;
use crate::wire::encode;
use crate::{Claims, DiskState, Obstacle, Outcome, Request};

/// The last voter is granted a task. As many `disks` as the team shows that it survives are then put in, and their nodes
/// meet only each other, and then also a node that was away.
fn assert_survives_what_it_shows(world: &mut World, disks: &[Disk], away: NodeId) {
    let (voters, faults) = (world.roster.voters(), world.claims(A).disk_faults());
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
        world.boot_all(world.roster.voters());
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

/// The first majority grants a task to its last node. All its others lose their disks, notice that, and restart once more.
fn lose_all_but_the_holder(size: usize, faults: usize) -> (World, NodeId) {
    let mut world = World::settled(size, faults, None);
    let (holder, lost) = (NodeId(size as u8 / 2), NodeSet::all(size / 2));
    let granted = call_within(&mut world, lost | group([holder]), holder, claim());
    assert_eq!(granted, Some(Outcome::Granted { fence: 1 }));
    for node in lost.iter() {
        world.swap_disk(node, Disk::default().showing(DiskState::Behind));
        world.boot(node);
        world.boot(node);
    }
    lost.iter().for_each(|node| world.lose_past(node, world.team()));
    (world, holder)
}

#[test]
fn lost_disks_that_are_noticed_give_no_second_grant_however_many_they_are() {
    for (size, faults) in [(3, 0), (4, 1), (5, 1), (8, 2), (8, 0)] {
        let (mut world, holder) = lose_all_but_the_holder(size, faults);
        let (rest, last) = (world.team() - group([holder]), NodeId(size as u8 - 1));
        assert_eq!(call_within(&mut world, rest, last, claim()), None, "{size} nodes");
        assert_eq!(world.claims(A).obstacle(), Some(Obstacle::LostDisks(group([holder]))));
        world.settle_all(false);
        assert_eq!(world.answers[last.index()], Some(Outcome::Refused { holder }));
        // Having recovered, they need no more teammates than before.
        rest.iter().for_each(|node| world.boot(node));
        assert_eq!(call_within(&mut world, rest, A, claim()), Some(Outcome::Refused { holder }));
    }
}

#[test]
fn an_operator_can_have_a_team_go_on_that_has_lost_too_many_disks() {
    let (mut world, dead) = lose_all_but_the_holder(3, 0);
    assert_eq!(call_within(&mut world, group([A, C]), C, Request::Retire(dead)), None);
    assert!(world.tell(A, Claims::overlook_lost_disks));
    world.settle(group([A, C]));
    assert_eq!(world.answers[C.index()], Some(Outcome::Done));
}

#[test]
fn a_majority_that_has_lost_its_disks_waits_for_one_word_of_the_operator() {
    for (size, lost) in [(2, 2), (3, 2), (3, 3), (8, 8)] {
        let world = &mut World::settled(size, 1, None);
        for node in NodeSet::all(lost).iter() {
            world.swap_disk(node, Disk::default().showing(DiskState::Behind));
            world.boot(node);
        }
        NodeSet::all(lost).iter().for_each(|node| world.lose_past(node, world.team()));
        assert_eq!(call_within(world, world.team(), B, claim()), None);
        assert_eq!(world.claims(A).obstacle(), Some(Obstacle::LostMajority));
        assert!(world.tell(A, Claims::overlook_lost_disks));
        world.settle(world.team());
        assert_eq!(world.answers[B.index()], Some(Outcome::Granted { fence: 1 }));
        assert!(world.team().iter().all(|node| world.claims(node).recovered()));
    }
}

#[test]
fn it_does_not_wait_if_each_of_those_disks_is_from_its_last_boot() {
    for (size, handled, first) in
        [(3, 2, DiskState::OfLastBoot), (8, 8, DiskState::OfLastBoot), (3, 3, DiskState::Behind)]
    {
        let world = &mut World::settled(size, 1, None);
        for node in NodeSet::all(handled).iter() {
            // A second false alarm hides no earlier fault.
            for sign in [if node == A { first } else { DiskState::OfLastBoot }, DiskState::OfLastBoot] {
                world.swap_disk(node, world.machine(node).disk.clone().showing(sign));
                world.boot(node);
                world.settle(NodeSet::of(node));
            }
        }
        let expected = (first == DiskState::OfLastBoot).then_some(Outcome::Granted { fence: 1 });
        assert_eq!(call_within(world, world.team(), B, claim()), expected);
    }
}

/// A team whose last node is dead, and whose others are switched off with disks as 0.3.0 leaves them after retiring it.
/// Version 0.4.0 cannot mend those.
fn before_upgrade(size: usize) -> (World, NodeSet) {
    let mut world = World::settled(size, 2, None);
    assert_eq!(call(&mut world, B, claim()), Outcome::Granted { fence: 1 });
    let (dead, living) = (NodeId(size as u8 - 1), NodeSet::all(size - 1));
    world.crash(dead);
    for node in living.iter() {
        let mut disk = world.machine(node).disk.clone();
        disk.saved.insert(encode(&Key::Retirement(dead)), encode(&living));
        world.swap_disk(node, disk.showing(DiskState::Upgraded));
    }
    (world, living)
}

#[test]
fn a_team_that_retired_a_node_under_version_0_3_goes_on_after_the_upgrade() {
    for size in [4, 5] {
        let (mut world, living) = before_upgrade(size);
        // Each sleeps once before they meet.
        living.iter().chain(living.iter()).for_each(|node| world.boot(node));
        assert_eq!(call_within(&mut world, living - group([C]), A, claim()), None);
        world.settle(living);
        assert_eq!(world.answers[A.index()], Some(Outcome::Refused { holder: B }));
        assert_eq!(world.roster.voters(), living);
    }
}

/// The two other disks of four voters are too few to vouch for it.
#[test]
fn such_a_team_of_three_does_not_go_on_with_a_restored_disk() {
    let (mut world, living) = before_upgrade(4);
    world.swap_disk(A, world.machine(A).disk.clone().showing(DiskState::Behind));
    world.boot_all(living);
    assert_eq!(call_within(&mut world, living, C, claim()), None);
}

#[test]
fn such_a_team_does_not_go_on_if_two_disks_are_known_to_be_old() {
    let (mut world, living) = before_upgrade(5);
    for node in [A, B] {
        world.swap_disk(node, world.machine(node).disk.clone().showing(DiskState::Behind));
    }
    world.boot_all(living);
    assert_eq!(call_within(&mut world, living, C, claim()), None);
}

#[test]
fn an_earlier_word_about_lost_disks_does_not_count_for_a_later_loss() {
    let world = &mut World::settled(3, 1, None);
    for _ in 0..2 {
        for node in world.team().iter() {
            world.swap_disk(node, Disk::default().showing(DiskState::Behind));
            world.boot(node);
        }
        assert_eq!(call_within(world, world.team(), B, Request::Mine), None);
        assert!(world.tell(A, Claims::overlook_lost_disks));
        world.settle(world.team());
        assert_eq!(world.answers[B.index()], Some(Outcome::Mine(Vec::new())));
    }
}
