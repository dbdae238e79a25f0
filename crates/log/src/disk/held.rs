//! Lets the disk know that a file has gone before another can take its blocks.
//!
//! On ext4 without a journal, the inode of a removed or replaced file goes on claiming its blocks on the disk for some seconds. If
//! a new segment takes them and the power fails, `e2fsck` may delete that segment.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::turns::in_turn;

/// Keeps the blocks of a file that is about to lose its name. Dropping this syncs the file's inode, and only then frees them.
///
/// A file that is replaced must be held until its directory has been synced, or a power cut could leave its name with neither file.
#[derive(Debug)]
pub struct HeldBlocks(File);

impl HeldBlocks {
    /// Those of the file at `path`, if there is one and it has any.
    pub fn of(path: &Path) -> Option<Self> {
        let has_blocks = path.symlink_metadata().is_ok_and(|found| found.is_file() && found.blocks() > 0);
        has_blocks.then(|| File::open(path).ok().map(Self)).flatten()
    }
}

impl Drop for HeldBlocks {
    fn drop(&mut self) {
        in_turn(|| self.0.sync_all()).ok();
    }
}
