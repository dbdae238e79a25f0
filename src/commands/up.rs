//! `rille up`

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, anyhow};
use rille_program::say;
use rille_program::terminal::safe;
use rille_scenario::Scenario;
use rille_types::{NodeDir, Policy};

use super::init::template::default_types;

/// Start a team on an emulated radio, to try by hand until Ctrl-C
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    setting: Setting,
    /// Keep the nodes' directories and logs here, instead of in a temporary directory. A team that was
    /// kept here before goes on with its records
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// Which team and radio to play without traffic.
#[derive(clap::Args)]
pub struct Setting {
    /// A scenario file or name, for its team, outages, sleeps and faults. Without one: the demo's nodes, always
    /// awake and in range, with the types of `rille init`
    scenario: Option<PathBuf>,
    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

impl Setting {
    pub fn load(&self) -> Result<Scenario> {
        let mut scenario = Scenario::load(self.scenario.as_deref().unwrap_or(Path::new("demo")))?;
        if self.scenario.is_none() {
            scenario = rille_run::always_connected(&scenario);
        }
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        Ok(scenario)
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut scenario = args.setting.load()?;
    // Versions up to 0.7.0 gave the team the demo's own types, which its records then keep.
    let is_older = args.dir.as_deref().is_some_and(|dir| rille_run::holds_team(dir, &scenario));
    if args.setting.scenario.is_none() && !is_older {
        scenario.team_file.types = default_types()?;
        scenario.team = scenario.team_file.check().map_err(|mistake| anyhow!(mistake.cause))?.team.into();
        scenario.loads.clear();
    }
    rille_run::up(&scenario, args.dir.as_deref(), |dirs| introduce(&scenario, dirs))?;
    Ok(ExitCode::SUCCESS)
}

fn introduce(scenario: &Scenario, dirs: &[NodeDir]) {
    let quote = |word: &str| safe(shell_words::quote(word));
    let paths: Vec<_> = dirs.iter().map(|dir| quote(&dir.path().to_string_lossy())).collect();
    let types = &scenario.team_file.types;
    say(format_args!("{} nodes are running:", dirs.len()));
    paths.iter().for_each(|path| say(format_args!("  {path}")));
    say(format_args!(
        "Their types: {}",
        types.iter().map(|def| safe(&def.name)).collect::<Vec<_>>().join(", ")
    ));

    let (first, last) = (&paths[0], &paths[paths.len() - 1]);
    say("\nIn another terminal, try:");
    if let Some(def) =
        scenario.team.types.iter().find(|def| def.policy == Policy::Latest && def.limits.is_none())
    {
        let kind = quote(&def.name);
        say(format_args!("  rille put --node {last} {kind} skylight basalt"));
        say(format_args!("  rille sub --node {first} {kind} --count 1"));
        say(format_args!("  rille get --node {first} {kind} skylight"));
    }
    say(format_args!("  rille claim --node {last} survey-1"));
    say(format_args!("  rille status --node {first}"));
    say(format_args!("\nType here: {}.", rille_run::CONTROLS));
    say("Ctrl-C ends the team.");
}
