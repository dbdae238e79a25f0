//! `rille get`

use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;

use rille_client::{Change, Client, Event};

use super::client::records::{Current, note_conflicts, note_if_out_of_step};
use super::client::{NO, Output, PENDING, Target, Timeout, text};

/// Read the current value of a key
#[derive(clap::Args)]
#[command(mut_arg("timeout", |timeout| timeout.requires("fetch")))]
pub struct Args {
    /// A `latest` or `none` type
    #[arg(value_name = "TYPE")]
    kind: String,
    /// The key
    key: String,
    /// Print every origin's value, not just the winner
    #[arg(short, long)]
    each_origin: bool,
    /// Write the payload alone: exactly to a file or pipe, escaped to a terminal
    #[arg(long, conflicts_with_all = ["each_origin", "json"])]
    raw: bool,
    /// If the node has no value, have the team send one first, and wait for it
    #[arg(long, conflicts_with = "each_origin")]
    fetch: bool,
    /// Print the later write that has lost to the winner after a disk fault, if there is one
    #[arg(long, conflicts_with_all = ["each_origin", "fetch"])]
    conflict: bool,
    /// With --fetch, wait for a version above this one
    #[arg(long, value_name = "VERSION", requires = "fetch")]
    newer_than: Option<u64>,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.target.run(async |client| {
        if args.fetch {
            return fetch(&client, &args).await;
        }
        let values = if args.each_origin {
            client.get_each_origin(&args.kind, &args.key).await?
        } else {
            client.get(&args.kind, &args.key).await?.into()
        };
        if args.conflict {
            return print_conflict(values.conflicts.into_iter().next(), &args);
        }
        note_conflicts(&values);
        // JSON tells of it in each value.
        if !args.output.json || values.records.is_empty() {
            note_if_out_of_step(&values);
        }
        if values.records.is_empty() {
            rille_program::note(text::safe(format_args!(
                "{} has no current value for {}",
                args.kind, args.key
            )));
            return Ok(NO.into());
        }
        for record in &values.records {
            if args.raw {
                write_raw(&record.payload)?;
            } else {
                args.output.print(&Current { record, read: &values })?;
            }
        }
        Ok(ExitCode::SUCCESS)
    })
}

fn print_conflict(conflict: Option<Change>, args: &Args) -> anyhow::Result<ExitCode> {
    let lack = match conflict {
        Some(Change::Value(record)) if args.raw => {
            return Ok(write_raw(&record.payload).map(|()| ExitCode::SUCCESS)?);
        }
        Some(Change::Deletion(_)) if args.raw => "a deletion as its conflict, which has no payload",
        Some(write) => {
            args.output.print(&Event::from(write))?;
            return Ok(ExitCode::SUCCESS);
        }
        None => "no conflict",
    };
    rille_program::note(text::safe(format_args!("{} {} has {lack}", args.kind, args.key)));
    Ok(NO.into())
}

async fn fetch(client: &Client, args: &Args) -> anyhow::Result<ExitCode> {
    let fetch = client.fetch(&args.kind, &args.key, args.newer_than.unwrap_or(0));
    match args.timeout.wait(fetch).await? {
        Some(record) if args.raw => write_raw(&record.payload)?,
        Some(record) => args.output.print(&record)?,
        None => {
            let Args { kind, key, .. } = args;
            let what = if args.newer_than.is_some() { "newer value" } else { "value" };
            rille_program::note(text::safe(format_args!("no {what} of {kind} {key} has come in time")));
            return Ok(PENDING.into());
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn write_raw(payload: &[u8]) -> io::Result<()> {
    let mut out = io::stdout().lock();
    if out.is_terminal() {
        String::from_utf8_lossy(payload).lines().try_for_each(|line| writeln!(out, "{}", text::safe(line)))
    } else {
        out.write_all(payload)?;
        out.flush()
    }
}
