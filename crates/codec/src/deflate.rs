//! Deflate, for what is no grid.
//!
//! The tag is the *cell*. With cell 0 the stream holds the payload. Versions before 0.4 also wrote cells 1, 2 and 4:
//! the differences between cells of that many bytes, first those of their first bytes, then of their second, and so on.

use miniz_oxide::inflate::{TINFLStatus, decompress_to_vec_with_limit};

use crate::Error;

/// Level 1 makes an occupancy grid two thirds larger, and higher levels gain little.
const LEVEL: u8 = 6;

pub fn encode(bytes: &[u8]) -> Vec<u8> {
    [&[0], &miniz_oxide::deflate::compress_to_vec(bytes, LEVEL)[..]].concat()
}

pub fn decode(coded: &[u8], limit: usize) -> Result<Vec<u8>, Error> {
    let [cell @ (0 | 1 | 2 | 4), stream @ ..] = coded else { return Err(Error::Invalid) };
    let bytes = decompress_to_vec_with_limit(stream, limit).map_err(|error| match error.status {
        TINFLStatus::HasMoreOutput => Error::TooLarge,
        _ => Error::Invalid,
    })?;
    Ok(if *cell == 0 { bytes } else { sums(&bytes, usize::from(*cell)) })
}

fn sums(planes: &[u8], cell: usize) -> Vec<u8> {
    let (mut bytes, mut differences) = (vec![0; planes.len()], planes.iter());
    for plane in 0..cell {
        let mut sum = 0u8;
        for (byte, difference) in bytes.iter_mut().skip(plane).step_by(cell).zip(&mut differences) {
            sum = sum.wrapping_add(*difference);
            *byte = sum;
        }
    }
    bytes
}
