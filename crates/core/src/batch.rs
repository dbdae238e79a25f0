//! The records of one write, and the part of saving them that needs no node.

use std::time::Duration;

use rille_types::{MAX_RECORD_BYTES, Team};

use crate::Write;
use crate::store::payload::Payload;

/// The records of one write. Compressing them takes long, so a driver may do that on another thread.
#[derive(Debug)]
pub struct Batch {
    records: Vec<Write>,
    /// The records to compress, by their place in `records`.
    prospects: Vec<usize>,
    /// Those that have been.
    packed: Vec<(usize, Payload)>,
    /// How long ago the application made the call. Its time-sensitive records are that old already.
    pub age: Duration,
}

impl Batch {
    /// Takes only a glance at each payload.
    pub fn new(team: &Team, records: Vec<Write>) -> Self {
        let prospect = |(index, record): (usize, &Write)| {
            team.types.get(record.kind.index()).filter(|def| def.compress && def.limits.is_none())?;
            let payload = &record.payload;
            (payload.len() <= MAX_RECORD_BYTES && rille_codec::looks_compressible(payload)).then_some(index)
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
        self.prospects.iter().map(|index| self.records[*index].payload.len())
    }

    /// Does now what [`Node::write_batch`](crate::Node::write_batch) would otherwise do.
    pub fn compress(&mut self) {
        for index in self.prospects.drain(..) {
            self.packed.push((index, Payload::smallest(self.records[index].payload.clone())));
        }
    }

    /// Each record, and its payload as it is to be stored, if that may differ.
    pub(crate) fn into_stored(mut self) -> impl Iterator<Item = (Write, Option<Payload>)> {
        self.compress();
        let mut packed = self.packed.into_iter().peekable();
        self.records.into_iter().enumerate().map(move |(index, record)| {
            (record, packed.next_if(|(place, _)| *place == index).map(|(_, payload)| payload))
        })
    }
}
