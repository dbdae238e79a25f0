//! The loop that moves virtual time.

use std::iter::Peekable;
use std::sync::Arc;
use std::time::Duration;

use rille_check::Report;
use rille_core::Status;
use rille_scenario::{Change, Scenario, Timeline, Trouble};
use rille_types::{NodeId, Team, Time};

use crate::air::Air;
use crate::machine::{Machine, World};
use crate::prelude::{SetupError, prepare};
use crate::recorder::{PathCounts, Recorder};
use crate::trace;

/// How often to look whether the team has settled.
const SETTLE_STEP: Duration = Duration::from_millis(100);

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
}

/// Plays `scenario` from start to end.
///
/// # Panics
/// If a node does, or asks again and again to be woken with nothing to do.
pub fn simulate(scenario: &Scenario) -> Result<Outcome, SetupError> {
    Ok(Simulation::new(scenario)?.finish())
}

/// A run that can be stopped and looked at on the way.
pub struct Simulation {
    scenario: Scenario,
    timeline: Peekable<Timeline>,
    machines: Vec<Machine>,
    air: Air,
    recorder: Recorder,
    now: Time,
}

impl Simulation {
    /// The team at time 0, with its history and backlog in place.
    pub fn new(scenario: &Scenario) -> Result<Self, SetupError> {
        let (mut air, mut recorder) = (Air::new(scenario), Recorder::new(scenario));
        let prepared = prepare(scenario, &mut recorder)?;
        let mut world = World { now: Time::ZERO, air: &mut air, recorder: &mut recorder };
        let nodes = scenario.node_ids().zip(prepared);
        let machines = nodes.map(|(me, prepared)| Machine::new(scenario, me, prepared, &mut world)).collect();
        let timeline = scenario.timeline().peekable();
        Ok(Self { scenario: scenario.clone(), timeline, machines, air, recorder, now: Time::ZERO })
    }

    /// What a node would answer to `rille status` now. `None` while it is not running.
    pub fn status(&self, node: NodeId) -> Option<Status> {
        self.machines[node.index()].status(self.now)
    }

    /// Gives a node another team file from its next start on. That may lack the last of the scenario's types.
    pub fn set_team(&mut self, node: NodeId, team: Team) {
        self.machines[node.index()].team = Arc::new(team);
    }

    /// Plants a bug in a node, from now on.
    pub fn plant(&mut self, node: NodeId, bug: Bug) {
        let machine = &mut self.machines[node.index()];
        match bug {
            Bug::NoSync => machine.storage.skip_syncs(),
            Bug::TrustedWallClock => machine.clock.follows_wall = true,
        }
    }

    /// The delivered share so far.
    pub fn delivered_share(&self) -> f64 {
        self.recorder.checker.delivered_share()
    }

    /// Plays everything that happens before `end`.
    pub fn run_until(&mut self, end: Time) {
        loop {
            let change_due = self.timeline.peek().map_or(Time::NEVER, |(at, _)| *at);
            let frame_due = self.air.channel.poll_at();
            let machine =
                self.machines.iter_mut().min_by_key(|machine| machine.due).expect("a team has nodes");
            let now = change_due.min(frame_due).min(machine.due);
            if now >= end {
                self.now = self.now.max(end);
                return;
            }
            self.now = now;
            let mut world = World { now, air: &mut self.air, recorder: &mut self.recorder };
            if frame_due == now {
                trace::enter(now, None);
                let Some((frame, listeners)) = world.air.poll(now, world.recorder) else { continue };
                for listener in listeners.iter() {
                    let damaged = world.air.damage(&frame);
                    self.machines[listener.index()].receive(damaged.as_ref().unwrap_or(&frame), &mut world);
                }
            } else if change_due == now {
                while let Some((_, change)) = self.timeline.next_if(|(at, _)| *at == now) {
                    self.apply(change);
                }
                self.air.record_links(now, &mut self.recorder);
            } else {
                machine.wake(&mut world);
            }
        }
    }

    /// Plays the rest of `duration`, then as much of `settle` as the team needs.
    pub fn finish(mut self) -> Outcome {
        let end = self.scenario.end();
        self.run_until(end);
        self.record_counters();
        let deadline = end + self.scenario.settle;
        while self.now < deadline && !self.is_settled() {
            self.run_until(deadline.min(self.now + SETTLE_STEP));
        }
        self.record_counters();
        Outcome { report: self.recorder.checker.finish(self.now), paths: self.recorder.paths }
    }

    fn record_counters(&mut self) {
        let mut world = World { now: self.now, air: &mut self.air, recorder: &mut self.recorder };
        self.machines.iter_mut().for_each(|machine| machine.record_counters(&mut world));
    }

    fn is_settled(&mut self) -> bool {
        let alive = self.scenario.team.everyone() - self.scenario.retired();
        let is_idle = |node: NodeId| self.machines[node.index()].application.tasks.is_idle(self.now);
        alive.iter().all(is_idle) && self.recorder.checker.is_settled(self.now)
    }

    fn apply(&mut self, change: Change) {
        let now = self.now;
        trace::enter(now, None);
        tracing::debug!("{change:?}");
        let world = &mut World { now, air: &mut self.air, recorder: &mut self.recorder };
        let machines = &mut self.machines;
        if let Change::PowerOff(node) | Change::Pause(node) | Change::Awake(node) = change {
            machines[node.index()].application.awake = change == Change::Awake(node);
        }
        match change {
            Change::Link { from, to, loss } => world.air.set_link(now, from, to, loss),
            Change::Rate(rate_bps) => world.air.channel.set_rate(now, rate_bps),
            Change::Topology(index) => world.air.set_blocks(Some(&self.scenario.topology[index])),
            Change::End => world.air.set_blocks(None),
            Change::PowerOff(node) => machines[node.index()].power_off(world),
            Change::PowerOn(node) => machines[node.index()].power_on(world),
            Change::Pause(node) => machines[node.index()].pause(world),
            Change::Resume(node) => machines[node.index()].resume(world),
            Change::Awake(node) => machines[node.index()].nudge(now),
            Change::Wipe(node) => machines[node.index()].wipe(world),
            Change::Snapshot(node, number) => machines[node.index()].storage.snapshot(number, now),
            Change::Rollback(node, number) => machines[node.index()].roll_back(number, world),
            Change::Trouble(dead, Trouble::Retire) => {
                let alive = self.scenario.team.everyone() - self.scenario.retired();
                if let Some(operator) = alive.iter().next() {
                    machines[operator.index()].application.tasks.retire(dead);
                    machines[operator.index()].nudge(now);
                }
            }
            Change::Trouble(node, trouble) => machines[node.index()].start_trouble(trouble, world),
            Change::TroubleOver(node, trouble) => machines[node.index()].end_trouble(trouble, world),
        }
    }
}
