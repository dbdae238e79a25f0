//! Where each transport listens, and where and in what form it sends a frame.

use std::borrow::Cow;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use rille_core::{FrameBytes, Transmit};
use rille_radio::datagram::{self, Usage};
use rille_types::{MAX_NODES, NodeId, Time, Transport};

/// A peer that has been silent for this long is looked for at its listed address again.
const MOVE_REMEMBERED: Duration = Duration::from_secs(10);

pub struct Route {
    pub transport: Transport,
    pub me: NodeId,
    /// Where and when each peer last spoke. A rover may return with an address that the team file lacks.
    last_heard: [Option<(SocketAddr, Time)>; MAX_NODES],
}

impl Route {
    pub fn new(transport: Transport, me: NodeId) -> Self {
        Self { transport, me, last_heard: [None; MAX_NODES] }
    }

    pub fn interface(&self) -> Option<&str> {
        match &self.transport {
            Transport::Shared { interface, .. } => Some(interface),
            Transport::Unicast { interface, .. } => interface.as_deref(),
            Transport::Emulated { .. } => None,
        }
    }

    /// What to bind. None of these changes when the interface's address does.
    pub fn local_address(&self) -> SocketAddr {
        match &self.transport {
            Transport::Shared { destination, .. } => (*destination).into(),
            Transport::Unicast { addresses, .. } => match addresses[self.me.index()] {
                mine if mine.ip().is_loopback() => mine.into(),
                mine => (Ipv4Addr::UNSPECIFIED, mine.port()).into(),
            },
            Transport::Emulated { shim } => (shim.ip(), 0).into(),
        }
    }

    /// Whether the host hands our own datagrams back. That lets two nodes share a host.
    pub fn echoes(&self) -> bool {
        matches!(self.transport, Transport::Shared { .. })
    }

    pub fn accepts(&self, source: SocketAddr) -> bool {
        !matches!(self.transport, Transport::Emulated { shim } if shim != source)
    }

    /// Notes an authentic, fresh frame.
    pub fn heard(&mut self, now: Time, sender: NodeId, source: SocketAddr) {
        self.last_heard[sender.index()] = Some((source, now));
    }

    pub fn datagram<'a>(&self, transmit: &'a Transmit) -> Cow<'a, [u8]> {
        match self.transport {
            Transport::Emulated { .. } => {
                datagram::encode(self.me, transmit.to, usage(transmit.bytes), &transmit.frame).into()
            }
            _ => transmit.frame.as_slice().into(),
        }
    }

    pub fn for_each_destination(&self, now: Time, to: Option<NodeId>, mut send: impl FnMut(SocketAddr)) {
        match &self.transport {
            Transport::Shared { destination, .. } => send((*destination).into()),
            Transport::Emulated { shim } => send(*shim),
            Transport::Unicast { addresses, .. } => {
                let addressed = |index| to.map_or(index != self.me.index(), |to| index == to.index());
                for (index, listed) in addresses.iter().enumerate().filter(|(index, _)| addressed(*index)) {
                    let lately = self.last_heard[index].filter(|(_, heard)| now - *heard < MOVE_REMEMBERED);
                    send(lately.map_or((*listed).into(), |(source, _)| source));
                }
            }
        }
    }
}

fn usage(FrameBytes { header, control, urgent, bulk }: FrameBytes) -> Usage {
    Usage { header: header as u16, control: control as u16, urgent: urgent as u16, bulk: bulk as u16 }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn destinations(route: &Route, now: Time, to: Option<NodeId>) -> Vec<String> {
        let mut destinations = Vec::new();
        route.for_each_destination(now, to, |address| destinations.push(address.to_string()));
        destinations
    }

    #[test]
    fn unicast_follows_a_peer_that_moved_until_it_falls_silent() {
        let addresses = ["192.0.2.1:1", "192.0.2.2:1", "192.0.2.3:1"].map(|text| text.parse().unwrap());
        let mut route =
            Route::new(Transport::Unicast { interface: None, addresses: addresses.into() }, NodeId(1));
        assert_eq!(destinations(&route, Time::ZERO, None), ["192.0.2.1:1", "192.0.2.3:1"]);

        route.heard(Time::ZERO, NodeId(2), "192.0.2.9:1".parse().unwrap());
        assert_eq!(destinations(&route, Time::ZERO, Some(NodeId(2))), ["192.0.2.9:1"]);
        assert_eq!(destinations(&route, Time::ZERO + MOVE_REMEMBERED, Some(NodeId(2))), ["192.0.2.3:1"]);
    }
}
