//! Finds out whether the log is a backup that has been put back (P4).
//!
//! Each boot notes its [`Witness`], which no copy of the files can bring along. A disk image can, so there the operator
//! says so instead.
//!
//! Invariant: a false alarm, as after `chown` or from the operator, loses nothing.

use rille_log::{Log, Witness};
use serde::{Deserialize, Serialize};

use super::{Store, table};

#[derive(Serialize, Deserialize)]
enum Note {
    Witness(Witness),
    Restored,
}

/// Stages the operator's word that the log is a backup.
pub fn mark_restored(log: &mut Log) {
    table::save(log, &[table::WITNESS], &Note::Restored);
}

/// Whether the log may be a backup.
pub(super) fn is_restored(log: &Log) -> bool {
    match table::load(log, &[table::WITNESS]) {
        Some(Note::Witness(witness)) => !log.has_witness(&witness),
        Some(Note::Restored) => true,
        None => false,
    }
}

impl Store {
    /// Stages this boot's witness. That forgets a restore, so the same commit must begin the boot's hold.
    pub fn renew_witness(&mut self) {
        if is_restored(&self.log) {
            tracing::warn!(
                "the log may be a backup: it was restored, copied or moved, or its owner or mode was set"
            );
        }
        match self.log.renew_witness(self.boot.to_u64()) {
            Ok(witness) => table::save(&mut self.log, &[table::WITNESS], &Note::Witness(witness)),
            // A full disk must still open. The earlier note goes on counting.
            Err(error) => tracing::warn!(%error, "cannot make the file by which the log notices a restore"),
        }
    }
}
