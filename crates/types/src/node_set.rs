//! Sets of nodes.

use std::fmt;
use std::num::NonZero;
use std::ops::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Sub, SubAssign};

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Some of a team's nodes.
///
/// Serde sees a number with a bit for each place. Postcard writes that as a varint, so stored sets take room by their
/// highest member, and those that were written as 32 bits read the same.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeSet(u128);

impl NodeSet {
    /// Nobody.
    pub const EMPTY: Self = Self(0);
    /// Every place that any team can have.
    pub const ANYBODY: Self = Self(u128::MAX);

    /// The set that has a member for each bit, with place 0 lowest. For formats and tests.
    #[inline]
    pub const fn from_bits(bits: u128) -> Self {
        Self(bits)
    }

    /// The inverse of [`from_bits`](Self::from_bits).
    #[inline]
    pub const fn bits(self) -> u128 {
        self.0
    }

    /// Every node of a team of `size`.
    #[inline]
    pub const fn all(size: usize) -> Self {
        Self(!u128::MAX.unbounded_shl(size as u32))
    }

    /// One node alone.
    #[inline]
    pub fn of(node: NodeId) -> Self {
        Self(1 << node.0)
    }

    /// Whether `node` is a member.
    #[inline]
    pub fn contains(self, node: NodeId) -> bool {
        self.0 >> node.0 & 1 == 1
    }

    /// Whether every member of `other` is a member.
    #[inline]
    pub fn covers(self, other: Self) -> bool {
        (other - self).is_empty()
    }

    /// Adds `node`.
    #[inline]
    pub fn insert(&mut self, node: NodeId) {
        *self |= Self::of(node);
    }

    /// Takes `node` out.
    #[inline]
    pub fn remove(&mut self, node: NodeId) {
        *self -= Self::of(node);
    }

    /// The number of members.
    #[inline]
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether there are no members.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// The members, lowest first.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = NodeId> + Clone {
        // A word at a time, which is quicker where the second is empty.
        let (mut bits, mut high, mut first) = (self.0 as u64, (self.0 >> 64) as u64, 0);
        std::iter::from_fn(move || {
            if bits == 0 {
                (bits, first) = (NonZero::new(std::mem::take(&mut high))?.get(), 64);
            }
            let lowest = NodeId(first + bits.trailing_zeros() as u8);
            bits &= bits - 1;
            Some(lowest)
        })
    }
}

impl FromIterator<NodeId> for NodeSet {
    #[inline]
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        nodes.into_iter().fold(Self::EMPTY, |set, node| set | Self::of(node))
    }
}

impl fmt::Debug for NodeSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(|node| node.0)).finish()
    }
}

macro_rules! set_operator {
    ($op:ident $method:ident, $assign:ident $assign_method:ident, |$a:ident, $b:ident| $bits:expr) => {
        impl $op for NodeSet {
            type Output = Self;
            #[inline]
            fn $method(self, other: Self) -> Self {
                let ($a, $b) = (self.0, other.0);
                Self($bits)
            }
        }
        impl $assign for NodeSet {
            #[inline]
            fn $assign_method(&mut self, other: Self) {
                *self = $op::$method(*self, other);
            }
        }
    };
}
set_operator!(BitOr bitor, BitOrAssign bitor_assign, |a, b| a | b);
set_operator!(BitAnd bitand, BitAndAssign bitand_assign, |a, b| a & b);
set_operator!(Sub sub, SubAssign sub_assign, |a, b| a & !b);
