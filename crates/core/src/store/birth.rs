//! Finds out whether the log is a backup that has been put back (P4).
//!
//! A copy that is a new file has a new birth time, and no tool can set that. So the log notes the birth time of its
//! newest segment. That misses a disk image, a copy over the existing file, a file that is moved back and a file system
//! without birth times, for which the operator says so instead.

use rille_log::Log;
use serde::{Deserialize, Serialize};

use super::table;

#[derive(Serialize, Deserialize)]
enum Birth {
    Noted { file: String, nanos: u64 },
    Restored,
}

/// The file whose birth time this boot has noted.
#[derive(Default)]
pub struct NotedFile(String);

impl NotedFile {
    /// Stages the birth time of the newest segment, if that is new.
    pub fn refresh(&mut self, log: &mut Log) {
        let file = log.newest_file();
        if file != self.0
            && let Some(nanos) = log.birth(&file)
        {
            self.0.clone_from(&file);
            table::save(log, &[table::BIRTH], &Birth::Noted { file, nanos });
        }
    }
}

/// Stages the operator's word that the log is a backup.
pub fn mark_restored(log: &mut Log) {
    table::save(log, &[table::BIRTH], &Birth::Restored);
}

/// Whether the log is a backup. If so, the next commit forgets that, and the hold that the backup was taken in.
pub(super) fn take_restored(log: &mut Log) -> bool {
    let is_restored = match table::load(log, &[table::BIRTH]) {
        Some(Birth::Noted { file, nanos }) => log.birth(&file).is_some_and(|birth| birth != nanos),
        Some(Birth::Restored) => true,
        None => false,
    };
    if is_restored {
        log.delete(&[table::BIRTH]);
        log.delete(&[table::HOLD]);
    }
    is_restored
}
