//! `rille delete`

use std::process::ExitCode;

use clap::builder::NonEmptyStringValueParser;

use super::client::saving::Saving;

/// Delete a key, or all keys with a prefix, whoever wrote them
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("keys").required(true), override_usage = "rille delete [OPTIONS] <TYPE> <KEY|--prefix <PREFIX>|--all>")]
pub struct Args {
    /// A `latest` type that is not time-sensitive
    #[arg(value_name = "TYPE")]
    kind: String,
    /// The key
    #[arg(group = "keys")]
    key: Option<String>,
    /// Delete every key that begins with this, and free its room
    // An unset variable in a script must not delete everything.
    #[arg(long, group = "keys", value_parser = NonEmptyStringValueParser::new())]
    prefix: Option<String>,
    /// Delete every key of the type
    #[arg(long, group = "keys")]
    all: bool,
    #[command(flatten)]
    saving: Saving,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.saving.target.run(async |client| {
        let receipt = match &args.key {
            Some(key) => client.delete(&args.kind, key).await?,
            None => client.delete_prefix(&args.kind, args.prefix.as_deref().unwrap_or_default()).await?,
        };
        args.saving.report(&client, receipt).await
    })
}
