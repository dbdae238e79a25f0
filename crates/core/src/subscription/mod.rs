//! Subscriptions. Each is a place to read from, not a queue, so one that stops reading costs nothing.

pub mod cursors;
mod marks;
mod runs;

use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_types::{NodeId, Policy, Time, TypeId};

pub use self::runs::RunCursor;
use crate::store::Current;
use crate::store::Store;
use crate::urgent::{Board, seq_after};
use crate::{Event, Floor, Giants, Mark, Record, RecordId, Token};

pub struct Subscription {
    runs: RunCursor,
    urgent_kinds: Vec<TypeId>,
    /// The next post on the board to look at, and the first that came after the subscription began.
    next_post: u64,
    first_new_post: u64,
    /// The subscriber's marks in time-sensitive streams.
    marks: Token,
    /// For each of those streams, the highest version read from boots that have been replaced.
    outlived: BTreeMap<(TypeId, NodeId), u64>,
    floors: BTreeMap<(TypeId, NodeId), BTreeMap<String, u64>>,
    /// For each origin, the highest version that the node had met when the subscription began.
    first_tops: Vec<u64>,
    /// Whether its reader waits to be told of more.
    dry: bool,
    /// Whether it has been dry since [`keeps_up`](Self::keeps_up) was last asked.
    was_dry: bool,
}

impl Subscription {
    pub fn new(store: &Store, board: &Board, kinds: &[TypeId], token: &Token, floors: Vec<Floor>) -> Self {
        let (urgent_kinds, run_kinds): (Vec<_>, _) =
            kinds.iter().partition(|kind| store.schema.is_urgent(**kind));
        let mut marks = token.clone();
        marks.0.retain(|(kind, ..), _| urgent_kinds.contains(kind));
        let mut subscription = Self {
            runs: RunCursor::new(store, run_kinds, token),
            urgent_kinds,
            next_post: 0,
            first_new_post: board.next(),
            marks,
            outlived: BTreeMap::new(),
            floors: BTreeMap::new(),
            first_tops: store.versions.tops().to_vec(),
            dry: false,
            was_dry: true,
        };
        floors.into_iter().for_each(|floor| subscription.raise_floor(floor));
        subscription
    }

    /// Whether it may have given a current value, or one that this has replaced.
    pub fn may_have_had(&self, store: &Store, value: Current) -> bool {
        self.first_tops[store[value.run].name.origin.index()] < value.version
            || self.runs.passed(store, value.run) >= value.end
    }

    /// Withholds the values of a key that are not above a version.
    pub fn raise_floor(&mut self, Floor { kind, key, origin, version }: Floor) {
        let floor = self.floors.entry((kind, origin)).or_default().entry(key).or_default();
        *floor = version.max(*floor);
    }

    /// The token of a subscriber that has read all that is here.
    pub fn token_of_all(store: &mut Store, board: &Board, kinds: &[TypeId]) -> Token {
        let run_kinds: Vec<_> = kinds.iter().copied().filter(|kind| !store.schema.is_urgent(*kind)).collect();
        let mut token = RunCursor::token_of_all(store, &run_kinds);
        for &(id, version) in board.newest.values().filter(|(id, _)| kinds.contains(&id.kind)) {
            token.0.insert((id.kind, id.origin, id.boot), Mark { seq: id.seq, version });
        }
        token
    }

    pub fn runs(&self) -> &RunCursor {
        &self.runs
    }

    /// Whether its reader has had all that there was, at some time since the last call.
    pub fn keeps_up(&mut self) -> bool {
        std::mem::replace(&mut self.was_dry, self.dry)
    }

    /// Passes over the time-sensitive records that are here already.
    pub fn skip_posts(&mut self) {
        self.next_post = self.first_new_post;
    }

    /// Notes what has changed. Returns whether the reader must be told.
    pub fn wake(&mut self, store: &Store, board: &Board, grown: &[RunNo]) -> bool {
        let news = grown.iter().filter(|no| self.runs.grown(store, **no)).count() > 0
            || self.runs.follow_queries(store)
            || board.next() > self.next_post && !self.urgent_kinds.is_empty();
        news && std::mem::take(&mut self.dry)
    }

    pub fn next(
        &mut self,
        now: Time,
        store: &mut Store,
        board: &Board,
        giants: &mut Giants,
    ) -> Option<Event> {
        let event = self
            .next_post(now, store, board)
            .or_else(|| self.runs.next(store, giants, |record| is_new(&self.floors, record)));
        self.dry = event.is_none();
        self.was_dry |= self.dry;
        event
    }

    fn next_post(&mut self, now: Time, store: &Store, board: &Board) -> Option<Event> {
        for (number, post) in board.posts_from(self.next_post) {
            let (record, id) = (&post.record, post.record.id);
            let outdated = post.superseded && number < self.first_new_post;
            if !self.urgent_kinds.contains(&id.kind) || record.expires <= Some(now) || outdated {
                continue;
            }
            let stream =
                self.marks.0.iter().filter(|((kind, origin, _), _)| (*kind, *origin) == (id.kind, id.origin));
            let others = stream.filter(|((.., boot), _)| *boot != id.boot);
            let newest_other = others.clone().map(|((.., boot), mark)| (mark.version, *boot)).max();
            let mark = self.marks.0.get(&(id.kind, id.origin, id.boot)).copied();
            let mut event =
                Event { place: id, replaces: others.map(|((.., boot), _)| *boot).collect(), record: None };
            // After a lost disk an origin's versions may start low, until it is told and sends its records again.
            let outlived = self.outlived.get(&(id.kind, id.origin)).copied();
            let past = outlived.max(newest_other.map(|(version, _)| version));
            let start = newest_other.map_or(0, |(version, boot)| seq_after(boot, version));
            if past >= Some(record.version) {
                continue;
            } else if store.schema[id.kind].policy == Policy::Latest {
                if !is_new(&self.floors, record) {
                    continue;
                }
            } else if mark.is_some_and(|mark| id.seq <= mark.seq) {
                continue;
            } else if mark.map_or(start, |mark| mark.seq) + 1 != id.seq {
                // The other boot's mark stays until the record itself has been read.
                event =
                    Event { place: RecordId { seq: id.seq - 1, ..id }, replaces: Vec::new(), record: None };
                self.marks.advance(&event);
                self.next_post = number;
                return Some(event);
            }
            self.outlived.extend(past.map(|version| ((id.kind, id.origin), version)));
            event.record = Some(record.clone());
            self.marks.advance(&event);
            self.next_post = number + 1;
            return Some(event);
        }
        self.next_post = board.next();
        None
    }
}

fn is_new(floors: &BTreeMap<(TypeId, NodeId), BTreeMap<String, u64>>, record: &Record) -> bool {
    let floor = floors.get(&(record.id.kind, record.id.origin)).and_then(|keys| keys.get(&record.key));
    floor.is_none_or(|floor| record.version > *floor)
}
