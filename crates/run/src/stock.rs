//! Puts a scenario's history and backlog in place before time 0, through the public API.
//!
//! This is a boot of its own, which ends in a power cut. So the run's figures include a start on the full
//! disk, and leave out the work of filling it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::{select_all, try_join_all};
use rille_check::Phase;
use rille_client::Client;
use rille_scenario::Scenario;
use rille_types::NodeDir;

use crate::application::Application;
use crate::clock::Clock;
use crate::disk;
use crate::process::NodeProcess;
use crate::shim::{ANY_PORT, Shim};
use crate::variations::with_perfect_radio;

const SPREAD_POLL: Duration = Duration::from_millis(200);
/// Bytes stop being owed a little before the peer has saved them, so the debt must stay at zero for this long.
const SPREAD_QUIET: Duration = Duration::from_secs(2);
/// Spreading has failed if the debt stays the same for this long.
const SPREAD_PATIENCE: Duration = Duration::from_secs(60);

/// Leaves the nodes off.
pub(crate) async fn fill(
    scenario: &Scenario,
    dirs: &[NodeDir],
    applications: &mut [Application<'_>],
) -> Result<()> {
    if scenario.loads.iter().all(|load| load.history == 0 && load.backlog == 0) {
        return Ok(());
    }
    let (perfect, clock) = (with_perfect_radio(scenario), Clock::default());
    let mut shim = Shim::start(ANY_PORT, &perfect, clock.clone(), tokio::sync::broadcast::channel(1).1)?;
    disk::tune(dirs, &perfect.team_file, shim.address)?;
    let starts = dirs.iter().zip(&scenario.nodes).map(|(dir, &spec)| NodeProcess::start(dir, spec, None));
    let mut processes = try_join_all(starts).await.context("a node did not start")?;

    let work = async {
        if scenario.loads.iter().any(|load| load.history > 0) {
            clock.start_in(Duration::ZERO);
            try_join_all(applications.iter().map(|app| app.save_stock(Phase::History))).await?;
            spread(dirs, &shim).await?;
        }
        // Nobody else may get a backlog.
        shim.switch_off();
        try_join_all(applications.iter().map(|app| app.save_stock(Phase::Backlog))).await?;
        try_join_all(applications.iter_mut().map(Application::read_stock)).await
    };
    tokio::select! {
        done = work => done.map(drop)?,
        (cause, node, _) = select_all(processes.iter_mut().map(|process| Box::pin(process.death()))) => {
            return Err(cause.context(format!("{} failed", scenario.team.nodes[node])));
        }
    }
    try_join_all(processes.into_iter().map(NodeProcess::kill)).await?;
    applications.iter_mut().try_for_each(Application::power_cut)
}

/// Waits until no node owes another anything.
async fn spread(dirs: &[NodeDir], shim: &Shim) -> Result<()> {
    let clients: Vec<_> = dirs.iter().map(|dir| Client::new(dir.socket())).collect();
    let (mut last_debt, mut since) = (0, Instant::now());
    loop {
        tokio::time::sleep(SPREAD_POLL).await;
        shim.observations().for_each(drop);
        let statuses = try_join_all(clients.iter().map(Client::status)).await?;
        let peers = statuses.iter().flat_map(|status| &status.peers);
        let debt: u64 = peers.map(|peer| peer.owed_mission_critical + peer.owed_key).sum();
        if debt != last_debt {
            (last_debt, since) = (debt, Instant::now());
        } else if debt == 0 && since.elapsed() >= SPREAD_QUIET {
            return Ok(());
        }
        ensure!(
            since.elapsed() < SPREAD_PATIENCE,
            "the history has stopped spreading, with {debt} bytes owed"
        );
    }
}
