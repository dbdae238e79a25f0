//! How a node's application claims, holds and releases tasks.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_claims::{Outcome, Request};
use rille_types::{NodeId, Time};

use crate::{PlannedClaim, Scenario};

/// The tasks of one node's application. It outlives the node's boots, and does no I/O.
///
/// While the node is awake and reachable, the driver makes every call that [`poll`](Self::poll) gives, after each
/// input and at [`poll_at`](Self::poll_at). A task has at most one open call.
#[derive(Debug)]
pub struct TaskKeeper {
    tasks: BTreeMap<String, Task>,
    /// After a wipe, the question which tasks are this node's. No other call is made until it has an answer.
    asking: Option<Call>,
    /// What this node's operator has asked for.
    orders: Vec<(Request, Call)>,
    /// How long to keep the tasks that the answer names.
    inherited_hold: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Call {
    Due,
    Open,
}

#[derive(Debug)]
struct Task {
    stage: Stage,
    hold: Duration,
    complete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Claiming(Call),
    /// The release is due at this time.
    Held(Time),
    Releasing,
}

impl Task {
    fn due(&self) -> Time {
        match self.stage {
            Stage::Claiming(Call::Due) => Time::ZERO,
            Stage::Held(until) => until,
            Stage::Claiming(Call::Open) | Stage::Releasing => Time::NEVER,
        }
    }
}

impl TaskKeeper {
    /// The application of `node`, which holds nothing.
    pub fn new(scenario: &Scenario, node: NodeId) -> Self {
        let holds =
            scenario.claim_loads.iter().filter(|load| load.nodes.contains(node)).map(|load| load.hold);
        Self {
            tasks: BTreeMap::new(),
            asking: None,
            orders: Vec::new(),
            inherited_hold: holds.max().unwrap_or_default(),
        }
    }

    /// Takes up a planned claim, unless the task is already held or asked for.
    pub fn claim(&mut self, claim: PlannedClaim) {
        let task = Task { stage: Stage::Claiming(Call::Due), hold: claim.hold, complete: claim.complete };
        self.tasks.entry(claim.task).or_insert(task);
    }

    /// Asks the team to retire a dead node.
    pub fn retire(&mut self, node: NodeId) {
        self.order(Request::Retire(node));
    }

    /// Makes an operator's call until it is answered.
    pub fn order(&mut self, request: Request) {
        if self.orders.iter().all(|(order, _)| *order != request) {
            self.orders.push((request, Call::Due));
        }
    }

    /// The next call to make.
    pub fn poll(&mut self, now: Time) -> Option<Request> {
        if let Some(call) = &mut self.asking {
            return (std::mem::replace(call, Call::Open) == Call::Due).then_some(Request::Mine);
        }
        if let Some((request, call)) = self.orders.iter_mut().find(|(_, call)| *call == Call::Due) {
            *call = Call::Open;
            return Some(request.clone());
        }
        let (name, task) = self.tasks.iter_mut().find(|(_, task)| task.due() <= now)?;
        let name = name.clone();
        if let Stage::Claiming(call) = &mut task.stage {
            *call = Call::Open;
            return Some(Request::Claim(name));
        }
        task.stage = Stage::Releasing;
        Some(if task.complete { Request::Complete(name) } else { Request::Release(name) })
    }

    /// When [`poll`](Self::poll) next has a call. That may be in the past.
    pub fn poll_at(&self) -> Time {
        match self.asking {
            Some(Call::Due) => Time::ZERO,
            Some(Call::Open) => Time::NEVER,
            None if self.orders.iter().any(|(_, call)| *call == Call::Due) => Time::ZERO,
            None => self.tasks.values().map(Task::due).min().unwrap_or(Time::NEVER),
        }
    }

    /// Takes the answer to a call.
    pub fn answered(&mut self, now: Time, request: &Request, outcome: &Outcome) {
        match (request, outcome) {
            (Request::Claim(name), Outcome::Granted { .. }) => {
                if let Some(task) = self.tasks.get_mut(name) {
                    task.stage = Stage::Held(now + task.hold);
                }
            }
            (Request::Claim(name) | Request::Release(name) | Request::Complete(name), _) => {
                self.tasks.remove(name);
            }
            (Request::Mine, _) => {
                self.asking = None;
                let Outcome::Mine(held) = outcome else { return };
                let hold = self.inherited_hold;
                for (name, _) in held {
                    self.tasks
                        .insert(name.clone(), Task { stage: Stage::Held(now + hold), hold, complete: false });
                }
            }
            (Request::Retire(_) | Request::Revoke(..) | Request::Change(_), _) => {
                self.orders.retain(|(order, _)| order != request);
            }
        }
    }

    /// The node's boot has ended, and the open calls with it. They are made again.
    pub fn disconnected(&mut self) {
        self.asking = self.asking.map(|_| Call::Due);
        self.orders.iter_mut().for_each(|(_, call)| *call = Call::Due);
        for task in self.tasks.values_mut() {
            task.stage = match task.stage {
                Stage::Claiming(_) => Stage::Claiming(Call::Due),
                Stage::Releasing => Stage::Held(Time::ZERO),
                held @ Stage::Held(_) => held,
            };
        }
    }

    /// The application forgets everything, and asks which tasks are its own.
    pub fn wiped(&mut self) {
        self.tasks.clear();
        self.asking = Some(Call::Due);
    }

    /// Whether no call is open or waits to be made. Tasks may still be held.
    pub fn is_idle(&self, now: Time) -> bool {
        let resting = |task: &Task| matches!(task.stage, Stage::Held(until) if until > now);
        self.asking.is_none() && self.orders.is_empty() && self.tasks.values().all(resting)
    }
}
