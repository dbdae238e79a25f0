//! Seeded runs: safety under every fault at once, then progress once they stop.

use std::ops::Range;
use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rille_types::{NodeId, NodeSet, Role};

use super::world::{Disk, MISTAKES, Mistake, World};
use crate::{Change, Newcomer, Outcome, Request, Revocation};

/// The seeds from this one on draw roles too.
const WITH_ROLES: u64 = 1 << 32;
/// Seeds with this bit have restarts within one process.
const WITH_HANDOVERS: u64 = 1 << 31;
/// Seeds with this bit give claims up, and claim any of several tasks.
const WITH_ATTEMPTS: u64 = 1 << 30;
/// Seeds with this bit close names.
const WITH_CLOSING: u64 = 1 << 29;
const ROLES: [Role; 5] = [Role::Voter, Role::Member, Role::Member, Role::Observer, Role::Relay];

#[derive(Debug, Default)]
struct Counts {
    runs: u64,
    calls: u64,
    /// Made behind two or more open calls on their task, so that they may share a barrier.
    piled_calls: u64,
    crashes: u64,
    wipes: u64,
    rollbacks: u64,
    prunings: u64,
    retirements: u64,
    changes: u64,
    changes_of_role: u64,
    revocations: u64,
    given_up: u64,
    choices: u64,
    closed_names: u64,
    /// Runs that ended on a later roster, and on one with newcomers.
    changed_teams: u64,
    grown_teams: u64,
    messages: u64,
}

/// The seed draws the mix of faults too, so that each kind sometimes rules a run and is sometimes absent.
struct Run<'a> {
    random: Pcg64,
    world: World,
    tasks: Vec<String>,
    /// Weights of the actions in [`Run::step`].
    weights: [u32; 15],
    /// How many open calls an application may have on one task.
    pile: usize,
    /// The nodes that hear each other.
    group: NodeSet,
    old_disks: Vec<(NodeId, Disk)>,
    /// Somebody has asked to change the team.
    has_changed: bool,
    has_roles: bool,
    has_handovers: bool,
    has_attempts: bool,
    has_closing: bool,
    /// The nodes for which somebody has asked for a role without a vote.
    demoted: NodeSet,
    counts: &'a mut Counts,
}

impl<'a> Run<'a> {
    fn new(seed: u64, mistake: Option<Mistake>, counts: &'a mut Counts) -> Self {
        let mut random = Pcg64::seed_from_u64(seed);
        let size = match random.random_range(0..100) {
            0 => random.random_range(9..=32),
            _ => *[2, 3, 3, 4, 5, 5, 5, 5, 6, 7, 8].choose(&mut random).unwrap(),
        };
        let disk_faults = random.random_range(0..=5).min(size / 2).min(random.random_range(1..=3));
        let (has_roles, mut roles) = (seed >= WITH_ROLES, vec![Role::Voter; size]);
        if has_roles {
            for _ in 0..random.random_range(1..=4).min(32 - size) {
                roles.insert(random.random_range(0..=size), *ROLES[1..].choose(&mut random).unwrap());
            }
        }
        let mut world = World::with_roles(&roles, disk_faults, mistake);
        if random.random_bool(0.8) {
            world.settle(world.team());
        }
        let tasks = (0..random.random_range(1..=4)).map(|number| format!("task-{number}")).collect();
        let mut draw = |choices: &[u32]| *choices.choose(&mut random).unwrap();
        let weights = [
            draw(&[5, 30, 100]),
            draw(&[5, 30, 60]),
            draw(&[5, 15, 30]),
            draw(&[2, 10, 30]),
            draw(&[3, 10, 30]),
            draw(&[0, 2, 8]),
            draw(&[0, 3, 10]),
            draw(&[0, 0, 3]),
            draw(&[0, 0, 1, 3]),
            draw(&[0, 10, 40]),
            draw(&[0, 5, 20]),
            draw(&[0, 0, 10]),
            draw(&[0, 0, 1, 3]),
            draw(&[0, 0, 3, 10]),
            draw(&[0, 3, 10]),
        ];
        let pile = draw(&[1, 1, 4, 8]) as usize;
        let (group, old_disks) = (world.team(), Vec::new());
        Self {
            random,
            group,
            world,
            tasks,
            weights,
            pile,
            old_disks,
            has_changed: false,
            has_roles,
            has_handovers: seed & WITH_HANDOVERS != 0,
            has_attempts: seed & WITH_ATTEMPTS != 0,
            has_closing: seed & WITH_CLOSING != 0,
            demoted: NodeSet::EMPTY,
            counts,
        }
    }

    fn step(&mut self) {
        let node = self.group.iter().choose(&mut self.random).unwrap();
        if !self.world.is_up(node) {
            return self.world.boot(node);
        }
        if self.has_attempts
            && self.random.random_bool(0.3)
            && let Some(&call) = self.world.oracle.attempts(node).choose(&mut self.random)
        {
            self.counts.given_up += 1;
            self.world.give_up(node, call);
        }
        if self.has_closing && self.random.random_bool(0.03) {
            let close = self.tasks.choose(&mut self.random).cloned();
            self.has_changed = true;
            self.try_ask(node, Request::Change(Change { close, ..Change::default() }));
        }
        let actions: [usize; 15] = std::array::from_fn(|action| action);
        match actions.choose_weighted(&mut self.random, |&action| self.weights[action]).unwrap() {
            0 => self.deliver_some(node),
            1 => drop(self.world.trip(self.group)),
            2 => self.ask(node),
            3 => self.world.fire_timer(node),
            4 => self.regroup(),
            5 if self.has_handovers && self.random.random() => self.world.reopen(node, None),
            5 => self.crash(node),
            6 => self.lose_disk(node),
            7 => self.prune(node),
            8 => self.retire(node),
            9 => self.world.settle(self.group),
            10 => self.defect(node),
            11 => self.lag(node),
            12 => self.change(node),
            13 => self.split_over_change(node),
            _ => self.revoke(node),
        }
        if self.random.random_bool(0.1) {
            self.old_disks.push((node, self.world.machine(node).disk.clone()));
        }
    }

    /// Any boot's stream, in any order: more than the host allows itself.
    fn deliver_some(&mut self, node: NodeId) {
        let origins = if self.random.random_bool(0.1) { self.world.team() } else { self.group };
        let unread = self.world.unread(node, origins);
        let streams = self.random.random_range(1..=3);
        for &(stream, _) in unread.choose_multiple(&mut self.random, streams) {
            self.world.deliver(node, stream, self.random.random_range(1..=4));
        }
        self.world.run(node);
    }

    fn ask(&mut self, node: NodeId) {
        let task = self.tasks.choose(&mut self.random).unwrap().clone();
        for _ in 0..self.random.random_range(1..=self.pile.div_ceil(2)) {
            self.ask_about(node, task.clone());
        }
    }

    fn ask_about(&mut self, node: NodeId, task: String) {
        let held = self.world.oracle.held_by(node).contains(&task);
        let request = match self.random.random_range(0..100) {
            0 => Request::Complete(task),
            1..10 => Request::Mine,
            10..20 => Request::Release(task),
            20..70 if held => Request::Release(task),
            _ => Request::Claim(task),
        };
        self.try_ask(node, request);
    }

    /// Another way to claim `task`, or the plain one.
    fn vary_claim(&mut self, task: String) -> Request {
        let within = Duration::from_millis(*[100, 1000, 1 << 40].choose(&mut self.random).unwrap());
        match self.random.random_range(0..4) {
            0 => Request::Claim(task),
            1 => {
                self.counts.choices += 1;
                let mut tasks = Vec::from_iter(self.tasks.choose_multiple(&mut self.random, 3).cloned());
                tasks.insert(0, task);
                Request::ClaimAny(tasks, Some(within).filter(|_| self.random.random()))
            }
            _ => Request::ClaimWithin(task, within),
        }
    }

    fn try_ask(&mut self, node: NodeId, request: Request) {
        let request = match request {
            Request::Claim(task) if self.has_attempts => self.vary_claim(task),
            request => request,
        };
        if self.world.is_up(node) && self.world.oracle.may_ask(node, &request, self.pile) {
            self.counts.calls += 1;
            self.counts.piled_calls += u64::from(self.world.oracle.queue(node, &request).count() >= 2);
            self.world.ask(node, request);
        }
    }

    /// Mostly groups near the size of a majority, where one vote matters.
    fn regroup(&mut self) {
        let team = self.world.team();
        let majority = team.len() / 2 + 1;
        let size = *[2, majority, majority, majority + 1, team.len()].choose(&mut self.random).unwrap();
        self.group = team.iter().choose_multiple(&mut self.random, size).into_iter().collect();
    }

    /// The worst case for majorities: a node votes for one claimant, forgets, and votes for another elsewhere. The
    /// first claimant then meets a node that has seen none of that.
    fn defect(&mut self, node: NodeId) {
        let team = self.world.team();
        let others = (team - NodeSet::of(node)).iter();
        let [first, bystander] = [(); 2].map(|()| others.clone().choose(&mut self.random).unwrap());
        let claim = self.fresh_claim();
        self.regroup();
        let side = if self.random.random() { self.group } else { NodeSet::EMPTY } | NodeSet::of(first);
        self.try_ask(first, claim.clone());
        self.world.settle(side | NodeSet::of(node));

        self.lose_disk(node);
        self.group = (team - side) | NodeSet::of(node) | NodeSet::of(bystander);
        self.world.settle(self.group);
        self.group.remove(bystander);
        let second = self.group.iter().choose(&mut self.random).unwrap();
        self.try_ask(second, claim);
        self.world.settle(self.group);
        self.world.settle(NodeSet::of(first) | NodeSet::of(bystander));
    }

    /// For a task that nobody has claimed, while there are few.
    fn fresh_claim(&mut self) -> Request {
        if self.tasks.len() < 6 {
            self.tasks.push(format!("task-{}", self.tasks.len()));
        }
        Request::Claim(self.tasks.last().unwrap().clone())
    }

    /// The worst case for a change of the team: one node gets to the next roster while the others hear nobody else.
    /// It takes a few of them and the newcomers with it, and both sides claim a task. It may then forget, and go back.
    fn split_over_change(&mut self, node: NodeId) {
        let old_team = self.world.team();
        let others = old_team - NodeSet::of(node);
        self.world.settle(self.group);
        if self.random.random() {
            self.retire(node)
        } else {
            self.change(node)
        }
        let count = self.random.random_range(old_team.len() / 2..old_team.len());
        let listeners = others.iter().choose_multiple(&mut self.random, count);
        self.world.lead_change(node, listeners.into_iter().collect());
        let count = self.random.random_range(0..=old_team.len() / 2);
        let followers: NodeSet = others.iter().choose_multiple(&mut self.random, count).into_iter().collect();
        let ahead = (self.world.team() - others) | followers;
        let claim = self.fresh_claim();
        self.world.boot_all(ahead);
        self.try_ask(node, claim.clone());
        self.world.settle(ahead);

        self.group = (others - followers) | NodeSet::of(node);
        let claimant = self.group.iter().choose(&mut self.random).unwrap();
        if self.random.random() && self.world.may_lose_disk(node) {
            self.lose_disk(node);
        } else if self.group.len() > 1 {
            self.group.remove(node);
        }
        self.try_ask(claimant, claim);
        self.world.settle(self.group);
    }

    /// The worst case for barriers: a node hears acks from before a release, and has asked again since.
    fn lag(&mut self, node: NodeId) {
        let others = self.group - NodeSet::of(node);
        let Some(holder) = others.iter().choose(&mut self.random) else { return };
        let task = self.tasks.choose(&mut self.random).unwrap().clone();
        let claim = Request::Claim(task.clone());
        self.try_ask(holder, claim.clone());
        self.world.settle(self.group);
        (0..2).for_each(|_| self.try_ask(node, claim.clone()));
        for listener in others.iter() {
            self.world.deliver_each(listener, NodeSet::of(node), usize::MAX);
        }
        self.try_ask(holder, Request::Release(task));
        self.world.settle(others);
        self.try_ask(node, claim);
        self.world.deliver_each(node, others, 1);
    }

    /// Often halfway through its outputs.
    fn crash(&mut self, node: NodeId) {
        self.counts.crashes += 1;
        if let Some(&(stream, _)) = self.world.unread(node, self.group).choose(&mut self.random) {
            self.world.deliver(node, stream, 1);
        }
        self.world.run_until_crash(node, self.random.random_range(0..5));
        self.world.crash(node);
    }

    fn lose_disk(&mut self, node: NodeId) {
        if !self.world.may_lose_disk(node) {
            return;
        }
        let old = self.old_disks.iter().filter(|(owner, _)| *owner == node).choose(&mut self.random);
        let old = old.filter(|_| self.random.random_bool(0.6)).map(|(_, disk)| disk.clone());
        *if old.is_some() { &mut self.counts.rollbacks } else { &mut self.counts.wipes } += 1;
        self.world.swap_disk(node, old.unwrap_or_default());
        self.world.boot(node);
        let listeners = [NodeSet::EMPTY, NodeSet::of(node), self.world.team(), self.world.team()];
        self.world.lose_past(node, *listeners.choose(&mut self.random).unwrap());
    }

    fn prune(&mut self, node: NodeId) {
        if let Some(&(stream, _)) = self.world.unread(node, self.world.team()).choose(&mut self.random) {
            self.counts.prunings += 1;
            self.world.prune(node, stream, self.random.random_range(1..10));
            self.world.run(node);
        }
    }

    /// Leaves at least two nodes, since the last two cannot retire each other.
    fn retire(&mut self, node: NodeId) {
        let dead = self.world.team().iter().choose(&mut self.random).unwrap();
        let request = Request::Retire(dead);
        let left = self.lasting_voters() - NodeSet::of(dead);
        if left.len() >= 2 && self.world.oracle.may_ask(node, &request, 2) {
            (self.has_changed, self.counts.retirements) = (true, self.counts.retirements + 1);
            self.world.ask(node, request);
        }
    }

    /// The voters that nobody has asked to retire, or to give another role.
    fn lasting_voters(&self) -> NodeSet {
        self.world.roster.voters() - self.world.oracle.leaving - self.demoted
    }

    fn change_role(&mut self, node: NodeId) {
        let (other, role) = (
            self.world.team().iter().choose(&mut self.random).unwrap(),
            *ROLES.choose(&mut self.random).unwrap(),
        );
        let request = Request::Change(Change { roles: vec![(other, role)], ..Change::default() });
        if (self.lasting_voters() - NodeSet::of(other)).len() >= 2
            && self.world.oracle.may_ask(node, &request, 2)
        {
            self.demoted |= if role == Role::Voter { NodeSet::EMPTY } else { NodeSet::of(other) };
            (self.has_changed, self.counts.changes_of_role) = (true, self.counts.changes_of_role + 1);
            self.world.ask(node, request);
        }
    }

    fn change(&mut self, node: NodeId) {
        if self.has_roles && self.random.random_bool(0.6) {
            return self.change_role(node);
        }
        let first = self.world.team().len();
        let count = self.random.random_range(0..=4).min(12usize.saturating_sub(first));
        let roles = if self.has_roles { &ROLES[..] } else { &ROLES[..1] };
        let newcomer =
            |place| Newcomer { role: roles[place % roles.len()], ..Newcomer::named(format!("node-{place}")) };
        let disk_faults = Some(self.random.random_range(0..=3))
            .filter(|&faults| self.random.random_bool(0.3) && self.world.may_lower_faults(faults));
        let request = Request::Change(Change {
            add: (first..first + count).map(newcomer).collect(),
            disk_faults,
            ..Change::default()
        });
        if self.world.oracle.may_ask(node, &request, 2) {
            (self.has_changed, self.counts.changes) = (true, self.counts.changes + 1);
            self.world.ask(node, request);
        }
    }

    fn revoke(&mut self, node: NodeId) {
        let task = self.tasks.choose(&mut self.random).unwrap().clone();
        let fence = self.random.random_bool(0.3).then(|| self.world.oracle.fence(&task));
        self.counts.revocations += 1;
        let reopen = self.random.random();
        self.try_ask(node, Request::Revoke(task, Revocation { fence, reopen }));
    }

    /// Whether the other founders are a majority that can recover even if all of them have just restarted.
    fn can_spare(&self, absent: NodeSet) -> bool {
        let (present, roster) = (self.world.roster.voters() - absent, &self.world.roster);
        let config = &self.world.claims(NodeId(0)).config;
        present.len() >= roster.majority() && present.len() > roster.replies_needed(config, roster.size)
    }

    /// First as few nodes as may be enough, so that a round's owner can be asleep. Then everybody.
    fn heal(&mut self) {
        let team = self.world.team();
        let slow_mesh = self.random.random_bool(0.5);
        self.world.boot_all(team);
        let mut asleep = NodeSet::EMPTY;
        for node in team.iter().choose_multiple(&mut self.random, 3) {
            if self.can_spare(asleep | NodeSet::of(node)) {
                asleep.insert(node);
            }
        }
        if !self.has_changed {
            self.world.demand_answers(team - asleep, slow_mesh);
        }
        self.world.settle_all(slow_mesh);
    }

    /// The retired are switched off. Every application then asks what is its own and releases that. No task may be
    /// left held.
    fn hand_everything_back(&mut self) {
        let leaving = self.world.oracle.leaving;
        for dead in leaving.iter() {
            let node = self.lasting_voters().iter().next().unwrap();
            self.world.ask(node, Request::Retire(dead));
            self.world.settle_all(false);
        }
        leaving.iter().for_each(|dead| self.world.crash(dead));
        let team = self.world.team();
        let living = team - leaving;
        // A relay may hold tasks from before it was one.
        let relays = living - self.world.roster.roles.readers();
        if let Some(voter) = self.lasting_voters().iter().next().filter(|_| !relays.is_empty()) {
            let roles = relays.iter().map(|relay| (relay, Role::Member)).collect();
            self.world.ask(voter, Request::Change(Change { roles, ..Change::default() }));
            self.world.demand_answers(team, false);
        }
        living.iter().for_each(|node| self.world.ask(node, Request::Mine));
        self.world.demand_answers(team, false);
        for node in living.iter() {
            if let Some(Outcome::Mine(held)) = self.world.answers[node.index()].clone() {
                held.into_iter().for_each(|(task, _)| self.world.ask(node, Request::Release(task)));
            }
        }
        self.world.demand_answers(team, false);
        let node = living.iter().choose(&mut self.random).unwrap();
        for task in self.tasks.clone() {
            self.world.ask(node, Request::Claim(task.clone()));
            self.world.demand_answers(team, false);
            if let Some(Outcome::Refused { holder }) = self.world.answers[node.index()] {
                self.world.fail(format!("{task} is stuck with {holder:?}"));
            }
        }
    }

    /// A third of the runs start with a change, while the team is still whole.
    fn open(&mut self) -> Result<(), String> {
        if self.random.random_ratio(1, 3) {
            let node = self.group.iter().choose(&mut self.random).unwrap();
            self.split_over_change(node);
        }
        self.world.verdict.clone()
    }

    fn play(mut self) -> Result<(), String> {
        self.open()?;
        for _ in 0..self.random.random_range(30..400) {
            self.step();
            self.world.verdict.clone()?;
        }
        self.heal();
        self.world.verdict.clone()?;
        self.hand_everything_back();
        self.world.demand_forgetting();
        self.counts.closed_names += self.world.roster.closed.prefixes().len() as u64;
        self.counts.runs += 1;
        self.counts.changed_teams += u64::from(self.world.roster.number > 0);
        self.counts.grown_teams += u64::from(!self.world.roster.newcomers.is_empty());
        self.counts.messages += self.world.air().0 as u64;
        self.world.verdict
    }
}

fn check_seeds(seeds: Range<u64>) -> Counts {
    let mut counts = Counts::default();
    for seed in seeds {
        if let Err(complaint) = Run::new(seed, None, &mut counts).play() {
            panic!(
                "{complaint}\nreplay: RILLE_SEEDS={seed}..{} cargo test -p rille-claims many_seeds -- --ignored",
                seed + 1
            );
        }
    }
    counts
}

fn catches(mistake: Mistake, seed: u64) -> bool {
    is_double_grant(Run::new(seed, Some(mistake), &mut Counts::default()).play())
}

fn is_double_grant(verdict: Result<(), String>) -> bool {
    verdict.is_err_and(|complaint| complaint.contains("double grant"))
}

fn chosen_seeds() -> Range<u64> {
    let seeds = std::env::var("RILLE_SEEDS").unwrap_or("0..100000".into());
    let parse =
        || seeds.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    parse().expect("RILLE_SEEDS is a range such as 0..1000")
}

#[test]
fn random_faults_break_no_promise() {
    let counts = check_seeds(0..1000);
    let faults = [counts.crashes, counts.wipes, counts.rollbacks, counts.prunings, counts.retirements];
    assert!(faults.iter().all(|&count| count > 50), "a kind of fault is too rare: {counts:?}");
    let changes = [counts.changes, counts.revocations, counts.changed_teams, counts.grown_teams];
    assert!(changes.iter().all(|&count| count > 100), "a kind of change is too rare: {counts:?}");
    assert!(counts.piled_calls > 1000, "calls hardly pile up: {counts:?}");
}

#[test]
fn random_faults_break_no_promise_in_teams_with_roles() {
    let counts = check_seeds(WITH_ROLES..WITH_ROLES + 500);
    assert!(counts.changes_of_role > 100 && counts.wipes > 100, "a kind of event is too rare: {counts:?}");
}

#[test]
fn random_faults_break_no_promise_with_handovers() {
    check_seeds(WITH_HANDOVERS..WITH_HANDOVERS + 300);
}

#[test]
fn random_faults_break_no_promise_with_claims_that_are_given_up() {
    for first in [WITH_ATTEMPTS, WITH_ATTEMPTS | WITH_ROLES | WITH_HANDOVERS] {
        let counts = check_seeds(first..first + 300);
        assert!(counts.given_up > 500 && counts.choices > 500, "a kind of call is too rare: {counts:?}");
    }
}

#[test]
fn random_faults_break_no_promise_with_closed_names() {
    for first in [WITH_CLOSING, WITH_CLOSING | WITH_ATTEMPTS | WITH_ROLES | WITH_HANDOVERS] {
        let counts = check_seeds(first..first + 300);
        assert!(counts.closed_names > 200, "too few names are closed: {counts:?}");
    }
}

#[test]
fn random_faults_catch_each_planted_mistake() {
    let (in_recovery, in_changes) = MISTAKES.split_at(3);
    for &mistake in in_recovery {
        assert!((0..20_000).any(|seed| catches(mistake, seed)), "{mistake:?} went unnoticed");
    }
    // These take more seeds, so only the start of each run is played.
    for &mistake in in_changes {
        let opens_badly =
            |seed| is_double_grant(Run::new(seed, Some(mistake), &mut Counts::default()).open());
        assert!((0..20_000).any(opens_badly), "{mistake:?} went unnoticed");
    }
}

#[test]
#[ignore = "takes minutes"]
fn many_seeds() {
    println!("{:?}", check_seeds(chosen_seeds()));
}

#[test]
#[ignore = "takes minutes"]
fn how_often_mistakes_are_caught() {
    for mistake in MISTAKES {
        let caught: Vec<u64> = chosen_seeds().filter(|&seed| catches(mistake, seed)).collect();
        println!("{mistake:?}: {} double grants, the first with seed {:?}", caught.len(), caught.first());
        assert!(!caught.is_empty());
    }
}
