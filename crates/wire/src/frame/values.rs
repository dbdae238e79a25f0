//! The items by which nodes agree on `latest` values.

use std::num::NonZeroU64;

use rille_types::{BootId, NodeId, NodeSet, TypeId, VERSIONS_PER_EPOCH, Version};
use serde::{Deserialize, Serialize};

use super::nodes::{put_nodes, take_node, take_nodes};
use super::tag::{Flags, ItemKind, flags};
use crate::MAX_VERSION;
use crate::codec::{Put, Take};
use crate::key::MAX_PREFIX_BYTES;

/// The children of a bucket of key hashes.
pub const FAN_OUT: usize = 8;
/// The most entries in a list. It then fits beside the other items in the least room that a frame has for them.
pub const LIST_ENTRIES: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ValueItem {
    /// `digest`: that of all the ended holds that the sender knows, of which some follow. `asks`: the listeners are to tell theirs.
    Standing { standing: Standing, digest: u32, ended: Vec<EndedHold>, asks: bool },
    /// The sender has time-sensitive values of earlier boots in a hold, and asks whether the one of this name has ended since.
    AskEnded(u32),
    /// The sender is in a hold, and asks about this boot of its own.
    Question(Option<BootId>),
    /// Follows the sender's standing in its frame.
    Answer { node: NodeId, answer: Answer },
    /// The digest of a type's values. `asks`: the listeners are to tell theirs. `has_backlog`: much of the type is on its way
    /// to the sender. `early`: a 31-bit sum over the values that it shows ahead of their turn, which no table has.
    Digest { kind: TypeId, digest: TypeDigest, early: u32, asks: bool, has_backlog: bool },
    /// Asks `node` what it has in a bucket of a type's values. `prefixes`: as in the sender's [`TypeDigest`].
    AskBucket { node: NodeId, kind: TypeId, scope: Scope, bucket: TreeBucket, prefixes: u32 },
    /// The answer to that.
    Listing {
        node: NodeId,
        kind: TypeId,
        scope: Scope,
        bucket: TreeBucket,
        contents: Contents,
        prefixes: u32,
    },
    /// The sender lacks a version that `node` has listed. It would decline a record of more than `most_bytes`.
    AskCopy { node: NodeId, kind: TypeId, id: u64, version: Version, most_bytes: Option<NonZeroU64> },
    /// Answers that for a tombstone. A `node` that has no room for records makes the copy itself.
    Deleted { node: NodeId, kind: TypeId, id: u64, version: Version },
    /// The same for the deletion of a prefix, which no entry of `node` would tell it.
    PrefixDeleted { node: NodeId, kind: TypeId, origin: NodeId, prefix: String, version: Version },
    /// The answer of a node that has deleted prefixes, and no longer has the entry.
    Gone { node: NodeId, kind: TypeId, id: u64 },
}

/// What a node knows of the team's past. Neighbours tell each other, and each keeps the most of both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub epoch: u64,
    /// The nodes that have been answered by a teammate, and so may have sent values.
    pub met: NodeSet,
}

/// A hold of time-sensitive values that followed a lost past, and whose node has sent values since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EndedHold {
    pub node: NodeId,
    pub name: u32,
}

pub const LAST_EPOCH: u64 = MAX_VERSION / VERSIONS_PER_EPOCH - 1;

impl Standing {
    pub fn join(self, other: Self) -> Self {
        Self { epoch: self.epoch.max(other.epoch).min(LAST_EPOCH), met: self.met | other.met }
    }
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

/// Which of a type's entries are compared. Tombstones have a tree of their own, so that writes cannot hide a deletion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    All,
    Tombstones,
    /// Those of prefixes. They go first, since a key's hash does not show what covers it.
    Prefixes,
}

impl Scope {
    pub const EACH: [Self; 3] = [Self::All, Self::Tombstones, Self::Prefixes];
}

/// The sums of a type's trees. All are zero for an empty table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TypeDigest {
    pub all: u32,
    pub tombstones: u32,
    pub prefixes: u32,
}

/// The entries whose keys' hashes begin alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TreeBucket {
    /// Those bits, behind a leading one.
    pub number: u64,
    /// Zero, or the first id that is meant, if a list has had no room for them all.
    pub from: u64,
}

/// What a node has in a bucket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Contents {
    /// The sum of each child.
    Sums([u32; FAN_OUT]),
    /// The first entries, in the order of their ids.
    List { entries: Vec<Listed>, has_more: bool },
}

/// One origin's value of a key, or a tombstone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed {
    pub id: u64,
    pub version: Version,
    /// Of its payload.
    pub checksum: [u8; 2],
    /// Whether the asker has said that it needs no more of its bytes.
    pub is_passed: bool,
}

impl ValueItem {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let (prefixes, is_of_prefixes) = match *self {
            Self::Digest { digest, .. } => (digest.prefixes, false),
            Self::AskBucket { prefixes, scope, .. } | Self::Listing { prefixes, scope, .. } => {
                (prefixes, scope == Scope::Prefixes)
            }
            _ => (0, false),
        };
        if prefixes != 0 || is_of_prefixes {
            out.push(ItemKind::Prefixed.tag(&[is_of_prefixes]));
            out.extend(prefixes.to_le_bytes());
        }
        match self {
            Self::Standing { standing, digest, ended, asks } => {
                out.push(ItemKind::Standing.tag(&[*asks]));
                out.put_varint(standing.epoch * 2 + u64::from(*digest != 0));
                put_nodes(out, standing.met);
                if *digest != 0 {
                    out.extend(digest.to_le_bytes());
                    out.push(ended.len() as u8);
                    for hold in ended {
                        out.push(hold.node.0);
                        out.put_varint(hold.name.into());
                    }
                }
            }
            Self::AskEnded(name) => {
                out.push(ItemKind::AskEnded.tag(&[]));
                out.put_varint((*name).into());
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
            Self::Digest { kind, digest, early, asks, has_backlog } => {
                out.extend([ItemKind::Digest.tag(&[*asks, *has_backlog]), kind.0]);
                out.extend(digest.all.to_le_bytes());
                out.put_varint(u64::from(*early) << u32::BITS | u64::from(digest.tombstones));
            }
            Self::AskBucket { node, kind, scope, bucket, .. } => {
                out.extend([ItemKind::AskBucket.tag(&[*scope == Scope::Tombstones]), node.0, kind.0]);
                bucket.encode(out);
            }
            Self::Listing { node, kind, scope, bucket, contents, .. } => {
                let [is_list, has_more] = contents.flags();
                out.extend([
                    ItemKind::Listing.tag(&[*scope == Scope::Tombstones, is_list, has_more]),
                    node.0,
                    kind.0,
                ]);
                bucket.encode(out);
                contents.encode(out);
            }
            Self::AskCopy { node, kind, id, version, most_bytes } => {
                out.extend([ItemKind::AskCopy.tag(&[]), node.0, kind.0]);
                out.extend(id.to_le_bytes());
                out.put_varint(version.number());
                out.put_varint(most_bytes.map_or(0, NonZeroU64::get));
            }
            Self::Deleted { node, kind, id, version } => {
                out.extend([ItemKind::Deleted.tag(&[]), node.0, kind.0]);
                out.extend(id.to_le_bytes());
                out.put_varint(version.number());
            }
            Self::Gone { node, kind, id } => {
                out.extend([ItemKind::Gone.tag(&[]), node.0, kind.0]);
                out.extend(id.to_le_bytes());
            }
            Self::PrefixDeleted { node, kind, origin, prefix, version } => {
                out.extend([ItemKind::PrefixDeleted.tag(&[]), node.0, kind.0, origin.0]);
                out.put_sized(prefix.as_bytes());
                out.put_varint(version.number());
            }
        }
    }

    /// Reads the sum of a type's deleted prefixes, and the item that it belongs to.
    fn decode_prefixed(input: &mut Take, is_of_prefixes: bool) -> Option<Self> {
        let (sum, (kind, number)) = (input.u32()?, ItemKind::of(input.byte()?)?);
        let mut item = (kind != ItemKind::Prefixed).then(|| Self::decode(input, kind, flags(number)))??;
        match &mut item {
            Self::Digest { digest, .. } => digest.prefixes = sum,
            Self::AskBucket { prefixes, scope, .. } | Self::Listing { prefixes, scope, .. } => {
                (*prefixes, *scope) = (sum, if is_of_prefixes { Scope::Prefixes } else { *scope })
            }
            _ => return None,
        }
        Some(item)
    }

    pub(super) fn decode(input: &mut Take, item: ItemKind, flags: Flags) -> Option<Self> {
        Some(match item {
            ItemKind::Prefixed => Self::decode_prefixed(input, flags[0])?,
            ItemKind::Gone => Self::Gone {
                node: take_node(input)?,
                kind: TypeId(input.byte()?),
                id: u64::from_le_bytes(input.array()?),
            },
            ItemKind::PrefixDeleted => Self::PrefixDeleted {
                node: take_node(input)?,
                kind: TypeId(input.byte()?),
                origin: take_node(input)?,
                prefix: input.text().filter(|it| it.len() <= MAX_PREFIX_BYTES && !it.contains('\0'))?.into(),
                version: input.wide_varint()?.into(),
            },
            ItemKind::Standing => {
                let word = input.varint()?;
                let standing = Standing { epoch: word / 2, met: take_nodes(input)? };
                let (digest, count) = if word % 2 == 1 {
                    (input.u32().filter(|digest| *digest != 0)?, input.byte()?)
                } else {
                    (0, 0)
                };
                let hold =
                    |_| Some(EndedHold { node: take_node(input)?, name: input.varint()?.try_into().ok()? });
                let ended = (0..count).map(hold).collect::<Option<_>>()?;
                Self::Standing { standing, digest, ended, asks: flags[0] }
            }
            ItemKind::AskEnded => Self::AskEnded(input.varint()?.try_into().ok()?),
            ItemKind::HoldQuestion => Self::Question(if flags[0] { Some(input.boot()?) } else { None }),
            ItemKind::HoldAnswer => Self::Answer {
                node: take_node(input)?,
                answer: Answer {
                    top: input.wide_varint()?,
                    clock: input.wide_varint()?,
                    knows_boot: flags[0],
                    is_behind: flags[1],
                },
            },
            ItemKind::Digest => {
                let (kind, all, rare) = (TypeId(input.byte()?), input.u32()?, input.wide_varint()?);
                let (digest, early) =
                    (TypeDigest { all, tombstones: rare as u32, prefixes: 0 }, (rare >> u32::BITS) as u32);
                Self::Digest { kind, digest, early, asks: flags[0], has_backlog: flags[1] }
            }
            ItemKind::AskCopy => Self::AskCopy {
                node: take_node(input)?,
                kind: TypeId(input.byte()?),
                id: u64::from_le_bytes(input.array()?),
                version: input.wide_varint()?.into(),
                most_bytes: NonZeroU64::new(input.varint()?),
            },
            ItemKind::Deleted => Self::Deleted {
                node: take_node(input)?,
                kind: TypeId(input.byte()?),
                id: u64::from_le_bytes(input.array()?),
                version: input.wide_varint()?.into(),
            },
            ItemKind::AskBucket => Self::AskBucket {
                node: take_node(input)?,
                kind: TypeId(input.byte()?),
                scope: Scope::EACH[usize::from(flags[0])],
                bucket: TreeBucket::decode(input)?,
                prefixes: 0,
            },
            ItemKind::Listing => Self::Listing {
                node: take_node(input)?,
                kind: TypeId(input.byte()?),
                scope: Scope::EACH[usize::from(flags[0])],
                bucket: TreeBucket::decode(input)?,
                contents: Contents::decode(input, flags)?,
                prefixes: 0,
            },
            _ => return None,
        })
    }
}

impl TreeBucket {
    /// The bucket of all entries.
    pub const ROOT: Self = Self { number: 1, from: 0 };

    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.number << 1 | u64::from(self.from > 0));
        if self.from > 0 {
            out.extend(self.from.to_le_bytes());
        }
    }

    fn decode(input: &mut Take) -> Option<Self> {
        let word = input.varint().filter(|word| *word > 1)?;
        Some(Self {
            number: word >> 1,
            from: if word & 1 == 1 { u64::from_le_bytes(input.array()?) } else { 0 },
        })
    }
}

impl Contents {
    pub fn entries(&self) -> &[Listed] {
        match self {
            Self::Sums(_) => &[],
            Self::List { entries, .. } => entries,
        }
    }

    /// Whether it is a list, and whether that has more.
    fn flags(&self) -> [bool; 2] {
        [matches!(self, Self::List { .. }), matches!(self, Self::List { has_more: true, .. })]
    }

    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Sums(sums) => out.extend(sums.iter().flat_map(|sum| sum.to_le_bytes())),
            Self::List { entries, .. } => {
                // A bit for each entry, behind a leading one that so gives their number.
                out.push(entries.iter().rfold(1, |bits, entry| bits << 1 | u8::from(entry.is_passed)));
                for Listed { id, version, checksum, .. } in entries {
                    out.extend(id.to_le_bytes());
                    out.extend(checksum);
                    out.put_varint(version.number());
                }
            }
        }
    }

    fn decode(input: &mut Take, [_, is_list, has_more, _]: Flags) -> Option<Self> {
        if !is_list {
            let sums: Option<Vec<_>> = (0..FAN_OUT).map(|_| input.u32()).collect();
            return Some(Self::Sums(sums?.try_into().ok()?));
        }
        let passed = input.byte()?;
        let entry = |index: u32| {
            Some(Listed {
                id: u64::from_le_bytes(input.array()?),
                checksum: input.array()?,
                version: input.wide_varint()?.into(),
                is_passed: passed >> index & 1 == 1,
            })
        };
        Some(Self::List {
            entries: (0..passed.checked_ilog2()?).map(entry).collect::<Option<_>>()?,
            has_more,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_item_is_read_as_it_was_written_and_never_from_less() {
        let (node, kind, scope) = (NodeId(127), TypeId(99), Scope::Tombstones);
        let standing = Standing { epoch: 4095, met: NodeSet::ANYBODY };
        let mut items = vec![
            ValueItem::AskEnded(1 << 20),
            ValueItem::Question(None),
            ValueItem::Gone { node, kind, id: u64::MAX },
            ValueItem::Question(Some(BootId::from_u64(77))),
            ValueItem::AskBucket { node, kind, scope, bucket: TreeBucket::ROOT, prefixes: 0 },
            ValueItem::AskBucket {
                node,
                kind,
                scope: Scope::Prefixes,
                bucket: TreeBucket::ROOT,
                prefixes: 0,
            },
            ValueItem::PrefixDeleted {
                node,
                kind,
                origin: NodeId(3),
                prefix: "é/".into(),
                version: (1 << 62).into(),
            },
            ValueItem::Listing {
                node,
                kind,
                scope: Scope::All,
                bucket: TreeBucket::ROOT,
                contents: Contents::Sums([9; FAN_OUT]),
                prefixes: 0,
            },
            ValueItem::AskCopy {
                node,
                kind,
                id: u64::MAX,
                version: (1 << 62).into(),
                most_bytes: NonZeroU64::new(999),
            },
            ValueItem::Deleted { node, kind, id: u64::MAX, version: (1 << 62).into() },
        ];
        for flag in [false, true] {
            let answer = Answer { top: 1 << 62, clock: 1 << 52, knows_boot: flag, is_behind: !flag };
            let entry =
                |id| Listed { id, version: (1 << 62).into(), checksum: [3, 4], is_passed: id % 3 == 0 };
            let entries = (0..LIST_ENTRIES as u64 * u64::from(flag)).map(entry).collect();
            let (bucket, contents) =
                (TreeBucket { number: 0o1234, from: 77 }, Contents::List { entries, has_more: flag });
            let prefixes = 7 * u32::from(flag);
            let digest = TypeDigest { all: 0xdead_beef, tombstones: u32::MAX * u32::from(flag), prefixes };
            let ended = vec![EndedHold { node: NodeId(31), name: 1 << 20 }; 2 * usize::from(flag)];
            items.push(ValueItem::Standing { standing, digest: digest.tombstones, ended, asks: flag });
            items.push(ValueItem::Digest {
                kind,
                digest,
                early: u32::MAX >> 1,
                asks: flag,
                has_backlog: !flag,
            });
            items.push(ValueItem::Answer { node, answer });
            items.push(ValueItem::Listing { node, kind, scope, bucket, contents, prefixes });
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
