//! Lets a thread make calls while it ends: in exit handlers and in the destructors of globals and thread-locals.
//!
//! Tokio's thread-locals have been destroyed by then, so such a call runs on a new thread.

use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// Thread-locals are destroyed in the reverse order of their first use. This one uses Tokio's first, and so goes before them.
struct Lookout;

impl Lookout {
    fn new() -> Self {
        let _ = Handle::try_current();
        let (_, closed) = oneshot::channel::<()>();
        let _ = closed.blocking_recv();
        Self
    }
}

impl Drop for Lookout {
    fn drop(&mut self) {
        crate::error::free_message();
    }
}

thread_local! {
    static LOOKOUT: Lookout = Lookout::new();
}

/// The body of a call, whose caller waits for it.
struct Lent<F>(F);

// SAFETY: Only the C program's pointers keep a body from being `Send`, and any thread may use those during the call.
unsafe impl<F> Send for Lent<F> {}

impl<T, F: FnOnce() -> T> Lent<F> {
    fn run(self) -> T {
        self.0()
    }
}

/// Runs `body` on this thread, unless that is ending.
pub(crate) fn on_living_thread<T: Send>(body: impl FnOnce() -> T) -> T {
    if LOOKOUT.try_with(|_| ()).is_ok() {
        return body();
    }
    let body = Lent(body);
    std::thread::scope(|scope| scope.spawn(|| body.run()).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
