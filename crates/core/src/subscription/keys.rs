//! The marks by which a token says which living values of time-sensitive `latest` types it has passed.
//!
//! Keys arrive out of the order of their versions, and in another order after a restart, so no one place can say that. Each
//! key has a mark of its own: its boot is a hash of the key, its sequence is 0, and its version is the last that was given.
//! It goes once no value up to that one can be alive.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rille_store::values::digest::key_hash;
use rille_types::{BootId, NodeId, Time, TypeId};
use rille_urgent::{Board, Post};
use rille_wire::schema::Schema;

use super::meaning::{MarkMeaning, meanings, select};
use crate::{Mark, Record, RecordId, Token};

/// The most keys of one type and origin that a token has marks for. The values of others may come again.
pub(super) const MOST_KEYS: usize = 1024;

pub struct KeyMarks {
    /// For each stream, the keys that the token has marks for.
    kept: BTreeMap<(TypeId, NodeId), BTreeMap<BootId, KeyMark>>,
    presented: Token,
    /// For each stream, the highest reading of its origin's clock in a mark that has gone. A living value below that is of a
    /// disk which has lost its past and has yet to pass it, so its key may have had a higher one.
    passed: BTreeMap<(TypeId, NodeId), u64>,
}

struct KeyMark {
    version: u64,
    is_on_clock: bool,
    needed_until: Time,
}

/// What stands for the boot in a key's mark.
pub fn mark_of_key(key: &str) -> BootId {
    BootId::from_u64(key_hash(key) >> 16)
}

fn place(Record { id, key, .. }: &Record) -> RecordId {
    RecordId { boot: mark_of_key(key), seq: 0, ..*id }
}

/// How long a mark is kept. Nodes know a value's age only within bounds, so that is twice its life.
fn lifetime(schema: &Schema, kind: TypeId) -> Duration {
    schema[kind].limits.map_or(Duration::ZERO, |limits| limits.expiry * 2)
}

/// Drops the oldest of these marks from a token that has too many, unless `kept` has them.
pub fn trim(schema: &Schema, token: &mut Token, kept: &Token) {
    let mut streams = BTreeMap::<_, Vec<_>>::new();
    for (key @ (kind, origin, _), meaning) in meanings(schema, token) {
        if let MarkMeaning::Key { version } = meaning {
            streams.entry((kind, origin)).or_default().push((version, key));
        }
    }
    for mut marks in streams.into_values() {
        marks.sort_unstable();
        for (_, key) in marks.iter().rev().skip(MOST_KEYS).filter(|(_, key)| !kept.0.contains_key(key)) {
            token.0.remove(key);
        }
    }
}

impl KeyMarks {
    /// Begins with these marks of a token.
    pub fn new(now: Time, schema: &Schema, board: &Board, token: &Token) -> Self {
        let presented = select(schema, token, |it| matches!(it, MarkMeaning::Key { .. }));
        let mut kept: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
        // A value that is not here has expired, or has yet to come back after a restart.
        for (&(kind, origin, boot), mark) in &presented.0 {
            let needed_until = board.born + lifetime(schema, kind);
            let need = KeyMark { version: mark.version, is_on_clock: false, needed_until };
            kept.entry((kind, origin)).or_default().insert(boot, need);
        }
        let kinds: BTreeSet<_> = kept.keys().map(|(kind, _)| *kind).collect();
        for value in kinds.into_iter().flat_map(|kind| board.values(now, kind, "")) {
            let RecordId { kind, origin, boot, .. } = place(value);
            if let Some(mark) = kept.get_mut(&(kind, origin)).and_then(|keys| keys.get_mut(&boot)) {
                mark.needed_until = now + lifetime(schema, kind);
            }
        }
        Self { kept, presented, passed: BTreeMap::new() }
    }

    /// Adds to a token the marks of one that has passed these values.
    pub fn pass<'a>(schema: &Schema, token: &mut Token, values: impl Iterator<Item = &'a Record>) {
        for value in values {
            let RecordId { kind, origin, boot, seq } = place(value);
            token.0.insert((kind, origin, boot), Mark { seq, version: value.version });
        }
        trim(schema, token, &Token::default());
    }

    /// Whether the subscriber has passed this value, or a later one of its key and origin.
    pub fn has_passed(&self, value: &Record) -> bool {
        let RecordId { kind, origin, boot, .. } = place(value);
        let presented = self.presented.0.get(&(kind, origin, boot)).map(|mark| mark.version);
        let given = self.kept.get(&(kind, origin)).and_then(|keys| keys.get(&boot)).map(|mark| mark.version);
        presented.max(given).max(self.passed.get(&(kind, origin)).copied()) >= Some(value.version)
    }

    /// The place of the event that gives a value, and the marks that it replaces.
    pub fn give(&mut self, now: Time, schema: &Schema, value: &Post) -> (RecordId, Vec<BootId>) {
        let place = place(&value.record);
        let keys = self.kept.entry((place.kind, place.origin)).or_default();
        keys.remove(&place.boot);
        let oldest = keys.iter().min_by_key(|(_, mark)| mark.version).map(|(boot, _)| *boot);
        let crowded_out = oldest.filter(|_| keys.len() >= MOST_KEYS);
        let mut replaces = Vec::new();
        for (boot, mark) in
            keys.extract_if(.., |boot, it| it.needed_until <= now || crowded_out == Some(*boot))
        {
            replaces.push(boot);
            if mark.is_on_clock && mark.needed_until <= now {
                let passed = self.passed.entry((place.kind, place.origin)).or_default();
                *passed = mark.version.max(*passed);
            }
        }
        let needed_until = now + lifetime(schema, place.kind);
        keys.insert(
            place.boot,
            KeyMark { version: value.record.version, is_on_clock: value.is_on_clock, needed_until },
        );
        (place, replaces)
    }
}
