//! The writes of one origin and type, in the origin's order.

use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, Time, TypeId};

use crate::Phase;

/// A write whose identity is known. There are millions, so it is kept to 48 bytes.
#[derive(Clone, Copy)]
pub struct Write {
    pub seq: u64,
    pub version: u64,
    pub called: Time,
    /// A hash of the key and the payload.
    pub content: u64,
    pub bytes: u32,
    /// For a `latest` type, its place in [`History::slots`](super::History::slots).
    pub slot: u32,
    /// The nodes whose application was ever given it.
    pub given: NodeSet,
    /// From the call until the receipt, rounded up. The highest value stands for no receipt.
    pub(super) saving_ms: u16,
    pub phase: Phase,
    pub replicated: bool,
}

impl Write {
    pub(super) fn set_saved(&mut self, at: Time) {
        self.saving_ms = (at - self.called).as_micros().div_ceil(1000).try_into().unwrap_or(u16::MAX);
    }

    /// When its receipt came, or [`Time::NEVER`].
    pub fn saved(&self) -> Time {
        match self.saving_ms {
            u16::MAX => Time::NEVER,
            millis => self.called + Duration::from_millis(millis.into()),
        }
    }
}

/// The writes of one boot.
pub struct Run {
    pub boot: BootId,
    /// How many disks the origin had lost before. Order is promised only within one life.
    pub life: u32,
    /// Orders the runs of a stream: the number of one of its calls.
    pub(super) order: u64,
    /// By sequence.
    pub writes: Vec<Write>,
    /// The highest sequence that was reported as replicated.
    pub replicated_through: Option<u64>,
}

impl Run {
    /// The number of writes before `seq`.
    pub fn count_before(&self, seq: u64) -> usize {
        // Most deliveries are of recent writes, so search from the end in growing steps.
        let mut reach = 4;
        while reach < self.writes.len() && self.writes[self.writes.len() - reach].seq >= seq {
            reach *= 4;
        }
        let start = self.writes.len().saturating_sub(reach);
        start + self.writes[start..].partition_point(|write| write.seq < seq)
    }

    pub(super) fn position(&self, seq: u64) -> Option<usize> {
        Some(self.count_before(seq)).filter(|&index| self.writes.get(index).is_some_and(|at| at.seq == seq))
    }

    /// Whether it was written before `other`, on whatever disk.
    pub fn is_older(&self, other: &Self) -> bool {
        self.order < other.order
    }

    /// Whether the origin promises to deliver this run before `other`.
    pub fn precedes(&self, other: &Self) -> bool {
        self.life == other.life && self.is_older(other)
    }
}

/// Where a write stands in the true order of its stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub life: u32,
    run_order: u64,
    seq: u64,
}

/// A copy of a [`Write`], with where it belongs.
#[derive(Clone, Copy)]
pub struct Entry {
    pub origin: NodeId,
    pub kind: TypeId,
    /// Its place in [`Stream::runs`].
    pub run: usize,
    pub rank: Rank,
    pub write: Write,
}

/// What one node wrote of one type.
pub struct Stream {
    pub origin: NodeId,
    pub kind: TypeId,
    /// In the order in which they were first seen.
    pub runs: Vec<Run>,
}

impl Stream {
    pub fn run_of(&self, boot: BootId) -> Option<usize> {
        self.runs.iter().rposition(|run| run.boot == boot)
    }

    pub fn entry(&self, run: usize, write: &Write) -> Entry {
        let rank = Rank { life: self.runs[run].life, run_order: self.runs[run].order, seq: write.seq };
        Entry { origin: self.origin, kind: self.kind, run, rank, write: *write }
    }

    /// Every write, in no promised order.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let runs = self.runs.iter().enumerate();
        runs.flat_map(move |(index, run)| run.writes.iter().map(move |write| self.entry(index, write)))
    }
}
