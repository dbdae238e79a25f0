//! Which of an origin's records a topic's subscribers have acknowledged.
//!
//! The cursor says the same, but it goes with the node's disk, and cannot move while the node is down. This only ever leaves
//! records out, by their boots. Those are random, so the file does no harm in a team that was made anew.

use rille_client::{Record, RecordId};

use crate::state::StateFile;

/// Two months of boots, for a robot that sleeps every 90 minutes.
const MAX_BOOTS: usize = 1024;

pub struct Delivered {
    file: StateFile,
    /// Each boot with its last `seq`, the most recent first.
    boots: Vec<(u64, u64)>,
}

impl Delivered {
    pub fn open(file: StateFile) -> Self {
        Self { boots: file.load(), file }
    }

    pub fn contains(&self, id: &RecordId) -> bool {
        self.boots.iter().any(|&(boot, seq)| boot == id.boot && seq >= id.seq)
    }

    /// `messages` are in the order of their stream.
    pub async fn extend(&mut self, messages: &[Record]) {
        for Record { id, .. } in messages {
            self.boots.retain(|&(boot, _)| boot != id.boot);
            self.boots.insert(0, (id.boot, id.seq));
        }
        self.boots.truncate(MAX_BOOTS);
        self.file.store(&self.boots).await;
    }
}
