//! `rille close`

use std::process::ExitCode;

use rille_client::Closing;
use serde_json::{Value, json};

use super::client::text::safe;
use super::client::{NO, Output, Printable, Target, Timeout, tasks};

/// Have every node forget the tasks whose names begin with a prefix. None of those names is ever granted again
#[derive(clap::Args)]
pub struct Args {
    /// It must end in `/`, such as `day-07/`
    prefix: String,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(Args { prefix, timeout, target, output }: Args) -> anyhow::Result<ExitCode> {
    target.run(async |client| {
        let Some(closing) = timeout.wait(client.close_tasks(&prefix)).await? else {
            return tasks::still_pending(&client, "close", &prefix, output).await;
        };
        output.answer(&Answer(&prefix, &closing));
        Ok(if closing == Closing::Done { ExitCode::SUCCESS } else { NO.into() })
    })
}

struct Answer<'a>(&'a str, &'a Closing);

impl Printable for Answer<'_> {
    fn text(&self) -> String {
        safe(match self {
            Self(prefix, Closing::Done) => format!("closed {prefix}"),
            Self(_, Closing::StillHeld { task, holder, fence }) => {
                format!(
                    "refused: {holder} holds {task}, with fencing number {fence}. Wait for it, or revoke the task"
                )
            }
        })
    }

    fn json(&self) -> Value {
        match self {
            Self(prefix, Closing::Done) => json!({"prefix": prefix, "outcome": "closed"}),
            Self(prefix, Closing::StillHeld { task, holder, fence }) => {
                json!({"prefix": prefix, "outcome": "refused", "task": task, "holder": holder, "fence": fence})
            }
        }
    }
}
