//! What applying a revision answers.

use rille_types::NodeSet;

use super::scripts::{A, B, C, call};
use super::world::{Disk, World};
use crate::{Change, DiskState, Outcome, Request, Revision};

fn revision(number: u32, settings: &str) -> Revision {
    Revision { number, packed: settings.into() }
}

fn apply(number: u32, settings: &str) -> Request {
    Request::Change(Change { revise: Some(revision(number, settings)), ..Change::default() })
}

#[test]
fn of_two_operators_one_wins_and_a_repeat_changes_nothing() {
    let world = &mut World::settled(3, 1, None);
    world.ask(A, apply(1, "a"));
    world.ask(B, apply(1, "b"));
    world.settle_all(false);
    let is_first = world.answers[A.index()] == Some(Outcome::Done);
    let (loser, won) = if is_first { (B, "a") } else { (A, "b") };
    assert!(
        matches!(&world.answers[loser.index()], Some(Outcome::Impossible(cause)) if cause.contains("at revision 1"))
    );
    assert_eq!(call(world, C, apply(1, won)), Outcome::Done);
    assert!(matches!(call(world, C, apply(3, won)), Outcome::Impossible(_)));

    world.swap_disk(C, Disk::default().showing(DiskState::Behind));
    world.boot(C);
    assert!(matches!(call(world, C, apply(1, "c")), Outcome::Impossible(_)));
    let roster = world.claims(C).roster();
    assert_eq!((roster.number, &roster.revision, &world.verdict), (1, &revision(1, won), &Ok(())));
}

#[test]
fn a_call_that_was_cut_off_is_never_chosen_after_a_later_one() {
    for trips in 0..8 {
        let world = &mut World::settled(3, 1, None);
        assert_eq!(call(world, A, apply(1, "old")), Outcome::Done);
        world.ask(A, apply(2, "mistake"));
        (0..trips).for_each(|_| _ = world.trip(NodeSet::of(A) | NodeSet::of(B)));
        world.ask(C, apply(2, "old"));
        world.demand_answers(NodeSet::of(B) | NodeSet::of(C), false);
        world.settle_all(false);
        let last = if world.answers[C.index()] == Some(Outcome::Done) { "old" } else { "mistake" };
        assert_eq!(
            (&world.claims(A).roster().revision, &world.verdict),
            (&revision(2, last), &Ok(())),
            "{trips}"
        );
    }
}

#[test]
fn a_revision_that_was_chosen_and_replaced_unheard_is_not_called_refused() {
    let mut chosen = 0;
    for trips in 0..8 {
        let (world, others) = (&mut World::settled(3, 1, None), NodeSet::of(B) | NodeSet::of(C));
        world.ask(A, apply(1, "first"));
        (0..trips).for_each(|_| _ = world.trip(NodeSet::of(A) | NodeSet::of(B)));
        world.settle(others);
        if world.claims(C).roster().revision.number == 1 {
            world.ask(C, apply(2, "second"));
            world.demand_answers(others, false);
            // Only the newest snapshots are left for it.
            for (stream, count) in world.unread(A, others) {
                world.prune(A, stream, count);
            }
            world.settle_all(false);
            assert!(matches!(world.answers[A.index()], Some(Outcome::Done | Outcome::Unknown)), "{trips}");
            chosen += usize::from(world.answers[A.index()] == Some(Outcome::Unknown));
        }
    }
    assert!(chosen > 0);
}
