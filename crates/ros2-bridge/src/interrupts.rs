//! Keeps RustDDS's threads alive through a pause of the process.
//!
//! After a stop signal, a debugger, a freezer or a suspend, `epoll_wait` fails with `EINTR` (see signal(7)). RustDDS
//! ends its threads on any error of that call. A new participant would miss what is published until it is found, so
//! the program has an `epoll_wait` of its own, which the linker prefers to the C library's.

#![allow(unsafe_code)]

use std::io::{Error, ErrorKind};

use libc::{c_int, epoll_event};

/// Reports an interrupted wait as one that found no events, which every event loop allows for.
///
/// # Safety
/// As for the C library's: `events` has room for `most` of them.
#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(epoll: c_int, events: *mut epoll_event, most: c_int, ms: c_int) -> c_int {
    // SAFETY: Without a signal mask this is the same call, with the caller's arguments.
    match unsafe { libc::epoll_pwait(epoll, events, most, ms, std::ptr::null()) } {
        -1 if Error::last_os_error().kind() == ErrorKind::Interrupted => 0,
        result => result,
    }
}
