//! `rille claim`

use super::client::tasks::TaskArgs;

/// Take a task, with the agreement of a majority
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    task: TaskArgs,
}

pub fn run(args: Args) -> anyhow::Result<std::process::ExitCode> {
    args.task.ask("granted", rille_client::Client::claim)
}
