//! A team, or just its radio, left running for a person to try.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rille_program::interruption;
use rille_scenario::{Change, Reach, Scenario};
use rille_types::{NodeDir, NodeId, Time};
use tokio::sync::broadcast;

use crate::clock::Clock;
use crate::recorder::Recorder;
use crate::shim::Shim;
use crate::team::Team;
use crate::workspace::Workspace;
use crate::{controls, disk, limits, runtime};

/// Runs the scenario's team without its traffic until Ctrl-C or SIGTERM, and calls `ready` once it serves.
///
/// Its outages, sleeps and faults are played for its duration. After that everybody is awake and in range.
/// It also takes the [`CONTROLS`](crate::CONTROLS) from standard input.
/// The files are kept in `dir`, or else are temporary. If `dir` holds this team already, its nodes go on from there.
pub fn up(scenario: &Scenario, dir: Option<&Path>, ready: impl FnOnce(&[NodeDir])) -> Result<()> {
    let scenario = &healing(scenario)?;
    runtime()?.block_on(async {
        let interruption = interruption()?;
        let (_workspace, dirs) = find_or_make_team(scenario, dir)?;
        let recorder = Recorder::new(scenario);
        let session = async {
            let by_hand = hand(scenario);
            let mut team = Team::start(scenario, &recorder, &dirs, &[], &by_hand).await?;
            recorder.clock.start_in(Duration::ZERO);
            ready(&dirs);
            team.play(&mut [], async |shim| narrate(scenario, &recorder.clock, shim, &by_hand).await).await
        };
        tokio::select! {
            Err(error) = session => Err(error),
            () = interruption => Ok(()),
        }
    })
}

/// Runs the scenario's radio at `address` until Ctrl-C or SIGTERM, and tells `ready` where it listens.
///
/// It starts and stops no node, so a sleep or a power cut only switches that node's radio off.
pub fn radio(scenario: &Scenario, address: SocketAddr, ready: impl FnOnce(SocketAddr)) -> Result<()> {
    let scenario = &healing(scenario)?;
    runtime()?.block_on(async {
        let interruption = interruption()?;
        let clock = Clock::default();
        clock.start_in(Duration::ZERO);
        let by_hand = hand(scenario);
        let shim = Shim::start(address, scenario, clock.clone(), by_hand.subscribe())?;
        ready(shim.address);
        tokio::select! {
            never = narrate(scenario, &clock, &shim, &by_hand) => match never {},
            () = interruption => Ok(()),
        }
    })
}

/// Whether [`up`] has kept the scenario's team in `dir` before.
pub fn holds_team(dir: &Path, scenario: &Scenario) -> bool {
    disk::find_team(dir, scenario).is_some()
}

fn find_or_make_team(scenario: &Scenario, dir: Option<&Path>) -> Result<(Workspace, Vec<NodeDir>)> {
    if let Some(root) = dir
        && let Some(dirs) = disk::find_team(root, scenario)
    {
        return Ok((Workspace::reopen(root)?, dirs));
    }
    let workspace = Workspace::new(dir)?;
    let dirs = disk::make_team(workspace.path(), scenario)?;
    Ok((workspace, dirs))
}

/// The scenario with a phase of settling, which is what wakes everybody at its end.
fn healing(scenario: &Scenario) -> Result<Scenario> {
    limits::check_playable(scenario)?;
    Ok(Scenario { settle: scenario.settle.max(Duration::from_secs(1)), ..scenario.clone() })
}

/// The way for a person's changes. It holds those of 64 lines that each cut a node off.
fn hand(scenario: &Scenario) -> broadcast::Sender<Change> {
    broadcast::Sender::new(64 * 2 * scenario.nodes.len() * scenario.radios.len())
}

/// Passes on what is typed, and logs that and what the timeline does, so that a person knows why a node has gone quiet.
async fn narrate(
    scenario: &Scenario,
    clock: &Clock,
    shim: &Shim,
    by_hand: &broadcast::Sender<Change>,
) -> Infallible {
    let name = |node: NodeId| &scenario.team.nodes[node.index()];
    let all: usize =
        scenario.radios.iter().map(|radio| radio.nodes.len() * radio.nodes.len().saturating_sub(1) / 2).sum();
    let mut timeline = scenario.timeline().peekable();
    let mut reach = Reach::new(scenario);
    let mut told_links = None;
    let mut lines = controls::typed_lines();
    loop {
        let next_change = timeline.peek().map_or(Time::NEVER, |&(at, _)| at);
        let typed = tokio::select! {
            _ = clock.sleep_until(next_change.min(clock.now() + Duration::from_secs(1))) => Ok(Vec::new()),
            Some(line) = lines.recv() => controls::changes(scenario, &line),
        };
        let typed = typed.inspect_err(|mistake| tracing::warn!("{mistake}")).unwrap_or_default();
        typed.iter().for_each(|change| drop(by_hand.send(*change)));
        shim.observations().for_each(drop);
        let due = std::iter::from_fn(|| timeline.next_if(|&(at, _)| at <= clock.now()));
        for change in due.map(|(_, change)| change).chain(typed) {
            reach.apply(change);
            match change {
                Change::Topology { radio, entry }
                    if let Some(rate_bps) = scenario.radios[radio].topology[entry].rate_bps =>
                {
                    let channel = scenario.radios[radio].name.as_deref().unwrap_or("the channel");
                    tracing::info!("{channel} now carries {rate_bps} bits a second");
                }
                Change::PowerOff(node) => tracing::info!("{} loses power", name(node)),
                Change::PowerOn(node) => tracing::info!("{} has power again", name(node)),
                Change::Pause(node) => tracing::info!("{} is paused", name(node)),
                Change::Resume(node) => tracing::info!("{} is resumed", name(node)),
                Change::Wipe(node) => tracing::info!("{} loses its disk", name(node)),
                Change::Rollback(node, _) => tracing::info!("{} gets an old disk", name(node)),
                Change::End => tracing::info!("from now on everybody is awake and in range"),
                _ => {}
            }
        }
        let links = reach.0.iter().flatten().map(|listeners| listeners.len()).sum::<usize>().div_ceil(2);
        if told_links.replace(links) != Some(links) {
            tracing::info!("{links} of {all} links are up");
        }
    }
}
