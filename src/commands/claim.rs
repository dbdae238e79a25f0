//! `rille claim`

use std::process::ExitCode;

use rille_client::{Choice, Ending, Outcome};
use rille_types::DurationText;
use serde_json::{Value, json};

use super::client::tasks::{self, Answer, TaskArgs};
use super::client::{NO, Output, Printable, Target, Timeout};

/// Take a task, with the agreement of a majority
#[derive(clap::Args)]
pub struct Args {
    /// The task's name
    #[arg(required_unless_present = "any", conflicts_with = "any")]
    task: Option<String>,
    /// Take the first of these tasks that is free, unless this node holds one of them already
    #[arg(long, value_name = "TASK", num_args = 1..)]
    any: Vec<String>,
    /// Give the claim up after this long, such as `3s`, so that it is not granted later
    #[arg(long, value_name = "TIME")]
    within: Option<DurationText>,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(Args { task, any, within, timeout, target, output }: Args) -> anyhow::Result<ExitCode> {
    let within = within.map(|within| within.0);
    if let (Some(task), None) = (task.clone(), within) {
        return TaskArgs { task, timeout, target, output }
            .ask(("claim", "granted"), async |client, task| client.claim(task).await.map(Ending::Answered));
    }
    let answer = |task: &str, outcome| {
        Answer { task, outcome: Ending::Answered(outcome), done: "granted" }.give(output)
    };
    target.run(async |client| {
        if let Some((task, within)) = task.as_ref().zip(within) {
            let outcome = timeout.wait(client.claim_within(task, within)).await?;
            return Ok(
                outcome.map_or_else(|| tasks::cancelled(task, output), |outcome| answer(task, outcome))
            );
        }
        let (outcome, text) = match timeout.wait(client.claim_any(&any, within)).await? {
            None => return Ok(tasks::cancelled("", output)),
            Some(Choice::Picked { task, fence }) => return Ok(answer(&task, Outcome::Granted { fence })),
            Some(Choice::NoneFree) => ("none-free", "refused: none of these tasks is free"),
            Some(Choice::GivenUp) => {
                ("given-up", "given up: no majority has granted one of these tasks in time")
            }
        };
        output.answer(&NoTask { outcome, text });
        Ok(NO.into())
    })
}

struct NoTask {
    outcome: &'static str,
    text: &'static str,
}

impl Printable for NoTask {
    fn text(&self) -> String {
        self.text.into()
    }

    fn json(&self) -> Value {
        json!({"outcome": self.outcome})
    }
}
