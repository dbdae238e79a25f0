//! How soon a node with a large backlog is back after a kill, with none of its log in the page cache.

use std::time::{Duration, Instant};

use rille_client::Start;
use rille_log::{Disk, FsDisk};
use rille_types::NodeDir;

use crate::harness::{next_record, random_bytes};
use crate::{BATCH, batch, calls, pair};

/// Five million records of 200 bytes are 1 GB.
const RECORDS: usize = 5_000_000;
const RECORD_BYTES: usize = 200;
/// The backlog is written over the boots of a day.
const BOOTS: usize = 16;
const RESTARTS: usize = 3;
/// How long the node sends its backlog before its memory is read.
const RUNNING: Duration = Duration::from_secs(2);

pub async fn run(scale: usize) {
    let team = pair();
    for _ in 0..BOOTS {
        let batches = (scale * RECORDS).div_ceil(BOOTS * BATCH);
        calls::stream(&team.start("a").await.client, &batch("image", RECORD_BYTES), batches).await;
    }

    let b = team.start("b").await;
    let mut poses = b.client.subscribe(["pose"], Start::Now).await.unwrap();
    for _ in 0..RESTARTS {
        forget_cache(&team.dir("a"));
        let started = Instant::now();
        let a = team.start("a").await;
        let serving = started.elapsed();
        a.client.write("pose", "a", random_bytes(56)).await.unwrap();
        next_record(&mut poses).await;
        let exchanging = started.elapsed();
        tokio::time::sleep(RUNNING).await;
        let peak = a.peak_bytes() as f64 / 1e6;
        println!("{scale} GB: serving {serving:.0?}, pose delivered {exchanging:.0?}, at most {peak:.1} MB");
    }
}

fn forget_cache(node: &NodeDir) {
    let disk = FsDisk::open(node.log()).unwrap();
    for file in disk.list().unwrap().iter().map(|name| disk.open(name).unwrap()) {
        file.sync().and_then(|()| file.forget_cache()).unwrap();
    }
}
