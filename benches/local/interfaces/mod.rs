//! Each feature through Rust, C, Python and the command, in turns on one of two nodes, at a usual size and at ten times that.

mod worker;

use std::fs;
use std::time::Duration;

use rille_client::{Client, NewRecord};

use self::worker::{Call, Interface};
use crate::harness::{Team, random_bytes};
use crate::{SMALL_BYTES, pair};

const TURNS: usize = 7;

/// Each feature, its type, and its usual size.
const FEATURES: [(&str, &str, usize, &str); 10] = [
    ("write", "scan", 20_000, "bytes"),
    ("get", "scan", 20_000, "bytes"),
    ("scan", "scan", 1000, "keys"),
    ("replay", "diagnostics", 10_000, "records"),
    ("replicate", "finding", 2000, "bytes"),
    ("fetch", "map.coarse", 20_000, "bytes"),
    ("call", "command", 100, "bytes"),
    ("claim", "-", 1, "tasks"),
    ("send", "file", 1_000_000, "bytes"),
    ("receive", "file", 1_000_000, "bytes"),
];

/// Needs `cargo build --profile bench -p rille-c`, and `RILLE_PYTHON`.
pub async fn run() {
    println!("{:<28}{:>9}{:>9}{:>9}{:>9}", "medians in ms", "Rust", "C", "Python", "command");
    for (feature, kind, usual, unit) in FEATURES {
        for size in [usual, usual * 10] {
            let medians = time(Call { feature, kind, key: String::new(), size }).await;
            let cells = medians.map(|time| format!("{:>9.2}", time.as_secs_f64() * 1e3));
            println!("{:<28}{}", format!("{feature}, {size} {unit}"), cells.concat());
        }
    }
}

async fn time(call: Call) -> [Duration; 4] {
    let team = pair();
    let (a, b) = (team.start("a").await, team.start("b").await);
    a.client.my_tasks().await.unwrap();
    let mut requests = b.client.serve("command").await.unwrap();
    let echo = tokio::spawn(async move {
        while let Ok(request) = requests.next().await {
            request.reply(request.payload.clone()).await.unwrap();
        }
    });
    fs::create_dir(team.path().join("got")).unwrap();
    let shared_key = prepare(&call, &team, &a.client, &b.client).await;

    let (mut interfaces, mut times) = (Interface::all(&team, &a.client), [const { Vec::new() }; 4]);
    for (turn, which) in (0..TURNS * 4).map(|turn| (turn, turn % 4)) {
        let call = Call { key: shared_key.map_or(turn.to_string(), String::from), ..call };
        fs::write(team.path().join("payload"), random_bytes(call.size)).unwrap();
        fs::remove_file(team.path().join("got").join(&call.key)).ok();
        if call.feature == "fetch" {
            b.client.write(call.kind, &call.key, random_bytes(call.size)).await.unwrap();
        }
        times[which].push(interfaces[which].time(&call, &team).await);
    }
    echo.abort();
    times.map(|mut times| *times.select_nth_unstable(TURNS / 2).1)
}

/// Gives node `a` what a feature reads. Returns the key, if every turn uses the same.
async fn prepare(call: &Call, team: &Team, a: &Client, b: &Client) -> Option<&'static str> {
    let &Call { feature, kind, size, .. } = call;
    match feature {
        "get" => drop(a.write(kind, "key", random_bytes(size)).await.unwrap()),
        "scan" | "replay" => {
            let record = |index| NewRecord::new(kind, format!("key{index}"), random_bytes(SMALL_BYTES));
            for first in (0..size).step_by(1000) {
                a.write_batch((first..first + 1000).map(record).collect::<Vec<_>>()).await.unwrap();
            }
        }
        "receive" => {
            fs::write(team.path().join("key"), random_bytes(size)).unwrap();
            b.send_file(kind, team.path().join("key"), Default::default()).await.unwrap();
            a.receive_file(kind, "key", None, team.path().join("got")).await.unwrap();
        }
        _ => return None,
    }
    Some("key")
}
