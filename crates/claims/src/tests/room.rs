//! Ending and renewing any number of tasks takes a bounded amount of room.

use rille_types::NodeSet;

use super::copies::guest;
use super::scripts::{A, B, C, call, claim, group};
use super::world::World;
use crate::saved::Key;
use crate::wire::{Link, Message, decode, encode};
use crate::{Change, Outcome, Request, TaskState, USUAL_ENTRY_BYTES, notes};

const TASKS: usize = 600;
/// Both lanes' rounds, each with a decision and a next step.
const LARGEST_MESSAGE: usize = 140 << 10;

fn names() -> impl Iterator<Item = String> {
    (0..TASKS).map(|number| format!("{number:x<250}"))
}

fn saved_bytes(world: &World) -> usize {
    world.machine(A).disk.saved.iter().map(|(key, value)| key.len() + value.len()).sum()
}

/// `A` is a virtual machine, and holds them all.
fn team_with_many_tasks() -> World {
    let mut world = World::new(3, 1, None);
    world.move_to(A, &guest(1));
    world.boot(A);
    world.settle(world.team());
    names().for_each(|task| world.ask(A, Request::Claim(task)));
    assert!(names().all(|task| world.machine(A).disk.saved.contains_key(&encode(&Key::Task(task)))));
    world.settle_all(false);
    world
}

#[test]
fn endings_and_renewals_take_no_room_for_names_and_go_in_batches() {
    for (completes, reboots) in [(true, false), (false, true), (true, true)] {
        let world = &mut team_with_many_tasks();
        // A takeover notes the names of the open rounds.
        let most = saved_bytes(world) * 11 / 10 + LARGEST_MESSAGE / 2;
        names().filter(|_| completes).for_each(|task| world.ask(A, Request::Complete(task)));
        world.move_to(A, &guest(1 + u32::from(reboots)));
        world.boot(A);
        let mut trips = 0;
        while world.trip(world.team()) {
            assert!(saved_bytes(world) <= most);
            let is_open = |task: &String| world.claims(A).tasks.get(task).open_ballot().is_some();
            assert!(names().filter(is_open).count() < TASKS / 2);
            trips += 1;
        }
        let is_usual =
            |(key, value): (&Vec<u8>, &Vec<u8>)| key.len() < 250 || value.len() <= USUAL_ENTRY_BYTES;
        assert!(world.machine(A).disk.saved.iter().all(is_usual));
        assert!(trips < 60, "{trips}");
        let Outcome::Mine(held) = call(world, A, Request::Mine) else { panic!("no list") };
        assert_eq!(held.len(), if completes { 0 } else { TASKS });
        assert!(held.iter().all(|(_, fence)| *fence == 2));
        assert_eq!(world.verdict, Ok(()));
    }
}

#[test]
fn a_change_of_the_team_starts_only_one_batch_of_rounds_again() {
    let world = &mut team_with_many_tasks();
    names().for_each(|task| world.ask(A, Request::Release(task)));
    world.ask(B, Request::Change(Change { close: Some("other/".into()), ..Change::default() }));
    world.settle(group([B, C]));
    world.settle_all(false);
    let is_snapshot = |bytes: &[u8]| matches!(decode::<Message>(bytes).unwrap().link, Link::Snapshot(_));
    assert!(world.messages().all(|it| is_snapshot(it) || it.len() < LARGEST_MESSAGE));
    assert_eq!((world.claims(A).held(), &world.verdict), (Some(vec![]), &Ok(())));
}

#[test]
fn a_claim_does_not_wait_behind_saved_endings() {
    let world = &mut team_with_many_tasks();
    names().for_each(|task| world.ask(A, Request::Complete(task)));
    world.boot(A);
    world.ask(A, claim());
    (0..5).for_each(|_| _ = world.trip(NodeSet::all(3)));
    assert_eq!(world.answers[A.index()], Some(Outcome::Granted { fence: 1 }));
    assert!(world.claims(A).pending().len() > TASKS / 2);
}

#[test]
fn a_choice_does_not_wait_behind_renewals() {
    let (world, task) = (&mut team_with_many_tasks(), names().max().unwrap());
    world.move_to(A, &guest(2));
    world.boot(A);
    world.ask(A, Request::ClaimAny(vec![task.clone()], None));
    (0..12).for_each(|_| _ = world.trip(NodeSet::all(3)));
    assert_eq!(world.answers[A.index()], Some(Outcome::Picked { task, fence: 2 }));
    assert!(!world.claims(A).shared_fences.is_empty());
}

#[test]
fn a_renewal_that_waits_for_room_confirms_no_old_number() {
    let world = &mut World::new(3, 1, None);
    world.move_to(A, &guest(1));
    world.boot(A);
    world.settle(world.team());
    assert_eq!(call(world, A, claim()), Outcome::Granted { fence: 1 });
    world.move_to(A, &guest(2));
    for request in [Request::Mine, claim()] {
        world.boot(A);
        world.tell(A, |claims| claims.note_batch(0));
        world.answers[A.index()] = None;
        world.ask(A, request);
        (0..20).for_each(|_| _ = world.trip(world.team()));
        assert_eq!(world.answers[A.index()], None);
        assert!(world.claims(A).tasks().iter().all(|task| task.state == TaskState::Unconfirmed));
    }
    world.tell(A, |claims| claims.note_batch(1));
    world.settle(world.team());
    assert_eq!((&world.answers[A.index()], &world.verdict), (&Some(Outcome::Granted { fence: 2 }), &Ok(())));
}

#[test]
fn a_snapshot_waits_for_room_and_calls_do_not() {
    let world = &mut team_with_many_tasks();
    world.tell(A, |claims| claims.note_room(LARGEST_MESSAGE as u64));
    let (stream, before) = ((A, 2), world.air().1);
    world.ask(A, claim());
    world.prune(B, stream, usize::MAX);
    world.run(B);
    (0..10).for_each(|_| _ = world.trip(world.team()));
    assert_eq!(world.answers[A.index()], Some(Outcome::Granted { fence: 1 }));
    assert!(world.air().1 < before + LARGEST_MESSAGE);
    world.tell(A, |claims| claims.note_room(u64::MAX));
    world.settle(world.team());
    world.crash(C);
    assert_eq!(call(world, B, claim()), Outcome::Refused { holder: A });
}

#[test]
fn an_ending_with_an_entry_of_its_own_is_carried_out_and_removed() {
    let world = &mut World::settled(3, 1, None);
    call(world, A, claim());
    world.ask(A, Request::Complete("task-17".into()));
    let (mut disk, ending) = (world.machine(A).disk.clone(), world.claims(A).endings.of("task-17").unwrap());
    let entry = disk.saved.get_mut(&encode(&Key::Task("task-17".into()))).unwrap();
    *entry = encode(&notes::parse(entry).unwrap().0);
    let key = encode(&Key::Ending("task-17".into()));
    disk.saved.insert(key.clone(), encode(&ending));
    world.lose_past(A, world.team());
    world.swap_disk(A, disk);
    for _ in 0..2 {
        world.boot(A);
        assert_eq!(world.claims(A).held(), Some(vec![]));
    }
    world.settle(world.team());
    assert_eq!(call(world, B, claim()), Outcome::AlreadyCompleted { by: A });
    assert!(!world.machine(A).disk.saved.contains_key(&key));
}
