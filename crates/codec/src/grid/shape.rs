//! How a payload's bytes form a grid, and how the encoder finds that out. Only the first is part of the format.

use super::labels::{self, MOST_LABELS};
use super::measures;
use super::number::{Kind, Number};
use super::range::{CERTAIN, Channel};

pub const LONGEST_ROW: usize = 1 << 14;
const MOST_CHANNELS: usize = 8;
/// How many blocks of how many bytes show the size of a cell.
const BLOCKS: usize = 24;
const BLOCK_BYTES: usize = 64;
/// How many edges show the length of a row.
const EDGES: usize = 48;

/// The whole rows end `tail` bytes before the payload does. What comes before them is taken for a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub number: Number,
    pub tail: usize,
    /// How many numbers take turns, as the colours of a pixel or the coordinates of a point do. Each is a grid.
    pub channels: usize,
    pub row: usize,
    pub is_measured: bool,
}

impl Shape {
    pub const ANY: Self = Self { number: Number::BYTE, tail: 0, channels: 1, row: 1, is_measured: false };

    /// Whatever the stream says, the shape fits a payload of `len` bytes.
    pub fn code(self, channel: &mut impl Channel, len: usize) -> Self {
        let mut index = 0;
        if channel.bit(self.number != Number::BYTE, CERTAIN / 2) {
            let others = Number::ALL[1..].iter().position(|number| *number == self.number).unwrap_or(0);
            index = 1 + channel.uniform(others as u64, Number::ALL.len() as u64 - 2) as usize;
        }
        let number = Number::ALL[index];
        let is_measured = channel.bit(self.is_measured, if index == 0 { CERTAIN / 16 } else { CERTAIN / 2 });
        let side = (len / number.bytes).isqrt();
        let is_square = (self.tail, self.channels, self.row) == (0, 1, side);
        let (tail, channels, row) = match channel.bit(is_square, CERTAIN * 7 / 8) {
            true => (0, 0, side as u64),
            false => (
                channel.uniform(self.tail as u64, (number.bytes - 1).min(len) as u64) as usize,
                channel.number(self.channels as u64 - 1).min(MOST_CHANNELS as u64 - 1) as usize,
                channel.number(self.row as u64),
            ),
        };
        Self {
            number,
            tail,
            channels: channels + 1,
            row: row.clamp(1, LONGEST_ROW as u64) as usize,
            is_measured,
        }
    }

    /// The one or two shapes that are worth a try. There is none if the bytes do not look like a grid.
    pub fn guess(bytes: &[u8], has_base: bool) -> Vec<Self> {
        let (cell, tail) = cell_and_tail(bytes);
        let grid = &bytes[(bytes.len() - tail) % cell..bytes.len() - tail];
        let sample = busiest(grid, super::BAND_CELLS * cell);
        let number = number(sample, cell);
        let channels = channels(&number.read(sample, 1));
        let cells = number.read(sample, channels);
        let (row, recurs) = row(&cells, grid.len() / cell / channels);

        let blank = measures::blank_of([&cells[..]]);
        let (mut edges, mut known_pairs, mut steps, mut small_steps) = (0, 0, 0, 0);
        for pair in cells.windows(2) {
            let (is_edge, is_known) = (pair[0] != pair[1], pair[0] != blank && pair[1] != blank);
            edges += usize::from(is_edge);
            known_pairs += usize::from(is_known);
            steps += usize::from(is_edge && is_known);
            small_steps += usize::from(is_edge && is_known && pair[0].abs_diff(pair[1]) <= 2);
        }
        if !recurs && !has_base && cell * channels == 1 && edges * 4 > cells.len() * 3 {
            return Vec::new();
        }
        let values = labels::distinct(&cells).map_or(MOST_LABELS + 1, |values| values.len());
        let is_rough = steps * 4 > known_pairs * 3 && (cell > 1 || edges * 2 > cells.len());
        let is_gentle = small_steps * 4 > steps * 3;
        let may_be_labels =
            values <= MOST_LABELS && (cell == 1 || values <= 8 || values * 24 <= edges || !is_rough);
        let may_be_measured =
            !may_be_labels || values > 4 && (is_rough || is_gentle) || values * 2 > MOST_LABELS;
        let modes = [(false, may_be_labels), (true, may_be_measured)].into_iter().filter(|(_, may)| *may);
        modes.map(|(is_measured, _)| Self { number, tail, channels, row, is_measured }).collect()
    }
}

fn is_flat(block: &[u8]) -> bool {
    block.len() <= 8 || block[8..] == block[..block.len() - 8]
}

/// The piece of at most `len` bytes in which most goes on.
pub fn busiest(bytes: &[u8], len: usize) -> &[u8] {
    let activity = |piece: &&[u8]| piece.chunks(BLOCK_BYTES).filter(|block| !is_flat(block)).count();
    if bytes.len() <= len { bytes } else { bytes.rchunks_exact(len).max_by_key(activity).unwrap_or(bytes) }
}

/// The cut into cells that leaves the least news in each.
fn cell_and_tail(bytes: &[u8]) -> (usize, usize) {
    let busy: Vec<_> = bytes.rchunks_exact(BLOCK_BYTES).filter(|block| !is_flat(block)).collect();
    let news = |&(cell, tail, distance): &(usize, usize, usize)| {
        let (mut bits, mut seen, mut values) = (0, [None; 256], 1u32);
        for block in busy.iter().step_by(busy.len() / BLOCKS + 1) {
            let ending_at = |end: usize| {
                u64::from_le_bytes(*block[..end].last_chunk().expect("8 bytes")) >> (64 - 8 * cell)
            };
            for end in (16 - tail + cell..=BLOCK_BYTES - tail).step_by(cell) {
                let value = ending_at(end);
                let Some(step) = value.abs_diff(ending_at(end - distance)).checked_ilog2() else { continue };
                let is_new = seen[labels::slot(value as i64)].replace(value) != Some(value);
                values += u32::from(is_new);
                bits += 3 + if is_new { step } else { step.min(values.ilog2()) };
            }
        }
        // A larger cell has to be clearly better, and so has one that makes no square or ends before the payload.
        let is_square = (bytes.len() / cell).isqrt().pow(2) * cell == bytes.len();
        bits * (12 + cell.ilog2() + 2 * u32::from(!is_square) + u32::from(tail > 0))
    };
    let cuts = [(1, 0), (2, 0), (4, 0), (8, 0), (2, 1), (4, 1), (4, 2), (4, 3), (8, 4)];
    // Three colours would pass for cells of two bytes.
    let cuts = cuts.into_iter().map(|(cell, tail)| (cell, tail, cell)).chain([(1, 0, 3)]);
    cuts.min_by_key(news).map_or((1, 0), |(cell, tail, _)| (cell, tail))
}

fn number(bytes: &[u8], cell: usize) -> Number {
    let of = |kind| Number { bytes: cell, kind };
    let tops = || bytes.chunks_exact(cell).map(|bytes| bytes[cell - 1]);
    // The first byte of a float between 2 to the -31 and 2 to the 33, or of a NaN.
    let floats = || tops().filter(|top| matches!(top & 0x7f, 0x30..0x50 | 0x7f) && *top != 0xff).count();
    let others = || bytes.chunks_exact(cell).filter(|bytes| bytes.iter().any(|byte| *byte != 0)).count();
    if cell == 8 || cell == 4 && floats() * 2 > others() {
        return of(Kind::Float);
    }
    // Signed numbers cross zero by small steps. A byte of all ones is more often a blank.
    let jumps = |flip: u8| -> u64 {
        let pairs = tops().zip(tops().skip(1)).filter(|pair| cell > 1 || pair.0.max(pair.1) != 0xff);
        pairs.map(|(left, right)| u64::from((left ^ flip).abs_diff(right ^ flip))).sum()
    };
    of(if jumps(0x80) < jumps(0) { Kind::Signed } else { Kind::Unsigned })
}

/// The distance at which cells are clearly more alike than next to each other, or else 1.
fn channels(cells: &[i64]) -> usize {
    let places = (MOST_CHANNELS..cells.len()).step_by((cells.len() / 256) | 1);
    let news = |&distance: &usize| {
        let step =
            |at: usize| cells[at].abs_diff(cells[at - distance]).checked_ilog2().map_or(0, |bits| bits + 3);
        (places.clone().map(step).sum::<u32>() + 100) * if distance == 1 { 64 } else { 76 + distance as u32 }
    };
    (1..=MOST_CHANNELS).min_by_key(news).expect("there are distances")
}

/// The distance at which the edges between `cells` recur best, and whether they clearly do. The grid has `count`.
fn row(cells: &[i64], count: usize) -> (usize, bool) {
    let side = count.isqrt().clamp(1, LONGEST_ROW);
    let longest =
        (cells.len() / 6).min(if side * side == count { 4 * side } else { LONGEST_ROW }).min(LONGEST_ROW);
    let edges: Vec<_> = (longest + 1..cells.len()).filter(|at| cells[*at] != cells[at - 1]).collect();
    let shift = cells.iter().fold(0, |all, cell| all | cell.unsigned_abs()).max(1).ilog2().saturating_sub(29);
    let narrow: Vec<_> = cells.iter().map(|cell| (cell >> shift) as i32).collect();
    // The cost of a distance is at `longest` less that distance.
    let mut costs = vec![1u32; longest];
    for &at in edges.iter().step_by(edges.len() / EDGES + 1) {
        let (left, right) = (narrow[at - 1], narrow[at]);
        let step = left.abs_diff(right).min(1 << 28) as i32;
        let cost = |value: i32, other: i32| {
            let gap = value.wrapping_sub(other).wrapping_abs();
            u32::from(gap > 0) + u32::from(gap > step / 2) + u32::from(gap > step) + u32::from(gap > step * 3)
        };
        let earlier = narrow[at - longest - 1..].iter().zip(&narrow[at - longest..]);
        for (sum, (first, second)) in costs.iter_mut().zip(earlier) {
            *sum = sum.wrapping_add(cost(left, *first) + cost(right, *second));
        }
    }
    // A square is likeliest, and then rows that fill the payload. Short rows look good in any smooth grid.
    let doubt = |row: usize| match () {
        () if row * row == count => 8,
        () if row < 8 => 18,
        () if count.is_multiple_of(row) => 12,
        () => 15,
    };
    match (1..=longest).min_by_key(|row| (costs[longest - row] + 4) * doubt(*row)) {
        Some(row) if !edges.is_empty() => {
            (row, costs[longest - row] as usize * longest * 4 < costs.iter().sum::<u32>() as usize * 3)
        }
        _ => (side, true),
    }
}
