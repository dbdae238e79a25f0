//! The bytes and names of the files, as `crates/log/format.md` describes them.

mod entry;
mod frame;
mod scan;
mod tear;

use std::ops::Range;

pub use entry::{Entry, keep_newest};
pub use frame::{FRAME_BYTES, Frame, FrameWriter, Salt, proof_of_sync};
pub use scan::Scan;
use serde::{Deserialize, Serialize};
pub use tear::is_ruined;

use crate::OpenError;

/// The version of the format that this code reads and writes.
pub const VERSION: u32 = 1;
/// The size of the header that starts each file. Frames follow it.
pub const FIRST_FRAME: u32 = 16;
/// The unit in which disks give out room, and lose data.
pub const BLOCK: u64 = 4096;
/// What the tail holds ahead of its commits. Any byte would do that is several bits from what failing disks return, which is
/// all zeros or all ones.
pub const FILLER: u8 = 0xc6;
const MAGIC: &[u8; 8] = b"RILLELOG";

pub const CHECKPOINTS: [&str; 2] = ["checkpoint-a", "checkpoint-b"];
pub const NEW_CHECKPOINTS: [&str; 2] = ["checkpoint-a-new", "checkpoint-b-new"];
pub const RESERVE: &str = "reserve";
/// The file with the second proof of the last commit.
pub const SYNCED: &str = "synced";

/// Positions in a file.
pub type Span = Range<u32>;
/// A segment's place in the series.
pub type SegmentNo = u32;
/// No log gets this far, so a higher number is not a segment's, and counting on cannot overflow.
const LAST_SEGMENT: SegmentNo = 1 << 31;

/// The salt is part of the name, so that no damage to a segment's contents can take it away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentName {
    pub number: SegmentNo,
    pub salt: Salt,
}

impl SegmentName {
    pub fn file(self) -> String {
        format!("{:010}-{:016x}.log", self.number, self.salt.0)
    }

    pub fn index_file(self) -> String {
        format!("{:010}-{:016x}.index", self.number, self.salt.0)
    }

    /// The segment that a segment file or an index file belongs to.
    pub fn parse(file: &str) -> Option<Self> {
        let (number, salt) = file.split_once('.')?.0.split_once('-')?;
        let name = Self { number: number.parse().ok()?, salt: Salt(u64::from_str_radix(salt, 16).ok()?) };
        (name.number < LAST_SEGMENT && (file == name.file() || file == name.index_file())).then_some(name)
    }
}

pub fn header() -> Vec<u8> {
    header_of(VERSION)
}

fn header_of(version: u32) -> Vec<u8> {
    let mut header = [&MAGIC[..], &version.to_le_bytes()].concat();
    header.extend(crc32fast::hash(&header).to_le_bytes());
    header
}

/// Whether the file's header is intact. An intact header of another version is an error.
pub fn header_is_intact(file: &str, bytes: &[u8]) -> Result<bool, OpenError> {
    let version =
        bytes.get(MAGIC.len()..).and_then(<[u8]>::first_chunk).map(|word| u32::from_le_bytes(*word));
    match version.filter(|&version| bytes.starts_with(&header_of(version))) {
        Some(VERSION) => Ok(true),
        Some(version) => Err(OpenError::Version { file: file.to_owned(), version }),
        None => Ok(false),
    }
}

/// Whether a byte may be room that was set aside, and never written by a commit.
pub fn is_blank(byte: u8) -> bool {
    byte == 0 || byte == FILLER
}

/// The room that a file of this size takes.
pub fn in_blocks(size: impl Into<u64>) -> u64 {
    size.into().next_multiple_of(BLOCK)
}
