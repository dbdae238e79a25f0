//! Tells in a few microseconds whether a payload is worth coding.

/// Coding gains next to nothing on less.
const LEAST_BYTES: usize = 128;
/// So many bytes are looked at.
const SAMPLES: usize = 512;

/// `false` for short payloads, and for those that look random, as data that is compressed already does.
pub fn looks_compressible(bytes: &[u8]) -> bool {
    if bytes.len() < LEAST_BYTES {
        return false;
    }
    // An odd stride visits every byte of a cell.
    let places = (8..bytes.len()).step_by((bytes.len() / SAMPLES) | 1);
    // Of random bytes, one pair in 256 is equal.
    let is_uneven = |pairs: usize| pairs * 160 >= places.len() * (places.len() - 1) / 2;
    let differences = |cell: usize| places.clone().map(move |at| bytes[at].wrapping_sub(bytes[at - cell]));
    is_uneven(equal_pairs(places.clone().map(|at| bytes[at])))
        || [1, 2, 4].into_iter().any(|cell| is_uneven(equal_pairs(differences(cell))))
}

fn equal_pairs(samples: impl Iterator<Item = u8>) -> usize {
    let mut counts = [0u16; 256];
    let meet = |byte| {
        let count = &mut counts[usize::from(byte)];
        usize::from(std::mem::replace(count, *count + 1))
    };
    samples.map(meet).sum()
}
