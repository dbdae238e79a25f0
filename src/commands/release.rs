//! `rille release`

use rille_client::Ending;

use super::client::tasks::EndingArgs;

/// Give a task back
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    ending: EndingArgs,
}

pub fn run(args: Args) -> anyhow::Result<std::process::ExitCode> {
    let EndingArgs { task, no_wait } = args.ending;
    task.ask(("release", "released"), async |client, task| match no_wait {
        true => client.release_no_wait(task).await,
        false => client.release(task).await.map(Ending::Answered),
    })
}
