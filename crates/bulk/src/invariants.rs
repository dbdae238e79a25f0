//! Asserts the invariants that the module lists.

use rille_store::Store;

use super::Bulk;

/// The most active runs of a type that are checked after each step.
const MOST_CHECKED: usize = 16;

impl Bulk {
    /// Panics if an invariant is broken.
    pub fn check_invariants(&self, store: &Store) {
        assert!(self.views.len() <= store.run_count(), "a view has no run");
        for (kind, active) in self.active.iter().enumerate() {
            for &no in active.iter().take(MOST_CHECKED) {
                let (name, offers) = (store[no].name, &self.views[no as usize].survey.offers.bytes);
                assert_eq!(name.kind.index(), kind, "{name:?} is active under another type");
                assert!(
                    offers.is_sorted_by(|a, b| a.range.end <= b.range.start),
                    "offers of {name:?} overlap"
                );
                for offer in offers {
                    let is_lacked = !offer.want.is_empty() && (offer.want & offer.have).is_empty();
                    assert!(offer.run == no && is_lacked, "{offer:?} is not for nodes that lack it");
                }
            }
        }
        assert!(!self.depots.covers(store.schema.team.everyone()), "every node is a depot");
        self.fairness.check_invariants();
        self.mix_cache.check_invariants();
        self.matching.check_invariants(store);
        self.wants.check_invariants(store);
    }
}
