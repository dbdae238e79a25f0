//! Gets the bridge out of a state in which Fast DDS can leave any process that was paused.
//!
//! Fast DDS receives through *ports*, which are files in `/dev/shm`. When a port's thread stands still for a second or two, the port
//! counts as broken. Its senders then keep making and removing a file of that name, until the receiver goes on and makes its port
//! anew. In that moment a sender can remove the new file. The receiver never notices, and no sender finds the port again.
//!
//! A new ROS node would lose what the publishers still keep for this one. So the port's thread is instead made to stand still once
//! more, and Fast DDS makes the port anew by itself.

#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::time::Duration;

use tokio::time::sleep;

/// How often the ports are looked at.
const CHECK: Duration = Duration::from_secs(2);
/// A thread leaves a port that counts as broken within a third of a second. One that stays for this long has not been told.
const SECOND_LOOK: Duration = Duration::from_millis(500);
/// Fast DDS looks at its threads once a second, and must find one in the same place twice.
const STANDSTILL: Duration = Duration::from_millis(3200);

/// Never returns.
pub async fn keep_reachable() {
    loop {
        sleep(CHECK).await;
        let suspects = threads_in_removed_ports();
        if suspects.is_empty() {
            continue;
        }
        sleep(SECOND_LOOK).await;
        for &(thread, _) in threads_in_removed_ports().intersection(&suspects) {
            tracing::warn!("Fast DDS has lost a port of the bridge in shared memory, which is now made anew");
            hold_up(thread);
        }
    }
}

/// Each thread that waits on an address in a port whose file is gone, with that address.
fn threads_in_removed_ports() -> BTreeSet<(libc::pid_t, u64)> {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let ports: Vec<_> = maps.lines().filter_map(removed_port).collect();
    if ports.is_empty() {
        return BTreeSet::new();
    }
    let waiting = |thread: fs::DirEntry| {
        // The number of the thread's system call, and then its arguments. A wait has the futex first.
        let call = fs::read_to_string(thread.path().join("syscall")).ok()?;
        let address = u64::from_str_radix(call.split(' ').nth(1)?.strip_prefix("0x")?, 16).ok()?;
        ports.iter().find(|port| port.contains(&address))?;
        Some((thread.file_name().to_str()?.parse().ok()?, address))
    };
    fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(waiting).collect()
}

/// Reads a line such as `7f2db4000000-7f2db400d000 rw-s 00000000 00:1a 879 /dev/shm/fastrtps_port7411 (deleted)`.
fn removed_port(mapping: &str) -> Option<Range<u64>> {
    let (_, file) = mapping.strip_suffix(" (deleted)")?.split_once(" /dev/shm/fast")?;
    let (start, end) = mapping.split(' ').next()?.split_once('-').filter(|_| file.contains("_port"))?;
    Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
}

fn hold_up(thread: libc::pid_t) {
    extern "C" fn stand_still(_signal: libc::c_int) {
        // SAFETY: It is given no descriptors. Unlike Rust's `sleep`, this is known to be allowed in a signal handler.
        unsafe { libc::poll(std::ptr::null_mut(), 0, STANDSTILL.as_millis() as libc::c_int) };
    }
    // SAFETY: The handler only sleeps, which any thread must bear at any point. Nothing else in the process uses this signal.
    unsafe {
        libc::signal(libc::SIGRTMIN(), stand_still as *const () as libc::sighandler_t);
        libc::syscall(libc::SYS_tgkill, libc::getpid(), thread, libc::SIGRTMIN());
    }
}
