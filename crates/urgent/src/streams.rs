//! Finds the board's records of `all` and `none` streams by their identities.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rille_log::work::counted;
use rille_types::{BootId, NodeId, Time, TypeId};
use rille_wire::{Mark, RecordId, Token};

use super::Post;
use super::lineage::{EarlierBoots, names};

#[derive(Default)]
pub struct StreamIndex {
    /// The number of each record's post.
    numbers: BTreeMap<RecordId, u64>,
    /// The last record that was posted in order, of each boot that has posts here or is a head.
    lasts: BTreeMap<(TypeId, NodeId, BootId), (Mark, Option<EarlierBoots>)>,
    /// The last boot of each stream.
    heads: BTreeMap<(TypeId, NodeId), BootId>,
}

impl StreamIndex {
    pub(super) fn number(&self, id: RecordId) -> Option<u64> {
        self.numbers.get(&id).copied()
    }

    pub(super) fn numbers(&self, ids: RangeInclusive<RecordId>) -> impl Iterator<Item = u64> {
        counted(self.numbers.range(ids)).map(|(_, number)| *number)
    }

    pub(super) fn insert(&mut self, now: Time, number: u64, post: &mut Post) {
        let id @ RecordId { kind, origin, boot, seq } = post.record.id;
        self.numbers.insert(id, number);
        if post.is_early {
            return;
        }
        let (last, earlier) = self.lasts.entry((kind, origin, boot)).or_default();
        if *earlier == post.earlier {
            // Most records share their list, and so its memory.
            post.earlier.clone_from(earlier);
        }
        if seq > last.seq {
            (*last, *earlier) = (Mark { seq, version: post.mark_version() }, post.earlier.clone());
        }
        let head = self.heads.entry((kind, origin)).or_insert(boot);
        if post.lives(now) && !names(self.lasts[&(kind, origin, *head)].1.as_ref(), boot) {
            *head = boot;
        }
    }

    pub(super) fn remove(&mut self, id: RecordId) {
        self.numbers.remove(&id);
    }

    /// Forgets the boots that have no post left. A head stays, so that its next record is known to follow no gap.
    pub(super) fn sweep(&mut self) {
        self.lasts.retain(|&(kind, origin, boot), _| {
            let of = |seq| RecordId { kind, origin, boot, seq };
            self.heads[&(kind, origin)] == boot || self.numbers.range(of(0)..=of(u64::MAX)).next().is_some()
        });
    }

    /// Whether this record, or a later one of its boot, has been posted in order.
    pub fn has_reached(&self, id: RecordId) -> bool {
        self.lasts.get(&(id.kind, id.origin, id.boot)).is_some_and(|(last, _)| last.seq >= id.seq)
    }

    /// The boots of a stream that have had a record posted in order.
    pub fn boots(&self, kind: TypeId, origin: NodeId) -> impl Iterator<Item = BootId> {
        let [first, last] = [[0; 6], [u8::MAX; 6]].map(|boot| (kind, origin, BootId(boot)));
        counted(self.lasts.range(first..=last)).map(|((.., boot), _)| *boot)
    }

    /// The last boot of each stream.
    pub fn heads(&self) -> impl Iterator<Item = (TypeId, NodeId, BootId)> {
        self.heads.iter().map(|(&(kind, origin), boot)| (kind, origin, *boot))
    }

    /// Adds to a token the marks of one that has passed all records of these types, and all that precede them.
    pub fn pass(&self, token: &mut Token, kinds: &[TypeId]) {
        for (&(kind, origin, boot), (last, earlier)) in &self.lasts {
            let named = earlier.iter().flat_map(|earlier| earlier.iter());
            let marks = named.map(|&(boot, seq)| (boot, Mark { seq, version: 0 })).chain([(boot, *last)]);
            for (boot, passed) in marks.filter(|_| kinds.contains(&kind)) {
                let mark = token.0.entry((kind, origin, boot)).or_default();
                *mark = Mark { seq: mark.seq.max(passed.seq), version: mark.version.max(passed.version) };
            }
        }
    }
}
