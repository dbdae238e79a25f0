//! The client's handle, and the threads on which its calls run.

use std::ffi::c_char;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::task::yield_now;

use crate::arguments::{path, required, time_limit};
use crate::error::{Code, Failure, Result};
use crate::owned::{close, open};
use crate::process::Process;

/// The turns of the runtime in which a dropped call's cancellation reaches the socket: one for each task on its way, and a spare.
const CANCELLING_TURNS: usize = 4;

/// A client of one node. It reconnects by itself, and remembers the versions that it has handed over.
#[derive(Clone)]
pub struct Client {
    pub(crate) inner: rille_client::Client,
    /// Calls run on their callers' threads. Handing one to another thread and back would double its time.
    calls: Arc<Runtime>,
    /// Streams must go on while the program is in its own loop, so the first of them starts a thread.
    streams: Arc<Mutex<Option<Arc<Runtime>>>>,
    process: Process,
}

impl Client {
    pub(crate) fn call<T>(
        &self,
        timeout_ms: i32,
        call: impl Future<Output = rille_client::Result<T>>,
    ) -> Result<T> {
        self.process.check()?;
        self.calls.block_on(async {
            let outcome = within(timeout_ms, call).await;
            // Nobody watches the connection until the next call. The node must hear now of a call that is given up, which may hold its turn.
            for _ in 0..if outcome.is_err() { CANCELLING_TURNS } else { 0 } {
                yield_now().await;
            }
            outcome
        })
    }

    pub(crate) fn streams(&self) -> Result<Arc<Runtime>> {
        self.process.check()?;
        let mut streams = self.streams.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(runtime) = &*streams {
            return Ok(Arc::clone(runtime));
        }
        let runtime =
            Builder::new_multi_thread().worker_threads(1).thread_name("rille").enable_all().build()?;
        Ok(Arc::clone(streams.insert(Arc::new(runtime))))
    }
}

pub(crate) async fn within<T>(
    timeout_ms: i32,
    call: impl Future<Output = rille_client::Result<T>>,
) -> Result<T> {
    Ok(match time_limit(timeout_ms) {
        Some(limit) => {
            tokio::time::timeout(limit, call).await.map_err(|_| Failure::timed_out(timeout_ms))??
        }
        None => call.await?,
    })
}

/// Makes a client of the node whose directory or socket is at `path`. The node need not be running yet: each call waits
/// for it for `patience_ms`, and then fails with `RILLE_NODE_DOWN`. Free the client with `rille_close`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_open(path: *const c_char, patience_ms: i32, client: *mut *mut Client) -> Code {
    unsafe {
        open("client", client, || {
            let path = self::path("path", path)?;
            let calls = Builder::new_current_thread().enable_all().build()?;
            let inner = calls.block_on(async { rille_client::Client::new(path) });
            let inner = inner.with_patience(time_limit(patience_ms).unwrap_or(Duration::MAX));
            Ok(Client { inner, calls: Arc::new(calls), streams: Arc::default(), process: Process::this() })
        })
    }
}

/// Frees a client. It does nothing with NULL. The client's scans, subscriptions and watches go on until they are closed.
/// Any thread, once no other is in a call on this client.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_close(client: *mut Client) {
    unsafe { close(client) }
}

/// Has a node with an empty or old disk send its `latest` writes and answer reads, although no teammate with a sound disk
/// has answered it. Any thread.
#[unsafe(no_mangle)]
pub extern "C" fn rille_resume(client: Option<&Client>, timeout_ms: i32) -> Code {
    crate::error::guard(|| {
        let client = required("client", client)?;
        client.call(timeout_ms, client.inner.resume()).map(drop)
    })
}

/// The library's version, such as "1.2.3". The text is the library's, and lasts. Any thread.
#[unsafe(no_mangle)]
pub extern "C" fn rille_version() -> *const c_char {
    concat!(env!("CARGO_PKG_VERSION"), "\0").as_ptr().cast()
}

/// The microseconds of CLOCK_BOOTTIME, by which records expire. Any thread.
#[unsafe(no_mangle)]
pub extern "C" fn rille_now_us() -> u64 {
    rille_client::clock::now().as_micros() as u64
}
