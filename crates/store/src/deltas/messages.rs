//! Codes the small records of a bulk `all` stream, such as transforms, against an earlier one that is like them.
//!
//! Many deltas share one base, whatever their keys, and none builds on another. That takes under a microsecond, so it is
//! done as a record gets its place. A stream without likenesses is stored as it is.

use std::collections::VecDeque;
use std::ops::Range;

use rille_log::RunNo;

use super::payload::Payload;
use crate::Store;
use crate::record::{Content, MOST_OVERHEAD_BYTES};

/// The sizes of a message, in bytes. On less, naming the base takes most of the gain. More is likelier to be a grid.
const MESSAGE_BYTES: Range<usize> = 24..1024;
/// A stream may mix a few kinds of message, each with a base and its successor.
const MOST_BASES: usize = 8;
/// A base gets a successor once the stream has grown by this many bytes. That costs a percent, and spares far reads.
const BASE_LIFE_BYTES: u64 = 16 << 10;
/// How many unlike messages are compared with one sample, and so the longest cycle of kinds that is noticed.
const SAMPLE_LIFE: usize = 8;
/// What a delta takes to name its base, at most.
const LINK_BYTES: usize = 4;

/// What this boot has lately written to one stream.
#[derive(Default)]
pub struct Likenesses {
    /// Oldest first.
    bases: VecDeque<SharedBase>,
    /// A message that is no base, and how many have been unlike it since.
    sample: Vec<u8>,
    misses: usize,
}

struct SharedBase {
    key: String,
    message: Vec<u8>,
    place: Range<u64>,
    /// No delta on it may end after this.
    last_end: u64,
}

/// Whether a payload is coded as a message. A longer one has its key's deltas, unless it follows that key in its batch.
pub fn is_message(len: usize, repeats_key: bool) -> bool {
    MESSAGE_BYTES.contains(&len) && (len < super::bases::LEAST_BYTES || repeats_key)
}

/// In how many bytes a message differs from a base, if they have a third in common.
fn difference(message: &[u8], base: &[u8]) -> Option<usize> {
    let same = message.iter().zip(base).filter(|(byte, other)| byte == other).count();
    (same * 3 >= message.len()).then_some(message.len() - same)
}

impl Likenesses {
    /// Whether a message that is like no base is like a recent one.
    fn recurs(&mut self, message: &[u8]) -> bool {
        let recurs = difference(message, &self.sample).is_some();
        if !recurs && self.misses.is_multiple_of(SAMPLE_LIFE) {
            message.clone_into(&mut self.sample);
        }
        self.misses = if recurs { 0 } else { self.misses + 1 };
        recurs
    }
}

impl Store {
    /// [Reserves](Self::reserve) a place for a write whose plain payload is `message`.
    pub fn reserve_message(
        &mut self,
        no: RunNo,
        content: &Content,
        message: &[u8],
        out: &mut Vec<u8>,
    ) -> Range<u64> {
        let kind = self[no].name.kind;
        let mut stream = std::mem::take(self.chains.likenesses.entry(kind).or_default());
        let start = self[no].end;
        let end = start + (content.key.len() + message.len() + MOST_OVERHEAD_BYTES) as u64;
        let staged = self.log.held(no).last().map_or(0, |held| held.end);
        stream
            .bases
            .retain(|base| end <= base.last_end && (base.place.end > staged || self.holds(no, &base.place)));
        // A delta without a key has its base's.
        let fitting = stream.bases.iter().filter(|base| base.key.is_empty() || !content.key.is_empty());
        let alike = fitting.filter_map(|base| Some((difference(message, &base.message)?, base)));
        let has_young_base = alike.clone().any(|(_, base)| start - base.place.end < BASE_LIFE_BYTES);
        let best = alike
            .filter(|(_, base)| base.place.end <= staged && self.can_be_base(no, &base.place))
            .min_by_key(|(bytes, _)| *bytes);
        let place = if has_young_base {
            let delta = best.and_then(|(_, base)| self.delta_on(no, base, content, message));
            self.reserve(no, delta.as_ref().unwrap_or(content), out)
        } else if best.is_some() || stream.recurs(message) {
            let base = Content { payload: Payload::coded(rille_codec::message(message)), ..content.clone() };
            let (place, last_end) = self.reserve_base(no, &base, out);
            // Holders prune a base at once if it is longer than the rest of its window, so none may build on it.
            let last_end = if place.end - place.start <= last_end - place.end { last_end } else { place.end };
            if stream.bases.len() == MOST_BASES {
                stream.bases.pop_front();
            }
            stream.bases.push_back(SharedBase {
                key: base.key,
                message: message.into(),
                place: place.clone(),
                last_end,
            });
            place
        } else {
            self.reserve(no, content, out)
        };
        self.chains.likenesses.insert(kind, stream);
        place
    }

    /// How a message is stored on a base, if that is smaller and safe.
    fn delta_on(
        &mut self,
        no: RunNo,
        base: &SharedBase,
        content: &Content,
        message: &[u8],
    ) -> Option<Content> {
        let delta = rille_codec::sparse::encode(message, &base.message);
        (delta.len() + LINK_BYTES < content.payload.bytes.len() && self.secure_base(no, &base.place)).then(
            || Content {
                key: if content.key == base.key { String::new() } else { content.key.clone() },
                version: 0,
                payload: Payload::delta(self[no].end - base.place.start, 0, &delta),
            },
        )
    }
}
