//! `rille release`

use super::client::tasks::TaskArgs;

/// Give a task back
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    task: TaskArgs,
}

pub fn run(args: Args) -> anyhow::Result<std::process::ExitCode> {
    args.task.ask("released", rille_client::Client::release)
}
