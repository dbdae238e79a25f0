//! `rille complete`

use super::client::tasks::TaskArgs;

/// Finish a task for good
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    task: TaskArgs,
}

pub fn run(args: Args) -> anyhow::Result<std::process::ExitCode> {
    args.task.ask("completed", rille_client::Client::complete)
}
