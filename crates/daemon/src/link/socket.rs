//! The UDP socket of a transport.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::task::{Context, Poll};

use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt, sockopt,
};
use nix::sys::time::{TimeVal, TimeValLike};
use rille_radio::datagram::{self, Usage};
use rille_types::{Time, Transport};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::sockopt::{
    Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery, ip_mtu, ipv6_mtu, set_ip_mtu_discover, set_ipv6_mtu_discover,
};
use socket2::{Domain, InterfaceIndexOrAddress, Socket, Type};
use tokio::net::unix::pipe;

use super::arrival::{Arrivals, Steps};
use super::route::Route;
use crate::clock::Clock;

/// Room for the frames that arrive during a stall, and for those that wait on an absent peer's ARP reply while
/// other peers are served. The host caps it, and charges only for what is in use.
const BUFFER_BYTES: usize = 1 << 20;

/// A socket that is watched only for reading. Tokio's own would wake the node once more for each frame that it sends.
pub struct RadioSocket {
    socket: UdpSocket,
    /// The same socket. To epoll it is like a pipe: it becomes readable.
    watched: pipe::Receiver,
    clock: Clock,
    steps: Steps,
    arrivals: Arrivals,
    /// Room for a datagram's timestamp and destination.
    control: Vec<u8>,
}

/// What is known of a datagram beside its bytes.
pub struct Datagram {
    pub length: usize,
    pub source: SocketAddr,
    /// With unicast, the address that it came to.
    pub destination: Option<IpAddr>,
    /// When the host got it, or later.
    pub arrived: Time,
    /// When the node did.
    pub read: Time,
}

impl RadioSocket {
    /// Listens on the `interface` of this name and index, or else on all.
    pub fn open(route: &Route, interface: Option<(&str, u32)>, clock: Clock) -> io::Result<Self> {
        let (steps, arrivals) = (Steps::watch()?, Arrivals::since(clock.instant()));
        let socket = bound(route, interface)?;
        let watched = pipe::Receiver::from_owned_fd_unchecked(socket.try_clone()?.into())?;
        Ok(Self { socket, watched, clock, steps, arrivals, control: nix::cmsg_space!(TimeVal, in6_pktinfo) })
    }

    /// Ready when a datagram may be waiting.
    pub fn poll_readable(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        self.watched.poll_read_ready(cx)
    }

    /// Takes a waiting datagram, or fails at once.
    pub fn receive(&mut self, buffer: &mut [u8]) -> io::Result<Datagram> {
        let Self { socket, watched, clock, steps, arrivals, control } = self;
        watched.try_io(|| {
            let (before, parts) = (clock.instant(), &mut [IoSliceMut::new(buffer)]);
            let message =
                recvmsg::<SockaddrStorage>(socket.as_raw_fd(), parts, Some(control), MsgFlags::empty())
                    .inspect_err(|_| *arrivals = Arrivals::since(before))?;
            let now = clock.instant();
            let (mut arrived, mut destination) = (now.time, None);
            for fact in message.cmsgs()? {
                match fact {
                    // The kernel rounds its stamp down.
                    ControlMessageOwned::ScmTimestamp(stamp) => {
                        arrived = arrivals.of(stamp.num_microseconds() + 1, now, steps.take())
                    }
                    ControlMessageOwned::Ipv4PacketInfo(info) => {
                        destination = Some(IpAddr::from(info.ipi_addr.s_addr.to_ne_bytes()))
                    }
                    ControlMessageOwned::Ipv6PacketInfo(info) => {
                        destination = Some(IpAddr::from(info.ipi6_addr.s6_addr).to_canonical())
                    }
                    _ => {}
                }
            }
            let source = message.address.and_then(ip_address).ok_or(io::ErrorKind::InvalidData)?;
            Ok(Datagram { length: message.bytes, source, destination, arrived, read: now.time })
        })
    }

    /// Whether frames that have yet to leave take half of its room. Linux then no longer calls it writable.
    pub fn is_crowded(&self) -> bool {
        poll(&mut [PollFd::new(&self.socket, PollFlags::OUT)], Some(&Timespec::default())) == Ok(0)
    }

    /// Sends without waiting. Without a `source`, the host chooses one.
    pub fn send(&self, datagram: &[u8], source: Option<IpAddr>, destination: SocketAddr) -> io::Result<()> {
        let (v4, v6);
        let control = match source {
            Some(IpAddr::V4(source)) => {
                let [ipi_spec_dst, ipi_addr] = [source, Ipv4Addr::UNSPECIFIED]
                    .map(|address| in_addr { s_addr: u32::from_ne_bytes(address.octets()) });
                v4 = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst, ipi_addr };
                Some(ControlMessage::Ipv4PacketInfo(&v4))
            }
            Some(IpAddr::V6(source)) => {
                v6 = in6_pktinfo { ipi6_addr: in6_addr { s6_addr: source.octets() }, ipi6_ifindex: 0 };
                Some(ControlMessage::Ipv6PacketInfo(&v6))
            }
            None => None,
        };
        let (parts, to) = ([IoSlice::new(datagram)], SockaddrStorage::from(destination));
        sendmsg(self.socket.as_raw_fd(), &parts, control.as_slice(), MsgFlags::empty(), Some(&to))?;
        Ok(())
    }
}

/// An IPv4 address is given as such, whichever socket has told of it. Linux takes it in that form on both.
pub fn ip_address(address: SockaddrStorage) -> Option<SocketAddr> {
    let v4 = address.as_sockaddr_in().map(|&v4| SocketAddr::from(v4));
    let mut address = v4.or_else(|| address.as_sockaddr_in6().map(|&v6| v6.into()))?;
    address.set_ip(address.ip().to_canonical());
    Some(address)
}

fn bound(route: &Route, interface: Option<(&str, u32)>) -> io::Result<UdpSocket> {
    let (name, mut local) = (interface.map(|(name, _)| name), route.local_address());
    let socket = match unbound(route, name, local) {
        // A host without IPv6 still reaches the peers that have IPv4.
        Err(error)
            if Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT)
                && local.ip().is_unspecified()
                && route.group().is_none() =>
        {
            local.set_ip(Ipv4Addr::UNSPECIFIED.into());
            unbound(route, name, local)
        }
        socket => socket,
    }?;
    setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
    match local {
        _ if !route.is_unicast() => {}
        SocketAddr::V4(_) => setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?,
        SocketAddr::V6(_) => setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?,
    }
    socket.set_nonblocking(true)?;
    socket.set_recv_buffer_size(BUFFER_BYTES)?;
    socket.set_send_buffer_size(BUFFER_BYTES)?;
    if let (Transport::Shared { .. }, Some((_, index))) = (&route.transport, interface) {
        socket.set_reuse_address(true)?;
        // It listens at every address for direct frames, but to no other group.
        socket.set_multicast_all_v4(false)?;
        match route.group() {
            Some(IpAddr::V4(group)) => {
                socket.join_multicast_v4_n(&group, &InterfaceIndexOrAddress::Index(index))?
            }
            Some(IpAddr::V6(group)) => {
                socket.set_multicast_all_v6(false)?;
                socket.join_multicast_v6(&group, index)?;
            }
            None => {}
        }
    }
    socket.bind(&local.into())?;
    if let Transport::Emulated { shim } = route.transport {
        // An empty frame tells the emulated radio where this node listens.
        socket
            .send_to(&datagram::encode(route.radio, route.me, None, Usage::default(), &[]), &shim.into())?;
    }
    Ok(socket.into())
}

/// The largest packet that the host would send to `destination`. Asking sends nothing.
pub fn path_mtu(route: &Route, interface: Option<&str>, destination: SocketAddr) -> io::Result<u32> {
    let socket = connected(route, interface, destination)?;
    Ok(if destination.is_ipv4() { ip_mtu(&socket) } else { ipv6_mtu(&socket) }?)
}

/// The address from which the host would send to `destination`. It fails if there is no route. Asking sends nothing.
pub fn host_source(route: &Route, interface: Option<&str>, destination: SocketAddr) -> io::Result<IpAddr> {
    Ok(UdpSocket::from(connected(route, interface, destination)?).local_addr()?.ip())
}

fn connected(route: &Route, interface: Option<&str>, destination: SocketAddr) -> io::Result<Socket> {
    let socket = unbound(route, interface, destination)?;
    socket.connect(&destination.into()).map(|()| socket)
}

/// Whether the host has a route to `destination`. Asking sends nothing.
pub fn has_route(destination: SocketAddr) -> bool {
    Socket::new(Domain::for_address(destination), Type::DGRAM, None)
        .is_ok_and(|socket| socket.connect(&destination.into()).is_ok())
}

/// A socket for the family of `address`. For unicast, one of IPv6 serves IPv4 too.
fn unbound(route: &Route, interface: Option<&str>, address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    // Tied to its interface, a socket needs no route, and never falls back on another network.
    if let Some(interface) = interface {
        socket.bind_device(Some(interface.as_bytes()))?;
    }
    socket.set_broadcast(matches!(route.transport, Transport::Shared { .. }))?;
    // Fragments would multiply the loss and hide a wrong MTU.
    set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO)?;
    if address.is_ipv6() {
        set_ipv6_mtu_discover(&socket, Ipv6PathMtuDiscovery::DO)?;
        socket.set_only_v6(route.group().is_some())?;
    }
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rille_types::NodeId;

    use super::*;
    use crate::clock::Skew;

    #[tokio::test]
    async fn a_datagram_that_waited_is_given_the_time_at_which_it_came() {
        let clock = Clock::start(Skew { offset_micros: -3_600_000_000, drift_ppm: 0.0 });
        let shim = UdpSocket::bind("127.0.0.1:0").unwrap();
        let route = Route::new(Transport::Emulated { shim: shim.local_addr().unwrap() }, NodeId(0), 0, true);
        let mut socket = RadioSocket::open(&route, None, clock).unwrap();
        let (_, node) = shim.recv_from(&mut [0; 64]).unwrap();
        // The kernel starts to stamp datagrams some time after the first socket has asked for that.
        let wait = Duration::from_millis(200);
        std::thread::sleep(wait);

        let before = clock.now();
        shim.send_to(b"frame", node).unwrap();
        let after = clock.now();
        std::thread::sleep(wait);
        std::future::poll_fn(|cx| socket.poll_readable(cx)).await.unwrap();
        let Datagram { length, source, arrived, read, .. } = socket.receive(&mut [0; 64]).unwrap();
        assert_eq!((length, source), (5, shim.local_addr().unwrap()));
        assert!(before <= arrived && arrived < after + wait / 2 && after + wait / 2 < read);
    }
}
