//! `rille retire`

use std::process::ExitCode;

use serde_json::{Value, json};

use super::client::{Output, Printable, Target, Timeout, tasks, text};

/// Remove a dead node from the team for good, freeing its tasks and what it is owed
#[derive(clap::Args)]
pub struct Args {
    /// The node to retire. It can never rejoin
    #[arg(value_name = "DEAD_NODE")]
    dead: String,
    /// Confirm that this cannot be undone
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.target.run(async |client| {
        anyhow::ensure!(
            args.yes,
            "retiring {} cannot be undone. If it is dead for good, add --yes",
            args.dead
        );
        if args.timeout.wait(client.retire(&args.dead)).await?.is_none() {
            return tasks::still_pending(&client, &args.dead, args.output).await;
        }
        args.output.print(&Retired(&args.dead))?;
        Ok(ExitCode::SUCCESS)
    })
}

struct Retired<'a>(&'a str);

impl Printable for Retired<'_> {
    fn text(&self) -> String {
        format!("retired {}", text::safe(self.0))
    }

    fn json(&self) -> Value {
        json!({"node": self.0, "outcome": "retired"})
    }
}
