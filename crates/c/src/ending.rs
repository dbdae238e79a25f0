//! Lets a thread make calls while it ends: in exit handlers and in the destructors of globals and thread-locals.
//!
//! Tokio's thread-locals have been destroyed by then, so such a call runs on a new thread. So does one whose stack is too small.

use std::mem::MaybeUninit;
use std::ops::Range;
use std::ptr::null_mut;

use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// What a call may need of its thread's stack. The tests' calls take under 48 KiB.
const STACK_BYTES: usize = 192 << 10;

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
    static STACK: Range<usize> = stack();
}

/// The addresses of this thread's stack. None, if the system does not tell.
fn stack() -> Range<usize> {
    let (mut attributes, mut start, mut size) = (MaybeUninit::uninit(), null_mut(), 0);
    // SAFETY: The first call initializes the attributes if it succeeds.
    unsafe {
        if libc::pthread_getattr_np(libc::pthread_self(), attributes.as_mut_ptr()) == 0 {
            libc::pthread_attr_getstack(attributes.as_ptr(), &mut start, &mut size);
            libc::pthread_attr_destroy(attributes.as_mut_ptr());
        }
    }
    start.addr()..start.addr() + size
}

/// Whether this thread has the stack for a call. Nobody knows that of a coroutine's.
fn has_stack() -> bool {
    let local = 0_u8;
    let place = (&raw const local).addr();
    STACK.with(|stack| stack.contains(&place) && place - stack.start >= STACK_BYTES)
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

/// Runs `body` on this thread, unless that is ending or short of stack.
pub(crate) fn on_living_thread<T: Send>(body: impl FnOnce() -> T) -> T {
    if LOOKOUT.try_with(|_| ()).is_ok() && has_stack() {
        return body();
    }
    let body = Lent(body);
    std::thread::scope(|scope| scope.spawn(|| body.run()).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
