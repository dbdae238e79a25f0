//! `rille retire`

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rille_client::Client;
use rille_client::proto::peer::Link;
use serde_json::{Value, json};

use super::client::{Output, Printable, Target, Timeout, tasks, text};

/// The last frames of a node that has just been stopped may be on their way for this long.
const LAST_FRAMES: Duration = Duration::from_secs(1);
/// A node that has just started or woken has had its neighbours' answers by then. No node is silent for over five seconds.
const FIRST_FRAMES: Duration = Duration::from_secs(6);
/// A running node's report gets this many periods old, a few hops away and after a lost frame. It also waits for frames that leave
/// anyway, which took up to 20 s over four hops of an idle team.
const REPORT_PERIODS: u64 = 4;
const REPORT_WAIT_US: u64 = 20_000_000;
const LOOK_PERIOD: Duration = Duration::from_millis(100);
/// A longer time between two answers may be a pause or a sleep, in which the node has not listened.
const LONGEST_LOOK: Duration = Duration::from_secs(1);

/// Remove a dead node from the team for good: free its tasks and what it is owed, and shrink the majority
#[derive(clap::Args)]
pub struct Args {
    /// The node to retire. It can never rejoin
    #[arg(value_name = "DEAD_NODE")]
    dead: String,
    /// Confirm that this cannot be undone
    #[arg(long)]
    yes: bool,
    /// Retire it even if it is running, or if records of it that have yet to arrive are then given up
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.target.run(async |client| {
        let dead = &args.dead;
        ensure!(args.yes, "retiring {dead} cannot be undone. If it is dead for good, add --yes");
        ensure!(
            args.force || !is_running(&client, dead).await?,
            "{dead} is running, so it has not been retired. Check the name, and stop its node or add --force"
        );
        let peers = client.status().await?.peers;
        let peer = peers.iter().find(|peer| peer.node == *dead && peer.link() != Link::Retired);
        let missing = peer.map_or(0, |peer| peer.missing);
        ensure!(
            args.force || missing == 0,
            "{missing} bytes of {dead}'s records have yet to arrive here, so it has not been retired. Those that no \
             teammate has would become gaps, even if it comes back. Wait for them, or add --force to give them up"
        );
        if args.timeout.wait(client.retire(dead)).await?.is_none() {
            return tasks::still_pending(&client, dead, args.output).await;
        }
        args.output.answer(&Retired(dead));
        Ok(ExitCode::SUCCESS)
    })
}

/// Whether `name` is the client's own node, or one that it goes on hearing, directly or through teammates. A link outlasts its
/// peer by some seconds.
async fn is_running(client: &Client, name: &str) -> Result<bool> {
    let started = Instant::now();
    let (mut boot, mut answered, mut listening) = (None, started, started);
    loop {
        let asked = Instant::now();
        let status = client.status().await?;
        let previous = std::mem::replace(&mut answered, Instant::now());
        if boot.replace(status.boot) != Some(status.boot) || answered - previous > LONGEST_LOOK {
            listening = answered;
        }
        let (waited, listened) = (asked - started, asked.saturating_duration_since(listening));
        let Some(peer) = status.peers.iter().find(|peer| peer.node == name) else {
            return Ok(status.node == name);
        };
        let silence = peer.last_heard_us.map(Duration::from_micros);
        let report = peer
            .waiting
            .as_ref()
            .filter(|report| report.age_us < REPORT_PERIODS * report.period_us + REPORT_WAIT_US);
        let is_relayed = |age: &Duration| silence.is_none_or(|silence| *age < silence);
        let relayed_age = report.map(|report| Duration::from_micros(report.age_us)).filter(is_relayed);
        match (peer.link(), silence) {
            _ if relayed_age.is_some_and(|age| age < waited) => return Ok(true),
            (Link::Up | Link::OneWay, Some(silence)) if silence + LAST_FRAMES < waited => return Ok(true),
            (Link::Up | Link::OneWay, Some(_)) => {}
            // An earlier silence may have been this node's own sleep.
            (Link::Down, _) if listened < FIRST_FRAMES || relayed_age.is_some() => {}
            _ => return Ok(false),
        }
        tokio::time::sleep(LOOK_PERIOD).await;
    }
}

struct Retired<'a>(&'a str);

impl Printable for Retired<'_> {
    fn text(&self) -> String {
        format!("retired {}", text::safe(self.0))
    }

    fn json(&self) -> Value {
        json!({"node": self.0, "outcome": "retired"})
    }
}
