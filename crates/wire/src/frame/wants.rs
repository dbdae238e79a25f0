//! The items that spread the nodes' lists of wants.

use rille_types::{NodeId, NodeSet};

use super::fields::take_offset;
use super::nodes::{put_nodes, take_node, take_nodes};
use super::tag::ItemKind;
use crate::codec::{Put, Take};

/// A list is cut into pieces of this size, which fit beside a summary in a frame without bulk.
pub const PIECE_BYTES: usize = 96;
/// A set of pieces has a bit for each, in one varint.
pub const MOST_PIECES: u8 = 56;

/// Orders the lists of one node. Two of its boots may use one number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Edition {
    pub number: u64,
    pub checksum: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WantList<'a> {
    pub asker: NodeId,
    pub edition: Edition,
    /// For how long it counts while no way to its asker is known.
    pub seconds: u64,
    pub part: ListPart<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListPart<'a> {
    /// The sender has the whole list.
    Piece { index: u8, count: u8, bytes: &'a [u8] },
    /// The pieces that the sender lacks. The `asked` nodes are to send those, or else to say which they lack.
    Lacking { pieces: u64, asked: NodeSet },
}

impl<'a> WantList<'a> {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.extend([ItemKind::WantList.tag(&[matches!(self.part, ListPart::Piece { .. })]), self.asker.0]);
        out.put_varint(self.edition.number);
        out.extend(self.edition.checksum.to_le_bytes());
        out.put_varint(self.seconds);
        match self.part {
            ListPart::Piece { index, count, bytes } => {
                out.extend([count, index]);
                out.put_sized(bytes);
            }
            ListPart::Lacking { pieces, asked } => {
                out.put_varint(pieces);
                put_nodes(out, asked);
            }
        }
    }

    pub(super) fn decode(input: &mut Take<'a>, is_piece: bool) -> Option<Self> {
        let asker = take_node(input)?;
        let edition = Edition { number: take_offset(input)?, checksum: input.u32()? };
        let seconds = input.varint()?;
        let part = if is_piece {
            let count = input.byte().filter(|count| *count <= MOST_PIECES)?;
            let index = input.byte().filter(|index| *index < count)?;
            ListPart::Piece { index, count, bytes: input.sized().filter(|bytes| bytes.len() <= PIECE_BYTES)? }
        } else {
            ListPart::Lacking { pieces: input.varint()?, asked: take_nodes(input)? }
        };
        Some(Self { asker, edition, seconds, part })
    }
}
