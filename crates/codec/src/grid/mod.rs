//! A context-modelling coder for grids, alone or against an earlier version of the same size.
//!
//! Invariants:
//! - Only integers are used, and `usize` never enters the stream, so every machine codes alike.
//! - Everything here but [`Shape::guess`] is format 1, with the prior. A change to it needs a new format.
//! - A decoder makes a bounded number of decisions for each cell, whatever the stream holds, and never panics.

mod labels;
mod measures;
pub mod model;
mod number;
mod plane;
pub mod questions;
pub mod range;
mod regression;
mod shape;

use self::model::Model;
use self::number::Number;
use self::range::{Channel, Decoder, Encoder};
pub use self::shape::{Shape, busiest};

/// A large grid is coded in bands of rows with at most this many cells, which bounds the memory that it takes.
const BAND_CELLS: usize = 1 << 17;

/// The stream of `bytes` behind `head`, in the best shape that is found. `base` has their length.
pub fn encode(head: &[u8], bytes: &[u8], base: Option<&[u8]>) -> Option<Vec<u8>> {
    let attempt = |shape| {
        let mut encoder = Encoder::after(head.to_vec());
        code(&mut encoder, shape, &mut bytes.to_vec(), base).map(|()| encoder.finish())
    };
    let shapes = Shape::guess(bytes, base.is_some());
    // The guess rests on a part of the cells, and the rest may have too many values to be labels.
    let measured = || attempt(Shape { is_measured: true, ..*shapes.first()? });
    shapes.iter().copied().filter_map(attempt).min_by_key(Vec::len).or_else(measured)
}

/// `base` has `len` bytes.
pub fn decode(stream: &[u8], len: usize, base: Option<&[u8]>) -> Option<Vec<u8>> {
    let (mut decoder, mut bytes) = (Decoder::new(stream), vec![0; len]);
    code(&mut decoder, Shape::ANY, &mut bytes, base)?;
    decoder.is_at_end().then_some(bytes)
}

/// Encodes `bytes`, or decodes into them.
pub fn code<C: Channel>(channel: &mut C, shape: Shape, bytes: &mut [u8], base: Option<&[u8]>) -> Option<()> {
    let shape = shape.code(channel, bytes.len());
    let (end, row_cells) = (bytes.len() - shape.tail, shape.row * shape.channels);
    let row_bytes = row_cells * shape.number.bytes;
    let (start, band_bytes) = (end % row_bytes, BAND_CELLS / row_cells * row_bytes);
    let bands = (start..end).step_by(band_bytes).map(|first| (shape, first..end.min(first + band_bytes)));
    let loose = [0..start, end..bytes.len()].into_iter().filter(|part| !part.is_empty());
    for (shape, part) in loose.map(|part| (Shape { row: part.len(), ..Shape::ANY }, part)).chain(bands) {
        code_band(channel, shape, &mut bytes[part.clone()], base.map(|base| &base[part]))?;
    }
    Some(())
}

fn code_band<C: Channel>(channel: &mut C, shape: Shape, bytes: &mut [u8], base: Option<&[u8]>) -> Option<()> {
    let Shape { number, channels, row, is_measured, .. } = shape;
    for first in 0..channels {
        let read = |bytes: &[u8]| number.read(&bytes[first * number.bytes..], channels);
        let mut band = Band { number, row, cells: read(bytes), base: base.map(read) };
        match is_measured {
            true => measures::code(channel, &mut band),
            false => labels::code(channel, &mut band)?,
        }
        if !C::KNOWS {
            number.write(&band.cells, &mut bytes[first * number.bytes..], channels);
        }
    }
    Some(())
}

/// Whole rows of one channel's ordinals.
struct Band {
    number: Number,
    row: usize,
    cells: Vec<i64>,
    base: Option<Vec<i64>>,
}

/// Lets a row that is just as expected take one decision.
struct Rows {
    kind: u32,
    /// The last answers, behind a leading 1.
    history: u32,
}

impl Rows {
    fn new(has_base: bool, is_measured: bool) -> Self {
        Self { kind: model::bits([has_base, is_measured]), history: 1 }
    }

    fn code<T: PartialEq>(&mut self, model: &mut Model<impl Channel>, expected: &[T], row: &[T]) -> bool {
        let edges = expected.iter().zip(&expected[1..]).filter(|(left, right)| left != right).count();
        let busyness = (edges + 1).ilog2().min(7);
        let recent = if self.history < 1 << 8 { self.history } else { self.history & 0x7f | 0x80 };
        let features = [recent << 2 | self.kind, (self.history & 7) << 5 | busyness << 2 | self.kind];
        let contexts = [self.history & 1, self.history & 15];
        let is_same = model.code(&questions::SAME_ROW, features, contexts, expected == row);
        self.history =
            (self.history << 1 | u32::from(is_same)) & 0xff | u32::from(self.history >= 1 << 7) << 8;
        is_same
    }
}
