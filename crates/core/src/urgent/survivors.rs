//! Delivers the records that have outlived their origin's restart.
//!
//! The new boot sends them at the start of its own feeds, under their old identities. So they come before its own records,
//! and a node that has had one knows it again.

use rille_types::{DEADLINE, Policy, Time};

use super::thinning::Outgoing;
use super::{Coder, Post, Urgent};
use crate::store::Store;
use crate::{Record, RecordId};

impl Urgent {
    /// Notes that a teammate's feed has a survivor, which ends before part `end`.
    pub(super) fn note_survivor(&mut self, feed: usize, id: RecordId, end: u64) {
        self.feeds[feed].survivors_end = self.feeds[feed].survivors_end.max(end);
        self.feeds[feed].follows.insert(id.boot);
        if let Ok(past) = self.find_feed(id.kind, id.origin, id.boot) {
            self.feeds[past].has_survived = true;
        }
    }

    /// Publishes the living records of this node's earlier boots, as far as their ages are known.
    pub fn publish_survivors(&mut self, now: Time, store: &mut Store) {
        let schema = self.schema.clone();
        for kind in schema.ids().filter(|kind| schema.is_urgent(*kind)) {
            for (record, born) in store.survivors(now, kind) {
                let record = Record { expires: Some(self.expires(kind, born.0 as i64)), ..record };
                if record.expires <= Some(now) {
                    continue;
                }
                let earlier = self.boots.before(now, record.id);
                if schema[kind].policy == Policy::None {
                    store.versions.raise_local(record.version);
                } else {
                    let coder = Coder::of_survivor(&schema[kind], &record, earlier.as_ref(), now - born);
                    // They are a backlog, which is sent as far as it is asked for and there is air.
                    self.add_to_feed(
                        now - DEADLINE,
                        Outgoing { record: record.clone(), coder, born, since: born },
                    );
                }
                self.post(now, Post::new(record, earlier));
            }
        }
    }
}
