//! Hands the living records that a node cannot read from its disk to the next boot of the same process.
//!
//! Every node reopens its log when the team grows or has a new revision, so nobody would have those of an absent origin or a lost disk any more.

use std::sync::Arc;

use rille_store::Store;
use rille_types::{Policy, Time, TypeDef};
use rille_wire::schema::Schema;

use super::feed::Feed;
use super::receive::Word;
use super::suspends::Suspends;
use super::{Post, Urgent, assemble};

/// The time-sensitive records that a boot has had only in its memory.
pub struct UrgentLegacy {
    schema: Arc<Schema>,
    suspends: Suspends,
    feeds: Vec<Feed>,
    streams: Vec<Post>,
}

impl Urgent {
    /// The node must not be used afterwards.
    pub fn leave_legacy(&mut self) -> UrgentLegacy {
        let posts = std::mem::take(&mut self.board).into_posts();
        UrgentLegacy {
            schema: self.schema.clone(),
            suspends: self.suspends.clone(),
            feeds: std::mem::take(&mut self.feeds),
            streams: posts.filter(|post| self.schema[post.record.id.kind].policy == Policy::All).collect(),
        }
    }

    /// Must come before the first frame.
    pub fn take_legacy(&mut self, now: Time, store: &mut Store, legacy: UrgentLegacy) {
        if !self.suspends.match_those(&legacy.suspends) {
            return;
        }
        // A revision may have given the types other numbers.
        let terms = |def: &TypeDef| (def.policy, def.limits.map(|limits| limits.expiry));
        let same = |old: &TypeDef| {
            self.schema.team.type_id(&old.name).filter(|kind| terms(&self.schema[*kind]) == terms(old))
        };
        let kinds: Vec<_> = legacy.schema.types.iter().map(same).collect();
        for feed in legacy.feeds.into_iter().filter(|feed| !feed.is_own) {
            let Some(kind) = kinds[feed.kind.index()] else { continue };
            let index = self.open_feed(kind, feed.origin, feed.boot);
            self.feeds[index].take_parts_of(feed);
            let feed = &self.feeds[index];
            let parts = feed.parts.iter().filter(|part| feed.is_latest && part.is_live(now));
            let values: Vec<_> =
                parts.filter_map(|part| Some((part.seq, assemble(feed, part.seq)?))).collect();
            for (first, value) in values {
                self.accept_value(now, store, (index, first), value, Word::Relayed);
            }
        }
        for mut post in legacy.streams {
            let Some(kind) = kinds[post.record.id.kind.index()] else { continue };
            post.record.id.kind = kind;
            self.post(now, post);
        }
    }
}
