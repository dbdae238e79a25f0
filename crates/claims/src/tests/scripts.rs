//! One behaviour each, and what it costs.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rille_types::{BootId, NodeId, NodeSet, Time};

use super::world::{Disk, World};
use crate::{
    Claims, Config, DiskState, MOST_REVOCATIONS, Obstacle, Outcome, Output, Request, Revocation, TaskState,
    TaskView,
};

pub const A: NodeId = NodeId(0);
pub const B: NodeId = NodeId(1);
pub const C: NodeId = NodeId(2);
pub const D: NodeId = NodeId(3);
pub const E: NodeId = NodeId(4);

pub fn group<const N: usize>(nodes: [NodeId; N]) -> NodeSet {
    nodes.into_iter().collect()
}

pub fn claim() -> Request {
    Request::Claim("task-17".into())
}

pub fn release() -> Request {
    Request::Release("task-17".into())
}

/// The answer after `group` has had its say.
pub fn call_within(world: &mut World, group: NodeSet, node: NodeId, request: Request) -> Option<Outcome> {
    world.ask(node, request);
    world.settle(group);
    assert_eq!(world.verdict, Ok(()));
    world.answers[node.index()].clone()
}

pub fn call(world: &mut World, node: NodeId, request: Request) -> Outcome {
    call_within(world, world.team(), node, request).expect("a whole team answers")
}

/// The one-way trips until the answer, then all the messages and bytes that the call causes.
pub fn cost(world: &mut World, node: NodeId, request: Request) -> (usize, usize, usize) {
    let before = world.air();
    world.ask(node, request);
    let mut trips = 0;
    while world.answers[node.index()].is_none() {
        assert!(world.trip(world.team()));
        trips += 1;
    }
    world.settle(world.team());
    (trips, world.air().0 - before.0, world.air().1 - before.1)
}

pub fn state(world: &World, node: NodeId) -> TaskState {
    world.claims(node).tasks()[0].state
}

#[test]
fn a_task_is_claimed_refused_released_and_completed_in_teams_of_any_size() {
    for size in [2, 3, 8, 32] {
        let world = &mut World::settled(size, 2, None);
        assert_eq!(call(world, A, claim()), Outcome::Granted { fence: 1 });
        assert_eq!(call(world, A, claim()), Outcome::Granted { fence: 1 });
        assert_eq!(state(world, B), TaskState::Held(A));
        assert_eq!(call(world, B, claim()), Outcome::Refused { holder: A });
        assert_eq!(call(world, B, release()), Outcome::NotHolder);
        assert_eq!(call(world, A, release()), Outcome::Done);
        assert_eq!(call(world, B, claim()), Outcome::Granted { fence: 2 });
        assert_eq!(call(world, A, release()), Outcome::NotHolder);
        assert_eq!(call(world, B, Request::Mine), Outcome::Mine(vec![("task-17".into(), 2)]));
        assert_eq!(call(world, B, Request::Complete("task-17".into())), Outcome::Done);
        assert_eq!(call(world, B, Request::Complete("task-17".into())), Outcome::Done);
        assert_eq!(call(world, A, claim()), Outcome::AlreadyCompleted { by: B });
    }
}

#[test]
fn a_team_of_one_needs_nobody() {
    let world = &mut World::new(1, 0, None);
    assert_eq!(call(world, A, claim()), Outcome::Granted { fence: 1 });
    assert_eq!(call(world, A, Request::Mine), Outcome::Mine(vec![("task-17".into(), 1)]));
}

#[test]
fn costs_in_a_team_of_eight() {
    let world = &mut World::settled(8, 2, None);
    let costs = [cost(world, A, claim()), cost(world, B, claim()), cost(world, A, release())];
    assert_eq!(costs, [(3, 17, 455), (2, 8, 119), (4, 17, 445)]);
}

#[test]
fn a_minority_waits_in_silence_and_says_why() {
    let world = &mut World::settled(5, 2, None);
    world.ask(A, claim());
    assert_eq!(call_within(world, group([A, B]), B, claim()), None);
    assert!(!world.has_timer(A) && !world.has_timer(B));
    let pending = world.claims(B).pending();
    assert_eq!(pending[0].reason, "has 2 of the 3 votes that make a majority");
    assert_eq!(pending[0].waiting_for, group([C, D, E]));

    world.boot(A);
    assert_eq!(call_within(world, group([A, B]), A, Request::Mine), None);
    assert!(world.claims(A).pending()[0].reason.contains("cannot vote until 3 teammates answer its restart"));
}

#[test]
fn a_whole_team_that_wants_one_task_agrees_however_slow_the_mesh() {
    for slow_mesh in [false, true] {
        let world = &mut World::settled(32, 2, None);
        world.team().iter().for_each(|node| world.ask(node, claim()));
        world.demand_answers(world.team(), slow_mesh);
        assert_eq!(world.verdict, Ok(()));
        assert_eq!(
            world.answers.iter().filter(|answer| matches!(answer, Some(Outcome::Granted { .. }))).count(),
            1
        );
    }
}

#[test]
fn a_round_whose_owner_falls_asleep_is_finished_by_another() {
    let awake = group([B, C, D, E]);
    for (heard_by, expected) in
        [(group([A, B]), Outcome::Granted { fence: 1 }), (awake | group([A]), Outcome::Refused { holder: A })]
    {
        let world = &mut World::settled(5, 2, None);
        world.ask(A, claim());
        world.trip(heard_by);
        world.crash(A);
        world.settle(awake);
        assert_eq!(call_within(world, awake, C, claim()), Some(expected));
    }
}

#[test]
fn a_dead_boots_claim_cannot_surface_after_mine() {
    let world = &mut World::settled(5, 1, None);
    world.ask(A, claim());
    world.settle(group([A, B]));
    world.trip(group([A, C]));
    world.trip(group([A, C]));
    world.trip(group([A, B])); // A has three promises, and only B has heard its value.
    world.swap_disk(A, Disk::default());
    world.boot(A);
    world.lose_past(A, world.team());
    assert_eq!(call_within(world, group([A, C, D, E]), A, Request::Mine), Some(Outcome::Mine(vec![])));
    assert_eq!(call(world, B, claim()), Outcome::Granted { fence: 1 });
}

#[test]
fn a_dead_boots_intent_that_arrives_late_is_not_taken() {
    let world = &mut World::settled(5, 1, None);
    world.ask(A, claim());
    world.swap_disk(A, Disk::default());
    world.boot(A);
    let late_intent = (A, 1);
    while world.answers[A.index()].is_none() {
        if world.oracle.may_ask(A, &Request::Mine, 1) {
            world.ask(A, Request::Mine);
        }
        for node in world.team().iter() {
            for (stream, _) in world.unread(node, world.team()) {
                world.deliver(node, stream, if stream == late_intent { 0 } else { usize::MAX });
            }
            world.run(node);
        }
    }
    assert_eq!(world.answers[A.index()], Some(Outcome::Mine(vec![])));
    world.settle(world.team());
    assert_eq!(call(world, B, claim()), Outcome::Granted { fence: 1 });
}

#[test]
fn a_task_from_before_the_boot_is_unconfirmed_until_a_majority_is_heard() {
    let world = &mut World::settled(3, 1, None);
    call(world, A, claim());
    world.boot(A);
    assert_eq!(state(world, A), TaskState::Unconfirmed);
    world.settle(world.team());
    assert_eq!(state(world, A), TaskState::Held(A));
}

#[test]
fn watchers_hear_of_a_grant_after_it_is_saved() {
    let config = World::new(1, 0, None).claims(A).config.clone();
    let mut claims = Claims::new(config, std::iter::empty(), Time::ZERO);
    claims.request(Time::ZERO, 7, claim());
    let outputs: Vec<_> = std::iter::from_fn(|| claims.poll()).collect();
    let view = TaskView { task: "task-17".into(), state: TaskState::Held(A), fence: 1 };
    let seen = [Output::Answer(7, Outcome::Granted { fence: 1 }), Output::Changed(view)];
    assert!(outputs.ends_with(&seen) && matches!(outputs[0], Output::Save(..)), "{outputs:?}");
}

#[test]
fn a_restart_resends_no_settled_task_and_a_pruned_past_comes_as_snapshots() {
    let world = &mut World::settled(8, 2, None);
    let awake = world.team() - group([B]);
    world.crash(B);
    for batch in 0..40 {
        (0..50).for_each(|task| world.ask(A, Request::Claim(format!("task-{batch}-{task}"))));
        world.settle(awake);
    }
    let before = world.air().1;
    world.boot(B);
    world.settle(world.team());
    assert!(world.claims(B).recovered() && world.claims(B).tasks().len() == 2000);
    assert!(world.air().1 - before < 200, "a wake cost {} bytes", world.air().1 - before);

    world.swap_disk(B, Disk::default());
    world.boot(B);
    for (stream, _) in world.unread(B, world.team()) {
        world.prune(B, stream, usize::MAX);
    }
    world.run(B);
    assert_eq!(call(world, B, Request::Claim("task-3-3".into())), Outcome::Refused { holder: A });
    assert!(world.claims(B).recovered() && world.claims(B).tasks().len() == 2000);
}

#[test]
fn no_snapshot_is_queued_behind_one_that_has_yet_to_leave() {
    let world = &mut World::settled(3, 1, None);
    for asker in [B, C] {
        world.tell(asker, |claims| claims.missed(Time::ZERO, A));
        world.deliver_each(A, group([asker]), usize::MAX);
        world.run(A);
    }
    let soon = world.claims(A).poll_at();
    assert_ne!(soon, Time::NEVER);
    world.tell(A, |claims| claims.note_unsent(1000));
    let wait = world.claims(A).poll_at() - soon;
    assert_eq!(wait.as_secs(), 60);
    world.tell(A, |claims| claims.note_unsent(1));
    assert_eq!(world.claims(A).poll_at(), soon);
}

#[test]
fn a_boot_heard_before_the_end_of_its_predecessor_is_still_followed() {
    let world = &mut World::settled(2, 0, None);
    world.ask(A, claim());
    world.trip(group([A, B]));
    world.ask(B, Request::Mine);
    world.boot(B);
    world.deliver(A, (B, 2), usize::MAX);
    world.deliver(A, (B, 1), usize::MAX);
    world.run(A);
    world.settle(world.team());
    assert_eq!(world.answers[A.index()], Some(Outcome::Granted { fence: 1 }));
}

#[test]
fn damaged_messages_cause_no_panic() {
    let world = &mut World::settled(3, 1, None);
    call(world, A, claim());
    call(world, B, claim());
    call(world, B, Request::Retire(C));
    let mut random = Pcg64::seed_from_u64(1);
    let messages: Vec<_> = world.messages().collect();
    for _ in 0..2000 {
        let mut claims = world.claims(A).clone();
        claims.request(Time::ZERO, 1, release());
        for _ in 0..10 {
            let mut message = messages[random.random_range(0..messages.len())].to_vec();
            let place = random.random_range(0..message.len());
            message[place] = random.random();
            message.truncate(random.random_range(0..4 * message.len()));
            claims.receive(Time::ZERO, NodeId(random.random_range(0..4)), BootId::from_u64(1), &message);
            while claims.poll().is_some() {}
        }
        assert!(!claims.tasks().is_empty() && claims.pending().len() <= 1);
    }
}

#[test]
fn unreadable_saved_state_counts_as_a_lost_disk() {
    let config = World::new(3, 1, None).claims(A).config.clone();
    let mut claims = Claims::new(config, [(&[9, 0][..], &[9][..])].into_iter(), Time::ZERO);
    assert_eq!(claims.poll(), Some(Output::Save(vec![9, 0], None)));
    assert!(!claims.recovered());
}

#[test]
fn a_task_is_taken_away_from_a_holder_that_is_out_of_range_and_learns_of_it_later() {
    let world = &mut World::settled(3, 1, None);
    let (present, revoke) = (group([B, C]), Request::Revoke("task-17".into(), Revocation::default()));
    call(world, A, claim());
    assert_eq!(call_within(world, group([B]), B, revoke.clone()), None);
    world.settle(present);
    assert_eq!(world.answers[B.index()], Some(Outcome::Revoked { from: A, fence: 1 }));
    assert_eq!(call_within(world, present, B, revoke), Some(Outcome::Done));
    assert_eq!(call_within(world, present, C, claim()), Some(Outcome::Granted { fence: 2 }));
    assert_eq!(state(world, A), TaskState::Held(A));
    assert_eq!(call(world, A, Request::Mine), Outcome::Mine(vec![]));
    assert_eq!(state(world, A), TaskState::Held(C));
    assert_eq!(call(world, A, Request::Complete("task-17".into())), Outcome::NotHolder);
}

#[test]
fn a_later_grant_and_a_completed_task_are_taken_away_only_if_the_call_says_so() {
    let world = &mut World::settled(3, 1, None);
    let revoke = |fence, reopen| Request::Revoke("task-17".into(), Revocation { fence, reopen });
    for (node, request) in [(A, claim()), (A, release()), (B, claim())] {
        call(world, node, request);
    }
    assert_eq!(call(world, C, revoke(Some(1), true)), Outcome::Refused { holder: B });
    call(world, B, Request::Complete("task-17".into()));
    assert_eq!(call(world, C, revoke(None, false)), Outcome::AlreadyCompleted { by: B });
    assert_eq!(call(world, C, revoke(Some(2), true)), Outcome::Revoked { from: B, fence: 2 });
    assert_eq!(call(world, A, claim()), Outcome::Granted { fence: 3 });
}

#[test]
fn a_fence_above_the_present_grants_takes_none_away() {
    let world = &mut World::settled(3, 1, None);
    let revoke = Request::Revoke("task-17".into(), Revocation { fence: Some(10), reopen: false });
    for holder in [A, B] {
        call(world, holder, claim());
        assert_eq!(call(world, C, revoke.clone()), Outcome::Refused { holder });
        assert_eq!(call(world, holder, release()), Outcome::Done);
    }
}

#[test]
fn a_call_that_has_to_repeat_its_round_takes_away_no_second_grant() {
    let world = &mut World::settled(3, 1, None);
    call(world, C, claim());
    world.ask(A, Request::Revoke("task-17".into(), Revocation::default()));
    assert!((0..3).all(|_| world.trip(group([A, B]))));
    // B has voted for it, which A has not heard.
    assert_eq!(call_within(world, group([B, C]), B, claim()), Some(Outcome::Granted { fence: 2 }));
    world.prune(A, (B, 1), 1);
    world.settle(world.team());
    assert_eq!(world.answers[A.index()], Some(Outcome::Revoked { from: C, fence: 1 }));
    assert_eq!(state(world, B), TaskState::Held(B));
}

#[test]
fn two_copies_of_a_node_that_hear_of_each_other_stop_voting_and_claiming() {
    let world = &mut World::settled(3, 1, None);
    let config = Config { boot: BootId::from_u64(99), ..world.claims(A).config.clone() };
    let mut copies = [world.claims(A).clone(), Claims::new(config, std::iter::empty(), Time::ZERO)];
    // The copy has an empty disk, and hears the original's past too.
    let past: Vec<_> = world.messages().map(<[u8]>::to_vec).collect();
    copies[1].receive(Time::ZERO, A, world.claims(A).config.boot, &past[0]);
    assert_ne!(copies[1].obstacle(), Some(Obstacle::Copy));
    for speaker in [1, 0, 1] {
        let boot = copies[speaker].config.boot;
        while let Some(output) = copies[speaker].poll() {
            if let Output::Broadcast(message) = output {
                copies[1 - speaker].receive(Time::ZERO, A, boot, &message);
            }
        }
    }
    for mut copy in copies {
        while copy.poll().is_some() {}
        copy.request(Time::ZERO, 1, claim());
        assert_eq!((copy.poll(), copy.recovered(), copy.obstacle()), (None, false, Some(Obstacle::Copy)));
        assert!(copy.pending()[0].reason.contains("a copy of this node"));
    }
}

/// As 0.1.0 to 0.3.0 wrote them: node 1 of three has seen node 0 granted the task "t", and agreed to retire node 2.
#[test]
fn messages_and_saved_state_of_earlier_versions_are_read() {
    let boot = [7, 0, 0, 0, 0, 0];
    let ballot = [&[0, 0][..], &boot].concat();
    let proposal = [&ballot[..], &[1, 0, 1]].concat();
    let register = [&[1, 1][..], &ballot, &[1], &proposal, &[1], &proposal, &[0b11, 0, 0]].concat();
    let saved = [
        (vec![1, 1, 1, b't'], register),
        ([&[1, 2, 0][..], &boot].concat(), vec![1]),
        (vec![1, 3, 0], [&[1][..], &boot, &[4, 1, 1, 0]].concat()),
        (vec![1, 4, 2], vec![1, 0b11]),
    ];
    let config = Config {
        roles: Default::default(),
        me: B,
        boot: BootId::from_u64(8),
        founders: 3,
        disk_faults: 1,
        disk: DiskState::Used,
        fingerprint: Default::default(),
    };
    let mut claims = Claims::new(config, saved.iter().map(|(key, value)| (&key[..], &value[..])), Time::ZERO);
    assert_eq!((claims.tasks()[0].state, claims.retired()), (TaskState::Held(A), group([C])));
    // Node 0's next message: it has completed the task.
    let message = [&[1, 0, 5, 1, 1, 0, 1, 0, 1, b't', 3, 1, 0][..], &boot, &[2, 0, 1, 0b11]].concat();
    claims.receive(Time::ZERO, A, BootId(boot), &message);
    assert_eq!(claims.tasks()[0].state, TaskState::Completed(A));
    assert_eq!(claims.peers.current(A).map(|head| head.position.number), Some(5));
}

#[test]
fn boots_are_saved_in_pages_and_those_of_earlier_versions_move_there() {
    let world = &mut World::settled(3, 1, None);
    let loose = (0..200).map(|boot| (vec![1, 2, 2, boot, 0, 0, 0, 0, 0], vec![1]));
    let mut disk = Disk::default();
    disk.saved.extend(loose);
    world.swap_disk(A, disk);
    // The first start is cut short among its pages.
    world.boot_until_crash(A, 3);
    for _ in 0..100 {
        world.boot(A);
        world.settle(world.team());
    }
    assert_eq!(call(world, A, claim()), Outcome::Granted { fence: 1 });
    assert_eq!([A, C].map(|node| world.claims(node).peers.own_boots()), [102, 201]);
    assert!(world.team().iter().all(|node| world.machine(node).disk.saved.len() < 16));
}

#[test]
fn mine_comes_after_an_earlier_claim_of_a_task_that_seemed_to_be_held() {
    let world = &mut World::settled(3, 1, None);
    assert_eq!(call(world, B, claim()), Outcome::Granted { fence: 1 });
    assert_eq!(call_within(world, group([B, C]), B, release()), Some(Outcome::Done));
    world.ask(A, claim());
    world.ask(A, Request::Mine);
    // The release and the acknowledgements arrive together.
    world.deliver_each(B, group([A]), usize::MAX);
    world.deliver_each(A, group([B]), usize::MAX);
    world.settle(world.team());
    assert_eq!(world.answers[A.index()], Some(Outcome::Mine(vec![("task-17".into(), 2)])));
}

#[test]
fn of_calls_that_race_to_end_a_grant_exactly_one_is_told_that_it_has() {
    let revoke = || Request::Revoke("task-17".into(), Revocation { fence: Some(1), ..Revocation::default() });
    for seed in 0..1_000 {
        let (world, random) = (&mut World::settled(5, 1, None), &mut Pcg64::seed_from_u64(seed));
        assert_eq!(call(world, A, claim()), Outcome::Granted { fence: 1 });
        let mut calls = vec![(A, release()), (B, revoke()), (C, revoke()), (D, claim())];
        for _ in 0..150 {
            let node = NodeId(random.random_range(0..5));
            match random.random_range(0..12) {
                0 if !calls.is_empty() => {
                    let (node, request) = calls.swap_remove(random.random_range(0..calls.len()));
                    world.ask(node, request);
                }
                1..=3 if world.has_timer(node) => world.fire_timer(node),
                _ => world.deliver_each(node, NodeSet::from_bits(random.random_range(0..32)), 3),
            }
            world.run(node);
        }
        calls.into_iter().for_each(|(node, request)| world.ask(node, request));
        world.demand_answers(world.team(), false);
        let revokers = world.answers.iter().filter(|it| matches!(it, Some(Outcome::Revoked { .. }))).count();
        let enders = revokers + usize::from(world.answers[A.index()] == Some(Outcome::Done));
        assert_eq!((enders, &world.verdict), (1, &Ok(())), "seed {seed}: {:?}", world.answers);
    }
}

#[test]
fn a_completion_that_is_reopened_before_its_answer_is_done() {
    for is_heard in [true, false] {
        let (world, others) = (&mut World::settled(3, 1, None), group([B, C]));
        assert_eq!(call(world, A, claim()), Outcome::Granted { fence: 1 });
        world.ask(A, Request::Complete("task-17".into()));
        for _ in 0..2 + usize::from(is_heard) {
            world.trip(world.team());
        }
        let reopen = Request::Revoke("task-17".into(), Revocation { fence: Some(1), reopen: true });
        assert_eq!(call_within(world, others, B, reopen), Some(Outcome::Revoked { from: A, fence: 1 }));
        world.settle(world.team());
        let expected = if is_heard { Outcome::Done } else { Outcome::NotHolder };
        assert_eq!((&world.answers[A.index()], &world.verdict), (&Some(expected), &Ok(())));
    }
}

#[test]
fn a_completion_that_is_overtaken_is_done_whoever_completes_next_or_is_unknown_once_forgotten() {
    let complete = || Request::Complete("task-17".into());
    for (reopenings, expected) in
        [(MOST_REVOCATIONS, Outcome::Done), (MOST_REVOCATIONS + 1, Outcome::Unknown)]
    {
        let (world, others) = (&mut World::settled(3, 1, None), group([B, C]));
        assert_eq!(call(world, A, claim()), Outcome::Granted { fence: 1 });
        world.ask(A, complete());
        (0..3).for_each(|_| assert!(world.trip(world.team())));
        for _ in 0..reopenings {
            let reopen = Request::Revoke("task-17".into(), Revocation { fence: None, reopen: true });
            assert!(matches!(call_within(world, others, B, reopen), Some(Outcome::Revoked { .. })));
            assert!(matches!(call_within(world, others, C, claim()), Some(Outcome::Granted { .. })));
            assert_eq!(call_within(world, others, C, complete()), Some(Outcome::Done));
        }
        world.settle(world.team());
        assert_eq!((&world.answers[A.index()], &world.verdict), (&Some(expected), &Ok(())));
    }
}
