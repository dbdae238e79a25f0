//! The item in which a robot asks for commands, and their caller releases them.

use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, TypeId};

use super::nodes::{put_nodes, take_node, take_nodes};
use super::tag::{Flags, ItemKind};
use crate::codec::{Put, Take};

/// The commands of one boot of a caller, by their sequence numbers. It is empty if `last` is below `first`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommandRange {
    /// The caller's boot.
    pub boot: BootId,
    /// The first number.
    pub first: u64,
    /// The last.
    pub last: u64,
}

impl CommandRange {
    /// Above every command's number.
    pub const END: u64 = (1 << 56) - 1;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handshake {
    pub kind: TypeId,
    pub caller: NodeId,
    pub robot: NodeId,
    /// The robot's boot that asks, and the number of its question.
    pub asker: BootId,
    pub serial: u64,
    pub range: CommandRange,
    /// What the robot's disk knows. Only a question has it.
    pub past: Option<RobotsPast>,
    /// Only in an answer about the commands of an earlier boot, whose releases the caller's disk may have forgotten: a boot of
    /// the robot that had begun when they were made, or zero.
    pub made_after: Option<BootId>,
    /// Whether distances are not to be trusted with it, since one has lately got no answer.
    pub is_flooded: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RobotsPast {
    /// The last command that an earlier boot may have handed over.
    pub doubted: u64,
    /// Earlier boots that have asked, and have stopped without handing over any of the range.
    pub stopped: Vec<BootId>,
    /// Another boot of the caller, if a command of that has been handed over which seems to be later.
    pub served: Option<BootId>,
}

impl Handshake {
    pub fn addressee(&self) -> NodeId {
        if self.past.is_some() { self.caller } else { self.robot }
    }
}

/// A handshake on one hop.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HandshakeItem {
    pub handshake: Handshake,
    /// For how long it is worth carrying.
    pub life: Duration,
    /// The nodes that are known to have it.
    pub holders: NodeSet,
    /// The listeners that are to take it, and to say so.
    pub takers: NodeSet,
}

impl HandshakeItem {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let Handshake { kind, caller, robot, asker, serial, range, past, made_after, is_flooded } =
            &self.handshake;
        out.extend([ItemKind::Handshake.tag(&[past.is_some(), *is_flooded]), kind.0, caller.0, robot.0]);
        out.extend(asker.0.into_iter().chain(range.boot.0));
        for number in [*serial, range.first, range.last, self.life.as_secs()] {
            out.put_varint(number);
        }
        put_nodes(out, self.holders);
        put_nodes(out, self.takers);
        let boot = past.as_ref().map_or(*made_after, |past| past.served);
        out.push(u8::from(boot.is_some()));
        out.extend(boot.iter().flat_map(|boot| boot.0));
        if let Some(RobotsPast { doubted, stopped, .. }) = past {
            out.put_varint(*doubted);
            out.push(stopped.len() as u8);
            out.extend(stopped.iter().flat_map(|boot| boot.0));
        }
    }

    pub(super) fn decode(input: &mut Take, [is_question, is_flooded, ..]: Flags) -> Option<Self> {
        let (kind, caller, robot) = (TypeId(input.byte()?), take_node(input)?, take_node(input)?);
        let (asker, boot, serial) = (input.boot()?, input.boot()?, input.varint()?);
        let range = CommandRange { boot, first: input.varint()?, last: input.varint()? };
        let life = Duration::from_secs(input.varint_of(35)?);
        let (holders, takers, mut past) = (take_nodes(input)?, take_nodes(input)?, None);
        let mut made_after = if input.byte()? == 0 { None } else { Some(input.boot()?) };
        if is_question {
            let doubted = input.varint()?;
            let stopped = (0..input.byte()?).map(|_| input.boot()).collect::<Option<_>>()?;
            past = Some(RobotsPast { doubted, stopped, served: made_after.take() });
        }
        let handshake = Handshake { kind, caller, robot, asker, serial, range, past, made_after, is_flooded };
        Some(Self { handshake, life, holders, takers })
    }
}
