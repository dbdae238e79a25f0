//! `rille scan`

use std::io::{self, BufWriter, Write};
use std::process::ExitCode;

use rille_client::Event;

use super::client::records::{Current, note_conflicts, note_if_out_of_step};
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
    /// Print only the later writes that have lost to the winners after a disk fault
    #[arg(long, conflicts_with = "each_origin")]
    conflicts: bool,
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
            if args.conflicts {
                let is_expired =
                    |write: &Event| matches!(write, Event::Record(record) if record.is_expired());
                for write in page.conflicts.into_iter().map(Event::from).filter(|write| !is_expired(write)) {
                    args.output.write(&mut out, &write)?;
                }
            } else {
                note_conflicts(&page);
                for record in page.records.iter().filter(|record| !record.is_expired()) {
                    args.output.write(&mut out, &Current { record, read: &page })?;
                }
            }
            out.flush()?;
        }
        Ok(ExitCode::SUCCESS)
    })
}
