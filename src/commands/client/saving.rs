//! What the commands that save something share.

use std::process::ExitCode;

use anyhow::{Context, Result};
use rille_client::{Client, Confirmation, Error, Receipt};
use rille_types::prefix_in;
use serde_json::Value;

use super::{NO, Output, PENDING, Printable, Target, Timeout, records, text};

#[derive(clap::Args)]
#[command(mut_arg("timeout", |timeout| timeout.requires("wait")))]
pub struct Saving {
    /// Wait until another node has saved it too
    #[arg(short, long, group = "wait")]
    replicated: bool,
    /// Wait until this teammate has saved it too
    #[arg(long, value_name = "NODE", group = "wait")]
    received_by: Option<String>,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    pub target: Target,
    #[command(flatten)]
    output: Output,
}

impl Saving {
    /// Waits for replication if that was asked for, and prints how far the record has come.
    pub async fn report(&self, client: &Client, receipt: Receipt) -> Result<ExitCode> {
        let (state, status) = if self.replicated || self.received_by.is_some() {
            let wait = self.timeout.wait(client.confirm(&receipt, self.received_by.as_deref())).await;
            // Status 1 would have a script write the record again.
            let wait = wait.or_else(|error| match error {
                Error::NodeDown { .. } => {
                    rille_program::note(text::safe(format_args!("the record is saved, but {error}")));
                    Ok(None)
                }
                _ => Err(error),
            });
            match wait.context("the record is saved, but the wait for its replication failed")? {
                Some(Confirmation::Received) => ("replicated", 0),
                Some(Confirmation::Lost) => ("expired", NO),
                Some(Confirmation::Unknown) => ("unknown", PENDING),
                None => ("saved", PENDING),
            }
        } else {
            ("saved", 0)
        };
        self.output.answer(&Written { receipt, state });
        Ok(status.into())
    }
}

struct Written {
    receipt: Receipt,
    state: &'static str,
}

impl Printable for Written {
    fn text(&self) -> String {
        let Receipt { id, key, .. } = &self.receipt;
        let key = prefix_in(key).map_or(key.clone(), |prefix| format!("{prefix}*"));
        text::safe(format_args!("{} {} {key}", self.state, id.kind))
    }

    fn json(&self) -> Value {
        let mut object = records::identity(&self.receipt.id);
        match prefix_in(&self.receipt.key) {
            Some(prefix) => object["prefix"] = prefix.into(),
            None => object["key"] = self.receipt.key.as_str().into(),
        }
        object["version"] = self.receipt.version.into();
        object["state"] = self.state.into();
        object
    }
}
