//! `rille-ros2`: carries a robot's ROS 2 topics to its teammates through Rille, and theirs to it.

mod backlog;
mod bridge;
mod clock;
mod current;
mod delivered;
mod drops;
mod graph;
mod inbound;
mod interrupts;
mod latches;
mod lease_clock;
mod leases;
mod ledger;
mod matches;
mod opaque;
mod outbound;
mod outbox;
mod panics;
mod ports;
mod positions;
mod ros;
mod routes;
mod rtps;
mod state;
mod topic;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rille_client::Client;
use rille_program::{interruption, logging};
use rille_types::{DurationText, NodeDir, read_text_file};
use tokio::sync::{RwLock, watch};
use tracing_subscriber::filter::Targets;

use crate::bridge::Bridge;
use crate::delivered::Delivered;
use crate::state::State;

/// Far above any real bridge file. It keeps a wrong path from being read whole.
const MAX_FILE_BYTES: u64 = 1 << 20;
/// The highest domain whose ports DDS can number.
const MAX_DOMAIN: u16 = 232;
/// A teammate's topic has a writer, which takes three files, and may have a connection to the node.
const FILES_PER_TOPIC: u64 = 4;
/// For the participants, the state and a writer that stands in.
const OTHER_FILES: u64 = 128;

/// Carry this robot's ROS 2 topics to its teammates through Rille, and theirs to it
#[derive(Parser)]
#[command(version)]
struct Args {
    /// The file that maps topics to types
    file: PathBuf,
    /// The directory of this robot's Rille node
    #[arg(short, long, env = "RILLE_NODE", default_value = ".", value_name = "DIR")]
    node: PathBuf,
    /// This robot's ROS domain
    #[arg(long, env = "ROS_DOMAIN_ID", default_value_t = 0, value_parser = domain)]
    domain: u16,
    /// This robot's release of ROS, such as humble or jazzy. Without it, `ros2 node list` does not show the bridge
    #[arg(long, env = "ROS_DISTRO", value_name = "NAME", default_value = "", hide_default_value = true)]
    distro: String,
    /// How long the node must keep the messages of a bulk `all` topic that no subscriber has acknowledged
    #[arg(long, value_name = "TIME", default_value = "10m")]
    patience: DurationText,
    /// Where the bridge notes how far it has got [default: ~/.local/state/rille-ros2]
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// What to log on standard error: a level such as `warn` or `debug`
    #[arg(long, env = "RILLE_LOG", value_name = "FILTER", default_value = "info", value_parser = logging::filter)]
    log: Targets,
}

/// As to ROS, an empty `ROS_DOMAIN_ID` is domain 0.
fn domain(text: &str) -> Result<u16> {
    let domain = if text.trim().is_empty() { Some(0) } else { text.trim().parse().ok() };
    domain
        .filter(|domain| *domain <= MAX_DOMAIN)
        .with_context(|| format!("expected a number from 0 to {MAX_DOMAIN}"))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    let args: Args = rille_program::arguments();
    logging::start(Some(args.log.clone()));
    panics::end_the_process();
    let outcome = run(args).await;
    logging::finish();
    outcome.map_or_else(rille_program::failure, |()| ExitCode::SUCCESS)
}

async fn run(args: Args) -> Result<()> {
    let text = read_text_file(&args.file, MAX_FILE_BYTES)
        .with_context(|| format!("cannot read {}", args.file.display()))?;
    let client = Client::new(NodeDir::new(&args.node).socket());
    let status = client.status().await?;
    let routes = routes::parse(&text, &status).with_context(|| args.file.display().to_string())?;
    let needed = FILES_PER_TOPIC * (routes.len() * (status.peers.len() + 1)) as u64 + OTHER_FILES;
    let limit = rille_program::raise_file_limit();
    ensure!(
        needed <= limit,
        "these topics need {needed} open files, and the limit is {limit}; raise it with `ulimit -Hn` or LimitNOFILE"
    );
    let state = State::new(args.state, &args.node)?;
    for route in &routes {
        backlog::check_type(route, &status.cursors, &state).await?;
    }

    tracing::info!("bridging {} topics of {} in ROS domain {}", routes.len(), status.node, args.domain);
    let urgent = routes.iter().filter(|route| route.is_urgent);
    let delivered = urgent.map(|it| (it.topic.clone(), Delivered::open(&state, &it.topic, it))).collect();
    let bridge = Bridge {
        client: client.with_patience(Duration::MAX),
        me: status.node,
        file: text,
        routes,
        state,
        domain: args.domain,
        distro: args.distro,
        patience: args.patience.0,
        turn: RwLock::default(),
        parting: Default::default(),
        served: Default::default(),
        delivered,
        boots: watch::Sender::new(status.boot),
    };
    bridge.run(interruption()?).await
}
