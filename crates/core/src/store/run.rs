//! What a node knows about one run.

use std::ops::Range;

use rangemap::RangeSet;
use rille_log::RunNo;

use crate::wire::{Ancestry, RunName};

pub struct Run {
    pub name: RunName,
    pub ancestry: Ancestry,
    /// The run that [`Ancestry::After`] names, and how much of it precedes this one.
    pub parent: Option<(RunNo, u64)>,
    /// How many runs precede it, or 0 if that is not known. It orders the pieces of a chain that has lost links.
    pub depth: u32,
    /// Whether its link is newly known to be lost, so that the runs which it follows may still be unheard of.
    pub is_adrift: bool,
    /// More than one if the origin's disk was rolled back.
    pub children: Vec<RunNo>,
    /// The run is at least this long.
    pub end: u64,
    /// How far this boot has stored it. Damage can lower [`top`](Self::top), but not this.
    pub reached: u64,
    /// The bytes that this node does not need: held, void or pruned.
    pub done: RangeSet<u64>,
    /// The part of `done` that is fsynced.
    pub settled: RangeSet<u64>,
    /// Whether all that precedes this run in its stream is settled.
    pub rooted: bool,
    /// Everybody had acknowledged the bytes before this, and they are dropped.
    pub pruned: u64,
    /// The records before this have been entered in the table of current values.
    pub applied: u64,
    /// For each node, the prefix that it has said it has fsynced.
    pub acked: Vec<u64>,
    /// No byte from here on has been sent in this boot.
    pub sent: u64,
    /// How many commits of this boot have said again what it is.
    pub namings: u8,
    /// Bytes at which a search has found that no record starts.
    pub searched: Range<u64>,
    /// The last record whose head was read without the rest.
    pub glimpsed: Range<u64>,
    /// Whether the store lists it as [changed](super::Store::changed).
    pub is_changed: bool,
}

impl Run {
    pub fn new(name: RunName, team_size: usize) -> Self {
        // An origin has what it wrote, until it says otherwise.
        let acked =
            (0..team_size).map(|node| if node == name.origin.index() { u64::MAX } else { 0 }).collect();
        Self {
            name,
            ancestry: Ancestry::Unknown,
            parent: None,
            depth: 0,
            is_adrift: false,
            children: Vec::new(),
            end: 0,
            reached: 0,
            done: RangeSet::new(),
            settled: RangeSet::new(),
            rooted: false,
            pruned: 0,
            applied: 0,
            acked,
            sent: 0,
            namings: 0,
            searched: 0..0,
            glimpsed: 0..0,
            is_changed: false,
        }
    }

    /// The first byte that this node needs.
    pub fn prefix(&self) -> u64 {
        prefix(&self.done)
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
