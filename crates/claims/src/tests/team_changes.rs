//! Retiring and adding nodes, one behaviour each.

use rille_types::{NodeId, NodeSet};

use super::scripts::{A, B, C, D, E, call, call_within, claim, group, release, state};
use super::world::{Disk, World};
use crate::{Change, DiskState, Newcomer, Obstacle, Outcome, Request, Revocation, TaskState};

pub fn add(names: &[&str]) -> Request {
    let add = names.iter().map(|name| Newcomer::named(*name)).collect();
    Request::Change(Change { add, ..Change::default() })
}

pub fn survive(disk_faults: usize) -> Request {
    Request::Change(Change { disk_faults: Some(disk_faults), ..Change::default() })
}

pub fn assert_impossible(outcome: Outcome, words: &str) {
    assert!(matches!(&outcome, Outcome::Impossible(cause) if cause.contains(words)), "{outcome:?}");
}

#[test]
fn retiring_needs_a_majority_frees_the_tasks_and_shrinks_the_majority() {
    let world = &mut World::settled(5, 1, None);
    call(world, E, claim());
    assert_eq!(call_within(world, group([A, B]), A, Request::Retire(E)), None);
    assert_eq!((world.claims(B).retired(), state(world, B)), (NodeSet::EMPTY, TaskState::Held(E)));
    assert_eq!(call_within(world, group([A, B, C]), B, claim()), Some(Outcome::Granted { fence: 2 }));
    assert_eq!(world.answers[A.index()], Some(Outcome::Done));
    assert_eq!(call(world, E, release()), Outcome::Retired);

    // It survives a lost disk.
    world.swap_disk(B, Disk::default());
    world.boot(B);
    assert_eq!(call(world, A, Request::Retire(D)), Outcome::Done);
    assert_eq!(world.claims(B).retired(), group([D, E]));
    assert_eq!(call_within(world, group([A, B]), B, release()), Some(Outcome::Done));
    assert_eq!(call_within(world, group([A, B]), A, Request::Retire(C)), Some(Outcome::Done));
    assert_eq!(call_within(world, group([A, B]), A, Request::Retire(B)), None);
    assert!(world.claims(A).pending()[0].reason.contains("fewer nodes than a majority"));
}

#[test]
fn a_team_of_eight_that_loses_one_node_after_another_works_down_to_two() {
    let world = &mut World::settled(8, 2, None);
    for size in (2..8).rev() {
        let (dead, living) = (NodeId(size as u8), NodeSet::all(size));
        call_within(world, living | NodeSet::of(dead), dead, claim());
        world.crash(dead);
        assert_eq!(call_within(world, living, A, Request::Retire(dead)), Some(Outcome::Done));
        living.iter().for_each(|node| world.boot(node));
        assert_eq!(
            call_within(world, living, B, claim()),
            Some(Outcome::Granted { fence: 16 - 2 * size as u64 })
        );
        call_within(world, living, B, release());
    }
}

#[test]
fn a_bare_majority_goes_on_voting_while_it_retires_the_rest() {
    let (world, living) = (&mut World::settled(8, 2, None), NodeSet::all(5));
    for dead in (5..8).map(NodeId) {
        assert_eq!(call_within(world, living, A, Request::Retire(dead)), Some(Outcome::Done));
        assert!(living.iter().all(|node| world.claims(node).recovered()));
    }
    assert_eq!(call_within(world, group([A, B, C]), A, claim()), Some(Outcome::Granted { fence: 1 }));
}

#[test]
fn the_majority_shrinks_although_the_caller_dies() {
    let world = &mut World::settled(5, 1, None);
    world.ask(D, Request::Retire(E));
    world.trip(group([A, D]));
    world.settle(group([A, B, C]));
    assert_eq!(world.claims(C).roster().voters(), group([A, B, C, D]));
}

#[test]
fn a_team_that_cannot_recover_retires_the_dead_but_is_not_done_and_says_why() {
    let (world, living) = (&mut World::settled(3, 1, None), group([A, B]));
    world.boot(A);
    assert_eq!(call_within(world, living, B, Request::Retire(C)), None);
    assert_eq!(
        (world.claims(A).retired(), world.claims(A).obstacle()),
        (group([C]), Some(Obstacle::NoRecovery))
    );
    let reason = &world.claims(B).pending()[0].reason;
    assert!(reason.contains("is retired") && reason.contains("unless disk_faults is lowered"), "{reason}");
    world.disk_faults = 0;
    living.iter().for_each(|node| world.boot(node));
    assert_eq!(call_within(world, living, A, claim()), Some(Outcome::Granted { fence: 1 }));
    assert_eq!(world.claims(B).roster().voters(), living);
    assert_eq!(call_within(world, living, B, Request::Retire(C)), Some(Outcome::Done));
    assert_eq!((&world.answers[B.index()], world.claims(A).obstacle()), (&Some(Outcome::Done), None));
}

#[test]
fn a_retirement_is_not_done_by_agreements_that_lost_disks_have_taken() {
    let world = &mut World::settled(5, 1, None);
    let lose_agreement = |world: &mut World, node, rest| {
        world.settle(group([node, D]));
        world.swap_disk(node, Disk::default());
        world.boot(node);
        world.lose_past(node, rest);
        world.settle(rest);
    };
    call(world, E, claim());
    world.ask(D, Request::Retire(E));
    lose_agreement(world, A, group([A, B, C, E]));
    // C agrees too, so three have. Yet A, B and E are a majority that has not heard of it.
    world.settle(group([C, D]));
    assert_eq!(world.answers[D.index()], None);
    assert_eq!(call_within(world, group([A, B, E]), A, claim()), Some(Outcome::Refused { holder: E }));
    world.settle(group([B, C, D]));
    assert_eq!(world.answers[D.index()], Some(Outcome::Done));
}

#[test]
fn a_newcomer_learns_the_grants_and_votes() {
    let world = &mut World::settled(3, 1, None);
    call(world, A, claim());
    for _ in 0..2 {
        assert_eq!(call(world, B, add(&["d", "e"])), Outcome::Done);
    }
    assert_eq!((world.roster.number, world.roster.majority()), (1, 3));
    world.boot_all(world.team());
    assert_eq!(world.claims(D).obstacle(), Some(Obstacle::NotAdded));
    assert_eq!(call(world, D, claim()), Outcome::Refused { holder: A });
    assert_eq!(call_within(world, group([A, D, E]), A, release()), Some(Outcome::Done));
    assert_eq!(call_within(world, group([B, C]), B, claim()), None);
}

#[test]
fn a_repeated_call_is_done_although_the_team_cannot_recover_without_its_newcomer() {
    let (world, founders) = (&mut World::settled(2, 1, None), group([A, B]));
    assert_eq!(call_within(world, founders, A, add(&["c"])), Some(Outcome::Done));
    founders.iter().for_each(|node| world.boot(node));
    assert_eq!(call_within(world, founders, A, add(&["c"])), Some(Outcome::Done));
    assert_eq!(call_within(world, founders, B, claim()), None);
    world.settle_all(false);
    assert_eq!(world.answers[B.index()], Some(Outcome::Granted { fence: 1 }));
}

#[test]
fn a_change_waits_until_enough_nodes_are_running_for_the_new_team_to_work() {
    let world = &mut World::settled(3, 1, None);
    assert_eq!(call_within(world, group([A, B]), A, add(&["d"])), None);
    let pending = &world.claims(A).pending()[0];
    assert!(pending.reason.contains("needs 3 of the present voters") && pending.waiting_for == group([C]));
    assert_eq!(call_within(world, group([A, B]), B, claim()), Some(Outcome::Granted { fence: 1 }));
    world.settle(world.team());
    assert_eq!(world.answers[A.index()], Some(Outcome::Done));
}

#[test]
fn changes_that_cannot_work_are_refused() {
    let world = &mut World::settled(3, 1, None);
    assert_impossible(call(world, A, add(&["d", "e", "f"])), "fewer than 3 nodes at a time");
    assert_impossible(call(world, A, survive(2)), "give 0 to 1");
    call(world, A, add(&["d"]));
    call(world, A, Request::Retire(D));
    assert_impossible(call(world, A, add(&["d"])), "never used again");
    assert_impossible(call(&mut World::settled(32, 2, None), A, add(&["one more"])), "at most 32");
}

#[test]
fn lowering_the_disk_faults_lets_a_bare_majority_recover() {
    let (world, living) = (&mut World::settled(3, 1, None), group([A, B]));
    assert_eq!(call_within(world, living, A, survive(0)), Some(Outcome::Done));
    living.iter().for_each(|node| world.boot(node));
    assert_eq!(call_within(world, living, A, claim()), Some(Outcome::Granted { fence: 1 }));
}

#[test]
fn a_repeated_addition_is_not_done_on_a_node_that_hears_nobody() {
    for disk_faults in [None, Some(2)] {
        let world = &mut World::settled(4, 2, None);
        let Request::Change(change) = add(&["e"]) else { unreachable!() };
        let request = Request::Change(Change { disk_faults, ..change });
        assert_eq!(call(world, A, request.clone()), Outcome::Done);
        let overtaking = if disk_faults.is_some() { survive(0) } else { Request::Retire(E) };
        assert_eq!(call_within(world, group([A, B, C]), A, overtaking), Some(Outcome::Done));
        assert_eq!(call_within(world, group([D]), D, request), None);
        world.settle(group([A, B, C, D]));
        assert!(matches!(world.answers[D.index()], Some(Outcome::Impossible(_))));
    }
}

#[test]
fn a_newcomer_is_not_added_again_at_another_address() {
    let world = &mut World::settled(3, 1, None);
    let add_at = |address: &str| {
        let add =
            vec![Newcomer { role: Default::default(), name: "d".into(), address: address.parse().ok() }];
        Request::Change(Change { add, ..Change::default() })
    };
    for address in ["10.0.0.1:1", "10.0.0.1:1", ""] {
        assert_eq!(call(world, A, add_at(address)), Outcome::Done);
    }
    assert_impossible(call(world, A, add_at("10.0.0.2:1")), "added at 10.0.0.1:1");
}

#[test]
fn a_retired_nodes_task_is_free_to_a_call_that_would_take_it_away() {
    for fence in [None, Some(0)] {
        let world = &mut World::settled(4, 1, None);
        call(world, D, claim());
        call(world, A, Request::Retire(D));
        let revoke = Request::Revoke("task-17".into(), Revocation { fence, reopen: false });
        assert_eq!(call(world, B, revoke), Outcome::Done);
        assert_eq!(call(world, C, claim()), Outcome::Granted { fence: 2 });
    }
}

#[test]
fn two_nodes_that_retire_each_other_leave_a_team_of_two_that_can_grow() {
    for first in [A, B] {
        let world = &mut World::settled(3, 1, None);
        world.ask(A, Request::Retire(B));
        world.ask(B, Request::Retire(A));
        world.settle(group([first, C]));
        world.settle(world.team());
        let voters = world.roster.voters();
        let stayer = (voters - group([C])).iter().next().expect("two voters are left");
        assert_eq!(call_within(world, voters, stayer, claim()), Some(Outcome::Granted { fence: 1 }));
        assert_eq!(call_within(world, voters, C, claim()), Some(Outcome::Refused { holder: stayer }));
        assert_eq!(call_within(world, voters, C, add(&["d"])), Some(Outcome::Done));
        world.settle_all(false);
        assert_eq!((world.roster.voters(), &world.verdict), (group([C, D]), &Ok(())));
    }
}

#[test]
fn an_addition_with_a_number_of_disk_faults_can_be_repeated_before_the_newcomer_runs() {
    let (world, founders) = (&mut World::settled(2, 1, None), group([A, B]));
    let add = vec![Newcomer::named("new")];
    for _ in 0..2 {
        let change = Request::Change(Change { add: add.clone(), disk_faults: Some(1), ..Change::default() });
        assert_eq!(call_within(world, founders, A, change), Some(Outcome::Done));
        founders.iter().for_each(|node| world.boot(node));
    }
}

#[test]
fn the_last_teammate_of_a_newcomer_can_repeat_its_addition() {
    let world = &mut World::settled(2, 1, None);
    assert_eq!(call(world, A, add(&["c"])), Outcome::Done);
    world.settle_all(false);
    assert_eq!(call(world, A, Request::Retire(B)), Outcome::Done);
    world.boot(A);
    assert_eq!(call_within(world, group([A]), A, add(&["c"])), Some(Outcome::Done));
}

#[test]
fn after_lost_disks_an_addition_of_two_vouches_for_nobody_while_a_witness_is_silent() {
    const F: NodeId = NodeId(5);
    for (silent, doubted) in
        [(group([D, E]), None), (group([E, F]), Some(group([E, F]))), (group([E]), Some(group([])))]
    {
        let world = &mut World::settled(4, 2, None);
        assert_eq!(call(world, C, add(&["e", "f"])), Outcome::Done);
        world.settle_all(false);
        let present = world.team() - silent;
        for node in [A, B] {
            world.swap_disk(node, Disk::default().showing(DiskState::Behind));
            world.boot(node);
        }
        [A, B].into_iter().for_each(|node| world.lose_past(node, present));
        world.settle(present);
        let answer = call_within(world, present, C, add(&["e", "f"]));
        world.boot(C);
        assert_eq!(answer.map(|_| world.claims(C).unwitnessed()), doubted, "{silent:?}");
    }
}

#[test]
fn an_addition_of_two_is_repeated_after_a_founders_lost_disk() {
    let (world, founders) = (&mut World::settled(3, 1, None), group([A, B, C]));
    assert_eq!(call_within(world, founders, A, add(&["d", "e"])), Some(Outcome::Done));
    world.swap_disk(A, Disk::default().showing(DiskState::Behind));
    world.boot(A);
    world.lose_past(A, founders);
    world.settle(founders);
    for (node, names) in [(B, &["d", "e"][..]), (A, &["d"]), (A, &["e"])] {
        assert_eq!(call_within(world, founders, node, add(names)), Some(Outcome::Done));
    }
    assert_eq!([A, B].map(|node| world.claims(node).unwitnessed()), [group([D, E]); 2]);
}

#[test]
fn an_operators_word_for_an_intact_disk_lets_two_of_three_retire_the_third() {
    for is_intact in [true, false] {
        let (world, left) = (&mut World::settled(3, 1, None), group([A, B]));
        if !is_intact {
            world.swap_disk(B, Disk::default());
        }
        world.boot(B);
        assert_eq!(call_within(world, left, A, Request::Retire(C)), None);
        assert_eq!(world.tell(B, crate::Claims::vouch_for_disk), is_intact);
        world.settle(left);
        assert_eq!(world.answers[A.index()], is_intact.then_some(Outcome::Done));
        assert_eq!(world.claims(A).disk_faults(), 1);
    }
}

#[test]
fn a_boot_takes_over_the_vote_only_with_the_disk_of_the_last() {
    let world = &mut World::settled(3, 1, None);
    let old = world.machine(B).disk.clone();
    call(world, A, claim());
    world.reopen(B, None);
    assert!(world.claims(B).votes());
    world.reopen(B, Some(old));
    assert!(!world.claims(B).votes());
}
