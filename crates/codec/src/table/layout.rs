//! Where a payload's rows and columns lie, and how the encoder finds that out.

use std::ops::Range;

use super::WIDTH;

/// The longest row, in bytes. PCL's largest usual point has 48.
const MOST_ROW_BYTES: usize = 64;
/// How many bytes show the length of a row, and how many rows show anything else.
const SAMPLED_BYTES: usize = 1024;
const SAMPLED_ROWS: usize = 128;
/// Numbers that do not fit hide a sensor's step from Pcodec, unless they are few among many. So a short table is also
/// tried without its first bytes, which cover a ROS message's header.
const HEADER_BYTES: usize = 80;
const SHORT_ROWS: usize = 2048;
/// The longest period that is looked for, in rows. It is the width of a large depth image.
const LONGEST_LAG: usize = 1280;

#[derive(Clone, Copy)]
pub struct Layout {
    pub row_bytes: usize,
    pub start: usize,
    pub rows: usize,
}

impl Layout {
    /// Where the rows end. `None` for a layout that no encoder makes.
    pub fn end(self) -> Option<usize> {
        let is_sound = self.rows > 0 && (WIDTH..=MOST_ROW_BYTES).contains(&self.row_bytes);
        self.rows.checked_mul(self.row_bytes)?.checked_add(self.start).filter(|_| is_sound)
    }

    /// The bytes of each column, within a row.
    pub fn fields(self) -> impl Iterator<Item = Range<usize>> {
        (0..self.row_bytes).step_by(WIDTH).map(move |first| first..self.row_bytes.min(first + WIDTH))
    }

    pub fn column(self, bytes: &[u8], field: Range<usize>) -> Vec<u32> {
        (0..self.rows).map(|row| self.cell(bytes, row, field.clone())).collect()
    }

    fn cell(self, bytes: &[u8], row: usize, field: Range<usize>) -> u32 {
        bytes[self.start + row * self.row_bytes..][field]
            .iter()
            .rfold(0, |cell, byte| cell << 8 | u32::from(*byte))
    }

    /// The layouts that are worth a try.
    pub fn guess(bytes: &[u8]) -> Vec<Self> {
        let Some(row_bytes) = row_bytes(bytes) else { return Vec::new() };
        let from =
            |start: usize| Self { row_bytes, start, rows: bytes.len().saturating_sub(start) / row_bytes };
        // A column that starts within a number has that number's noisy bytes at its top.
        let news = |layout: &Self| -> u32 {
            let cell = |row, field: &Range<usize>| layout.cell(bytes, row, field.clone());
            let of_row =
                |row| layout.fields().map(move |field| step_bits(cell(row, &field), cell(row - 1, &field)));
            spread(1..layout.rows, SAMPLED_ROWS).flat_map(of_row).sum()
        };
        let best = (0..row_bytes).map(from).min_by_key(news).expect("a row has bytes");
        let headless = from(best.start + HEADER_BYTES.next_multiple_of(row_bytes));
        [best].into_iter().chain((1..SHORT_ROWS).contains(&headless.rows).then_some(headless)).collect()
    }
}

/// The shortest distance at which bytes recur about as often as at any, if they clearly do, and a row can be that long.
fn row_bytes(bytes: &[u8]) -> Option<usize> {
    // A stretch of one byte recurs at every distance.
    let places: Vec<_> =
        spread(MOST_ROW_BYTES..bytes.len(), SAMPLED_BYTES).filter(|at| bytes[*at] != bytes[at - 1]).collect();
    let recurring =
        |distance: usize| places.iter().filter(|at| bytes[**at] == bytes[**at - distance]).count();
    let counts: Vec<_> = (1..=MOST_ROW_BYTES).map(recurring).collect();
    let most = counts.iter().copied().max().filter(|most| most * 8 > places.len())?;
    Some(1 + counts.iter().position(|count| count * 10 >= most * 9)?).filter(|distance| *distance >= WIDTH)
}

/// The distance at which a long column's cells are most alike.
pub fn best_lag(column: &[u32]) -> Option<usize> {
    let places: Vec<_> = spread(LONGEST_LAG..column.len(), SAMPLED_ROWS).collect();
    let news = |lag: &usize| places.iter().map(|at| step_bits(column[*at], column[at - lag])).sum::<u32>();
    (1..=LONGEST_LAG).take_while(|_| column.len() >= SHORT_ROWS).min_by_key(news)
}

fn step_bits(cell: u32, other: u32) -> u32 {
    u32::BITS - cell.abs_diff(other).leading_zeros()
}

/// At most `count` places in a range, in no period that a row could share.
fn spread(range: Range<usize>, count: usize) -> impl Iterator<Item = usize> {
    /// A prime above any payload's length, so that no place comes twice.
    const STRIDE: u64 = 2_654_435_761;
    let len = range.len() as u64;
    (0..len.min(count as u64)).map(move |index| range.start + (index * STRIDE % len) as usize)
}
