//! Whatever is coded comes back, and whatever is decoded was coded.

use rand::{Rng, RngCore, SeedableRng};
use rand_pcg::Pcg64;
use rille_codec::{Error, MOST_DELTAS, chain, decode, encode, encode_delta, looks_compressible};
use rille_content::{Content, Source};

/// The bytes of `old` and of `new` as a delta on it. Checks that both come back.
fn sizes(old: &[u8], new: &[u8]) -> (usize, usize) {
    let Some(whole) = encode(old) else { return (old.len(), new.len()) };
    assert!(decode(&whole, old.len()).unwrap() == old);
    let Some(delta) = encode_delta(new, old) else { return (whole.len(), new.len()) };
    assert!(decode(&chain([&whole[..], &delta]), new.len()).unwrap() == new);
    (whole.len(), delta.len())
}

fn two_versions(content: Content, bytes: usize, seed: u64) -> [Vec<u8>; 2] {
    // The prior was fitted to lower seeds.
    let mut source = Source::new(content, bytes, 1 << 32 | seed);
    let old = (0..8).map(|_| source.next_version()).last().unwrap();
    [old, source.next_version()]
}

fn deflated(bytes: &[u8]) -> usize {
    miniz_oxide::deflate::compress_to_vec(bytes, 6).len()
}

#[test]
fn tiles_take_far_less_than_with_deflate() {
    for content in Content::TILES {
        let (mut wholes, mut deltas, mut rivals) = (0, 0, 0);
        for seed in 0..20 {
            let [old, new] = two_versions(content, 3000 + 700 * seed as usize, seed);
            assert!(looks_compressible(&old));
            let (whole, delta) = sizes(&old, &new);
            (wholes, deltas, rivals) = (wholes + whole, deltas + delta, rivals + deflated(&old));
        }
        assert!(
            wholes * 5 < rivals * 4 && deltas * 3 < wholes * 2,
            "{content:?}: {wholes}, {deltas}, {rivals}"
        );
    }
}

#[test]
fn the_shape_is_found_behind_a_header_and_without_a_square() {
    for (content, cell) in [(Content::Occupancy, 1), (Content::Height, 2), (Content::HeightF32, 4)] {
        let (mut plain, mut framed) = (0, 0);
        for seed in 0..10 {
            let [old, new] = two_versions(content, 70 * 70 * cell, seed);
            let frame =
                |tile: &[u8]| [&b"a header of 23 bytes..."[..], &tile[..70 * 69 * cell], b"!"].concat();
            plain += sizes(&old, &new).0;
            framed += sizes(&frame(&old), &frame(&new)).0;
        }
        assert!(framed < plain * 11 / 10 + 500, "{content:?}: {framed} against {plain}");
    }
}

#[test]
fn numbers_that_take_turns_cost_what_they_would_apart() {
    let layers = [0, 1, 2].map(|seed| two_versions(Content::Terrain, 16 << 10, seed));
    let woven = [0, 1].map(|version| {
        let cell = |at: usize| layers.iter().flat_map(move |layer| &layer[version][4 * at..][..4]);
        (0..4096).flat_map(cell).copied().collect::<Vec<_>>()
    });
    let apart: usize = layers.iter().map(|[old, new]| sizes(old, new).0).sum();
    assert!(sizes(&woven[0], &woven[1]).0 < apart + 50);
}

#[test]
fn a_grid_of_several_bands_comes_back() {
    for content in [Content::Occupancy, Content::Terrain] {
        let mut source = Source::new(content, 700_000, 1);
        let (old, new) = (source.next_version(), source.next_version());
        assert!(sizes(&old, &new).0 < deflated(&old));
    }
}

#[test]
fn text_and_noise_cost_no_more_than_before() {
    let text = include_bytes!("round_trips.rs");
    assert_eq!(encode(text).unwrap().len(), 1 + deflated(text));
    let mut random = Pcg64::seed_from_u64(1);
    for size in [1000, 4096, 100_000] {
        let mut noise = vec![0; size];
        random.fill_bytes(&mut noise);
        assert!(!looks_compressible(&noise) && encode(&noise).is_none());
    }
}

/// Cells that wander, with runs, wild jumps, and the bit patterns at the edges of each kind of number.
fn awkward(random: &mut Pcg64) -> Vec<u8> {
    let (cell, pace) = (1 << random.random_range(0..4), random.random_range(0..60));
    let wild = |random: &mut Pcg64| {
        let edges = [0, 1, u64::MAX, 1 << (8 * cell - 1), 0x7f80_0000, 0x7fc0_0000, 0x7ff << 52, 0x3f80_0000];
        edges.get(random.random_range(0..10)).copied().unwrap_or_else(|| random.random())
    };
    let (mut value, jumps, runs) = (wild(random), random.random::<f64>().powi(4), random.random());
    let len = random.random_range(0..4000) >> (random.random_range(0..3) * 4);
    let cells = std::iter::repeat_with(|| {
        if random.random_bool(jumps) {
            value = wild(random);
        } else if !random.random_bool(runs) {
            value = value.wrapping_add_signed(random.random::<i64>() >> (63 - pace % (8 * cell)));
        }
        value.to_le_bytes().into_iter().take(cell)
    });
    cells.flatten().take(len).collect()
}

#[test]
fn awkward_numbers_come_back() {
    let mut random = Pcg64::seed_from_u64(2);
    for _ in 0..3000 {
        let old = awkward(&mut random);
        let (mut new, other) = (old.clone(), awkward(&mut random));
        let len = old.len().min(other.len()) / random.random_range(1..5);
        new[..len].copy_from_slice(&other[..len]);
        sizes(&old, &new);
    }
}

#[test]
fn damaged_bytes_give_an_error_or_the_payload() {
    let mut random = Pcg64::seed_from_u64(3);
    for content in Content::TILES {
        let [old, new] = two_versions(content, 2000, 0);
        let coded = chain([&encode(&old).unwrap()[..], &encode_delta(&new, &old).unwrap()]);
        for round in 0..500 {
            let mut damaged = coded.clone();
            // Most of a stream's decisions rest on its first bytes.
            let place = random.random_range(0..if round % 2 == 0 { 16 } else { coded.len() });
            damaged[place] = random.random();
            assert!(decode(&damaged, 4096).ok().is_none_or(|bytes| bytes == new));
        }
    }
}

#[test]
fn a_delta_on_another_base_is_refused() {
    let ([old, new], [other, _]) =
        (two_versions(Content::Height, 8192, 0), two_versions(Content::Height, 8192, 1));
    let coded = chain([&encode(&other).unwrap()[..], &encode_delta(&new, &old).unwrap()]);
    assert_eq!(decode(&coded, 8192), Err(Error::Invalid));
}

#[test]
fn output_and_work_are_bounded() {
    let [tile, _] = two_versions(Content::Occupancy, 4096, 0);
    let (whole, delta) = (encode(&tile).unwrap(), encode_delta(&tile, &tile).unwrap());
    let with = |deltas| chain(std::iter::once(&whole[..]).chain(std::iter::repeat_n(&delta[..], deltas)));
    assert_eq!(decode(&with(MOST_DELTAS), 4096).unwrap(), tile);
    assert_eq!(decode(&with(MOST_DELTAS + 1), 4096), Err(Error::Invalid));
    assert_eq!(decode(&chain([&with(1)[..]]), 4096), Err(Error::Invalid));
    assert_eq!(decode(&with(1), 4095), Err(Error::TooLarge));
    assert_eq!(decode(&whole, 4095), Err(Error::TooLarge));
    assert_eq!(decode(&encode(&b"words ".repeat(1000)).unwrap(), 5999), Err(Error::TooLarge));
    for nonsense in [&[][..], &[0, 0xff, 0xff], &[3], &[8], &[9], &[10, 0]] {
        assert_eq!(decode(nonsense, 4096), Err(Error::Invalid));
    }
}
