//! `rille sim`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use rille_scenario::Scenario;
use tracing_subscriber::filter::Targets;

/// Play a scenario in virtual time, and check every promise
#[derive(clap::Args)]
pub struct Args {
    /// A scenario file, or the name of a built-in one such as `kestrel-short`
    scenario: PathBuf,
    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    /// Also write the report as a page with charts
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Log with virtual time and node names: a level, or a list such as `rille_sim=debug,rille_core=trace`
    #[arg(long, value_name = "FILTER", env = "RILLE_TRACE")]
    trace: Option<Targets>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut scenario = Scenario::load(&args.scenario)?;
    scenario.seed = args.seed.unwrap_or(scenario.seed);
    let filter = args.trace.unwrap_or_default();
    let report = rille_sim::traced(&scenario.team, filter, || rille_sim::simulate(&scenario))?.report;
    if args.json {
        println!("{}", report.to_json());
    } else {
        print!("{report}");
    }
    if let Some(path) = &args.html {
        std::fs::write(path, report.to_html()).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
