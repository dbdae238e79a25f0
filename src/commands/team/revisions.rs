//! `rille team show` and `rille team apply`

use std::io::{self, Write};
use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitCode;

use anyhow::{Result, anyhow};
use rille_client::proto::TeamRevision;
use rille_client::{Client, Error};
use rille_program::terminal::safe_lines;
use serde_json::{Value, json};

use super::RESTART;
use crate::commands::client::{Output, Printable, Target, Timeout, tasks};

#[derive(clap::Args)]
pub struct Show {
    #[command(flatten)]
    target: Target,
}

impl Show {
    pub fn run(self) -> Result<ExitCode> {
        self.target.run(async |client| {
            io::stdout().write_all(client.show_team().await?.as_bytes())?;
            Ok(ExitCode::SUCCESS)
        })
    }
}

#[derive(clap::Args)]
pub struct Apply {
    /// An edit of what `rille team show` prints
    file: PathBuf,
    /// Only check the file, and say what it would change
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

impl Apply {
    pub fn run(self) -> Result<ExitCode> {
        let text = rille_daemon::read_text(&self.file)?;
        self.target.run(async |client| {
            self.apply(client, &text).await.or_else(|error| match error.downcast_ref() {
                // A mistake in the file takes several lines.
                Some(Error::Invalid(cause)) => {
                    Ok(rille_program::failure(anyhow!("{}: {cause}", self.file.display())))
                }
                _ => Err(error),
            })
        })
    }

    async fn apply(&self, client: Client, text: &str) -> Result<ExitCode> {
        // A call that is repeated after the node's restart finds nothing left to change, so the changes come from this one.
        let mut revision = client.check_team(text).await?;
        if !self.check && !revision.is_chosen {
            let client = client.with_patience(RESTART);
            // The call stays open until the node has said what it waits for.
            let mut call = pin!(client.apply_team(text));
            if self.timeout.wait(&mut call).await?.is_none() {
                return tasks::explain(&client, "apply", &revision.number.to_string(), self.output, None)
                    .await;
            }
            revision.is_chosen = true;
        }
        self.output.answer(&revision);
        Ok(ExitCode::SUCCESS)
    }
}

impl Printable for TeamRevision {
    fn text(&self) -> String {
        let Self { number, is_chosen, changes, warnings } = self;
        let end = match is_chosen {
            true => {
                format!("The team has chosen revision {number}. Each node takes it up at its next contact.")
            }
            false => format!("This would be revision {number}."),
        };
        let same = changes.is_empty().then(|| "No setting changes.".into());
        let warnings = warnings.iter().map(|warning| format!("Warning: {warning}."));
        safe_lines(
            Vec::from_iter(changes.iter().cloned().chain(same).chain(warnings).chain([end])).join("\n"),
        )
    }

    fn json(&self) -> Value {
        let outcome = if self.is_chosen { "applied" } else { "checked" };
        json!({"outcome": outcome, "revision": self.number, "changes": self.changes, "warnings": self.warnings})
    }
}
