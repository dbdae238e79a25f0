//! Payloads as they are stored and sent: coded by `rille-codec`, where that makes them smaller.
//!
//! The first byte of a coded payload is the codec's tag, or starts one of two forms that never leave the store: a
//! [delta](super::join) on an earlier record, and a payload that is marked with its window.

use bytes::Bytes;
use rille_types::MAX_RECORD_BYTES;
use rille_wire::codec::{Put, Take};

use crate::table::Checksum;

/// With the bits of a window added, and then a payload of the codec's.
const WINDOW: u8 = 64;
/// Added to a delta's distance, so that the first byte of that varint is at least this.
const DELTA: u8 = 128;
/// A delta that is not smaller than this share of the whole payload is not worth the longer read.
const MOST_DELTA_PERCENT: usize = 85;
/// A chain is stored whole if its base goes, and in a copy. Beyond this it must not be longer than its plain payload,
/// by which a record's size is limited and its room is counted.
const FREE_CHAIN_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Payload {
    pub(crate) bytes: Bytes,
    pub(crate) compressed: bool,
}

/// An earlier record that a write may be coded against.
#[derive(Debug)]
pub struct Base {
    /// Its position in this boot's run.
    pub(crate) start: u64,
    pub(crate) version: u64,
    pub(crate) payload: Payload,
    /// The most that the deltas of its chain may take, in percent of a whole version's bytes.
    pub(super) percent: usize,
}

/// What is known of a write's coded payload.
#[derive(Debug)]
pub struct Coded {
    /// The length of what the application wrote.
    pub(crate) len: usize,
    /// If there is one, the payload is the base's with one more delta.
    pub(super) base: Option<Base>,
}

/// A payload that is stored without its base.
pub(super) struct Delta {
    /// From the start of its base to its own start, and how much higher its version is.
    pub distance: u64,
    pub version_rise: u64,
    pub bytes: Bytes,
}

impl Base {
    pub fn stored_len(&self) -> usize {
        self.payload.bytes.len()
    }

    /// `bytes` as one more delta on this, or else coded whole if that has been tried.
    fn extend(&self, bytes: &[u8]) -> Result<Payload, Option<Vec<u8>>> {
        let links = rille_codec::links(&self.payload.bytes).map_err(|_| rille_codec::encode(bytes))?;
        let delta = self.payload.clone().open().and_then(|old| rille_codec::encode_delta(bytes, &old));
        let delta = delta.ok_or_else(|| rille_codec::encode(bytes))?;
        let all_deltas = links[1..].iter().map(|link| link.len()).sum::<usize>() + delta.len();
        let is_worthwhile = |whole: usize| {
            delta.len() * 100 <= whole * MOST_DELTA_PERCENT && all_deltas * 100 <= whole * self.percent
        };
        // A tile seldom shrinks, so the chain's first version mostly settles the matter.
        if !is_worthwhile(links[0].len()) || delta.len() * 2 > links[0].len() {
            let whole = rille_codec::encode(bytes);
            if !is_worthwhile(whole.as_ref().map_or(bytes.len(), Vec::len)) {
                return Err(whole);
            }
        }
        let chain = Payload::coded(rille_codec::chain(links.into_iter().chain([&delta[..]])));
        if chain.is_oversized(bytes.len()) { Err(rille_codec::encode(bytes)) } else { Ok(chain) }
    }
}

impl Payload {
    pub fn plain(bytes: Bytes) -> Self {
        Self { bytes, compressed: false }
    }

    /// Codes `bytes`, by themselves or against `base`, if that saves enough. It takes up to 0.2 ms for each kilobyte.
    pub fn code(bytes: &[u8], base: Option<Base>) -> Option<(Self, Coded)> {
        let len = bytes.len();
        match base.as_ref().map_or_else(|| Err(rille_codec::encode(bytes)), |base| base.extend(bytes)) {
            Ok(chain) => Some((chain, Coded { len, base })),
            Err(whole) => Some((Self::coded(whole?), Coded { len, base: None })),
        }
    }

    pub(super) fn coded(bytes: Vec<u8>) -> Self {
        Self { bytes: bytes.into(), compressed: true }
    }

    fn is_oversized(&self, plain_len: usize) -> bool {
        self.compressed && self.bytes.len() > plain_len.max(FREE_CHAIN_BYTES)
    }

    /// The plain payload, if this is a longer chain than any node would read. Versions up to 0.4.0 let chains grow so.
    pub(crate) fn flattened(&self) -> Option<Self> {
        self.is_oversized(MAX_RECORD_BYTES).then(|| self.clone().open().map(Self::plain))?
    }

    /// Never zero, and the same for a copy.
    pub(crate) fn checksum(&self) -> Checksum {
        let flat = self.flattened();
        (xxhash_rust::xxh3::xxh3_64(&flat.as_ref().unwrap_or(self).bytes) as u16).max(1).to_le_bytes()
    }

    fn tag(&self) -> Option<u8> {
        self.bytes.first().copied().filter(|_| self.compressed)
    }

    /// The stored form of a chain's last delta.
    pub(super) fn last_delta(&self, distance: u64, version_rise: u64) -> Option<Self> {
        Some(Self::delta(distance, version_rise, rille_codec::links(&self.bytes).ok()?.last()?))
    }

    pub(super) fn delta(distance: u64, version_rise: u64, bytes: &[u8]) -> Self {
        let mut stored = Vec::new();
        stored.put_varint(distance + u64::from(DELTA));
        stored.put_varint(version_rise);
        stored.extend_from_slice(bytes);
        Self::coded(stored)
    }

    pub(super) fn as_delta(&self) -> Option<Delta> {
        let mut input = self.tag().filter(|tag| *tag >= DELTA).map(|_| Take(&self.bytes))?;
        let (distance, version_rise) = (input.varint()?.checked_sub(DELTA.into())?, input.wide_varint()?);
        Some(Delta { distance, version_rise, bytes: self.bytes.slice_ref(input.0) })
    }

    /// The stored form of a payload that deltas may build on, until the end of its window.
    pub(super) fn in_window(&self, bits: u8) -> Self {
        Self::coded([&[WINDOW + bits], &self.bytes[..]].concat())
    }

    pub(crate) fn window_bits(&self) -> Option<u8> {
        self.tag().filter(|tag| (WINDOW..DELTA).contains(tag)).map(|tag| tag - WINDOW)
    }

    /// Makes a payload that stands by itself of a stored one that is no delta, and the deltas that follow it.
    pub(crate) fn with_deltas(&self, deltas: &[Bytes]) -> Self {
        let bytes = self.bytes.slice(usize::from(self.window_bits().is_some())..);
        match deltas {
            [] => Self { bytes, ..*self },
            _ => Self::coded(rille_codec::chain(std::iter::once(&bytes).chain(deltas).map(Bytes::as_ref))),
        }
    }

    /// The length of what the application wrote, if that is known without opening it.
    pub fn written_len(&self) -> Option<usize> {
        if self.compressed { rille_codec::decoded_len(&self.bytes) } else { Some(self.bytes.len()) }
    }

    /// What the application wrote.
    pub fn open(self) -> Option<Bytes> {
        if self.compressed {
            rille_codec::decode(&self.bytes, MAX_RECORD_BYTES).ok()
        } else {
            Some(self.bytes)
        }
    }

    /// The same, if it takes no more than inflating `limit` bytes.
    pub fn open_quickly(&self, limit: usize) -> Option<Bytes> {
        if self.compressed {
            rille_codec::decode_quickly(&self.bytes, limit)
        } else {
            Some(self.bytes.clone())
        }
    }
}
