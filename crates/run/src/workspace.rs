//! Where a run keeps its files.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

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
