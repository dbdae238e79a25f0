//! The items by which nodes agree on `latest` values.

use rille_types::{BootId, NodeId, NodeSet, TypeId};
use serde::{Deserialize, Serialize};

use super::nodes::{put_nodes, take_node, take_nodes};
use super::tag::{Flags, ItemKind};
use crate::codec::{Put, Take};

/// The children of a bucket of key hashes.
pub const FAN_OUT: usize = 8;
/// The most keys in a list. It then fits beside the other items in the least room that a frame has for them.
pub const LIST_KEYS: usize = 6;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ValueItem {
    /// `asks`: the listeners are to tell theirs.
    Standing { standing: Standing, asks: bool },
    /// The sender is in a hold, and asks about this boot of its own.
    Question(Option<BootId>),
    /// Follows the sender's standing in its frame.
    Answer { node: NodeId, answer: Answer },
    /// The digest of a stream's values. The `asked` have all of the stream that the sender has, and are to compare it.
    /// `insists`: they are to search whatever is still on its way.
    Digest { kind: TypeId, origin: NodeId, digest: u32, asked: NodeSet, insists: bool },
    /// One step of the search for the keys that differ, after a `digest` that did.
    Bucket { node: NodeId, kind: TypeId, origin: NodeId, digest: u32, bucket: u64, contents: Contents },
    /// Asks `node` what it has in a bucket of all a type's values.
    AskBucket { node: NodeId, kind: TypeId, bucket: u64 },
    /// The answer to that.
    Listing { node: NodeId, kind: TypeId, bucket: u64, contents: Contents },
    /// The sender has long lacked a version that `node` has listed.
    AskCopy { node: NodeId, kind: TypeId, hash: u64, version: u64 },
}

/// What a node knows of the team's past. Neighbours tell each other, and each keeps the most of both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub epoch: u64,
    /// The nodes that have been answered by a teammate, and so may have sent values.
    pub met: NodeSet,
}

/// What a neighbour says to a node in a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The highest version that it has heard from the asker.
    pub top: u64,
    /// Above the versions that its clients can have seen of time-sensitive types.
    pub clock: u64,
    /// Whether it has values of the hold's first boot, or of one that follows that.
    pub knows_boot: bool,
    /// Whether it is in a hold itself, as a node that is behind or a newcomer, or knows that it is retired.
    pub is_behind: bool,
}

/// What a node has in a bucket of key hashes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Contents {
    /// The digest of each child.
    Sums([u32; FAN_OUT]),
    /// Each key's hash and version. `is_last`: it answers a list, and needs no answer.
    List { keys: Vec<(u64, u64)>, is_last: bool },
}

impl ValueItem {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Standing { standing, asks } => {
                out.push(ItemKind::Standing.tag(&[*asks]));
                out.put_varint(standing.epoch);
                put_nodes(out, standing.met);
            }
            Self::Question(boot) => {
                out.push(ItemKind::HoldQuestion.tag(&[boot.is_some()]));
                out.extend(boot.iter().flat_map(|boot| boot.0));
            }
            Self::Answer { node, answer: Answer { top, clock, knows_boot, is_behind } } => {
                out.extend([ItemKind::HoldAnswer.tag(&[*knows_boot, *is_behind]), node.0]);
                out.put_varint(*top);
                out.put_varint(*clock);
            }
            Self::Digest { kind, origin, digest, asked, insists } => {
                out.extend([ItemKind::Digest.tag(&[]), kind.0, origin.0]);
                out.extend(digest.to_le_bytes());
                put_nodes(out, *asked);
                out.push(u8::from(*insists));
            }
            Self::Bucket { node, kind, origin, digest, bucket, contents } => {
                out.extend([ItemKind::Bucket.tag(&contents.flags()), node.0, kind.0, origin.0]);
                out.extend(digest.to_le_bytes());
                out.put_varint(*bucket);
                contents.encode(out);
            }
            Self::AskBucket { node, kind, bucket } => {
                out.extend([ItemKind::AskBucket.tag(&[]), node.0, kind.0]);
                out.put_varint(*bucket);
            }
            Self::Listing { node, kind, bucket, contents } => {
                out.extend([ItemKind::Listing.tag(&contents.flags()), node.0, kind.0]);
                out.put_varint(*bucket);
                contents.encode(out);
            }
            Self::AskCopy { node, kind, hash, version } => {
                out.extend([ItemKind::AskCopy.tag(&[]), node.0, kind.0]);
                out.extend(hash.to_le_bytes());
                out.put_varint(*version);
            }
        }
    }

    pub(super) fn decode(input: &mut Take, item: ItemKind, flags: Flags) -> Option<Self> {
        Some(match item {
            ItemKind::Standing => Self::Standing {
                standing: Standing { epoch: input.varint()?, met: take_nodes(input)? },
                asks: flags[0],
            },
            ItemKind::HoldQuestion => Self::Question(if flags[0] { Some(input.boot()?) } else { None }),
            ItemKind::HoldAnswer => Self::Answer {
                node: take_node(input)?,
                answer: Answer {
                    top: input.varint()?,
                    clock: input.varint()?,
                    knows_boot: flags[0],
                    is_behind: flags[1],
                },
            },
            ItemKind::Digest => Self::Digest {
                kind: TypeId(input.byte()?),
                origin: take_node(input)?,
                digest: input.u32()?,
                asked: take_nodes(input)?,
                insists: input.byte()? != 0,
            },
            ItemKind::Bucket => Self::Bucket {
                node: take_node(input)?,
                kind: TypeId(input.byte()?),
                origin: take_node(input)?,
                digest: input.u32()?,
                bucket: input.varint().filter(|bucket| *bucket > 0)?,
                contents: Contents::decode(input, flags)?,
            },
            ItemKind::AskCopy => Self::AskCopy {
                node: take_node(input)?,
                kind: TypeId(input.byte()?),
                hash: u64::from_le_bytes(input.array()?),
                version: input.varint()?,
            },
            ItemKind::AskBucket => Self::AskBucket {
                node: take_node(input)?,
                kind: TypeId(input.byte()?),
                bucket: input.varint().filter(|bucket| *bucket > 0)?,
            },
            ItemKind::Listing => Self::Listing {
                node: take_node(input)?,
                kind: TypeId(input.byte()?),
                bucket: input.varint().filter(|bucket| *bucket > 0)?,
                contents: Contents::decode(input, flags)?,
            },
            _ => return None,
        })
    }
}

impl Contents {
    /// Whether it is a list, and whether it is the last.
    fn flags(&self) -> [bool; 2] {
        [matches!(self, Self::List { .. }), matches!(self, Self::List { is_last: true, .. })]
    }

    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Sums(sums) => out.extend(sums.iter().flat_map(|sum| sum.to_le_bytes())),
            Self::List { keys, .. } => {
                out.push(keys.len() as u8);
                for (hash, version) in keys {
                    out.extend(hash.to_le_bytes());
                    out.put_varint(*version);
                }
            }
        }
    }

    fn decode(input: &mut Take, [is_list, is_last, ..]: Flags) -> Option<Self> {
        if !is_list {
            let sums: Option<Vec<_>> = (0..FAN_OUT).map(|_| input.u32()).collect();
            return Some(Self::Sums(sums?.try_into().ok()?));
        }
        let keys = (0..input.byte()?).map(|_| Some((u64::from_le_bytes(input.array()?), input.varint()?)));
        Some(Self::List { keys: keys.collect::<Option<_>>()?, is_last })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::tag::flags;

    #[test]
    fn each_item_is_read_as_it_was_written_and_never_from_less() {
        let (node, kind, origin, digest) = (NodeId(127), TypeId(99), NodeId(2), 0xdead_beef);
        let standing = Standing { epoch: 4095, met: NodeSet::ANYBODY };
        let bucket = |contents| ValueItem::Bucket { node, kind, origin, digest, bucket: 0o1234, contents };
        let mut items = vec![
            ValueItem::Question(None),
            ValueItem::Question(Some(BootId::from_u64(77))),
            bucket(Contents::Sums([1, 2, 3, 4, 5, 6, 7, u32::MAX])),
            ValueItem::AskBucket { node, kind, bucket: 1 },
            ValueItem::Listing { node, kind, bucket: 8, contents: Contents::Sums([9; FAN_OUT]) },
            ValueItem::Listing {
                node,
                kind,
                bucket: 8,
                contents: Contents::List { keys: vec![(1, 2)], is_last: false },
            },
            ValueItem::AskCopy { node, kind, hash: u64::MAX, version: 1 << 55 },
        ];
        for flag in [false, true] {
            let answer = Answer { top: 1 << 55, clock: 1 << 52, knows_boot: flag, is_behind: !flag };
            let keys = vec![(u64::MAX, 1 << 55); LIST_KEYS * usize::from(flag)];
            items.push(ValueItem::Standing { standing, asks: flag });
            items.push(ValueItem::Digest {
                kind,
                origin,
                digest,
                asked: NodeSet::from_bits(5),
                insists: flag,
            });
            items.push(ValueItem::Answer { node, answer });
            items.push(bucket(Contents::List { keys, is_last: flag }));
        }
        for item in items {
            let mut out = Vec::new();
            item.encode(&mut out);
            let (kind, number) = ItemKind::of(out[0]).unwrap();
            let decode = |len: usize| ValueItem::decode(&mut Take(&out[1..len]), kind, flags(number));
            assert!((1..out.len()).all(|len| decode(len).is_none()), "{item:?}");
            assert_eq!(decode(out.len()), Some(item));
        }
    }
}
