//! What the node tells the scheduler, and what it is told.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::rate::Rate;
use rille_wire::{Bid, Item, Preamble};

use super::unicast::Awaited;

/// From when each kind of content wants a frame for one outlet.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// Time-sensitive parts that did not fit the last frame.
    pub overflow: Time,
    /// A new time-sensitive record that no later one stands in for.
    pub record: Time,
    /// A retransmission that must arrive now or be late.
    pub last_call: Time,
    /// Any other retransmission, a greeting or an answer.
    pub repeat: Time,
    /// A new time-sensitive value. It can wait for the home slot.
    pub value: Time,
    /// Summaries and claim messages, which can too.
    pub report: Time,
    pub bulk: Time,
    /// Whether a listener waits to be told what this node has.
    pub is_asked: bool,
    /// Whether this node floods, or begins to. Hasty frames would then destroy those of hidden nodes that do the same.
    pub is_surging: bool,
    /// Whether it has a burst of records, for which bulk makes way.
    pub is_bursting: bool,
    /// Whether an application waits for its bulk to be acknowledged.
    pub is_prompting: bool,
    /// Only without broadcast.
    pub unacknowledged: Option<Unacknowledged>,
}

/// The records that one addressee has not acknowledged, and can still get in time.
#[derive(Clone, Copy, Debug)]
pub struct Unacknowledged {
    /// When the oldest was written.
    pub born: Time,
    /// The last copy of the part that has gone longest without one. [`Time::NEVER`] if none has been sent.
    pub sent: Time,
    /// The frames that the parts fill which have not been sent.
    pub unsent_frames: f64,
    /// Whether the addressee passes them on as this node's hub.
    pub is_for_hub: bool,
    /// Whether this node is a hub, and has yet to send some of other writers'.
    pub has_forwarded: bool,
}

/// What the node knows of the time-sensitive traffic.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    /// The longest round in which time-sensitive records are still in time.
    pub longest_round: Duration,
    /// The longest that an outlet may stay silent.
    pub pace: Duration,
    /// How many nodes write time-sensitive records, counting this one.
    pub origins: usize,
    /// When this node wrote its newest.
    pub last_written: Option<Time>,
    /// Whether busy values take most of a radio without broadcast.
    pub is_crowded: bool,
}

/// Why a frame leaves, most pressing first. Most are the fields of [`Demand`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    Overflow,
    Record,
    LastCall,
    Repeat,
    Value,
    /// Its one addressee may be out of range.
    Probe,
    Report,
    /// The outlet has been silent for as long as it promised.
    Beacon,
    Bulk,
}

/// Leave to send one frame now.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    /// Those who each get a unicast copy of it in place of a broadcast, if any.
    pub fanned: NodeSet,
    pub outlet: usize,
    pub to: Option<NodeId>,
    pub audience: NodeSet,
    pub reason: Reason,
    /// The size of the UDP payload that fits its slot.
    pub bytes: usize,
    /// Whether a larger frame would collide. Only time-sensitive parts that are due may then take more.
    pub is_guarded: bool,
    /// Whether it is the frame of the home slot.
    pub is_home: bool,
    /// What it may carry of summaries and claim messages, if it has no bulk.
    pub reports: Reports,
    /// Whether bulk may fill it.
    pub takes_bulk: bool,
    /// Whether its one addressee may be out of range.
    pub is_doubtful: bool,
    /// Whose record waits for the link to that node.
    pub awaited: Awaited,
    /// Whether bulk should make way for this node's records.
    pub needs_way: bool,
    /// Whether it asks that node for an answer, and whether it repeats what is unacknowledged.
    pub asks: bool,
    pub insists: bool,
    /// Whether a new time-sensitive record waits for it.
    pub has_record: bool,
}

/// The room for summaries and claim messages in a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reports {
    None,
    /// What its slot has left.
    InSlot,
    /// A little, however short its slot is.
    Always,
}

/// A frame that has left.
pub struct Sent<'a> {
    pub frame: &'a [u8],
    pub stamp: Time,
    /// Its bytes that could have waited.
    pub optional_bytes: usize,
    /// Those of time-sensitive records, and of others.
    pub record_bytes: [usize; 2],
    /// Whether it is paid for from the share of bulk.
    pub is_bulk: bool,
    /// Whether time-sensitive parts that were due did not fit.
    pub has_overflow: bool,
    /// Whether it asks its one addressee for an answer.
    pub asks: bool,
}

/// A frame that has arrived.
#[derive(Clone, Copy)]
pub struct Heard<'a> {
    pub from: NodeId,
    pub arrived: Time,
    pub rate: Rate,
    pub bytes: usize,
    pub preamble: Preamble,
    pub items: &'a [Item<'a>],
}

impl Heard<'_> {
    pub(super) fn bulk_bytes(&self) -> usize {
        self.items.iter().map(|item| if let Item::Mix(mix) = item { mix.body.len() } else { 0 }).sum()
    }

    /// Whether it has come by unicast, in place of a flood.
    pub(super) fn is_fanned(&self) -> bool {
        self.items.contains(&Item::Schedule(rille_wire::Schedule::Fanned))
    }

    pub(super) fn has_bulk(&self) -> bool {
        self.items.iter().any(|item| matches!(item, Item::Mix(_)))
    }

    pub(super) fn bid(&self) -> Bid {
        self.preamble.congestion.map(|congestion| congestion.bid).unwrap_or_default()
    }
}
