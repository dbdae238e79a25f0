//! Pins the stored formats. Records on users' disks rest on them, so these files never change.

use std::path::{Path, PathBuf};

use rille_codec::{chain, decode, encode, encode_delta};
use rille_content::{Content, Source};

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

/// A file is named after the CRC-32 of its payload.
#[test]
fn every_fixture_decodes_to_its_payload() {
    let mut count = 0;
    for file in std::fs::read_dir(fixtures()).unwrap() {
        let path = file.unwrap().path();
        let payload = decode(&std::fs::read(&path).unwrap(), 1 << 20).unwrap_or_else(|_| panic!("{path:?}"));
        assert_eq!(path.extension().unwrap().to_str(), Some(&*format!("{:08x}", crc32fast::hash(&payload))));
        count += 1;
    }
    assert_eq!(count, 17);
}

#[test]
fn differenced_planes_of_earlier_versions_decode() {
    let planes = miniz_oxide::deflate::compress_to_vec(&[10, 1, 255, 7, 0], 6);
    assert_eq!(decode(&[&[2], &planes[..]].concat(), 5).unwrap(), [10, 7, 11, 7, 10][..]);
}

#[test]
#[ignore = "writes the fixtures of a new format"]
fn write_fixtures() {
    let write = |name: &str, content, bytes, recast: fn(Vec<u8>) -> Vec<u8>| {
        let mut source = Source::new(content, bytes, 1 << 33);
        let versions: Vec<_> = (0..3).map(|_| recast(source.next_version())).collect();
        let deltas = versions.windows(2).map(|pair| encode_delta(&pair[1], &pair[0]).unwrap());
        let links: Vec<_> = encode(&versions[0]).into_iter().chain(deltas).collect();
        let file = fixtures().join(format!("{name}.{:08x}", crc32fast::hash(&versions[2])));
        std::fs::write(file, chain(links.iter().map(Vec::as_slice))).unwrap();
    };
    for content in Content::TILES {
        write(&format!("{content:?}").to_lowercase(), content, 8192, |tile| tile);
    }
    fn heights<const N: usize>(tile: Vec<u8>, cell: fn(f32) -> [u8; N]) -> Vec<u8> {
        let heights = || tile.as_chunks().0.iter().map(|cell| f32::from_le_bytes(*cell));
        let middle = heights().nth(tile.len() / 8 + 9).unwrap();
        heights().flat_map(|height| cell(height - middle)).collect()
    }
    let terrain = |name, recast| write(name, Content::Terrain, 6400, recast);
    terrain("i8", |tile| heights(tile, |height| ((height * 200.0) as i8).to_le_bytes()));
    terrain("i16", |tile| heights(tile, |height| ((height * 3e3) as i16).to_le_bytes()));
    terrain("i32", |tile| heights(tile, |height| ((height * 1e6) as i32).to_le_bytes()));
    terrain("f32-across-zero", |tile| heights(tile, f32::to_le_bytes));
    terrain("f64", |tile| heights(tile, |height| (f64::from(height) + 9.0).sqrt().to_le_bytes()));
    write("framed", Content::Height, 9800, |tile| [&b"a header"[..], &tile[..9660], b"!"].concat());
    terrain("channels", |tile| {
        heights(tile, |height| [(height * 99.0) as i8 as u8, 50, (height * 60.0 + 170.0) as u8])
    });
    write("bands", Content::ThreeState, 140_000, |tile| tile);
    write("deflated", Content::Odometry, 0, |pose| [&include_bytes!("../Cargo.toml")[..], &pose].concat());
}
