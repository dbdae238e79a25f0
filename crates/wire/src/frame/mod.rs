//! The frame format, as `crates/wire/format.md` describes it. The protocol sees only parsed values.

mod boots;
mod bulletin;
mod fields;
mod given_up;
mod handshake;
mod introduction;
mod item;
mod label;
mod nodes;
mod parity;
mod past;
mod pipes;
mod preamble;
mod probe;
mod recall;
mod runs;
mod said;
mod schedule;
mod seal;
mod sighting;
mod tag;
#[cfg(test)]
mod tests;
mod urgent;
mod values;
mod wall_clock;
mod wants;

pub use boots::Boots;
pub use bulletin::*;
pub use given_up::GivenUp;
pub use handshake::{CommandRange, Handshake, HandshakeItem, RobotsPast};
pub use introduction::Introduction;
pub use item::{Item, Terms};
pub use label::{Ancestry, Label, Meaning, RunName};
pub use nodes::extra_set_bytes;
pub use parity::{Parity, ParityItem, SYMBOL_NUMBERS, SymbolName};
pub use past::{ClockState, FeedName, HandoverState, PastItem};
pub use pipes::{Cost, Direct, DirectKind, FineClock, PipeAnswer, PipeNews, PipeQuestion};
pub use preamble::{Congestion, Preamble};
pub use probe::{Probe, ShortKey, Subject};
pub use recall::RecallItem;
pub use runs::*;
pub use schedule::{Bid, CLOCK_TICK_MICROS, Clock, FrameReceipt, Schedule, TableEntry};
pub use seal::{Envelope, LAST_STAMP, SEAL_BYTES, Sealer, TICK_MICROS};
pub use sighting::Sighting;
pub use urgent::*;
pub use values::*;
pub use wall_clock::WallClock;
pub use wants::*;

use self::said::Said;
use crate::FrameBytes;
use crate::codec::Take;

/// Parses a decrypted body, or gives `None` if any of it is malformed.
pub fn parse(body: &[u8]) -> Option<(Preamble, Vec<Item<'_>>)> {
    let mut input = Take(body);
    let preamble = Preamble::decode(&mut input)?;
    let (mut items, mut said) = (Vec::with_capacity(8), Said::default());
    while !input.0.is_empty() {
        items.extend(Item::decode(&mut input, &mut said)?);
    }
    Some((preamble, items))
}

/// A frame being filled.
#[derive(Clone)]
pub struct Draft {
    buffer: Vec<u8>,
    /// Where in it the body starts.
    header_bytes: usize,
    limit: usize,
    /// The room that is kept for a later item.
    reserved: usize,
    said: Said,
    pub bytes: FrameBytes,
}

impl Draft {
    /// Starts a frame whose UDP payload will be at most `frame_bytes`.
    pub fn new(preamble: Preamble, frame_bytes: usize) -> Self {
        let mut buffer = Vec::with_capacity(frame_bytes);
        buffer.resize(seal::HEADER_BYTES, 0);
        preamble.encode(&mut buffer);
        let header = (buffer.len() + seal::TAG_BYTES) as u64;
        Self {
            buffer,
            header_bytes: seal::HEADER_BYTES,
            limit: frame_bytes - seal::TAG_BYTES,
            reserved: 0,
            said: Said::default(),
            bytes: FrameBytes { header, ..Default::default() },
        }
    }

    /// Lengthens the header, so that the frame can have a stamp between two ticks.
    pub fn allow_fine_stamp(&mut self) {
        self.buffer.insert(0, 0);
        self.header_bytes += 1;
        self.bytes.header += 1;
    }

    /// Leaves the boot and most of the stamp out of the header.
    pub fn shorten_header(&mut self) {
        let saved = std::mem::replace(&mut self.header_bytes, seal::SHORT_HEADER_BYTES) - self.header_bytes;
        self.buffer.drain(..saved);
        self.bytes.header -= saved as u64;
    }

    pub fn is_terse(&self) -> bool {
        self.header_bytes == seal::SHORT_HEADER_BYTES
    }

    /// The bytes that the frame has so far, with its tag.
    pub fn size(&self) -> usize {
        self.buffer.len() + seal::TAG_BYTES
    }

    pub fn room(&self) -> usize {
        self.limit.saturating_sub(self.buffer.len() + self.reserved)
    }

    /// Fills the frame with zeros, up to a size of `bytes`.
    pub fn pad(&mut self, bytes: usize) {
        // The item takes three bytes itself.
        if let Some(zeros) = bytes.saturating_sub(self.size()).min(self.room()).checked_sub(3) {
            self.push(&Item::Schedule(Schedule::Padding(zeros.try_into().unwrap_or(u16::MAX))));
        }
    }

    /// Lets the frame grow by at most `bytes` more.
    pub fn limit_room(&mut self, bytes: usize) {
        self.limit = self.limit.min(self.buffer.len().saturating_add(bytes));
    }

    /// Keeps `bytes` of the room free until they are [released](Self::release).
    pub fn reserve(&mut self, bytes: usize) {
        self.reserved = bytes;
    }

    /// Returns whether any room was reserved.
    pub fn release(&mut self) -> bool {
        std::mem::take(&mut self.reserved) > 0
    }

    /// Adds `item` if it fits.
    pub fn push(&mut self, item: &Item) -> bool {
        self.push_sparing(item, 0)
    }

    /// Adds `item` if that leaves room for `spare` bytes more.
    pub fn push_sparing(&mut self, item: &Item, spare: usize) -> bool {
        let before = self.buffer.len();
        let fits = self.said.attempt(|said| {
            item.encode(&mut self.buffer, said);
            self.buffer.len() + spare + self.reserved <= self.limit
        });
        if !fits {
            self.buffer.truncate(before);
            return false;
        }
        let size = (self.buffer.len() - before) as u64;
        tracing::trace!(size, "{item:?}");
        match item {
            Item::Part(_) | Item::Parity(ParityItem::Sum(_)) => self.bytes.urgent += size,
            Item::Mix(mix) => {
                self.bytes.bulk += mix.body.len() as u64;
                self.bytes.header += size - mix.body.len() as u64;
            }
            _ => self.bytes.control += size,
        }
        true
    }
}
