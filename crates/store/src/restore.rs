//! Finds out whether the log is a backup that has been put back (P4).
//!
//! Each boot notes its [`Witness`], which no copy of the files can bring along. A disk image can, so there the operator
//! says so instead.
//!
//! Invariant: a false alarm, as after `chown` or from the operator, loses nothing.

use std::io;

use rille_log::{Log, Witness};
use serde::{Deserialize, Serialize};

use super::{Store, table};

#[derive(Serialize, Deserialize)]
enum RestoreNote {
    Witness(Witness),
    /// The operator's word, as version 0.4.0 kept it.
    Restored,
}

/// Whether the log may be a backup.
pub(super) fn is_restored(log: &Log) -> io::Result<bool> {
    Ok(match table::load(log, &[table::WITNESS]) {
        Some(RestoreNote::Witness(witness)) => !log.has_witness(&witness)?,
        Some(RestoreNote::Restored) => true,
        None => log.has_void_witness(),
    })
}

impl Store {
    /// Whether the log, if it is a backup at all, is a whole one from its node's last boot, and knows that boot's last roster.
    pub fn is_of_last_boot(&self) -> bool {
        match table::load_extended(&self.log, &[table::WITNESS]) {
            Some((RestoreNote::Witness(witness), born @ Some(_))) => {
                !self.log.opened_damaged() && self.log.stamp_birth(&witness) == born
            }
            // In 0.5.0 all nodes vote, and a growth begins a new boot. No other change of the team can be forgotten to any harm.
            Some((RestoreNote::Witness(witness), None)) if self.stored_format == 3 => {
                !self.log.opened_damaged() && self.log.has_first_stamp(&witness)
            }
            _ => false,
        }
    }

    /// Has every backup so far count as one from an earlier boot. No commit may be running.
    pub fn renew_stamp(&mut self) {
        if let Some(note) = table::load::<RestoreNote>(&self.log, &[table::WITNESS]) {
            let born = self.log.renew_stamp();
            table::save(&mut self.log, &[table::WITNESS], &(note, born));
        }
    }

    /// Stages this boot's witness. That forgets a restore, so the same commit must begin the boot's hold.
    pub fn renew_witness(&mut self) -> io::Result<()> {
        if is_restored(&self.log)? {
            tracing::warn!(
                "the log may be a backup: it was restored, copied or moved, or its owner or mode was set"
            );
            self.log.sync_segments()?;
        }
        let noted = match table::load(&self.log, &[table::WITNESS]) {
            Some(RestoreNote::Witness(witness)) => Some(witness),
            _ => None,
        };
        match self.log.renew_witness(self.boot.to_u64(), noted.as_ref()) {
            Ok(witness) => {
                let born = self.log.stamp_birth(&witness);
                table::save(&mut self.log, &[table::WITNESS], &(RestoreNote::Witness(witness), born));
            }
            // A full disk must still open. The earlier note goes on counting.
            Err(error) => tracing::warn!(%error, "cannot make the file by which the log notices a restore"),
        }
        Ok(())
    }
}
