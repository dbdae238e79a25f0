//! The item in which a node tells the team's operators how it fares.

use std::time::Duration;

use rille_types::NodeId;

use super::nodes::take_node;
use super::tag::ItemKind;
use crate::codec::{Put, Take};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BulletinItem<'a> {
    pub node: NodeId,
    /// For how many more seconds somebody asks for bulletins.
    pub asked_for: u8,
    /// An upper bound at the frame's stamp.
    pub age: Duration,
    /// A [`Bulletin`](crate::Bulletin) in postcard. Relays pass on what a later release adds to its end.
    pub body: &'a [u8],
}

impl<'a> BulletinItem<'a> {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.extend([ItemKind::Bulletin.tag(&[]), self.node.0, self.asked_for]);
        out.put_varint(self.age.as_micros().div_ceil(1000) as u64);
        out.put_sized(self.body);
    }

    pub(super) fn decode(input: &mut Take<'a>) -> Option<Self> {
        Some(Self {
            node: take_node(input)?,
            asked_for: input.byte()?,
            age: Duration::from_millis(input.varint_of(42)?),
            body: input.sized()?,
        })
    }
}
