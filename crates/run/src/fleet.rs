//! Runs any number of independent teams at once, and shows how far they are.

use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rille_check::{Report, RunIdentity};
use rille_program::interruption;
use rille_program::terminal::{safe, safe_lines};
use rille_scenario::Scenario;
use rille_types::Time;
use tokio::sync::{Barrier, watch};

use crate::host::Host;
use crate::progress::{self, Progress};
use crate::turns::DiskTurn;
use crate::workspace::Workspace;
use crate::{limits, runtime, team, variations};

/// The gap between two teams' starts. Without it, every team's rovers would boot at the same instants.
const STAGGER: Duration = Duration::from_millis(100);

/// Which teams to run, and where.
#[derive(Clone, Debug)]
pub struct Fleet {
    /// The teams' numbers. Team `n` has the scenario's seed plus `n`, so hosts can share out a range.
    pub teams: Range<u64>,
    /// Sizes that the teams take in turn, instead of the scenario's. A smaller team has the last nodes.
    pub sizes: Option<RangeInclusive<usize>>,
    /// An empty directory in which to keep the nodes' files, instead of a temporary one.
    pub dir: Option<PathBuf>,
}

impl Fleet {
    fn scenario_of(&self, scenario: &Scenario, number: u64) -> Result<Scenario> {
        let sizes: Vec<_> = self.sizes.clone().into_iter().flatten().collect();
        let mut own = match number.checked_rem(sizes.len() as u64) {
            Some(turn) => variations::keep_last(scenario, sizes[turn as usize])?,
            None => scenario.clone(),
        };
        own.seed = scenario.seed.wrapping_add(number);
        Ok(own)
    }
}

/// Plays `scenario` with every team of `fleet`, and shows progress on standard error.
///
/// The nodes are this same program, which must have the commands `node` and `tether`.
pub fn run(scenario: &Scenario, fleet: &Fleet) -> Result<Report> {
    limits::check_playable(scenario)?;
    let scenarios = fleet.teams.clone().map(|number| fleet.scenario_of(scenario, number));
    let scenarios = scenarios.collect::<Result<Vec<_>>>()?;
    // Signals are caught before anything exists that would have to be cleaned up.
    let runtime = runtime()?;
    let interruption = runtime.block_on(async { interruption() })?;
    let workspace = Workspace::new(fleet.dir.as_deref())?;
    limits::check_machine(&scenarios, workspace.path())?;
    let nodes: usize = scenarios.iter().map(|scenario| scenario.nodes.len()).sum();
    rille_program::note(format_args!(
        "{}: {nodes} node processes in {}",
        safe(&scenario.name),
        safe(workspace.path().display())
    ));

    let turns = (scenarios.len() > 1).then(|| DiskTurn::deal(workspace.path())).transpose();
    let mut turns =
        turns.context("cannot make the files by which nodes share the disk")?.into_iter().flatten();
    let start = Start { prepared: Barrier::new(scenarios.len()), abandoned: watch::Sender::new(false) };
    let (mut host, mut teams) = (Host::new(), Vec::new());
    let mut outcomes = std::thread::scope(|scope| {
        let mut threads = Vec::new();
        for (place, (number, scenario)) in fleet.teams.clone().zip(&scenarios).enumerate() {
            let (progress, watcher) = watch::channel(Progress::default());
            let (root, start) = (workspace.path().join(format!("team-{number}")), &start);
            let turns: Vec<_> = turns.by_ref().take(scenario.nodes.len()).collect();
            let thread =
                std::thread::Builder::new().name(format!("team-{number}")).spawn_scoped(scope, move || {
                    start
                        .run_team(scenario, &root, &turns, place, &progress)
                        .with_context(|| format!("team {number}"))
                });
            threads
                .push(thread.inspect_err(|_| start.abandon()).context("cannot start a thread for a team")?);
            teams.push(watcher);
        }
        runtime.block_on(async {
            tokio::select! {
                () = progress::show(scenario, &teams) => {}
                () = interruption => start.abandon(),
                never = host.watch() => match never {},
            }
        });
        let join = |thread: std::thread::ScopedJoinHandle<_>| {
            thread.join().unwrap_or_else(|_| bail!("a team panicked"))
        };
        threads.into_iter().map(join).collect::<Result<Vec<_>>>()
    })?;
    for (report, team) in outcomes.iter_mut().zip(&teams) {
        let Some((report, zero)) = report.as_mut().zip(team.borrow().zero) else { continue };
        report
            .take_late()
            .into_iter()
            .for_each(|(due, count)| host.add_late(zero + (due - Time::ZERO), count));
    }
    let report = Report::merge(outcomes.into_iter().flatten().collect());
    if *start.abandoned.borrow() {
        // Not on standard output, where it could be taken for the report of a whole run.
        report.inspect(|report| rille_program::note(format_args!("\nSo far:\n{}", safe_lines(report))));
        bail!("the run was interrupted");
    }
    let mut report = report.context("there are no teams to run")?;
    host.finish(&mut report);
    let settings = format!("{:?}", Scenario { seed: 0, ..scenario.clone() });
    report.run =
        Some(RunIdentity { seed: scenario.seed, scenario_checksum: crc32fast::hash(settings.as_bytes()) });
    Ok(report)
}

/// What makes the teams start together, and stop together if one cannot go on.
struct Start {
    prepared: Barrier,
    abandoned: watch::Sender<bool>,
}

impl Start {
    fn abandon(&self) {
        self.abandoned.send_replace(true);
    }

    /// Gives `None` if the run is abandoned before this team has started.
    fn run_team(
        &self,
        scenario: &Scenario,
        root: &Path,
        turns: &[DiskTurn],
        place: usize,
        progress: &watch::Sender<Progress>,
    ) -> Result<Option<Report>> {
        let guard = scopeguard::guard((), |()| self.abandon());
        let stop =
            async { self.abandoned.subscribe().wait_for(|&abandoned| abandoned).await.map_or((), drop) };
        let gate = async {
            self.prepared.wait().await;
            tokio::time::sleep(STAGGER * place as u32).await;
        };
        let report = runtime()?.block_on(team::run(scenario, root, turns, gate, stop, progress))?;
        scopeguard::ScopeGuard::into_inner(guard);
        Ok(report)
    }
}
