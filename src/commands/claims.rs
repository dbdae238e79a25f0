//! `rille claims`

use std::io::Write;
use std::process::ExitCode;

use super::client::{Output, Target, Timeout, tasks, text};

/// List the tasks that a node has heard of
#[derive(clap::Args)]
pub struct Args {
    /// Only this node's tasks, once a majority has confirmed them
    #[arg(long)]
    mine: bool,
    /// Only this node's tasks, at once, as its disk has them. One may have been taken away unheard
    #[arg(long, conflicts_with_all = ["mine", "timeout", "watch"])]
    held: bool,
    /// Go on to print each change
    #[arg(long, conflicts_with_all = ["mine", "timeout"])]
    watch: bool,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.target.run(async |client| {
        if args.watch {
            let mut watch = client.watch_claims().await?;
            loop {
                args.output.print(&watch.next().await?)?;
            }
        }
        let known = if args.mine {
            args.timeout.wait(client.my_tasks()).await?
        } else if args.held {
            Some(client.held().await?)
        } else {
            Some(client.claims().await?)
        };
        match known {
            None => return tasks::still_pending(&client, "mine", "", args.output).await,
            Some(known) if args.output.json => known.iter().try_for_each(|task| args.output.print(task))?,
            Some(known) => {
                writeln!(std::io::stdout(), "{}", text::table(tasks::HEADINGS, known.iter().map(tasks::row)))?
            }
        }
        Ok(ExitCode::SUCCESS)
    })
}
