//! `rille put`

use std::process::ExitCode;

use anyhow::Result;

use super::client::payload::Payload;
use super::client::saving::Saving;

/// Save a record
#[derive(clap::Args)]
pub struct Args {
    /// The record's type, from the team file
    #[arg(value_name = "TYPE")]
    kind: String,
    /// The record's key
    key: String,
    #[command(flatten)]
    payload: Payload,
    #[command(flatten)]
    saving: Saving,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.saving.target.run(async |client| {
        let receipt = client.write(&args.kind, &args.key, args.payload.read()?).await?;
        args.saving.report(&client, receipt).await
    })
}
