//! The records of one write, and the part of saving them that needs no node.

use std::collections::BTreeSet;
use std::time::Duration;

use rille_store::Store;
use rille_store::deltas::payload::{Base, Coded, Payload};
use rille_types::{MAX_RECORD_BYTES, Team};

use crate::Write;

/// The most that is read of one batch's bases, on the node's thread: a few milliseconds' worth.
const MOST_BASES: usize = 256;
const MOST_BASE_BYTES: usize = 4 << 20;

/// The records of one write. Compressing them takes long, so a driver may do that on another thread.
#[derive(Debug)]
pub struct Batch {
    records: Vec<Write>,
    /// The records to compress, by their place in `records`.
    prospects: Vec<(usize, Option<Base>)>,
    /// Those that have been.
    packed: Vec<(usize, (Payload, Coded))>,
    /// How long ago the application made the call. Its time-sensitive records are that old already.
    pub age: Duration,
}

impl Batch {
    /// Takes only a glance at each payload.
    pub fn new(team: &Team, records: Vec<Write>) -> Self {
        let prospect = |(index, record): (usize, &Write)| {
            team.types.get(record.kind.index()).filter(|def| def.compress && def.limits.is_none())?;
            let payload = &record.payload;
            (payload.len() <= MAX_RECORD_BYTES && rille_codec::looks_compressible(payload))
                .then_some((index, None))
        };
        let prospects = records.iter().enumerate().filter_map(prospect).collect();
        Self { records, prospects, packed: Vec::new(), age: Duration::ZERO }
    }

    /// The records as the application gave them.
    pub fn records(&self) -> &[Write] {
        &self.records
    }

    /// The sizes of the payloads that [`compress`](Self::compress) has yet to work on.
    pub fn to_compress(&self) -> impl Iterator<Item = usize> {
        self.prospects.iter().map(|(index, _)| self.records[*index].payload.len())
    }

    /// Only a key's first record in the batch gets a base, since the others follow one that has no place yet.
    pub(crate) fn find_bases(&mut self, store: &mut Store) {
        let (mut keys, mut count, mut bytes) = (BTreeSet::new(), 0, 0);
        for (index, base) in &mut self.prospects {
            let Write { kind, key, payload, .. } = &self.records[*index];
            if count < MOST_BASES && bytes < MOST_BASE_BYTES && keys.insert((kind, key)) {
                *base = store.base_for(*kind, key, payload.len(), bytes as u64);
                count += usize::from(base.is_some());
                bytes += base.as_ref().map_or(0, Base::stored_len);
            }
        }
    }

    /// Does now what [`Node::write_batch`](crate::Node::write_batch) would otherwise do.
    pub fn compress(&mut self) {
        for (index, base) in self.prospects.drain(..) {
            self.packed
                .extend(Payload::code(&self.records[index].payload, base).map(|packed| (index, packed)));
        }
    }

    /// Each record, and its payload as it is to be stored, if that may differ.
    pub(crate) fn into_stored(mut self) -> impl Iterator<Item = (Write, Option<(Payload, Coded)>)> {
        self.compress();
        let mut packed = self.packed.into_iter().peekable();
        self.records.into_iter().enumerate().map(move |(index, record)| {
            (record, packed.next_if(|(place, _)| *place == index).map(|(_, payload)| payload))
        })
    }
}
