//! Decodes anything, and codes anything and gets it back.
#![no_main]

use libfuzzer_sys::fuzz_target;
use rille_codec::{chain, decode, encode, encode_delta, set_cache_bytes};

const LIMIT: usize = 16 << 10;

fuzz_target!(|bytes: &[u8]| {
    set_cache_bytes(0);
    assert!(decode(bytes, LIMIT).ok().is_none_or(|payload| payload.len() <= LIMIT));

    let (old, changes) = bytes.split_at(bytes.len() * 3 / 4);
    let Some(whole) = encode(old) else { return };
    assert!(decode(&whole, old.len()).is_ok_and(|payload| payload == old));
    // A checksum keeps most damaged chains from reaching their deltas, so here is one with a sound base.
    let _ = decode(&chain([&whole[..], changes]), LIMIT);

    let mut new = old.to_vec();
    new[old.len() / 3..].iter_mut().zip(changes).for_each(|(byte, change)| *byte ^= change);
    if let Some(delta) = encode_delta(&new, old) {
        assert!(decode(&chain([&whole[..], &delta]), new.len()).is_ok_and(|payload| payload == new));
    }
});
