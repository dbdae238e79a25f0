//! Has each module assert its own invariants.

use super::Node;

impl Node {
    /// Panics if an invariant of one of the node's modules is broken. It is cheap enough to follow every step of a
    /// simulation: a module checks what has changed, or what is small.
    pub fn check_invariants(&self) {
        self.store.check_invariants();
    }
}
