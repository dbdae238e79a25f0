//! Codes and decodes payloads on threads of their own, so that a pose never waits for that.

use rille_core::{Batch, Deferred};
use tokio::sync::Semaphore;
use tonic::{Result, Status};

/// Work on up to this much takes some tens of milliseconds at most.
const LIGHT_BYTES: usize = 256 << 10;

/// Light work has threads apart, so that a tile or a finding need not wait behind other clients' large maps.
static LIGHT_THREADS: Semaphore = Semaphore::const_new(2);
static HEAVY_THREADS: Semaphore = Semaphore::const_new(2);

/// Returns a batch that the node can accept without delay.
pub async fn compress(mut batch: Batch) -> Result<Batch> {
    match batch.to_compress().sum() {
        0 => Ok(batch),
        bytes => {
            let work = move || {
                batch.compress();
                batch
            };
            aside(bytes, work).await
        }
    }
}

/// Completes what a read has returned, by `fill`.
pub async fn inflate<T: Send + 'static>(
    read: T,
    deferred: Deferred,
    fill: fn(&Deferred, T) -> T,
) -> Result<T> {
    if deferred.is_empty() { Ok(read) } else { aside(deferred.bytes(), move || fill(&deferred, read)).await }
}

async fn aside<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    // The thread keeps its turn even if the caller leaves.
    let turn = if bytes <= LIGHT_BYTES { &LIGHT_THREADS } else { &HEAVY_THREADS }.acquire().await;
    let outcome = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        work()
    })
    .await;
    outcome.map_err(|_| Status::internal("the thread that codes payloads has failed"))
}
