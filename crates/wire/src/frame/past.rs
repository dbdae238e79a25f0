//! The items by which neighbours ask each other about boots that have ended, and about the records of demoted nodes.

use rille_types::{BootId, NodeId, NodeSet, TypeId};

use super::fields::{put_range, take_range};
use super::nodes::{put_nodes, take_node, take_nodes};
use super::tag::ItemKind;
use crate::codec::{Put, Take};

/// Answers sort before questions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PastItem {
    /// When a boot's stamps read `its_millis`, the sender's read `own_millis` at least. Either may be before its start.
    /// Their clocks had had so many `suspends` by then.
    Date {
        boot: BootId,
        its_millis: i64,
        own_millis: i64,
        is_tight: bool,
        suspends: [u32; 2],
    },
    /// `node` has all that the sender can give of that feed's stream, and the sender all that the other `nodes` could.
    Drained {
        feed: FeedName,
        node: NodeId,
        nodes: NodeSet,
    },
    /// The sender has parts of a feed behind a hole that nobody fills, or waits for a boot's undated records. With the number of
    /// times that it may yet be passed on.
    Hole(FeedName, u8),
    /// With the number of times that it may yet be passed on.
    AskDate(BootId, u8),
    Handover(HandoverState),
    Clock(ClockState),
    /// These parts of values have been called dead. The sender holds them and no successor, or else has never had them.
    Fate {
        feed: FeedName,
        start: u64,
        end: u64,
        is_alive: bool,
    },
}

/// How far the lasting records have spread that a demoted `node` had under a roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HandoverState {
    pub roster: u32,
    pub node: NodeId,
    /// The sender's neighbours that have them all, and the voters and members that have logged them.
    pub reached: NodeSet,
    pub logged: NodeSet,
}

/// What the stamp of this frame is worth after its boot's end. A frame without one means the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClockState {
    /// Whether the sender's boot has yet to reach its disk.
    pub is_unsaved: bool,
    /// How often its clock has been suspended.
    pub suspends: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FeedName {
    pub kind: TypeId,
    pub origin: NodeId,
    pub boot: BootId,
}

impl FeedName {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend([self.kind.0, self.origin.0]);
        out.extend(self.boot.0);
    }

    fn decode(input: &mut Take) -> Option<Self> {
        Some(Self { kind: TypeId(input.byte()?), origin: take_node(input)?, boot: input.boot()? })
    }
}

impl PastItem {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Date { boot, its_millis, own_millis, is_tight, suspends } => {
                out.push(ItemKind::Date.tag(&[is_tight]));
                out.extend(boot.0);
                for millis in [its_millis, own_millis] {
                    out.put_varint(millis.unsigned_abs() * 2 + u64::from(millis < 0));
                }
                suspends.into_iter().for_each(|count| out.put_varint(count.into()));
            }
            Self::Clock(ClockState { is_unsaved, suspends }) => {
                out.push(ItemKind::ClockState.tag(&[]));
                out.put_varint(u64::from(suspends) * 2 + u64::from(is_unsaved));
            }
            Self::Drained { feed, node, nodes } => {
                out.extend([ItemKind::Hole.tag(&[true]), node.0]);
                feed.encode(out);
                put_nodes(out, nodes);
            }
            Self::Handover(HandoverState { roster, node, reached, logged }) => {
                out.extend([ItemKind::Handover.tag(&[]), node.0]);
                out.put_varint(roster.into());
                [reached, logged].into_iter().for_each(|nodes| put_nodes(out, nodes));
            }
            Self::Hole(feed, hops) => {
                out.push(ItemKind::Hole.tag(&[false]));
                feed.encode(out);
                out.push(hops);
            }
            Self::Fate { feed, start, end, is_alive } => {
                out.push(ItemKind::Fate.tag(&[is_alive]));
                feed.encode(out);
                put_range(out, 0, &(start..end));
            }
            Self::AskDate(boot, hops) => {
                out.push(ItemKind::AskDate.tag(&[]));
                out.extend(boot.0);
                out.push(hops);
            }
        }
    }

    pub(super) fn decode(input: &mut Take, kind: ItemKind, flag: bool) -> Option<Self> {
        Some(match kind {
            ItemKind::Date => Self::Date {
                boot: input.boot()?,
                its_millis: take_signed_millis(input)?,
                own_millis: take_signed_millis(input)?,
                is_tight: flag,
                suspends: [input.varint()?.try_into().ok()?, input.varint()?.try_into().ok()?],
            },
            ItemKind::ClockState => {
                let word = input.varint()?;
                Self::Clock(ClockState { is_unsaved: word % 2 == 1, suspends: (word / 2).try_into().ok()? })
            }
            ItemKind::Handover => Self::Handover(HandoverState {
                node: take_node(input)?,
                roster: input.varint()?.try_into().ok()?,
                reached: take_nodes(input)?,
                logged: take_nodes(input)?,
            }),
            ItemKind::Hole if flag => Self::Drained {
                node: take_node(input)?,
                feed: FeedName::decode(input)?,
                nodes: take_nodes(input)?,
            },
            ItemKind::Hole => Self::Hole(FeedName::decode(input)?, input.byte()?),
            ItemKind::Fate => {
                let (feed, parts) = (FeedName::decode(input)?, take_range(input, 0)?);
                Self::Fate { feed, start: parts.start, end: parts.end, is_alive: flag }
            }
            _ => Self::AskDate(input.boot()?, input.byte()?),
        })
    }
}

fn take_signed_millis(input: &mut Take) -> Option<i64> {
    let word = input.varint().filter(|word| word >> 41 == 0)? as i64;
    Some(if word % 2 == 1 { -(word / 2) } else { word / 2 })
}
