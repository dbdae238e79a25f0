//! Opens the log of a node for reading, whether or not that runs.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rille_client::Client;
use rille_log::{Disk, DiskSnapshot, FsDisk};
use rille_types::NodeDir;

/// How long a node that has locked its log is given to answer.
const START_TIME: Duration = Duration::from_secs(10);

/// Has every write that was saved before the call. A stopped node cannot start until it is dropped.
pub fn log(dir: &NodeDir) -> Result<Arc<dyn Disk>> {
    // A running node lets go of its log while it takes up a revision.
    if rille_daemon::is_running(dir) {
        return Ok(Arc::new(snapshot(dir)?));
    }
    Ok(match lock(dir)? {
        Some(locked) => Arc::new(locked),
        None => Arc::new(of_running(dir)?),
    })
}

/// The same, but it holds no lock.
pub fn snapshot(dir: &NodeDir) -> Result<DiskSnapshot> {
    let Some(locked) = lock(dir)? else { return of_running(dir) };
    DiskSnapshot::of_stopped(&locked, unlocked(dir)?)
        .with_context(|| format!("cannot read {}", dir.log().display()))
}

/// `None` if the log is in use.
fn lock(dir: &NodeDir) -> Result<Option<FsDisk>> {
    let log = dir.log();
    ensure!(
        log.is_dir(),
        "{} is not a node's directory: there is no {}",
        dir.path().display(),
        log.display()
    );
    match FsDisk::open_read_only(log) {
        Err(busy) if busy.kind() == ErrorKind::ResourceBusy => Ok(None),
        locked => Ok(Some(locked?)),
    }
}

fn of_running(dir: &NodeDir) -> Result<DiskSnapshot> {
    let log = dir.log();
    await_start(dir)
        .with_context(|| format!("{} is in use by another process, and no node answers", log.display()))?;
    DiskSnapshot::of_running(unlocked(dir)?).with_context(|| format!("cannot read {}", log.display()))
}

fn unlocked(dir: &NodeDir) -> Result<Arc<dyn Disk>> {
    // A snapshot keeps every segment open.
    rille_program::raise_file_limit();
    Ok(Arc::new(FsDisk::open_beside_node(dir.log())?))
}

/// Until a node has opened its log, that may not say where the commits before a power cut end.
fn await_start(dir: &NodeDir) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let client = Client::new(dir.socket()).with_patience(START_TIME);
        tokio::time::timeout(2 * START_TIME, client.status()).await.context("it may be frozen")??;
        Ok(())
    })
}
