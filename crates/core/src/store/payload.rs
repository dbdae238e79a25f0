//! Payloads as they are stored and sent: compressed, where that makes them smaller.
//!
//! A compressed payload is one byte, the *cell*, and then a deflate stream. Deflate finds little in a height map,
//! whose cells are close to their neighbours but seldom equal to them. So with a cell above zero, the stream holds
//! the differences between cells of that many bytes: those of their first bytes, then of their second, and so on.

use bytes::Bytes;
use rille_types::MAX_RECORD_BYTES;

/// Deflate gains next to nothing on less.
const LEAST_BYTES: usize = 128;
/// Bytes, 16-bit integers and 32-bit floats.
const CELLS: [usize; 3] = [1, 2, 4];
/// So many bytes are looked at to judge a payload.
const SAMPLES: usize = 512;
/// A larger payload is compressed only one way: the way that does better on this much of its middle.
const TRIAL_BYTES: usize = 16 << 10;
const DEFLATE_LEVEL: u8 = 6;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Payload {
    pub(super) bytes: Bytes,
    pub(super) compressed: bool,
}

/// What a glance at a payload says about compressing it.
#[derive(Clone, Copy, Debug)]
pub struct Prospect {
    /// The cell whose differences are most alike, if they are more alike than the bytes themselves.
    cell: Option<usize>,
}

impl Prospect {
    /// `None` if compression is not worth a try, as with data that is compressed already.
    pub fn of(bytes: &[u8]) -> Option<Self> {
        if !(LEAST_BYTES..=MAX_RECORD_BYTES).contains(&bytes.len()) {
            return None;
        }
        // An odd stride visits every byte of two- and four-byte cells.
        let places = (4..bytes.len()).step_by((bytes.len() / SAMPLES) | 1);
        let plain = equal_pairs(places.clone().map(|at| bytes[at]));
        let differenced =
            |cell| equal_pairs(places.clone().map(|at| bytes[at].wrapping_sub(bytes[at - cell])));
        let (best, cell) =
            CELLS.into_iter().rev().map(|cell| (differenced(cell), cell)).max_by_key(|pair| pair.0)?;
        // Of random bytes, one pair in 256 is equal.
        let pairs = places.len() * (places.len() - 1) / 2;
        (plain.max(best) * 160 >= pairs).then_some(Self { cell: (best > plain).then_some(cell) })
    }
}

impl Payload {
    pub fn plain(bytes: Bytes) -> Self {
        Self { bytes, compressed: false }
    }

    /// Compresses `bytes` if that saves a sixteenth or more. It takes up to 0.1 ms for each kilobyte.
    pub fn smallest(bytes: Bytes, prospect: Prospect) -> Self {
        let skipped = bytes.len().saturating_sub(TRIAL_BYTES) / 2;
        let trial = &bytes[skipped..bytes.len() - skipped];
        let plain = pack(trial, 0);
        let best = prospect.cell.map(|cell| pack(trial, cell)).filter(|other| other.len() < plain.len());
        let best = best.unwrap_or(plain);
        let packed = if skipped == 0 { best } else { pack(&bytes, best[0].into()) };
        if packed.len() > bytes.len() - bytes.len() / 16 {
            return Self::plain(bytes);
        }
        Self { bytes: packed.into(), compressed: true }
    }

    pub fn stored_len(&self) -> usize {
        self.bytes.len()
    }

    /// What the application wrote.
    pub fn open(self) -> Option<Bytes> {
        self.open_up_to(MAX_RECORD_BYTES)
    }

    /// Gives up once it has inflated `limit` bytes.
    pub fn open_up_to(self, limit: usize) -> Option<Bytes> {
        if !self.compressed {
            return Some(self.bytes);
        }
        let (&cell, stream) = self.bytes.split_first()?;
        let bytes = miniz_oxide::inflate::decompress_to_vec_with_limit(stream, limit).ok()?;
        match usize::from(cell) {
            0 => Some(bytes.into()),
            cell => CELLS.contains(&cell).then(|| sums(&bytes, cell).into()),
        }
    }
}

fn equal_pairs(samples: impl Iterator<Item = u8>) -> usize {
    let mut counts = [0u16; 256];
    let meet = |byte| {
        let count = &mut counts[usize::from(byte)];
        usize::from(std::mem::replace(count, *count + 1))
    };
    samples.map(meet).sum()
}

fn pack(bytes: &[u8], cell: usize) -> Vec<u8> {
    let deflate = |bytes: &[u8]| miniz_oxide::deflate::compress_to_vec(bytes, DEFLATE_LEVEL);
    let mut packed = if cell == 0 { deflate(bytes) } else { deflate(&differences(bytes, cell)) };
    packed.insert(0, cell as u8);
    packed
}

fn differences(bytes: &[u8], cell: usize) -> Vec<u8> {
    let mut planes = Vec::with_capacity(bytes.len());
    for plane in 0..cell {
        let mut last = 0;
        let difference = |&byte: &u8| byte.wrapping_sub(std::mem::replace(&mut last, byte));
        planes.extend(bytes.iter().skip(plane).step_by(cell).map(difference));
    }
    planes
}

/// The inverse of [`differences`].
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

#[cfg(test)]
mod tests {
    use rand::{Rng, RngCore, SeedableRng};

    use super::*;

    /// The share of its size that a payload keeps, and its cell. Checks that it opens again.
    fn store(bytes: Vec<u8>) -> Option<(f64, u8)> {
        let bytes = Bytes::from(bytes);
        let payload = Payload::smallest(bytes.clone(), Prospect::of(&bytes)?);
        assert_eq!(payload.clone().open().as_ref(), Some(&bytes));
        payload.compressed.then(|| (payload.stored_len() as f64 / bytes.len() as f64, payload.bytes[0]))
    }

    #[test]
    fn each_kind_of_tile_is_stored_its_own_way() {
        let mut random = rand_pcg::Pcg64::seed_from_u64(1);
        for size in [2000, 2001, 2003, TRIAL_BYTES + 1, TRIAL_BYTES + 2, 100_002] {
            let mut noise = vec![0; size];
            random.fill_bytes(&mut noise);
            let grid = noise.iter().map(|byte| if *byte < 10 { 100 } else { 0 }).collect();
            assert!(matches!(store(grid), Some((..0.2, 0))));
            assert_eq!(store(noise), None);
            for cell in CELLS {
                let mut height = 0x1234_5678_u32;
                let slope = std::iter::repeat_with(|| {
                    height += random.random_range(0..8);
                    height.to_le_bytes().into_iter().take(cell)
                });
                let (share, chosen) = store(slope.flatten().take(size).collect()).unwrap();
                assert!(
                    usize::from(chosen) == cell && share < 0.5 / cell as f64 + 0.05,
                    "{size}: {share}, {chosen}"
                );
            }
        }
    }

    #[test]
    fn a_stream_that_no_writer_makes_does_not_open() {
        let open = |bytes: Vec<u8>| Payload { bytes: bytes.into(), compressed: true }.open();
        assert_eq!(open(Vec::new()), None);
        assert_eq!(open(vec![0, 0xff, 0xff]), None);
        assert_eq!(open(pack(&[1; 300], 3)), None);
        assert_eq!(open(pack(&vec![0; MAX_RECORD_BYTES + 1], 0)), None);
        assert!(open(pack(&vec![0; MAX_RECORD_BYTES], 0)).is_some());
    }
}
