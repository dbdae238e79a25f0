//! Removes outdated entries from a map that may be too large to look through in one step.

use std::collections::BTreeMap;
use std::ops::Bound;

use rille_log::work;

/// The entries that a sweep looks at beyond its share of the new ones. They take about a millisecond at most.
pub const SWEEP_ENTRIES: usize = 4096;

/// Goes round a map, twice as fast as that grows. A small map is swept whole each time.
pub struct Sweeper<K> {
    next: Bound<K>,
    /// The map's length after the last sweep. What it has before the first, as after a start, counts as no growth.
    length: usize,
}

impl<K> Default for Sweeper<K> {
    fn default() -> Self {
        Self { next: Bound::Unbounded, length: usize::MAX }
    }
}

impl<K: Ord + Clone> Sweeper<K> {
    /// Has the next sweep take no share of the new entries.
    pub fn ignore_growth(&mut self) {
        self.length = usize::MAX;
    }

    /// Removes those of the next entries that are not to be kept.
    pub fn retain<V>(&mut self, map: &mut BTreeMap<K, V>, mut keep: impl FnMut(&K, &V) -> bool) {
        let entries = SWEEP_ENTRIES + 2 * map.len().saturating_sub(self.length);
        let mut ahead = work::counted(map.range((self.next.as_ref(), Bound::Unbounded)));
        let end = ahead.nth(entries).map(|(key, _)| key.clone());
        drop(ahead);
        let start = std::mem::replace(&mut self.next, end.clone().map_or(Bound::Unbounded, Bound::Included));
        let range = (start, end.map_or(Bound::Unbounded, Bound::Excluded));
        map.extract_if(range, |key, value| !keep(key, value)).for_each(drop);
        self.length = map.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_map_is_swept_in_bounded_steps_that_miss_nothing() {
        let mut map: BTreeMap<_, _> = (0..10 * SWEEP_ENTRIES).map(|key| (key, ())).collect();
        let mut sweep = Sweeper::default();
        for _ in 0..10 {
            let ((), units) = work::measure(|| sweep.retain(&mut map, |key, ()| key % 2 == 0));
            assert!(units <= SWEEP_ENTRIES as u64 + 1);
        }
        assert!(map.into_keys().eq((0..10 * SWEEP_ENTRIES).step_by(2)));
    }
}
