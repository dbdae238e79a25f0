//! Writes [copies](super::copies) of the time-sensitive records that this node has taken to its log (P2).
//!
//! Invariant: a voter or member with room to spare logs every lasting record that it takes, be it one of its own that its disk
//! has lost. So a record has its second disk again after any fault or change of role, though nobody knows that it was confirmed.
//!
//! Any other record is logged only when its origin asks. That may take the room that is kept from unasked copies, and a node
//! that lacks even this confirms nothing.
//!
//! An unasked copy can be a confirmed record's second disk only in a refill or a handover. Any other is *optional*, and leaves the
//! room for this node's largest write.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rille_store::Store;
use rille_store::record::{MOST_OVERHEAD_BYTES, numbered_key, with_placement};
use rille_types::{BootId, Time};
use rille_wire::intervals::Class;
use rille_wire::{Record, RecordId, RunName};

use super::placement::{OpenParts, Placement};
use super::{LoggedCopies, ends};
use crate::feed::Feed;
use crate::lineage::predecessor;
use crate::revival::RECORD_BYTES;
use crate::sweep::Sweeper;
use crate::{Urgent, assemble};

/// The most records that one sweep or question logs, so that poses do not wait for it.
const STEP_RECORDS: usize = 2048;

/// A sweep looks for a feed's last confirmable record among so many parts.
const END_PARTS: usize = 64;

/// A record of a stream, or with a sequence of 0 a boot's values of a key.
type CopyName = (RecordId, String);

/// The living records that are in the log, so that one which comes in several feeds is there once.
#[derive(Default)]
pub struct LoggedRecords {
    records: BTreeMap<CopyName, LoggedRecord>,
    sweeper: Sweeper<CopyName>,
}

struct LoggedRecord {
    version: u64,
    /// The boot of the feed that it was taken from.
    feed: BootId,
    expires: Time,
}

/// What one step may still log.
struct Allowance {
    records: usize,
    is_asked: bool,
    /// The bytes that optional copies may take, and whether those of the present feed are.
    optional_bytes: u64,
    is_optional: bool,
}

impl LoggedRecords {
    pub(super) fn note(&mut self, feed: &Feed, record: &Record, expires: Time) {
        self.records
            .insert(name(feed, record), LoggedRecord { version: record.version, feed: feed.boot, expires });
    }

    /// Whether a record is logged with no more than `margin` less life, or a newer version is. One that a stream's feed has anew
    /// is not, since its old parts are dead.
    fn has(&self, feed: &Feed, record: &Record, margin: Duration) -> bool {
        self.records.get(&name(feed, record)).is_some_and(|logged| {
            let lasts = record.expires <= Some(logged.expires + margin);
            match feed.is_latest {
                true => (logged.version, lasts) >= (record.version, true),
                false => lasts && logged.feed != feed.boot,
            }
        })
    }

    pub(super) fn sweep(&mut self, now: Time) {
        self.sweeper.retain(&mut self.records, |_, logged| now < logged.expires);
    }
}

fn name(feed: &Feed, record: &Record) -> CopyName {
    match feed.is_latest {
        true => (RecordId { seq: 0, ..record.id }, record.key.clone()),
        false => (record.id, String::new()),
    }
}

impl Allowance {
    fn new(is_asked: bool) -> Self {
        Self { records: STEP_RECORDS, is_asked, optional_bytes: 0, is_optional: false }
    }

    /// Lasting copies cannot be pruned for long, so they leave the room that this node's own writes and the transit need.
    fn take_room(&mut self, store: &Store, feed: &Feed, bytes: usize) -> bool {
        let kept =
            if feed.is_lasting { store.room_kept_from(Class::Key) } else { store.room_kept_from_urgent() };
        let has_room = kept + bytes as u64 <= store.disk_room()
            && (self.is_asked || store.has_room_to_spare())
            && (!self.is_optional || bytes as u64 <= self.optional_bytes);
        if has_room {
            self.optional_bytes = self.optional_bytes.saturating_sub(bytes as u64);
        }
        has_room
    }
}

impl Urgent {
    /// Logs the lasting records that have come since the last sweep. Returns whether none is left out.
    pub(crate) fn log_lasting(&mut self, now: Time, store: &mut Store) -> bool {
        if store.is_guest() {
            return false;
        } else if !self.schema.ids().any(|kind| self.schema.is_lasting(kind)) {
            return true;
        }
        let (mut allowance, mut left_out) = (Allowance::new(false), BTreeSet::new());
        let indices = self.feeds_to_log(|feed| feed.is_lasting);
        let refilled_since = LoggedCopies::refilled_since(now, &mut self.boots, store);
        let is_handing_over = !(store.demoted() - store.handed_over()).is_empty();
        allowance.optional_bytes = store.room_for_living(now);
        for &index in &indices {
            let feed @ &Feed { kind, origin, .. } = &self.feeds[index];
            let expiry = self.limits(kind).expiry;
            let is_refilled =
                refilled_since.is_some_and(|since| !self.boots.time_left(now, since + expiry).is_zero());
            allowance.is_optional = !is_refilled && !is_handing_over && origin != self.me;
            // A hold would take a lost value for one of its own after a restart, and survivors are on the disk already.
            let is_early = feed.origin == self.me && (!self.hold.has_ended() || self.revivals.has(feed.kind));
            let has_all = match feed.is_latest {
                _ if is_early => false,
                true => (0..feed.parts.len()).all(|position| {
                    !self.feeds[index].parts[position].is_live(now)
                        || self.log_record(
                            now,
                            store,
                            (index, position),
                            &OpenParts::default(),
                            &mut allowance,
                        )
                }),
                false => self.log_stream(now, store, (index, u64::MAX), &mut allowance),
            };
            left_out.extend((!has_all).then_some((kind, origin)));
        }
        for index in indices {
            let &Feed { kind, origin, is_latest, .. } = &self.feeds[index];
            if !is_latest && !left_out.contains(&(kind, origin)) {
                self.note_feed_end(now, store, index);
            }
        }
        left_out.is_empty()
    }

    /// Logs a feed's record that starts with part `seq`, and for `all` those before it in any feed. Returns false if any is
    /// lacking, or is not logged yet.
    pub(super) fn log_asked(&mut self, now: Time, store: &mut Store, index: usize, seq: u64) -> bool {
        let feed @ &Feed { kind, origin, boot, .. } = &self.feeds[index];
        let Some(head) = feed.record_at(seq).map(|parts| parts.start) else { return false };
        let allowance = &mut Allowance::new(true);
        if feed.is_latest {
            // A wait must not be told that this node has a brief value which its programs are never given.
            let is_withheld = !feed.is_lasting
                && assemble(feed, seq).is_some_and(|whole| self.level.withholds_value(&whole.record));
            return !is_withheld
                && self.log_record(now, store, (index, head), &OpenParts::default(), allowance);
        }
        let Some(id) = self.confirmable(now, store, (index, head)) else { return false };
        let others =
            self.feeds_to_log(|other| (other.kind, other.origin) == (kind, origin) && other.boot != boot);
        let mut ends = others.into_iter().map(|other| (other, u64::MAX)).chain([(index, seq + 1)]);
        let is_logged = ends.all(|end| self.log_stream(now, store, end, allowance));
        if is_logged {
            self.note_logged_end(now, store, id);
        }
        is_logged
    }

    /// The record that starts at a `position` of a stream's feed, if the feeds or the log have all before it that may yet come.
    fn confirmable(&self, now: Time, store: &Store, (index, position): (usize, usize)) -> Option<RecordId> {
        let (feed @ &Feed { kind, origin, .. }, head) =
            (&self.feeds[index], &self.feeds[index].parts[position]);
        let id = RecordId { kind, origin, boot: head.record_boot, seq: head.record_seq };
        let mut undated =
            self.awaited_undated().filter(|[last, _]| (last.kind, last.origin) == (kind, origin));
        let follows_log = || {
            let before =
                feed.waiting.values().next().and_then(|(id, earlier)| predecessor(*id, earlier.as_ref()));
            before.is_some_and(|before| ends::covers(store, before))
        };
        // Behind a hole it has not waited for the survivors, which are in the feeds of earlier boots.
        let is_in_order = match feed.waiting.contains_key(&head.seq) {
            true => head.seq < feed.frontier() && (!self.awaits_relays(now, index) || follows_log()),
            false => head.seq < feed.frontier() || self.board.streams.has_reached(id),
        };
        (is_in_order && undated.all(|ids| ids.into_iter().any(|id| ends::covers(store, id)))).then_some(id)
    }

    /// Notes the last record of a stream's feed that could be confirmed. All feeds of that stream must have been logged.
    fn note_feed_end(&mut self, now: Time, store: &mut Store, index: usize) {
        let parts = self.feeds[index].parts.iter().enumerate().rev().take(END_PARTS);
        let mut heads = parts.filter(|(_, part)| part.record_seq > 0 && !part.superseded);
        if let Some(id) = heads.find_map(|(position, _)| self.confirmable(now, store, (index, position))) {
            self.note_logged_end(now, store, id);
        }
    }

    /// Logs a record again once the hole before it is closed. A restart would otherwise leave a hole of unknown age there.
    pub(crate) fn place_early_copies(&mut self, now: Time, store: &mut Store) {
        let mut allowance = Allowance::new(true);
        for index in 0..self.feeds.len() {
            let feed = &mut self.feeds[index];
            let closed = Vec::from_iter(feed.logged_early.extract_if(..feed.frontier(), |_| true));
            for parts in closed.iter().filter_map(|first| feed.record_at(*first)).collect::<Vec<_>>() {
                feed.parts[parts.start].saved = false;
            }
            if let Some(last) = closed.last() {
                self.log_stream(now, store, (index, last + 1), &mut allowance);
            }
        }
    }

    /// Those of some feeds whose records are not on the disk as this boot's or as survivors, oldest first.
    fn feeds_to_log(&self, is_wanted: impl Fn(&Feed) -> bool) -> Vec<usize> {
        let is_due = |feed: &Feed| !feed.is_own && !feed.has_survived && is_wanted(feed);
        let mut indices = Vec::from_iter((0..self.feeds.len()).filter(|index| is_due(&self.feeds[*index])));
        indices.sort_by_key(|index| self.feeds[*index].youngest);
        indices
    }

    /// Logs the whole records of a stream's feed before part `end`. Returns whether the allowance has sufficed.
    fn log_stream(
        &mut self,
        now: Time,
        store: &mut Store,
        (index, end): (usize, u64),
        allowance: &mut Allowance,
    ) -> bool {
        let mut open = OpenParts::default();
        (0..self.feeds[index].position(end)).all(|position| {
            let is_logged = self.log_record(now, store, (index, position), &open, allowance);
            open.pass(now, &self.feeds[index], &self.feeds[index].parts[position]);
            is_logged
        })
    }

    /// Logs the record that starts at a `position` of a feed, if one does and is not on the disk. Returns false if the allowance
    /// has no room for it.
    fn log_record(
        &mut self,
        now: Time,
        store: &mut Store,
        (index, position): (usize, usize),
        open: &OpenParts,
        allowance: &mut Allowance,
    ) -> bool {
        let (feed, head) = (&self.feeds[index], &self.feeds[index].parts[position]);
        if head.saved || head.record_seq == 0 {
            return true;
        } else if allowance.records == 0 {
            return false;
        }
        let Some(whole) = assemble(feed, head.seq) else { return true };
        let (record, RecordId { kind, origin, boot, seq }) = (&whole.record, whole.record.id);
        allowance.records = allowance.records.saturating_sub(1 + record.payload.len() / RECORD_BYTES);
        // It shows what the feed's next record follows, which after a disk fault that one's number does not.
        let is_last_survivor = !feed.is_latest && head.seq + head.count == feed.survivors_end;
        let is_repeat =
            self.confirmations.logged.has(feed, record, self.date_margin(kind)) && !is_last_survivor;
        if !is_repeat && boot != self.boot {
            let is_first_hand = feed.has_spoken && feed.is_current && boot == feed.boot;
            let may_be_late = !feed.is_latest && !is_first_hand && self.copies.has_unread(kind, origin);
            let (placement, key) = match feed.is_latest {
                true => (Some(self.place_value(store, (index, position), &whole)), record.key.clone()),
                false => (Placement::in_stream(feed, position, &whole, open), numbered_key(&record.key, seq)),
            };
            let Some(placement) = placement else { return false };
            let placement = Placement { may_be_late, ..placement };
            let (place, feed) = (placement.encode(), &mut self.feeds[index]);
            if !allowance.take_room(
                store,
                feed,
                key.len() + place.len() + record.payload.len() + MOST_OVERHEAD_BYTES,
            ) {
                return false;
            }
            feed.logged_early.extend(placement.follows_hole.then_some(placement.first));
            self.confirmations.logged.note(feed, record, feed.parts[position].expires);
            let run = match origin == self.me {
                true => store.proxy_run(kind, origin),
                false => store.guest_run(RunName { kind, origin, boot }),
            };
            let expiry = self.limits(kind).expiry;
            self.copies.note(now, &mut self.boots, store, run, expiry);
            store.append(run, &with_placement(&key, record.version, &place, &record.payload));
        }
        self.feeds[index].parts[position].saved = true;
        true
    }
}
