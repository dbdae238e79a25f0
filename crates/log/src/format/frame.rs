//! Frames: the unit of checksumming. A commit is one or more frames in a row.

use serde::{Deserialize, Serialize};

use super::Span;

/// The size at which a frame is cut. It is what a small read costs, and what a flipped bit takes with it.
pub const FRAME_BYTES: usize = 4096;
pub const HEADER_BYTES: usize = 16;
/// The size of a header's first word, which depends only on the salt and the position.
pub const MARK_BYTES: usize = 4;
const ENDS_COMMIT: u32 = 1 << 31;

/// A file's secret. A frame is valid only under its salt and at its position, so neither a copy of the log
/// nor a crafted payload can pass for a frame when the reader looks for the end of a damaged stretch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Salt(pub u64);

impl Salt {
    fn mark(self, position: u32) -> u32 {
        self.0 as u32 ^ position
    }

    fn checksum(self, frame: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial((self.0 >> 32) as u32);
        hasher.update(&frame[8..]);
        hasher.finalize()
    }

    /// Fills in the header that `frame` starts with.
    fn stamp(self, frame: &mut [u8], position: u32, commit_start: u32, flags: u32) {
        let length = (frame.len() - HEADER_BYTES) as u32;
        frame[..4].copy_from_slice(&self.mark(position).to_le_bytes());
        frame[8..12].copy_from_slice(&commit_start.to_le_bytes());
        frame[12..16].copy_from_slice(&(length | flags).to_le_bytes());
        let checksum = self.checksum(frame);
        frame[4..8].copy_from_slice(&checksum.to_le_bytes());
    }
}

/// A header that fits its place. The rest of its frame may be missing or wrong.
pub struct Header {
    checksum: u32,
    commit_start: u32,
    /// That of the whole frame.
    pub size: usize,
    pub ends_commit: bool,
}

impl Header {
    pub fn parse(salt: Salt, position: u32, bytes: &[u8]) -> Option<Self> {
        let (words, _) = bytes.first_chunk::<HEADER_BYTES>()?.as_chunks();
        let [mark, checksum, commit_start, length] = [0, 1, 2, 3].map(|word| u32::from_le_bytes(words[word]));
        let (size, ends_commit) =
            (HEADER_BYTES + (length & !ENDS_COMMIT) as usize, length & ENDS_COMMIT != 0);
        let fits = mark == salt.mark(position) && commit_start <= position;
        fits.then_some(Self { checksum, commit_start, size, ends_commit })
    }
}

/// A frame whose checksum is right.
pub struct Frame<'a> {
    pub span: Span,
    /// Where its commit starts. Everything before that had been synced when the frame was written.
    pub commit_start: u32,
    pub ends_commit: bool,
    pub body: &'a [u8],
}

impl<'a> Frame<'a> {
    pub fn size_with(body_bytes: usize) -> u32 {
        (HEADER_BYTES + body_bytes) as u32
    }

    /// The frame at the start of `bytes`, which lie at `position` in their file.
    pub fn parse(salt: Salt, position: u32, bytes: &'a [u8]) -> Option<Self> {
        let Header { checksum, commit_start, size, ends_commit } = Header::parse(salt, position, bytes)?;
        let frame = bytes.get(..size)?;
        let (span, body) = (position..position.checked_add(size as u32)?, &frame[HEADER_BYTES..]);
        (checksum == salt.checksum(frame)).then_some(Self { span, commit_start, ends_commit, body })
    }
}

/// An empty frame, written after an fsync and overwritten by the next commit. Without it, damage to the last
/// commit could not be told from a write that a power cut tore.
pub fn proof_of_sync(salt: Salt, position: u32) -> [u8; HEADER_BYTES] {
    let mut frame = [0; HEADER_BYTES];
    salt.stamp(&mut frame, position, position, 0);
    frame
}

/// Encodes one commit.
pub struct FrameWriter {
    salt: Salt,
    start: u32,
    bytes: Vec<u8>,
    /// Where in `bytes` the frame being filled starts.
    open: usize,
}

impl FrameWriter {
    /// A commit that will be written at `start`, built in an empty buffer.
    pub fn new(salt: Salt, start: u32, mut bytes: Vec<u8>) -> Self {
        bytes.resize(HEADER_BYTES, 0);
        Self { salt, start, bytes, open: 0 }
    }

    /// The open frame, as far as it is filled.
    pub fn span(&self) -> Span {
        let end =
            u32::try_from(self.start as usize + self.bytes.len()).expect("a commit is smaller than 2 GiB");
        self.start + self.open as u32..end
    }

    /// Bytes that still fit in the open frame.
    pub fn room(&self) -> usize {
        FRAME_BYTES.saturating_sub(self.span().len())
    }

    /// The body of the open frame is the end of this.
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }

    /// Whether so many bytes belong in a new frame. An entry too big for any gets an oversized one to itself.
    pub fn is_too_full_for(&self, size: usize) -> bool {
        self.room() < size && self.span().len() > HEADER_BYTES
    }

    /// Closes the open frame and starts another.
    pub fn cut(&mut self) {
        self.close(0);
        self.open = self.bytes.len();
        self.bytes.resize(self.open + HEADER_BYTES, 0);
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.close(ENDS_COMMIT);
        self.bytes
    }

    fn close(&mut self, flags: u32) {
        let position = self.span().start;
        self.salt.stamp(&mut self.bytes[self.open..], position, self.start, flags);
    }
}
