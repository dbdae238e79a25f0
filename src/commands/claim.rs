//! `rille claim`

use rille_client::Ending;

use super::client::tasks::TaskArgs;

/// Take a task, with the agreement of a majority
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    task: TaskArgs,
}

pub fn run(args: Args) -> anyhow::Result<std::process::ExitCode> {
    args.task.ask(("claim", "granted"), async |client, task| client.claim(task).await.map(Ending::Answered))
}
