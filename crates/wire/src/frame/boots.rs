//! The items by which nodes learn the boots of a stream.

use rille_types::{BootId, NodeId, NodeSet, TypeId};

use super::fields::{MOST_OFFSET, take_offset};
use super::label::{Ancestry, RunName};
use super::nodes::{put_nodes, take_node, take_nodes};
use super::tag::ItemKind;
use crate::codec::{Put, Take};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Boots {
    /// Asks `node` for a [`List`](Self::List) of up to `most` boots.
    Ask { node: NodeId, name: RunName, most: u8 },
    /// What precedes the boot of `name`, what precedes that boot's parent, and so on.
    List { name: RunName, ancestries: Vec<Ancestry> },
    /// The nodes that have said that they do not know a boot, or not up to `seq`.
    Query { name: RunName, seq: u64, asked_in: BootId, signed: NodeSet },
    /// The boot came after all of its stream that have a lower rank. The `asked` are to say that they have heard.
    Rank { name: RunName, rank: u8, asked: NodeSet },
    /// The boot began after `earlier` had ended. It is sent as a rank of 0.
    Succession { name: RunName, earlier: BootId, asked: NodeSet },
}

impl Boots {
    /// The most that a list takes without its rows, and that each row takes.
    pub const LIST_BYTES: usize = 10;
    pub const ROW_BYTES: usize = 13;

    pub fn name(&self) -> RunName {
        let (Self::Ask { name, .. }
        | Self::List { name, .. }
        | Self::Query { name, .. }
        | Self::Rank { name, .. }
        | Self::Succession { name, .. }) = self;
        *name
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let item = match self {
            Self::Ask { .. } => ItemKind::AskBoots,
            Self::List { .. } => ItemKind::Boots,
            Self::Query { .. } => ItemKind::Query,
            Self::Rank { .. } | Self::Succession { .. } => ItemKind::Rank,
        };
        let RunName { kind, origin, boot } = self.name();
        out.extend([item.tag(&[]), kind.0, origin.0]);
        out.extend(boot.0);
        match self {
            Self::Ask { node, most, .. } => out.extend([node.0, *most]),
            Self::Rank { rank, asked, .. } => {
                out.push(*rank);
                put_nodes(out, *asked);
            }
            Self::Succession { earlier, asked, .. } => {
                out.push(0);
                out.extend(earlier.0);
                put_nodes(out, *asked);
            }
            Self::List { ancestries, .. } => {
                out.push(ancestries.len() as u8);
                for ancestry in ancestries {
                    let parent = ancestry.parent();
                    out.put_varint(parent.map_or(0, |(_, len)| len) << 3 | u64::from(ancestry.form()));
                    out.extend(parent.iter().flat_map(|(boot, _)| boot.0));
                }
            }
            Self::Query { seq, asked_in, signed, .. } => {
                out.put_varint(*seq);
                out.extend(asked_in.0);
                put_nodes(out, *signed);
            }
        }
    }

    pub(super) fn decode(input: &mut Take, item: ItemKind) -> Option<Self> {
        let name = RunName { kind: TypeId(input.byte()?), origin: take_node(input)?, boot: input.boot()? };
        Some(if item == ItemKind::AskBoots {
            Self::Ask { name, node: take_node(input)?, most: input.byte()? }
        } else if item == ItemKind::Rank {
            match input.byte()? {
                0 => Self::Succession { name, earlier: input.boot()?, asked: take_nodes(input)? },
                rank => Self::Rank { name, rank, asked: take_nodes(input)? },
            }
        } else if item == ItemKind::Boots {
            let count = input.byte()?;
            let row = |_| {
                let word = input.varint().filter(|word| word >> 3 < MOST_OFFSET)?;
                Ancestry::of_form(word as u8 & 7, || Some((input.boot()?, word >> 3)))
            };
            Self::List { name, ancestries: (0..count).map(row).collect::<Option<_>>()? }
        } else {
            Self::Query {
                name,
                seq: take_offset(input)?,
                asked_in: input.boot()?,
                signed: take_nodes(input)?,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::Item;
    use crate::frame::said::Said;

    #[test]
    fn each_item_is_read_as_it_was_written_and_a_list_keeps_to_its_size() {
        let (boot, len) = (BootId::from_u64(7), (1 << 46) - 1);
        let name = RunName { kind: TypeId(100), origin: NodeId(127), boot };
        let ancestries = [Ancestry::Continues { boot, len }, Ancestry::After { boot, len }];
        let faults = [Ancestry::FirstAfterFault, Ancestry::AfterFault { boot, len }];
        let list = |last| Boots::List { name, ancestries: [&ancestries[..], &[last]].concat() };
        let lists =
            [Ancestry::Unknown, Ancestry::First, Ancestry::Lost, Ancestry::Proxy, ancestries[0]].map(list);
        let ask = Boots::Ask { node: NodeId(3), name, most: 200 };
        let query = Boots::Query { name, seq: len, asked_in: boot, signed: NodeSet::ANYBODY };
        let rank = Boots::Rank { name, rank: 1, asked: NodeSet::ANYBODY };
        let succession = Boots::Succession { name, earlier: boot, asked: NodeSet::ANYBODY };
        for item in
            lists.into_iter().chain(faults.map(list)).chain([ask, query, rank, succession]).map(Item::Boots)
        {
            let mut out = Vec::new();
            item.encode(&mut out, &mut Said::default());
            assert!(out.len() <= Boots::LIST_BYTES + 3 * Boots::ROW_BYTES);
            assert_eq!(Item::decode(&mut Take(&out), &mut Said::default()), Some(Some(item)));
        }
    }
}
