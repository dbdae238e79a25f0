//! Has subscriptions read one at a time, so that a pose waits for one of them and not for a thousand.

use std::sync::Arc;

use tokio::sync::{Mutex, oneshot};
use tonic::Result;

use crate::shared::Shared;

/// After a read of more than this, the radio and the other calls come before the next read.
const LIGHT_BYTES: usize = 4 << 10;

/// A queue of readers.
#[derive(Clone)]
pub struct Turns {
    shared: Arc<Shared>,
    turn: Arc<Mutex<()>>,
}

impl Turns {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, turn: Arc::default() }
    }

    /// Runs `read` after all that were given before. It returns its result, and how many bytes that has.
    pub async fn take<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Shared) -> (T, usize) + Send + 'static,
    ) -> Result<T> {
        let (Self { shared, turn }, (answer, answered)) = (self.clone(), oneshot::channel());
        // A task of its own: a stream whose client does not read is not polled, and must not sit on the turn.
        tokio::spawn(async move {
            let _turn = turn.lock().await;
            let (result, bytes) = read(&shared);
            if answer.send(result).is_ok() && bytes > LIGHT_BYTES {
                shared.give_way().await;
            }
        });
        Ok(answered.await.map_err(|_| self.shared.why_ended())?)
    }
}
