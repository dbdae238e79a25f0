//! Finds the marks of time-sensitive streams that tokens and cursors no longer need, and in the same way the floors of expired values.
//!
//! A mark is *dead* one lifetime after this boot first saw that exact place. All that it covers existed then, and so has expired.
//! That takes no clock in the token, holds on any node, and lets no client's made-up mark speak for another's.
//! The lifetime is the longest that the type has had, since a teammate may still hold its records under that.

use std::collections::BTreeMap;
use std::sync::Arc;

use rille_link::clock::DRIFT_DIVISOR;
use rille_types::{BootId, NodeId, Time, TypeId};
use rille_urgent::{Board, MOST_LIVING_BOOTS};
use rille_wire::key::key_hash;
use rille_wire::schema::Schema;

use crate::{Floor, Record, RecordId, Token};

/// At least this many places are remembered, those that were last asked about. It is a guess, and takes 2 MB at most.
const REMEMBERED_PLACES: usize = 1 << 14;

pub struct DeadMarks {
    schema: Arc<Schema>,
    places: FirstSeen,
    /// A value has its key's hash for a boot, and its version for a sequence.
    values: FirstSeen,
    /// The last [early](rille_urgent::Post::is_early) record of each stream that a subscriber has been given, whose token has not [travelled](super::stamps::has_travelled).
    pub(super) given_early: BTreeMap<(TypeId, NodeId), RecordId>,
}

/// When each place was first seen. Once `recent` is full it replaces `older`.
#[derive(Default)]
struct FirstSeen {
    recent: BTreeMap<RecordId, Time>,
    older: BTreeMap<RecordId, Time>,
}

impl FirstSeen {
    fn first_seen(&mut self, now: Time, place: RecordId) -> Time {
        if self.recent.len() >= REMEMBERED_PLACES {
            self.older = std::mem::take(&mut self.recent);
        }
        *self.recent.entry(place).or_insert_with(|| self.older.remove(&place).unwrap_or(now))
    }
}

fn value_place(kind: TypeId, key: &str, origin: NodeId, version: u64) -> RecordId {
    RecordId { kind, origin, boot: BootId::from_u64(key_hash(key) >> 16), seq: version }
}

impl DeadMarks {
    pub fn new(schema: Arc<Schema>) -> Self {
        Self {
            schema,
            places: FirstSeen::default(),
            values: FirstSeen::default(),
            given_early: BTreeMap::new(),
        }
    }

    /// When a place was first seen, which is `now` if it is new.
    pub(super) fn first_seen(&mut self, now: Time, place: RecordId) -> Time {
        self.places.first_seen(now, place)
    }

    /// By when the record at a token's place will have expired.
    pub(super) fn latest_expiry(&mut self, now: Time, place: RecordId) -> Time {
        self.first_seen(now, place) + self.schema[place.kind].limits.expect("a time-sensitive type").expiry
    }

    /// Notes a time-sensitive value that a client is about to keep a floor of.
    pub fn note_read(&mut self, now: Time, Record { id, key, version, .. }: &Record) {
        self.values.first_seen(now, value_place(id.kind, key, id.origin, *version));
    }

    /// Whether the value of a client's floor may still live, and so beat those of other origins.
    pub fn may_live(&mut self, now: Time, Floor { kind, key, origin, version }: &Floor) -> bool {
        let expiry = self.schema[*kind].limits.expect("a time-sensitive type").expiry;
        now < self.values.first_seen(now, value_place(*kind, key, *origin, *version))
            + expiry
            + expiry / DRIFT_DIVISOR as u32
    }

    /// The other boots of a stream whose marks a token can do without, if it keeps that of `kept`.
    pub fn others(
        &mut self,
        now: Time,
        board: &Board,
        token: &Token,
        kept: (TypeId, NodeId, BootId),
    ) -> Vec<BootId> {
        let (kind, origin, _) = kept;
        let expiry = self.schema[kind].limits.expect("a time-sensitive type").expiry;
        let expiry = board.longest_expiries.get(&kind).map_or(expiry, |longest| expiry.max(*longest));
        let lifetime = expiry + expiry / DRIFT_DIVISOR as u32;
        let seen = |(boot, mark): (_, &crate::Mark)| {
            (self.first_seen(now, RecordId { kind, origin, boot, seq: mark.seq }), mark.version, boot)
        };
        let mut marks: Vec<_> = token.others(kept).map(seen).collect();
        marks.sort_unstable();
        let dead = marks.partition_point(|(seen, ..)| *seen + lifetime <= now);
        // More pile up if this node never runs for a whole lifetime. The origin writes only once the oldest have expired.
        marks.truncate(dead.max(marks.len().saturating_sub(MOST_LIVING_BOOTS - 1)));
        marks.into_iter().map(|(.., boot)| boot).collect()
    }
}
