//! How a node's frames travel, and the checks of the team file's `[transport]` table.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use crate::{
    Address, DEFAULT_GROUP, DEFAULT_PORT, Host, Interfaces, Mistake, NodeId, NodeSet, NodeTable,
    TransportKind, TransportTable,
};

/// The longest name that Linux gives a network interface.
const MAX_INTERFACE_BYTES: usize = 15;
/// More than a robot has. Each takes a socket and a copy of every frame.
const MAX_INTERFACES: usize = 8;

/// By how much the header of IPv6 is longer than that of IPv4.
pub const IPV6_EXTRA_BYTES: usize = 20;

/// How one node's frames travel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Transport {
    /// One datagram reaches every neighbour on an interface.
    Shared {
        /// The network interfaces. There is at least one.
        interfaces: Vec<String>,
        /// A multicast group, or the broadcast address.
        destination: SocketAddr,
    },
    /// One datagram for each peer.
    Unicast {
        /// The only interfaces to use, if any are named.
        interfaces: Vec<String>,
        /// The listed addresses of the nodes that have the radio, this one's too. There is at least one.
        addresses: BTreeMap<NodeId, Address>,
        /// Where this node listens.
        port: u16,
    },
    /// Frames go down a serial line, and reach every neighbour.
    Serial {
        /// The path of the device.
        device: PathBuf,
        /// The line's speed.
        baud: u32,
    },
    /// Datagrams go to the emulated radio, which passes them on.
    Emulated {
        /// Where it listens.
        shim: SocketAddr,
    },
}

impl Transport {
    /// Whether frames may travel by IPv6. A host name may come to stand for such an address at any time.
    pub fn may_use_ipv6(&self) -> bool {
        match self {
            Self::Shared { destination, .. } => destination.is_ipv6(),
            Self::Unicast { addresses, .. } => {
                addresses.values().any(|address| address.literal().is_none_or(|it| it.is_ipv6()))
            }
            Self::Serial { .. } | Self::Emulated { .. } => false,
        }
    }

    /// Whether both listen at one port, and may do so on one interface, or at one device.
    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        if let (Self::Serial { device: ours, .. }, Self::Serial { device: theirs, .. }) = (self, other) {
            return ours == theirs;
        }
        let (Some((ours, our_ports)), Some((theirs, their_ports))) = (self.sockets(), other.sockets()) else {
            return false;
        };
        our_ports.iter().any(|port| their_ports.contains(port))
            && (ours.is_empty() || theirs.is_empty() || ours.iter().any(|name| theirs.contains(name)))
    }

    /// The interfaces and the ports of a transport that listens at fixed ones.
    fn sockets(&self) -> Option<(&[String], Vec<u16>)> {
        match self {
            Self::Shared { interfaces, destination } => Some((interfaces, vec![destination.port()])),
            Self::Unicast { interfaces, addresses, port } => {
                Some((interfaces, addresses.values().map(|it| it.port).chain([*port]).collect()))
            }
            Self::Serial { .. } | Self::Emulated { .. } => None,
        }
    }
}

impl TransportTable {
    /// Each node's transport, if it is one of the radio's `members`.
    pub(crate) fn check(
        &self,
        nodes: &[NodeTable],
        members: NodeSet,
    ) -> Result<Vec<Option<Transport>>, Mistake> {
        self.refuse_unused_keys()?;
        let port = self.port.map_or(DEFAULT_PORT, Into::into);
        let shared = |index, address| {
            let interfaces = self.interfaces_of(index, &nodes[index])?;
            if interfaces.is_empty() {
                let fix = "add the radio's network interface, such as interface = \"wlan0\"";
                return Err(Mistake::new("transport.kind", "this transport needs an `interface`", fix));
            }
            Ok(Transport::Shared { interfaces, destination: SocketAddr::new(address, port) })
        };
        let transport_of = |index| match self.kind {
            TransportKind::Multicast => shared(index, self.group()?),
            TransportKind::Broadcast => shared(index, Ipv4Addr::BROADCAST.into()),
            TransportKind::Unicast => {
                let addresses = addresses(nodes, members, port)?;
                let port = addresses.get(&NodeId(index as u8)).map_or(port, |own| own.port);
                unicast(self.interfaces_of(index, &nodes[index])?, addresses, port)
            }
            TransportKind::Serial => self.serial(index, &nodes[index]),
            TransportKind::Emulated => Ok(Transport::Emulated { shim: self.shim()? }),
        };
        let team = NodeSet::all(nodes.len()).iter();
        team.map(|node| members.contains(node).then(|| transport_of(node.index())).transpose()).collect()
    }

    fn refuse_unused_keys(&self) -> Result<(), Mistake> {
        let emulated = self.kind == TransportKind::Emulated;
        let serial = self.kind == TransportKind::Serial;
        let keys = [
            ("group", self.group.is_some() && self.kind != TransportKind::Multicast),
            ("shim", self.shim.is_some() && !emulated),
            ("port", self.port.is_some() && (emulated || serial)),
            ("interface", self.interface.is_some() && (emulated || serial)),
            ("device", self.device.is_some() && !serial),
            ("baud", self.baud.is_some() && !serial),
        ];
        keys.into_iter().find(|(_, unused)| *unused).map_or(Ok(()), |(key, _)| {
            let cause = format!("this kind of transport has no `{key}`");
            Err(Mistake::new(format!("transport.{key}"), cause, "remove the line, or change `kind`"))
        })
    }

    fn group(&self) -> Result<IpAddr, Mistake> {
        Some(self.group.unwrap_or(DEFAULT_GROUP.into())).filter(IpAddr::is_multicast).ok_or_else(|| {
            let fix = format!("give one such as \"{DEFAULT_GROUP}\", or remove the line");
            Mistake::new("transport.group", "`group` is not a multicast address", fix)
        })
    }

    fn shim(&self) -> Result<SocketAddr, Mistake> {
        self.shim.filter(|shim| shim.ip().is_loopback()).ok_or_else(|| {
            let fix = "set `shim` to where `rille radio` listens, such as \"127.0.0.1:7455\"";
            Mistake::new("transport.shim", "the emulated transport needs a `shim` on loopback", fix)
        })
    }

    fn interfaces_of(&self, index: usize, node: &NodeTable) -> Result<Vec<String>, Mistake> {
        match (&node.interface, &self.interface) {
            (Some(names), _) => names.check().map_err(|mistake| mistake.within(format_args!("node.{index}"))),
            (None, Some(names)) => names.check().map_err(|mistake| mistake.within("transport")),
            (None, None) => Ok(Vec::new()),
        }
    }
}

impl Interfaces {
    fn check(&self) -> Result<Vec<String>, Mistake> {
        let names = match self {
            Self::One(name) => vec![name.clone()],
            Self::Several(names) => names.clone(),
        };
        let refuse = |cause, fix| Err(Mistake::new("interface", cause, fix));
        if names.is_empty() || names.len() > MAX_INTERFACES {
            let cause =
                format!("the list has {} interfaces, and may have 1 to {MAX_INTERFACES}", names.len());
            return refuse(cause, "list those that lead to teammates");
        }
        let forbidden = |c: char| c.is_whitespace() || c.is_control() || c == '/';
        for (place, name) in names.iter().enumerate() {
            let is_address = name.parse::<IpAddr>().is_ok();
            if name.is_empty() || name.len() > MAX_INTERFACE_BYTES || name.contains(forbidden) || is_address {
                let cause = format!("{name:?} cannot be the name of a network interface");
                return refuse(cause, "give a name that `ip link` lists");
            } else if names[..place].contains(name) {
                return refuse(format!("{name:?} is listed twice"), "remove one of them");
            }
        }
        Ok(names)
    }
}

fn unicast(
    interfaces: Vec<String>,
    addresses: BTreeMap<NodeId, Address>,
    port: u16,
) -> Result<Transport, Mistake> {
    let is_link_local = |host: &Host| matches!(host, Host::Ip(IpAddr::V6(ip)) if ip.is_unicast_link_local());
    match addresses.iter().find(|(_, address)| interfaces.is_empty() && is_link_local(&address.host)) {
        Some((node, Address { host, .. })) => Err(Mistake::new(
            format!("node.{}.address", node.index()),
            format!("{host} is link-local, so it could be on any interface"),
            "give the transport an `interface`, such as interface = \"wlan0\"",
        )),
        None => Ok(Transport::Unicast { interfaces, addresses, port }),
    }
}

fn addresses(nodes: &[NodeTable], members: NodeSet, port: u16) -> Result<BTreeMap<NodeId, Address>, Mistake> {
    let mut addresses = BTreeMap::new();
    for node in members.iter() {
        let (index, NodeTable { name, address, .. }) = (node.index(), &nodes[node.index()]);
        let cause = match address.as_deref().map(|text| Address::parse(text.trim(), port)) {
            None if members.iter().any(|other| nodes[other.index()].address.is_some()) => continue,
            None => {
                format!("unicast needs an `address` for {name:?}, or for another node that all can reach")
            }
            Some(Err(fault)) => format!("the address of {name:?} {fault}"),
            Some(Ok(address)) if addresses.values().any(|other| *other == address) => {
                format!("two nodes are at {address}")
            }
            Some(Ok(address)) => {
                addresses.insert(node, address);
                continue;
            }
        };
        let fix = "give each node its own, such as \"10.0.0.2\", \"[fd00::2]:7456\" or \"rover.local\"";
        return Err(Mistake::new(format!("node.{index}.address"), cause, fix));
    }
    Ok(addresses)
}
