//! Tells `rsync -a`, `tar` or `chmod` on a directory above a running node from a move of that directory.
//!
//! Afterwards both look alike. But for as long as a boot lasts its log is the node's newest, so the changes that it sees are
//! harmless. It lists their times for the next start.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rille_log::FileTimes;
use rille_types::NodeDir;

/// How often a running node looks.
pub const INTERVAL: Duration = Duration::from_secs(1);

/// One boot's list.
pub struct Above {
    /// Kept open, since its name may come to stand for the list of a directory that was moved back.
    list: File,
    log: PathBuf,
    /// The device and inode of the log that this boot has open.
    identity: (u64, u64),
    listed: Vec<u64>,
}

impl Above {
    /// The change times that the last boot has seen.
    pub fn seen(dir: &NodeDir) -> Vec<u64> {
        let list = fs::read(dir.above_file()).unwrap_or_default();
        list.as_chunks().0.iter().map(|changed| u64::from_le_bytes(*changed)).collect()
    }

    /// The log must be open, so that it has noted any sign.
    pub fn open(dir: &NodeDir) -> io::Result<Self> {
        let list = File::options().write(true).create(true).truncate(false).open(dir.above_file())?;
        Ok(Self { list, log: dir.log(), identity: identity_of(&dir.log())?, listed: Self::seen(dir) })
    }

    pub fn look(&mut self) -> io::Result<()> {
        let handled = FileTimes::above(&self.log)?.into_iter().filter(|times| !times.are_from_a_write());
        let seen: Vec<_> = handled.map(|times| times.changed).collect();
        // If `log` is a link, another log can be moved into its place while the list stays.
        if !seen.iter().all(|changed| self.listed.contains(changed))
            && identity_of(&self.log)? == self.identity
        {
            self.list.write_all_at(
                &seen.iter().flat_map(|changed| changed.to_le_bytes()).collect::<Vec<_>>(),
                0,
            )?;
            self.listed = seen;
            // The next commit can make the directory's times durable, and a sync here would delay frames.
            let list = self.list.try_clone()?;
            std::thread::Builder::new().spawn(move || list.sync_all())?;
        }
        Ok(())
    }
}

fn identity_of(path: &Path) -> io::Result<(u64, u64)> {
    fs::metadata(path).map(|found| (found.dev(), found.ino()))
}
