//! The item by which a newcomer makes itself known to a node that has missed the change.

use std::net::SocketAddrV4;

use rille_types::{NodeId, Role};

use super::nodes::take_node;
use super::tag::ItemKind;
use crate::codec::{Put, Take};

/// One line of the sender's list of newcomers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Introduction<'a> {
    /// Of the founders, as in an echo.
    pub roster_digest: u32,
    /// The last place in the list.
    pub last: NodeId,
    pub node: NodeId,
    pub role: Role,
    pub name: &'a str,
    pub address: Option<SocketAddrV4>,
}

impl<'a> Introduction<'a> {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.extend([
            ItemKind::Introduction.tag(&[self.address.is_some()]),
            self.last.0,
            self.node.0,
            self.role as u8,
        ]);
        out.extend(self.roster_digest.to_le_bytes());
        out.put_sized(self.name.as_bytes());
        if let Some(address) = self.address {
            out.extend(address.ip().octets());
            out.extend(address.port().to_le_bytes());
        }
    }

    pub(super) fn decode(input: &mut Take<'a>, has_address: bool) -> Option<Self> {
        Some(Self {
            last: take_node(input)?,
            node: take_node(input)?,
            role: Role::from_repr(input.byte()?)?,
            roster_digest: input.u32()?,
            name: input.text()?,
            address: match has_address {
                true => {
                    Some(SocketAddrV4::new(input.array::<4>()?.into(), u16::from_le_bytes(input.array()?)))
                }
                false => None,
            },
        })
    }
}
