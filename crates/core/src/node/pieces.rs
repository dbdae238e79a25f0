//! Carries a claim message that is larger than a record, as a snapshot of very many tasks is.

use std::collections::BTreeMap;

use bytes::Bytes;
use rille_types::{BootId, MAX_RECORD_BYTES, NodeId};

use crate::Event;
use crate::store::payload::Payload;
use crate::store::record::Content;

/// The keys of the records. A message that fits in one has no key.
const WHOLE: &str = "";
const FIRST: &str = "first";
const MIDDLE: &str = "middle";
const LAST: &str = "last";

/// The records of a message, in order.
pub fn cut(message: Bytes) -> impl Iterator<Item = Content> {
    let count = message.len().div_ceil(MAX_RECORD_BYTES);
    (0..count).map(move |index| {
        let key = match (index == 0, index + 1 == count) {
            (true, true) => WHOLE,
            (true, false) => FIRST,
            (false, false) => MIDDLE,
            (false, true) => LAST,
        };
        let piece =
            message.slice(index * MAX_RECORD_BYTES..message.len().min((index + 1) * MAX_RECORD_BYTES));
        Content { key: key.into(), version: 0, payload: Payload::plain(piece) }
    })
}

/// For each boot, the start of a message whose end has yet to come.
#[derive(Default)]
pub struct Pieces(BTreeMap<(NodeId, BootId), Vec<u8>>);

/// What an event of the claims' stream amounts to.
pub enum Mail {
    Message(Bytes),
    Unfinished,
    /// A gap, or a piece of a message that one has broken.
    Missed,
}

impl Pieces {
    pub fn join(&mut self, event: &Event) -> Mail {
        let sender = (event.place.origin, event.place.boot);
        let (Some(record), start) = (&event.record, self.0.remove(&sender)) else { return Mail::Missed };
        let mut message = match (&*record.key, start) {
            (WHOLE, _) => return Mail::Message(record.payload.clone()),
            (FIRST, _) => Vec::new(),
            (_, Some(start)) => start,
            (_, None) => return Mail::Missed,
        };
        message.extend_from_slice(&record.payload);
        if record.key == LAST {
            return Mail::Message(message.into());
        }
        self.0.insert(sender, message);
        Mail::Unfinished
    }
}
