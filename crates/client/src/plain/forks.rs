//! Keeps a child of `fork` from holding its parent's connections open.
//!
//! A node learns of a caller's death from the end of its connection, and cannot always watch the process instead.

#![allow(unsafe_code)]

use std::os::fd::RawFd;
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering};

/// A bit for each file number that Linux allows by default. A child can take no lock, since it may lack the thread that has it.
static CONNECTIONS: [AtomicU64; 1 << 14] = [const { AtomicU64::new(0) }; 1 << 14];

/// While this lives, a child has `/dev/null` in place of a file. Drop it before that is closed.
#[derive(Debug)]
pub(super) struct NotInherited(usize);

impl NotInherited {
    pub fn new(file: RawFd) -> Self {
        static HOOK: Once = Once::new();
        // SAFETY: the handler makes only calls that are safe in a signal handler.
        HOOK.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(disown_all)) });
        let file = file as usize;
        CONNECTIONS.get(file / 64).map(|word| word.fetch_or(1 << (file % 64), Ordering::SeqCst));
        Self(file)
    }
}

impl Drop for NotInherited {
    fn drop(&mut self) {
        CONNECTIONS.get(self.0 / 64).map(|word| word.fetch_and(!(1 << (self.0 % 64)), Ordering::SeqCst));
    }
}

/// The numbers stay in use, since the child has copies of their owners.
extern "C" fn disown_all() {
    let words = CONNECTIONS.iter().enumerate().filter(|(_, word)| word.load(Ordering::SeqCst) != 0);
    for (index, word) in words {
        let bits = word.swap(0, Ordering::SeqCst);
        for file in (0..64).filter(|bit| bits >> bit & 1 == 1).map(|bit| index * 64 + bit) {
            // SAFETY: `file` is a connection of this crate, and stays an open file. If `open` fails, so do the other calls.
            unsafe {
                let null = libc::open(c"/dev/null".as_ptr(), libc::O_RDWR | libc::O_CLOEXEC);
                libc::dup3(null, file as RawFd, libc::O_CLOEXEC);
                libc::close(null);
            }
        }
    }
}
