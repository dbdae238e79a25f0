//! Judges answers by what applications asked and were told, and by nothing inside the nodes.

use std::collections::BTreeMap;

use rille_types::{NodeId, NodeSet};

use crate::{Outcome, Request};

/// The evidence of a broken promise.
pub type Verdict = Result<(), String>;

#[derive(Clone, Debug, Default, Hash)]
struct Task {
    /// From a grant until the call to release or complete.
    certain: Option<NodeId>,
    /// From a call to claim until an answer says that the node does not hold the task.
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
    held_at_start: bool,
    retired_at_start: NodeSet,
}

/// Expects at most one open call for each node and task, and none beside a `Mine`.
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

    pub fn may_ask(&self, node: NodeId, request: &Request) -> bool {
        let clashes =
            |open: &Request| [open, request].contains(&&Request::Mine) || task_of(open) == task_of(request);
        !self.open_calls().any(|(caller, open)| caller == node && clashes(open))
    }

    pub fn held_by(&self, node: NodeId) -> Vec<String> {
        self.tasks
            .iter()
            .filter(|(_, task)| task.certain == Some(node))
            .map(|(name, _)| name.clone())
            .collect()
    }

    pub fn asked(&mut self, number: u64, node: NodeId, request: Request) {
        let (mut holders, mut held_at_start) = (NodeSet::EMPTY, false);
        if let Request::Retire(dead) = request {
            self.leaving.insert(dead);
        }
        if let Some(name) = task_of(&request) {
            let task = self.tasks.entry(name.clone()).or_default();
            if let Request::Claim(_) = request {
                task.possible.insert(node);
                self.calls
                    .values_mut()
                    .filter(|call| call.request == request)
                    .for_each(|call| call.holders.insert(node));
            } else {
                held_at_start = task.certain.take_if(|holder| *holder == node).is_some();
            }
            if let Request::Complete(_) = request {
                task.finishers.insert(node);
            }
            holders = task.possible;
        }
        self.calls
            .insert(number, Call { node, request, holders, held_at_start, retired_at_start: self.retired });
    }

    /// The node's open calls get no answer, and may still take effect.
    pub fn crashed(&mut self, node: NodeId) {
        self.calls.retain(|_, call| call.node != node);
    }

    pub fn answered(&mut self, number: u64, outcome: &Outcome) -> Verdict {
        let call = self.calls.remove(&number).ok_or("an answer to no open call")?;
        self.judge(&call, outcome).map_err(|complaint| format!("{complaint}: {call:?} got {outcome:?}"))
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
                require(self.finishers.contains(by) && !call.held_at_start, "a completion that never was")?;
                self.completed = true;
            }
            (Request::Complete(_), Outcome::Done) => self.completed = true,
            (Request::Release(_), Outcome::Done) => {}
            (Request::Release(_) | Request::Complete(_), Outcome::NotHolder) => {
                require(!call.held_at_start, "a holder was told that it is none")?;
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
