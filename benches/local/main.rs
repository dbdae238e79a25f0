//! One node's speed for its own applications, beside a bare file and SQLite: `cargo bench --bench local -- [PART]...`
//!
//! `docs/reference/local-speed.md` describes the parts. Files go under `TMPDIR`.

mod c;
mod calls;
mod contention;
#[allow(dead_code)]
#[path = "../../tests/node/harness.rs"]
mod harness;
mod interfaces;
mod restart;
mod rivals;

use std::time::Duration;

use rille_client::NewRecord;

use crate::harness::{Team, random_bytes};

const SMALL_BYTES: usize = 64;
const BATCH: usize = 1000;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut parts: Vec<_> = std::env::args().skip(1).filter(|word| word != "--bench").collect();
    if parts.is_empty() {
        parts = ["calls", "contention", "restart"].map(String::from).into();
    }
    for part in parts {
        println!("== {part}");
        match part.as_str() {
            "calls" => calls::rust().await,
            "python" => calls::python().await,
            "c" => c::run().await,
            "interfaces" => interfaces::run().await,
            "contention" => contention::run().await,
            "keys" => contention::many_keys().await,
            "restart" => restart::run(1).await,
            "restart-10" => restart::run(10).await,
            _ => {
                panic!(
                    "no part is called {part}: try calls, python, c, interfaces, contention, keys, restart or restart-10"
                )
            }
        }
    }
}

/// Nodes `a` and `b`, which also have `scan`, a type that is never sent, so that it loads a node and not its link.
fn pair() -> Team {
    let team = Team::pair();
    for node in ["a", "b"] {
        team.edit(node, |text| text + "[[type]]\nname = 'scan'\npolicy = 'none'\nurgency = 'key'\n");
    }
    team
}

fn batch(kind: &str, bytes: usize) -> Vec<NewRecord> {
    vec![NewRecord::new(kind, "", random_bytes(bytes)); BATCH]
}

fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort();
    let [median, p99, most] =
        [50, 99, 100].map(|rank| times[(times.len() - 1) * rank / 100].as_secs_f64() * 1e3);
    format!("p50 {median:.2}, p99 {p99:.2}, max {most:.1} ms")
}
