//! Compares ways to compress map tiles: `cargo bench -p rille-core --bench compression`

mod tiles;

use rand::{RngCore, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

use crate::tiles::Survey;

type Pack = fn(&[u8]) -> Vec<u8>;
type Unpack = fn(&[u8], usize) -> Vec<u8>;

const INFLATE: Unpack = |bytes, _| miniz_oxide::inflate::decompress_to_vec(bytes).unwrap();
const UNZSTD: Unpack = |bytes, size| zstd::bulk::decompress(bytes, size).unwrap();
const CODECS: [(&str, Pack, Unpack); 7] = [
    ("lz4", lz4_flex::compress, |bytes, size| lz4_flex::decompress(bytes, size).unwrap()),
    ("deflate-1", |bytes| miniz_oxide::deflate::compress_to_vec(bytes, 1), INFLATE),
    ("deflate-6", |bytes| miniz_oxide::deflate::compress_to_vec(bytes, 6), INFLATE),
    ("zstd-1", |bytes| zstd::bulk::compress(bytes, 1).unwrap(), UNZSTD),
    ("zstd-3", |bytes| zstd::bulk::compress(bytes, 3).unwrap(), UNZSTD),
    ("zstd-9", |bytes| zstd::bulk::compress(bytes, 9).unwrap(), UNZSTD),
    ("zstd-15", |bytes| zstd::bulk::compress(bytes, 15).unwrap(), UNZSTD),
];

/// Seconds of this thread's CPU, which a busy machine disturbs less than the wall clock.
fn cpu() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Groups the bytes by their place in a cell, and keeps each one's difference from the cell before.
fn planes(bytes: &[u8], cell: usize) -> Vec<u8> {
    let difference =
        |index: usize| bytes[index].wrapping_sub(index.checked_sub(cell).map_or(0, |last| bytes[last]));
    (0..cell).flat_map(|plane| (plane..bytes.len()).step_by(cell)).map(difference).collect()
}

/// The shortcut that decides not to try.
fn looks_random(bytes: &[u8]) -> bool {
    let mut counts = [0u32; 256];
    bytes.iter().step_by((bytes.len() / 512) | 1).for_each(|&byte| counts[usize::from(byte)] += 1);
    let samples: u32 = counts.iter().sum();
    let equal_pairs: u32 = counts.iter().map(|count| count * count.saturating_sub(1)).sum();
    equal_pairs * 160 < samples * (samples - 1)
}

fn compare(name: &str, cell: usize, tiles: &[Vec<u8>]) {
    let total: usize = tiles.iter().map(Vec::len).sum();
    let skipped = tiles.iter().filter(|tile| looks_random(tile)).count();
    print!("{name:14} {:8} B  skipped {skipped:3}/{:<3}", tiles[0].len(), tiles.len());
    for (_, pack, unpack) in CODECS {
        let start = cpu();
        let packed: Vec<_> = tiles.iter().map(|tile| pack(tile)).collect();
        let middle = cpu();
        assert!(tiles.iter().zip(&packed).all(|(tile, packed)| unpack(packed, tile.len()) == *tile));
        let speeds = [middle - start, cpu() - middle].map(|seconds| total as f64 / seconds / 1e6);
        let plain: usize = packed.iter().map(Vec::len).sum();
        let filtered: usize = tiles.iter().map(|tile| pack(&planes(tile, cell)).len()).sum();
        let [plain, filtered] = [plain, filtered].map(|size| total as f64 / size as f64);
        print!(" | {plain:5.2} {filtered:5.2} {:4.0} {:5.0}", speeds[0], speeds[1]);
    }
    println!();
}

/// How far packing one tile raises a fresh process's peak memory.
fn memory(codec: &str, path: &str) {
    let peak = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse::<u64>().unwrap()
    };
    let (tile, before) = (std::fs::read(path).unwrap(), peak());
    let packed = CODECS.iter().find(|(name, ..)| *name == codec).unwrap().1(&tile);
    print!(" {codec} {} KiB;", peak() - before - (packed.len() as u64 / 1024).min(peak() - before));
}

fn main() {
    if let [_, codec, path] = &std::env::args().collect::<Vec<_>>()[..] {
        return memory(codec, path);
    }
    println!(
        "ratio, ratio of differenced planes, MB/s packing, MB/s unpacking: {:?}",
        CODECS.map(|codec| codec.0)
    );
    for (side, count) in [(32, 200), (64, 200), (256, 20), (2048, 1)] {
        let surveys: Vec<_> = (0..count).map(|seed| Survey::new(side, seed)).collect();
        let all = |layer: fn(&Survey) -> Vec<u8>| surveys.iter().map(layer).collect::<Vec<_>>();
        compare("occupancy", 1, &all(Survey::occupancy));
        compare("probability", 1, &all(Survey::probability));
        compare("height u8", 1, &all(Survey::height_u8));
        compare("height u16 cm", 2, &all(|survey| survey.height_u16(0.01)));
        compare("height u16 mm", 2, &all(|survey| survey.height_u16(0.001)));
        compare("height f32", 4, &all(Survey::height_f32));
        let mut noise = vec![vec![0; side * side]; count as usize];
        let mut random = rand_pcg::Pcg64::seed_from_u64(1);
        noise.iter_mut().for_each(|tile| random.fill_bytes(tile));
        compare("random", 1, &noise);

        let path = std::env::temp_dir().join(format!("rille-tile-{}", std::process::id()));
        std::fs::write(&path, surveys[0].height_f32()).unwrap();
        for (codec, ..) in CODECS {
            std::process::Command::new(std::env::current_exe().unwrap())
                .arg(codec)
                .arg(&path)
                .status()
                .unwrap();
        }
        std::fs::remove_file(path).unwrap();
        println!();
    }
}
