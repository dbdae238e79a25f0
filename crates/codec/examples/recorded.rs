//! What coding gains and costs on your own payloads:
//! `cargo run --release -p rille-codec --example recorded -- FILE...`
//!
//! A file holds, for each version: eight bytes that are ignored, the lengths of its key (`u8`) and of its payload
//! (`u32`, little-endian), the key and the payload.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Versions, their coded bytes, and the time for coding and for decoding them.
#[derive(Default)]
struct Tally(u32, usize, Duration, Duration);

impl Tally {
    /// Returns what `encode` does. `first` is the coded base of a delta, whose decoding is not timed.
    fn add(
        &mut self,
        payload: &[u8],
        first: Option<&[u8]>,
        encode: impl FnOnce() -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let start = Instant::now();
        let (link, encoded) = (encode()?, start.elapsed());
        let coded = first.map_or(link.clone(), |first| rille_codec::chain([first, &link]));
        assert!(rille_codec::decode(&coded, payload.len()).is_ok_and(|decoded| decoded == payload));
        *self = Self(self.0 + 1, self.1 + link.len(), self.2 + encoded, self.3 + start.elapsed() - encoded);
        Some(link)
    }

    fn means(&self) -> String {
        let (count, bytes) = (self.0.max(1), self.1 as f64);
        let [encode, decode] = [self.2, self.3].map(|time| (time / count).as_micros());
        format!("{:4} of {:7.1} bytes, {encode:4} and {decode:4} µs", self.0, bytes / f64::from(count))
    }
}

fn main() -> std::io::Result<()> {
    for path in std::env::args().skip(1) {
        let file = std::fs::read(&path)?;
        let (mut rest, mut last, mut whole, mut delta) =
            (&file[..], BTreeMap::new(), Tally::default(), Tally::default());
        while let Some(([_, _, _, _, _, _, _, _, key_len, len @ ..], body)) = rest.split_first_chunk::<13>() {
            let (key, body) = body.split_at(usize::from(*key_len));
            let payload;
            (payload, rest) = body.split_at(u32::from_le_bytes(*len) as usize);
            let Some(coded) = whole.add(payload, None, || rille_codec::encode(payload)) else { continue };
            if let Some((old, base)) = last.insert(key, (payload, coded)) {
                rille_codec::decode(&base, old.len()).expect("it has been decoded before");
                delta.add(payload, Some(&base), || rille_codec::encode_delta(payload, old));
            }
        }
        println!("{path:14} whole {}; on the version before {}", whole.means(), delta.means());
    }
    Ok(())
}
