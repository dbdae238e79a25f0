//! Names for nodes, boots and types.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The most names that a team file or a roster may have. Only checks of an operator's input use it: tables take room by the team.
pub const MAX_NODES: usize = NodeId::PLACES;

/// A node's place in [`Team::nodes`](crate::Team::nodes).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u8);

impl NodeId {
    /// The places that sets, frames and stored data have room for.
    pub const PLACES: usize = u128::BITS as usize;

    /// The node at `place`, if a team can have such a place.
    pub fn at(place: impl TryInto<u8>) -> Option<Self> {
        place.try_into().ok().map(Self).filter(|node| node.is_valid())
    }

    /// Whether a team can have this place. Check that of any node that was decoded, before it meets a set.
    pub fn is_valid(self) -> bool {
        self.index() < Self::PLACES
    }

    /// For indexing tables that have one entry for each node.
    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// A type's place in [`Team::types`](crate::Team::types). It can change when the team file does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TypeId(pub u8);

impl TypeId {
    /// For indexing tables that have one entry for each type.
    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// One life of a node, from start to crash: 48 random bits, which say nothing about order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BootId(pub [u8; 6]);

impl BootId {
    /// Keeps the low 48 bits.
    pub fn from_u64(bits: u64) -> Self {
        let [a, b, c, d, e, f, ..] = bits.to_le_bytes();
        Self([a, b, c, d, e, f])
    }

    /// The inverse of [`from_u64`](Self::from_u64).
    pub fn to_u64(self) -> u64 {
        let [a, b, c, d, e, f] = self.0;
        u64::from_le_bytes([a, b, c, d, e, f, 0, 0])
    }
}

impl fmt::Display for BootId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:012x}", self.to_u64())
    }
}

impl fmt::Debug for BootId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
