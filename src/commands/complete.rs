//! `rille complete`

use rille_client::Ending;

use super::client::tasks::EndingArgs;

/// Finish a task for good
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    ending: EndingArgs,
}

pub fn run(args: Args) -> anyhow::Result<std::process::ExitCode> {
    let EndingArgs { task, no_wait } = args.ending;
    task.ask(("complete", "completed"), async |client, task| match no_wait {
        true => client.complete_no_wait(task).await,
        false => client.complete(task).await.map(Ending::Answered),
    })
}
