//! The speed of each call, from one client of a node whose teammate is away.

use std::process::Command;
use std::time::{Duration, Instant};

use rille_client::{Client, NewRecord, Start};

use crate::harness::random_bytes;
use crate::rivals::Rival;
use crate::{BATCH, SMALL_BYTES, batch, pair, percentiles};

const CALLS: usize = 2000;
const TILE_BYTES: usize = 64 << 10;
const TILES_IN_BATCH: usize = 16;
/// Rille and its rivals take turns, so that a slow moment of the disk does not fall on one of them.
const TURNS: usize = 5;

pub async fn rust() {
    let team = pair();
    let node = team.start("a").await;
    let (client, mut rivals) = (&node.client, Rival::both(team.path()));

    single_writes(client, &mut rivals).await;
    let mut times = Vec::new();
    for key in (0..5 * CALLS).map(|index| (index * 7 % CALLS).to_string()) {
        let start = Instant::now();
        client.get("map.coarse", &key).await.unwrap();
        times.push(start.elapsed());
    }
    println!("get: {}", percentiles(times));

    let rates = batch_rates(client, &mut rivals, &batch("finding", SMALL_BYTES), 100).await;
    print_rates("small, thousands/s", rates.map(|rate| rate * BATCH as f64 / 1e3));
    let (start, mut count) = (Instant::now(), 0.0);
    let mut findings = client.replay(["finding"], Start::beginning()).await.unwrap();
    while findings.next().await.unwrap().is_some() {
        count += 1.0;
    }
    println!("replay, thousands/s: {:.0}", count / start.elapsed().as_secs_f64() / 1e3);

    let tiles = vec![NewRecord::new("image", "", random_bytes(TILE_BYTES)); TILES_IN_BATCH];
    let rates = batch_rates(client, &mut rivals, &tiles, 25).await;
    print_rates("tiles, MB/s", rates.map(|rate| rate * (TILES_IN_BATCH * TILE_BYTES) as f64 / 1e6));
}

/// The same calls from Python. `RILLE_PYTHON` names an interpreter that has the `rille` package.
pub async fn python() {
    let team = pair();
    let _node = team.start("a").await;
    let mut command = interpreter();
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/python/benchmark.py")).arg(team.dir("a").path());
    assert!(command.status().unwrap().success());
}

pub fn interpreter() -> Command {
    Command::new(std::env::var_os("RILLE_PYTHON").unwrap_or("python3".into()))
}

async fn single_writes(client: &Client, rivals: &mut [Rival; 2]) {
    let mut times = [(); 3].map(|()| Vec::new());
    for index in 0..CALLS {
        let record = [NewRecord::new("map.coarse", index.to_string(), random_bytes(SMALL_BYTES))];
        for (rival, times) in rivals.iter_mut().zip(&mut times) {
            let start = Instant::now();
            rival.save(&record);
            times.push(start.elapsed());
        }
        let start = Instant::now();
        client.write_batch(record).await.unwrap();
        times[2].push(start.elapsed());
    }
    for (name, times) in ["bare", "SQLite", "Rille"].into_iter().zip(times) {
        println!("write, {name}: {}", percentiles(times));
    }
}

/// Batches a second for the bare file, SQLite, a client that waits for each answer, and a write stream.
async fn batch_rates(
    client: &Client,
    rivals: &mut [Rival; 2],
    batch: &[NewRecord],
    count: usize,
) -> [f64; 4] {
    let mut times = [Duration::ZERO; 4];
    for _ in 0..TURNS {
        for (rival, time) in rivals.iter_mut().zip(&mut times) {
            let start = Instant::now();
            (0..count).for_each(|_| rival.save(batch));
            *time += start.elapsed();
        }
        let start = Instant::now();
        for _ in 0..count {
            client.write_batch(batch.to_vec()).await.unwrap();
        }
        let middle = Instant::now();
        stream(client, batch, count).await;
        times[2] += middle - start;
        times[3] += middle.elapsed();
    }
    times.map(|time| (TURNS * count) as f64 / time.as_secs_f64())
}

/// Saves `batch` so many times through a write stream.
pub async fn stream(client: &Client, batch: &[NewRecord], count: usize) {
    let (writer, mut receipts) = client.write_stream().await.unwrap();
    let send = async {
        for _ in 0..count {
            writer.send(batch.to_vec()).await.unwrap();
        }
    };
    let receive = async {
        for _ in 0..count {
            receipts.next().await.unwrap().unwrap();
        }
    };
    tokio::join!(send, receive);
}

fn print_rates(what: &str, [bare, sqlite, waiting, streamed]: [f64; 4]) {
    println!("{what}: bare {bare:.0}, SQLite {sqlite:.0}, Rille {waiting:.0}, streamed {streamed:.0}");
}
