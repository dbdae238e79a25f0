//! What each node has said of its bid and its links, round by round. Nodes pass the entries on.
//!
//! An entry counts only from a few rounds after it was made, so that the nodes around switch to it together.

use std::collections::VecDeque;

use rille_types::{NodeId, NodeSet};
use rille_wire::{Bid, TableEntry};

use crate::scheduler::Tuning;

/// A frame has at most this many entries. In a larger team they take turns.
const MOST_TOLD: usize = 8;
/// A bid whose worth has changed by no more than this, a fifth, is the same.
const SAME_WORTH: u8 = 3;

#[derive(Clone, Copy)]
pub struct Entry {
    pub round: i64,
    pub bid: Bid,
    pub hears: NodeSet,
    /// Its home slot, in a shared grid.
    pub slot: Option<u8>,
}

pub struct Table {
    /// For each node, its last entries, oldest first.
    entries: Vec<VecDeque<Entry>>,
    lead: i64,
    stale: i64,
    /// For each node, how often this one has told its newest entry.
    told: Vec<u8>,
    tuning: Tuning,
}

impl Table {
    pub fn new(nodes: usize, tuning: &Tuning) -> Self {
        Self {
            entries: vec![VecDeque::new(); nodes],
            lead: tuning.lead_rounds as i64,
            stale: ((tuning.refresh_rounds * 2.0 + tuning.lead_rounds) as i64).min(TableEntry::OLDEST.into()),
            told: vec![0; nodes],
            tuning: *tuning,
        }
    }

    /// Takes an entry if it is the node's newest. Returns the first round in which it counts.
    pub fn learn(&mut self, node: NodeId, entry: Entry) -> Option<i64> {
        let entries = self.entries.get_mut(node.index())?;
        if entries.back().is_some_and(|last| last.round >= entry.round) {
            return None;
        }
        if entries.len() as i64 > self.lead {
            entries.pop_front();
        }
        entries.push_back(entry);
        self.told[node.index()] = 0;
        Some(entry.round + self.lead)
    }

    /// The entry that counts in `round`.
    pub fn current(&self, node: NodeId, round: i64) -> Option<Entry> {
        let entry = self.entries[node.index()].iter().rfind(|entry| entry.round + self.lead <= round)?;
        Some(*entry).filter(|entry| round - entry.round <= self.stale)
    }

    /// The newest entry, which may not count yet.
    pub fn newest(&self, node: NodeId, round: i64) -> Option<Entry> {
        self.entries[node.index()]
            .back()
            .copied()
            .filter(|entry| (0..=self.stale).contains(&(round - entry.round)))
    }

    /// Makes an entry of `me`, unless its last is recent and much the same.
    pub fn publish(&mut self, me: NodeId, entry: Entry) {
        let says_the_same = |last: Entry| {
            entry.round < last.round + self.tuning.refresh_rounds as i64
                && (entry.hears, entry.slot) == (last.hears, last.slot)
                && entry.bid.worth.abs_diff(last.bid.worth) <= SAME_WORTH
                && entry.bid.backlog.abs_diff(last.bid.backlog) * 8 <= last.bid.backlog
        };
        if !self.newest(me, entry.round).is_some_and(says_the_same) {
            self.learn(me, entry);
        }
        // A neighbour that has missed it would take the same slots as this node, so it is told in every round.
        self.told[me.index()] = 0;
    }

    /// Follows a grid that counts so many more `rounds`.
    pub fn shift(&mut self, rounds: i64) {
        self.entries.iter_mut().flatten().for_each(|entry| entry.round += rounds);
    }

    /// Has every entry told again, since a new neighbour may know none.
    pub fn retell(&mut self) {
        self.told.fill(0);
    }

    /// The entries of `nodes` for the next frame: those that have been told least. Every listener has
    /// those of the `central` nodes at first hand, unless it has lost a frame, so only `most_central` of them are told.
    pub fn tell(
        &mut self,
        round: i64,
        nodes: NodeSet,
        (central, most_central): (NodeSet, usize),
    ) -> Vec<TableEntry> {
        let untold = nodes.iter().filter(|node| f64::from(self.told[node.index()]) < self.tuning.tellings);
        let mut chosen: Vec<_> = untold.filter_map(|node| Some((node, self.newest(node, round)?))).collect();
        chosen.sort_by_key(|(node, entry)| (self.told[node.index()], -entry.round));
        let mut places = 0..most_central;
        chosen.retain(|(node, _)| !central.contains(*node) || places.next().is_some());
        chosen.truncate(MOST_TOLD);
        chosen.sort_by_key(|(node, _)| *node);
        let tell = |(node, Entry { round: made, bid, hears, slot }): (NodeId, Entry)| {
            self.told[node.index()] += 1;
            TableEntry { node, age: (round - made) as u8, bid, hears, slot }
        };
        chosen.into_iter().map(tell).collect()
    }
}
