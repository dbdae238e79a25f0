//! `rille resume`

use std::process::ExitCode;

use serde_json::{Value, json};

use super::client::{Output, Printable, Target};

/// Have a node with an empty or old disk go on, without waiting for a teammate whose disk is sound
///
/// It then sends its `latest` writes and answers reads. Those reads may be out of date, and older values that only absent
/// teammates have may beat those writes. Where status asks for this command, it also lets the node vote or claim.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.target.run(async |client| {
        args.output.answer(&Resumed(client.resume().await?));
        Ok(ExitCode::SUCCESS)
    })
}

/// Whether the node was waiting.
struct Resumed(bool);

impl Printable for Resumed {
    fn text(&self) -> String {
        if self.0 { "resumed" } else { "the node was not waiting for a teammate" }.into()
    }

    fn json(&self) -> Value {
        json!({"resumed": self.0})
    }
}
