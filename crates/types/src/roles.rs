//! What each node does for its team.

use serde::{Deserialize, Serialize};

use crate::{NodeId, NodeSet};

/// The most nodes that may vote. Each vote goes to the whole team, and more only move the majority further away.
pub const MAX_VOTERS: usize = 32;

/// A node's duties and rights.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, strum::Display, strum::FromRepr,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
#[repr(u8)]
pub enum Role {
    /// Writes, is owed records, and votes on claims.
    #[default]
    Voter,
    /// The same without a vote.
    Member,
    /// Writes, and gets what has not been pruned. Nothing waits for it, and its disk does not count as a second one.
    Observer,
    /// Only carries records between the others, and has no application.
    Relay,
}

impl Role {
    /// Whether a file need not state it.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl std::str::FromStr for Role {
    type Err = String;

    fn from_str(word: &str) -> Result<Self, String> {
        crate::any_case(serde::de::IntoDeserializer::into_deserializer(word)).map_err(
            |_: serde::de::value::Error| {
                format!("{word:?} is not a role: expected voter, member, observer or relay")
            },
        )
    }
}

/// The role of every place. A place that has been given none is a voter's, so the sets here reach beyond the team.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roles {
    members: NodeSet,
    observers: NodeSet,
    relays: NodeSet,
}

impl Roles {
    /// The role of one node.
    pub fn of(self, node: NodeId) -> Role {
        match () {
            () if self.relays.contains(node) => Role::Relay,
            () if self.observers.contains(node) => Role::Observer,
            () if self.members.contains(node) => Role::Member,
            () => Role::Voter,
        }
    }

    /// Replaces it.
    pub fn set(&mut self, node: NodeId, role: Role) {
        let Self { members, observers, relays } = self;
        for (nodes, theirs) in [(members, Role::Member), (observers, Role::Observer), (relays, Role::Relay)] {
            if role == theirs { nodes.insert(node) } else { nodes.remove(node) }
        }
    }

    /// Those of the first `size` places.
    pub fn first(self, size: usize) -> Self {
        NodeSet::all(size).iter().map(|node| self.of(node)).collect()
    }

    /// Who counts for a majority.
    pub fn voters(self) -> NodeSet {
        self.keepers() - self.members
    }

    /// Who counts for "replicated", and is waited for before anything is pruned or given up.
    pub fn keepers(self) -> NodeSet {
        self.readers() - self.observers
    }

    /// Who has applications, and so may write and is sent records for their sake.
    pub fn readers(self) -> NodeSet {
        NodeSet::ANYBODY - self.relays
    }

    /// Who has applications, and no vote or duty.
    pub fn observers(self) -> NodeSet {
        self.observers
    }

    /// The opposite of [`keepers`](Self::keepers): those that may be gone without anybody having to say so.
    pub fn guests(self) -> NodeSet {
        self.observers | self.relays
    }
}

/// In the order of the places.
impl FromIterator<Role> for Roles {
    fn from_iter<I: IntoIterator<Item = Role>>(roles: I) -> Self {
        let mut all = Self::default();
        NodeSet::ANYBODY.iter().zip(roles).for_each(|(node, role)| all.set(node, role));
        all
    }
}
