//! Says where a [copy](super::copies) belongs, and puts it there after a restart.
//!
//! A stream's record goes back to its parts in its origin's feed, so that it keeps its order, and no node that has it is sent it again.
//! Values are logged one by one, and would leave holes between them that nobody can fill. So they go to a
//! [feed of copies](Feed::is_copied) under the holder's proxy boot, since they may be its own.
//!
//! Invariant: a part that is put back has the bytes that every other holder has, and none that may live is called dead.

use std::time::Duration;

use bytes::Bytes;
use rille_store::Store;
use rille_types::{BootId, NodeId, Time, TypeId};
use rille_wire::{Coding, RecordId};
use serde::{Deserialize, Serialize};

use crate::feed::{Feed, Held};
use crate::receive::Word;
use crate::written::Written;
use crate::{Coder, DiskId, EarlierBoots, Urgent, Whole, assemble, coding};

#[derive(Serialize, Deserialize)]
pub(super) struct Placement {
    /// Its feed's boot, and its first part.
    pub boot: BootId,
    pub first: u64,
    /// As a [`Held`] has them, in microseconds.
    pub born: i64,
    pub doubt: u64,
    /// So many parts just before it are dead, and so are all before the last `open` ones.
    pub dead: u64,
    pub open: u64,
    /// The latest birth of any of those, counted from its own.
    pub youngest_open: i64,
    /// Its plain bytes before and after the payload.
    pub around: [Vec<u8>; 2],
    pub is_coded: bool,
    /// If it has several parts, their size and the checksum of them all.
    pub cut: Option<(usize, u32)>,
    /// Whether no part that may live lies between it and a hole.
    #[serde(skip)]
    pub follows_hole: bool,
    /// Whether undated copies in the log may be of a later boot. The disk has that behind the fields of format 5.
    #[serde(skip)]
    pub may_be_late: bool,
}

/// Follows a stream's parts from the oldest, to tell which before each are dead.
#[derive(Default)]
pub(super) struct OpenParts {
    /// The first and the last that may live, and the latest birth of any.
    seen: Option<(u64, u64, i64)>,
    /// The same with the [old copies](crate::old_copies), which only those do not call dead.
    seen_with_old: Option<(u64, u64, i64)>,
}

impl OpenParts {
    pub fn pass(&mut self, now: Time, feed: &Feed, part: &Held) {
        let born = part.born + part.doubt.as_micros() as i64;
        let lists = [(&mut self.seen, false), (&mut self.seen_with_old, feed.is_old_copy(part))];
        for (seen, is_kept) in lists {
            if (!part.superseded || is_kept) && !feed.is_past_hope(now, part) {
                let (first, _, youngest) = seen.unwrap_or((part.seq, part.seq, born));
                *seen = Some((first, part.seq, youngest.max(born)));
            }
        }
    }
}

impl Placement {
    /// Of a stream's record whose first part is at `index`, after the `open` ones.
    pub fn in_stream(feed: &Feed, index: usize, whole: &Whole, open: &OpenParts) -> Option<Self> {
        let head @ &Held { seq: first, born, .. } = &feed.parts[index];
        let (parts, doubt) = (feed.record_at(first)?, head.doubt.as_micros() as u64);
        // What lies in a hole is unknown. So is what precedes the old copy of a record that has been sent anew.
        let is_old_copy = feed.is_old_copy(head);
        let known_from = if head.superseded && !is_old_copy { first } else { feed.known_from(first) };
        let seen = if is_old_copy { open.seen_with_old } else { open.seen };
        let (oldest, newest, youngest) = seen.map_or((first, 0, born), |(a, b, born)| (a, b + 1, born));
        let oldest = match () {
            () if known_from == 0 => oldest,
            // A restart must know that they have been called dead, or it would not offer them to those who have heard that.
            () if !head.superseded && !feed.old_copies.is_empty() => oldest.min(feed.frontier()),
            () => 0,
        };
        let follows_hole = known_from >= newest.max(1);
        let youngest = if follows_hole { youngest.max(born + doubt as i64) } else { youngest };
        let mut checksum = crc32fast::Hasher::new();
        feed.parts.range(parts.clone()).for_each(|part| checksum.update(&part.bytes));
        Some(Self {
            boot: feed.boot,
            first,
            born,
            doubt,
            dead: first - newest.max(known_from),
            open: first - oldest,
            youngest_open: youngest - born,
            around: whole.around_payload(&feed.open(parts)?),
            is_coded: head.coding != Coding::Plain,
            cut: (head.count > 1).then(|| (head.bytes.len(), checksum.finalize())),
            follows_hole: follows_hole && !head.superseded,
            may_be_late: false,
        })
    }

    /// Its record in the stream of `id`, without the payload.
    fn head(&self, id: RecordId, may_be_latest: bool) -> Option<Whole> {
        Whole::decode(&self.around.concat().into(), RecordId { boot: self.boot, ..id }, may_be_latest, None)
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_allocvec(&(self, self.may_be_late)).expect("numbers and bytes")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (placement, rest) = postcard::take_from_bytes(bytes).ok()?;
        Some(Self { may_be_late: postcard::from_bytes(rest).unwrap_or_default(), ..placement })
    }
}

/// The boot that wrote a copy with this `placement` in the run of `id`, the boots that it names, and whether undated copies may be of a later one.
pub fn boots_of_copy(
    placement: &[u8],
    id: RecordId,
    may_be_latest: bool,
) -> Option<(BootId, EarlierBoots, bool)> {
    let placement = Placement::decode(placement)?;
    let whole = placement.head(id, may_be_latest)?;
    Some((whole.record.id.boot, whole.earlier.unwrap_or_default(), placement.may_be_late))
}

impl Urgent {
    /// Gives a value the next place in this boot's feed of copies. Its first part is at `index` of a feed.
    pub(super) fn place_value(
        &mut self,
        store: &Store,
        (feed, index): (usize, usize),
        whole: &Whole,
    ) -> Placement {
        let (kind, head) = (whole.record.id.kind, &self.feeds[feed].parts[index]);
        let timing = Written::of(head, whole).for_copy(store, whole);
        let plain = Coder::of_survivor(
            &self.schema[kind],
            &whole.record,
            (None, None, DiskId::FIRST, &[]),
            (Duration::ZERO, Some(timing)),
            whole.is_doubted,
        )
        .plain;
        let (first, size) = (self.copies.next_part, self.cut_bytes(kind, plain.len()));
        self.copies.next_part += plain.len().div_ceil(size) as u64;
        Placement {
            boot: store.proxy_boot(),
            first,
            born: head.born,
            doubt: head.doubt.as_micros() as u64,
            dead: first,
            open: first,
            youngest_open: 0,
            around: whole.around_payload(&plain),
            is_coded: false,
            cut: (plain.len() > size).then(|| (size, crc32fast::hash(&plain))),
            follows_hole: false,
            may_be_late: false,
        }
    }

    /// Takes a copy from the disk as if a relay had sent it. Its birth must be on the present clock.
    pub(super) fn put_back(
        &mut self,
        now: Time,
        store: &mut Store,
        (kind, origin): (TypeId, NodeId),
        placement: Placement,
        payload: &[u8],
    ) {
        let Placement { first, born, around: [before, after], .. } = &placement;
        if self.schema.is_urgent_latest(kind)
            && self.expires(kind, *born) <= now
            && let Some(Whole { record, .. }) =
                placement.head(RecordId { kind, origin, boot: placement.boot, seq: 0 }, true)
        {
            self.board.note_expired(&record);
        }
        let (first, expires, doubt) =
            (*first, self.expires(kind, *born), Duration::from_micros(placement.doubt));
        let alone_at = self.expires(kind, born + placement.youngest_open);
        let is_alone = alone_at <= now;
        // The next living copy tells that all before it are dead.
        if is_alone && expires + doubt <= now {
            return;
        }
        let plain = Bytes::from([before, payload, after].concat());
        let (coding, bytes) =
            if placement.is_coded { coding::alone(&plain) } else { (Coding::Plain, plain.clone()) };
        // Another release may deflate differently, and its parts would not fit those of other holders.
        if placement.cut.is_some_and(|(_, checksum)| checksum != crc32fast::hash(&bytes)) {
            return;
        }
        let size = placement.cut.map_or(bytes.len(), |(size, _)| size);
        let (count, index) =
            (bytes.len().div_ceil(size) as u64, self.open_feed(kind, origin, placement.boot));
        let margin = self.date_margin(kind);
        let (record, feed) = (self.for_deltas(kind, &plain).filter(|_| count == 1), &mut self.feeds[index]);
        let mut is_new = false;
        // It had no hole before it, and has been called dead since.
        let may_be_old_copy = feed.keeps_old_copies()
            && expires > now
            && (placement.open < first || feed.old_copies.contains(&first.saturating_sub(1)));
        for (index, slice) in (0..).zip(bytes.chunks(size)) {
            let held = Held {
                seq: first + index,
                index,
                count,
                record_seq: 0,
                record_boot: feed.boot,
                coding,
                bytes: bytes.slice_ref(slice),
                record: record.clone(),
                born: *born,
                since: Time((*born).max(0) as u64),
                doubt,
                expires,
                arrived: feed.updated.max(self.born),
                aired: now,
                copies: 0,
                line: first,
                superseded: false,
                saved: true,
                sent: feed.sent.alike(Time::ZERO),
            };
            // As in a frame, one that only seems to have expired would keep a better copy out.
            if !feed.has(held.seq) && (expires > now || feed.is_past_hope(now, &held)) {
                feed.insert(held);
                is_new = true;
            } else if may_be_old_copy && !feed.holds(held.seq) {
                feed.insert_old_copy(held);
                is_new = true;
            }
        }
        feed.bury(0..first - placement.open);
        // What a teammate has sent meanwhile may have a better date, and stays.
        feed.fill_holes(if is_alone { 0 } else { first - placement.dead }..first);
        if feed.frontier() < first {
            let dead_at = feed.dying_holes.entry(first).or_insert(alone_at);
            *dead_at = alone_at.min(*dead_at);
        }
        let may_follow_hole = placement.open == first || !feed.old_copies.is_empty();
        match may_follow_hole && feed.known_from(first) == (first - placement.dead).max(1) {
            true => feed.logged_early.insert(first),
            false => feed.logged_early.remove(&first),
        };
        let whole = assemble(feed, first);
        if let Some(Whole { record, .. }) = &whole {
            self.confirmations.logged.note(feed, record, expires);
            let head = feed.position(first);
            feed.parts[head].saved |= feed.parts[head].expires <= expires + margin;
        }
        self.take_record(now, store, (index, first), whole.filter(|_| is_new), Word::Relayed, false);
    }
}
