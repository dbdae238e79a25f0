//! Asserts the invariants that the store's module lists.

use super::Store;
use crate::wire::Ancestry;

impl Store {
    /// Panics if an invariant is broken.
    pub fn check_invariants(&self) {
        self.check_hold();
        for (no, run) in self.runs() {
            let name = run.name;
            assert!(run.top().max(run.last_span().start) <= run.end, "{name:?} goes beyond its end");
            assert!(self.furthest_said(no) <= run.end, "{name:?} is acknowledged or lost beyond its end");
            assert!(
                run.pruned.max(run.durable()) <= run.prefix(),
                "{name:?} needs bytes that are pruned or settled"
            );
            let last_void = self.voids(no).last().map_or(0, |void| void.end);
            let is_shared = self.is_ordered(no) && self.schema.is_bulk(name.kind);
            assert!(!is_shared || last_void <= run.skipped, "{name:?} acknowledges a gap as held");
            let mut acks = self.schema.team.everyone().iter().map(|node| run.ack(node));
            assert!(
                acks.all(|ack| ack.from <= ack.to),
                "an acknowledgement of {name:?} ends before it starts"
            );
            let is_unknown = run.ancestry == Ancestry::Unknown;
            assert!(!is_unknown || self.held(no).is_empty(), "{name:?} has bytes and no ancestry");
            let is_rooted = run.parent.map_or(!is_unknown, |(parent, len)| {
                let parent = &self[parent];
                assert!((parent.name.kind, parent.name.origin) == (name.kind, name.origin));
                assert!(
                    len <= parent.end && parent.children.contains(&no),
                    "{name:?} is not linked to its parent"
                );
                parent.rooted && parent.durable() >= len
            });
            assert_eq!(run.rooted, is_rooted, "whether {name:?} is rooted");
        }
    }
}
