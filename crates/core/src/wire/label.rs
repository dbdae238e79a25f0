//! The names of runs, and the labels that stand for them in frames.

use rille_types::{BootId, NodeId, TypeId};

use super::fields::take_offset;
use super::said::Said;
use crate::codec::{Put, Take, varint_len};

/// In a spelled label's first byte: its boots are left out, and are those last given for its origin in this frame.
const SAME_BOOTS: u8 = 0x80;
/// In its second byte, beside the type: the first run of a chain is an [`Ancestry::Proxy`].
const PROXY: u8 = 0x80;

/// A run is what one boot of one node wrote of one type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RunName {
    pub kind: TypeId,
    pub origin: NodeId,
    pub boot: BootId,
}

/// What precedes a run in its stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Ancestry {
    /// The run is known only by name.
    Unknown,
    /// Nothing: it is the first on its origin's disk.
    First,
    /// The first `len` bytes of the run of `boot`.
    After { boot: BootId, len: u64 },
    /// Nobody knows any more, so it may follow any other run of its stream.
    Lost,
    /// Nothing: it was on no disk of its origin. A teammate has written it, to send a retired node's values again.
    Proxy,
}

impl Ancestry {
    /// Whether it says more of a run than `other`. A restored backup can bring back a link that was lost.
    pub fn is_better_than(self, other: Self) -> bool {
        match other {
            Self::Unknown => self != Self::Unknown,
            Self::Lost => matches!(self, Self::After { .. }),
            _ => false,
        }
    }
}

/// Names a run by a number of the sender's choosing, with its meaning until the listeners have been told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub alias: u32,
    pub meaning: Option<(RunName, Ancestry)>,
    /// With [`Ancestry::After`]: how many runs precede it.
    pub depth: u32,
    /// With [`Ancestry::After`]: some node has known this link as lost.
    pub was_lost: bool,
}

impl Label {
    /// The most that it takes.
    pub(super) fn cost(&self) -> usize {
        varint_len(u64::from(self.alias) << 1)
            + match self.meaning {
                None => 0,
                Some((_, Ancestry::After { len, .. })) => {
                    14 + varint_len(len) + varint_len(u64::from(self.depth) << 1)
                }
                Some(_) => 8,
            }
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>, said: &mut Said) {
        out.put_varint(u64::from(self.alias) << 1 | u64::from(self.meaning.is_some()));
        let Some((name, ancestry)) = self.meaning else { return };
        let (form, parent) = match ancestry {
            Ancestry::Unknown => (0, None),
            Ancestry::First | Ancestry::Proxy => (1, None),
            Ancestry::After { boot, .. } => (2, Some(boot)),
            Ancestry::Lost => (3, None),
        };
        let is_same = said
            .boots(name.origin)
            .is_some_and(|(boot, given)| boot == name.boot && (parent.is_none() || parent == given));
        out.push(if is_same { SAME_BOOTS } else { 0 } | form << 5 | name.origin.0);
        out.push(if ancestry == Ancestry::Proxy { PROXY } else { 0 } | name.kind.0);
        if !is_same {
            out.extend([name.boot].into_iter().chain(parent).flat_map(|boot| boot.0));
            said.add_boots(name.origin, name.boot, parent);
        }
        if let Ancestry::After { len, .. } = ancestry {
            out.put_varint(len);
            out.put_varint(u64::from(self.depth) << 1 | u64::from(self.was_lost));
        }
    }

    pub(super) fn decode(input: &mut Take, said: &mut Said) -> Option<Self> {
        let word = input.varint()?;
        let alias = (word >> 1).try_into().ok()?;
        if word & 1 == 0 {
            return Some(Self { alias, meaning: None, depth: 0, was_lost: false });
        }
        let (first, second) = (input.byte()?, input.byte()?);
        let (origin, form, kind) = (NodeId(first & 31), first >> 5 & 3, TypeId(second & !PROXY));
        if first & SAME_BOOTS == 0 {
            said.add_boots(origin, input.boot()?, if form == 2 { Some(input.boot()?) } else { None });
        }
        let (boot, parent) = said.boots(origin)?;
        let ancestry = match form {
            0 => Ancestry::Unknown,
            1 if second & PROXY != 0 => Ancestry::Proxy,
            1 => Ancestry::First,
            2 => Ancestry::After { boot: parent?, len: take_offset(input)? },
            _ => Ancestry::Lost,
        };
        let word = if form == 2 { input.varint()? } else { 0 };
        let (depth, was_lost) = ((word >> 1).try_into().ok()?, word & 1 == 1);
        Some(Self { alias, meaning: Some((RunName { kind, origin, boot }, ancestry)), depth, was_lost })
    }
}
