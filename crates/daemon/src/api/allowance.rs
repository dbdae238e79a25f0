//! Memory for large messages, which calls take in the order in which they ask.
//!
//! Invariant: whoever holds a share is waiting for the node, or for a client through [`Allowance::unless_stalled`].
//! So a client that stops in the middle of a message holds up the others only for a while.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Patience runs out in this many steps. A pause of the node, which is not the client's fault, uses up only one.
const SLICES: u32 = 10;

/// Bytes of an allowance, which go back when it is dropped.
pub type Share = OwnedSemaphorePermit;

#[derive(Clone)]
pub struct Allowance {
    bytes: Arc<Semaphore>,
    /// One place, which is taken exactly while some call waits for a share.
    queue: Arc<Semaphore>,
    patience: Duration,
}

impl Allowance {
    /// `patience`: how long a client may stand still with a share that others wait for.
    pub fn new(bytes: usize, patience: Duration) -> Self {
        Self { bytes: Arc::new(Semaphore::new(bytes)), queue: Arc::new(Semaphore::new(1)), patience }
    }

    pub async fn take(&self, bytes: usize) -> Share {
        let _first_in_line = self.queue.acquire().await;
        self.bytes.clone().acquire_many_owned(bytes as u32).await.expect("it is never closed")
    }

    /// Waits for a client's next step, but gives up if that takes long while other calls wait for a share.
    pub async fn unless_stalled<T>(&self, step: impl Future<Output = T>) -> Option<T> {
        let mut step = pin!(step);
        loop {
            for _ in 0..SLICES {
                if let Ok(outcome) = tokio::time::timeout(self.patience / SLICES, &mut step).await {
                    return Some(outcome);
                }
            }
            if self.queue.available_permits() == 0 {
                return None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_stalled_client_is_given_up_only_while_another_waits() {
        let allowance = Allowance::new(10, Duration::from_millis(1));
        let _held = allowance.take(10).await;
        let slow = || allowance.unless_stalled(tokio::time::sleep(Duration::from_millis(20)));
        assert_eq!(slow().await, Some(()));
        tokio::select! {
            biased;
            _ = allowance.take(1) => panic!("nothing is free"),
            outcome = allowance.unless_stalled(std::future::pending::<()>()) => assert_eq!(outcome, None),
        }
        assert_eq!(slow().await, Some(()));
    }
}
