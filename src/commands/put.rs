//! `rille put`

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use rille_types::MAX_RECORD_BYTES;

use super::client::saving::Saving;

/// Save a record
#[derive(clap::Args)]
pub struct Args {
    /// The record's type, from the team file
    #[arg(value_name = "TYPE")]
    kind: String,
    /// The record's key
    key: String,
    /// The payload. Without this or --file, it is read from standard input
    #[arg(allow_negative_numbers = true)]
    value: Option<OsString>,
    /// Read the payload from a file
    #[arg(short, long, conflicts_with = "value")]
    file: Option<PathBuf>,
    #[command(flatten)]
    saving: Saving,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.saving.target.run(async |client| {
        let receipt = client.write(&args.kind, &args.key, payload(&args)?).await?;
        args.saving.report(&client, receipt).await
    })
}

fn payload(args: &Args) -> Result<Vec<u8>> {
    match (&args.value, &args.file) {
        (Some(value), _) => Ok(value.as_bytes().to_vec()),
        (_, Some(path)) => {
            let file = File::open(path).map_err(anyhow::Error::from);
            file.and_then(read_payload).with_context(|| format!("cannot take {}", path.display()))
        }
        _ => read_payload(io::stdin()),
    }
}

fn read_payload(source: impl Read) -> Result<Vec<u8>> {
    let mut payload = Vec::new();
    source.take(MAX_RECORD_BYTES as u64 + 1).read_to_end(&mut payload)?;
    ensure!(
        payload.len() <= MAX_RECORD_BYTES,
        "a record may have at most 16 MiB; `rille send` takes any size"
    );
    Ok(payload)
}
