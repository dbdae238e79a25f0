//! Knows which stored time-sensitive records may still be alive, so that pruning spares them.
//!
//! A record has expired once it has been stored for its type's lifetime. So has all that an earlier boot stored, unless its
//! [birth](crate::births) is known, or it is the confirmed copy of a teammate's record.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rille_log::RunNo;
use rille_types::Time;
use rille_wire::intervals::Class;

use crate::runs::reader::{Reader, Step};
use crate::{Staged, Store};

/// Records that are stored within one such slice of a lifetime expire together, which bounds the memory.
const SLICES: u32 = 16;

/// What this boot has stored of one time-sensitive run.
#[derive(Default)]
pub struct Living {
    /// Oldest first: where each slice starts, and by when it has expired.
    slices: VecDeque<(u64, Time)>,
    /// For a `latest` type: the highest version of each key before `searched`, and its place.
    newest: BTreeMap<String, (u64, Range<u64>)>,
    searched: u64,
}

impl Store {
    /// Notes that the time-sensitive records among `ranges` were written by `now`.
    pub fn note_living(&mut self, now: Time, ranges: &Staged) {
        for (no, range) in ranges.iter().filter(|(_, range)| !range.is_empty()) {
            let Some(limits) = self.schema[self[*no].name.kind].limits else { continue };
            let slices = &mut self.living.entry(*no).or_default().slices;
            slices.pop_front_if(|(_, expired)| *expired <= now);
            if slices.back().is_none_or(|(_, expired)| *expired < now + limits.expiry) {
                slices.push_back((range.start, now + limits.expiry + limits.expiry / SLICES));
            }
        }
    }

    /// Notes that records of an earlier boot live until `expired`, from `start` of a run on.
    pub fn note_surviving(&mut self, no: RunNo, start: u64, expired: Time) {
        self.living.entry(no).or_default().slices.push_back((start, expired));
    }

    /// The offset before which all records of a time-sensitive run have expired.
    pub(super) fn expired_until(&self, now: Time, no: RunNo) -> u64 {
        let mut slices = self.living.get(&no).into_iter().flat_map(|living| &living.slices);
        slices.find(|(_, expired)| *expired > now).map_or(self[no].durable(), |(start, _)| *start)
    }

    /// How many more bytes of living records would still leave the room for the largest key record, once all else has gone.
    pub fn room_for_living(&self, now: Time) -> u64 {
        let living = self.living.keys().map(|&no| self.held_bytes(no, self.expired_until(now, no)..u64::MAX));
        let kept = self.room_kept_from(Class::Key) + self.largest_record();
        let room = self.log.used().saturating_add(self.log.room()).saturating_sub(kept);
        // The rest is for the table, and for the frames around them.
        (room / 3 * 2).saturating_sub(living.sum())
    }

    /// Drops the values of a time-sensitive `latest` run that have been superseded before their expiry. Reads about
    /// `most` bytes at most, and returns how many it freed.
    pub(super) fn void_superseded(&mut self, no: RunNo, most: u64) -> u64 {
        let Some(mut living) = self.living.remove(&no) else { return 0 };
        let (pruned, mut reader, mut freed) = (self[no].pruned, Reader::default(), 0);
        living.newest.retain(|_, (_, place)| place.start >= pruned);
        let start = living.searched.max(pruned);
        living.searched = start;
        while living.searched < self[no].durable().min(start + most) {
            living.searched = match reader.next(self, no, living.searched) {
                Step::Record { content, end } => {
                    let mut value = (content.version, living.searched..end);
                    let newest = living.newest.entry(content.key).or_default();
                    if value.0 >= newest.0 {
                        std::mem::swap(newest, &mut value);
                    }
                    if !value.1.is_empty() {
                        freed += value.1.end - value.1.start;
                        self.log.void(no, value.1);
                    }
                    end
                }
                Step::Gap { end } => end,
                Step::Wait { .. } => break,
            };
        }
        self.living.insert(no, living);
        freed
    }
}
