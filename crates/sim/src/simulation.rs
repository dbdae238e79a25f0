//! The loop that moves virtual time.

use std::iter::Peekable;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use rille_check::{Observation, Report};
use rille_core::{Status, Tuning};
use rille_scenario::{Change, FaultKind, Quirk, Scenario, Timeline, Trouble};
use rille_types::{NodeId, NodeSet, Team, Time};

use crate::air::{Air, Arrival, Frame};
use crate::comparison::Comparisons;
use crate::crew::Crew;
use crate::judge::Judge;
use crate::machine::{Machine, Stint};
use crate::recorder::{Effect, Path, PathCounts, record_id};
use crate::setup::{SetupError, prepare};
use crate::trace;
use crate::{comparison, operator};

/// All simulated nodes share the codec's cache, and with this much room most tiles are decoded only once.
const CACHE_BYTES: usize = 256 << 20;

/// How often to look whether the team has settled.
const SETTLE_STEP: Duration = Duration::from_millis(100);
/// The same for what its nodes hold, which takes longer.
const HOLDINGS_STEP: Duration = Duration::from_secs(2);
/// Bounds the effects that wait for their turn while no link is up.
const LONGEST_STINT: Duration = Duration::from_secs(1);
/// The least step of time.
const INSTANT: Duration = Duration::from_micros(1);

/// What a run gives.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// The violations and the figures.
    pub report: Report,
    /// The rare paths that it took.
    pub paths: PathCounts,
}

/// A mistake to plant in one node, to show that the checks notice it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// Its commits are reported as finished without an fsync, so it says "saved" and acknowledges too early.
    NoSync,
    /// It tells the time, and so the age of records, by its wall clock.
    TrustedWallClock,
    /// It resumes a subscription from now, and not from the token.
    IgnoredToken,
    /// It takes no notice of the versions that its client has seen.
    IgnoredFloors,
    /// It gathers writes for a second before it commits them, urgent or not.
    LazyCommits,
}

/// Plays `scenario` from start to end, on this thread.
///
/// # Panics
/// If a node does, or breaks one of its invariants, or asks again and again to be woken with nothing to do.
pub fn simulate(scenario: &Scenario) -> Result<Outcome, SetupError> {
    Ok(Simulation::new(scenario)?.finish())
}

/// A run that can be stopped and looked at on the way.
pub struct Simulation {
    scenario: Scenario,
    timeline: Peekable<Timeline>,
    crew: Crew,
    air: Air,
    judge: Judge,
    comparisons: Comparisons,
    /// Who has been given the frame that is on the air, if it has been handed out before its end.
    foreseen: Option<NodeSet>,
    now: Time,
}

impl Simulation {
    /// The team at time 0, with its history and backlog in place.
    pub fn new(scenario: &Scenario) -> Result<Self, SetupError> {
        rille_codec::set_cache_bytes(CACHE_BYTES);
        let mut judge = Judge::new(scenario);
        let nodes = scenario.node_ids().zip(prepare(scenario, &mut judge)?);
        let crew = Crew::new(nodes.map(|(me, prepared)| Machine::new(scenario, me, prepared)));
        let (air, timeline) = (Air::new(scenario), scenario.timeline().peekable());
        let mut simulation = Self {
            scenario: scenario.clone(),
            timeline,
            crew,
            air,
            judge,
            comparisons: Comparisons::new(scenario),
            foreseen: None,
            now: Time::ZERO,
        };
        simulation.pass_on_effects();
        Ok(simulation)
    }

    /// What a node would answer to `rille status` now. `None` while it is not running.
    pub fn status(&self, node: NodeId) -> Option<Status> {
        self.crew.look(node).status(self.now)
    }

    /// Asks a node for the whole team's status, as an operator would. `None` while it is not running.
    pub fn bulletins(&mut self, node: NodeId) -> Option<rille_core::Bulletins> {
        let mut bulletins = None;
        self.crew.with(node, |machine| bulletins = machine.bulletins(self.now));
        bulletins
    }

    /// Gives a node another team file from its next start on. That may lack the last of the scenario's types.
    pub fn set_team(&mut self, node: NodeId, team: Team) {
        self.crew.with(node, |machine| machine.team = Arc::new(team));
    }

    /// Plants a bug in a node, from now on.
    pub fn plant(&mut self, node: NodeId, bug: Bug) {
        self.crew.with(node, |machine| match bug {
            Bug::NoSync => machine.storage.skip_syncs(),
            Bug::TrustedWallClock => machine.clock.follows_wall = true,
            Bug::IgnoredToken => machine.application.withhold_token(),
            Bug::IgnoredFloors => machine.application.withhold_floors(),
            Bug::LazyCommits => machine.storage.slow_down(Duration::from_secs(1)),
        });
    }

    /// Stops the nodes asserting their invariants after every step, which takes time and changes no result.
    pub fn skip_invariants(mut self) -> Self {
        self.scenario
            .node_ids()
            .for_each(|node| self.crew.with(node, |machine| machine.checks_invariants = false));
        self
    }

    /// Gives every node's scheduler other constants, before the run begins.
    pub fn tuned(mut self, tuning: Tuning) -> Self {
        self.scenario.node_ids().for_each(|node| self.crew.with(node, |machine| machine.tune(tuning)));
        self
    }

    /// The delivered share so far.
    pub fn delivered_share(&mut self) -> f64 {
        self.judge.catch_up().delivered_share()
    }

    /// Plays everything that happens before `end`.
    pub fn run_until(&mut self, end: Time) {
        loop {
            let next = self.timeline.peek().filter(|_| !self.comparisons.are_open());
            let next = next.map_or(Time::NEVER, |(at, _)| self.now.max(*at));
            let change_due = next.min(self.comparisons.due().max(self.now));
            let frame_due = self.air.radios.poll_at();
            let now = change_due.min(frame_due).min(self.crew.next_due());
            if now >= end {
                self.now = self.now.max(end);
                self.judge.catch_up();
                return;
            }
            self.now = now;
            if frame_due != now && self.comparisons.due() <= now {
                self.comparisons.run(&mut self.crew, &self.scenario, now);
                self.pass_on_effects();
            } else if frame_due != now && change_due == now {
                while let Some((_, change)) = self.timeline.next_if(|(at, _)| *at <= now) {
                    self.apply(change);
                    self.pass_on_effects();
                }
                self.air.record_links(now, &mut self.judge);
            } else {
                self.run_machines(end.min(change_due));
            }
        }
    }

    /// Hands out the frame that arrives now, if any, and lets the machines run until another may, or until `limit`.
    fn run_machines(&mut self, limit: Time) {
        let start = self.now;
        trace::enter(start, None);
        let mut arrival = self.air.poll(start, &mut self.judge);
        let listeners = listeners_of(&arrival);
        if let Some(foreseen) = self.foreseen.take() {
            assert_eq!(listeners, foreseen, "the wrong machines were given a frame early");
            arrival = None;
        }
        // One thread gains nothing by running ahead, and its trace stays in order of time.
        let length = if self.crew.has_workers() { LONGEST_STINT } else { INSTANT };
        let end = limit.min(start + length).min(self.air.radios.unheard_until(start));
        // Those that are done early can take the next frame while the others are still at work.
        let coming = (self.crew.has_workers() && end < limit).then(|| self.air.foresee(end)).flatten();
        self.foreseen = coming.as_ref().map(|(_, listeners)| *listeners);
        for node in (listeners | listeners_of(&coming) | self.crew.due_before(end)).iter() {
            let frame = frame_for(node, &arrival).map(|frame| self.air.damage(&frame).unwrap_or(frame));
            self.crew.start(node, Stint { start, frame, end }, frame_for(node, &coming));
        }
        self.judge.catch_up();
        self.crew.wait();
        self.pass_on_effects();
    }

    /// Gives what the machines have done to the radio and the checker, in the order in which it happened.
    fn pass_on_effects(&mut self) {
        let mut trusted = Vec::new();
        for entry in self.crew.take_effects() {
            // While no link is up, a stint runs past the ends of frames.
            while entry.at > self.now && self.air.radios.poll_at() <= entry.at {
                let arrival = self.air.poll(self.air.radios.poll_at(), &mut self.judge);
                assert!(listeners_of(&arrival).is_empty(), "a machine ran past a frame");
            }
            if let Effect::Trust(holders, receipt) = &entry.effect {
                trusted.push((entry.at, entry.node, *holders, receipt.clone()));
            }
            self.air.apply(entry, &mut self.judge);
        }
        if self.crew.has_workers() {
            // The holders may have run ahead. The checker judges by their subscribers too.
            return;
        }
        for (at, node, holders, receipt) in trusted {
            match comparison::with_receipt(&mut self.crew, &self.scenario, holders, &receipt, at) {
                Ok(Some(holder)) => self.judge.show(at, Observation::Readable(record_id(receipt.id), holder)),
                Ok(None) => {}
                Err(evidence) => self.judge.show(at, Observation::Failure(node, evidence)),
            }
        }
    }

    /// Plays the rest of `duration`, then as much of `settle` as the team needs.
    pub fn finish(self) -> Outcome {
        self.finish_on(NonZeroUsize::MIN)
    }

    /// The same, with the same outcome, on up to so many threads. Log lines then come out of order.
    pub fn finish_on(mut self, threads: NonZeroUsize) -> Outcome {
        // The answer to such a wait is compared with another machine at that instant, so none may run ahead.
        let is_in_lockstep = self.scenario.has(Trouble::Client(Quirk::WaitAgain));
        self.crew.hire(if is_in_lockstep { 0 } else { threads.get() - 1 });
        let end = self.scenario.end();
        self.run_until(end);
        self.record_counters();
        while self.comparisons.are_open() {
            self.run_until(self.comparisons.due() + INSTANT);
        }
        let deadline = self.now + self.scenario.settle;
        while self.now < deadline {
            let step = match self.is_settled() {
                true if self.holdings_agree()
                    && self.lagging_mirrors().is_empty()
                    && self.debts().is_empty() =>
                {
                    break;
                }
                true => HOLDINGS_STEP,
                false => SETTLE_STEP,
            };
            self.run_until(deadline.min(self.now + step));
        }
        if !self.scenario.settle.is_zero() {
            self.demand_waits();
            for node in self
                .alive()
                .iter()
                .filter(|node| self.crew.look(*node).has_early_values())
                .collect::<Vec<_>>()
            {
                let evidence = "has wanted values whose turn never came".to_owned();
                self.crew.with(node, |machine| machine.recorder.fail(self.now, node, evidence));
            }
            for (node, evidence) in self.debts() {
                self.crew.with(node, |machine| machine.recorder.fail(self.now, node, evidence));
            }
            for (node, difference) in self.lagging_mirrors() {
                let evidence = format!("differs from its mirror in {difference}");
                self.crew.with(node, |machine| machine.recorder.fail(self.now, node, evidence));
            }
        }
        for node in self.alive().iter() {
            self.crew.with(node, |machine| machine.record_logged(self.now));
        }
        self.record_counters();
        Outcome { paths: self.paths(), report: self.judge.finish(self.now) }
    }

    fn lagging_mirrors(&mut self) -> Vec<(NodeId, String)> {
        let alive = self.alive();
        let lag =
            |node| Some((node, comparison::with_mirror(&mut self.crew, &self.scenario, node, self.now)?));
        alive.iter().filter_map(lag).collect()
    }

    /// The bulk that nodes take for owed to a voter or member, and so never prune.
    fn debts(&self) -> Vec<(NodeId, String)> {
        let debt = |node| {
            let status = self.status(node)?;
            let mut keepers = status
                .peers
                .iter()
                .filter(|peer| (status.roles.keepers() & self.alive()).contains(peer.node));
            keepers.find_map(|peer| {
                let (name, bytes) = (
                    &self.scenario.team.nodes[peer.node.index()],
                    peer.owed_mission_critical + peer.owed_key,
                );
                (bytes > 0).then(|| (node, format!("still owes {name} {bytes} bytes")))
            })
        };
        self.alive().iter().filter_map(debt).collect()
    }

    fn demand_waits(&mut self) {
        for node in self.alive().iter() {
            self.crew.with(node, |machine| {
                for receipt in machine.application.waits.awaited() {
                    machine.recorder.fail(self.now, node, format!("never ended the wait for {receipt:?}"));
                }
            });
        }
    }

    fn record_counters(&mut self) {
        for node in self.scenario.node_ids() {
            self.crew.with(node, |machine| machine.record_counters(self.now));
        }
        self.pass_on_effects();
    }

    fn paths(&self) -> PathCounts {
        let drops = Some((Path::RadioQueueFull, self.air.queue_drops)).filter(|(_, times)| *times > 0);
        let mut paths: PathCounts = drops.into_iter().collect();
        for node in self.scenario.node_ids() {
            for (&path, times) in &self.crew.look(node).recorder.paths {
                *paths.entry(path).or_default() += times;
            }
        }
        paths
    }

    fn alive(&self) -> NodeSet {
        self.scenario.team.everyone() - self.scenario.retired()
    }

    fn is_settled(&mut self) -> bool {
        let is_idle = |node| {
            let machine = self.crew.look(node);
            machine.application.tasks.is_idle(self.now)
                && machine.application.waits.awaited().next().is_none()
                && !machine.has_early_values()
        };
        self.alive().iter().all(is_idle) && self.judge.catch_up().is_settled(self.now)
    }

    /// Without a fault, the subscriptions have shown what the nodes hold.
    fn holdings_agree(&mut self) -> bool {
        if self.scenario.faults.is_empty() {
            return true;
        }
        for node in (self.alive() & self.scenario.readers()).iter() {
            self.crew.with(node, |machine| machine.record_holdings(self.now));
        }
        self.pass_on_effects();
        self.judge.catch_up().holdings_agree() && self.is_settled()
    }

    fn apply(&mut self, change: Change) {
        let now = self.now;
        trace::enter(now, None);
        tracing::debug!("{change:?}");
        let (air, crew) = (&mut self.air, &mut self.crew);
        if let Change::PowerOff(node) | Change::Pause(node) | Change::Awake(node) = change {
            crew.with(node, |machine| machine.application.awake = change == Change::Awake(node));
        }
        match change {
            Change::Link { .. }
            | Change::Topology { .. }
            | Change::End
            | Change::Trouble(_, Trouble::Detour(_))
            | Change::TroubleOver(_, Trouble::Detour(_)) => air.radios.apply(now, change),
            Change::PowerOff(node) => crew.with(node, |machine| machine.power_off(now)),
            Change::PowerOn(node) => crew.with(node, |machine| machine.power_on(now)),
            Change::Pause(node) => crew.with(node, |machine| machine.pause(now)),
            Change::Resume(node) => crew.with(node, |machine| machine.resume(now)),
            Change::Awake(node) => crew.with(node, |machine| machine.nudge(now)),
            Change::Wipe(node) => crew.with(node, |machine| machine.wipe(false, now)),
            Change::NewLog(node) => crew.with(node, |machine| machine.wipe(true, now)),
            Change::Snapshot(node, number) => {
                crew.with(node, |machine| machine.storage.snapshot(number, now))
            }
            Change::Rollback(node, number) => {
                let FaultKind::Rollback(_, notice) = self.scenario.faults[number].kind else {
                    unreachable!("a copy has the number of its rollback")
                };
                crew.with(node, |machine| machine.roll_back(number, notice, now));
            }
            Change::Trouble(
                node,
                trouble @ (Trouble::Retire
                | Trouble::Join
                | Trouble::Revoke
                | Trouble::Revise
                | Trouble::Replace(_)
                | Trouble::DiskFaults(_)
                | Trouble::Role(_)),
            ) => {
                let operator = operator::place(&self.scenario, node, trouble);
                crew.with(operator, |machine| {
                    for order in operator::orders(
                        &self.scenario.team,
                        node,
                        trouble,
                        &machine.tasks(),
                        machine.revision,
                    ) {
                        machine.application.tasks.order(order);
                    }
                    machine.nudge(now);
                });
            }
            Change::Trouble(node, Trouble::Compare) => self.comparisons.begin(node, now),
            Change::Trouble(node, trouble) => crew.with(node, |machine| machine.start_trouble(trouble, now)),
            Change::TroubleOver(node, trouble) => {
                crew.with(node, |machine| machine.end_trouble(trouble, now))
            }
        }
    }
}

fn listeners_of(arrival: &Option<Arrival>) -> NodeSet {
    arrival.as_ref().map_or(NodeSet::EMPTY, |(_, listeners)| *listeners)
}

fn frame_for(node: NodeId, arrival: &Option<Arrival>) -> Option<Arc<Frame>> {
    arrival.as_ref().filter(|(_, listeners)| listeners.contains(node)).map(|(frame, _)| frame.clone())
}
