//! `rille merge`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use rille_check::Report;

use super::report::Output;

/// Join the JSON reports of several runs, such as one from each host, into one report
#[derive(clap::Args)]
pub struct Args {
    /// What `rille run --json` or `rille sim --json` printed
    #[arg(required = true, value_name = "FILE")]
    reports: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let read = |path: &PathBuf| {
        let parse = || anyhow::Ok(Report::from_json(&std::fs::read_to_string(path)?)?);
        parse().with_context(|| format!("cannot read {}", path.display()))
    };
    let reports = args.reports.iter().map(read).collect::<Result<_>>()?;
    args.output.give(|| Report::merge(reports).context("there is no report to merge"))
}
