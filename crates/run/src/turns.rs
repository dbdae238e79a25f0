//! Limits how many syncs run at once, among the nodes of many teams on one disk.
//!
//! Linux throttles a disk's writers beyond some depth, and on a busy host the disk then idles until the slowest of the woken threads has
//! had a core. That halved its rate (`journal/disk-turns.md`). So each node is given one of a few files, whose lock it holds while it syncs.
//!
//! Invariant: a node that is killed or paused holds no lock, so a fault in one team harms no other.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// With twice as many the throttle still begins, and half as many are too few while the host is short of cores.
const TURNS: usize = 64;

/// The file of one node, and of some nodes of other teams.
#[derive(Clone)]
pub(crate) struct DiskTurn(pub PathBuf);

impl DiskTurn {
    /// Makes the files in `workspace`, and gives one for each node in turn.
    pub fn deal(workspace: &Path) -> io::Result<impl Iterator<Item = Self> + use<>> {
        let folder = workspace.join("disk-turns");
        fs::create_dir(&folder)?;
        let turns: Vec<_> = (0..TURNS).map(|number| Self(folder.join(number.to_string()))).collect();
        turns.iter().try_for_each(|turn| File::create(&turn.0).map(drop))?;
        Ok(turns.into_iter().cycle())
    }

    /// Keeps its nodes out of their syncs until the result is dropped.
    pub async fn hold(&self) -> io::Result<impl Sized + use<>> {
        let file = File::open(&self.0)?;
        let file = tokio::task::spawn_blocking(move || file.lock().map(|()| file)).await??;
        // Closing would not do: a node that is being started has the descriptor until it executes its program.
        Ok(scopeguard::guard(file, |file| drop(file.unlock())))
    }
}
