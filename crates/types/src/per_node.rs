//! Tables with a value for each node.

use std::ops::{Index, IndexMut};

use crate::NodeId;

/// The places that need no allocation. Some tables are made for each piece of bulk that a frame could carry.
const INLINE_PLACES: usize = 32;

/// A value for each node of a team of any size.
///
/// Every node starts with the same value. Beyond a small team's places, the table takes room only once one of the
/// others has been changed.
#[derive(Clone, Debug, PartialEq)]
pub struct PerNode<T> {
    first: [T; INLINE_PLACES],
    rest: Vec<T>,
    initial: T,
}

impl<T: Clone> PerNode<T> {
    /// A table in which every node has `initial`.
    #[inline]
    pub fn filled(initial: T) -> Self {
        Self { first: std::array::repeat(initial.clone()), rest: Vec::new(), initial }
    }

    /// The values in the order of their nodes, at least up to the last that has been changed.
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.first.iter().chain(&self.rest)
    }

    #[cold]
    fn rest_mut(&mut self, index: usize) -> &mut T {
        if index >= self.rest.len() {
            // Tables are filled in the order of their nodes, and would be moved again and again.
            self.rest.reserve_exact((NodeId::PLACES - INLINE_PLACES).saturating_sub(self.rest.len()));
            self.rest.resize(index + 1, self.initial.clone());
        }
        &mut self.rest[index]
    }
}

impl<T: Clone + Default> Default for PerNode<T> {
    fn default() -> Self {
        Self::filled(T::default())
    }
}

impl<T> Index<NodeId> for PerNode<T> {
    type Output = T;

    #[inline]
    fn index(&self, node: NodeId) -> &T {
        match node.index().checked_sub(INLINE_PLACES) {
            None => &self.first[node.index()],
            Some(index) => self.rest.get(index).unwrap_or(&self.initial),
        }
    }
}

impl<T: Clone> IndexMut<NodeId> for PerNode<T> {
    #[inline]
    fn index_mut(&mut self, node: NodeId) -> &mut T {
        match node.index().checked_sub(INLINE_PLACES) {
            None => &mut self.first[node.index()],
            Some(index) => self.rest_mut(index),
        }
    }
}

/// The values of the first places, in order. Later ones have the default.
impl<T: Clone + Default> FromIterator<T> for PerNode<T> {
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> Self {
        let mut table = Self::default();
        (0..=u8::MAX).map(NodeId).zip(values).for_each(|(node, value)| table[node] = value);
        table
    }
}
