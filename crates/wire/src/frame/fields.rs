//! The fields that several items share.

use std::ops::Range;

use crate::codec::{Put, Take};

/// No run is this long, so sums of a frame's offsets cannot overflow.
pub const MOST_OFFSET: u64 = 1 << 46;

pub fn put_range(out: &mut Vec<u8>, after: u64, range: &Range<u64>) {
    out.put_varint(range.start - after);
    out.put_varint(range.end - range.start);
}

/// Never empty.
pub fn take_range(input: &mut Take, after: u64) -> Option<Range<u64>> {
    let start = after + take_offset(input)?;
    Some(start..start + take_offset(input).filter(|len| *len > 0)?)
}

pub fn take_offset(input: &mut Take) -> Option<u64> {
    input.varint().filter(|offset| *offset < MOST_OFFSET)
}
