//! Carries a large claim message, as a snapshot of many tasks is, in records that can be pruned one by one.

use std::collections::BTreeMap;

use bytes::Bytes;
use rille_store::deltas::payload::Payload;
use rille_store::record::Content;
use rille_types::{BootId, NodeId};

use crate::Event;

const PIECE_BYTES: usize = 8 << 10;

/// The keys of the records. A message that fits in one has no key.
const WHOLE: &str = "";
const FIRST: &str = "first";
const MIDDLE: &str = "middle";
const LAST: &str = "last";

/// The records of a message, in order.
pub fn cut(message: Bytes) -> impl Iterator<Item = Content> {
    let count = message.len().div_ceil(PIECE_BYTES);
    (0..count).map(move |index| {
        let key = match (index == 0, index + 1 == count) {
            (true, true) => WHOLE,
            (true, false) => FIRST,
            (false, false) => MIDDLE,
            (false, true) => LAST,
        };
        let piece = message.slice(index * PIECE_BYTES..message.len().min((index + 1) * PIECE_BYTES));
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
    /// A gap, or the end of a message that one has broken.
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
            // One request for a snapshot is enough.
            (MIDDLE, None) => return Mail::Unfinished,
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

#[cfg(test)]
mod tests {
    use rille_types::TypeId;

    use super::*;
    use crate::{Record, RecordId};

    /// What a node makes of events, each a sender's boot with a key and a byte, or a gap. `None` is a missed message.
    fn read(events: &[(u64, Option<(&str, u8)>)]) -> Vec<Option<Vec<u8>>> {
        let mut pieces = Pieces::default();
        let mail = events.iter().filter_map(|&(boot, piece)| {
            let id = RecordId { kind: TypeId(0), origin: NodeId(0), boot: BootId::from_u64(boot), seq: 1 };
            let record = piece.map(|(key, byte)| Record {
                id,
                key: key.into(),
                version: 0,
                payload: vec![byte].into(),
                expires: None,
            });
            match pieces.join(&Event::new(id, Vec::new(), record)) {
                Mail::Message(message) => Some(Some(message.into())),
                Mail::Missed => Some(None),
                Mail::Unfinished => None,
            }
        });
        mail.collect()
    }

    #[test]
    fn a_message_is_cut_only_beyond_the_size_of_a_piece() {
        let keys = |size| cut(vec![0; size].into()).map(|piece| piece.key).collect::<Vec<_>>();
        assert_eq!(keys(PIECE_BYTES), [WHOLE]);
        assert_eq!(keys(PIECE_BYTES + 1), [FIRST, LAST]);
        assert_eq!(keys(2 * PIECE_BYTES + 1), [FIRST, MIDDLE, LAST]);
    }

    #[test]
    fn the_pieces_of_two_boots_stay_apart() {
        let events = [(1, FIRST, 1), (2, FIRST, 4), (1, MIDDLE, 2), (2, LAST, 5), (1, LAST, 3)];
        let events = events.map(|(boot, key, byte)| (boot, Some((key, byte))));
        assert_eq!(read(&events), [Some(vec![4, 5]), Some(vec![1, 2, 3])]);
    }

    #[test]
    fn no_message_is_joined_across_a_gap() {
        let events = [Some((FIRST, 1)), None, Some((MIDDLE, 2)), Some((LAST, 3)), Some((WHOLE, 4))];
        assert_eq!(read(&events.map(|piece| (1, piece))), [None, None, Some(vec![4])]);
    }
}
