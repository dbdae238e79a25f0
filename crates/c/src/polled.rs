//! Lets a program wait for a stream in its own poll loop.
//!
//! The stream's connection runs on the library's thread, but each step is taken on the caller's. So expiry and floors are
//! checked as an event is handed over, and not when it arrived.

use std::ffi::c_int;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::Errno;
use tokio::runtime::Runtime;

use crate::arguments::time_limit;
use crate::client::{Client, within};
use crate::error::{Failure, Result};
use crate::process::Process;

/// A wait for a stream's next item. It owns the stream meanwhile, and gives it back.
pub(crate) type Step<S, T> = Pin<Box<dyn Future<Output = (S, rille_client::Result<T>)> + Send>>;

/// A descriptor that is readable whenever a step may get further.
struct Signal {
    descriptor: OwnedFd,
    /// Saves a system call for each item of a burst.
    is_raised: AtomicBool,
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_raised.swap(true, Ordering::SeqCst) {
            // This fails only if the counter is full, and then it is readable.
            let _ = rustix::io::write(&self.descriptor, &1_u64.to_ne_bytes());
        }
    }
}

impl Signal {
    fn lower(&self) {
        // This fails only if the counter is 0.
        let _ = rustix::io::read(&self.descriptor, &mut [0; 8]);
        self.is_raised.store(false, Ordering::SeqCst);
    }
}

/// A stream of type `S`, whose items are of type `T`.
pub(crate) struct Polled<S, T> {
    /// The stream, between two steps.
    pub idle: Option<S>,
    /// A step outlasts a call that times out. Otherwise a program that only polls would never finish reconnecting.
    step: Option<Step<S, T>>,
    signal: Arc<Signal>,
    pub process: Process,
    /// Last, so that it is dropped after the stream.
    runtime: Arc<Runtime>,
}

impl<S, T> Polled<S, T> {
    pub fn open(
        client: &Client,
        timeout_ms: i32,
        open: impl Future<Output = rille_client::Result<S>>,
    ) -> Result<Self> {
        let runtime = client.streams()?;
        let descriptor =
            eventfd(1, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).map_err(io::Error::from)?;
        let signal = Arc::new(Signal { descriptor, is_raised: AtomicBool::new(true) });
        Ok(Self {
            idle: Some(runtime.block_on(within(timeout_ms, open))?),
            step: None,
            signal,
            process: Process::this(),
            runtime,
        })
    }

    pub fn descriptor(&self) -> c_int {
        self.signal.descriptor.as_raw_fd()
    }

    /// Goes on with the step that is under way, or else with the one that `begin` makes. The descriptor stays readable
    /// unless this times out.
    pub fn next(&mut self, timeout_ms: i32, begin: impl FnOnce(S) -> Step<S, T>) -> Result<T> {
        self.process.check()?;
        let deadline = time_limit(timeout_ms).map(|limit| Instant::now() + limit);
        let _timers = self.runtime.enter();
        let waker = Waker::from(Arc::clone(&self.signal));
        let step =
            self.step.get_or_insert_with(|| begin(self.idle.take().expect("a stream is idle or in a step")));
        loop {
            self.signal.lower();
            if let Poll::Ready((stream, item)) = step.as_mut().poll(&mut Context::from_waker(&waker)) {
                (self.idle, self.step) = (Some(stream), None);
                waker.wake();
                return Ok(item?);
            }
            let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            if left.is_some_and(|left| left.is_zero()) {
                return Err(Failure::timed_out(timeout_ms));
            }
            let left = left.and_then(|left| Timespec::try_from(left).ok());
            match poll(&mut [PollFd::new(&self.signal.descriptor, PollFlags::IN)], left.as_ref()) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => return Err(io::Error::from(error).into()),
            }
        }
    }
}
