//! A subscriber's place among the time-sensitive records on the board.
//!
//! Versions order the boots of a stream. But a token's version may be from a past that the origin has lost, or from
//! another team, and the node takes no client's word for it. So it withholds no `all` record of a boot that has run since
//! the token was presented: boots do not overlap, and that one is the later. If the token has never left this node, it is
//! enough that the boot has run since the node started, and that the board has nothing of the token's boot behind it. And a boot is
//! later as a whole: what was withheld of it comes before the first record that is not.
//!
//! A `latest` type has [marks of its keys](super::keys). A boot's mark, which version 0.4.0 gave, is a floor for other boots.

use std::collections::BTreeMap;

use rille_types::{BootId, NodeId, Policy, Time, TypeId, UrgentLimits};

use super::keys::KeyMarks;
use super::{Floors, stamps};
use crate::store::Store;
use crate::urgent::{Board, Post, is_next};
use crate::{Event, Mark, Record, RecordId, Token};

pub struct PostCursor {
    kinds: Vec<TypeId>,
    /// The next post to look at, and the first that came after the subscription began.
    next: u64,
    first_new: u64,
    began: Time,
    /// The subscriber's marks, now and as it presented them.
    marks: Token,
    presented: Token,
    keys: KeyMarks,
    /// For each stream, the highest version that this subscription has given of each boot, and the last expiry.
    given: BTreeMap<(TypeId, NodeId, BootId), (u64, Option<Time>)>,
    /// For each origin, the last boot that has written since the subscription began.
    running: BTreeMap<NodeId, BootId>,
    /// The types of which the token may have marks from another node.
    travelled: Vec<TypeId>,
    /// For each `all` stream and boot that seemed to be past, the first post that was withheld.
    withheld: BTreeMap<(TypeId, NodeId, BootId), u64>,
    /// The one of those whose posts are being looked at again, and the post before which all others have had their turn.
    again: Option<((TypeId, NodeId, BootId), u64)>,
}

/// The entries of the other boots of a record's stream.
fn others<T>(
    map: &BTreeMap<(TypeId, NodeId, BootId), T>,
    id: RecordId,
) -> impl Iterator<Item = (BootId, &T)> {
    let stream = map.range((id.kind, id.origin, BootId([0; 6]))..=(id.kind, id.origin, BootId([0xff; 6])));
    stream.map(|(&(.., boot), value)| (boot, value)).filter(move |(boot, _)| *boot != id.boot)
}

impl PostCursor {
    pub fn new(now: Time, store: &Store, board: &Board, kinds: Vec<TypeId>, token: &Token) -> Self {
        let mut marks = token.clone();
        marks.0.retain(|(kind, _, boot), _| kinds.contains(kind) && !stamps::is_stamp(*boot));
        let keys = KeyMarks::take_from(now, &store.schema, board, &mut marks);
        let (presented, given, running) = (marks.clone(), BTreeMap::new(), BTreeMap::new());
        Self {
            travelled: kinds
                .iter()
                .copied()
                .filter(|kind| stamps::has_travelled(store, token, *kind))
                .collect(),
            kinds,
            next: 0,
            first_new: board.next(),
            began: now,
            marks,
            presented,
            keys,
            given,
            running,
            withheld: BTreeMap::new(),
            again: None,
        }
    }

    /// Passes over the records that were here when the subscription began.
    pub fn skip_old(&mut self) {
        self.next = self.first_new;
    }

    pub fn has_news(&self, board: &Board) -> bool {
        board.next() > self.next && !self.kinds.is_empty()
    }

    /// The next record or gap. Of a `latest` type, only values that `floors` admit.
    pub fn next(&mut self, now: Time, store: &Store, board: &Board, floors: &Floors) -> Option<Event> {
        for (number, post) in board.posts_from(self.next) {
            let (record, id) = (&post.record, post.record.id);
            let is_outdated = post.superseded && number < self.first_new;
            let key = (id.kind, id.origin, id.boot);
            self.again.take_if(|(_, end)| number >= *end);
            if !self.kinds.contains(&id.kind)
                || record.expires <= Some(now)
                || is_outdated
                || self.again.is_some_and(|(boot, _)| boot != key)
                || self.is_past(store, board, number, post)
            {
                continue;
            }
            if let Some(first) = self.withheld.remove(&key) {
                (self.next, self.again) = (first, Some((key, number)));
                return self.next(now, store, board, floors);
            }
            let event = if store.schema[id.kind].policy == Policy::Latest {
                if self.keys.had_passed(record)
                    || !floors.admit(id.kind, id.origin, &record.key, record.version)
                {
                    continue;
                }
                let (place, mut replaces) = self.keys.give(now, &store.schema, record);
                let boots = self
                    .marks
                    .0
                    .extract_if(.., |&(kind, origin, _), _| (kind, origin) == (id.kind, id.origin));
                replaces.extend(boots.map(|((.., boot), _)| boot));
                Event::new(place, replaces, Some(record.clone()))
            } else {
                let mark = self.marks.0.get(&key).or(self.presented.0.get(&key));
                let newest_other = others(&self.marks.0, id).max_by_key(|(boot, mark)| (mark.version, *boot));
                let is_first =
                    || newest_other.map_or(id.seq == 1, |(boot, last)| is_next(boot, *last, id.seq));
                if mark.is_some_and(|mark| id.seq <= mark.seq) {
                    continue;
                } else if !mark.map_or_else(is_first, |Mark { seq, .. }| seq + 1 == id.seq) {
                    // The other boot's mark stays until the record itself has been read.
                    let place = RecordId { seq: id.seq - 1, ..id };
                    let gap = Event::new(place, Vec::new(), None);
                    self.marks.advance(&gap);
                    self.next = number;
                    return Some(gap);
                }
                let replaces = others(&self.marks.0, id).map(|(boot, _)| boot).collect();
                let event = Event::new(id, replaces, Some(record.clone()));
                self.marks.advance(&event);
                event
            };
            self.note_given(record);
            self.next = number + 1;
            return Some(event);
        }
        self.next = board.next();
        None
    }

    /// Whether the subscriber has had a record of a later boot. After a lost disk an origin's versions may start low,
    /// until a neighbour tells it so and it sends its records again.
    fn is_past(&mut self, store: &Store, board: &Board, number: u64, post: &Post) -> bool {
        let (record, id) = (&post.record, post.record.id);
        let is_all = store.schema[id.kind].policy == Policy::All;
        let follows = |(boot, mark): (_, &Mark)| {
            mark.version > 0 && board.last_of(id.kind, id.origin, boot) > Some(number)
        };
        if is_all && others(&self.presented.0, id).any(follows) {
            return true;
        }
        let is_after_token = is_all && post.has_run && !self.travelled.contains(&id.kind);
        let is_claimed = self.again.is_none()
            && !is_after_token
            && others(&self.presented.0, id).any(|(_, mark)| mark.version >= record.version);
        let is_young = |limits: UrgentLimits| record.expires >= Some(self.began + limits.expiry);
        if (id.origin, id.boot) == (store.me, store.boot)
            || store.schema[id.kind].limits.is_some_and(is_young)
        {
            self.running.insert(id.origin, id.boot);
        }
        let is_latest = store.schema[id.kind].policy == Policy::Latest;
        let is_later = self.running.get(&id.origin) == Some(&id.boot) && !is_latest;
        // A later boot outdates only the keys that it writes, and the board sees to those. But it may have forgotten the
        // higher versions of an earlier one.
        let outranks = |&(version, expires): &(u64, _)| {
            version >= record.version && !(is_latest && expires > record.expires)
        };
        if others(&self.given, id).any(|(_, given)| outranks(given)) {
            return true;
        }
        if is_claimed && !is_later && is_all {
            self.withheld.entry((id.kind, id.origin, id.boot)).or_insert(number);
        }
        is_claimed && !is_later
    }

    /// Keeps two boots of the stream, which is all that [`is_past`](Self::is_past) needs.
    fn note_given(&mut self, record: &Record) {
        let id = record.id;
        let given = self.given.entry((id.kind, id.origin, id.boot)).or_default();
        *given = (record.version.max(given.0), record.expires.max(given.1));
        if others(&self.given, id).count() > 1
            && let Some((boot, _)) = others(&self.given, id).min_by_key(|(_, (version, _))| *version)
        {
            self.given.remove(&(id.kind, id.origin, boot));
        }
    }
}
