//! The calls of `librille` beside those of the Rust client, in turns on one node.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use rille_client::{Client, Start};

use crate::harness::{RILLE, Team, random_bytes};
use crate::{SMALL_BYTES, batch, pair};

const ROOT: &str = env!("CARGO_MANIFEST_DIR");
/// As in `calls.c`.
const CALLS: usize = 2000;
const TURNS: usize = 5;

/// Needs `cargo build --profile bench -p rille-c`.
pub async fn run() {
    let team = pair();
    let node = team.start("a").await;
    let program = compile(&format!("{ROOT}/benches/local/calls.c"), &team);

    for _ in 0..100 {
        node.client.write_batch(batch("finding", SMALL_BYTES)).await.unwrap();
    }
    println!("medians in µs: write, get, an event of a replay");
    for _ in 0..TURNS {
        let [write, get, event] = calls(&node.client).await.map(|time| time.as_secs_f64() * 1e6);
        println!("Rust {write:.1} {get:.1} {event:.3}");
        assert!(Command::new(&program).arg(team.dir("a").path()).status().unwrap().success());
    }
}

/// Returns the program's path, which is in the team's directory.
pub fn compile(source: &str, team: &Team) -> PathBuf {
    let (program, mut compile) = (team.path().join("program"), Command::new("cc"));
    compile.args(["-O2", &format!("-I{ROOT}/crates/c/include"), source]);
    compile.arg(Path::new(RILLE).with_file_name("librille.a")).args(["-lm", "-o"]).arg(&program);
    assert!(compile.status().unwrap().success());
    program
}

async fn calls(client: &Client) -> [Duration; 3] {
    let payload = random_bytes(SMALL_BYTES);
    let write =
        median(async |key| drop(client.write("map.coarse", key, payload.clone()).await.unwrap())).await;
    let get = median(async |key| drop(client.get("map.coarse", key).await.unwrap())).await;
    let (start, mut count) = (Instant::now(), 0);
    let mut findings = client.replay(["finding"], Start::beginning()).await.unwrap();
    while findings.next().await.unwrap().is_some() {
        count += 1;
    }
    [write, get, start.elapsed() / count]
}

async fn median(call: impl AsyncFn(&str)) -> Duration {
    let mut times = Vec::new();
    for key in (0..CALLS).map(|index| index.to_string()) {
        let start = Instant::now();
        call(&key).await;
        times.push(start.elapsed());
    }
    *times.select_nth_unstable(CALLS / 2).1
}
