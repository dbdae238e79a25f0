//! `rille-ros2`: carries a robot's ROS 2 topics to its teammates through Rille, and theirs to it.

mod backlog;
mod drops;
mod graph;
mod inbound;
mod latches;
mod leases;
mod opaque;
mod outbound;
mod ros;
mod routes;
mod topic;

use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use futures_util::FutureExt;
use futures_util::future::try_join_all;
use rille_client::Client;
use rille_program::{interruption, logging};
use rille_types::{DurationText, NodeDir, read_text_file};
use tracing_subscriber::filter::Targets;

use crate::ros::Ros;

/// Far above any real bridge file. It keeps a wrong path from being read whole.
const MAX_FILE_BYTES: u64 = 1 << 20;
/// The highest domain whose ports DDS can number.
const MAX_DOMAIN: u16 = 232;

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
    /// How long the messages of a bulk `all` topic wait for a subscriber to appear, or to acknowledge them
    #[arg(long, value_name = "TIME", default_value = "10m")]
    patience: DurationText,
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
    run(args).await.map_or_else(rille_program::failure, |()| ExitCode::SUCCESS)
}

async fn run(args: Args) -> Result<()> {
    let text = read_text_file(&args.file, MAX_FILE_BYTES)
        .with_context(|| format!("cannot read {}", args.file.display()))?;
    let client = Client::new(NodeDir::new(args.node).socket());
    let status = client.status().await?;
    let routes = routes::parse(&text, &status).with_context(|| args.file.display().to_string())?;

    tracing::info!("bridging {} topics of {} in ROS domain {}", routes.len(), status.node, args.domain);
    let mut interruption = pin!(interruption()?);
    loop {
        let ros = Ros::join(args.domain, &args.distro).context("cannot join the ROS domain")?;
        let mut flows = Vec::new();
        for route in &routes {
            flows.push(outbound::carry(&ros, &client, route).boxed_local());
            flows.push(inbound::carry(&ros, &client, route, &status.node, args.patience.0).boxed_local());
        }
        tokio::select! {
            failure = try_join_all(flows) => return failure.map(drop),
            () = &mut interruption => return Ok(()),
            found = leases::wrongly_expired(&ros.participant) => found?,
        }
        tracing::warn!(
            "a ROS program was silent for longer than its lease, so the bridge joins the domain anew"
        );
    }
}
