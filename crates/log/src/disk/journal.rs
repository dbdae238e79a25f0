//! Finds ext4 without a journal, whose fsync writes a file's extents before its length.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{major, minor};

const EXT4_SUPER_MAGIC: u32 = 0xef53;

/// Whether `file` lies on ext4, and the kernel does not say that this has a journal.
pub(super) fn is_unjournalled(file: &File) -> bool {
    let journal_task = || {
        let device = file.metadata().ok()?.dev();
        let link = fs::read_link(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok()?;
        fs::read_to_string(Path::new("/sys/fs/ext4").join(link.file_name()?).join("journal_task")).ok()
    };
    rustix::fs::fstatfs(file).is_ok_and(|found| found.f_type as u32 == EXT4_SUPER_MAGIC)
        && journal_task().is_none_or(|task| task.trim() == "<none>")
}
