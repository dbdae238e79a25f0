//! What closing a prefix answers.

use rille_types::{NodeId, NodeSet};

use super::scripts::{A, B, C, call};
use super::world::World;
use crate::{Change, MOST_CLOSED, Outcome, Request};

fn close(prefix: &str) -> Request {
    Request::Change(Change { close: Some(prefix.into()), ..Change::default() })
}

#[test]
fn a_prefix_is_closed_once_its_tasks_have_ended_and_leaves_the_others() {
    let world = &mut World::settled(3, 1, None);
    for task in ["day-1/a", "day-10/a"] {
        assert_eq!(call(world, A, Request::Claim(task.into())), Outcome::Granted { fence: 1 });
    }
    assert_eq!(
        call(world, B, close("day-1/")),
        Outcome::StillHeld { task: "day-1/a".into(), holder: A, fence: 1 }
    );
    // It waits for its own node's completion.
    world.ask(A, Request::Complete("day-1/a".into()));
    assert_eq!(call(world, A, close("day-1/")), Outcome::Done);
    for task in ["day-1/a", "day-1/b"] {
        assert_eq!(call(world, C, Request::Claim(task.into())), Outcome::Closed);
    }
    let any = Request::ClaimAny(["day-1/b", "day-10/a", "day-10/b"].map(String::from).into(), None);
    assert_eq!(call(world, C, any), Outcome::Picked { task: "day-10/b".into(), fence: 1 });
    assert_eq!(world.claims(B).tasks().len(), 2);
    assert_eq!(world.verdict, Ok(()));
}

#[test]
fn a_refusal_is_final_although_an_earlier_try_was_cut_off() {
    for trips in 0..8 {
        let (world, pair) = (&mut World::settled(3, 1, None), NodeSet::of(A) | NodeSet::of(B));
        world.ask(A, close("day-1/"));
        (0..trips).for_each(|_| _ = world.trip(pair));
        world.boot(A);
        world.ask(C, Request::Claim("day-1/a".into()));
        world.settle(NodeSet::of(B) | NodeSet::of(C));
        let is_done = call(world, A, close("day-1/")) == Outcome::Done;
        assert_eq!(call(world, B, close("other/")), Outcome::Done);
        assert_eq!((world.claims(C).is_closed("day-1/a"), &world.verdict), (is_done, &Ok(())), "{trips}");
    }
}

#[test]
fn a_shorter_prefix_takes_the_place_of_those_that_it_covers() {
    let world = &mut World::settled(1, 0, None);
    for day in 0..MOST_CLOSED {
        assert_eq!(call(world, A, close(&format!("2031/{day}/"))), Outcome::Done);
    }
    assert!(matches!(call(world, A, close("2032/1/")), Outcome::Impossible(cause) if cause.contains("256")));
    for prefix in ["2031/7/again/", "2031/", "2032/1/"] {
        assert_eq!(call(world, A, close(prefix)), Outcome::Done);
    }
    assert!(world.claims(A).roster().closed.prefixes().eq(["2031/", "2032/1/"]));
}

#[test]
fn a_close_that_is_cut_off_ends_no_grant_and_holds_up_no_claim() {
    let (mut granted, mut closed) = (0, 0);
    for (trips, claimant) in (0..10).flat_map(|trips| [(trips, B), (trips, C)]) {
        let world = &mut World::settled(3, 1, None);
        world.ask(A, close("day-1/"));
        (0..trips).for_each(|_| _ = world.trip(NodeSet::of(A) | NodeSet::of(B)));
        world.ask(claimant, Request::Claim("day-1/a".into()));
        world.demand_answers(NodeSet::of(B) | NodeSet::of(C), false);
        world.settle_all(false);
        if world.answers[claimant.index()] == Some(Outcome::Closed) {
            assert_eq!(world.answers[A.index()], Some(Outcome::Done), "{trips}");
            closed += 1;
        } else {
            let refusal = Outcome::StillHeld { task: "day-1/a".into(), holder: claimant, fence: 1 };
            assert_eq!(world.answers[A.index()], Some(refusal), "{trips}");
            assert_eq!(call(world, claimant, Request::Complete("day-1/a".into())), Outcome::Done);
            granted += 1;
        }
        assert_eq!(world.verdict, Ok(()), "{trips}");
    }
    assert!(granted > 0 && closed > 0, "{granted} granted, {closed} closed");
}

#[test]
fn closes_that_queue_share_their_rosters() {
    let trips = |callers: &[NodeId], days: usize| {
        let world = &mut World::settled(3, 1, None);
        for (day, caller) in callers.iter().cycle().take(days).enumerate() {
            world.ask(*caller, close(&format!("day-{day}/")));
        }
        let trips = (0..).take_while(|_| world.trip(world.team())).count();
        assert_eq!((world.oracle.open_calls().count(), &world.verdict), (0, &Ok(())));
        trips
    };
    let (one, many) = (trips(&[A], 1), trips(&[A, B, C], 30));
    assert!(many <= 4 * one, "{many} trips, against {one} for one close");
}
