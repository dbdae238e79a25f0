//! Where each UDP transport listens, and where and in what form it sends a frame.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use rille_core::{FrameBytes, Sender, Transmit};
use rille_radio::datagram::{self, Usage};
use rille_types::{Address, Host, NodeId, NodeSet, Time, Transport};

use super::names::HostName;
use super::peers::Peer;
use super::socket::has_route;

/// Nodes that are in range have met by then. Frames from a second source could mislead them before.
const MEETING: Duration = Duration::from_secs(3);

/// An address, and which of the node's interfaces leads to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Path {
    pub interface: usize,
    pub address: SocketAddr,
    /// The node's own address on it, unless any will do.
    pub source: Option<IpAddr>,
}

impl Path {
    pub fn on_each(interfaces: usize, address: SocketAddr) -> Vec<Self> {
        (0..interfaces).map(|interface| Self { interface, address, source: None }).collect()
    }

    /// Whether the two differ in their source at most.
    pub fn leads_like(self, other: Self) -> bool {
        (self.interface, self.address) == (other.interface, other.address)
    }
}

pub struct Route {
    pub transport: Transport,
    pub me: NodeId,
    /// The radio's place among the team's.
    pub radio: usize,
    /// Whether the node broadcasts on it, so that a frame for one node is meant to go faster than the group's do.
    has_direct: bool,
    /// The teammates that are listed, or have been heard or sighted.
    peers: BTreeMap<NodeId, Peer>,
    linked: NodeSet,
    /// When the first frame left after that last changed.
    relinked_at: Option<Time>,
}

impl Route {
    pub fn new(transport: Transport, me: NodeId, radio: usize, has_direct: bool) -> Self {
        let peers = match &transport {
            Transport::Unicast { addresses, .. } => {
                let others = addresses.iter().filter(|(node, _)| **node != me);
                others.map(|(&node, listed)| (node, Peer::new(listed))).collect()
            }
            _ => BTreeMap::new(),
        };
        Self { transport, me, radio, has_direct, peers, linked: NodeSet::EMPTY, relinked_at: None }
    }

    /// The name of each interface. If the transport names none, there is one without a name.
    pub fn interfaces(&self) -> Vec<Option<String>> {
        match self.named_interfaces() {
            [] => vec![None],
            names => names.iter().cloned().map(Some).collect(),
        }
    }

    pub fn named_interfaces(&self) -> &[String] {
        match &self.transport {
            Transport::Shared { interfaces, .. } | Transport::Unicast { interfaces, .. } => interfaces,
            Transport::Emulated { .. } | Transport::Serial { .. } => &[],
        }
    }

    /// What to bind. None of these changes when the interface's address does.
    pub fn local_address(&self) -> SocketAddr {
        let any: IpAddr = if self.transport.may_use_ipv6() {
            Ipv6Addr::UNSPECIFIED.into()
        } else {
            Ipv4Addr::UNSPECIFIED.into()
        };
        match &self.transport {
            Transport::Shared { destination, .. } => (any, destination.port()).into(),
            Transport::Unicast { addresses, port, .. } => {
                let mine = addresses.get(&self.me).and_then(Address::literal);
                mine.filter(|mine| mine.ip().is_loopback()).unwrap_or((any, *port).into())
            }
            Transport::Emulated { shim } => (shim.ip(), 0).into(),
            Transport::Serial { .. } => unreachable!("a serial line has no route"),
        }
    }

    /// Whether frames can leave an interface from `address`.
    pub fn can_send_from(&self, address: IpAddr) -> bool {
        match &self.transport {
            Transport::Shared { destination, .. } => destination.is_ipv6() == address.is_ipv6(),
            transport => address.is_ipv4() || transport.may_use_ipv6(),
        }
    }

    /// Keeps up with what the peers' names stand for. Returns whether their problems have changed.
    pub fn follow_names(&mut self, now: Time) -> bool {
        self.peers.values_mut().fold(false, |any, peer| peer.follow_name(now) | any)
    }

    /// Stops looking up the names of the `retired`. Returns whether there were any.
    pub fn forget_names(&mut self, retired: NodeSet) -> bool {
        retired.iter().filter_map(|node| self.peers.get_mut(&node)?.name.take()).count() > 0
    }

    pub fn names(&self) -> impl Iterator<Item = &HostName> {
        self.peers.values().filter_map(|peer| peer.name.as_ref())
    }

    /// Whether the team file gives this node an address or a name.
    pub fn is_listed(&self) -> bool {
        matches!(&self.transport, Transport::Unicast { addresses, .. } if addresses.contains_key(&self.me))
    }

    /// Whether `node` has no link, although the host's choice of a source has had its time.
    pub fn is_unanswered(&mut self, now: Time, node: Option<NodeId>) -> bool {
        now >= *self.relinked_at.get_or_insert(now) + MEETING
            && node.is_none_or(|node| !self.linked.contains(node))
    }

    /// The IPv4 address that the team file gives this node.
    pub fn listed_address(&self) -> Option<Ipv4Addr> {
        let Transport::Unicast { addresses, .. } = &self.transport else { return None };
        let Host::Ip(IpAddr::V4(mine)) = addresses.get(&self.me)?.host else { return None };
        Some(mine)
    }

    /// The multicast group that each interface joins, if the transport has one.
    pub fn group(&self) -> Option<IpAddr> {
        let Transport::Shared { destination, .. } = &self.transport else { return None };
        Some(destination.ip()).filter(IpAddr::is_multicast)
    }

    /// Whether the host hands our own datagrams for `to` back. That lets two nodes share a host.
    pub fn echoes(&self, to: SocketAddr) -> bool {
        matches!(self.transport, Transport::Shared { destination, .. } if to == destination)
    }

    pub fn accepts(&self, source: SocketAddr) -> bool {
        !matches!(self.transport, Transport::Emulated { shim } if shim != source)
    }

    /// Notes where an authentic frame came from.
    pub fn heard(&mut self, now: Time, sender: Sender, source: Path) {
        let (Sender::Fresh(node) | Sender::Unproved(node)) = sender;
        if let Transport::Shared { destination, .. } = self.transport
            && self.has_direct
        {
            self.peers.entry(node).or_insert_with(|| Peer::new(&destination.into()));
        }
        if self.is_unicast() {
            self.peers.entry(node).or_default();
        }
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.heard(now, sender, source);
            peer.is_linked = self.linked.contains(node);
        }
    }

    /// Takes the teammates that are heard, and say that they hear this node.
    pub fn set_linked(&mut self, linked: NodeSet) {
        if std::mem::replace(&mut self.linked, linked) != linked {
            self.relinked_at = None;
            self.peers.iter_mut().for_each(|(node, peer)| peer.is_linked = linked.contains(*node));
        }
    }

    pub fn is_unicast(&self) -> bool {
        matches!(self.transport, Transport::Unicast { .. })
    }

    /// Notes that the teammate at `teller` hears `node` at `address`, unless that means nothing on this host.
    pub fn sighted(&mut self, node: NodeId, address: SocketAddr, teller: SocketAddr) {
        let is_reachable = match address.ip() {
            ip if ip.is_loopback() => teller.ip().is_loopback(),
            ip => self.can_send_from(ip) && (!self.named_interfaces().is_empty() || has_route(address)),
        };
        if is_reachable && node != self.me {
            self.peers.entry(node).or_default().sighted = Some(address);
        }
    }

    /// Notes where the last boot has heard `node`.
    pub fn remember(&mut self, node: NodeId, address: SocketAddr) {
        self.peers.entry(node).or_default().sighted = Some(address);
    }

    pub fn datagram<'a>(&self, transmit: &'a Transmit) -> Cow<'a, [u8]> {
        match self.transport {
            Transport::Emulated { .. } => {
                datagram::encode(self.radio, self.me, transmit.to, usage(transmit.bytes), &transmit.frame)
                    .into()
            }
            _ => transmit.frame.as_slice().into(),
        }
    }

    /// Where the next frame goes, which is for one node or for all. A socket [`is_crowded`](Peer::may_be_sent_to) by waiting frames.
    pub fn paths(
        &mut self,
        now: Time,
        to: Option<NodeId>,
        has_bulk: bool,
        is_crowded: impl Fn() -> bool,
    ) -> Vec<Path> {
        let interfaces = self.named_interfaces().len().max(1);
        match &self.transport {
            Transport::Shared { destination, .. } => match to.and_then(|to| self.peers.get_mut(&to)) {
                Some(peer) => peer.paths(now, interfaces),
                None => Path::on_each(interfaces, *destination),
            },
            Transport::Emulated { shim } => Path::on_each(interfaces, *shim),
            Transport::Serial { .. } => unreachable!("a serial line has no route"),
            Transport::Unicast { .. } => {
                let nodes = to.map_or_else(|| self.peers.keys().copied().collect(), NodeSet::of);
                let of_peer = |node| self.paths_to(now, node, interfaces, has_bulk, &is_crowded);
                nodes.iter().filter_map(of_peer).flatten().collect()
            }
        }
    }

    /// A unicast peer's, without those that lead to another teammate by now.
    fn paths_to(
        &mut self,
        now: Time,
        node: NodeId,
        interfaces: usize,
        has_bulk: bool,
        is_crowded: impl Fn() -> bool,
    ) -> Option<Vec<Path>> {
        self.peers.get_mut(&node)?.may_be_sent_to(now, is_crowded).then_some(())?;
        let others = self.peers.iter().filter(|(other, _)| **other != node);
        let held = others.filter_map(|(_, other)| other.held_path());
        let lost = Vec::from_iter(held.filter(|(path, at)| self.peers[&node].has_lost(*path, *at)));
        let mut paths = self.peers.get_mut(&node)?.paths_with_spares(now, interfaces, has_bulk);
        paths.retain(|path| !lost.iter().any(|(other, _)| other.leads_like(*path)));
        Some(paths)
    }

    /// Whether an address is only where some teammate has once been heard, and so may be on a network that this host has left.
    pub fn is_only_sighted(&self, address: SocketAddr) -> bool {
        self.peers.values().any(|peer| peer.is_only_sighted_at(address))
    }
}

fn usage(FrameBytes { header, control, urgent, bulk }: FrameBytes) -> Usage {
    Usage { header: header as u16, control: control as u16, urgent: urgent as u16, bulk: bulk as u16 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_absent_peer_is_not_sought_at_an_address_while_another_has_that() {
        let path = |host: u8| Path { interface: 0, address: ([192, 0, 2, host], 1).into(), source: None };
        let addresses = (0..3).map(|node| (NodeId(node), path(node).address.into())).collect();
        let unicast = Transport::Unicast { interfaces: Vec::new(), addresses, port: 1 };
        let (mut route, rover, absent) = (Route::new(unicast, NodeId(0), 0, false), NodeId(1), NodeId(2));
        let sought = |route: &mut Route| route.paths(Time(9), Some(absent), false, || false);
        route.heard(Time(1), Sender::Fresh(absent), path(2));
        route.heard(Time(2), Sender::Fresh(rover), path(2));
        route.set_linked(NodeSet::of(rover));
        assert_eq!(sought(&mut route), []);
        assert_eq!(route.paths(Time(9), None, false, || false), [path(2)]);

        route.set_linked(NodeSet::EMPTY);
        assert_eq!(sought(&mut route), [path(2)]);
        route.set_linked(NodeSet::of(rover));
        route.heard(Time(3), Sender::Unproved(absent), path(2));
        assert_eq!(sought(&mut route), [path(2)]);
    }

    #[test]
    fn unicast_looks_for_a_peer_on_every_interface_unless_it_has_just_been_heard_on_one() {
        let addresses: [SocketAddr; 3] =
            ["192.0.2.1:1", "192.0.2.2:1", "192.0.2.3:1"].map(|text| text.parse().unwrap());
        let interfaces = vec!["radio0".into(), "cable0".into()];
        let mut route = Route::new(
            Transport::Unicast {
                interfaces,
                addresses: (0..).map(NodeId).zip(addresses.map(Into::into)).collect(),
                port: 1,
            },
            NodeId(1),
            0,
            false,
        );
        let path = |interface, node: usize| Path { interface, address: addresses[node], source: None };
        assert_eq!(
            route.paths(Time::ZERO, None, false, || false),
            [path(0, 0), path(1, 0), path(0, 2), path(1, 2)]
        );

        route.heard(Time::ZERO, Sender::Fresh(NodeId(2)), path(1, 2));
        route.set_linked(NodeSet::of(NodeId(2)));
        assert_eq!(route.paths(Time::ZERO, Some(NodeId(2)), false, || false), [path(1, 2)]);
        assert_eq!(route.paths(Time(100_000), Some(NodeId(2)), false, || false), [path(1, 2), path(0, 2)]);
    }
}
