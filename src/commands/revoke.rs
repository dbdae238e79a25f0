//! `rille revoke`

use std::process::ExitCode;

use anyhow::Result;
use rille_client::{RevokeOutcome, Terms};
use serde_json::{Value, json};

use super::client::tasks::{TaskArgs, still_pending};
use super::client::text::safe;
use super::client::{NO, Printable};

/// Take a task away from a stuck node, which believes that it holds the task until it is next in range
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    task: TaskArgs,
    /// The grant's fencing number, from `rille claims`. Any other grant is left alone, so the command is safe to repeat
    #[arg(long, value_name = "NUMBER")]
    fence: u64,
    /// Free the task even if it has been completed
    #[arg(long)]
    reopen: bool,
}

pub fn run(Args { task, fence, reopen }: Args) -> Result<ExitCode> {
    let TaskArgs { task, timeout, target, output } = task;
    target.run(async |client| {
        let terms = Terms { fence: Some(fence), reopen };
        let Some(outcome) = timeout.wait(client.revoke(&task, terms)).await? else {
            return still_pending(&client, "revoke", &task, output).await;
        };
        let is_free = matches!(outcome, RevokeOutcome::Revoked { .. } | RevokeOutcome::WasFree);
        output.answer(&Answer { task: &task, outcome });
        Ok(if is_free { ExitCode::SUCCESS } else { NO.into() })
    })
}

struct Answer<'a> {
    task: &'a str,
    outcome: RevokeOutcome,
}

impl Printable for Answer<'_> {
    fn text(&self) -> String {
        let task = self.task;
        safe(match &self.outcome {
            RevokeOutcome::Revoked { from, fence } => format!(
                "took {task} away from {from}. Until {from} is next in range, it still believes that the task is its \
                 own, and may go on with it. The next grant has a fencing number above {fence}"
            ),
            RevokeOutcome::Closed => format!("refused: {task} has been closed"),
            RevokeOutcome::WasFree => format!("{task} was free already"),
            RevokeOutcome::Refused { holder } => format!("refused: {holder} holds {task} by another grant"),
            RevokeOutcome::AlreadyCompleted { by } => {
                format!(
                    "refused: {by} has completed {task}. To free it all the same, give --reopen and its --fence"
                )
            }
        })
    }

    fn json(&self) -> Value {
        let task = self.task;
        match &self.outcome {
            RevokeOutcome::Revoked { from, fence } => {
                json!({"task": task, "outcome": "revoked", "from": from, "fence": fence})
            }
            RevokeOutcome::Closed => json!({"task": task, "outcome": "closed"}),
            RevokeOutcome::WasFree => json!({"task": task, "outcome": "was-free"}),
            RevokeOutcome::Refused { holder } => {
                json!({"task": task, "outcome": "refused", "holder": holder})
            }
            RevokeOutcome::AlreadyCompleted { by } => {
                json!({"task": task, "outcome": "already-completed", "by": by})
            }
        }
    }
}
