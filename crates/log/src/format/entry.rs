//! What frames hold.

use std::borrow::Cow;
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::{BLOCK, LAST_SEGMENT, Salt, SegmentNo};
use crate::RunNo;
use crate::store::Segment;

/// One change. The order of the variants and of their fields is part of the format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry<'a> {
    /// The wall clock, in milliseconds, at which the frame's following data was first committed.
    Time(u64),
    Data {
        run: RunNo,
        offset: u64,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    Discard(RunNo, Range<u64>),
    Void(RunNo, Range<u64>),
    Put {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
    Delete {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
    },
    /// The segment holds nothing that is needed any more.
    Removed(SegmentNo),
    /// This commit is the segment's last.
    Sealed,
    /// In a checkpoint: all that is known of a run.
    Run {
        run: RunNo,
        held: Ranges,
        voids: Ranges,
        discarded_below: u64,
    },
    /// In a checkpoint: a sealed segment.
    Segment(Cow<'a, Segment>),
    /// In a checkpoint: the first segment that it does not cover.
    Tail(SegmentNo),
    /// After [`Sealed`](Self::Sealed): the salt of the next segment.
    Next(Salt),
    /// Zeros that have their frame to themselves. Its last block can be a hole in the file, which [shows a restore](crate::witness).
    Zeros(#[serde(with = "serde_bytes")] &'a [u8]),
}

/// What an entry of a checkpoint is about. A later entry on the same subject replaces it.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Subject<'a> {
    Key(&'a [u8]),
    Run(RunNo),
    Segment(SegmentNo),
    Tail,
}

impl<'a> Entry<'a> {
    /// An upper bound on the bytes that an entry of a segment takes beside its key, value or data.
    pub const OVERHEAD: usize = 26;

    pub fn encode(&self, out: &mut Vec<u8>) {
        postcard::to_io(self, out).expect("writing to a vector cannot fail");
    }

    /// Yields the entries of `bytes`, and stops at any that makes no sense.
    pub fn decode_all(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> + Clone {
        std::iter::from_fn(move || {
            let entry: Self;
            (entry, bytes) = postcard::take_from_bytes(Some(bytes).filter(|rest| !rest.is_empty())?).ok()?;
            entry.is_sound().then_some(entry)
        })
    }

    /// The most that the entry takes, unless it is one that only checkpoints hold.
    pub fn usual_size(&self) -> usize {
        Self::OVERHEAD
            + match self {
                Self::Data { bytes, .. } | Self::Delete { key: bytes } => bytes.len(),
                Self::Put { key, value } => key.len() + value.len(),
                _ => 0,
            }
    }

    fn is_sound(&self) -> bool {
        match self {
            Self::Data { offset, bytes, .. } => offset.checked_add(bytes.len() as u64) > Some(*offset),
            Self::Discard(_, range) | Self::Void(_, range) => !range.is_empty(),
            Self::Segment(segment) => segment.name.number < LAST_SEGMENT && segment.is_sound(),
            Self::Tail(number) => *number < LAST_SEGMENT,
            Self::Zeros(bytes) => bytes.len() as u64 >= BLOCK && bytes.iter().all(|byte| *byte == 0),
            _ => true,
        }
    }

    fn subject(&self) -> Option<Subject<'a>> {
        match self {
            Self::Put { key, .. } | Self::Delete { key } => Some(Subject::Key(key)),
            Self::Run { run, .. } => Some(Subject::Run(*run)),
            Self::Segment(segment) => Some(Subject::Segment(segment.name.number)),
            Self::Removed(number) => Some(Subject::Segment(*number)),
            Self::Tail(_) => Some(Subject::Tail),
            _ => None,
        }
    }
}

/// The last entry on each subject, table entries first and in key order.
pub fn keep_newest<'a>(entries: impl Iterator<Item = Entry<'a>>) -> Vec<Entry<'a>> {
    let mut entries: Vec<_> = entries.collect();
    entries.sort_by(|left, right| left.subject().cmp(&right.subject()));
    entries.dedup_by(|newer, older| {
        let same = newer.subject() == older.subject();
        if same {
            std::mem::swap(newer, older);
        }
        same
    });
    entries
}

/// A set of ranges, each as its distance from the one before and its length.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ranges(Box<[(u64, u64)]>);

impl From<&RangeSet<u64>> for Ranges {
    fn from(set: &RangeSet<u64>) -> Self {
        let mut end = 0;
        let step = |range: &Range<u64>| {
            (range.start - std::mem::replace(&mut end, range.end), range.end - range.start)
        };
        Self(set.iter().map(step).collect())
    }
}

impl From<Ranges> for RangeSet<u64> {
    fn from(Ranges(steps): Ranges) -> Self {
        let ranges = steps.iter().scan(0, |end: &mut u64, &(distance, length)| {
            let start = end.checked_add(distance)?;
            *end = start.checked_add(length)?;
            Some(start..*end)
        });
        ranges.filter(|range| !range.is_empty()).collect()
    }
}
