//! The process at the other end of a client's connection.
//!
//! A child of `fork` keeps its parent's socket open, so the socket does not show that the parent has died. Its calls would then go on
//! taking commands, and keep its own from being withdrawn.

use std::os::fd::OwnedFd;

use nix::sys::socket::{getsockopt, sockopt};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use tokio::net::UnixStream;
use tokio::net::unix::pipe;

/// Returns when the process that has connected has ended. It never does if the kernel cannot tell.
pub fn exit_of(stream: &UnixStream) -> impl Future<Output = ()> + use<> {
    // To epoll, a process is like a pipe that becomes readable at its end.
    let process = process_of(stream).and_then(|it| pipe::Receiver::from_owned_fd_unchecked(it).ok());
    async move {
        match process {
            Some(process) if process.readable().await.is_ok() => {}
            _ => std::future::pending().await,
        }
    }
}

/// Before Linux 6.5 that takes its number, which a node in another namespace of processes cannot see.
fn process_of(stream: &UnixStream) -> Option<OwnedFd> {
    let by_number = || pidfd_open(Pid::from_raw(stream.peer_cred().ok()?.pid()?)?, PidfdFlags::empty()).ok();
    getsockopt(stream, sockopt::PeerPidfd).ok().or_else(by_number)
}
