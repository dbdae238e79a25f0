//! Reads records that are deltas on an earlier record of their boot, their *base*.
//!
//! Invariant: a delta never leaves the store without its base. A reader is given the whole chain as one payload, which
//! can be decoded anywhere or copied to another place. While a base is damaged its deltas wait with it, and once it is
//! gone for good they are a gap. So no fault can turn a delta into wrong bytes.
//!
//! What keeps a base from going while it is needed is in [`pins`](super::pins) for `latest` types, and in
//! [`is_window_passed`](Store::is_window_passed) for `all` types. [`chains`](super::bases) chooses the bases.

use std::ops::Range;

use rille_log::RunNo;
use rille_wire::RecordId;
use serde::{Deserialize, Serialize};

use super::bases::MOST_WINDOW_BITS;
use crate::record::{Content, Decoded, MAX_BODY_BYTES, MAX_HEAD_BYTES};
use crate::{Current, Span, Store};

/// Most bases are shorter than this, and take one read.
const FIRST_READ_BYTES: u64 = 1 << 10;

/// Where a record lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub run: RunNo,
    pub start: u64,
    pub end: u64,
}

impl Current {
    pub fn place(self) -> Place {
        Place { run: self.run, start: self.start, end: self.end }
    }
}

/// Why a delta cannot be read.
#[derive(Clone, Copy, Debug)]
pub enum NoBase {
    /// Some of it is damaged, or has yet to come.
    NotYet,
    /// It is void or pruned at this position of this run. `None` if no writer would have named it.
    Gone(Option<(RunNo, u64)>),
}

impl Store {
    /// The record that is stored at `place`, as one that stands by itself.
    pub(crate) fn resolve(&mut self, place: Place, stored: Content) -> Result<Content, NoBase> {
        let mut bases = Vec::new();
        let content = self.read_chain(place, stored, &mut bases);
        if self.schema.is_bulk_latest(self[place.run].name.kind) {
            match content {
                Ok(_) => std::iter::once(&place)
                    .chain(&bases)
                    .zip(&bases)
                    .for_each(|(delta, base)| self.pin(*delta, *base)),
                Err(NoBase::Gone(_)) => self.void_orphan(place),
                Err(NoBase::NotYet) => {}
            }
        }
        content
    }

    /// The places of a `latest` record that has been read, and of the bases that it builds on.
    pub fn chain(&self, place: Place) -> impl Iterator<Item = Place> {
        std::iter::successors(Some(place), |place| self.base_of(place.run, place.start))
    }

    /// Reads the record that fills `place`. If its base is gone, it becomes void only in its turn.
    pub(crate) fn fetch_before_turn(&mut self, place: Place) -> Option<Content> {
        let bytes = self.read(place.run, place.start..place.end)?.into();
        let Decoded::Whole(stored, len) = self[place.run].decode(place.start, &bytes) else { return None };
        self.read_chain(place, stored.clone(), &mut Vec::new()).ok().filter(|_| len == bytes.len())?;
        self.resolve(place, stored).ok()
    }

    /// Also lists the places of the record's bases, newest first.
    fn read_chain(
        &mut self,
        mut place: Place,
        mut stored: Content,
        bases: &mut Vec<Place>,
    ) -> Result<Content, NoBase> {
        let (mut deltas, mut rise) = (Vec::new(), 0u64);
        let own_key = std::mem::take(&mut stored.key);
        while let Some(delta) = stored.payload.as_delta() {
            let base =
                self.back_from(place, delta.distance).filter(|_| deltas.len() < rille_codec::MOST_DELTAS);
            let (run, start) = base.ok_or(NoBase::Gone(None))?;
            let end;
            (stored, end) = self.read_base(run, start)?;
            (place, rise) = (Place { run, start, end }, rise.wrapping_add(delta.version_rise));
            deltas.insert(0, delta.bytes);
            bases.push(place);
        }
        let (version, payload) = (stored.version.wrapping_add(rise), stored.payload.with_deltas(&deltas));
        Ok(Content { key: if own_key.is_empty() { stored.key } else { own_key }, version, payload })
    }

    /// Whether the whole `all` record that ends at `end` is a delta whose base the team is known to have given up.
    pub(crate) fn has_lost_base(&mut self, no: RunNo, end: u64) -> bool {
        let Err(NoBase::Gone(place)) = self.find_base(no, end) else { return false };
        // A void that is not lost was skipped as pruned.
        place.is_none_or(|(run, position)| self.given_up(run).cuts(position + 1) == Some(true))
    }

    /// Whether the record that ends at `end` is known to start at `from` or later, and for `all` its bases too.
    /// A node that lacks the base of a `latest` delta skips the delta as well.
    pub(crate) fn needs_nothing_before(&mut self, no: RunNo, end: u64, from: u64) -> bool {
        // No record or delta reaches into another boot, or further back than this.
        let reach = (MAX_BODY_BYTES + MAX_HEAD_BYTES + (1 << MOST_WINDOW_BITS)) as u64;
        let span = self[no].span_before(end);
        if from <= span.start && (span.offset == 0 || !self.is_ordered(no)) || from + reach <= end {
            return true;
        }
        let Some(start) = self.boundary_before(no, end - 1).filter(|start| (from..end - 1).contains(start))
        else {
            return false;
        };
        let mut bases = Vec::new();
        !self.is_ordered(no)
            || (self.read_base(no, start))
                .and_then(|(stored, _)| self.read_chain(Place { run: no, start, end }, stored, &mut bases))
                .is_ok_and(|_| bases.iter().all(|base| base.run == no && base.start >= from))
    }

    /// Fails if that record is an unpruned delta that cannot be read for want of its base.
    pub(crate) fn find_base(&mut self, no: RunNo, end: u64) -> Result<(), NoBase> {
        let is_lossless = |no: RunNo| self.last_void(no, u64::MAX).is_none();
        if end <= self[no].pruned
            || is_lossless(no) && self[no].parent.is_none_or(|(parent, _)| is_lossless(parent))
        {
            return Ok(());
        }
        let start = self.boundary_before(no, end - 1).ok_or(NoBase::NotYet)?;
        match self.read_base(no, start) {
            Ok((stored, _)) => self.resolve(Place { run: no, start, end }, stored).map(drop),
            Err(NoBase::NotYet) => Err(NoBase::NotYet),
            Err(NoBase::Gone(_)) => Ok(()),
        }
    }

    /// Whether the record that is `stored` at `place` is a delta whose base starts in a void.
    pub(crate) fn is_built_on_void(&self, place: Place, stored: &Content) -> bool {
        let base = stored.payload.as_delta().and_then(|delta| self.back_from(place, delta.distance));
        base.is_some_and(|(run, start)| {
            self.voids(run).contains(&start) || self[run].needless().contains(&start)
        })
    }

    /// The run and position that lie `distance` bytes before a record in its boot.
    fn back_from(&self, place: Place, distance: u64) -> Option<(RunNo, u64)> {
        let (run, first_byte) = (&self[place.run], place.start + 1);
        if place.start - run.span_at(place.start).start >= distance {
            return Some((place.run, place.start - distance));
        }
        let id = run.id_at(first_byte);
        let (no, end) =
            self.locate(RecordId { seq: id.seq.checked_sub(distance).filter(|seq| *seq > 0)?, ..id })?;
        Some((no, end - 1))
    }

    /// The durable record at `start`, and its end.
    fn read_base(&mut self, no: RunNo, start: u64) -> Result<(Content, u64), NoBase> {
        let readable_end = self.held_until(no, start);
        let (mut read, mut wanted) = (start, start + FIRST_READ_BYTES);
        while read < readable_end {
            read = wanted.min(readable_end);
            let bytes = self.read(no, start..read).ok_or(NoBase::NotYet)?;
            match self[no].decode(start, &bytes.into()) {
                Decoded::Whole(content, len) => {
                    self.keep_as_base(no, start..start + len as u64);
                    return Ok((content, start + len as u64));
                }
                Decoded::Short { needed, .. } => wanted = start + needed as u64,
                Decoded::Invalid => return Err(NoBase::Gone(None)),
            }
        }
        let may_come =
            self.gone_until(no, readable_end).is_none() || self.fetch_declined_base(no, readable_end);
        Err(if may_come { NoBase::NotYet } else { NoBase::Gone(Some((no, readable_end))) })
    }

    /// Whether no delta can need the `all` record at `place`, once each run may be pruned up to its `limit`.
    ///
    /// Each node prunes by itself, and cannot know which deltas are still to come. So the origin marks each record that
    /// it may build on with a *window*: the boot's bytes after it, up to the next multiple of 2 to the `bits`. All deltas
    /// of its chain end within that, and the record stays until the whole window could go. A record that is longer than the
    /// rest of its window is never [built on](Self::base_for).
    pub(crate) fn is_window_passed(
        &self,
        no: RunNo,
        place: &Range<u64>,
        bits: u8,
        limit: &impl Fn(&Self, RunNo) -> u64,
    ) -> bool {
        let span = self[no].span_before(place.end);
        let Some(end) = deltas_end(span, place, bits) else { return true };
        if span.position(end) <= span.end {
            return span.position(end) <= limit(self, no);
        }
        // The boot ended inside the window, unless a backup has cut it short here.
        let mut overruns = self[no].children.iter().filter(|child| self[**child].name == span.name);
        span.end <= limit(self, no)
            && overruns
                .all(|&child| self[child].end.min(self[child].span(0).position(end)) <= limit(self, child))
    }
}

/// The boot's offset by which all deltas on the `all` record at `place` end, unless it is too long to have any.
pub(crate) fn deltas_end(span: Span, place: &Range<u64>, bits: u8) -> Option<u64> {
    let end = window_end(span.offset_at(place.end), bits);
    (place.end - place.start <= span.position(end) - place.end).then_some(end)
}

/// The end of the window that has the byte at a boot's `offset`.
pub(super) fn window_end(offset: u64, bits: u8) -> u64 {
    (offset + 1).next_multiple_of(1 << bits)
}
