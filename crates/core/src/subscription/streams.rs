//! Gives a subscriber the records of time-sensitive `all` and `none` streams once, in order, and with their gaps (P3, P5).
//!
//! A mark covers only its own boot, and records [name the boots before them](rille_urgent::EarlierBoots). A record is *due* if it
//! lives and is beyond its boot's mark.
//!
//! Invariants:
//! - No record is given while a due one precedes it. A lost disk's records go by their [places](Post::place), and say so if they come after a later [disk's](DiskId).
//! - A boot gets its mark only when each boot that it names has been read to its end, or closed by a gap.
//! - A mark goes only once it is [dead](super::dead_marks).

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rille_store::refined;
use rille_types::{BootId, NodeId, Time, TypeId};
use rille_urgent::{Board, DiskId, MOST_LIVING_BOOTS, Post, old_numbers};

use super::DeadMarks;
use crate::{Event, Mark, Order, Record, RecordId, Token};

/// How many dropped marks a subscription remembers, at 24 bytes each. It is a guess at the restarts since an image was taken.
const MOST_DROPPED: usize = 1024;

pub struct StreamCursor {
    marks: Token,
    /// The places of the marks that have gone, oldest first. An origin whose disk goes back may name their boots again.
    dropped: VecDeque<RecordId>,
    /// The boots with an [early](Post::is_early) record that a gap kept back. The missing ones may yet come.
    stalled: BTreeSet<(TypeId, NodeId, BootId)>,
    /// When the last record that was given of each marked boot is likely to expire.
    expiries: BTreeMap<(TypeId, NodeId, BootId), Time>,
    own_boot: BootId,
    /// The types whose marks may be past records that this node has never had.
    travelled: Vec<TypeId>,
}

impl StreamCursor {
    pub fn new(
        now: Time,
        own_boot: BootId,
        dead: &mut DeadMarks,
        marks: Token,
        travelled: Vec<TypeId>,
    ) -> Self {
        marks.places().for_each(|place| _ = dead.first_seen(now, place));
        Self {
            marks,
            dropped: VecDeque::new(),
            stalled: BTreeSet::new(),
            expiries: BTreeMap::new(),
            own_boot,
            travelled,
        }
    }

    /// The next event on the way to a post. `None` if the subscriber is past it, or must wait.
    pub fn next(&mut self, now: Time, board: &Board, dead: &mut DeadMarks, goal: &Post) -> Option<Event> {
        let post = self.first_named(now, board, self.first_due(now, board, goal.record.id)?);
        let post = self.first_of_earlier_disk(now, board, post).unwrap_or(post);
        let id = post.record.id;
        let event = match self.gap_before(board, post) {
            Some(_) if post.is_early && goal.is_early => {
                self.stalled.insert(goal.record.id.boot_key());
                return None;
            }
            // The mark of the boot before a first record lies just below that, so that a fork there shows.
            Some(place)
                if id.seq == 1
                    && named(post).next_back() == Some(place)
                    && self.marks.0.get(&place.boot_key()).is_none_or(|mark| mark.version == 0) =>
            {
                let link = DiskId::of_mark(post.mark_version()).1.saturating_sub(1);
                Event { link, ..Event::new(place, Vec::new(), None) }
            }
            Some(place) => Event::new(place, Vec::new(), None),
            None => {
                let replaces = dead.others(now, board, &self.marks, id.boot_key());
                let order = self.order(now, board, dead, post);
                if post.is_early && !self.travelled.contains(&id.kind) {
                    let last = dead.given_early.entry((id.kind, id.origin)).or_insert(id);
                    *last = if last.boot == id.boot { id.max(*last) } else { id };
                }
                self.expiries.insert(id.boot_key(), post.likely_expiry);
                Event {
                    order,
                    link: post.mark_version(),
                    ..Event::new(id, replaces, Some(post.record.clone()))
                }
            }
        };
        for place in event.replaces.iter().map(|&boot| RecordId { boot, ..id }) {
            self.expiries.remove(&place.boot_key());
            self.dropped.extend(self.seq(place).map(|seq| RecordId { seq, ..place }));
        }
        self.dropped.drain(..self.dropped.len().saturating_sub(MOST_DROPPED));
        self.marks.advance(&event);
        Some(event)
    }

    /// The first due record among a post and those of the boots that it follows.
    fn first_named<'a>(&self, now: Time, board: &'a Board, mut post: &'a Post) -> &'a Post {
        // No honest record names a later boot, and a bound keeps any other from making a circle.
        for _ in 0..MOST_LIVING_BOOTS {
            let Some(earlier) = named(post).find_map(|end| self.first_due(now, board, end)) else { break };
            post = earlier;
        }
        post
    }

    /// The due record to give before a boot's first, if an older one is here that has come later. No record names a lost disk's boots.
    fn first_of_earlier_disk<'a>(&self, now: Time, board: &'a Board, post: &Post) -> Option<&'a Post> {
        let id = Some(post.record.id).filter(|id| self.seq(*id).is_none())?;
        let others = board.streams.boots(id.kind, id.origin).filter(|boot| *boot != id.boot);
        let firsts =
            others.filter_map(|boot| self.first_due(now, board, RecordId { boot, seq: u64::MAX, ..id }));
        let oldest = firsts.filter(|other| !other.is_early).min_by_key(|other| other.place())?;
        Some(self.first_named(now, board, oldest)).filter(|other| other.place() < post.place())
    }

    /// The next event for an early record that no gap keeps back any more.
    pub fn resume(&mut self, now: Time, board: &Board, dead: &mut DeadMarks) -> Option<Event> {
        for key @ (kind, origin, boot) in self.stalled.clone() {
            let Some(post) = self.first_due(now, board, RecordId { kind, origin, boot, seq: u64::MAX })
            else {
                self.stalled.remove(&key);
                continue;
            };
            if let Some(event) = self.next(now, board, dead, post) {
                return Some(event);
            }
        }
        None
    }

    fn seq(&self, id: RecordId) -> Option<u64> {
        self.marks.0.get(&id.boot_key()).map(|mark| mark.seq)
    }

    fn has_passed(&self, place: RecordId) -> bool {
        self.seq(place) >= Some(place.seq)
            || self.dropped.iter().any(|it| it.boot_key() == place.boot_key() && it.seq >= place.seq)
    }

    /// Whether a boot that has a mark came after the one of `end`. Its records say so while the board has any. Versions then
    /// stand in, which after a lost disk can give a gap for nothing.
    fn has_read_after(&self, board: &Board, end: RecordId) -> bool {
        let version = version_of(&self.marks.0[&end.boot_key()]);
        self.marks.others(end.boot_key()).any(|(boot, mark)| {
            let at = |seq| RecordId { boot, seq, ..end };
            match board.posts_of(at(1)..=at(u64::MAX)).next() {
                Some(post) => named(post).any(|it| it.boot == end.boot),
                None => version < version_of(mark),
            }
        })
    }

    /// Where a record stands to the marks of the boots that it does not name. Its [ancestors](rille_urgent::Ancestors) prove that it is
    /// later, and so do their ages, unless the ids of their disks say otherwise.
    fn order(&self, now: Time, board: &Board, dead: &mut DeadMarks, post: &Post) -> Order {
        let Record { id, expires, .. } = post.record;
        let (mut order, ancestors) = (Order::Next, LazyCell::new(|| board.ancestors.of(id)));
        for (boot, mark) in self.marks.others(id.boot_key()) {
            let (last, (disk, _)) = (RecordId { boot, seq: mark.seq, ..id }, DiskId::of_mark(mark.version));
            if id.boot == self.own_boot
                || named(post).any(|it| it.boot == boot)
                || expires >= Some(dead.latest_expiry(now, last))
            {
                continue;
            }
            let held = || Some(board.posts_of(last..=last).next()?.likely_expiry);
            let expiry = self.expiries.get(&last.boot_key()).copied().or_else(held);
            match (disk.follows(post.disk), expiry.map(|other| post.likely_expiry < other)) {
                (Some(false) | None, Some(false)) => {}
                _ if ancestors.contains(&boot.into()) => {}
                (Some(true), Some(true) | None) | (None, Some(true)) => return Order::Late,
                _ => order = Order::Unknown,
            }
        }
        order
    }

    /// The first due record of a boot, up to `last`.
    fn first_due<'a>(&self, now: Time, board: &'a Board, last: RecordId) -> Option<&'a Post> {
        let first = Some(self.seq(last).unwrap_or(0) + 1).filter(|first| *first <= last.seq)?;
        // Version 0.5.0 ordered boots by their versions, and its tokens have a mark of only the last.
        let is_old = |post: &Post| {
            post.earlier.is_none()
                && self
                    .marks
                    .others(last.boot_key())
                    .any(|(_, mark)| version_of(mark) >= refined(post.record.version))
        };
        board.posts_of(RecordId { seq: first, ..last }..=last).find(|post| post.lives(now) && !is_old(post))
    }

    /// The place of the next gap that comes before a due record.
    fn gap_before(&self, board: &Board, post: &Post) -> Option<RecordId> {
        let id = post.record.id;
        let follows = match self.seq(id) {
            Some(seq) => seq + 1 == id.seq,
            None => {
                // The boots before one that has a mark were closed when it got that.
                let closed = named(post).rposition(|end| self.seq(end).is_some()).unwrap_or(0);
                if let Some(end) = named(post).skip(closed).find(|end| !self.has_passed(*end)) {
                    return Some(end);
                }
                let mut others = self.marks.others(id.boot_key());
                match named(post).next_back() {
                    _ if id.seq > 1 => others.any(|(boot, mark)| old_numbers::is_next(boot, *mark, id.seq)),
                    // A mark beyond the end, or in a later boot, shows that the origin's disk has gone back.
                    Some(end) => self.seq(end) == Some(end.seq) && !self.has_read_after(board, end),
                    // It is the first of a disk, and the last records of the one before may be lost.
                    None => others.next().is_none(),
                }
            }
        };
        (!follows).then_some(RecordId { seq: id.seq - 1, ..id })
    }
}

/// Adds to a token the marks of a subscriber that starts now. It is past the early records that another has had who has only ever
/// read on this disk, and so past the missing ones before them, which this node had before a restart.
pub fn pass_present(token: &mut Token, (board, dead): (&Board, &DeadMarks), kinds: &[TypeId]) {
    board.streams.pass(token, kinds);
    let given = dead.given_early.values().filter(|id| kinds.contains(&id.kind));
    for post in given.flat_map(|id| board.posts_of(*id..=*id)) {
        for (place, version) in named(post).map(|end| (end, 0)).chain([(post.record.id, post.mark_version())])
        {
            let mark = token.0.entry(place.boot_key()).or_default();
            *mark = Mark { seq: mark.seq.max(place.seq), version: mark.version.max(version) };
        }
    }
}

/// The last record of each boot that a post names, oldest first.
fn named(post: &Post) -> impl DoubleEndedIterator<Item = RecordId> + ExactSizeIterator {
    let earlier = post.earlier.as_deref().unwrap_or_default();
    earlier.iter().map(|&(boot, seq)| RecordId { boot, seq, ..post.record.id })
}

/// That of the last record that a mark has passed.
fn version_of(mark: &Mark) -> u64 {
    refined(DiskId::of_mark(mark.version).1)
}
