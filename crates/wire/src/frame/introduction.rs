//! The item by which a newcomer makes itself known to a node that has missed the change.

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
    /// As the team file would spell it.
    pub address: Option<&'a str>,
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
            out.put_sized(address.as_bytes());
        }
    }

    pub(super) fn decode(input: &mut Take<'a>, has_address: bool) -> Option<Self> {
        Some(Self {
            last: take_node(input)?,
            node: take_node(input)?,
            role: Role::from_repr(input.byte()?)?,
            roster_digest: input.u32()?,
            name: input.text()?,
            address: if has_address { Some(input.text()?) } else { None },
        })
    }
}
