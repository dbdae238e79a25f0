//! Reads a run's durable records in order.

use bytes::{Buf, Bytes};
use rille_log::RunNo;

use crate::Store;
use crate::deltas::join::{NoBase, Place};
use crate::record::{self, Content, Decoded, MAX_BODY_BYTES, MAX_HEAD_BYTES};

const READ_AHEAD_BYTES: usize = 64 << 10;
/// After a record of this size only the next one's head is read ahead. More would mostly be read again.
const LARGE_BYTES: usize = 4 << 10;
/// A record that starts further back than this from a place inside it has a checksum in its head.
const NEAR_BYTES: u64 = 2 << 10;

pub enum Step {
    /// A record, which ends at `end`.
    Record { content: Content, end: u64 },
    /// The bytes up to `end` hold no whole record: they were superseded, pruned or lost.
    Gap { end: u64 },
    /// Nothing can be read until the run is durable up to `needed`.
    Wait { needed: u64 },
}

/// Keeps the bytes that it has read ahead.
#[derive(Default)]
pub struct Reader {
    place: (RunNo, u64),
    buffer: Bytes,
}

impl Store {
    /// Where a reader stands that has read all of a run that is here. The last record may be incomplete. While the disk
    /// fails to show where that starts, the reader stands behind it, and is told of a gap. A `latest` stream shows no gaps, so there
    /// it stands before all received values that have yet to be entered.
    pub fn last_boundary(&mut self, no: RunNo) -> u64 {
        let (kind, durable) = (self[no].name.kind, self[no].durable());
        let is_whole = !self.schema.is_bulk(kind) || self.is_of_this_boot(no, durable);
        match self.schema.is_tabled(kind) {
            true if is_whole && self.has_unread_values(kind) => durable,
            true => self[no].applied,
            false => self.boundary_before(no, durable).unwrap_or(durable),
        }
    }

    /// The start of the record that the durable `offset` lies inside. Otherwise, or if that start is gone, `offset`.
    /// `None` while the disk fails to read what that takes.
    pub fn boundary_before(&mut self, no: RunNo, offset: u64) -> Option<u64> {
        let (mut reader, mut place) = (Reader::default(), offset.saturating_sub(NEAR_BYTES));
        let mut boundary = (place == 0).then_some(0);
        while place < offset
            && let Step::Record { end, .. } | Step::Gap { end } = reader.skim(self, no, place)
            && end <= offset
        {
            (place, boundary) = (end, Some(end));
        }
        let start = boundary.or_else(|| self.start_of_large(no, offset)).unwrap_or(offset);
        (place == offset || !self.has_failed_reads(no)).then_some(start)
    }

    /// The start of a large record that `offset` lies inside. Only its head's checksum can show it.
    fn start_of_large(&mut self, no: RunNo, offset: u64) -> Option<u64> {
        let (span, held) = (self[no].span_before(offset), self.log.held(no).get(&(offset - 1))?.clone());
        let first =
            held.start.max(span.start).max(offset.saturating_sub((MAX_BODY_BYTES + MAX_HEAD_BYTES) as u64));
        // The search reads all that has arrived of the record, so it is made only once.
        let glimpsed = &self[no].glimpsed;
        if (first..offset).contains(&glimpsed.start) && offset <= glimpsed.end {
            return (offset < glimpsed.end).then_some(glimpsed.start);
        }
        let mut end = offset;
        while end > first {
            let start = end.saturating_sub(READ_AHEAD_BYTES as u64).max(first);
            let bytes = self.read(no, start..held.end.min(end + MAX_HEAD_BYTES as u64))?;
            for place in (start..end).rev() {
                let least = ((offset - place) as usize).saturating_sub(MAX_HEAD_BYTES);
                if let Some(size) = record::large_size(
                    &span.name,
                    span.offset_at(place),
                    &bytes[(place - start) as usize..],
                    least,
                ) {
                    return (place + size as u64 > offset).then_some(place);
                }
            }
            end = start;
        }
        None
    }

    /// The run's end, if the bytes from `offset` up to it may be the rest of a record whose start is gone.
    ///
    /// Only the next record shows where such a remnant ends, so a reader waits in it. None may ever follow.
    pub fn end_of_remnant(&mut self, no: RunNo, offset: u64) -> Option<u64> {
        let end = self[no].end;
        let start = self.last_void(no, end).filter(|_| offset < end && self.is_ordered(no))?.end;
        let is_remnant = start <= offset
            && self.readable_until(no, start) == end
            && self.is_whole(no, end) == Some(false)
            && self[no].glimpsed.start != start;
        is_remnant.then_some(end)
    }

    /// Whether no part of the durable record that ends at `end` is void. `None` if damage hides that.
    pub fn is_whole(&mut self, no: RunNo, end: u64) -> Option<bool> {
        let Some(void) = self.last_void(no, end) else {
            return Some(true);
        };
        if void.end >= end || void.end < self[no].dropped() {
            return Some(void.end < end);
        }
        // Many waits may ask about the same void, and the record after it may be large.
        if self[no].remnant.start != void.end {
            let next_start = match Reader::default().skim(self, no, void.end) {
                Step::Record { .. } => void.end,
                Step::Gap { end } => end,
                Step::Wait { .. } => {
                    let is_damaged = self.events.contains(&crate::StoreEvent::Damaged(no));
                    return (!is_damaged && !self.has_failed_reads(no)).then_some(false);
                }
            };
            self.runs.get_mut(no).remnant = void.end..next_start;
        }
        Some(self[no].remnant.end < end)
    }
}

impl Reader {
    /// What follows `offset`. A delta comes with its base, or counts as the wait or the gap that its base is.
    pub fn next(&mut self, store: &mut Store, no: RunNo, offset: u64) -> Step {
        match self.skim(store, no, offset) {
            Step::Record { content, end } => {
                match store.resolve(Place { run: no, start: offset, end }, content) {
                    Ok(content) => Step::Record { content, end },
                    Err(NoBase::NotYet) => Step::Wait { needed: offset + 1 },
                    Err(NoBase::Gone(_)) => Step::Gap { end },
                }
            }
            step => step,
        }
    }

    /// The same with each record as it is stored, for callers that only look for their places.
    pub fn skim(&mut self, store: &mut Store, no: RunNo, offset: u64) -> Step {
        if let Some(end) = store.gone_until(no, offset) {
            return Step::Gap { end };
        }
        let readable_end = store.readable_until(no, offset);
        let after_gap = offset > 0 && store.gone_until(no, offset - 1).is_some();
        match self.decode(store, no, offset, readable_end) {
            Some(Decoded::Whole(content, len)) => Step::Record { content, end: offset + len as u64 },
            Some(Decoded::Short { needed, sure }) if sure || !after_gap => {
                match store.gone_until(no, readable_end) {
                    Some(end) => Step::Gap { end },
                    None => Step::Wait { needed: offset + needed as u64 },
                }
            }
            Some(_) => self.search(store, no, offset, readable_end),
            None => Step::Wait { needed: offset + 1 },
        }
    }

    /// Finds the first record after `offset`, which is in the middle of one whose start is gone.
    fn search(&mut self, store: &mut Store, no: RunNo, offset: u64, readable_end: u64) -> Step {
        let searched = store[no].searched.clone();
        for start in if searched.start == offset { searched.end } else { offset }..readable_end {
            match self.decode(store, no, start, readable_end) {
                Some(Decoded::Whole(..) | Decoded::Short { sure: true, .. }) => {
                    return Step::Gap { end: start };
                }
                Some(Decoded::Invalid) if store[no].searched == (offset..start) || start == offset => {
                    store.runs.get_mut(no).searched = offset..start + 1;
                }
                // A short record may start here, unless a whole one is found within it.
                Some(_) => {}
                None => return Step::Wait { needed: offset + 1 },
            }
        }
        match store.gone_until(no, readable_end) {
            Some(end) => Step::Gap { end },
            None => Step::Wait { needed: readable_end + 1 },
        }
    }

    /// Decodes at `offset`, reading as much as that takes. `None` if the disk failed.
    fn decode(&mut self, store: &mut Store, no: RunNo, offset: u64, readable_end: u64) -> Option<Decoded> {
        let (buffered_run, start) = self.place;
        match offset.checked_sub(start) {
            Some(skip) if buffered_run == no && skip <= self.buffer.len() as u64 => {
                self.buffer.advance(skip as usize)
            }
            _ => self.buffer = Bytes::new(),
        }
        self.place = (no, offset);
        let readable = usize::try_from(readable_end - offset).unwrap_or(usize::MAX);
        loop {
            let glimpsed = &store[no].glimpsed;
            // A record that is still coming in would otherwise be read again each time that it grows.
            let size = (glimpsed.end - glimpsed.start) as usize;
            let decoded = match glimpsed.start == offset && self.buffer.len() < size {
                true => Decoded::Short { needed: size, sure: true },
                false => store[no].decode(offset, &self.buffer),
            };
            let Decoded::Short { needed, sure } = decoded else { return Some(decoded) };
            if sure {
                store.runs.get_mut(no).glimpsed = offset..offset + needed as u64;
            }
            let lacks_head = !sure && self.buffer.len() < MAX_HEAD_BYTES;
            if self.buffer.len() >= readable || needed > readable && !lacks_head {
                return Some(decoded);
            }
            let len = if needed >= LARGE_BYTES { needed + MAX_HEAD_BYTES } else { READ_AHEAD_BYTES };
            self.buffer = store.read(no, offset..offset + len.min(readable) as u64)?.into();
        }
    }

    /// Frees the buffer.
    pub fn rest(&mut self) {
        self.buffer = Bytes::new();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{content, store_with_run};

    #[test]
    fn a_record_is_whole_behind_a_fragment_that_looks_like_the_start_of_a_longer_one() {
        let (mut store, no) = store_with_run();
        let name = store[no].name;
        // These two bytes announce a body of 124.
        let (mut first, mut second) = (Vec::new(), Vec::new());
        record::encode(&name, 0, &content(&[0xf0, 0x03]), &mut first);
        record::encode(&name, first.len() as u64, &content(b"whole"), &mut second);
        store.put_void(no, &(0..1));
        store.put(no, 1, &[&first[1..], &second].concat());
        store.learn_end(no, 1000);
        let staged = store.take_staged();
        store.settle(staged);
        let step = Reader::default().skim(&mut store, no, 1);
        assert!(matches!(step, Step::Gap { end } if end == first.len() as u64));
        assert_eq!(store.is_whole(no, first.len() as u64), Some(false));
        assert_eq!(store.is_whole(no, (first.len() + second.len()) as u64), Some(true));
    }
}
