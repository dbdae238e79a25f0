//! `rille resume`

use std::process::ExitCode;

use serde_json::{Value, json};

use super::client::{Output, Printable, Target};

/// Have a node with an empty or old disk go on, without waiting for a teammate whose disk is sound
///
/// It then sends its `latest` writes and answers reads. Those reads may be out of date, and older values that only absent
/// teammates have may beat those writes.
#[derive(clap::Args)]
pub struct Args {
    /// End the wait of the claims instead, where status asks for that. A task may then be granted twice
    #[arg(long, group = "wait")]
    claims: bool,
    /// Let a restarted node vote with too few teammates left: its disk is no backup or copy. If it is, a task may be granted twice
    #[arg(long, group = "wait")]
    disk_is_intact: bool,
    /// Give subscribers the records of this type that an upgrade has held back, where status asks: the node was a recipient
    #[arg(long, value_name = "TYPE", group = "wait")]
    was_recipient: Option<String>,
    /// Let those records go instead: the node only carried them
    #[arg(long, value_name = "TYPE", group = "wait")]
    was_carrier: Option<String>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.target.run(async |client| {
        let was_waiting = match args.was_recipient.as_ref().or(args.was_carrier.as_ref()) {
            Some(kind) => client.settle_recipient(kind, args.was_recipient.is_some()).await,
            None if args.claims => client.resume_claims().await,
            None if args.disk_is_intact => client.vouch_for_disk().await,
            None => client.resume().await,
        };
        args.output.answer(&Resumed(was_waiting?));
        Ok(ExitCode::SUCCESS)
    })
}

/// Whether the node was waiting.
struct Resumed(bool);

impl Printable for Resumed {
    fn text(&self) -> String {
        if self.0 { "resumed" } else { "the node was not waiting for that" }.into()
    }

    fn json(&self) -> Value {
        json!({"resumed": self.0})
    }
}
