//! What a token's mark stands for. Clients keep each as a boot, a sequence and a version, whatever it means.

use rille_types::{BootId, NodeId, TypeId};
use rille_wire::schema::Schema;

use crate::{Mark, RecordId, Token};

/// The boot of a stamp.
pub(super) const STAMP: BootId = BootId([0; 6]);
/// The bits of a sequence that an offset may use. Those above name an origin that is owed.
pub const OFFSET_BITS: u32 = 46;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MarkMeaning {
    /// The disk on which the token has [read its type](super::stamps), and whether the token may be of another team.
    Stamp { incarnation: u64, is_doubtful: bool },
    /// A place in a run. With `owed`, the start of a deletion after which the values [from that origin on](super::repeats) are due.
    Offset { place: RecordId, owed: Option<NodeId> },
    /// The last record that was passed of a boot of a [time-sensitive stream](super::streams).
    Record(RecordId),
    /// The last version that was passed of a [time-sensitive key](super::keys) or an [early value](super::early), whose hash stands for the boot.
    Key { version: u64 },
    /// The last version of a boot's time-sensitive values, as version 0.4.0 marked them.
    OldBoot { version: u64 },
}

impl MarkMeaning {
    pub fn of(schema: &Schema, &(kind, origin, boot): &(TypeId, NodeId, BootId), mark: &Mark) -> Self {
        let (&Mark { seq, version }, place) = (mark, RecordId { kind, origin, boot, seq: mark.seq });
        match (seq >> OFFSET_BITS).checked_sub(1).and_then(NodeId::at) {
            _ if boot == STAMP => Self::Stamp { incarnation: seq, is_doubtful: version & 1 == 1 },
            _ if schema.is_urgent_latest(kind) && seq == 0 => Self::Key { version },
            _ if schema.is_bulk_latest(kind) && seq == 0 && version > 0 => Self::Key { version },
            _ if schema.is_urgent_latest(kind) => Self::OldBoot { version },
            _ if schema.is_urgent(kind) => Self::Record(place),
            Some(owed) if schema.is_bulk_latest(kind) => {
                let place = RecordId { seq: seq % (1 << OFFSET_BITS), ..place };
                Self::Offset { place, owed: Some(owed) }
            }
            _ => Self::Offset { place, owed: None },
        }
    }

    pub fn is_stamp(self) -> bool {
        matches!(self, Self::Stamp { .. })
    }
}

/// The place that an event gives for an [`Offset`](MarkMeaning::Offset) that owes values.
pub(super) fn owing(start: RecordId, owed: NodeId) -> RecordId {
    RecordId { seq: start.seq | (u64::from(owed.0) + 1) << OFFSET_BITS, ..start }
}

/// A token's marks, each with its key.
pub fn meanings(
    schema: &Schema,
    token: &Token,
) -> impl Iterator<Item = ((TypeId, NodeId, BootId), MarkMeaning)> {
    token.0.iter().map(|(key, mark)| (*key, MarkMeaning::of(schema, key, mark)))
}

/// A token's places in runs, each with the next origin that it owes.
pub fn offsets(schema: &Schema, token: &Token) -> impl Iterator<Item = (RecordId, Option<NodeId>)> {
    meanings(schema, token).filter_map(|(_, meaning)| match meaning {
        MarkMeaning::Offset { place, owed } => Some((place, owed)),
        _ => None,
    })
}

/// The marks of a token whose meanings are wanted.
pub(super) fn select(schema: &Schema, token: &Token, is_wanted: impl Fn(MarkMeaning) -> bool) -> Token {
    let wanted = token.0.iter().filter(|(key, mark)| is_wanted(MarkMeaning::of(schema, key, mark)));
    Token(wanted.map(|(key, mark)| (*key, *mark)).collect())
}
