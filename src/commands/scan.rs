//! `rille scan`

use std::io::{self, BufWriter, Write};
use std::process::ExitCode;

use super::client::records::{Current, note_if_out_of_step};
use super::client::{Output, Target};

/// Read the current values of the keys with a prefix
#[derive(clap::Args)]
pub struct Args {
    /// A `latest` or `none` type
    #[arg(value_name = "TYPE")]
    kind: String,
    /// What the keys start with
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Print every origin's value, not just the winner
    #[arg(short, long)]
    each_origin: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.target.run(async |client| {
        let mut out = BufWriter::new(io::stdout());
        let mut scan = client.scan(&args.kind, &args.prefix).each_origin(args.each_origin);
        let mut first = true;
        while let Some(page) = scan.next_page().await? {
            if std::mem::take(&mut first) && !args.output.json {
                note_if_out_of_step(&page);
            }
            // A slow reader of the output may have let a value expire since its page came.
            for record in page.records.iter().filter(|record| !record.is_expired()) {
                args.output.write(&mut out, &Current { record, read: &page })?;
            }
            out.flush()?;
        }
        Ok(ExitCode::SUCCESS)
    })
}
