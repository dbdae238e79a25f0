//! When freed memory goes back to the system.
//!
//! Left to itself, glibc gives back the buffers of each batch of tiles and faults them in again for the next, which
//! takes longer than saving them, and yet keeps those of a 16 MiB record for good. Here it keeps everything until
//! [`trim`]. Other C libraries have no such controls.

#![allow(unsafe_code)]

use std::time::Duration;

/// How long freed memory is kept for the next write, at most.
pub const TRIM_PERIOD: Duration = Duration::from_secs(5);

/// Call it before any thread is started.
pub fn keep_freed_memory() {
    #[cfg(target_env = "gnu")]
    for (option, value) in [
        // Trimming does not shorten the heaps that other threads would get.
        (libc::M_ARENA_MAX, 1),
        (libc::M_MMAP_MAX, 0),
        (libc::M_TRIM_THRESHOLD, libc::c_int::MAX),
    ] {
        // SAFETY: it takes no pointer, and holds the allocator's lock.
        unsafe { libc::mallopt(option, value) };
    }
}

/// Gives back every free page.
pub fn trim() {
    // SAFETY: it touches only free memory, and holds the allocator's lock.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
