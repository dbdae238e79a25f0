//! What compression gains on map tiles, and what it costs: `cargo bench -p rille-core --bench compression`

mod tiles;

use std::time::Instant;

use rand::{RngCore, SeedableRng};
use rille_core::{Batch, Write};
use rille_types::{Team, TeamFile, TypeId};

use crate::tiles::Survey;

const TEAM_FILE: &str = "format = 1
name = 'bench'
radio = { rate_bps = 1_000_000, mtu = 1500 }
node = [{ name = 'a' }, { name = 'b' }]
type = [{ name = 'tile', policy = 'all', urgency = 'key' }]";

fn main() {
    let team = TeamFile::parse(TEAM_FILE).unwrap().team;
    for (side, count) in [(32, 200), (64, 200), (256, 20)] {
        println!("== {side} by {side} cells");
        let surveys: Vec<_> = (0..count).map(|seed| Survey::new(side, seed)).collect();
        let layer = |name, layer: fn(&Survey) -> Vec<u8>| measure(&team, name, surveys.iter().map(layer));
        layer("occupancy", Survey::occupancy);
        layer("probability", Survey::probability);
        layer("height u8", Survey::height_u8);
        layer("height u16 cm", |survey| survey.height_u16(0.01));
        layer("height u16 mm", |survey| survey.height_u16(0.001));
        layer("height f32", Survey::height_f32);
        let noise = |seed| {
            let mut tile = vec![0; side * side];
            rand_pcg::Pcg64::seed_from_u64(seed).fill_bytes(&mut tile);
            tile
        };
        measure(&team, "random", (0..count).map(noise));
    }
}

fn measure(team: &Team, name: &str, tiles: impl Iterator<Item = Vec<u8>>) {
    let write = |tile: Vec<u8>| Write { kind: TypeId(0), key: String::new(), payload: tile.into(), after: 0 };
    let records: Vec<_> = tiles.map(write).collect();
    let (count, bytes) =
        (records.len(), records.iter().map(|record| record.payload.len()).sum::<usize>() as f64);
    let start = Instant::now();
    let batch = Batch::new(team, records);
    let (tried, stored) = (batch.to_compress().count(), batch.stored_bytes() as f64);
    let speed = bytes / start.elapsed().as_secs_f64() / 1e6;
    println!("{name:14} ratio {:5.2}, {speed:4.0} MB/s, tried {tried} of {count}", bytes / stored);
}
