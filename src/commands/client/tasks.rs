//! Asking a majority about a task, and printing tasks.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use rille_client::proto::PendingClaim;
use rille_client::proto::task::State;
use rille_client::{Client, Ending, Error, Outcome, Task};
use serde_json::{Value, json};

use super::text::safe;
use super::{NO, Output, PENDING, Printable, Target, Timeout};

/// How long a command whose time is up waits for its node to say why. The node may be frozen.
const REASON_TIME: Duration = Duration::from_secs(2);

/// The arguments of `claim`, `release`, `complete` and `revoke`.
#[derive(clap::Args)]
pub struct TaskArgs {
    /// The task's name
    pub task: String,
    #[command(flatten)]
    pub timeout: Timeout,
    #[command(flatten)]
    pub target: Target,
    #[command(flatten)]
    pub output: Output,
}

/// The arguments of `release` and `complete`.
#[derive(clap::Args)]
pub struct EndingArgs {
    #[command(flatten)]
    pub task: TaskArgs,
    /// Return once the node has saved the request. It can only for a task that `rille claims --held` lists
    #[arg(long)]
    pub no_wait: bool,
}

impl TaskArgs {
    /// Makes the call that status names `request`, and prints its answer. `done` is the word for one that worked.
    pub fn ask(
        self,
        (request, done): (&str, &'static str),
        call: impl AsyncFnOnce(&Client, &str) -> Result<Ending, Error>,
    ) -> Result<ExitCode> {
        self.target.run(async |client| {
            let Some(outcome) = self.timeout.wait(call(&client, &self.task)).await? else {
                return still_pending(&client, request, &self.task, self.output).await;
            };
            Ok(Answer { task: &self.task, outcome, done }.give(self.output))
        })
    }
}

/// Makes a change of the team, and says on standard error if claims then survive fewer lost disks.
pub async fn minding_cover(
    client: &Client,
    change: impl Future<Output = Result<(), Error>>,
) -> Result<(), Error> {
    let cover = async || client.status().await.map(|status| status.roster.unwrap_or_default().disk_faults);
    let before = cover().await?;
    change.await?;
    if let Some(after) = cover().await.ok().filter(|after| *after < before) {
        writeln!(
            io::stderr(),
            "note: the lost disks that claims survive have fallen from {before} to {after}, for good"
        )
        .ok();
    }
    Ok(())
}

/// Says why a request has no answer yet. `request` and `subject` are as in status.
pub async fn still_pending(
    client: &Client,
    request: &str,
    subject: &str,
    output: Output,
) -> Result<ExitCode> {
    explain(client, request, subject, output, None).await
}

/// The same, for a request that may have another `fate` than the node says.
pub async fn explain(
    client: &Client,
    request: &str,
    subject: &str,
    output: Output,
    fate: Option<&str>,
) -> Result<ExitCode> {
    let claim = tokio::time::timeout(REASON_TIME, client.pending(request, subject)).await;
    output.answer(&Pending {
        subject,
        claim: claim.ok().and_then(Result::ok).flatten(),
        fate,
        is_cancelled: false,
    });
    Ok(PENDING.into())
}

/// Says that a claim which ends with its call has timed out.
pub fn cancelled(subject: &str, output: Output) -> ExitCode {
    let fate =
        "The claim is given up, unless its answer was on the way: `rille claims --held` then lists the task";
    output.answer(&Pending { subject, claim: None, fate: Some(fate), is_cancelled: true });
    PENDING.into()
}

struct Pending<'a> {
    subject: &'a str,
    claim: Option<PendingClaim>,
    fate: Option<&'a str>,
    is_cancelled: bool,
}

impl Printable for Pending<'_> {
    fn text(&self) -> String {
        let advice = "Repeat the command to learn how it went";
        match (&self.claim, self.fate.filter(|_| self.is_cancelled)) {
            (Some(claim), _) => safe(format_args!(
                "pending: {}. {}. {advice}",
                claim.cause(),
                self.fate.unwrap_or(claim.fate())
            )),
            (None, Some(fate)) => format!("no answer has come. {fate}"),
            (None, None) => {
                format!("pending: no answer has come, and the node may not have begun the request. {advice}")
            }
        }
    }

    fn json(&self) -> Value {
        let (reason, is_saved) =
            (self.claim.as_ref().map(PendingClaim::cause), self.claim.as_ref().is_some_and(|it| it.is_saved));
        let outcome = if self.is_cancelled { "unknown" } else { "pending" };
        json!({"subject": self.subject, "outcome": outcome, "reason": reason, "saved": is_saved})
    }
}

/// How a call about a task has ended. `done` is the word for one that worked.
pub struct Answer<'a> {
    pub task: &'a str,
    pub outcome: Ending,
    pub done: &'static str,
}

impl Answer<'_> {
    /// Prints it, and returns the exit status.
    pub fn give(self, output: Output) -> ExitCode {
        output.answer(&self);
        match self.outcome {
            Ending::Saved | Ending::Answered(Outcome::Granted { .. } | Outcome::Done) => ExitCode::SUCCESS,
            Ending::Answered(_) => NO.into(),
        }
    }
}

impl Printable for Answer<'_> {
    fn text(&self) -> String {
        let Self { task, outcome, done } = self;
        let Ending::Answered(outcome) = outcome else {
            return safe(format_args!("saved: {task} will be {done} once a majority has answered"));
        };
        safe(match outcome {
            Outcome::Granted { fence } => format!("granted {task}, with fencing number {fence}"),
            Outcome::Refused { holder } => format!("refused: {holder} holds {task}"),
            Outcome::AlreadyCompleted { by } => format!("refused: {by} has completed {task}"),
            Outcome::Done => format!("{done} {task}"),
            Outcome::NotHolder => format!("refused: this node does not hold {task}"),
            Outcome::Closed => format!("refused: {task} has been closed"),
            Outcome::GivenUp => format!("given up: no majority has granted {task} in time"),
        })
    }

    fn json(&self) -> Value {
        let Self { task, outcome, done } = self;
        let Ending::Answered(outcome) = outcome else { return json!({"task": task, "outcome": "saved"}) };
        match outcome {
            Outcome::Granted { fence } => json!({"task": task, "outcome": "granted", "fence": fence}),
            Outcome::Refused { holder } => json!({"task": task, "outcome": "refused", "holder": holder}),
            Outcome::AlreadyCompleted { by } => {
                json!({"task": task, "outcome": "already-completed", "by": by})
            }
            Outcome::Done => json!({"task": task, "outcome": done}),
            Outcome::NotHolder => json!({"task": task, "outcome": "not-holder"}),
            Outcome::Closed => json!({"task": task, "outcome": "closed"}),
            Outcome::GivenUp => json!({"task": task, "outcome": "given-up"}),
        }
    }
}

/// The headings of [`row`].
pub const HEADINGS: [&str; 4] = ["TASK", "STATE", "NODE", "FENCE"];

/// A task as a row of a table.
pub fn row(task: &Task) -> [String; 4] {
    [safe(&task.name), state(task).into(), safe(&task.node), task.fence.to_string()]
}

fn state(task: &Task) -> &'static str {
    match task.state() {
        State::Free => "free",
        State::Held => "held",
        State::Unconfirmed => "unconfirmed",
        State::Closed => "closed",
        State::Completed => "completed",
        State::Unspecified => "unknown",
    }
}

impl Printable for Task {
    fn text(&self) -> String {
        row(self).join("  ")
    }

    fn json(&self) -> Value {
        let node = Some(&self.node).filter(|node| !node.is_empty());
        json!({"task": self.name, "state": state(self), "node": node, "fence": self.fence})
    }
}
