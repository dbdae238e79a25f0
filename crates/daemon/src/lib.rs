//! Runs a [`rille_core::Node`] on real sockets, disks and clocks.
//!
//! One thread does everything but commits. On it the *driver* feeds the node with frames, timers and finished
//! commits, and the *API* serves applications; they take turns at the node through `Shared`. A second thread
//! runs one commit at a time, so an fsync never delays a frame. Large payloads are compressed and inflated on passing threads.

mod above;
mod api;
mod backup;
mod boot;
mod clock;
mod commits;
mod directory;
mod driver;
mod episodes;
mod files;
mod fingerprint;
mod growth;
mod hangups;
mod heap;
mod key_change;
mod keys;
mod link;
mod metrics;
mod moves;
mod rest;
mod revisions;
mod room;
mod shared;
mod steady;
mod transfers;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rille_types::NodeDir;
use tokio::task::JoinSet;

pub use backup::Backup;
pub use clock::Skew;
pub use directory::{
    Identity, create_dir, create_node, furnish_newcomer, furnish_node, is_running, mark_restored,
    read_newcomers, read_team_file, read_text, write_team_file,
};
pub use growth::is_chosen;
pub use heap::set_up_heap;
pub use keys::{Revoked, new_key, read_key, read_keys, revoke_old_key, write_keys};
pub use moves::keep_signs_of_move;
pub use transfers::damaged_files;

use crate::clock::{Alarm, Clock};
use crate::driver::{Driver, Exit, REOPEN_PAUSE};
use crate::link::Link;
use crate::rest::Rest;
use crate::shared::Shared;
use crate::transfers::Transfers;

/// How long a stopping node lets its last replies drain to clients.
const FAREWELL: Duration = Duration::from_millis(500);

/// What can be chosen at each start.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Where to serve Prometheus metrics, if anywhere.
    pub metrics: Option<SocketAddr>,
    /// A socket to serve the API at, beside the one in the node's directory.
    pub socket: Option<PathBuf>,
    /// Whether an observer starts at the present.
    pub from_now: bool,
    /// The node's budget in bytes, whatever its team file and the team's revisions say.
    pub disk_budget: Option<u64>,
    /// For tests: how wrong the node's clocks are.
    pub skew: Skew,
}

/// Runs the node of `dir` until SIGTERM or SIGINT. Call [`set_up_heap`] first.
pub fn run(dir: &NodeDir, options: Options) -> anyhow::Result<()> {
    // A node that has lost a thread or a task would look healthy and do only half its work. A restart mends that.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve(dir, options))
}

async fn serve(dir: &NodeDir, mut options: Options) -> anyhow::Result<()> {
    let mut stop = pin!(stop_signal()?);
    // Before the keys are read, so that `rille key` either has written them or tells this node.
    let _lock = directory::lock(dir)?;
    let mut identity = Identity::read(dir)?.with_budget(options.disk_budget)?;
    growth::check_place(dir, &identity)?;
    identity.team.warnings().for_each(|warning| tracing::warn!("{warning}"));
    // Once the node has run, a change of the team must not end it. So it keeps trying what fails then.
    let (mut has_grown, mut handover, mut last_error) = (false, None, String::new());
    let mut legacy = None;
    loop {
        let exit = serve_team(dir, identity.clone(), (handover, &mut legacy), &options, stop.as_mut()).await;
        if let Err(Failure::ToStart(error)) = &exit
            && let Some(fitted) = revisions::without_refused_types(dir, &identity, error)
        {
            identity = fitted;
            continue;
        }
        match exit {
            Ok(Exit::Stopped) => break,
            Ok(Exit::Changed(grown, last, left)) => {
                match grown.revision() {
                    number if number == identity.revision() => {
                        tracing::info!("the team has grown, so the node starts a new boot")
                    }
                    number => tracing::info!("the team has revision {number}, so the node starts a new boot"),
                }
                (identity, has_grown, handover, options.from_now) = (*grown, true, last, false);
                legacy = left;
            }
            Err(Failure::Outdated(changed)) => identity = *changed,
            Err(Failure::ToStart(error)) if has_grown => {
                let error = format!("{error:#}");
                if std::mem::replace(&mut last_error, error.clone()) != error {
                    tracing::error!("the node is down, and keeps trying: {error}");
                }
                if tokio::time::timeout(REOPEN_PAUSE, stop.as_mut()).await.is_ok() {
                    break;
                }
            }
            Err(Failure::ToStart(error) | Failure::ToRun(error)) => return Err(error),
        }
    }
    // The list must not vouch for a log that was moved back under the node. Without it, the next start
    // only takes more changes for a restore.
    let _ = moves::notice_moves(dir).and_then(|()| Rest::begin(dir));
    tracing::info!("stopped");
    Ok(())
}

enum Failure {
    ToStart(anyhow::Error),
    ToRun(anyhow::Error),
    /// The log has a later team than the directory. This is who the node is in that.
    Outdated(Box<Identity>),
}

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::ToStart(error.into())
    }
}

/// Serves for as long as the team has the nodes and the revision that it has now.
async fn serve_team(
    dir: &NodeDir,
    identity: Identity,
    (handover, legacy): (Option<rille_claims::Handover>, &mut Option<rille_core::Legacy>),
    options: &Options,
    stop: Pin<&mut impl Future<Output = ()>>,
) -> Result<Exit, Failure> {
    let rest = Rest::end(dir);
    room::with_reserve(dir, || {
        if !rest.has_stayed() {
            moves::notice_move(dir)?;
            options.socket.iter().try_for_each(|socket| keep_signs_of_move(socket, Some(dir)))?;
        }
        directory::prepare_first_start(dir, &identity)?;
        Ok(())
    })?;
    // Bound before the log is opened, so that an early client waits its turn and is not turned away.
    let (mut sockets, mut bound) = (Vec::new(), Vec::new());
    for path in [dir.socket()].into_iter().chain(options.socket.clone()) {
        match room::with_reserve(dir, || api::listen(&path)) {
            Err(error)
                if room::is_lack(&error) && options.socket.as_ref().is_some_and(|other| *other != path) =>
            {
                tracing::warn!("{error:#}; it is made once the disk has room");
            }
            listener => {
                bound.push(listener?);
                sockets.push(path);
            }
        }
    }
    let (listeners, _socket_files): (Vec<_>, Vec<_>) = bound.into_iter().unzip();

    let clock = Clock::start(options.skew);
    let link = Link::new(&identity, clock)?;
    let held_path = fingerprint::hold_path(dir.path());
    let shared =
        Arc::new(Shared::new(identity, dir.clone(), clock).after(rest).beside_twin(held_path.is_err()));
    shared.start_boot().await?;
    // The log may be ahead of the directory, as after a restore. This boot has saved nothing by the old settings yet.
    let grown = growth::Growth::default().take_up(&shared).map_err(Failure::ToRun)?;
    if let Some(changed) = revisions::Uptake::new(&shared.identity).take_up(&shared, grown.as_ref()).or(grown)
    {
        return Err(Failure::Outdated(Box::new(changed)));
    }
    if let Some(legacy) = legacy.take() {
        let _ = shared.with_boot(|boot, now| boot.node.take_legacy(now, legacy));
    }
    if let Some(handover) = handover {
        let _ = shared.with_boot(|boot, now| boot.node.take_over(now, handover));
    }
    if options.from_now {
        shared.with_boot(|boot, _| boot.node.start_at_present()).unwrap_or(Ok(())).context("--from-now")?;
    }

    let mut tasks = JoinSet::new();
    if let Some(address) = options.metrics {
        let listener =
            metrics::listen(address).with_context(|| format!("cannot serve metrics at {address}"))?;
        tracing::info!("serving metrics at http://{}/metrics", listener.local_addr()?);
        tasks.spawn(metrics::serve(listener, shared.clone()));
    }
    let report = episodes::report(shared.clone(), Alarm::new(clock)?);
    tasks.spawn(async { drop(report.await) });
    // While one of Tokio's timers is set, every wait of the thread sets one in the kernel.
    let (looking, mut alarm) = (shared.clone(), Alarm::new(clock)?);
    tasks.spawn(async move {
        while alarm.ring_at(clock.now() + above::INTERVAL).await.is_ok() {
            looking.look_above();
        }
    });
    tasks.spawn(key_change::end_once_all_have_it(shared.clone(), Alarm::new(clock)?));
    let driver = Driver::new(shared.clone(), link)?;
    let transfers = Transfers::start(&shared)?;
    let server = api::Server::start(listeners, shared.clone(), transfers.clone());
    if !sockets.contains(&dir.socket()) {
        tasks.spawn(room::serve_once_there_is_room(server.clone(), dir.socket()));
    }
    for socket in sockets {
        tracing::info!("{} is serving at {}", shared.identity.name(), socket.display());
    }

    let exit = driver.run(stop).await;
    transfers.stop().await;
    let exit = exit.map_err(Failure::ToRun)?;

    // A client that is slow to read must not hold up the next boot.
    let drained = server.stop();
    if matches!(exit, Exit::Stopped) {
        let _ = tokio::time::timeout(FAREWELL, drained).await;
    }
    tasks.shutdown().await;
    Ok(exit)
}

fn stop_signal() -> std::io::Result<impl Future<Output = ()>> {
    // A task of its own, so that the driver has less to poll at each turn.
    let signalled = tokio::spawn(rille_program::interruption()?);
    Ok(async { signalled.await.unwrap_or(()) })
}
