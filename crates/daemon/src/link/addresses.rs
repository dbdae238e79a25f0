//! Learns from the kernel that one of the host's addresses has changed (rtnetlink(7)).

use std::io;
use std::task::{Context, Poll};

use nix::libc::{RTMGRP_IPV4_IFADDR, RTMGRP_IPV6_IFADDR};
use rustix::net::netlink::SocketAddrNetlink;
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with};
use tokio::net::unix::pipe;

/// The rest are read after the radios have had their turn.
const MESSAGES_A_TURN: usize = 64;

/// To epoll the socket is like a pipe: it becomes readable.
pub struct AddressChanges(pipe::Receiver);

impl AddressChanges {
    pub fn watch(has_ipv6: bool) -> io::Result<Self> {
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let socket = socket_with(AddressFamily::NETLINK, SocketType::RAW, flags, None)?;
        let groups = RTMGRP_IPV4_IFADDR | if has_ipv6 { RTMGRP_IPV6_IFADDR } else { 0 };
        bind(&socket, &SocketAddrNetlink::new(0, groups as u32))?;
        pipe::Receiver::from_owned_fd_unchecked(socket).map(Self)
    }

    /// Ready when there may have been one.
    pub fn poll(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        self.0.poll_read_ready(cx)
    }

    /// Whether there has been one since the last call. An error says that there were too many to tell.
    pub fn take(&self) -> bool {
        let is_news =
            |read: &io::Result<_>| !matches!(read, Err(error) if error.kind() == io::ErrorKind::WouldBlock);
        std::iter::repeat_with(|| self.0.try_read(&mut [0])).take(MESSAGES_A_TURN).take_while(is_news).count()
            > 0
    }
}
