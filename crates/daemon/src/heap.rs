//! Where the heap lies, and when freed memory goes back to the system.
//!
//! Left to itself, glibc gives back the buffers of each batch of tiles and faults them in again for the next, which
//! takes longer than saving them, and yet keeps those of a 16 MiB record for good. Here it keeps everything until
//! [`trim`]. Other C libraries have no such controls.
//!
//! The heap begins with huge pages. Each wake-up touches a little of everything there, and would look up each small page anew.

#![allow(unsafe_code)]

use std::time::Duration;

/// How long freed memory is kept for the next write, at most.
pub const TRIM_PERIOD: Duration = Duration::from_secs(5);

#[cfg(target_env = "gnu")]
const HUGE_PAGE: usize = 2 << 20;
/// So much of the heap is on huge pages.
#[cfg(target_env = "gnu")]
const HUGE_START: usize = 2 * HUGE_PAGE;
/// So much may stay free, which is more than is at the start. A trim breaks the huge pages up.
#[cfg(target_env = "gnu")]
const MOST_FREE: usize = HUGE_START + HUGE_PAGE * 5 / 4;

/// Call it before any thread is started.
pub fn set_up_heap() {
    #[cfg(target_env = "gnu")]
    {
        keep_freed_memory();
        go_on_with_huge_pages();
    }
}

#[cfg(target_env = "gnu")]
fn keep_freed_memory() {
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

/// A kernel that has none to give ignores this.
#[cfg(target_env = "gnu")]
fn go_on_with_huge_pages() {
    let mut gap = Vec::<u8>::with_capacity(HUGE_PAGE + HUGE_START);
    let length = (gap.as_ptr().addr() + 1).next_multiple_of(HUGE_PAGE) - gap.as_ptr().addr();
    // SAFETY: the range lies within the allocation, and this advice changes none of its contents.
    unsafe { libc::madvise(gap.as_mut_ptr().add(length).cast(), HUGE_START, libc::MADV_HUGEPAGE) };
    // What is left of it is never touched, and so takes no memory.
    gap.shrink_to(length);
    std::mem::forget(gap);
}

/// Gives back every free page, if there are many.
pub fn trim() {
    // SAFETY: both touch only free memory, and hold the allocator's lock.
    #[cfg(target_env = "gnu")]
    unsafe {
        // The count wraps. `mallinfo2` needs glibc 2.33, which many robots lack.
        if libc::mallinfo().fordblks.cast_unsigned() as usize > MOST_FREE {
            libc::malloc_trim(0);
        }
    }
}
