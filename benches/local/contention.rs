//! How long a pose takes to reach a neighbour's application while another client keeps its node busy.

use std::time::{Duration, Instant};

use rille_client::{Client, NewRecord, Start};
use rille_types::MAX_RECORD_BYTES;

use crate::harness::{Node, Team, next_record, random_bytes};
use crate::{BATCH, SMALL_BYTES, batch, calls, pair, percentiles};

const POSES: usize = 200;
const POSE_GAP: Duration = Duration::from_millis(23);
const REPLAYED_BATCHES: usize = 500;
const REST: Duration = Duration::from_secs(6);
const KEYS: usize = 1_000_000;

pub async fn run() {
    let team = pair();
    let (a, b) = linked(&team).await;
    calls::stream(&a.client, &batch("diagnostics", SMALL_BYTES), REPLAYED_BATCHES).await;

    measure("nothing", &a, &b, async |_| tokio::time::sleep(POSE_GAP).await).await;
    measure("replays", &a, &b, async |client| {
        let mut records = client.replay(["diagnostics"], Start::beginning()).await.unwrap();
        while records.next().await.unwrap().is_some() {}
    })
    .await;
    // Four bits of noise in each byte: it halves, and is slow to compress.
    let compressible = random_bytes(MAX_RECORD_BYTES).iter().map(|byte| byte % 16).collect();
    for (name, payload) in
        [("random 16 MiB", random_bytes(MAX_RECORD_BYTES)), ("packable 16 MiB", compressible)]
    {
        let giant = NewRecord::new("scan", "giant", payload);
        measure(name, &a, &b, async move |client| drop(client.write_batch([giant.clone()]).await.unwrap()))
            .await;
    }
    measure("gets of that", &a, &b, async |client| drop(client.get("scan", "giant").await.unwrap())).await;
    tokio::time::sleep(REST).await;
    println!("{REST:?} later: {} MB", a.resident_bytes() / 1_000_000);
}

/// The same while a million keys are written twice over, which has the table's checkpoint rewritten.
pub async fn many_keys() {
    let team = pair();
    let (a, b) = linked(&team).await;
    measure("a million keys", &a, &b, async |client| {
        let payload = NewRecord::new("scan", "", random_bytes(SMALL_BYTES));
        for first in (0..2 * KEYS).step_by(BATCH) {
            let key = |index| format!("{:016x}", ((index % KEYS) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15));
            let records =
                (first..first + BATCH).map(|index| NewRecord { key: key(index), ..payload.clone() });
            client.write_batch(records).await.unwrap();
        }
    })
    .await;
}

async fn linked(team: &Team) -> (Node, Node) {
    let (a, b) = (team.start("a").await, team.start("b").await);
    a.healthy().await;
    (a, b)
}

/// Times poses from `a` to `b` while another thread does `load` again and again, and at least once.
async fn measure(name: &str, a: &Node, b: &Node, load: impl AsyncFn(&Client) + Send + 'static) {
    let (stop, mut stopped) = tokio::sync::oneshot::channel::<()>();
    let socket = a.socket.clone();
    let loader = std::thread::spawn(move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let (client, started, mut rounds) = (Client::new(socket), Instant::now(), 0);
            while stopped.try_recv().is_err() {
                load(&client).await;
                rounds += 1;
            }
            started.elapsed() / rounds
        })
    });

    let mut poses = b.client.subscribe(["pose"], Start::Now).await.unwrap();
    let (mut delays, mut stop) = (Vec::new(), Some(stop));
    while !loader.is_finished() {
        tokio::time::sleep(POSE_GAP).await;
        let started = Instant::now();
        a.client.write("pose", "a", random_bytes(56)).await.unwrap();
        next_record(&mut poses).await;
        delays.push(started.elapsed());
        if let Some(stop) = stop.take_if(|_| delays.len() == POSES) {
            stop.send(()).unwrap();
        }
    }
    let (round, resident) = (loader.join().unwrap(), a.resident_bytes() / 1_000_000);
    println!("beside {name} ({round:.0?} each): {}; {resident} MB", percentiles(delays));
}
