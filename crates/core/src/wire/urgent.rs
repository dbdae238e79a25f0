//! The items that carry time-sensitive records, and bound their age.

use rille_types::{BootId, NodeId, Time, TypeId};

use super::TICK_MICROS;
use super::fields::{tag, tagged, take_node};
use crate::codec::{Put, Take};

/// Returns a node's stamp to it, which proves that the sender is alive and bounds the offset of their clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Echo {
    pub node: NodeId,
    pub boot: BootId,
    pub stamp: Time,
    /// From the arrival of that frame to the stamp of this one, rounded down.
    pub held_micros: u64,
    /// The sender wants an echo in return.
    pub ask: bool,
    /// The sender needs the node's type table.
    pub ask_types: bool,
    pub roster_digest: u32,
    pub types_digest: u32,
    /// The highest version that the sender has seen from other boots of that node.
    pub version: u64,
}

impl Echo {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.extend([tagged(tag::ECHO, &[self.ask, self.ask_types]), self.node.0]);
        out.extend(self.boot.0);
        out.put_varint(self.stamp.0 / TICK_MICROS);
        out.put_varint(self.held_micros / TICK_MICROS);
        out.extend(self.roster_digest.to_le_bytes());
        out.extend(self.types_digest.to_le_bytes());
        out.put_varint(self.version);
    }

    pub(super) fn decode(input: &mut Take, [ask, ask_types, ..]: [bool; 4]) -> Option<Self> {
        let micros = |input: &mut Take| Some(input.varint().filter(|ticks| ticks >> 40 == 0)? * TICK_MICROS);
        Some(Self {
            node: take_node(input)?,
            boot: input.boot()?,
            stamp: Time(micros(input)?),
            held_micros: micros(input)?,
            ask,
            ask_types,
            roster_digest: input.u32()?,
            types_digest: input.u32()?,
            version: input.varint()?,
        })
    }
}

/// A time-sensitive record, or a slice of one that is too large for a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part<'a> {
    /// The origin, if it is not the sender.
    pub relayed: Option<(NodeId, BootId)>,
    pub kind: TypeId,
    /// Counts the parts of all the time-sensitive types of one boot.
    pub seq: u64,
    /// The parts from here up to `seq` have expired or been superseded.
    pub dead_from: u64,
    /// An upper bound on its age at the frame's stamp.
    pub age_millis: u64,
    /// Its place among its record's parts.
    pub index: u64,
    pub count: u64,
    pub superseded: bool,
    pub bytes: &'a [u8],
}

impl<'a> Part<'a> {
    /// The most that a part takes beside its bytes.
    pub const OVERHEAD: usize = 32;

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let (sliced, all_dead) = (self.count > 1, self.dead_from == 0);
        out.extend([
            tagged(tag::PART, &[self.relayed.is_some(), sliced, self.superseded, all_dead]),
            self.kind.0,
        ]);
        if let Some((origin, boot)) = self.relayed {
            out.push(origin.0);
            out.extend(boot.0);
        }
        out.put_varint(self.seq);
        if !all_dead {
            out.put_varint(self.seq - self.dead_from);
        }
        out.put_varint(self.age_millis);
        if sliced {
            out.put_varint(self.index);
            out.put_varint(self.count);
        }
        out.put_sized(self.bytes);
    }

    pub(super) fn decode(
        input: &mut Take<'a>,
        [relayed, sliced, superseded, all_dead]: [bool; 4],
    ) -> Option<Self> {
        let kind = TypeId(input.byte()?);
        let relayed = if relayed { Some((take_node(input)?, input.boot()?)) } else { None };
        let seq = input.varint()?;
        let dead_from = if all_dead { 0 } else { seq.checked_sub(input.varint()?)? };
        let age_millis = input.varint().filter(|millis| millis >> 40 == 0)?;
        let (index, count) = if sliced { (input.varint()?, input.varint()?) } else { (0, 1) };
        let bytes = input.sized()?;
        (index < count && index <= seq).then_some(Self {
            relayed,
            kind,
            seq,
            dead_from,
            age_millis,
            index,
            count,
            superseded,
            bytes,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frontier {
    /// The low 15 bits of a number that is near the newest.
    Near(u16),
    Exact(u64),
}
