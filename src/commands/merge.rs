//! `rille merge`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use rille_check::Report;
use rille_types::read_text_file;

use super::report::Output;

/// Far above the report of a shift with a thousand teams.
const MAX_FILE_BYTES: u64 = 256 << 20;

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
        let parse = || anyhow::Ok(Report::from_json(&read_text_file(path, MAX_FILE_BYTES)?)?);
        parse().with_context(|| format!("cannot read {}", path.display()))
    };
    let mut reports = Vec::<Report>::new();
    for path in &args.reports {
        let report = read(path)?;
        for (earlier, earlier_path) in reports.iter().zip(&args.reports) {
            let refusal = || format!("cannot merge {} and {}", earlier_path.display(), path.display());
            earlier.check_complements(&report).with_context(refusal)?;
        }
        reports.push(report);
    }
    args.output.give(|| Report::merge(reports).context("there is no report to merge"))
}
