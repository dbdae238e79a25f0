//! Payloads that take so long to decode that a driver may do it on another thread.

use std::collections::BTreeMap;

use bytes::Bytes;
use rille_store::deltas::payload::Payload;
use rille_store::record::Content;
use rille_types::MAX_RECORD_BYTES;

use crate::{Conflict, Event, Record, RecordId, Values};

/// A deflated payload up to this size is inflated at once, which takes about a millisecond. A grid is only looked up in the cache.
const INLINE_BYTES: usize = 256 << 10;

/// The payloads that a read has left out. Its records are not fit to hand over until they are filled in.
#[derive(Debug, Default)]
pub struct Deferred {
    payloads: BTreeMap<RecordId, Payload>,
    bytes: usize,
}

impl Deferred {
    /// Whether the read's records are complete as they are.
    pub fn is_empty(&self) -> bool {
        self.payloads.is_empty()
    }

    /// The most that the payloads take once they are filled in.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The record, with an empty payload if its decoding is deferred.
    pub(crate) fn record(&mut self, id: RecordId, Content { key, version, payload }: Content) -> Record {
        let opened = payload.open_quickly(INLINE_BYTES).unwrap_or_else(|| {
            self.bytes += payload.written_len().unwrap_or(MAX_RECORD_BYTES);
            self.payloads.insert(id, payload);
            Bytes::new()
        });
        Record { id, key, version, payload: opened, expires: None }
    }

    /// `None` only if an origin has checksummed bytes that do not decode.
    fn fill(&self, record: Record) -> Option<Record> {
        match self.payloads.get(&record.id) {
            Some(payload) => Some(Record { payload: payload.clone().open()?, ..record }),
            None => Some(record),
        }
    }

    /// Completes an event of [`Node::next_event_deferring`](crate::Node::next_event_deferring).
    pub fn fill_event(&self, event: Event) -> Event {
        Event { record: event.record.and_then(|record| self.fill(record)), ..event }
    }

    /// Completes the answer of [`Node::read_deferring`](crate::Node::read_deferring).
    pub fn fill_values(&self, values: Values) -> Values {
        let fill = |conflict| match conflict {
            Conflict::Record(record) => self.fill(record).map(Conflict::Record),
            deletion => Some(deletion),
        };
        Values {
            conflicts: values.conflicts.into_iter().filter_map(fill).collect(),
            records: values.records.into_iter().filter_map(|record| self.fill(record)).collect(),
            ..values
        }
    }
}
