//! Records on their way to the log.

use std::collections::VecDeque;
use std::mem::take;

use bytes::Bytes;

/// The bytes of some records, one after another. A large payload stays in the buffer that it came in.
#[derive(Default)]
pub struct Encoded {
    /// None is empty.
    pieces: VecDeque<Bytes>,
    in_pieces: usize,
    /// What follows the pieces.
    pub(super) end: Vec<u8>,
}

impl Encoded {
    /// Copying a smaller payload costs less than keeping track of it.
    pub(super) const SHARED_BYTES: usize = 4 << 10;

    pub fn len(&self) -> usize {
        self.in_pieces + self.end.len()
    }

    /// Adds bytes without copying them.
    pub(super) fn share(&mut self, bytes: Bytes) {
        for piece in [take(&mut self.end).into(), bytes].into_iter().filter(|piece| !piece.is_empty()) {
            self.in_pieces += piece.len();
            self.pieces.push_back(piece);
        }
    }

    /// Takes the first `count` bytes, in pieces.
    pub(super) fn take(&mut self, mut count: usize) -> impl Iterator<Item = Bytes> {
        self.share(Bytes::new());
        std::iter::from_fn(move || {
            let first = self.pieces.front_mut().filter(|_| count > 0)?;
            let piece = first.split_to(count.min(first.len()));
            self.pieces.pop_front_if(|first| first.is_empty());
            self.in_pieces -= piece.len();
            count -= piece.len();
            Some(piece)
        })
    }
}
