//! The names of boots' bytes, and the labels that stand for runs in frames.

use rille_types::{BootId, NodeId, TypeId};

use super::fields::{MOST_OFFSET, take_offset};
use super::nodes::take_node;
use super::said::Said;
use crate::RecordId;
use crate::codec::{Put, Take, varint_len};

/// In a spelled label's first byte: its boots are left out, and are those last given for its origin in this frame.
const SAME_BOOTS: u8 = 0x80;
/// That byte has five bits for the origin. This value of them says that it follows in a byte of its own.
const HIGH_ORIGIN: u8 = 31;

/// Names what one boot of one node wrote of one type. A run has the name of its first boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RunName {
    pub kind: TypeId,
    pub origin: NodeId,
    pub boot: BootId,
}

/// What precedes a boot in its stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Ancestry {
    /// The boot is known only by name, because damage has taken the rest.
    Unknown,
    /// Nothing: it is the first on its origin's disk.
    First,
    /// The first `len` bytes of `boot`, which may end inside a record. It starts a run of its own.
    After { boot: BootId, len: u64 },
    /// Nobody knows any more.
    Lost,
    /// Nothing: it was on no disk of its origin. A teammate has written it, to send the origin's values again.
    Proxy,
    /// The first `len` bytes of `boot`, which end with a whole record. It may share that boot's run.
    Continues { boot: BootId, len: u64 },
    /// As `First`, on a disk that knows of a fault. Records of an earlier disk may exist.
    FirstAfterFault,
    /// As `After`, on a disk that has had a fault since. More of `boot`, and later boots, may exist.
    AfterFault { boot: BootId, len: u64 },
}

impl Ancestry {
    /// The boot before, and how many of its bytes precede.
    pub fn parent(self) -> Option<(BootId, u64)> {
        match self {
            Self::After { boot, len } | Self::Continues { boot, len } | Self::AfterFault { boot, len } => {
                Some((boot, len))
            }
            _ => None,
        }
    }

    /// Whether the boot begins a chain.
    pub fn is_first(self) -> bool {
        matches!(self, Self::First | Self::FirstAfterFault)
    }

    pub fn follows_fault(self) -> bool {
        matches!(self, Self::FirstAfterFault | Self::AfterFault { .. })
    }

    /// Whether it says more of a boot than `other`. A restored backup can bring back a link that was lost.
    pub fn is_better_than(self, other: Self) -> bool {
        match other {
            Self::Unknown => self != Self::Unknown,
            Self::Lost => self.parent().is_some(),
            _ => false,
        }
    }

    /// Its number on the wire, which takes three bits.
    pub(super) fn form(self) -> u8 {
        match self {
            Self::Unknown => 0,
            Self::First => 1,
            Self::After { .. } => 2,
            Self::Lost => 3,
            Self::Proxy => 5,
            Self::Continues { .. } => 6,
            Self::FirstAfterFault => 4,
            Self::AfterFault { .. } => 7,
        }
    }

    pub(super) fn of_form(form: u8, parent: impl FnOnce() -> Option<(BootId, u64)>) -> Option<Self> {
        match form {
            0 => Some(Self::Unknown),
            1 => Some(Self::First),
            2 => parent().map(|(boot, len)| Self::After { boot, len }),
            3 => Some(Self::Lost),
            4 => Some(Self::FirstAfterFault),
            5 => Some(Self::Proxy),
            6 => parent().map(|(boot, len)| Self::Continues { boot, len }),
            7 => parent().map(|(boot, len)| Self::AfterFault { boot, len }),
            _ => None,
        }
    }
}

/// Names one of the sender's runs by a number of its choosing, with its meaning until the listeners have been told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub alias: u32,
    pub meaning: Option<Meaning>,
}

/// A run is named by its newest boot. Offsets in items are the sender's positions in that run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Meaning {
    pub name: RunName,
    pub ancestry: Ancestry,
    /// The position of that boot's first byte. Below 0 if the run starts in the middle of the boot.
    pub shift: i64,
}

impl Meaning {
    fn shift_word(&self) -> u64 {
        self.shift.unsigned_abs() << 1 | u64::from(self.shift < 0)
    }
}

impl Label {
    /// The most that it takes.
    pub(super) fn cost(&self) -> usize {
        let spelling = |meaning: Meaning| {
            let parent = meaning.ancestry.parent().map_or(0, |(_, len)| 6 + varint_len(len));
            8 + usize::from(meaning.name.origin.0 >= HIGH_ORIGIN) + parent + varint_len(meaning.shift_word())
        };
        varint_len(u64::from(self.alias) << 1) + self.meaning.map_or(0, spelling)
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>, said: &mut Said) {
        out.put_varint(u64::from(self.alias) << 1 | u64::from(self.meaning.is_some()));
        let Some(meaning @ Meaning { name, ancestry, .. }) = self.meaning else { return };
        let (form, parent) = (ancestry.form(), ancestry.parent().map(|(boot, _)| boot));
        let is_same = said
            .boots(name.origin)
            .is_some_and(|(boot, given)| boot == name.boot && (parent.is_none() || parent == given));
        out.push(if is_same { SAME_BOOTS } else { 0 } | (form & 3) << 5 | name.origin.0.min(HIGH_ORIGIN));
        out.push(form >> 2 << 7 | name.kind.0);
        out.extend((name.origin.0 >= HIGH_ORIGIN).then_some(name.origin.0));
        if !is_same {
            out.extend([name.boot].into_iter().chain(parent).flat_map(|boot| boot.0));
            said.add_boots(name.origin, name.boot, parent);
        }
        if let Some((_, len)) = ancestry.parent() {
            out.put_varint(len);
        }
        out.put_varint(meaning.shift_word());
    }

    pub(super) fn decode(input: &mut Take, said: &mut Said) -> Option<Self> {
        let word = input.varint()?;
        let alias = (word >> 1).try_into().ok()?;
        if word & 1 == 0 {
            return Some(Self { alias, meaning: None });
        }
        let (first, second) = (input.byte()?, input.byte()?);
        let origin = match first & HIGH_ORIGIN {
            HIGH_ORIGIN => take_node(input)?,
            low => NodeId(low),
        };
        let (form, kind) = (first >> 5 & 3 | second >> 7 << 2, TypeId(second & 127));
        if first & SAME_BOOTS == 0 {
            let has_parent = matches!(form, 2 | 6 | 7);
            said.add_boots(origin, input.boot()?, if has_parent { Some(input.boot()?) } else { None });
        }
        let (boot, parent) = said.boots(origin)?;
        let ancestry = Ancestry::of_form(form, || parent.zip(take_offset(input)))?;
        let word = input.varint().filter(|word| word >> 1 < MOST_OFFSET)?;
        let shift = (word >> 1) as i64 * if word & 1 == 1 { -1 } else { 1 };
        Some(Self { alias, meaning: Some(Meaning { name: RunName { kind, origin, boot }, ancestry, shift }) })
    }
}

impl From<RecordId> for RunName {
    fn from(RecordId { kind, origin, boot, .. }: RecordId) -> Self {
        Self { kind, origin, boot }
    }
}
