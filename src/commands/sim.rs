//! `rille sim`.

use std::io::{IsTerminal, Write};
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use rille_core::Tuning;
use rille_program::terminal::safe;
use rille_scenario::Scenario;
use rille_sim::{Focus, Simulation, SwarmReport};
use tracing_subscriber::filter::Targets;

use super::report::Output;

/// Threads spend more processor time than they save, which is worth it only where the wait is long.
const LONG: Duration = Duration::from_secs(3600);

/// Play a scenario in virtual time, and check every promise
#[derive(clap::Args)]
pub struct Args {
    /// A scenario file, or the name of a built-in one such as `kestrel-short`
    #[arg(required_unless_present = "swarm")]
    scenario: Option<PathBuf>,
    /// Use this seed instead of the scenario's. With --swarm, play this one case and print its report
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=i64::MAX as u64))]
    seed: Option<u64>,
    #[command(flatten)]
    output: Output,
    /// Log with virtual time and node names: a level, or a list such as `rille_sim=debug,rille_bulk=trace`
    #[arg(long, value_name = "FILTER", env = "RILLE_TRACE", value_parser = rille_program::logging::filter)]
    trace: Option<Targets>,
    /// Play random teams, radios, loads and faults, one case for each seed
    #[arg(long, conflicts_with = "scenario")]
    swarm: bool,
    /// What the swarm draws
    #[arg(long, value_enum, default_value_t, conflicts_with = "scenario")]
    focus: Focus,
    /// The swarm's seeds, with both ends
    #[arg(long, value_name = "FIRST..LAST", default_value = "1..100", value_parser = seed_range)]
    #[arg(conflicts_with_all = ["scenario", "seed", "html"])]
    seeds: RangeInclusive<u64>,
    /// Add up what swarms on other seeds printed with --json, and play nothing
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["scenario", "seed", "seeds"])]
    merge: Vec<PathBuf>,
    /// The most threads to use, which does not change the report [default: one for each core, but a scenario of
    /// under an hour gets only one]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
    /// Print the swarm's case for --seed as a scenario file, and do not play it
    #[arg(long, requires = "seed", conflicts_with = "scenario")]
    print: bool,
    /// Change constants of the scheduler, to see what they are worth
    #[arg(long, value_name = "NAME=VALUE", value_delimiter = ',', value_parser = setting, conflicts_with = "swarm")]
    tune: Vec<(String, f64)>,
}

fn setting(text: &str) -> Result<(String, f64), String> {
    let (name, value) = text.split_once('=').unwrap_or((text, ""));
    if !Tuning::NAMES.contains(&name) {
        return Err(format!("the names are {}", Tuning::NAMES.join(", ")));
    }
    let (mut usual, value) = (Tuning::DEFAULT, value.parse::<f64>().unwrap_or(f64::NAN));
    let usual = *usual.field(name).expect("it is listed");
    match (usual / 16.0..=usual * 16.0).contains(&value) {
        true => Ok((name.to_owned(), value)),
        false => Err(format!("expected a number within a factor of 16 of {usual}")),
    }
}

fn seed_range(text: &str) -> Result<RangeInclusive<u64>, &'static str> {
    let seed = |text: &str| text.trim().parse().ok().filter(|&seed| i64::try_from(seed).is_ok());
    let range = text.split_once("..").and_then(|(first, last)| Some(seed(first)?..=seed(last)?));
    range.filter(|range| !range.is_empty()).ok_or("expected the first seed and the last, such as 1..1000")
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let scenario = match (&args.scenario, args.seed) {
        (Some(path), seed) => {
            let scenario = Scenario::load(path)?;
            Scenario { seed: seed.unwrap_or(scenario.seed), ..scenario }
        }
        (None, Some(seed)) if args.print => {
            write!(std::io::stdout(), "{}", rille_sim::swarm_case(args.focus, seed))?;
            return Ok(ExitCode::SUCCESS);
        }
        (None, Some(seed)) => Scenario::parse(&rille_sim::swarm_case(args.focus, seed))?,
        (None, None) => return swarm(&args),
    };
    scenario
        .team
        .warnings()
        .for_each(|warning| rille_program::note(format_args!("warning: {}", safe(warning))));
    let threads = match args.jobs {
        _ if args.trace.is_some() => NonZeroUsize::MIN,
        Some(jobs) => jobs,
        None if scenario.duration < LONG => NonZeroUsize::MIN,
        None => std::thread::available_parallelism()?,
    };
    let mut tuning = Tuning::DEFAULT;
    args.tune.iter().for_each(|(name, value)| *tuning.field(name).expect("it was checked") = *value);
    let prepare = |simulation: Simulation| {
        if args.swarm { simulation } else { simulation.skip_invariants().tuned(tuning) }
    };
    let play = || Simulation::new(&scenario).map(|simulation| prepare(simulation).finish_on(threads).report);
    args.output.give(|| Ok(rille_sim::traced(&scenario.team, args.trace.unwrap_or_default(), play)?))
}

fn swarm(args: &Args) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(args.output.html.is_none(), "a page shows one case: add --seed N");
    let report = if args.merge.is_empty() { play_swarm(args)? } else { merge_swarms(&args.merge)? };
    let text = if args.output.json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    std::io::stdout().write_all(text.as_bytes())?;
    Ok(if report.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn merge_swarms(paths: &[PathBuf]) -> anyhow::Result<SwarmReport> {
    let mut sum = SwarmReport::default();
    for path in paths {
        let text = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let report = serde_json::from_slice(&text);
        sum.merge(report.with_context(|| format!("{} is not what `--swarm --json` prints", path.display()))?);
    }
    Ok(sum)
}

fn play_swarm(args: &Args) -> anyhow::Result<SwarmReport> {
    let jobs = args.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
    let (total, watched) = (args.seeds.end() - args.seeds.start() + 1, std::io::stderr().is_terminal());
    Ok(rille_sim::swarm(args.focus, args.seeds.clone(), jobs, |played, failure| {
        if let Some(failure) = failure {
            let _ = write!(std::io::stderr(), "{failure}");
        }
        if watched {
            let _ = write!(std::io::stderr(), "{played} of {total}\r");
        }
    }))
}
