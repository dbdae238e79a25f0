//! A node's question to its team about bytes that its neighbours have pruned.

use std::ops::Range;

use rille_types::{BootId, NodeId, NodeSet};

use super::fields::{put_range, take_offset, take_range};
use super::label::Label;
use super::nodes::{put_nodes, take_node, take_nodes};
use super::said::Said;
use super::tag::ItemKind;
use crate::codec::{Put, Take};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecallItem {
    pub asker: NodeId,
    /// Counts the asker's questions about this stream. The boot tells those of two disks apart.
    pub round: (u64, BootId),
    pub run: Label,
    pub range: Range<u64>,
    /// The nodes that hold none of it, and those that have been seen to hold its start.
    pub signed: NodeSet,
    pub holders: NodeSet,
}

impl RecallItem {
    pub(super) fn encode(&self, out: &mut Vec<u8>, said: &mut Said) {
        out.extend([ItemKind::Recall.tag(&[]), self.asker.0]);
        out.put_varint(self.round.0);
        out.extend(self.round.1.0);
        self.run.encode(out, said);
        put_range(out, 0, &self.range);
        put_nodes(out, self.signed);
        put_nodes(out, self.holders);
    }

    pub(super) fn decode(input: &mut Take, said: &mut Said) -> Option<Self> {
        Some(Self {
            asker: take_node(input)?,
            round: (take_offset(input)?, input.boot()?),
            run: Label::decode(input, said)?,
            range: take_range(input, 0)?,
            signed: take_nodes(input)?,
            holders: take_nodes(input)?,
        })
    }
}
