//! `rille delete`

use std::process::ExitCode;

use super::client::saving::Saving;

/// Delete a key, whoever wrote it
#[derive(clap::Args)]
pub struct Args {
    /// A `latest` type that is not time-sensitive
    #[arg(value_name = "TYPE")]
    kind: String,
    /// The key
    key: String,
    #[command(flatten)]
    saving: Saving,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.saving.target.run(async |client| {
        let receipt = client.delete(&args.kind, &args.key).await?;
        args.saving.report(&client, receipt).await
    })
}
