//! Who keeps a run, and who only carries it.
//!
//! An `all` type with recipients is kept by those and by each run's origin. Any other node is a *carrier*: it holds bytes
//! only until every keeper has acknowledged them, and shows none to its applications.
//!
//! Invariants:
//! - A carrier counts what it has let go as done, so that it asks for none of it. That is never saved, and ends when a
//!   keeper turns out to lack the bytes again.
//! - So a carrier's acknowledgement proves nothing, and no wait or pruning rests on one.

use rille_log::RunNo;
use rille_types::{NodeSet, Policy};

use super::Store;

impl Store {
    /// The unretired nodes that are owed a run, with its origin.
    pub fn owed_to(&self, no: RunNo) -> NodeSet {
        let name = self[no].name;
        let recipients = self.schema[name.kind].to.unwrap_or(self.schema.team.everyone());
        (recipients | NodeSet::of(name.origin)) - self.retired
    }

    /// Whether some nodes may be only carriers of a run. Every node keeps `latest` values, which take bounded room.
    pub fn has_carriers(&self, no: RunNo) -> bool {
        let (kind, schema) = (self[no].name.kind, &self.schema);
        schema[kind].to.is_some() && schema[kind].policy == Policy::All && schema.is_bulk(kind)
    }

    /// The teammates whose acknowledgements of a run count.
    pub fn keepers(&self, no: RunNo) -> NodeSet {
        if self.has_carriers(no) { self.teammates() & self.owed_to(no) } else { self.teammates() }
    }

    /// Whether this node is only a carrier of a run.
    pub fn is_carried(&self, no: RunNo) -> bool {
        let name = self[no].name;
        self.has_carriers(no)
            && name.origin != self.me
            && self.schema[name.kind].to.is_some_and(|to| !to.contains(self.me))
    }

    /// Lets go of what the keepers of a carried run have, and needs again what they have lost.
    pub fn follow_keepers(&mut self, no: RunNo) {
        let delivered = self.acked_by_all(no).min(self[no].end);
        let before = std::mem::replace(&mut self[no].delivered, delivered);
        if delivered > before {
            self.log.discard(no, 0..delivered);
            self[no].done.insert(0..delivered);
            self[no].settled.insert(0..delivered);
            self.update_rooted(no);
        } else if delivered < before {
            self.recount(no);
        }
    }
}
