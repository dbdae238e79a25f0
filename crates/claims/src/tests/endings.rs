//! Saved endings, withdrawals, choices, closings and renewals, under every order of calls, restarts, reboots, backups and restores of one rover.
//!
//! From each state the team is healed, a rival claims the task, and the rover lists its own.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Role};

use self::Move::*;
use super::copies::guest;
use super::oracle::Verdict;
use super::scripts::{A, B, C, call, claim, release};
use super::world::{Disk, Mistake, World};
use crate::{Change, Claims, DiskState, Outcome, Request, Revocation, TaskState, TaskView};

pub const ROVER: NodeId = A;
const RIVAL: NodeId = C;

fn complete() -> Request {
    Request::Complete("task-17".into())
}

/// With a deadline that never comes by itself.
fn attempt() -> Request {
    Request::ClaimWithin("task-17".into(), Duration::MAX)
}

fn choice() -> Request {
    Request::ClaimAny(vec!["task-17".into(), "task-18".into()], None)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Claim,
    Attempt,
    Choose,
    /// The caller of the first open attempt or choice leaves.
    GiveUp,
    /// From now on the rover's grants are handed over only at a `Sync`.
    SlowDisk,
    Sync,
    Release,
    Complete,
    RivalClaims,
    RivalReleases,
    /// A teammate takes the first grant away.
    Revoke,
    /// A teammate gives the rover this role.
    Becomes(Role),
    /// A teammate closes the task's name.
    Close,
    /// That teammate loses its disk.
    WipeCloser,
    Restart,
    /// In the same process, as for a revision. That needs no recovery.
    Reopen,
    /// A new boot of the kernel, on hardware that a copy would have too.
    Reboot,
    Backup,
    Wipe,
    /// Back to the backup, unnoticed.
    Restore,
    /// The nodes in this bit mask make one trip, or talk until they fall silent.
    Trip(u8),
    Settle(u8),
}

#[derive(Clone)]
struct Model {
    size: usize,
    opening: Vec<Move>,
    moves: Vec<Move>,
    depth: usize,
    mistake: Option<Mistake>,
}

#[derive(Clone, Hash)]
struct State {
    world: World,
    backup: Disk,
    /// The request that the rover has called saved, unless a later move may have undone it.
    saved: Option<Request>,
    has_lost_disk: bool,
    /// The rover has not recovered since then, or still has an ending that it saved before. That may be about a grant that is long over.
    is_behind: bool,
    /// It has not recovered, and may not know of the fault.
    is_unaware: bool,
    /// A plain claim has had no answer, and stands until it is repeated.
    has_standing_claim: bool,
    is_revoked: bool,
    calls: u8,
    boots: u32,
}

impl State {
    fn after(&self, step: Move) -> Option<Self> {
        let mut next = self.clone();
        let Self {
            world,
            backup,
            saved,
            has_lost_disk,
            is_behind,
            is_unaware,
            has_standing_claim,
            is_revoked,
            calls,
            boots,
        } = &mut next;
        let was_claiming = world.oracle.open_calls().any(|call| call == (ROVER, &claim()));
        let mut ask = |node, request: Request| {
            *calls += 1;
            (*calls <= 7 && world.oracle.may_ask(node, &request, 2)).then(|| world.ask(node, request))
        };
        match step {
            Claim => ask(ROVER, claim())?,
            Attempt => ask(ROVER, attempt())?,
            Choose => ask(ROVER, choice())?,
            GiveUp => world.give_up(ROVER, *world.oracle.attempts(ROVER).first()?),
            SlowDisk => world.has_slow_disks = true,
            Sync => world.finish_sync(ROVER).then_some(())?,
            RivalReleases => ask(RIVAL, release())?,
            Release => ask(ROVER, release())?,
            Complete => ask(ROVER, complete())?,
            RivalClaims => ask(RIVAL, claim())?,
            Revoke => {
                ask(B, Request::Revoke("task-17".into(), Revocation { fence: Some(1), reopen: false }))?
            }
            Becomes(role) => {
                ask(B, Request::Change(Change { roles: vec![(ROVER, role)], ..Change::default() }))?
            }
            Close => ask(B, Request::Change(Change { close: Some("task-17".into()), ..Change::default() }))?,
            WipeCloser if *boots == 3 || !world.may_lose_disk(B) => return None,
            WipeCloser => {
                *boots += 1;
                world.swap_disk(B, Disk::default().showing(DiskState::Behind));
                world.boot(B);
                world.lose_past(B, world.team());
            }
            Wipe | Restore if !world.may_lose_disk(ROVER) => return None,
            Backup => *backup = world.machine(ROVER).disk.clone(),
            Trip(group) => world.trip(NodeSet::from_bits(group.into())).then_some(())?,
            Settle(group) => world.settle(NodeSet::from_bits(group.into())),
            Restart | Reboot | Wipe | Restore if *boots == 3 => return None,
            Reopen => world.reopen(ROVER, None),
            Restart | Reboot => {
                *boots += 1;
                if step == Reboot {
                    world.move_to(ROVER, &guest(*boots));
                }
                world.boot(ROVER);
            }
            Wipe | Restore => {
                (*boots, *has_lost_disk, *is_behind, *is_unaware) = (*boots + 1, true, true, step == Restore);
                let blank = || Disk::default().showing(DiskState::Behind);
                world.swap_disk(ROVER, if step == Wipe { blank() } else { backup.clone() });
                world.boot(ROVER);
                world.lose_past(ROVER, world.team());
            }
        }
        *is_revoked |= step == Revoke;
        *has_standing_claim |= was_claiming && matches!(step, Restart | Reboot | Wipe | Restore);
        *is_unaware &= !world.claims(ROVER).has_caught_up();
        let keeps_ending = [&self.world, world].iter().all(|it| it.claims(ROVER).endings.has("task-17"));
        *is_behind &= !world.claims(ROVER).has_caught_up() || keeps_ending;
        let pending = world.claims(ROVER).pending();
        let is_claiming = pending.iter().any(|it| it.request.is_claim());
        // A withdrawal comes first, and stands for no request.
        let withdrawals = world.claims(ROVER).withdrawals.open.len();
        let stands = pending.into_iter().filter(|it| it.is_saved).nth(withdrawals).map(|it| it.request);
        *saved = saved.take().or(stands).filter(|_| !(is_claiming || *is_behind || *is_revoked));
        Some(next)
    }

    fn judge(&self) -> Verdict {
        let world = &mut self.world.clone();
        let is_listed = world.claims(ROVER).held().map(|held| held.iter().any(|it| it.task == "task-17"));
        let holds = |node| world.oracle.held_by(node).contains(&"task-17".into());
        let is_ending = world.oracle.open_calls().any(|(node, request)| node == ROVER && !request.is_claim());
        let is_unearned = |it: &TaskView| !world.oracle.is_entitled(ROVER, &it.task);
        if !self.has_lost_disk && world.claims(ROVER).held().iter().flatten().any(is_unearned) {
            return Err("listed, and may be withdrawn".into());
        }
        match is_listed.filter(|_| !self.has_lost_disk && !self.is_revoked) {
            Some(true) if holds(RIVAL) || self.saved.is_some() => return Err("listed wrongly".into()),
            Some(false) if holds(ROVER) && !is_ending => return Err("not listed".into()),
            _ => {}
        }
        let is_omitted = is_listed == Some(false) && !self.is_unaware && !self.is_revoked;
        if is_omitted && holds(ROVER) && !is_ending && self.saved.is_none() {
            return Err("not listed after a disk fault".into());
        }
        world.has_slow_disks = false;
        let is_idle = !self.has_standing_claim && world.claims(ROVER).pending().is_empty();
        world.finish_sync(ROVER);
        world.settle(world.team());
        if self.has_lost_disk {
            world.tell(ROVER, Claims::rule_out_copy);
        }
        world.settle_all(false);
        world.ask(RIVAL, claim());
        world.settle_all(false);
        let listed = world.claims(ROVER).held();
        world.ask(ROVER, Request::Mine);
        world.settle_all(false);
        world.demand_forgetting();
        world.verdict.clone()?;
        let Some(Outcome::Mine(held)) = &world.answers[ROVER.index()] else {
            // A relay has no list to give.
            let is_kept = world.answers[RIVAL.index()] == Some(Outcome::Refused { holder: ROVER });
            let must_end = self.saved.is_some() || !world.oracle.is_entitled(ROVER, "task-17");
            let is_stuck = is_kept && must_end && !self.has_lost_disk;
            return if is_stuck {
                Err("a saved request is lost, or a relay is left with its task".into())
            } else {
                Ok(())
            };
        };
        if is_omitted && is_idle && !self.has_lost_disk && held.iter().any(|(task, _)| task == "task-17") {
            return Err("not listed after a crash".into());
        }
        if held.len() > 1 {
            return Err("choices have made two grants".into());
        }
        // A closed name cannot show whether its last grant was completed.
        let is_completed = matches!(
            world.answers[RIVAL.index()],
            Some(Outcome::AlreadyCompleted { by: ROVER } | Outcome::Closed)
        );
        if self.saved.as_ref().is_some_and(|it| !held.is_empty() || *it == complete() && !is_completed) {
            return Err("a saved request is lost".into());
        }
        let listed = listed.map(|tasks| Vec::from_iter(tasks.into_iter().map(|it| (it.task, it.fence))));
        if listed.as_ref() == Some(held) { Ok(()) } else { Err("a healed team's list is wrong".into()) }
    }
}

impl Model {
    /// The number of states, or a broken promise with the moves that lead to it.
    fn search(&self) -> Result<usize, (String, Vec<Move>)> {
        let mut world = World::new(self.size, 1, self.mistake);
        world.move_to(ROVER, &guest(0));
        world.boot(ROVER);
        world.settle(world.team());
        let backup = world.machine(ROVER).disk.clone();
        let start = State {
            world,
            backup,
            saved: None,
            has_lost_disk: false,
            is_behind: false,
            is_unaware: false,
            has_standing_claim: false,
            is_revoked: false,
            calls: 0,
            boots: 0,
        };
        let replay = |state: &State, path: &[Move]| {
            path.iter().fold(state.clone(), |it, step| it.after(*step).unwrap())
        };
        let start = replay(&start, &self.opening);
        let (mut seen, mut frontier) = (HashSet::new(), vec![Vec::new()]);
        for _ in 0..self.depth {
            for path in std::mem::take(&mut frontier) {
                let state = replay(&start, &path);
                for (step, next) in self.moves.iter().filter_map(|step| Some((*step, state.after(*step)?))) {
                    let mut hasher = DefaultHasher::new();
                    next.hash(&mut hasher);
                    if seen.insert(hasher.finish()) {
                        let path = [&path[..], &[step]].concat();
                        next.judge().map_err(|complaint| (complaint, path.clone()))?;
                        frontier.push(path);
                    }
                }
            }
        }
        Ok(seen.len())
    }
}

fn model(opening: &[Move], moves: &[Move], depth: usize) -> Model {
    let talk = [Trip(0b011), Trip(0b111), Settle(0b011), Settle(0b110), Settle(0b111)];
    let opening = [&[Claim, Settle(0b111)], opening].concat();
    Model { size: 3, opening, moves: [moves, &talk].concat(), depth, mistake: None }
}

fn endings(opening: &[Move], depth: usize) -> Model {
    model(opening, &[Claim, Release, Complete, RivalClaims, Restart, Reboot, Backup, Wipe, Restore], depth)
}

/// The rover has rebooted, has taken over, and is about to propose its renewal.
fn renewal(depth: usize) -> Model {
    let opening = [Reboot, Trip(0b111), Trip(0b111), Trip(0b111), Trip(0b111)];
    model(&opening, &[Claim, Release, Complete, RivalClaims, Revoke, Restart, Reboot], depth)
}

/// Of four nodes, the rover has become a relay unawares, and has asked for a release.
fn change_of_role(depth: usize) -> Model {
    let opening = vec![Claim, Settle(0b1111), Becomes(Role::Relay), Settle(0b1110), Release, Backup];
    let moves = vec![Claim, Becomes(Role::Member), Restart, Restore, Settle(0b1111), Settle(0b1110)];
    Model { size: 4, opening, moves, depth, mistake: None }
}

/// The same, and it has rebooted.
fn rebooted_relay(depth: usize) -> Model {
    let model = change_of_role(depth);
    Model { opening: [&model.opening[..], &[Reboot]].concat(), ..model }
}

/// Of four nodes, only the last knows of a boot of the rover's lost disk. The rover has since recovered, and holds the task.
fn earlier_fault(start: Move, depth: usize) -> Model {
    let lost_boot = [start, Trip(0b1001), Trip(0b1001), Wipe, Settle(0b0111)];
    let opening = [&[Claim, Settle(0b1111)], &lost_boot[..], &[Claim, Settle(0b0111)]].concat();
    let moves = vec![
        Claim,
        Complete,
        Release,
        RivalClaims,
        Restart,
        Backup,
        Restore,
        Trip(0b1001),
        Settle(0b1110),
        Settle(0b1111),
    ];
    Model { size: 4, opening, moves, depth, mistake: None }
}

/// The task is free at first.
fn withdrawals(opening: &[Move], depth: usize) -> Model {
    let moves = [Attempt, GiveUp, Complete, RivalClaims, Restart, Reboot, Backup, Wipe, Restore];
    Model { opening: opening.into(), ..model(&[], &moves, depth) }
}

fn choices(opening: &[Move], depth: usize) -> Model {
    let moves = [Choose, GiveUp, RivalClaims, RivalReleases, Restart, Wipe, Restore, Trip(0b101)];
    Model { opening: opening.into(), ..model(&[], &moves, depth) }
}

/// As [`change_of_role`], with a claim that has been given up.
fn withdrawal_by_relay(depth: usize) -> Model {
    let opening = vec![Attempt, Trip(0b1111), Becomes(Role::Relay), Settle(0b1110), GiveUp, Backup];
    Model { opening, ..change_of_role(depth) }
}

/// A majority has granted the task, and the rover's disk has yet to sync that.
fn unsynced_grant(call: Move, depth: usize) -> Model {
    let moves = [Sync, GiveUp, Claim, Attempt, Complete, RivalClaims, Revoke, Restart, Reboot];
    Model { opening: vec![SlowDisk, call, Settle(0b111)], ..model(&[], &moves, depth) }
}

fn attempts(depth: usize) -> [Model; 7] {
    [
        unsynced_grant(Attempt, depth),
        unsynced_grant(Choose, depth),
        withdrawals(&[Attempt], depth),
        withdrawals(&[Attempt, Trip(0b011), GiveUp, Backup], depth),
        withdrawal_by_relay(depth + 2),
        choices(&[RivalClaims, Settle(0b111), Choose, Settle(0b011)], depth),
        choices(&[Choose, Trip(0b011), Trip(0b011)], depth),
    ]
}

fn closing(opening: &[Move], depth: usize) -> Model {
    let moves = [Close, Claim, Choose, GiveUp, Complete, RivalClaims, Restart, Wipe, WipeCloser, Restore];
    Model { opening: opening.into(), ..model(&[], &moves, depth) }
}

const COMPLETED: [Move; 5] = [Claim, Settle(0b111), Backup, Complete, Settle(0b011)];

/// The closer has made so many trips with the rival, and has found no task held.
fn close_under_way(trips: usize) -> Vec<Move> {
    [vec![Close], vec![Trip(0b110); trips]].concat()
}

/// Of a task that is held, one that is completed, and one that is claimed at each stage of the close.
fn closings(depth: usize) -> [Model; 5] {
    [
        closing(&[Claim, Settle(0b011), Backup], depth),
        closing(&[&COMPLETED[..], &[Close, Trip(0b011), Trip(0b011)]].concat(), depth),
        closing(&[close_under_way(2), vec![Attempt]].concat(), depth),
        closing(&[close_under_way(4), vec![Claim]].concat(), depth),
        closing(&[close_under_way(6), vec![Claim]].concat(), depth),
    ]
}

fn assert_safe(models: impl IntoIterator<Item = Model>) {
    for model in models {
        let states = model.search().unwrap_or_else(|found| panic!("after {:?}: {found:?}", model.opening));
        println!("after {:?}: {states} states within {} moves", model.opening, model.depth);
    }
}

#[test]
fn endings_and_renewals_are_safe_and_are_not_lost() {
    assert_safe([
        endings(&[], 3),
        endings(&[Backup, Release], 3),
        // A completion is asked for before the recovery, of a grant that stands and of one that is over.
        endings(&[Wipe, Complete], 3),
        endings(&[Backup, Release, Settle(0b011), Wipe, Complete], 3),
        endings(&[Backup, Release, Settle(0b011), Restore, Complete], 3),
        renewal(3),
        change_of_role(5),
        rebooted_relay(3),
        earlier_fault(Restart, 4),
        earlier_fault(Reopen, 3),
    ]);
}

#[test]
#[ignore = "takes minutes"]
fn deep_endings_and_renewals() {
    let depth = 5 + super::model::further_moves();
    assert_safe([
        endings(&[], depth),
        endings(&[Backup, Release], depth),
        renewal(depth),
        change_of_role(depth + 2),
        rebooted_relay(depth),
        earlier_fault(Restart, depth + 1),
        earlier_fault(Reopen, depth),
    ]);
}

#[test]
fn claims_that_are_given_up_are_not_left_held_and_choices_make_one_grant() {
    assert_safe(attempts(3));
}

#[test]
#[ignore = "takes minutes"]
fn deep_withdrawals_and_choices() {
    assert_safe(attempts(5 + super::model::further_moves()));
}

#[test]
fn closed_names_are_forgotten_and_never_granted() {
    assert_safe(closings(3));
}

#[test]
#[ignore = "takes minutes"]
fn deep_closings() {
    assert_safe(closings(5 + super::model::further_moves()));
}

#[test]
fn the_search_finds_each_mistake_in_closings() {
    assert_caught([
        (Mistake::ReuseClosedNames, closing(&COMPLETED, 2), "double grant"),
        (Mistake::CloseHeldTasks, closing(&[Claim, Settle(0b011)], 2), "a held task was closed"),
        (Mistake::IgnoreNotices, closing(&close_under_way(4), 2), "a held task was closed"),
    ]);
}

#[test]
fn the_search_finds_each_mistake_in_withdrawals_and_choices() {
    let given_up = [Attempt, Trip(0b011), GiveUp, Backup];
    let one_is_taken = [RivalClaims, Settle(0b111), Choose, Settle(0b011)];
    assert_caught([
        (Mistake::OnlyStopClaim, withdrawals(&[Attempt], 2), "left held"),
        (Mistake::ForgetWithdrawals, withdrawals(&given_up, 2), "left held"),
        (Mistake::WithdrawAnyGrant, withdrawals(&given_up, 4), "double grant"),
        (Mistake::KeepInheritedEndings, withdrawals(&[&given_up[..], &[Wipe]].concat(), 4), "double grant"),
        (Mistake::ListUnansweredGrants, withdrawals(&[Attempt], 5), "listed, and may be withdrawn"),
        (Mistake::ChooseWithoutInventory, choices(&one_is_taken, 3), "a holder lost its task"),
    ]);
}

#[test]
fn the_search_finds_each_mistake_in_endings_and_renewals() {
    assert_caught([
        (Mistake::EndAnyGrant, endings(&[Release, Backup], 4), "double grant"),
        (Mistake::KeepInheritedEndings, endings(&[Release, Backup, Wipe], 4), "double grant"),
        (Mistake::AnyBootDropsEndings, earlier_fault(Restart, 2), "a saved request is lost"),
        (Mistake::ConfirmUnannounced, endings(&[Release, Backup, Wipe], 4), "double grant"),
        (Mistake::RelayDropsEndings, change_of_role(6), "a saved request is lost"),
        (Mistake::EndNoRenewal, renewal(5), "a saved request is lost"),
        (Mistake::ForgetSharedFences, renewal(3), "a copy may have that number"),
    ]);
}

fn assert_caught(cases: impl IntoIterator<Item = (Mistake, Model, &'static str)>) {
    for (mistake, model, expected) in cases {
        let (complaint, moves) = Model { mistake: Some(mistake), ..model }.search().expect_err(expected);
        println!("{mistake:?}: {complaint} after {moves:?}");
        assert!(complaint.starts_with(expected), "{mistake:?}: {complaint}");
    }
}

#[test]
fn a_node_alone_lists_its_tasks_and_saves_only_their_endings() {
    let world = &mut World::settled(3, 1, None);
    assert_eq!(call(world, ROVER, claim()), Outcome::Granted { fence: 1 });
    let held = |world: &World| Vec::from_iter(world.claims(ROVER).held().unwrap().iter().map(|it| it.state));
    let are_saved =
        |world: &World| Vec::from_iter(world.claims(ROVER).pending().iter().map(|it| it.is_saved));
    assert_eq!(held(world), [TaskState::Held(ROVER)]);
    world.boot(ROVER);
    assert_eq!(held(world), [TaskState::Unconfirmed]);
    for request in
        [complete(), complete(), release(), claim(), complete(), Request::Release("unknown".into())]
    {
        world.ask(ROVER, request);
    }
    assert_eq!((held(world), are_saved(world)), (vec![], vec![true, true, false, false, false, false]));
    world.boot(ROVER);
    assert_eq!((held(world), are_saved(world)), (vec![], vec![true]));
    assert_eq!(call(world, RIVAL, Request::Mine), Outcome::Mine(Vec::new()));
    assert_eq!(call(world, RIVAL, claim()), Outcome::AlreadyCompleted { by: ROVER });
    assert_eq!(are_saved(world), []);

    world.swap_disk(ROVER, Disk::default().showing(DiskState::Behind));
    world.boot(ROVER);
    assert_eq!(world.claims(ROVER).held(), None);
}

#[test]
fn a_disk_that_is_found_behind_gives_no_list_and_saves_no_ending_until_it_has_recovered() {
    let world = &mut World::settled(3, 1, None);
    call(world, ROVER, claim());
    world.boot(ROVER);
    world.tell(ROVER, Claims::find_behind);
    world.boot(ROVER);
    world.ask(ROVER, complete());
    assert_eq!((world.claims(ROVER).held(), world.claims(ROVER).pending()[0].is_saved), (None, false));
    world.settle(world.team());
    world.tell(ROVER, Claims::find_behind);
    world.boot(ROVER);
    assert_eq!(world.claims(ROVER).held(), Some(vec![]));
}

#[test]
fn a_crash_costs_a_node_alone_its_list_only_amid_a_claim_that_could_have_been_given_up() {
    for (request, gives_up, has_list) in
        [(claim(), false, true), (choice(), false, true), (attempt(), true, true), (attempt(), false, false)]
    {
        let world = &mut World::settled(3, 1, None);
        world.ask(ROVER, request);
        world.oracle.attempts(ROVER).into_iter().filter(|_| gives_up).for_each(|it| world.give_up(ROVER, it));
        for _ in 0..2 {
            world.boot(ROVER);
            assert_eq!(world.claims(ROVER).held().is_some(), has_list);
        }
        world.settle(world.team());
        world.boot(ROVER);
        assert!(world.claims(ROVER).held().is_some());
    }
}
