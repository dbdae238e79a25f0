//! Remembers relayed brief records for a while after their expiry, since a [probe](super::far) can be slower than they live.
//!
//! Invariant: such a record had arrived alive, and for `all` after all that precede it. It is only ever logged, never given or sent.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_store::Store;
use rille_store::deltas::payload::Payload;
use rille_store::record::{Content, MOST_OVERHEAD_BYTES, numbered_key};
use rille_types::{BootId, NodeId, Policy, Time, TypeId};
use rille_wire::key::key_hash;
use rille_wire::{Probe, Record, ShortKey, Subject};

use crate::feed::Feed;
use crate::sweep::Sweeper;
use crate::{Whole, assemble};

/// That allows a probe a second for each of 15 hops.
const KEPT: Duration = Duration::from_secs(15);

/// A feed, a key's hash, and a value's version or else the record's first part.
type LapsedName = (TypeId, NodeId, BootId, u64, u64);

#[derive(Default)]
pub struct LapsedRecords {
    records: BTreeMap<LapsedName, LapsedRecord>,
    sweeper: Sweeper<LapsedName>,
}

struct LapsedRecord {
    unsaved: Option<Record>,
    until: Time,
}

impl LapsedRecords {
    /// Takes the records that a feed's sweep is about to drop.
    pub fn take_from(&mut self, now: Time, feed: &Feed) {
        if feed.is_lasting || !feed.is_relayed {
            return;
        }
        let heads = feed.parts.iter().filter(|part| part.index == 0 && part.is_live(part.arrived));
        for head in heads.filter(|head| head.expires <= now && (feed.is_latest || head.seq < feed.frontier()))
        {
            let Some(Whole { record, .. }) = assemble(feed, head.seq) else { continue };
            let (key, number) = if feed.is_latest { (&*record.key, record.version) } else { ("", head.seq) };
            let name = (feed.kind, feed.origin, feed.boot, key_hash(key), number);
            self.records
                .insert(name, LapsedRecord { unsaved: (!head.saved).then_some(record), until: now + KEPT });
        }
    }

    pub(super) fn sweep(&mut self, now: Time) {
        self.sweeper.retain(&mut self.records, |_, record| now < record.until);
    }

    /// Logs the record that a probe asks about, and for `all` those before it. Returns false if it is not here, or has no room.
    pub(super) fn log(&mut self, store: &mut Store, probe: &Probe) -> bool {
        let Subject::Living { boot, ref key, number } = probe.subject else { return false };
        let hash = match key {
            ShortKey::Whole(key) => key_hash(key),
            ShortKey::Hash(hash) => *hash,
        };
        let name = |number| (probe.kind, probe.origin, boot, hash, number);
        let is_latest = store.schema[probe.kind].policy == Policy::Latest;
        let mut answers = self.records.range(name(number)..=name(if is_latest { u64::MAX } else { number }));
        let Some((&last, _)) = answers.next_back() else { return false };
        let names = if is_latest { last } else { name(0) }..=last;
        let unsaved = self.records.range(names.clone()).filter_map(|(_, it)| it.unsaved.as_ref());
        let bytes: usize = unsaved.map(|it| it.key.len() + it.payload.len() + MOST_OVERHEAD_BYTES).sum();
        if bytes as u64 > store.disk_room().saturating_sub(store.room_kept_from_urgent()) {
            return false;
        }
        for Record { id, key, version, payload, .. } in
            self.records.range_mut(names).filter_map(|(_, it)| it.unsaved.take())
        {
            let (run, key) =
                (store.guest_run(id.into()), if is_latest { key } else { numbered_key(&key, id.seq) });
            store.append(run, &Content { key, version, payload: Payload::plain(payload) });
        }
        true
    }
}
