//! Changes to runs that wait for the next commit, and their encoding as one.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::format::{BLOCK, Entry, FRAME_BYTES, FrameWriter, in_blocks};
use crate::store::{Chunk, Tail};
use crate::{RunNo, intersect};

/// What an entry usually adds to its data.
const ENTRY_BYTES: usize = 8;

#[derive(Default)]
pub struct Staged {
    /// Discards and voids. They are written first: whatever they would take from `data` is already gone.
    pub discards: Vec<Entry<'static>>,
    /// By run and offset. No two overlap.
    data: BTreeMap<(RunNo, u64), Vec<u8>>,
    data_bytes: usize,
}

impl Staged {
    pub fn bytes(&self) -> usize {
        self.data_bytes + (self.data.len() + self.discards.len()) * ENTRY_BYTES
    }

    pub fn insert(&mut self, run: RunNo, offset: u64, bytes: &[u8]) {
        self.data_bytes += bytes.len();
        match self.data.range_mut((run, 0)..(run, offset)).next_back() {
            Some((&(_, start), before)) if start + before.len() as u64 == offset => before.extend(bytes),
            _ => self.data.entry((run, offset)).or_default().extend(bytes),
        }
    }

    /// The staged parts of `range` in order, each with its bytes.
    pub fn within(&self, run: RunNo, range: &Range<u64>) -> impl Iterator<Item = (Range<u64>, &[u8])> {
        self.near(run, range).filter_map(|(&(_, start), bytes)| {
            let part = intersect(&(start..start + bytes.len() as u64), range);
            (!part.is_empty())
                .then(|| (part.clone(), &bytes[(part.start - start) as usize..(part.end - start) as usize]))
        })
    }

    /// The data that starts in `range`, after the last that starts before it.
    fn near(&self, run: RunNo, range: &Range<u64>) -> impl Iterator<Item = (&(RunNo, u64), &Vec<u8>)> {
        let before = self.data.range((run, 0)..(run, range.start)).next_back();
        before.into_iter().chain(self.data.range((run, range.start)..(run, range.end)))
    }

    pub fn remove(&mut self, run: RunNo, range: &Range<u64>) {
        let keys: Vec<_> = self.near(run, range).map(|(&key, _)| key).collect();
        for key @ (_, start) in keys {
            let mut bytes = self.data.remove(&key).expect("the key was just found");
            self.data_bytes -= bytes.len();
            let after = bytes.split_off(bytes.len().min((range.end - start) as usize));
            bytes.truncate(range.start.saturating_sub(start) as usize);
            for (offset, kept) in [(start, bytes), (range.end, after)] {
                if !kept.is_empty() {
                    self.data_bytes += kept.len();
                    self.data.insert((run, offset), kept);
                }
            }
        }
    }

    /// The ranges that are discarded and not void.
    pub fn discarded(&self) -> impl Iterator<Item = (RunNo, Range<u64>)> {
        self.discards.iter().filter_map(|entry| match entry {
            Entry::Discard(run, range) => Some((*run, range.clone())),
            _ => None,
        })
    }

    /// Leaves nothing staged.
    pub fn encode(&mut self, wall_ms: u64, commit: &mut Encoder) {
        std::mem::take(&mut self.discards).iter().for_each(|entry| commit.push(entry));
        for ((run, offset), bytes) in std::mem::take(&mut self.data) {
            commit.data(run, Chunk { offset, bytes: &bytes, wall_ms });
        }
        self.data_bytes = 0;
    }
}

/// Lays entries out in frames at the end of the tail, and indexes their data.
pub struct Encoder<'a> {
    tail: &'a mut Tail,
    frames: FrameWriter,
    /// The data in the open frame, which can be indexed only once the frame's end is known.
    unindexed: Vec<(RunNo, Range<u64>)>,
    /// The last time given in the open frame.
    wall_ms: Option<u64>,
}

impl<'a> Encoder<'a> {
    pub fn new(tail: &'a mut Tail, buffer: Vec<u8>) -> Self {
        let frames = FrameWriter::new(tail.name.salt, tail.end, buffer);
        Self { tail, frames, unindexed: Vec::new(), wall_ms: None }
    }

    /// The position in the segment that the commit has reached.
    pub fn end(&self) -> u32 {
        self.frames.span().end
    }

    /// Begins the commit with zeros up to the end of the next whole block.
    pub fn begin_with_zeros(&mut self) {
        /// The entry's tag and length.
        const HEAD: u32 = 3;
        const ZEROS: &[u8] = &[0; 2 * BLOCK as usize];
        let start = self.end() + HEAD;
        let block = start.next_multiple_of(BLOCK as u32);
        self.push(&Entry::Zeros(&ZEROS[..(block - start) as usize + BLOCK as usize]));
        self.tail.zeros = Some(block);
    }

    /// Lengthens the commit until it reaches into the last block of a file of this `length`, with times that no data follows.
    pub fn pad_to(&mut self, length: u64) {
        while in_blocks(self.end()) < length {
            self.push(&Entry::Time(u64::MAX));
            self.wall_ms = None;
        }
    }

    pub fn push(&mut self, entry: &Entry) {
        self.make_room(entry.usual_size());
        entry.encode(self.frames.buffer());
    }

    pub fn data(&mut self, run: RunNo, Chunk { mut offset, mut bytes, wall_ms }: Chunk) {
        const TWO_HEADS: usize = 2 * Entry::OVERHEAD;
        while !bytes.is_empty() {
            // Small data is kept in one frame, so that reading it verifies only that.
            self.make_room(TWO_HEADS + bytes.len().min(FRAME_BYTES / 2));
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(self.frames.room() - TWO_HEADS));
            if self.wall_ms.replace(wall_ms) != Some(wall_ms) {
                Entry::Time(wall_ms).encode(self.frames.buffer());
            }
            Entry::Data { run, offset, bytes: part }.encode(self.frames.buffer());
            self.unindexed.push((run, offset..offset + part.len() as u64));
            offset += part.len() as u64;
        }
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.index_frame();
        self.tail.end = self.end();
        self.frames.finish()
    }

    fn make_room(&mut self, size: usize) {
        if self.frames.is_too_full_for(size) {
            self.index_frame();
            self.frames.cut();
            self.wall_ms = None;
        }
    }

    fn index_frame(&mut self) {
        for (run, range) in self.unindexed.drain(..) {
            self.tail.index.add(run, range, self.frames.span());
        }
    }
}
