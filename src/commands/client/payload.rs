//! Where a payload comes from.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use rille_types::MAX_RECORD_BYTES;

#[derive(clap::Args)]
pub struct Payload {
    /// The payload. Without this or --file, it is read from standard input
    #[arg(allow_negative_numbers = true)]
    value: Option<OsString>,
    /// Read the payload from a file
    #[arg(short, long, conflicts_with = "value")]
    file: Option<PathBuf>,
}

impl Payload {
    pub fn read(&self) -> Result<Vec<u8>> {
        match (&self.value, &self.file) {
            (Some(value), _) => Ok(value.as_bytes().to_vec()),
            (_, Some(path)) => {
                let file = File::open(path).map_err(anyhow::Error::from);
                file.and_then(read_payload).with_context(|| format!("cannot take {}", path.display()))
            }
            _ => read_payload(io::stdin()),
        }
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
