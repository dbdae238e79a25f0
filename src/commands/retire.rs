//! `rille retire`

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use rille_client::proto::RetireRequest;
use serde_json::{Value, json};

use super::client::{Output, Printable, Target, Timeout, tasks, text};

/// About how long the team listens for a node that has just stopped. `--timeout` counts from then.
const LISTENING: Duration = Duration::from_secs(10);

/// Remove a dead node from the team for good: free its tasks and what it is owed, and shrink the majority
#[derive(clap::Args)]
pub struct Args {
    /// The node to retire. It can never rejoin
    #[arg(value_name = "DEAD_NODE")]
    dead: String,
    /// Confirm that this cannot be undone
    #[arg(long)]
    yes: bool,
    /// Retire it even if it is running, or if records of it that have yet to arrive are then given up
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.target.run(async |client| {
        let dead = &args.dead;
        ensure!(args.yes, "retiring {dead} cannot be undone. If it is dead for good, add --yes");
        let request = RetireRequest { node: dead.clone(), force: args.force };
        let timeout = if args.force { args.timeout } else { args.timeout.after(LISTENING) };
        if timeout.wait(tasks::minding_cover(&client, client.retire_with(&request))).await?.is_none() {
            return tasks::still_pending(&client, "retire", dead, args.output).await;
        }
        args.output.answer(&Retired(dead));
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
