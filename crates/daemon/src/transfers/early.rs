//! Keeps chunks and markers that have come before their manifests.
//!
//! A voter or member could ask for them again. An observer or a new disk cannot, since the origin does not wait for it.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use rille_client::Record;

use super::notes::FileId;

/// Notes go first on the air, so a manifest is late only by its repairs, or by a new disk's catching up.
const PATIENCE: Duration = Duration::from_secs(60);
const MOST_BYTES: usize = 8 << 20;
/// About what a record takes beside its payload.
const RECORD_BYTES: usize = 256;

#[derive(Default)]
pub struct Early {
    records: BTreeMap<FileId, Vec<Record>>,
    /// When each file's first came, oldest first.
    arrivals: VecDeque<(Instant, FileId)>,
    bytes: usize,
}

impl Early {
    /// Drops it if there is no room.
    pub fn keep(&mut self, id: FileId, record: Record) {
        if self.bytes + size(&record) <= MOST_BYTES {
            self.bytes += size(&record);
            self.arrivals.extend((!self.records.contains_key(&id)).then(|| (Instant::now(), id)));
            // Its payload may share a larger buffer.
            self.records
                .entry(id)
                .or_default()
                .push(Record { payload: record.payload.to_vec().into(), ..record });
        }
    }

    /// In their order.
    pub fn take(&mut self, id: FileId) -> Vec<Record> {
        let records = self.records.remove(&id).unwrap_or_default();
        self.bytes -= records.iter().map(size).sum::<usize>();
        records
    }

    /// The manifest of a forgotten file never comes.
    pub fn drop_old(&mut self) {
        while let Some((_, id)) = self.arrivals.pop_front_if(|(at, _)| at.elapsed() > PATIENCE) {
            self.take(id);
        }
    }
}

fn size(record: &Record) -> usize {
    record.payload.len() + RECORD_BYTES
}
