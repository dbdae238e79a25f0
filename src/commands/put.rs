//! `rille put`

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use rille_client::{Receipt, Replication};
use rille_types::MAX_RECORD_BYTES;
use serde_json::Value;

use super::client::{NO, Output, PENDING, Printable, Target, Timeout, records, text};

/// Save a record
#[derive(clap::Args)]
#[command(mut_arg("timeout", |timeout| timeout.requires("wait")))]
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
    /// Wait until another node has saved it too
    #[arg(short, long, group = "wait")]
    replicated: bool,
    /// Wait until this teammate has saved it too
    #[arg(long, value_name = "NODE", group = "wait")]
    received_by: Option<String>,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.target.run(async |client| {
        let receipt = client.write(&args.kind, &args.key, payload(&args)?).await?;
        let (state, status) = if args.replicated || args.received_by.is_some() {
            let wait = match &args.received_by {
                Some(node) => args.timeout.wait(client.wait_received(&receipt, node)).await,
                None => args.timeout.wait(client.wait_replicated(&receipt)).await,
            };
            match wait.context("the record is saved, but the wait for its replication failed")? {
                Some(Replication::Replicated) => ("replicated", 0),
                Some(Replication::Expired) => ("expired", NO),
                None => ("saved", PENDING),
            }
        } else {
            ("saved", 0)
        };
        args.output.print(&Written { receipt, state })?;
        Ok(status.into())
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
    ensure!(payload.len() <= MAX_RECORD_BYTES, "a record may have at most 16 MiB");
    Ok(payload)
}

struct Written {
    receipt: Receipt,
    state: &'static str,
}

impl Printable for Written {
    fn text(&self) -> String {
        text::safe(format_args!("{} {} {}", self.state, self.receipt.id.kind, self.receipt.key))
    }

    fn json(&self) -> Value {
        let mut object = records::identity(&self.receipt.id);
        object["key"] = self.receipt.key.as_str().into();
        object["version"] = self.receipt.version.into();
        object["state"] = self.state.into();
        object
    }
}
