//! An origin's question whether teammates hold one of its records, and their answers.

use std::ops::Range;

use rille_types::{BootId, NodeId, NodeSet, TypeId, Version};
use serde::{Deserialize, Serialize};

use super::fields::{put_range, take_offset, take_range};
use super::nodes::{put_nodes, take_node, take_nodes};
use super::tag::ItemKind;
use crate::codec::{Put, Take};
use crate::key::key_hash;

/// A longer key is named by its hash, so that a probe fits in any frame.
const KEY_BYTES: usize = 64;

const ANSWERED: u8 = 1;
const HOLDS: u8 = 2;
const VALUE: u8 = 4;
const TOMBSTONE: u8 = 8;
/// Only about an `all` record.
const NEVER_HAD: u8 = TOMBSTONE;
const HASHED: u8 = 16;
const FOLLOWING: u8 = 32;
const LIVING: u8 = 64;
const TO_GUEST: u8 = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    pub origin: NodeId,
    /// The nodes that are asked, or the one that answers.
    pub nodes: NodeSet,
    pub kind: TypeId,
    pub subject: Subject,
    pub answer: Option<bool>,
    /// The origin knows that it asks an observer. A guest answers no other question, lest it pass for a second disk.
    /// It is saved apart, since format 4 did not have it.
    #[serde(skip)]
    pub is_to_guest: bool,
    /// With a yes about a value: the records after it that the node holds too, by their boot and offsets. This spares
    /// their waits a question each, so it need not be saved.
    #[serde(skip)]
    pub following: Option<(BootId, Range<u64>)>,
    /// With a no about an `all` record: the node has had no disk fault, so it has never had the record. A carrier that restarts
    /// forgets this, which only leaves the origin in doubt.
    #[serde(skip)]
    pub never_had: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// An `all` record, by its identity.
    Record { boot: BootId, seq: u64 },
    /// A version of the origin's value of a key or of anybody's tombstone, or whatever supersedes that.
    Value { key: ShortKey, is_tombstone: bool, version: Version },
    /// A time-sensitive record in the feed of a boot, which the node is to fsync. `number` is its first part, or for a
    /// `latest` type the least version of the key.
    Living { boot: BootId, key: ShortKey, number: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShortKey {
    Whole(String),
    Hash(u64),
}

impl ShortKey {
    pub fn of(key: &str) -> Self {
        Self::hash_of(key).map_or_else(|| Self::Whole(key.into()), Self::Hash)
    }

    /// The hash by which a key is named, if it is too long.
    pub fn hash_of(key: &str) -> Option<u64> {
        (key.len() > KEY_BYTES).then(|| key_hash(key))
    }

    fn flags(&self) -> u8 {
        HASHED * u8::from(matches!(self, Self::Hash(_)))
    }

    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Whole(key) => out.put_sized(key.as_bytes()),
            Self::Hash(hash) => out.extend(hash.to_le_bytes()),
        }
    }

    fn decode(input: &mut Take, is_hashed: bool) -> Option<Self> {
        Some(match is_hashed {
            true => Self::Hash(u64::from_le_bytes(input.array()?)),
            false => Self::Whole(input.text().filter(|key| key.len() <= KEY_BYTES)?.into()),
        })
    }
}

impl Probe {
    pub fn is_living(&self) -> bool {
        matches!(self.subject, Subject::Living { .. })
    }

    /// The nodes that it is for.
    pub fn targets(&self) -> NodeSet {
        if self.answer.is_some() { NodeSet::of(self.origin) } else { self.nodes }
    }

    /// Whether the two are about the same record and nodes.
    pub fn is_like(&self, other: &Self) -> bool {
        (self.origin, self.nodes, self.kind, &self.subject)
            == (other.origin, other.nodes, other.kind, &other.subject)
    }

    pub(super) fn encode(&self, life_ticks: u64, out: &mut Vec<u8>) {
        let answer = self.answer.map_or(0, |holds| ANSWERED + HOLDS * u8::from(holds));
        let subject = match &self.subject {
            Subject::Record { .. } => NEVER_HAD * u8::from(self.never_had),
            Subject::Value { key, is_tombstone, .. } => {
                VALUE + TOMBSTONE * u8::from(*is_tombstone) + key.flags()
            }
            Subject::Living { key, .. } => LIVING + key.flags(),
        };
        let flags = answer
            + subject
            + FOLLOWING * u8::from(self.following.is_some())
            + TO_GUEST * u8::from(self.is_to_guest);
        out.extend([ItemKind::Probe.tag(&[]), flags, self.origin.0, self.kind.0]);
        put_nodes(out, self.nodes);
        out.put_varint(life_ticks);
        match &self.subject {
            Subject::Record { boot, seq } => {
                out.extend(boot.0);
                out.put_varint(*seq);
            }
            Subject::Value { key, version, .. } => {
                key.encode(out);
                out.put_varint(version.number());
            }
            Subject::Living { boot, key, number } => {
                out.extend(boot.0);
                key.encode(out);
                out.put_varint(*number);
            }
        }
        if let Some((boot, bytes)) = &self.following {
            out.extend(boot.0);
            put_range(out, 0, bytes);
        }
    }

    pub(super) fn decode(input: &mut Take) -> Option<(Self, u64)> {
        let (flags, origin, kind) = (input.byte()?, take_node(input)?, TypeId(input.byte()?));
        let (has, nodes, life_ticks) = (|flag: u8| flags & flag != 0, take_nodes(input)?, input.varint()?);
        let subject = match has(VALUE) {
            false if has(LIVING) => Subject::Living {
                boot: input.boot()?,
                key: ShortKey::decode(input, has(HASHED))?,
                number: input.wide_varint()?,
            },
            false => Subject::Record { boot: input.boot()?, seq: take_offset(input).filter(|seq| *seq > 0)? },
            true => Subject::Value {
                key: ShortKey::decode(input, has(HASHED))?,
                is_tombstone: has(TOMBSTONE),
                version: input.wide_varint()?.into(),
            },
        };
        let following = if has(FOLLOWING) { Some((input.boot()?, take_range(input, 0)?)) } else { None };
        Some((
            Self {
                origin,
                nodes,
                kind,
                never_had: has(NEVER_HAD) && matches!(subject, Subject::Record { .. }),
                subject,
                answer: has(ANSWERED).then_some(has(HOLDS)),
                is_to_guest: has(TO_GUEST),
                following,
            },
            life_ticks,
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_is_read_as_it_was_written_and_never_from_less() {
        let value = |key: &str, is_tombstone| Subject::Value {
            key: ShortKey::of(key),
            is_tombstone,
            version: (1 << 62).into(),
        };
        let record = Subject::Record { boot: BootId::from_u64(7), seq: 300 };
        let living =
            Subject::Living { boot: BootId::from_u64(7), key: ShortKey::of("pose"), number: 1 << 62 };
        let subjects = [record, value("tile", true), value(&"€".repeat(85), false), living];
        for (subject, answer) in subjects.into_iter().zip([Some(false), None, Some(true), None]) {
            let probe = Probe {
                origin: NodeId(127),
                nodes: NodeSet::from_bits(5),
                kind: TypeId(99),
                subject,
                answer,
                is_to_guest: answer.is_none(),
                following: (answer == Some(true)).then_some((BootId::from_u64(9), 300..900)),
                never_had: answer == Some(false),
            };
            let mut out = Vec::new();
            probe.encode(600, &mut out);
            assert!((1..out.len()).all(|len| Probe::decode(&mut Take(&out[1..len])).is_none()));
            assert_eq!(Probe::decode(&mut Take(&out[1..])), Some((probe, 600)));
        }
    }
}
