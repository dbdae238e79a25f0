//! How long a pose takes to reach a neighbour's application while another client keeps its node busy:
//! `cargo bench --bench contention`

#[allow(dead_code)]
#[path = "../tests/node/harness.rs"]
mod harness;

use std::time::{Duration, Instant};

use rille_client::{Client, NewRecord, Start};
use rille_types::MAX_RECORD_BYTES;

use crate::harness::{Node, Team, next_record, random_bytes};

const POSES: usize = 200;
const POSE_GAP: Duration = Duration::from_millis(23);
const REPLAYED_BATCHES: usize = 500;
const BATCH: usize = 1000;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let team = Team::pair();
    // The load stays on its node, so that only the node is measured and not the link.
    for node in ["a", "b"] {
        team.edit(node, |text| text + "[[type]]\nname = 'scan'\npolicy = 'none'\nurgency = 'key'\n");
    }
    let (a, b) = (team.start("a").await, team.start("b").await);
    a.healthy().await;
    for _ in 0..REPLAYED_BATCHES {
        a.client.write_batch(vec![NewRecord::new("diagnostics", "", random_bytes(64)); BATCH]).await.unwrap();
    }

    measure("nothing", &a, &b, async |_| tokio::time::sleep(POSE_GAP).await).await;
    measure("replays", &a, &b, async |client| {
        let mut records = client.replay(["diagnostics"], Start::beginning()).await.unwrap();
        while records.next().await.unwrap().is_some() {}
    })
    .await;
    let giant = NewRecord::new("scan", "", random_bytes(MAX_RECORD_BYTES));
    measure("16 MiB writes", &a, &b, async move |client| {
        drop(client.write_batch([giant.clone()]).await.unwrap())
    })
    .await;
}

/// Times poses from `a` to `b` while another thread does `load` again and again.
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
    let mut delays = Vec::new();
    for _ in 0..POSES {
        tokio::time::sleep(POSE_GAP).await;
        let started = Instant::now();
        a.client.write("pose", "a", random_bytes(56)).await.unwrap();
        next_record(&mut poses).await;
        delays.push(started.elapsed());
    }
    stop.send(()).unwrap();
    let round = loader.join().unwrap();

    delays.sort();
    let [median, p99, most] = [POSES / 2, POSES * 99 / 100, POSES - 1].map(|rank| delays[rank]);
    println!(
        "beside {name} ({round:.0?} each): pose p50 {median:.1?}, p99 {p99:.1?}, max {most:.1?}; node at {} MB",
        a.resident_bytes() / 1_000_000
    );
}
