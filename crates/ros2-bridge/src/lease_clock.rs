//! Keeps a pause of the bridge from counting against the leases of the robot's programs.
//!
//! On waking, RustDDS gives up every program whose lease is shorter than the pause, before it has read their announcements.
//! What they have published meanwhile is then lost. It has no setting for that, so the program has a `clock_gettime` of its
//! own, in which the steady clock of the discovery thread leaves pauses out. Every other reading is the C library's.

#![allow(unsafe_code)]

use std::sync::{LazyLock, Mutex, PoisonError};
use std::time::Duration;

use libc::{CLOCK_MONOTONIC, PR_GET_NAME, RTLD_NEXT, c_int, c_void, clockid_t, timespec};

use crate::clock::PAUSE;

type ClockGettime = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;

// SAFETY: The C library has a function of this name and type.
static LIBRARY: LazyLock<ClockGettime> = LazyLock::new(|| unsafe {
    std::mem::transmute::<*mut c_void, ClockGettime>(libc::dlsym(RTLD_NEXT, c"clock_gettime".as_ptr()))
});

/// The last reading of any thread, and the same without pauses. The bridge's own ticks keep the readings frequent.
static READINGS: Mutex<Option<(Duration, Duration)>> = Mutex::new(None);

thread_local! {
    static IS_DISCOVERY: bool = {
        let mut name = [0; 16];
        // SAFETY: The kernel cuts a thread's name to 16 bytes.
        unsafe { libc::prctl(PR_GET_NAME, name.as_mut_ptr()) };
        name == *b"RustDDS discove\0"
    };
}

/// # Safety
/// As for the C library's: `time` may be written.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    // SAFETY: These are the caller's arguments.
    let result = unsafe { LIBRARY(clock, time) };
    if result == 0 && clock == CLOCK_MONOTONIC {
        // SAFETY: The library has just filled it in.
        let time = unsafe { &mut *time };
        let running = without_pauses(Duration::new(time.tv_sec as u64, time.tv_nsec as u32));
        if IS_DISCOVERY.with(|it| *it) {
            (time.tv_sec, time.tv_nsec) = (running.as_secs() as _, running.subsec_nanos() as _);
        }
    }
    result
}

fn without_pauses(now: Duration) -> Duration {
    let mut readings = READINGS.lock().unwrap_or_else(PoisonError::into_inner);
    let (last, running) = readings.get_or_insert((now, now));
    *running += now.saturating_sub(*last).min(PAUSE);
    *last = now.max(*last);
    *running
}
