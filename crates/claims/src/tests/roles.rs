//! Nodes without a vote, one behaviour each.

use rille_types::Role::{self, Member, Observer, Relay, Voter};
use rille_types::{NodeId, NodeSet};

use super::scripts::{A, B, C, D, E, call, call_within, claim, cost, group, release};
use super::team_changes::assert_impossible;
use super::world::{Disk, World};
use crate::wire::{decode, encode};
use crate::{Change, Newcomer, Outcome, Request, Roster};

fn settled(roles: &[Role]) -> World {
    let mut world = World::with_roles(roles, 1, None);
    world.settle(world.team());
    world
}

fn give(node: NodeId, role: Role) -> Request {
    Request::Change(Change { roles: vec![(node, role)], ..Change::default() })
}

#[test]
fn only_voters_make_a_majority() {
    let world = &mut settled(&[Member, Voter, Voter, Voter, Observer, Relay, Relay]);
    assert_eq!(call_within(world, world.team() - group([C, D]), A, claim()), None);
    world.settle(group([A, B, C]));
    assert_eq!(world.answers[A.index()], Some(Outcome::Granted { fence: 1 }));
    assert_eq!(call_within(world, group([C, D, E]), E, claim()), Some(Outcome::Refused { holder: A }));
}

#[test]
fn a_members_call_takes_a_voters_trips_and_no_word_of_the_other_roles() {
    let world =
        &mut settled(&[&[Member, Voter, Voter, Voter][..], &[Member, Observer, Relay].repeat(30)].concat());
    let costs = [claim(), release()]
        .map(|request| cost(world, A, request))
        .map(|(trips, messages, _)| (trips, messages));
    assert_eq!(costs, [(3, 9), (4, 9)]);
}

#[test]
fn a_member_regains_its_tasks_after_a_lost_disk() {
    let world = &mut settled(&[Member, Voter, Voter, Voter]);
    call(world, A, claim());
    world.swap_disk(A, Disk::default());
    world.boot(A);
    assert_eq!(
        call_within(world, group([A, B, C]), A, Request::Mine),
        Some(Outcome::Mine(vec![("task-17".into(), 1)]))
    );
}

#[test]
fn a_relay_keeps_no_tasks_and_restarts_in_silence() {
    let world = &mut settled(&[Voter, Voter, Relay]);
    call(world, A, claim());
    let before = world.air();
    world.swap_disk(C, Disk::default());
    world.boot(C);
    world.settle(world.team());
    assert_eq!((world.air(), world.claims(C).tasks()), (before, vec![]));
    assert_impossible(call(world, C, claim()), "relay");
}

#[test]
fn calls_that_give_roles_at_once_share_a_roster_as_far_as_that_is_safe() {
    let world = &mut settled(&[[Voter; 3], [Member; 3], [Member; 3]].concat());
    (3..9).for_each(|node| world.ask(A, give(NodeId(node), Observer)));
    world.settle(world.team());
    let roster = world.claims(A).roster().clone();
    assert!(roster.number <= 2 && roster.roles.guests().len() == 6, "{roster:?}");
    // Three voters can add only two at a time.
    (3..9).for_each(|node| world.ask(A, give(NodeId(node), Voter)));
    world.settle(world.team());
    assert_eq!(world.claims(A).roster().voters(), world.team());
    assert!((2..=3).contains(&(world.claims(A).roster().number - roster.number)));
    assert_eq!(world.claims(A).pending(), []);
}

#[test]
fn a_relay_that_becomes_a_voter_knows_the_earlier_grants() {
    let world = &mut settled(&[Voter, Voter, Relay, Member]);
    call_within(world, group([A, B, C]), A, claim());
    for (node, role) in [(C, Voter), (A, Member), (B, Relay)] {
        assert_eq!(call_within(world, group([A, B, C]), A, give(node, role)), Some(Outcome::Done));
    }
    assert_eq!(call_within(world, group([C, D]), D, claim()), Some(Outcome::Refused { holder: A }));
}

#[test]
fn an_absent_voter_becomes_an_observer_and_keeps_its_task() {
    let world = &mut settled(&[Voter; 4]);
    call(world, D, claim());
    assert_eq!(call_within(world, group([A, B, C]), A, give(D, Observer)), Some(Outcome::Done));
    assert_eq!(call_within(world, group([A, B]), A, claim()), Some(Outcome::Refused { holder: D }));
    assert_eq!(call_within(world, group([A, B, D]), D, release()), Some(Outcome::Done));
}

#[test]
fn a_change_of_role_leaves_voters_that_can_decide() {
    let world = &mut settled(&[Voter; 3]);
    assert_eq!(call_within(world, group([A, B]), A, give(B, Member)), None);
    world.settle(world.team());
    assert_eq!(call(world, A, give(C, Member)), Outcome::Done);
    assert_impossible(call(world, A, give(A, Member)), "none of the present voters");
    assert_eq!(call(world, B, give(B, Voter)), Outcome::Done);
}

#[test]
fn a_pair_of_voters_retires_a_member_and_frees_its_task() {
    let world = &mut settled(&[Voter, Voter, Member]);
    call(world, C, claim());
    assert_eq!(call_within(world, group([A, B]), A, Request::Retire(C)), Some(Outcome::Done));
    assert_eq!(call(world, B, claim()), Outcome::Granted { fence: 2 });
    assert_impossible(call(world, A, give(C, Voter)), "retired");
}

#[test]
fn a_roster_of_voters_is_written_as_before_there_were_roles() {
    // Number 2 with three places, of which the second is retired. It survives one fault, and has added "c".
    let old = [1, 2, 3, 0b101, 1, 1, 1, 1, b'c', 0];
    let mut roster: Roster = decode(&old).unwrap();
    assert_eq!((roster.voters(), roster.retired), (group([A, C]), NodeSet::of(B)));
    assert_eq!((roster.disk_faults, &roster.newcomers), (Some(1), &vec![Newcomer::named("c")]));
    assert_eq!(encode(&roster), old);
    roster.roles.set(C, Member);
    roster.newcomers[0].role = Relay;
    assert_eq!(decode(&encode(&roster)), Some(roster));
}

#[test]
fn a_change_of_role_that_has_ended_never_undoes_a_later_one() {
    for trips in 0..8 {
        for (later, crashes) in [(A, false), (A, true), (B, false), (B, true)] {
            let world = &mut settled(&[Voter, Voter, Voter, Voter, Member]);
            world.ask(A, give(E, Relay));
            (0..trips).for_each(|_| _ = world.trip(world.team()));
            if crashes {
                world.boot(A)
            } else {
                world.withdraw(A)
            }
            assert_eq!(
                call_within(world, group([later, B, C, D]), later, give(E, Member)),
                Some(Outcome::Done)
            );
            world.settle(world.team());
            assert_eq!(call(world, A, claim()), Outcome::Granted { fence: 1 });
            assert_eq!(world.claims(E).role(), Member, "{trips} {later:?} {crashes}");
        }
    }
}

#[test]
fn one_nodes_changes_of_a_role_run_in_order() {
    let world = &mut settled(&[Voter; 3]);
    assert_eq!(call_within(world, group([A, B]), A, give(B, Relay)), None);
    assert_eq!(call_within(world, group([A, B]), A, give(B, Voter)), None);
    world.settle(world.team());
    assert_eq!((world.claims(B).role(), world.claims(A).pending()), (Voter, vec![]));
}

#[test]
fn a_claim_that_is_under_way_when_its_node_becomes_a_relay_is_not_refused() {
    let world = &mut settled(&[Voter, Voter, Voter, Member]);
    assert_eq!(call_within(world, group([C, D]), D, claim()), None);
    assert_eq!(call_within(world, group([A, B, C]), A, give(D, Relay)), Some(Outcome::Done));
    world.settle(world.team());
    assert_eq!(world.answers[D.index()], Some(Outcome::Unknown));
    assert_impossible(call(world, D, claim()), "relay");
}

#[test]
fn a_lone_voter_promotes_only_a_node_that_answers() {
    for role in [Member, Observer, Relay] {
        let world = &mut settled(&[Voter, Member, role]);
        assert_eq!(call_within(world, group([A, B]), A, give(C, Voter)), None);
        assert_eq!(world.claims(A).pending()[0].waiting_for, group([C]));
        assert_eq!(call_within(world, group([A, B]), B, claim()), Some(Outcome::Granted { fence: 1 }));
        world.settle(world.team());
        assert_eq!(world.claims(A).roster().voters(), group([A, C]));
    }
}
