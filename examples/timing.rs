//! Times the Rust client: `cargo run --release --example timing -- NODE_DIRECTORY`
//!
//! Use a new node of a team made by `rille init`. `python/benchmark.py` makes the same calls from Python.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use rille_client::{Client, NewRecord, Start};

const CALLS: usize = 2000;
const BATCHES: usize = 100;
const BATCH: usize = 1000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let node = PathBuf::from(std::env::args_os().nth(1).context("usage: timing NODE_DIRECTORY")?);
    let client = Client::connect(node.join("rille.sock")).await?;
    let payload: Vec<u8> = (0..64).collect();
    time("write", async |key| client.write("map.coarse", key, payload.clone()).await).await?;
    time("get", async |key| client.get("map.coarse", key).await).await?;

    let before = client.subscribe(["finding"], Start::Now).await?.token().clone();
    let start = Instant::now();
    for _ in 0..BATCHES {
        client.write_batch(vec![NewRecord::new("finding", "", payload.clone()); BATCH]).await?;
    }
    println!("batches: {:.0} records/s", (BATCHES * BATCH) as f64 / start.elapsed().as_secs_f64());

    let (start, mut count) = (Instant::now(), 0.0);
    let mut findings = client.replay(["finding"], Start::Token(before)).await?;
    while findings.next().await?.is_some() {
        count += 1.0;
    }
    println!("replay: {:.0} records/s", count / start.elapsed().as_secs_f64());
    Ok(())
}

async fn time<T>(name: &str, call: impl AsyncFn(&str) -> rille_client::Result<T>) -> Result<()> {
    let mut times = Vec::new();
    for index in 0..CALLS {
        let start = Instant::now();
        call(&index.to_string()).await?;
        times.push(start.elapsed().as_secs_f64() * 1000.0);
    }
    times.sort_by(f64::total_cmp);
    println!("{name}: p50 {:.2} ms, p99 {:.2} ms", times[CALLS / 2], times[CALLS * 99 / 100]);
    Ok(())
}
