//! Judges answers by what applications asked and were told, and by nothing inside the nodes.

use std::collections::BTreeMap;

use rille_types::{NodeId, NodeSet};

use crate::{Outcome, Request};

/// The evidence of a broken promise.
pub type Verdict = Result<(), String>;

#[derive(Clone, Debug, Default, Hash)]
struct Task {
    /// From a grant until a call to release or complete has its turn.
    certain: Option<NodeId>,
    /// From the turn of a call to claim until an answer says that the node does not hold the task.
    possible: NodeSet,
    newest_grant: Option<(u64, NodeId)>,
    finishers: NodeSet,
    completed: bool,
}

#[derive(Clone, Debug, Hash)]
struct Call {
    node: NodeId,
    request: Request,
    /// The nodes that possibly held the task at some moment of the call.
    holders: NodeSet,
    /// Whether its node's earlier calls on the task have been answered.
    has_turn: bool,
    held_at_turn: bool,
    retired_at_start: NodeSet,
}

/// Expects no open call of a node beside its `Mine`, and rising numbers for each node's calls.
#[derive(Clone, Debug, Default, Hash)]
pub struct Oracle {
    tasks: BTreeMap<String, Task>,
    calls: BTreeMap<u64, Call>,
    /// From the call to retire them, their tasks may go to others.
    pub leaving: NodeSet,
    retired: NodeSet,
}

fn task_of(request: &Request) -> Option<&String> {
    match request {
        Request::Claim(task) | Request::Release(task) | Request::Complete(task) => Some(task),
        Request::Mine | Request::Retire(_) => None,
    }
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
        let is_clash = |(caller, open)| caller == node && [open, request].contains(&&Request::Mine);
        !self.open_calls().any(is_clash) && self.queue(node, request).count() < pile
    }

    /// The numbers of the node's open calls on the task of `request`, in order.
    pub fn queue(&self, node: NodeId, request: &Request) -> impl Iterator<Item = u64> {
        let is_fellow = move |call: &Call| call.node == node && task_of(&call.request) == task_of(request);
        self.calls.iter().filter(move |(_, call)| is_fellow(call)).map(|(number, _)| *number)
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
        let task = task_of(&request).map(|name| self.tasks.entry(name.clone()).or_default());
        let (holders, retired_at_start) = (task.map_or(NodeSet::EMPTY, |task| task.possible), self.retired);
        let is_first = self.queue(node, &request).next().is_none();
        let call = Call { node, request, holders, has_turn: false, held_at_turn: false, retired_at_start };
        self.calls.insert(number, call);
        if is_first {
            self.give_turn(number);
        }
    }

    /// From now on the call may take effect.
    fn give_turn(&mut self, number: u64) {
        let call = self.calls.get_mut(&number).expect("an open call");
        let (node, request) = (call.node, call.request.clone());
        call.has_turn = true;
        let Some(task) = task_of(&request).and_then(|name| self.tasks.get_mut(name)) else { return };
        if let Request::Claim(_) = request {
            task.possible.insert(node);
            let claims = self.calls.values_mut().filter(|call| call.request == request);
            return claims.for_each(|call| call.holders.insert(node));
        }
        call.held_at_turn = task.certain.take_if(|holder| *holder == node).is_some();
        if let Request::Complete(_) = request {
            task.finishers.insert(node);
        }
    }

    /// The node's open calls get no answer, and may still take effect. So may those behind an answer that was lost.
    pub fn crashed(&mut self, node: NodeId) {
        let waiting = self.calls.iter().filter(|(_, call)| call.node == node && !call.has_turn);
        let waiting: Vec<u64> = waiting.map(|(number, _)| *number).collect();
        waiting.into_iter().for_each(|number| self.give_turn(number));
        self.calls.retain(|_, call| call.node != node);
    }

    pub fn answered(&mut self, number: u64, outcome: &Outcome) -> Verdict {
        let call = self.calls.remove(&number).ok_or("an answer to no open call")?;
        let verdict = require(call.has_turn, "an answer out of turn").and(self.judge(&call, outcome));
        let next = self.queue(call.node, &call.request).next();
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
            // A node that is being retired may lose its tasks at any moment.
            _ if self.leaving.contains(node) => Ok(()),
            (Request::Mine, Outcome::Mine(held)) => {
                for (name, task) in self.tasks.iter_mut() {
                    match held.iter().find(|(held, _)| held == name) {
                        Some(&(_, fence)) => task.grant(node, fence, self.leaving)?,
                        None => task.deny(node)?,
                    }
                }
                Ok(())
            }
            (request, _) => {
                let task = task_of(request)
                    .and_then(|name| self.tasks.get_mut(name))
                    .ok_or("a wrong kind of answer")?;
                task.judge(call, outcome, self.leaving)
            }
        }
    }
}

impl Task {
    fn judge(&mut self, call: &Call, outcome: &Outcome, leaving: NodeSet) -> Verdict {
        match (&call.request, outcome) {
            (Request::Claim(_), &Outcome::Granted { fence }) => return self.grant(call.node, fence, leaving),
            (Request::Claim(_), &Outcome::Refused { holder }) => {
                require(holder != call.node && call.holders.contains(holder), "a refusal names no holder")?;
                require(!call.retired_at_start.contains(holder), "a refusal names a retired node")?;
            }
            (Request::Claim(_) | Request::Complete(_), &Outcome::AlreadyCompleted { by }) => {
                require(self.finishers.contains(by) && !call.held_at_turn, "a completion that never was")?;
                self.completed = true;
            }
            (Request::Complete(_), Outcome::Done) => self.completed = true,
            (Request::Release(_), Outcome::Done) => {}
            (Request::Release(_) | Request::Complete(_), Outcome::NotHolder) => {
                require(!call.held_at_turn, "a holder was told that it is none")?;
            }
            _ => return Err("a wrong kind of answer".into()),
        }
        self.deny(call.node)
    }

    fn grant(&mut self, node: NodeId, fence: u64, leaving: NodeSet) -> Verdict {
        require(
            self.certain.is_none_or(|holder| holder == node || leaving.contains(holder)),
            "double grant",
        )?;
        require(self.possible.contains(node), "a grant that nobody waited for")?;
        require(!self.completed, "a grant of a completed task")?;
        let same = self.newest_grant == Some((fence, node));
        let higher = self.newest_grant.is_none_or(|(newest, _)| fence > newest);
        require(same || (higher && self.certain != Some(node)), "a wrong fencing number")?;
        (self.certain, self.newest_grant) = (Some(node), Some((fence, node)));
        Ok(())
    }

    fn deny(&mut self, node: NodeId) -> Verdict {
        self.possible.remove(node);
        require(self.certain != Some(node), "a holder lost its task")
    }
}
