//! Point clouds and laser scans.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rille_codec::{decode, encode};

/// The distance to the wall of a tube, in centimetre steps.
fn range(angle: f32, random: &mut Pcg64) -> f32 {
    ((3.0 / angle.sin().abs().max(0.2) + random.random_range(0.0..0.03)) * 100.0).round() / 100.0
}

fn scan() -> Vec<u8> {
    let mut random = Pcg64::seed_from_u64(1);
    let ranges = (0..360).flat_map(|beam| range(beam as f32 / 115.0, &mut random).to_le_bytes());
    b"a stamp, and the frame's name".iter().copied().chain(ranges).collect()
}

/// Sixteen lasers take turns. A point has three coordinates, an intensity and its laser's number, in 18 bytes.
fn sweep(points: u16) -> Vec<u8> {
    let (mut random, mut bytes) = (Pcg64::seed_from_u64(2), b"a header".to_vec());
    for point in 0..points {
        let (angle, laser) = (f32::from(point / 16) / 300.0, point % 16);
        let (distance, slope) = (range(angle, &mut random), f32::from(laser * 7 % 16) / 30.0 - 0.26);
        let numbers =
            [distance * angle.cos(), distance * angle.sin(), distance * slope, (200.0 / distance).round()];
        bytes.extend(numbers.into_iter().flat_map(f32::to_le_bytes).chain(laser.to_le_bytes()));
    }
    bytes
}

/// A depth camera's points, of which the upper rows have no depth. It measures disparity in steps.
fn organised_cloud() -> Vec<u8> {
    let mut random = Pcg64::seed_from_u64(3);
    let point = |at: u16| {
        let (column, row) = (f32::from(at % 240) - 119.5, f32::from(at / 240) - 89.5);
        let disparity = (300.0 + row / 2.0 + random.random_range(0.0..0.4)).round();
        let depth = if row < -50.0 { f32::NAN } else { (350_000.0 / disparity).round() / 1000.0 };
        [
            column * depth / 525.0,
            row * depth / 525.0,
            depth,
            f32::from_bits(0x01_0101 * random.random_range(90..94)),
        ]
    };
    (0..240 * 180).flat_map(point).flat_map(f32::to_le_bytes).collect()
}

#[test]
fn scans_and_clouds_take_far_less_than_with_deflate() {
    for (name, payload) in [("scan", scan()), ("sweep", sweep(20_000)), ("camera", organised_cloud())] {
        let (coded, deflated) =
            (encode(&payload).unwrap(), miniz_oxide::deflate::compress_to_vec(&payload, 9).len());
        assert!(decode(&coded, payload.len()).unwrap() == payload);
        assert!(coded.len() * 10 < deflated * 9, "{name}: {} against {deflated}", coded.len());
    }
}

#[test]
fn a_damaged_table_never_decodes_to_other_bytes() {
    let mut random = Pcg64::seed_from_u64(4);
    for payload in [scan(), sweep(2100)] {
        let coded = encode(&payload).unwrap();
        assert_eq!(coded[0], 10, "it is a table");
        for _ in 0..3000 {
            let mut damaged = coded.clone();
            // The heads of the columns matter most, and the first is near the start.
            let at = (random.random::<f64>().powi(3) * coded.len() as f64) as usize;
            if random.random_bool(0.1) {
                damaged.truncate(at)
            } else {
                damaged[at] = random.random()
            }
            assert!(decode(&damaged, payload.len()).ok().is_none_or(|decoded| decoded == payload));
        }
    }
}

#[test]
#[ignore = "writes the fixtures of a new format"]
fn write_fixtures() {
    for (name, payload) in [("scan", scan()), ("sweep", sweep(2100))] {
        let file =
            format!("{}/tests/fixtures/{name}.{:08x}", env!("CARGO_MANIFEST_DIR"), crc32fast::hash(&payload));
        std::fs::write(file, encode(&payload).unwrap()).unwrap();
    }
}
