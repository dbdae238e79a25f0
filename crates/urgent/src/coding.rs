//! Makes time-sensitive records smaller, each by itself or as its difference from a base.

use bytes::Bytes;
use rille_codec::sparse;
use rille_wire::Coding;

/// Larger records go as they are, which bounds the time to code one and what a frame can make a listener allocate.
const MOST_BYTES: usize = 64 << 10;
/// Deflate gains next to nothing on less.
const LEAST_DEFLATED_BYTES: usize = 128;
/// The fastest, since this must end with the write's fsync. Level 6 makes JSON only 3% smaller.
const DEFLATE_LEVEL: u8 = 1;
/// The most that a plain record has beside its key and payload.
const MOST_HEAD_BYTES: usize = 24;

/// Whether a record is sure to be small enough to be coded.
pub fn is_coded(key: &str, payload: &[u8]) -> bool {
    key.len() + payload.len() + MOST_HEAD_BYTES <= MOST_BYTES
}

/// The smaller of a record's plain and sparse forms.
pub fn quick(record: &Bytes) -> (Coding, Bytes) {
    match delta(record, &[]).filter(|sparse| saves(sparse, record)) {
        Some(sparse) => (Coding::Sparse, sparse.into()),
        None => (Coding::Plain, record.clone()),
    }
}

/// The same, or its deflated form where the quick one gains little, as with text.
pub fn alone(record: &Bytes) -> (Coding, Bytes) {
    let quick = quick(record);
    if (LEAST_DEFLATED_BYTES..=MOST_BYTES).contains(&record.len())
        && quick.1.len() * 3 > record.len()
        && repeats(record)
    {
        let deflated = miniz_oxide::deflate::compress_to_vec(record, DEFLATE_LEVEL);
        if saves(&deflated, &quick.1) {
            return (Coding::Deflated, deflated.into());
        }
    }
    quick
}

/// The [`sparse`] form of a record against a base.
pub fn delta(record: &[u8], base: &[u8]) -> Option<Vec<u8>> {
    (record.len() <= MOST_BYTES).then(|| sparse::encode(record, base))
}

/// The inverse of [`delta`].
pub fn apply(delta: &[u8], base: &[u8]) -> Option<Bytes> {
    sparse::decode(delta, base, MOST_BYTES).map(Bytes::from)
}

/// The inverse of [`alone`].
pub fn open(coding: Coding, bytes: Bytes) -> Option<Bytes> {
    match coding {
        Coding::Plain => Some(bytes),
        Coding::Sparse => apply(&bytes, &[]),
        Coding::Deflated => {
            miniz_oxide::inflate::decompress_to_vec_with_limit(&bytes, MOST_BYTES).ok().map(Bytes::from)
        }
        Coding::Base | Coding::Delta { .. } => None,
    }
}

/// Whether a form is smaller than another by more than it takes to name its coding.
pub fn saves(coded: &[u8], other: &[u8]) -> bool {
    coded.len() + Coding::BYTES < other.len()
}

/// Whether equal bytes are more common than in noise, where one pair in 256 is equal.
fn repeats(record: &[u8]) -> bool {
    let mut counts = [0usize; 256];
    record.iter().for_each(|byte| counts[usize::from(*byte)] += 1);
    let pairs = |count: usize| count * count.saturating_sub(1);
    counts.into_iter().map(pairs).sum::<usize>() > pairs(record.len()) / 160
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn every_form_gives_the_record_back_and_none_is_larger() {
        let mut random = rand_pcg::Pcg64::seed_from_u64(1);
        let mut codings = Vec::new();
        for _ in 0..2000 {
            let (zeros, letters) = (random.random_range(0.0..1.0f64).powi(3), random.random_range(1..=255));
            let mut draw = || -> Bytes {
                let len = random.random_range(0..12);
                let len = random.random_range(0..1 << len);
                (0..len)
                    .map(|_| if random.random_bool(zeros) { 0 } else { random.random_range(0..=letters) })
                    .collect()
            };
            let (record, base) = (draw(), draw());
            let (coding, bytes) = alone(&record);
            assert!(coding == Coding::Plain || saves(&bytes, &record));
            assert_eq!(open(coding, bytes).as_ref(), Some(&record));
            assert_eq!(apply(&delta(&record, &base).unwrap(), &base), Some(record));
            codings.push(coding);
        }
        assert!(
            [Coding::Plain, Coding::Sparse, Coding::Deflated].iter().all(|coding| codings.contains(coding))
        );
    }

    #[test]
    fn forms_that_no_node_makes_do_not_open() {
        let sound = delta(&[7; 100], &[]).unwrap();
        assert!((0..sound.len()).all(|cut| apply(&sound[..cut], &[]).is_none()));
        assert_eq!(apply(&[&sound[..], &[0]].concat(), &[]), None);
        assert_eq!(apply(&[0xff, 0xff, 0xff, 0x7f, 0], &[]), None);
        let bomb = miniz_oxide::deflate::compress_to_vec(&vec![0; MOST_BYTES + 1], 6);
        assert_eq!(open(Coding::Deflated, bomb.into()), None);
    }
}
