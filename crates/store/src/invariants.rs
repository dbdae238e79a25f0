//! Asserts the invariants of the store's parts.

use super::Store;

impl Store {
    /// Panics if an invariant is broken.
    pub fn check_invariants(&self) {
        self.check_hold();
        self.check_early();
        self.check_roles();
        self.check_room();
        self.check_trees();
        self.runs.check_invariants(&self.log, &self.schema);
    }
}
