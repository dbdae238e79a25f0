//! Compresses large writes on threads of their own, so that a pose never waits for that.

use std::sync::Arc;

use rille_core::Batch;
use tokio::sync::{Semaphore, oneshot};
use tonic::{Result, Status};

/// Up to this much is compressed on the node's thread, which takes about a millisecond.
const INLINE_BYTES: usize = 8 << 10;
/// Setting up deflate for a record costs about as much as compressing this.
const SETUP_BYTES: usize = 512;
/// Two, so that a finding need not wait behind one client's giant map.
const THREADS: usize = 2;

#[derive(Clone)]
pub struct Compressor {
    threads: Arc<Semaphore>,
}

impl Compressor {
    pub fn new() -> Self {
        Self { threads: Arc::new(Semaphore::new(THREADS)) }
    }

    /// Returns a batch that the node can accept without delay.
    pub async fn prepare(&self, mut batch: Batch) -> Result<Batch> {
        if batch.to_compress().map(|bytes| bytes + SETUP_BYTES).sum::<usize>() <= INLINE_BYTES {
            return Ok(batch);
        }
        let turn = self.threads.clone().acquire_owned().await;
        let (done, compressed) = oneshot::channel();
        // The runtime's one blocking thread is kept for commits.
        let compress = move || {
            batch.compress();
            drop(turn);
            let _ = done.send(batch);
        };
        let started = std::thread::Builder::new().name("compress".into()).spawn(compress);
        started
            .map_err(|error| Status::internal(format!("cannot start a thread to compress on: {error}")))?;
        compressed.await.map_err(|_| Status::internal("compression failed"))
    }
}
