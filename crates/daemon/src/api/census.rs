//! Counts the items of a request before it is decoded. One of two bytes takes up to a hundred in memory.

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use tonic::{Result, Status};

/// Twice what the largest batch has, in its longest form.
const MOST_ITEMS: usize = 1 << 19;

/// Refuses a request to `method` that has too many items. What is malformed is left for decoding to name.
pub fn check(method: &str, message: &[u8]) -> Result<()> {
    // The field that holds further lists, and those of them that are packed numbers.
    let (nested, packed): (u32, &[u32]) = match method {
        "Write" | "WriteStream" => (4, &[3, 5]),
        "Subscribe" | "Acknowledge" => (2, &[]),
        _ => (0, &[]),
    };
    let numbers = |bytes: &[u8]| bytes.iter().filter(|byte| **byte < 0x80).count();
    let inner = |bytes| -> usize {
        fields(bytes).map(|(tag, bytes)| 1 + if packed.contains(&tag) { numbers(bytes) } else { 0 }).sum()
    };
    let items = || -> usize {
        fields(message).map(|(tag, bytes)| 1 + if tag == nested { inner(bytes) } else { 0 }).sum()
    };
    if message.len() <= MOST_ITEMS || items() <= MOST_ITEMS {
        return Ok(());
    }
    Err(Status::out_of_range(format!(
        "the request has over {MOST_ITEMS} records, floors, marks or other items; a batch may have 32768 records"
    )))
}

/// Each field's tag, and its content if it has a length. At most one more than [`MOST_ITEMS`].
fn fields(mut message: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    let next = move || {
        let (tag, wire_type) = decode_key(&mut message).ok()?;
        if wire_type != WireType::LengthDelimited {
            skip_field(wire_type, tag, &mut message, DecodeContext::default()).ok()?;
            return Some((tag, &[][..]));
        }
        let length = decode_varint(&mut message).ok()?;
        Some((tag, message.split_off(..length as usize)?))
    };
    std::iter::from_fn(next).take(MOST_ITEMS + 1)
}
