//! Seeded runs: safety under every fault at once, then progress once they stop.

use std::ops::Range;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rille_types::{NodeId, NodeSet};

use super::world::{Disk, MISTAKES, Mistake, World};
use crate::recovery::replies_needed;
use crate::{Outcome, Request};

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
    messages: u64,
}

/// The seed draws the mix of faults too, so that each kind sometimes rules a run and is sometimes absent.
struct Run<'a> {
    random: Pcg64,
    world: World,
    tasks: Vec<String>,
    /// Weights of the actions in [`Run::step`].
    weights: [u32; 12],
    /// How many open calls an application may have on one task.
    pile: usize,
    /// The nodes that hear each other.
    group: NodeSet,
    old_disks: Vec<(NodeId, Disk)>,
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
        let mut world = World::new(size, disk_faults, mistake);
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
            draw(&[0, 0, 0, 1]),
            draw(&[0, 10, 40]),
            draw(&[0, 5, 20]),
            draw(&[0, 0, 10]),
        ];
        let pile = draw(&[1, 1, 4, 8]) as usize;
        Self { random, group: world.team(), world, tasks, weights, pile, old_disks: Vec::new(), counts }
    }

    fn step(&mut self) {
        let node = self.group.iter().choose(&mut self.random).unwrap();
        if !self.world.is_up(node) {
            return self.world.boot(node);
        }
        let actions: [usize; 12] = std::array::from_fn(|action| action);
        match actions.choose_weighted(&mut self.random, |&action| self.weights[action]).unwrap() {
            0 => self.deliver_some(node),
            1 => drop(self.world.trip(self.group)),
            2 => self.ask(node),
            3 => self.world.fire_timer(node),
            4 => self.regroup(),
            5 => self.crash(node),
            6 => self.lose_disk(node),
            7 => self.prune(node),
            8 => self.retire(node),
            9 => self.world.settle(self.group),
            10 => self.defect(node),
            _ => self.lag(node),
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

    fn try_ask(&mut self, node: NodeId, request: Request) {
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
        if self.tasks.len() < 6 {
            self.tasks.push(format!("task-{}", self.tasks.len()));
        }
        let claim = Request::Claim(self.tasks.last().unwrap().clone());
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

    /// The worst case for barriers: a node hears echoes from before a release, and has asked again since.
    fn lag(&mut self, node: NodeId) {
        let others = self.group - NodeSet::of(node);
        let Some(holder) = others.iter().choose(&mut self.random) else { return };
        let task = self.tasks.choose(&mut self.random).unwrap().clone();
        let claim = Request::Claim(task.clone());
        self.try_ask(holder, claim.clone());
        self.world.settle(self.group);
        (0..2).for_each(|_| self.try_ask(node, claim.clone()));
        for listener in others.iter() {
            self.deliver_each(listener, NodeSet::of(node), usize::MAX);
        }
        self.try_ask(holder, Request::Release(task));
        self.world.settle(others);
        self.try_ask(node, claim);
        self.deliver_each(node, others, 1);
    }

    fn deliver_each(&mut self, node: NodeId, origins: NodeSet, count: usize) {
        for (stream, _) in self.world.unread(node, origins) {
            self.world.deliver(node, stream, count);
        }
        self.world.run(node);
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

    fn retire(&mut self, node: NodeId) {
        let dead = self.world.team().iter().choose(&mut self.random).unwrap();
        let request = Request::Retire(dead);
        if self.can_spare(self.world.oracle.leaving | NodeSet::of(dead))
            && self.world.oracle.may_ask(node, &request, 1)
        {
            self.counts.retirements += 1;
            self.world.ask(node, request);
        }
    }

    /// Whether the rest are a majority that can recover even if all of them have just restarted.
    fn can_spare(&self, absent: NodeSet) -> bool {
        let present = self.world.team() - absent;
        let Some(node) = self.world.team().iter().find(|&node| self.world.is_up(node)) else { return false };
        let config = &self.world.claims(node).config;
        present.len() >= config.majority() && present.len() > replies_needed(config, config.team_size)
    }

    /// First as few nodes as may be enough, so that a round's owner can be asleep. Then everybody.
    fn heal(&mut self) {
        let team = self.world.team();
        let slow_mesh = self.random.random_bool(0.5);
        for node in team.iter() {
            if !self.world.is_up(node) {
                self.world.boot(node);
            }
        }
        let mut asleep = NodeSet::EMPTY;
        for node in team.iter().choose_multiple(&mut self.random, 3) {
            if self.can_spare(asleep | NodeSet::of(node)) {
                asleep.insert(node);
            }
        }
        self.world.demand_answers(team - asleep, slow_mesh);
        self.world.demand_answers(team, slow_mesh);
    }

    /// Every application asks what is its own and releases that. No task may then be left held.
    fn hand_everything_back(&mut self) {
        let team = self.world.team();
        let living = team - self.world.oracle.leaving;
        for dead in self.world.oracle.leaving.iter() {
            let node = living.iter().next().unwrap();
            self.world.ask(node, Request::Retire(dead));
            self.world.demand_answers(team, false);
        }
        living.iter().for_each(|node| self.world.ask(node, Request::Mine));
        self.world.demand_answers(team, false);
        for node in living.iter() {
            self.world
                .oracle
                .held_by(node)
                .into_iter()
                .for_each(|task| self.world.ask(node, Request::Release(task)));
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

    fn play(mut self) -> Result<(), String> {
        for _ in 0..self.random.random_range(30..400) {
            self.step();
            self.world.verdict.clone()?;
        }
        self.heal();
        self.world.verdict.clone()?;
        self.hand_everything_back();
        self.counts.runs += 1;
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
    Run::new(seed, Some(mistake), &mut Counts::default())
        .play()
        .is_err_and(|complaint| complaint.contains("double grant"))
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
    assert!(counts.piled_calls > 1000, "calls hardly pile up: {counts:?}");
}

#[test]
fn random_faults_catch_each_planted_mistake() {
    for mistake in MISTAKES {
        assert!((0..20_000).any(|seed| catches(mistake, seed)), "{mistake:?} went unnoticed");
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
