//! Keeps a pause of the bridge from counting against the leases of the robot's programs.
//!
//! On waking, RustDDS gives up every program whose lease is shorter than the pause, before it has read their announcements.
//! What they have published meanwhile is then lost. It has no setting for that, so the program has a `clock_gettime` of its
//! own, in which the steady clock of the discovery thread leaves pauses out. Every other reading is the C library's.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::sync::LazyLock;

use libc::{CLOCK_MONOTONIC, PR_GET_NAME, RTLD_NEXT, c_int, c_void, clockid_t, time_t, timespec};

/// The discovery thread reads its clock at least every two seconds. Whatever is beyond this many is a pause.
const LONGEST_STEP: time_t = 3;
/// As the kernel cuts it.
const DISCOVERY_THREAD: &[u8; 16] = b"RustDDS discove\0";

type ClockGettime = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;

// SAFETY: The C library has a function of this name and type.
static LIBRARY: LazyLock<ClockGettime> = LazyLock::new(|| unsafe {
    std::mem::transmute::<*mut c_void, ClockGettime>(libc::dlsym(RTLD_NEXT, c"clock_gettime".as_ptr()))
});

thread_local! {
    /// The whole seconds of this thread's last reading, and how many are left out.
    static SECONDS: Cell<Option<(time_t, time_t)>> = const { Cell::new(None) };
}

/// # Safety
/// As for the C library's: `time` may be written.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    // SAFETY: These are the caller's arguments.
    let result = unsafe { LIBRARY(clock, time) };
    if result == 0 && clock == CLOCK_MONOTONIC {
        // SAFETY: The library has just filled it in.
        let seconds = unsafe { &mut (*time).tv_sec };
        let (last, mut left_out) = SECONDS.get().unwrap_or((*seconds, 0));
        if *seconds - last > LONGEST_STEP && is_discovery() {
            left_out += *seconds - last - LONGEST_STEP;
        }
        SECONDS.set(Some((*seconds, left_out)));
        *seconds -= left_out;
    }
    result
}

fn is_discovery() -> bool {
    let mut name = [0; 16];
    // SAFETY: A thread's name has at most 16 bytes.
    unsafe { libc::prctl(PR_GET_NAME, name.as_mut_ptr()) };
    name == *DISCOVERY_THREAD
}
