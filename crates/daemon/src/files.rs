//! Shares the process's limit on open files between the log and the clients, so that no client can fail a commit.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Accepting fails when the host is out of files, and trying again at once would spin.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// The log keeps up to 256 files open. The rest is for the radio, the metrics and connections that are turned away.
const KEPT_FILES: u64 = 384;
/// A connection has a handle for its client's process, and a third if that is slow to read.
const FILES_PER_CONNECTION: u64 = 3;
/// An idle connection takes about 40 KB.
const MAX_CONNECTIONS: u64 = 2048;

/// The places for clients' connections.
pub struct Connections {
    places: Arc<Semaphore>,
    most: usize,
}

impl Connections {
    /// Raises the process's limit as far as it may go.
    pub fn within_file_limit() -> Self {
        let most = most_connections(rille_program::raise_file_limit()) as usize;
        Self { places: Arc::new(Semaphore::new(most)), most }
    }

    pub fn admit(&self) -> Option<OwnedSemaphorePermit> {
        self.places.clone().try_acquire_owned().ok()
    }

    pub fn problem(&self) -> Option<String> {
        (self.places.available_permits() == 0).then(|| self.complaint())
    }

    pub fn complaint(&self) -> String {
        let fix = if self.most < MAX_CONNECTIONS as usize {
            ", or raise the node's limit on open files"
        } else {
            ""
        };
        format!(
            "Applications have {} connections open, which is the limit, so new ones are refused. Close unused clients \
             and subscriptions{fix}.",
            self.most
        )
    }
}

/// Under a limit that is too low for a full log, clients still get a few.
fn most_connections(files: u64) -> u64 {
    (files.saturating_sub(KEPT_FILES) / FILES_PER_CONNECTION).clamp(16, MAX_CONNECTIONS)
}
