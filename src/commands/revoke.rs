//! `rille revoke`

use std::process::ExitCode;

use anyhow::Result;
use rille_client::{RevokeOutcome, Terms};
use serde_json::{Value, json};

use super::client::tasks::{TaskArgs, advise, still_pending};
use super::client::text::safe;
use super::client::{NO, Printable};

/// Take a task away from a stuck node, which believes that it holds the task until it is next in range
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    task: TaskArgs,
    /// Leave any grant with a higher fencing number alone. This makes the command safe to repeat
    #[arg(long, value_name = "NUMBER")]
    fence: Option<u64>,
    /// Free the task even if it has been completed
    #[arg(long)]
    reopen: bool,
}

pub fn run(Args { task, fence, reopen }: Args) -> Result<ExitCode> {
    let TaskArgs { task, timeout, target, output } = task;
    target.run(async |client| {
        let Some(outcome) = timeout.wait(client.revoke(&task, Terms { fence, reopen })).await? else {
            let advice = "Look at `rille claims`, and revoke again only with --fence: another node may have the task by then";
            return match fence {
                Some(_) => still_pending(&client, &task, output).await,
                None => advise(&client, &task, output, advice).await,
            };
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
            RevokeOutcome::WasFree => format!("{task} was free already"),
            RevokeOutcome::Refused { holder } => format!("refused: {holder} holds {task} by a later grant"),
            RevokeOutcome::AlreadyCompleted { by } => {
                format!(
                    "refused: {by} has completed {task}. To free it all the same, give --reopen and no lower --fence"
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
