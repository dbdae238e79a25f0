//! Judges answers by what applications asked and were told, and by nothing inside the nodes.

use std::collections::{BTreeMap, BTreeSet};

use rille_types::{NodeId, NodeSet};

use crate::{Change, Closed, Outcome, Request, Revocation};

/// The evidence of a broken promise.
pub type Verdict = Result<(), String>;

#[derive(Clone, Debug, Default, Hash)]
struct Task {
    /// From a grant until a call to release, complete or take away the task has its turn.
    certain: Option<NodeId>,
    /// From the turn of a call to claim until an answer says that the node does not hold the task.
    possible: NodeSet,
    /// Those of them that were possible during a call to take the task away. They may lose it at any moment.
    exposed: NodeSet,
    /// The open calls to take it away.
    revocations: usize,
    grants: BTreeMap<u64, NodeId>,
    /// The highest fencing number that is known to have been taken away.
    revoked: u64,
    /// The grant that each node was last told of, unless it has claimed since.
    told: BTreeMap<NodeId, u64>,
    /// The grants that a call has been told that it has ended.
    ended: BTreeSet<u64>,
    revocations_asked: usize,
    finishers: NodeSet,
    /// Those whose completion an operator may have undone.
    reopened: NodeSet,
    completed: bool,
    /// The nodes that must be told a higher number than they have been, since they may be copies now.
    must_renew: NodeSet,
    /// Those that may be.
    may_renew: NodeSet,
    /// Those that have ever had to.
    doubted: NodeSet,
    /// The nodes that may have it by a claim that they have not given up.
    entitled: NodeSet,
}

#[derive(Clone, Debug, Hash)]
struct Call {
    node: NodeId,
    request: Request,
    /// The nodes that possibly held the task at some moment of the call.
    holders: NodeSet,
    /// Whether its node's earlier calls on the task have been answered.
    has_turn: bool,
    /// Its node held the task when its turn came, and nobody has since asked to take that away.
    held_at_turn: bool,
    retired_at_start: NodeSet,
    /// Those of its tasks that another node may have had at some moment of the call, and those that its own may have had before.
    contested: BTreeSet<String>,
    inherited: BTreeSet<String>,
    closed_at_start: BTreeSet<String>,
    /// For each task, when the call began: the highest fencing numbers that had been granted, and taken away.
    fences_at_start: BTreeMap<String, (u64, u64)>,
}

/// Expects no open call of a node beside its `Mine` or `ClaimAny`, and rising numbers for each node's calls.
#[derive(Clone, Debug, Default, Hash)]
pub struct Oracle {
    tasks: BTreeMap<String, Task>,
    calls: BTreeMap<u64, Call>,
    /// From the call to retire them, their tasks may go to others.
    pub leaving: NodeSet,
    retired: NodeSet,
    /// The nodes that have been relays, whose calls may be turned away.
    pub relays: NodeSet,
    /// The nodes that have had a disk fault, which may cost them their withdrawals.
    faulted: NodeSet,
    /// The prefixes that somebody has asked to close, and those that are closed.
    closing: BTreeSet<String>,
    closed: BTreeSet<String>,
}

fn require(holds: bool, complaint: &str) -> Verdict {
    if holds { Ok(()) } else { Err(complaint.into()) }
}

impl Oracle {
    pub fn open_calls(&self) -> impl Iterator<Item = (NodeId, &Request)> {
        self.calls.values().map(|call| (call.node, &call.request))
    }

    /// Whether the call can be judged, and leaves its node with at most `pile` open calls on the task.
    pub fn may_ask(&self, node: NodeId, request: &Request, pile: usize) -> bool {
        let is_inventory = |request: &Request| matches!(request, Request::Mine | Request::ClaimAny(..));
        let is_clash = |(caller, open)| caller == node && (is_inventory(open) || is_inventory(request));
        !self.open_calls().any(is_clash) && self.queue(node, request).count() < pile
    }

    /// The numbers of the node's open calls on the task of `request`, in order.
    pub fn queue(&self, node: NodeId, request: &Request) -> impl Iterator<Item = u64> {
        let is_fellow = move |call: &Call| call.node == node && call.request.task() == request.task();
        self.calls.iter().filter(move |(_, call)| is_fellow(call)).map(|(number, _)| *number)
    }

    /// The numbers of the node's open calls that can be given up.
    pub fn attempts(&self, node: NodeId) -> Vec<u64> {
        let is_attempt = |call: &Call| call.node == node && call.request.can_be_given_up();
        self.calls.iter().filter(|(_, call)| is_attempt(call)).map(|(number, _)| *number).collect()
    }

    /// Whether the node may have the task by a claim that it has not given up, and can no longer.
    pub fn is_entitled(&self, node: NodeId, name: &str) -> bool {
        let is_claim = |(caller, open)| caller == node && open == &Request::Claim(name.into());
        self.tasks.get(name).is_some_and(|task| task.entitled.contains(node))
            || self.open_calls().any(is_claim)
    }

    /// The highest fencing number with which a task is known to have been granted.
    pub fn fence(&self, name: &str) -> u64 {
        self.tasks.get(name).map_or(0, |task| task.fences().0)
    }

    pub fn held_by(&self, node: NodeId) -> Vec<String> {
        self.tasks
            .iter()
            .filter(|(_, task)| task.certain == Some(node))
            .map(|(name, _)| name.clone())
            .collect()
    }

    pub fn asked(&mut self, number: u64, node: NodeId, request: Request) {
        if let Request::Retire(dead) = request {
            self.leaving.insert(dead);
        }
        request.tasks().iter().for_each(|name| _ = self.tasks.entry(name.clone()).or_default());
        let those = |has: &dyn Fn(&Task) -> bool| {
            request.tasks().iter().filter(|name| has(&self.tasks[*name])).cloned().collect()
        };
        let contested = those(&|task| !((task.possible - NodeSet::of(node)) | task.finishers).is_empty());
        let inherited = those(&|task| task.possible.contains(node));
        let task = request.task().map(|name| &self.tasks[name]);
        let (holders, retired_at_start) = (task.map_or(NodeSet::EMPTY, |task| task.possible), self.retired);
        let is_first = request.task().is_none() || self.queue(node, &request).next().is_none();
        let fences_at_start: BTreeMap<_, _> =
            self.tasks.iter().map(|(name, task)| (name.clone(), task.fences())).collect();
        if let Request::Change(Change { close: Some(prefix), .. }) = &request {
            self.closing.insert(prefix.clone());
        }
        let (has_turn, held_at_turn) = (false, false);
        let call = Call {
            node,
            request,
            holders,
            has_turn,
            held_at_turn,
            retired_at_start,
            contested,
            inherited,
            closed_at_start: self.closed.clone(),
            fences_at_start,
        };
        self.calls.insert(number, call);
        if is_first {
            self.give_turn(number);
        }
    }

    /// The node has booted where nothing shows that its last run has ended.
    pub fn may_be_copy(&mut self, node: NodeId) {
        for task in self.tasks.values_mut() {
            task.must_renew.insert(node);
            task.may_renew.insert(node);
            task.doubted.insert(node);
        }
    }

    /// The node's disk may be from before a renewal, which it then repeats.
    pub fn swapped_disk(&mut self, node: NodeId) {
        self.faulted.insert(node);
        for task in self.tasks.values_mut() {
            task.may_renew |= task.doubted & NodeSet::of(node);
        }
    }

    /// From now on the call may take effect.
    fn give_turn(&mut self, number: u64) {
        let call = self.calls.get_mut(&number).expect("an open call");
        let (node, request) = (call.node, call.request.clone());
        call.has_turn = true;
        if request.is_claim() {
            return request.tasks().iter().for_each(|name| self.begin_claim(node, name));
        }
        let Some(task) = request.task().and_then(|name| self.tasks.get_mut(name)) else { return };
        if let Request::Revoke(_, terms) = request {
            task.revocations += 1;
            task.revocations_asked += 1;
            task.expose();
            task.completed &= !terms.reopen;
            let fellows = self.calls.values_mut().filter(|call| call.request.task() == request.task());
            return fellows.for_each(|call| call.held_at_turn = false);
        }
        call.held_at_turn = task.certain.take_if(|holder| *holder == node).is_some();
        if let Request::Complete(_) = request {
            task.finishers.insert(node);
        }
    }

    fn begin_claim(&mut self, node: NodeId, name: &String) {
        let task = self.tasks.get_mut(name).expect("it has been asked for");
        task.possible.insert(node);
        task.told.remove(&node);
        if task.revocations > 0 {
            task.expose();
        }
        for call in self.calls.values_mut().filter(|call| call.request.tasks().contains(name)) {
            call.holders.insert(node);
            call.contested.extend((call.node != node).then(|| name.clone()));
        }
    }

    /// The call has no answer, and may still take effect.
    fn leave_open(&mut self, call: &Call) {
        for name in call.request.tasks().iter().filter(|_| call.request.is_claim()) {
            self.tasks.get_mut(name).expect("it has been asked for").entitled.insert(call.node);
        }
    }

    /// The node's open calls get no answer, and may still take effect. So may those behind an answer that was lost.
    pub fn crashed(&mut self, node: NodeId) {
        let waiting = self.calls.iter().filter(|(_, call)| call.node == node && !call.has_turn);
        let waiting: Vec<u64> = waiting.map(|(number, _)| *number).collect();
        waiting.into_iter().for_each(|number| self.give_turn(number));
        let cut_off: Vec<u64> =
            self.calls.iter().filter(|(_, call)| call.node == node).map(|(n, _)| *n).collect();
        for number in cut_off {
            let call = self.end(number).expect("an open call");
            self.leave_open(&call);
        }
    }

    fn end(&mut self, number: u64) -> Option<Call> {
        let call = self.calls.remove(&number)?;
        if let (Request::Revoke(name, _), true) = (&call.request, call.has_turn) {
            self.tasks.get_mut(name)?.revocations -= 1;
        }
        Some(call)
    }

    pub fn answered(&mut self, number: u64, outcome: &Outcome) -> Verdict {
        let call = self.end(number).ok_or("an answer to no open call")?;
        if *outcome == Outcome::GivenUp && call.request.can_be_given_up() && !call.has_turn {
            return Ok(());
        } else if *outcome == Outcome::Closed {
            return require(
                call.request.task().is_some_and(|name| self.is_closing(name)),
                "closed by nobody",
            );
        }
        let verdict = require(call.has_turn, "an answer out of turn").and(self.judge(&call, outcome));
        let next = self.queue(call.node, &call.request).next().filter(|_| call.request.task().is_some());
        next.into_iter().for_each(|next| self.give_turn(next));
        verdict.map_err(|complaint| format!("{complaint}: {call:?} got {outcome:?}"))
    }

    fn judge(&mut self, call: &Call, outcome: &Outcome) -> Verdict {
        let node = call.node;
        match (&call.request, outcome) {
            (Request::Retire(dead), Outcome::Done) => {
                self.retired.insert(*dead);
                Ok(())
            }
            (Request::Change(Change { close: Some(prefix), .. }), Outcome::Done) => {
                self.closed.insert(prefix.clone());
                Ok(())
            }
            (Request::Change(Change { close: Some(prefix), .. }), Outcome::StillHeld { task, .. }) => {
                require(
                    task.starts_with(prefix) && !call.closed_at_start.contains(prefix),
                    "a closed task is held",
                )
            }
            (Request::Change(_), Outcome::Done | Outcome::Impossible(_)) => Ok(()),
            (Request::Change(Change { revise: Some(_), .. }), Outcome::Unknown) => Ok(()),
            // Like a call that a crash cuts off, it may still take effect.
            (_, Outcome::Unknown) if (self.relays | self.leaving).contains(node) => {
                self.leave_open(call);
                Ok(())
            }
            (request, Outcome::GivenUp) if request.can_be_given_up() => Ok(()),
            (_, Outcome::Impossible(_)) if self.relays.contains(node) => Ok(()),
            // A node that is being retired may lose its tasks at any moment.
            (_, outcome) if self.leaving.contains(node) => {
                let is_grant = matches!(outcome, Outcome::Granted { .. } | Outcome::Picked { .. });
                require(!is_grant || !call.retired_at_start.contains(node), "a grant to a retired node")
            }
            (Request::Mine, Outcome::Mine(held)) => {
                for (name, task) in self.tasks.iter_mut() {
                    match held.iter().find(|(held, _)| held == name) {
                        Some(_) if !(task.entitled | self.faulted).contains(node) => {
                            return Err("left held".into());
                        }
                        Some(&(_, fence)) => task.grant(call, name, fence, self.leaving)?,
                        None => task.deny(node)?,
                    }
                }
                Ok(())
            }
            (Request::ClaimAny(names, _), Outcome::NoneFree) => self.judge_choice(call, names, None),
            (Request::ClaimAny(names, _), Outcome::Picked { task, fence }) if names.contains(task) => {
                self.tasks.get_mut(task).expect("it has been asked for").grant(
                    call,
                    task,
                    *fence,
                    self.leaving,
                )?;
                self.judge_choice(call, names, Some(task))
            }
            (request, _) => {
                let task = request
                    .task()
                    .and_then(|name| self.tasks.get_mut(name))
                    .ok_or("a wrong kind of answer")?;
                task.judge(call, outcome, self.leaving)
            }
        }
    }

    /// A node runs under a roster that has closed these names.
    pub fn entered(&self, closed: &Closed) -> Verdict {
        let is_held = |task: &Task| task.certain.is_some_and(|holder| !self.leaving.contains(holder));
        require(
            !self.tasks.iter().any(|(name, task)| closed.covers(name) && is_held(task)),
            "a held task was closed",
        )
    }

    fn is_closing(&self, name: &str) -> bool {
        self.closing.iter().any(|prefix| name.starts_with(prefix))
    }

    /// What a choice says about the tasks that it has not picked.
    fn judge_choice(&mut self, call: &Call, names: &[String], picked: Option<&String>) -> Verdict {
        let is_new = picked.is_none_or(|name| !call.inherited.contains(name));
        let mut is_before = true;
        for name in names {
            is_before &= Some(name) != picked;
            if self.is_closing(name) {
                continue;
            }
            require(!(is_new && is_before) || call.contested.contains(name), "a free task was passed over")?;
            if Some(name) != picked && (is_new || is_before || !call.inherited.contains(name)) {
                self.tasks.get_mut(name).expect("it has been asked for").deny(call.node)?;
            }
        }
        Ok(())
    }
}

impl Task {
    fn judge(&mut self, call: &Call, outcome: &Outcome, leaving: NodeSet) -> Verdict {
        match (&call.request, outcome) {
            (Request::Claim(name) | Request::ClaimWithin(name, _), &Outcome::Granted { fence }) => {
                return self.grant(call, name, fence, leaving);
            }
            (Request::Release(_) | Request::Complete(_) | Request::Revoke(..), Outcome::Unknown) => {
                return require(self.revocations_asked >= crate::MOST_REVOCATIONS, "a needless doubt");
            }
            (Request::Revoke(name, terms), outcome) => {
                return self.judge_revocation(call, name, *terms, outcome);
            }
            (Request::Claim(_) | Request::ClaimWithin(..), &Outcome::Refused { holder }) => {
                require(holder != call.node && call.holders.contains(holder), "a refusal names no holder")?;
                require(!call.retired_at_start.contains(holder), "a refusal names a retired node")?;
            }
            (
                Request::Claim(_) | Request::ClaimWithin(..) | Request::Complete(_),
                &Outcome::AlreadyCompleted { by },
            ) => {
                require(self.finishers.contains(by) && !call.held_at_turn, "a completion that never was")?;
                self.completed |= !self.reopened.contains(by);
            }
            (Request::Complete(_), Outcome::Done) => self.completed |= !self.reopened.contains(call.node),
            (Request::Release(_), Outcome::Done) => {
                let fence = self.told.get(&call.node);
                require(fence.is_none_or(|fence| self.ended.insert(*fence)), "a grant has ended twice")?;
            }
            (Request::Release(_) | Request::Complete(_), Outcome::NotHolder) => {
                require(!call.held_at_turn, "a holder was told that it is none")?;
            }
            _ => return Err("a wrong kind of answer".into()),
        }
        self.deny(call.node)
    }

    fn judge_revocation(&mut self, call: &Call, name: &str, terms: Revocation, outcome: &Outcome) -> Verdict {
        match *outcome {
            Outcome::Revoked { from, fence } => {
                require(
                    (call.holders | self.finishers).contains(from),
                    "taken from a node that had nothing",
                )?;
                require(terms.fence.is_none_or(|named| fence == named), "another grant was taken away")?;
                require(self.ended.insert(fence), "a grant has ended twice")?;
                self.revoked = self.revoked.max(fence);
            }
            // What was granted before the call has ended.
            Outcome::Done => self.revoked = self.revoked.max(call.fences_at_start[name].0),
            Outcome::Refused { holder } => {
                require(terms.fence.is_some() && call.holders.contains(holder), "a holder kept its task")?;
            }
            Outcome::AlreadyCompleted { by } => {
                require(self.finishers.contains(by), "a completion that never was")?;
                require(!terms.reopen || terms.fence.is_some(), "a task stayed completed")?;
            }
            _ => return Err("a wrong kind of answer".into()),
        }
        Ok(())
    }

    fn fences(&self) -> (u64, u64) {
        (self.grants.keys().last().map_or(0, |newest| *newest), self.revoked)
    }

    fn expose(&mut self) {
        self.certain = None;
        self.exposed |= self.possible;
        self.reopened |= self.possible | self.finishers;
    }

    fn grant(&mut self, call: &Call, name: &str, fence: u64, leaving: NodeSet) -> Verdict {
        let (node, newest) = (call.node, self.grants.keys().last().copied());
        let is_exposed = self.exposed.contains(node);
        // The answer to a node whose task has been taken away may come after that to its successor.
        let is_late = is_exposed && Some(fence) < newest;
        let is_free = self.certain.is_none_or(|holder| holder == node || leaving.contains(holder));
        let is_new = !self.grants.contains_key(&fence);
        let is_shared = *self.grants.entry(fence).or_insert(node) != node;
        require((is_free || is_late) && !is_shared, "double grant")?;
        require(
            !call.closed_at_start.iter().any(|prefix| name.starts_with(prefix)),
            "double grant of a closed name",
        )?;
        require(self.possible.contains(node), "a grant that nobody waited for")?;
        require(!self.completed || is_late, "a grant of a completed task")?;
        let (granted, revoked) = call.fences_at_start.get(name).copied().unwrap_or_default();
        require(fence >= granted && fence > revoked, "a grant that had ended")?;
        let is_next = Some(fence) > newest && (self.certain != Some(node) || self.may_renew.contains(node));
        require(is_new || !self.must_renew.contains(node), "a copy may have that number")?;
        self.must_renew.remove(node);
        self.may_renew.remove(node);
        require(Some(fence) == newest || is_next || is_late, "a wrong fencing number")?;
        self.told.insert(node, fence);
        self.entitled.insert(node);
        if !is_exposed {
            self.certain = Some(node);
            self.reopened.remove(node);
        }
        Ok(())
    }

    fn deny(&mut self, node: NodeId) -> Verdict {
        self.possible.remove(node);
        self.entitled.remove(node);
        self.exposed.remove(node);
        require(self.certain != Some(node), "a holder lost its task")
    }
}
