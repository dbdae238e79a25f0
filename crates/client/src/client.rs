//! The handle that applications hold. Its calls are in `write`, `read`, `subscription` and `claims`.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use crate::commands::Line;
use crate::connection::{Connection, Repeat, repeated};
use crate::floors::Floors;
use crate::proto::Empty;
use crate::{Result, Status};

/// Long enough for a supervisor to restart a node.
const DEFAULT_PATIENCE: Duration = Duration::from_secs(10);

/// A client of one node. Clones share its connection and its floors.
#[derive(Clone, Debug)]
pub struct Client {
    pub(crate) connection: Connection,
    floors: Arc<Mutex<Floors>>,
    pub(crate) unsaved_commands: Arc<Line>,
}

impl Client {
    /// A client of the node at `socket`, which need not be running yet. Call it inside a Tokio runtime.
    pub fn new(socket: impl AsRef<Path>) -> Self {
        Self {
            connection: Connection::new(socket.as_ref(), DEFAULT_PATIENCE),
            floors: Arc::default(),
            unsaved_commands: Arc::default(),
        }
    }

    /// Like [`new`](Self::new), but returns only once the node has answered.
    pub async fn connect(socket: impl AsRef<Path>) -> Result<Self> {
        let client = Self::new(socket);
        client.status().await?;
        Ok(client)
    }

    /// Sets how long a call waits for a node that is down before it fails with
    /// [`NodeDown`](crate::Error::NodeDown). The default is 10 seconds, and [`Duration::MAX`] waits for ever.
    ///
    /// It does not limit the wait for a running node's answer. Use `tokio::time::timeout` for that.
    #[must_use]
    pub fn with_patience(mut self, patience: Duration) -> Self {
        self.connection.patience = patience;
        self
    }

    /// The team, the links, what each peer is owed, and what is wrong.
    pub async fn status(&self) -> Result<Status> {
        self.connection.call(Repeat::Safe, |mut node| async move { node.get_status(Empty {}).await }).await
    }

    /// What each node has last said of its links and backlogs. It returns at once, and has the team send news for a minute.
    pub async fn team_status(&self) -> Result<crate::proto::TeamStatus> {
        self.connection
            .call(Repeat::Safe, |mut node| async move { node.get_team_status(Empty {}).await })
            .await
    }

    /// Has the node read its key files again, as `rille key` does.
    pub async fn reload_keys(&self) -> Result<()> {
        self.connection
            .call(Repeat::Safe, |mut node| async move { node.reload_keys(Empty {}).await })
            .await
            .map(drop)
    }

    /// Has a node with an empty or old disk send its `latest` writes and answer reads, although no teammate with a sound
    /// disk has answered it. Returns whether it was waiting for one.
    pub async fn resume(&self) -> Result<bool> {
        let resume =
            |repeat| self.connection.call(repeat, |mut node| async move { node.resume(Empty {}).await });
        Ok(repeated(resume, |_| false).await?.was_waiting)
    }

    /// Ends a wait of the claims that only an operator can end, as status says. A task may then be granted twice. Returns
    /// whether they were waiting.
    pub async fn resume_claims(&self) -> Result<bool> {
        let resume =
            self.connection.call(Repeat::Never, |mut node| async move { node.resume_claims(Empty {}).await });
        Ok(resume.await?.was_waiting)
    }

    /// Says whether the node was a recipient of a type under version 0.4.0, where status asks. Returns whether records
    /// were waiting for that.
    pub async fn settle_recipient(&self, kind: &str, was_recipient: bool) -> Result<bool> {
        let request = &crate::proto::SettleRecipientRequest { r#type: kind.into(), was_recipient };
        let settle = |repeat| {
            self.connection
                .call(repeat, |mut node| async move { node.settle_recipient(request.clone()).await })
        };
        Ok(repeated(settle, |_| false).await?.was_waiting)
    }

    /// The versions of `latest` values that this client has written or handed over, for the application to store.
    pub fn save_floors(&self) -> Vec<u8> {
        self.floors().to_bytes()
    }

    /// Raises this client's floors to those of an earlier [`save_floors`](Self::save_floors).
    pub fn restore_floors(&self, saved: &[u8]) -> Result<()> {
        self.floors().restore(saved)
    }

    /// Drops the floors of a type's keys that start with `prefix`. That frees their memory, and lets reads go on
    /// when a version that this client saw was lost with a disk. Those keys may then regress.
    pub fn forget_floors(&self, kind: &str, prefix: &str) {
        self.floors().forget(kind, prefix);
    }

    /// A client with the same floors, on [another connection](Connection::separate).
    pub(crate) fn separate(&self) -> Self {
        Self { connection: self.connection.separate(), ..self.clone() }
    }

    pub(crate) fn floors(&self) -> MutexGuard<'_, Floors> {
        // Floors only rise, so a panic elsewhere cannot leave them wrong.
        self.floors.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
