//! Has each module assert its own invariants.

use super::Node;

impl Node {
    /// How many runs the node has. Restarts add none.
    pub fn run_count(&self) -> usize {
        self.store.runs().count()
    }

    /// Panics if an invariant of one of the node's modules is broken. It is cheap enough to follow every step of a
    /// simulation: a module checks what has changed, or what is small.
    pub fn check_invariants(&self) {
        self.store.check_invariants();
        self.bulk.check_invariants(&self.store);
        self.urgent.check_invariants();
        self.links.check_invariants();
        self.radios.iter().for_each(|radio| radio.scheduler.check_invariants());
        self.subscriptions
            .values()
            .for_each(|subscription| subscription.runs().check_invariants(&self.store));
    }
}
