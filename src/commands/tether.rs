//! `rille tether`

use std::process::ExitCode;

use super::node;

/// Run a node that is killed when its parent ends. `rille run` starts its nodes with this
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    /// The parent's process number
    parent: u32,
    #[command(subcommand)]
    command: Tethered,
}

#[derive(clap::Subcommand)]
enum Tethered {
    Node(node::Args),
}

pub fn run(Args { parent, command: Tethered::Node(node) }: Args) -> anyhow::Result<ExitCode> {
    rille_run::tether(parent)?;
    node::run(node)
}
