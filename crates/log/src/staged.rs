//! Changes to runs that wait for the next commit, and their encoding as one.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::format::{Entry, FRAME_BYTES, FrameWriter};
use crate::store::Tail;
use crate::{RunNo, intersect};

/// What an entry usually adds to its data.
const ENTRY_BYTES: usize = 8;

#[derive(Default)]
pub struct Staged {
    /// Discards and voids. They are written first: whatever they would take from `data` is already gone.
    pub discards: Vec<Entry<'static>>,
    /// By run and offset. No two overlap.
    data: BTreeMap<(RunNo, u64), Bytes>,
    data_bytes: usize,
}

impl Staged {
    pub fn bytes(&self) -> usize {
        self.data_bytes + (self.data.len() + self.discards.len()) * ENTRY_BYTES
    }

    pub fn insert(&mut self, run: RunNo, offset: u64, bytes: Bytes) {
        self.data_bytes += bytes.len();
        self.data.insert((run, offset), bytes);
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
    fn near(&self, run: RunNo, range: &Range<u64>) -> impl Iterator<Item = (&(RunNo, u64), &Bytes)> {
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

    /// Leaves nothing staged.
    pub fn encode(&mut self, wall_ms: u64, commit: &mut Encoder) {
        std::mem::take(&mut self.discards).iter().for_each(|entry| commit.push(entry));
        let pieces = Vec::from_iter(std::mem::take(&mut self.data));
        for adjacent in
            pieces.chunk_by(|((run, start), bytes), (next, _)| (*run, start + bytes.len() as u64) == *next)
        {
            let ((run, offset), _) = adjacent[0];
            commit.data(run, offset, wall_ms, adjacent.iter().map(|(_, bytes)| &bytes[..]));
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

    pub fn push(&mut self, entry: &Entry) {
        self.make_room(entry.usual_size());
        entry.encode(self.frames.buffer());
    }

    /// Adds the bytes of `pieces`, which follow each other from `offset` on.
    pub fn data<'p>(
        &mut self,
        run: RunNo,
        mut offset: u64,
        wall_ms: u64,
        mut pieces: impl Iterator<Item = &'p [u8]> + Clone,
    ) {
        const TWO_HEADS: usize = 2 * Entry::OVERHEAD;
        let (mut left, mut piece) = (pieces.clone().map(<[u8]>::len).sum::<usize>(), &[][..]);
        while left > 0 {
            // Small data is kept in one frame, so that reading it verifies only that.
            self.make_room(TWO_HEADS + left.min(FRAME_BYTES / 2));
            let size = left.min(self.frames.room() - TWO_HEADS);
            let out = self.frames.buffer();
            if self.wall_ms.replace(wall_ms) != Some(wall_ms) {
                Entry::Time(wall_ms).encode(out);
            }
            Entry::start_data(run, offset, size, out);
            let end = out.len() + size;
            while piece.len() < end - out.len() {
                out.extend(piece);
                piece = pieces.next().expect("the pieces have `left` bytes");
            }
            let last;
            (last, piece) = piece.split_at(end - out.len());
            out.extend(last);
            self.unindexed.push((run, offset..offset + size as u64));
            (offset, left) = (offset + size as u64, left - size);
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
