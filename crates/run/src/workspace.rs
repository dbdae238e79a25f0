//! Where a run keeps its files.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

/// The directory that holds all of a run's files.
pub(crate) enum Workspace {
    /// Removed on drop.
    Temporary(TempDir),
    /// Locked while the handle is open, so that two runs cannot share it.
    Kept { path: PathBuf, _lock: File },
}

impl Workspace {
    /// A temporary directory, or else `kept`, which must be new or empty.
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
        Self::reopen(path)
    }

    /// A directory that an earlier run has kept.
    pub fn reopen(path: &Path) -> Result<Self> {
        let lock = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        lock.try_lock()
            .with_context(|| format!("cannot lock {}; is its team still running?", path.display()))?;
        Ok(Self::Kept { path: path.to_owned(), _lock: lock })
    }

    pub fn path(&self) -> &Path {
        match self {
            Self::Temporary(dir) => dir.path(),
            Self::Kept { path, .. } => path,
        }
    }
}
