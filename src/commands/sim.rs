//! `rille sim`.

use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use rille_scenario::Scenario;
use tracing_subscriber::filter::Targets;

/// Play a scenario in virtual time, and check every promise
#[derive(clap::Args)]
pub struct Args {
    /// A scenario file, or the name of a built-in one such as `kestrel-short`
    #[arg(required_unless_present = "swarm")]
    scenario: Option<PathBuf>,
    /// Use this seed instead of the scenario's. With --swarm, play this one case and print its report
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=i64::MAX as u64))]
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
    /// Play random teams, radios, loads and faults, one case for each seed
    #[arg(long, conflicts_with = "scenario")]
    swarm: bool,
    /// The swarm's seeds, with both ends
    #[arg(long, value_name = "FIRST..LAST", default_value = "1..100", value_parser = seed_range)]
    #[arg(conflicts_with_all = ["scenario", "seed", "html"])]
    seeds: RangeInclusive<u64>,
    /// How many cases to play at once [default: one for each core]
    #[arg(long, value_name = "N", conflicts_with = "scenario")]
    jobs: Option<NonZeroUsize>,
    /// Print the swarm's case for --seed as a scenario file, and do not play it
    #[arg(long, requires = "seed", conflicts_with = "scenario")]
    print: bool,
}

fn seed_range(text: &str) -> Result<RangeInclusive<u64>, &'static str> {
    let seed = |text: &str| text.trim().parse().ok().filter(|&seed| i64::try_from(seed).is_ok());
    let range = text.split_once("..").and_then(|(first, last)| Some(seed(first)?..=seed(last)?));
    range.filter(|range| !range.is_empty()).ok_or("expected the first seed and the last, such as 1..1000")
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let passed = match (&args.scenario, args.seed) {
        (Some(path), seed) => {
            let scenario = Scenario::load(path)?;
            play(&Scenario { seed: seed.unwrap_or(scenario.seed), ..scenario }, &args)?
        }
        (None, Some(seed)) if args.print => {
            print!("{}", rille_sim::swarm_case(seed));
            true
        }
        (None, Some(seed)) => play(&Scenario::parse(&rille_sim::swarm_case(seed))?, &args)?,
        (None, None) => swarm(&args)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn play(scenario: &Scenario, args: &Args) -> anyhow::Result<bool> {
    let filter = args.trace.clone().unwrap_or_default();
    let report = rille_sim::traced(&scenario.team, filter, || rille_sim::simulate(scenario))?.report;
    if args.json {
        println!("{}", report.to_json());
    } else {
        print!("{report}");
    }
    if let Some(path) = &args.html {
        std::fs::write(path, report.to_html()).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(report.violations.is_empty())
}

fn swarm(args: &Args) -> anyhow::Result<bool> {
    anyhow::ensure!(args.html.is_none(), "a page shows one case: add --seed N");
    let jobs = args.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
    let (total, watched) = (args.seeds.end() - args.seeds.start() + 1, std::io::stderr().is_terminal());
    let report = rille_sim::swarm(args.seeds.clone(), jobs, |played, failure| {
        if let Some(failure) = failure {
            eprint!("{failure}");
        }
        if watched {
            eprint!("{played} of {total}\r");
        }
    });
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    Ok(report.failures.is_empty())
}
