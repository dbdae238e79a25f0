//! The old disk that a rollback gives a node.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use rille_types::NodeDir;

/// Wider than any file system's step in timestamps.
const TIMESTAMP_STEP: Duration = Duration::from_secs(2);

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
        // An interrupted `rille up` may have left one.
        let _ = fs::remove_dir_all(&copy);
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
    use tempfile::TempDir;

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
