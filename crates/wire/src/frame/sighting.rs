//! The item by which a node says where it hears a teammate.

use std::net::{IpAddr, SocketAddr};

use rille_types::NodeId;

use super::nodes::take_node;
use super::tag::ItemKind;
use crate::codec::Take;

/// The address from which a node's last fresh frame reached the sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting {
    pub node: NodeId,
    pub address: SocketAddr,
}

impl Sighting {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.extend([ItemKind::Sighting.tag(&[self.address.is_ipv6()]), self.node.0]);
        match self.address.ip() {
            IpAddr::V4(ip) => out.extend(ip.octets()),
            IpAddr::V6(ip) => out.extend(ip.octets()),
        }
        out.extend(self.address.port().to_le_bytes());
    }

    pub(super) fn decode(input: &mut Take, is_ipv6: bool) -> Option<Self> {
        let node = take_node(input)?;
        let ip: IpAddr = if is_ipv6 { input.array::<16>()?.into() } else { input.array::<4>()?.into() };
        Some(Self { node, address: (ip, u16::from_le_bytes(input.array()?)).into() })
    }
}
