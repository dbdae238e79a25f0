//! Tables with a value for each node.

use std::ops::{Index, IndexMut};

use smallvec::SmallVec;

use crate::NodeId;

/// The places that need no allocation. Some tables are made for each piece of bulk that a frame could carry.
const INLINE_PLACES: usize = 16;

/// A value for each node of a team of any size.
///
/// Every node starts with the same value. The table takes room only up to the highest place that has been changed.
#[derive(Clone, Debug, Default)]
pub struct PerNode<T> {
    values: SmallVec<[T; INLINE_PLACES]>,
    initial: T,
}

impl<T> PerNode<T> {
    /// A table in which every node has `initial`.
    pub fn filled(initial: T) -> Self {
        Self { values: SmallVec::new(), initial }
    }

    /// The values in the order of their nodes, at least up to the last that has been changed.
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.values.iter()
    }
}

impl<T> Index<NodeId> for PerNode<T> {
    type Output = T;

    #[inline]
    fn index(&self, node: NodeId) -> &T {
        self.values.get(node.index()).unwrap_or(&self.initial)
    }
}

impl<T: Clone> IndexMut<NodeId> for PerNode<T> {
    #[inline]
    fn index_mut(&mut self, node: NodeId) -> &mut T {
        if self.values.len() <= node.index() {
            self.values.resize(node.index() + 1, self.initial.clone());
        }
        &mut self.values[node.index()]
    }
}

/// The values of the first places, in order. Later ones have the default.
impl<T: Default> FromIterator<T> for PerNode<T> {
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> Self {
        Self { values: values.into_iter().collect(), initial: T::default() }
    }
}
