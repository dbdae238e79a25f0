//! `rille status`

use std::process::ExitCode;

use super::client::{Output, Target};

/// Show a node's links, what it owes each peer, and what is wrong
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.target.run(async |client| {
        args.output.print(&client.status().await?)?;
        Ok(ExitCode::SUCCESS)
    })
}
