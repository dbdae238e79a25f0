//! What the team agrees on about one task.

use rille_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::register::Ballot;
use crate::roster::Roster;

/// How many revocations a task remembers. A call that more of them overtake cannot tell whether it has ended its grant.
pub const MOST_REVOCATIONS: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Owner {
    #[default]
    Nobody,
    Holder(NodeId),
    Finisher(NodeId),
    /// Only in the register of the roster, which is no task.
    Roster(Box<Roster>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Value {
    pub owner: Owner,
    /// It rises with each grant, and with each renewal.
    pub fence: u64,
    /// How far renewals have raised that during the present grant, or the completed one.
    pub raised_by: u64,
    /// The last grants that have been taken away, oldest first.
    pub revocations: Vec<Revoked>,
    /// While it is held: the ballot that first proposed the grant. Up to 0.7.0 that was not noted.
    pub made_by: Option<Ballot>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Revoked {
    pub first_fence: u64,
    pub by: NodeId,
    pub was_completed: bool,
}

/// Who has ended a grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ender {
    /// Its holder, or that one's retirement.
    Holder,
    Revoker(NodeId),
    /// Its holder has completed it, and this node has reopened the task.
    Reopener(NodeId),
    Forgotten,
}

impl Value {
    /// A free task that has never been taken away.
    pub fn free(fence: u64) -> Self {
        Self { fence, ..Self::default() }
    }

    pub fn owned_by(&self, owner: Owner) -> Self {
        let raised_by = if matches!(owner, Owner::Finisher(_)) { self.raised_by } else { 0 };
        Self { owner, fence: self.fence, raised_by, revocations: self.revocations.clone(), made_by: None }
    }

    pub fn granted_by(&self, ballot: Ballot) -> Self {
        let held = self.owned_by(Owner::Holder(ballot.node));
        Self { fence: self.fence.saturating_add(1), made_by: Some(ballot), ..held }
    }

    /// The same grant, with a fencing number above `fence`.
    pub fn renewed_above(&self, fence: u64) -> Self {
        let fence = self.fence.max(fence.saturating_add(1));
        Self { fence, raised_by: fence - self.first_fence(), ..self.clone() }
    }

    /// The fencing number before any renewal.
    pub fn first_fence(&self) -> u64 {
        self.fence.saturating_sub(self.raised_by)
    }

    pub fn revoked_by(&self, node: NodeId) -> Self {
        let kept = &self.revocations[self.revocations.len().saturating_sub(MOST_REVOCATIONS - 1)..];
        let was_completed = matches!(self.owner, Owner::Finisher(_));
        let revoked = Revoked { first_fence: self.first_fence(), by: node, was_completed };
        Self { revocations: [kept, &[revoked]].concat(), ..Self::free(self.fence) }
    }

    /// Who has ended the grant with this first fencing number, which must have ended.
    pub fn ender(&self, fence: u64) -> Ender {
        match self.revocations.iter().find(|it| it.first_fence == fence) {
            Some(it) if it.was_completed => Ender::Reopener(it.by),
            Some(it) => Ender::Revoker(it.by),
            None if self.revocations.len() >= MOST_REVOCATIONS && self.revocations[0].first_fence > fence => {
                Ender::Forgotten
            }
            None => Ender::Holder,
        }
    }

    /// The fencing number with which a node holds the task, if it does.
    pub fn grant_of(&self, node: NodeId) -> Option<u64> {
        (self.owner == Owner::Holder(node)).then_some(self.fence)
    }

    /// The node that holds or has completed the task.
    pub fn node(&self) -> Option<NodeId> {
        match self.owner {
            Owner::Holder(node) | Owner::Finisher(node) => Some(node),
            Owner::Nobody | Owner::Roster(_) => None,
        }
    }

    /// The roster in it, if that is later than the one with this number.
    pub fn roster_after(&self, number: u32) -> Option<&Roster> {
        match &self.owner {
            Owner::Roster(roster) if roster.number > number => Some(roster),
            _ => None,
        }
    }
}
