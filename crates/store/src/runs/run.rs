//! What a node knows about one run.

use std::ops::Range;

use rangemap::RangeSet;
use rille_log::RunNo;
use rille_types::{BootId, NodeSet};
use rille_wire::{Ack, Ancestry, RunName};

use crate::values::stale::Spared;

pub struct Run {
    /// Its stream and its first boot. A record's identity is [`id_at`](Self::id_at).
    pub name: RunName,
    /// What precedes its first boot.
    pub ancestry: Ancestry,
    /// Its other boots, each with the position of its first byte.
    pub(crate) later_boots: Vec<(BootId, u64)>,
    /// The run in which its ancestry lies, and how much of it precedes this one.
    pub parent: Option<(RunNo, u64)>,
    /// The runs that follow some of it.
    pub children: Vec<RunNo>,
    /// The run is at least this long.
    pub end: u64,
    /// How far this boot has stored it. Damage can lower [`top`](Self::top), but not this.
    pub reached: u64,
    /// How much of it was durable before damage was found.
    pub before_damage: u64,
    /// The bytes that this node does not need: held, void or pruned.
    pub done: RangeSet<u64>,
    /// The part of `done` that is fsynced.
    pub settled: RangeSet<u64>,
    /// Whether all that precedes this run in its stream is settled.
    pub rooted: bool,
    /// Everybody had acknowledged the bytes before this, and they are dropped.
    pub pruned: u64,
    /// The pruned and skipped bytes from here on are needed again, for a teammate.
    pub(crate) recalled_from: Option<u64>,
    /// On a [carrier](crate::Store::is_carried): the bytes before this are not to be sent here, as their recipients have them.
    pub delivered: u64,
    /// What an observer has skipped to start at the present.
    pub declined: RangeSet<u64>,
    /// How far a reader has been let come, or could at the start. Nothing before that waits for an earlier branch.
    pub released: u64,
    /// What it keeps of that for later deltas, and the end of the records whose bases this boot has found.
    pub(crate) declined_bases: RangeSet<u64>,
    pub(super) bases_found: u64,
    /// The records before this have been entered in the table of current values.
    pub applied: u64,
    /// By node.
    pub(super) acks: Vec<Ack>,
    /// This node may have passed records before this without having them.
    pub skipped: u64,
    /// While values wait to be entered, where they end. The node does not vouch for them until then. That is not saved.
    pub(crate) unentered_end: u64,
    /// No byte from here on has been sent in this boot.
    pub sent: u64,
    /// Nor have these bytes of this boot, which wanted ones have passed.
    pub(super) passed_over: RangeSet<u64>,
    /// The neighbours that are taking it, and the superseded records that are [spared](crate::values::stale) for them.
    pub(crate) listeners: NodeSet,
    pub(crate) spared: Vec<Spared>,
    /// Bytes at which a search has found that no record starts.
    pub searched: Range<u64>,
    /// The last record whose head was read without the rest.
    pub glimpsed: Range<u64>,
    /// The bytes after a void that were last found to precede the next whole record.
    pub remnant: Range<u64>,
}

impl Run {
    pub fn new(name: RunName, ancestry: Ancestry, team_size: usize) -> Self {
        // An origin has what it wrote, until it says otherwise.
        let ack = |node| if node == name.origin.index() { Ack::WRITER } else { Ack::default() };
        Self {
            name,
            ancestry,
            parent: None,
            later_boots: Vec::new(),
            children: Vec::new(),
            end: 0,
            reached: 0,
            before_damage: 0,
            done: RangeSet::new(),
            settled: RangeSet::new(),
            rooted: false,
            pruned: 0,
            recalled_from: None,
            delivered: 0,
            declined: RangeSet::new(),
            released: 0,
            declined_bases: RangeSet::new(),
            bases_found: 0,
            applied: 0,
            acks: (0..team_size).map(ack).collect(),
            skipped: 0,
            unentered_end: 0,
            sent: 0,
            passed_over: RangeSet::new(),
            listeners: NodeSet::EMPTY,
            spared: Vec::new(),
            searched: 0..0,
            glimpsed: 0..0,
            remnant: 0..0,
        }
    }

    /// The first byte that this node needs.
    pub fn prefix(&self) -> u64 {
        prefix(&self.done)
    }

    /// Where the bytes start that this boot has not sent, and that reach up to `end` or beyond.
    pub fn unsent_from(&self, end: u64) -> u64 {
        self.passed_over.get(&end.saturating_sub(1)).map_or(self.sent, |unsent| unsent.start)
    }

    /// No byte before this is needed, whether or not it is still held.
    pub fn dropped(&self) -> u64 {
        self.pruned.max(self.delivered)
    }

    pub fn declined_end(&self) -> u64 {
        self.declined.last().map_or(0, |bytes| bytes.end)
    }

    /// The first byte that is not settled.
    pub fn durable(&self) -> u64 {
        prefix(&self.settled)
    }

    /// Whether all that is known to exist of it, and before it, is settled.
    pub fn is_whole(&self) -> bool {
        self.end == 0 || self.rooted && self.durable() >= self.end
    }

    /// The end of the last range that is done.
    pub fn top(&self) -> u64 {
        self.done.last().map_or(0, |range| range.end)
    }
}

fn prefix(ranges: &RangeSet<u64>) -> u64 {
    ranges.first().filter(|first| first.start == 0).map_or(0, |first| first.end)
}
