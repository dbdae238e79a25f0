//! One network interface of the transport, with its socket.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::task::{Context, Poll};
use std::time::Duration;
use std::{fs, io};

use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::net::if_::{InterfaceFlags, if_indextoname, if_nametoindex};
use rille_types::Time;

use super::route::{Path, Route};
use super::socket::{self, Datagram, RadioSocket};
use super::source::Sources;
use crate::clock::Clock;

/// More than are sent between two reads of the socket.
const ECHOES_KEPT: usize = 256;
/// How long an answer about the host's routes is believed.
const ROUTES_KEPT: Duration = Duration::from_millis(100);

pub struct Interface {
    /// Without a name, the host's routes choose.
    pub name: Option<String>,
    socket: Option<RadioSocket>,
    /// What the socket is tied to. An interface that is made anew has another index.
    index: Option<u32>,
    /// Why it cannot carry frames.
    pub outage: Option<String>,
    /// The ends of frames that the host will loop back to us.
    echoes: VecDeque<[u8; 16]>,
    sources: Sources,
    /// What [`leaves_from`](Self::leaves_from) has found, and until when that holds.
    routes: BTreeMap<(IpAddr, SocketAddr), bool>,
    routes_until: Time,
}

impl Interface {
    /// The socket is opened by the first [`mend`](Self::mend).
    pub fn new(name: Option<String>) -> Self {
        Self {
            name,
            socket: None,
            index: None,
            outage: None,
            echoes: VecDeque::new(),
            sources: Sources::default(),
            routes: BTreeMap::new(),
            routes_until: Time::ZERO,
        }
    }

    /// Opens the socket if it is missing or out of date. Returns whether the outage has changed.
    pub fn mend(&mut self, route: &Route, clock: Clock) -> bool {
        let outage = self.reopen(route, clock).err();
        std::mem::replace(&mut self.outage, outage) != self.outage
    }

    fn reopen(&mut self, route: &Route, clock: Clock) -> Result<(), String> {
        let (index, addresses) = self.name.as_deref().map(|name| look_up(name, route)).transpose()?.unzip();
        self.sources.set_own(addresses.unwrap_or_default());
        // An interface that has been away between two looks may have its old index, but it has left the socket's group.
        let has_left = || route.group().zip(index).is_some_and(|(group, index)| lacks_group(index, group));
        if self.socket.is_none() || index != self.index || self.outage.is_some() || has_left() {
            // The old socket may hold the port.
            self.socket = None;
            self.echoes.clear();
            let socket = RadioSocket::open(route, self.name.as_deref().zip(index), clock)
                .map_err(|error| format!("Cannot listen at {}: {error}.", route.local_address()))?;
            (self.socket, self.index) = (Some(socket), index);
        }
        Ok(())
    }

    /// Ready when a datagram may be waiting.
    pub fn poll_readable(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        self.socket.as_ref().map_or(Poll::Pending, |socket| socket.poll_readable(cx))
    }

    pub fn is_crowded(&self) -> bool {
        self.socket.as_ref().is_some_and(RadioSocket::is_crowded)
    }

    /// Takes a waiting datagram that is not this node's own.
    pub fn receive<'a>(&mut self, buffer: &'a mut [u8]) -> Option<(&'a [u8], Datagram)> {
        loop {
            let mut datagram = self.socket.as_mut()?.receive(buffer).ok()?;
            // The socket is tied to the interface, whose index does not outlast a replugging.
            if let (SocketAddr::V6(source), Some(_)) = (&mut datagram.source, &self.name) {
                source.set_scope_id(0);
            }
            match self.echoes.iter().position(|end| buffer[..datagram.length].ends_with(end)) {
                Some(place) => drop(self.echoes.drain(..=place)),
                None if self.sources.handle(&buffer[..datagram.length], datagram.source.ip()) => {}
                None => return Some((&buffer[..datagram.length], datagram)),
            }
        }
    }

    /// The address from which a frame leaves on `path`, unless the host's choice is as good.
    pub fn source_for(&mut self, now: Time, route: &Route, path: Path) -> Option<IpAddr> {
        // IPv6 keeps an old address for a while after a move, and only a listed node is called at one that its host has not chosen.
        let asked = path.source.filter(|source| source.is_ipv4() || route.is_listed());
        let asked = asked.filter(|source| self.leaves_from(now, route, *source, path.address));
        asked.or_else(|| {
            let source = match route.is_unicast() {
                true => self.sources.known(route.listed_address()),
                false => self.sources.unshared(),
            };
            source.filter(|_| path.address.is_ipv4()).map(IpAddr::V4)
        })
    }

    /// `path` from another source, if it names none and the interface has several.
    pub fn other_source(&self, route: &Route, path: Path) -> Option<Path> {
        let is_open = path.source.is_none() && path.address.is_ipv4() && route.is_unicast();
        let source = is_open.then(|| self.sources.to_try(route.listed_address()))??;
        Some(Path { source: Some(source.into()), ..path })
    }

    /// Whether `source` belongs to the device by which frames leave for `to`. No answer would find its way back to another's.
    fn leaves_from(&mut self, now: Time, route: &Route, source: IpAddr, to: SocketAddr) -> bool {
        if now >= self.routes_until {
            (self.routes, self.routes_until) = (BTreeMap::new(), now + ROUTES_KEPT);
        }
        let ask =
            || self.host_source(route, to).is_some_and(|host| host == source || share_device(host, source));
        let leaves = self.routes.get(&(source, to)).copied().unwrap_or_else(ask);
        self.routes.insert((source, to), leaves);
        leaves
    }

    /// The host's choice, if it has a route.
    pub fn host_source(&self, route: &Route, to: SocketAddr) -> Option<IpAddr> {
        socket::host_source(route, self.name.as_deref(), to).ok()
    }

    /// Sends without waiting. During an outage there is no outcome.
    pub fn send(&mut self, now: Time, route: &Route, datagram: &[u8], path: Path) -> Option<io::Result<()>> {
        let (socket, to) = (self.socket.as_ref().filter(|_| self.outage.is_none())?, path.address);
        if route.echoes(to) {
            if self.echoes.len() == ECHOES_KEPT {
                self.echoes.pop_front();
            }
            self.echoes.extend(datagram.last_chunk());
            if let Some((list, sources)) = self.sources.poll_list(now) {
                // The frame's outcome tells of any trouble.
                sources.into_iter().for_each(|source| drop(socket.send(&list, Some(source.into()), to)));
            }
        }
        Some(socket.send(datagram, path.source, to).or_else(|error| match path.source {
            // The host may have lost that address.
            Some(_) if error.kind() != io::ErrorKind::WouldBlock => socket.send(datagram, None, to),
            _ => Err(error),
        }))
    }

    /// The largest packet that the host would send to `destination`.
    pub fn path_mtu(&self, route: &Route, destination: SocketAddr) -> io::Result<u32> {
        socket::path_mtu(route, self.name.as_deref(), destination)
    }
}

/// Whether the kernel's list shows that the interface with this index is not in `group`.
fn lacks_group(index: u32, group: IpAddr) -> bool {
    match group {
        IpAddr::V4(group) => lacks_ipv4_group(index, group),
        IpAddr::V6(group) => lacks_ipv6_group(index, group),
    }
}

fn lacks_ipv6_group(index: u32, group: Ipv6Addr) -> bool {
    // Each line starts with an interface's index and name, and one of its groups.
    let wanted = [index.to_string(), format!("{:032x}", group.to_bits())];
    let is_wanted = |line: &str| line.split_whitespace().step_by(2).take(2).eq(&wanted);
    fs::read_to_string("/proc/self/net/igmp6").is_ok_and(|list| !list.lines().any(is_wanted))
}

fn lacks_ipv4_group(index: u32, group: Ipv4Addr) -> bool {
    // Each interface has a line, and below it an indented one for each of its groups.
    let (interface, group) = (format!("{index}\t"), format!("{:08X}", u32::from_ne_bytes(group.octets())));
    fs::read_to_string("/proc/self/net/igmp").is_ok_and(|list| {
        let below = list.lines().skip_while(|line| !line.starts_with(&interface)).skip(1);
        !below.take_while(|line| line.starts_with('\t')).any(|line| line.trim_start().starts_with(&group))
    })
}

/// The index of the interface `name` and its IPv4 addresses that serve the route, or why it cannot carry frames.
fn look_up(name: &str, route: &Route) -> Result<(u32, Vec<Ipv4Addr>), String> {
    let outage =
        |state, fix| format!("The network interface {name} {state}. {fix}; the node then resumes by itself.");
    let missing = |_| outage("does not exist", "Attach the radio, or correct `interface` in the team file");
    let index = if_nametoindex(name).map_err(missing)?;
    // `name` may be an alternative one, under which nothing is listed.
    let first_name = if_indextoname(index).map_err(missing)?;
    let first_name = first_name.to_string_lossy();
    if let Some(master) = master(&first_name) {
        return Err(format!(
            "The network interface {name} is a port of {master}, which takes its packets. \
             Name {master} as `interface` in the team file, and restart the node."
        ));
    }
    let all = getifaddrs().map_err(|error| format!("Cannot list the network interfaces: {error}."))?;
    // An address with a label is listed under a name such as "wlan0:1".
    let entries: Vec<InterfaceAddress> =
        all.filter(|entry| entry.interface_name.split(':').next() == Some(&first_name)).collect();
    let has_flag = |flag| entries.iter().any(|entry| entry.flags.contains(flag));
    let addresses = entries.iter().filter_map(|entry| Some(socket::ip_address(entry.address?)?.ip()));
    let addresses: Vec<_> = addresses.filter(|address| route.can_send_from(*address)).collect();
    if !has_flag(InterfaceFlags::IFF_UP) {
        Err(outage("is down", "Bring it up"))
    } else if !has_flag(InterfaceFlags::IFF_LOWER_UP) {
        Err(outage("has no carrier", "Check the radio and its cable"))
    } else if addresses.is_empty() {
        let lack = if route.transport.may_use_ipv6() { "has no IPv6 address" } else { "has no IPv4 address" };
        Err(outage(lack, "Give it one"))
    } else {
        let ipv4 = |address| if let IpAddr::V4(address) = address { Some(address) } else { None };
        Ok((index, addresses.into_iter().filter_map(ipv4).collect()))
    }
}

fn share_device(one: IpAddr, other: IpAddr) -> bool {
    let all = Vec::from_iter(getifaddrs().into_iter().flatten());
    let device = |address| {
        let has_it = |entry: &&InterfaceAddress| {
            entry.address.and_then(socket::ip_address).is_some_and(|it| it.ip() == address)
        };
        Vec::from_iter(all.iter().filter(has_it).filter_map(|entry| entry.interface_name.split(':').next()))
    };
    device(one).iter().any(|name| device(other).contains(name))
}

/// The bridge or bond of which an interface is a port. One whose master is a VRF works by itself.
fn master(name: &str) -> Option<String> {
    let device = std::path::Path::new("/sys/class/net").join(name);
    let master = fs::read_link(device.join("master")).ok()?;
    let is_port = ["brport", "bonding_slave"].iter().any(|sign| device.join(sign).exists());
    Some(master.file_name().filter(|_| is_port)?.to_string_lossy().into_owned())
}
