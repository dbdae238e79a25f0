//! Codes rows of one length, such as a cloud's points or a scan's ranges, a column of up to four bytes at a time.
//!
//! The stream is the row's length, where the rows start and how many there are, the other bytes behind their length in
//! the [sparse](crate::sparse) form, and then each column: its [`Method`], and its bytes behind their length.

mod layout;

use pco::ChunkConfig;
use pco::standalone::{simple_compress, simple_decompress_into};

use self::layout::{Layout, best_lag};
use crate::{deflate, put_sized, put_varint, sparse, take_sized, take_varint};

/// The bytes of a column. The last one of a row may have fewer.
const WIDTH: usize = 4;

/// How a column is coded. In the stream these are 0, 1, and 1 more than the lag.
#[derive(Clone, Copy)]
enum Method {
    /// For the few values of a depth camera.
    Deflate,
    /// Pcodec, which finds the step of a sensor that measures in steps.
    Floats,
    /// Pcodec, on the differences from the row so far back. A lidar's lasers take turns.
    Differences(usize),
}

impl Method {
    fn number(self) -> usize {
        match self {
            Self::Deflate => 0,
            Self::Floats => 1,
            Self::Differences(lag) => lag + 1,
        }
    }

    fn of(number: usize) -> Self {
        [Self::Deflate, Self::Floats].get(number).copied().unwrap_or_else(|| Self::Differences(number - 1))
    }

    fn encode(self, column: &[u32]) -> Option<Vec<u8>> {
        let (config, cells) = (ChunkConfig::default(), column.iter().copied());
        match self {
            Self::Deflate => Some(deflate::encode(&cells.flat_map(u32::to_le_bytes).collect::<Vec<_>>())),
            Self::Floats => simple_compress(&cells.map(f32::from_bits).collect::<Vec<_>>(), &config).ok(),
            Self::Differences(lag) => {
                let earlier = std::iter::repeat_n(0, lag).chain(cells.clone());
                let steps: Vec<_> =
                    cells.zip(earlier).map(|(cell, earlier)| cell.wrapping_sub(earlier) as i32).collect();
                simple_compress(&steps, &config).ok()
            }
        }
    }

    fn decode(self, bytes: &[u8], rows: usize) -> Option<Vec<u32>> {
        let column: Vec<_> = match self {
            Self::Deflate => deflate::decode(bytes, rows * WIDTH)
                .ok()?
                .as_chunks()
                .0
                .iter()
                .copied()
                .map(u32::from_le_bytes)
                .collect(),
            Self::Floats => numbers(bytes, rows)?.into_iter().map(f32::to_bits).collect(),
            Self::Differences(lag) => {
                let mut column: Vec<_> = numbers(bytes, rows)?.into_iter().map(i32::cast_unsigned).collect();
                (lag..rows).for_each(|row| column[row] = column[row].wrapping_add(column[row - lag]));
                column
            }
        };
        (column.len() == rows).then_some(column)
    }
}

fn numbers<T: pco::data_types::Number>(bytes: &[u8], count: usize) -> Option<Vec<T>> {
    let mut numbers = vec![T::default(); count];
    (simple_decompress_into(bytes, &mut numbers).ok()?.n_processed == count).then_some(numbers)
}

/// The stream of `bytes` behind `head`, if they seem to have rows.
pub fn encode(head: &[u8], bytes: &[u8]) -> Option<Vec<u8>> {
    let attempt = |layout: Layout| {
        let mut out = head.to_vec();
        [layout.row_bytes, layout.start, layout.rows]
            .into_iter()
            .for_each(|number| put_varint(&mut out, number));
        put_sized(
            &mut out,
            &sparse::encode(&[&bytes[..layout.start], &bytes[layout.end()?..]].concat(), &[]),
        );
        for field in layout.fields() {
            let column = layout.column(bytes, field);
            let methods = [Method::Floats, Method::Deflate]
                .into_iter()
                .chain(best_lag(&column).map(Method::Differences));
            let tries = methods.filter_map(|method| Some((method, method.encode(&column)?)));
            let (method, coded) = tries.min_by_key(|(_, coded)| coded.len())?;
            put_varint(&mut out, method.number());
            put_sized(&mut out, &coded);
        }
        Some(out)
    };
    Layout::guess(bytes).into_iter().filter_map(attempt).min_by_key(Vec::len)
}

pub fn decode(mut stream: &[u8], len: usize) -> Option<Vec<u8>> {
    let stream = &mut stream;
    let mut number = || take_varint(stream).ok();
    let layout = Layout { row_bytes: number()?, start: number()?, rows: number()? };
    let table = layout.start..layout.end().filter(|end| *end <= len)?;
    let mut bytes =
        sparse::decode(take_sized(stream).ok()?, &[], len).filter(|it| it.len() + table.len() == len)?;
    bytes.splice(table.start..table.start, std::iter::repeat_n(0, table.len()));
    for field in layout.fields() {
        let column = Method::of(take_varint(stream).ok()?).decode(take_sized(stream).ok()?, layout.rows)?;
        for (row, cell) in bytes[table.clone()].chunks_exact_mut(layout.row_bytes).zip(column) {
            row[field.clone()].copy_from_slice(&cell.to_le_bytes()[..field.len()]);
        }
    }
    stream.is_empty().then_some(bytes)
}
