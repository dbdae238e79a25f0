//! `rille run`

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use rille_run::Fleet;
use rille_scenario::Scenario;

use super::report::Output;

/// Play a scenario on real processes and an emulated radio, and check every promise
#[derive(clap::Args)]
pub struct Args {
    /// A scenario file, or the name of a built-in one such as `demo`
    scenario: PathBuf,
    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    #[command(flatten)]
    output: Output,
    /// Run this many independent teams at once. Team K has the seed plus K
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    teams: u16,
    /// Number the teams from here, so that several hosts can share one run
    #[arg(long, value_name = "K", default_value_t = 0)]
    first_team: u32,
    /// Give the teams these sizes in turn, such as 2-8. A smaller team has the scenario's last nodes
    #[arg(long, value_name = "MIN-MAX", value_parser = sizes)]
    team_sizes: Option<RangeInclusive<usize>>,
    /// Keep the nodes' directories and logs here, instead of in a temporary directory
    #[arg(long)]
    dir: Option<PathBuf>,
}

fn sizes(text: &str) -> Result<RangeInclusive<usize>> {
    let (least, most) = text.split_once('-').unwrap_or((text, text));
    let size =
        |text: &str| text.trim().parse().ok().context("expected the least size and the most, such as 2-8");
    let sizes = size(least)?..=size(most)?;
    let fits = !sizes.is_empty() && *sizes.start() >= 2 && *sizes.end() <= rille_types::MAX_NODES;
    ensure!(fits, "give sizes from 2 to {}, the smaller first", rille_types::MAX_NODES);
    Ok(sizes)
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut scenario = Scenario::load(&args.scenario)?;
    scenario.seed = args.seed.unwrap_or(scenario.seed);
    let first = u64::from(args.first_team);
    let fleet = Fleet { teams: first..first + u64::from(args.teams), sizes: args.team_sizes, dir: args.dir };
    args.output.give(|| rille_run::run(&scenario, &fleet))
}
