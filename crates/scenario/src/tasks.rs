//! How a node's application claims, holds and releases tasks.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_claims::{Change, Outcome, Request};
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
    /// The same question after a claim has been given up, beside other calls. An earlier try that was cut off may have been granted.
    audit: Option<Call>,
    /// The claim of any of several tasks. Its `task` and `fallbacks` get no other call.
    choice: Option<(PlannedClaim, Call)>,
    /// What this node's operator has asked for.
    orders: Vec<(Request, Call)>,
    /// The last prefix that it has closed.
    closed: Option<String>,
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
    within: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Claiming(Call),
    /// The release is due at this time.
    Held(Time),
    Releasing,
}

impl PlannedClaim {
    fn tasks(&self) -> impl Iterator<Item = &String> {
        std::iter::once(&self.task).chain(&self.fallbacks)
    }
}

impl Task {
    fn held(now: Time, hold: Duration, complete: bool) -> Self {
        Self { stage: Stage::Held(now + hold), hold, complete, within: None }
    }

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
            audit: None,
            choice: None,
            closed: None,
            orders: Vec::new(),
            inherited_hold: holds.max().unwrap_or_default(),
        }
    }

    /// Takes up a planned claim, unless the task is already held or asked for.
    pub fn claim(&mut self, mut claim: PlannedClaim) {
        if claim.closes.is_some() && claim.closes != self.closed {
            self.order(Request::Change(Change { close: claim.closes.take(), ..Change::default() }));
        }
        claim.fallbacks.retain(|task| !self.has(task));
        if self.has(&claim.task) {
            return;
        }
        if claim.fallbacks.is_empty() || self.choice.is_some() {
            let PlannedClaim { task, hold, complete, within, .. } = claim;
            self.tasks.insert(task, Task { stage: Stage::Claiming(Call::Due), hold, complete, within });
        } else {
            self.choice = Some((claim, Call::Due));
        }
    }

    fn has(&self, task: &str) -> bool {
        self.tasks.contains_key(task)
            || self.choice.iter().any(|(claim, _)| claim.tasks().any(|it| it == task))
    }

    /// Whether it has yet to hear which tasks it had before a wipe.
    pub fn is_wiped(&self) -> bool {
        self.asking.is_some()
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
        if let Some(call @ Call::Due) = &mut self.audit {
            *call = Call::Open;
            return Some(Request::Mine);
        }
        if let Some((claim, call @ Call::Due)) = &mut self.choice {
            *call = Call::Open;
            return Some(Request::ClaimAny(claim.tasks().cloned().collect(), claim.within));
        }
        let (name, task) = self.tasks.iter_mut().find(|(_, task)| task.due() <= now)?;
        let name = name.clone();
        if let Stage::Claiming(call) = &mut task.stage {
            *call = Call::Open;
            return Some(match task.within {
                Some(within) => Request::ClaimWithin(name, within),
                None => Request::Claim(name),
            });
        }
        task.stage = Stage::Releasing;
        Some(if task.complete { Request::Complete(name) } else { Request::Release(name) })
    }

    /// When [`poll`](Self::poll) next has a call. That may be in the past.
    pub fn poll_at(&self) -> Time {
        match self.asking {
            Some(Call::Due) => Time::ZERO,
            Some(Call::Open) => Time::NEVER,
            None if self.other_calls().any(|call| call == Call::Due) => Time::ZERO,
            None => self.tasks.values().map(Task::due).min().unwrap_or(Time::NEVER),
        }
    }

    fn other_calls(&self) -> impl Iterator<Item = Call> {
        self.orders
            .iter()
            .map(|(_, call)| *call)
            .chain(self.audit)
            .chain(self.choice.as_ref().map(|(_, call)| *call))
    }

    /// Takes the answer to a call.
    pub fn answered(&mut self, now: Time, request: &Request, outcome: &Outcome) {
        if *outcome == Outcome::GivenUp {
            self.audit.get_or_insert(Call::Due);
        }
        if let (Request::Change(Change { close: close @ Some(_), .. }), Outcome::Done) = (request, outcome) {
            self.closed.clone_from(close);
        }
        match (request, outcome) {
            (Request::Claim(name) | Request::ClaimWithin(name, _), Outcome::Granted { .. }) => {
                if let Some(task) = self.tasks.get_mut(name) {
                    task.stage = Stage::Held(now + task.hold);
                }
            }
            (Request::ClaimAny(..), _) => {
                if let (Some((claim, _)), Outcome::Picked { task, .. }) = (self.choice.take(), outcome) {
                    self.tasks.insert(task.clone(), Task::held(now, claim.hold, claim.complete));
                }
            }
            (
                Request::Claim(name)
                | Request::ClaimWithin(name, _)
                | Request::Release(name)
                | Request::Complete(name),
                _,
            ) => {
                self.tasks.remove(name);
            }
            (Request::Mine, _) => {
                let was_wiped = self.asking.take().is_some();
                self.audit = None;
                let Outcome::Mine(held) = outcome else { return };
                for (name, _) in held {
                    self.choice.take_if(|(claim, _)| was_wiped && claim.tasks().any(|task| task == name));
                    if was_wiped || !self.has(name) {
                        self.tasks.insert(name.clone(), Task::held(now, self.inherited_hold, false));
                    }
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
        self.audit = self.audit.map(|_| Call::Due);
        self.orders.iter_mut().for_each(|(_, call)| *call = Call::Due);
        self.choice.iter_mut().for_each(|(_, call)| *call = Call::Due);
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
        (self.asking, self.audit, self.choice) = (Some(Call::Due), None, None);
    }

    /// Whether no call is open or waits to be made. Tasks may still be held.
    pub fn is_idle(&self, now: Time) -> bool {
        let resting = |task: &Task| matches!(task.stage, Stage::Held(until) if until > now);
        self.asking.is_none() && self.other_calls().next().is_none() && self.tasks.values().all(resting)
    }
}
