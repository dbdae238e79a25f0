//! Asserts the invariants that the store's module lists.

use super::Store;

impl Store {
    /// Panics if an invariant is broken.
    pub fn check_invariants(&self) {
        for &no in self.changed() {
            let run = &self[no];
            let name = run.name;
            assert!(run.top() <= run.end, "{name:?} has bytes beyond its end");
            assert!(run.pruned <= run.prefix(), "{name:?} needs bytes that it has pruned");
            assert!(run.durable() <= run.prefix(), "{name:?} has settled bytes that are not done");
        }
    }
}
