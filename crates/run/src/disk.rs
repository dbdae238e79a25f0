//! The nodes' directories, and the faults that hit them.

use std::fs;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rille_scenario::Scenario;
use rille_types::{NodeDir, NodeId, TeamFile, TransportTable};
use tempfile::TempDir;

/// Wider than any file system's step in timestamps.
const TIMESTAMP_STEP: Duration = Duration::from_secs(2);

/// The directory that holds all of a run's files.
pub(crate) enum Workspace {
    /// Removed on drop.
    Temporary(TempDir),
    Kept(PathBuf),
}

impl Workspace {
    pub fn new(kept: Option<&Path>) -> Result<Self> {
        let Some(path) = kept else {
            let dir = TempDir::with_prefix("rille-").context("cannot make a temporary directory")?;
            return Ok(Self::Temporary(dir));
        };
        fs::create_dir_all(path).with_context(|| format!("cannot make {}", path.display()))?;
        let empty = fs::read_dir(path)?.next().is_none();
        ensure!(
            empty,
            "{} is not empty; give a new directory, so that no earlier files are lost",
            path.display()
        );
        Ok(Self::Kept(path.to_owned()))
    }

    pub fn path(&self) -> &Path {
        match self {
            Self::Temporary(dir) => dir.path(),
            Self::Kept(path) => path,
        }
    }
}

/// Makes a directory for each node of a brand-new team, as `rille init` does.
pub(crate) fn make_team(root: &Path, scenario: &Scenario) -> Result<Vec<NodeDir>> {
    let (text, key) = (scenario.team_file.to_toml(), rille_daemon::new_key()?);
    let make = |node: NodeId| {
        let dir = NodeDir::new(root.join(&scenario.team.nodes[node.index()]));
        rille_daemon::create_node(&dir, &text, &key, node).map(|()| dir)
    };
    scenario.node_ids().map(make).collect()
}

/// Gives each node the team file `file`, with the emulated radio at `shim` as its transport.
pub(crate) fn tune(dirs: &[NodeDir], file: &TeamFile, shim: SocketAddr) -> io::Result<()> {
    let text = TeamFile { transport: Some(TransportTable::emulated(shim)), ..file.clone() }.to_toml();
    dirs.iter().try_for_each(|dir| fs::write(dir.team_file(), &text))
}

/// Leaves the node as on a replaced disk.
pub(crate) fn wipe(dir: &NodeDir) -> io::Result<()> {
    fs::remove_dir_all(dir.log())?;
    // The node would make it too, but a snapshot may come first.
    fs::create_dir(dir.log())
}

/// A copy of a node's log, taken in two passes so that the node is frozen only for the second, short one.
pub(crate) struct Snapshot {
    log: PathBuf,
    copy: PathBuf,
    begun: SystemTime,
}

impl Snapshot {
    /// Copies the log while the node may still change it.
    pub fn begin(dir: &NodeDir, number: usize) -> io::Result<Self> {
        let copy = dir.path().join(format!("snapshot-{number}"));
        fs::create_dir(&copy)?;
        let snapshot = Self { log: dir.log(), copy, begun: SystemTime::now() - TIMESTAMP_STEP };
        for entry in fs::read_dir(&snapshot.log)? {
            let name = entry?.file_name();
            match fs::copy(snapshot.log.join(&name), snapshot.copy.join(&name)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(snapshot)
    }

    /// Makes the copy exact. The node must be frozen or off.
    pub fn complete(self) -> io::Result<Self> {
        for entry in fs::read_dir(&self.copy)? {
            let entry = entry?;
            if !self.log.join(entry.file_name()).try_exists()? {
                fs::remove_file(entry.path())?;
            }
        }
        for entry in fs::read_dir(&self.log)? {
            let entry = entry?;
            // The time of the last change of status, unlike that of the last write, also tells of a rename.
            let changed =
                SystemTime::UNIX_EPOCH + Duration::from_secs(entry.metadata()?.ctime().max(0) as u64);
            if changed >= self.begun {
                fs::copy(entry.path(), self.copy.join(entry.file_name()))?;
            }
        }
        Ok(self)
    }

    /// Puts the copy in the log's place. The node must be off.
    pub fn restore(self) -> io::Result<()> {
        fs::remove_dir_all(&self.log)?;
        fs::rename(&self.copy, &self.log)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_is_the_log_as_it_was_at_the_second_pass() -> io::Result<()> {
        let root = TempDir::new()?;
        let dir = NodeDir::new(root.path());
        let file = |name: &str| dir.log().join(name);
        fs::create_dir(dir.log())?;
        for name in ["kept", "pruned", "renamed", "overwritten"] {
            fs::write(file(name), name)?;
        }
        let snapshot = Snapshot::begin(&dir, 0)?;
        fs::remove_file(file("pruned"))?;
        fs::rename(file("renamed"), file("sealed"))?;
        fs::write(file("overwritten"), "OVERWRITTEN")?;
        let snapshot = snapshot.complete()?;
        fs::write(file("kept"), "too late")?;
        fs::write(file("new"), "too late")?;
        snapshot.restore()?;

        assert_eq!(fs::read_dir(dir.log())?.count(), 3);
        for (name, content) in [("kept", "kept"), ("sealed", "renamed"), ("overwritten", "OVERWRITTEN")] {
            assert_eq!(fs::read_to_string(file(name))?, content);
        }
        Ok(())
    }
}
