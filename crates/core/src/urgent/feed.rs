//! The time-sensitive parts of one boot of one origin.
//!
//! One sequence runs through all of an origin's types, so a listener acknowledges them with one number: its
//! *frontier*, the first part that it still needs. Each part says how many before it are dead, which lets the
//! frontier pass what has expired or been superseded.

use std::collections::VecDeque;

use bytes::Bytes;
use rangemap::RangeSet;
use rille_types::{BootId, NodeId, Time, TypeId};

use crate::Record;
use crate::wire::Frontier;

/// A [`Frontier::Near`] is taken to be at most this far beyond the newest part known here.
const NEAR_AHEAD: u64 = 1024;
const NEAR_MASK: u64 = (1 << 15) - 1;

pub struct Feed {
    pub origin: NodeId,
    pub boot: BootId,
    /// In order. Superseded parts stay a moment, because they show how long a neighbour has gone without.
    pub parts: VecDeque<Held>,
    /// The parts that have arrived or are dead.
    pub done: RangeSet<u64>,
    /// The birth of its youngest part.
    pub youngest: i64,
    pub updated: Time,
    /// For each node, its frontier as it last gave it.
    pub acked: Vec<u64>,
    /// For each node, when a `latest` part was last sent within its hearing.
    pub relayed: Vec<Time>,
    /// Whole records of `all` types that wait for those before them, with the sequence of their last part.
    pub waiting: Vec<(u64, Record)>,
}

pub struct Held {
    pub seq: u64,
    /// `None` for a type that this node does not have. Such a part only keeps its place in the sequence.
    pub kind: Option<TypeId>,
    pub index: u64,
    pub count: u64,
    pub bytes: Bytes,
    /// The earliest that it can have been written, in microseconds of our clock.
    pub born: i64,
    pub expires: Time,
    pub arrived: Time,
    pub superseded: bool,
    /// Whether a copy of its record is in the log.
    pub saved: bool,
    /// For each node, when the last copy sent within its hearing should have reached it.
    pub aired: Vec<Time>,
}

impl Held {
    pub fn is_live(&self, now: Time) -> bool {
        !self.superseded && self.expires > now
    }

    pub fn born_at(&self) -> Time {
        Time(self.born.max(0) as u64)
    }
}

impl Feed {
    pub fn new(origin: NodeId, boot: BootId, team_size: usize) -> Self {
        Self {
            origin,
            boot,
            parts: VecDeque::new(),
            done: RangeSet::new(),
            youngest: i64::MIN,
            updated: Time::ZERO,
            acked: vec![0; team_size],
            relayed: vec![Time::ZERO; team_size],
            waiting: Vec::new(),
        }
    }

    /// One more than the newest part.
    pub fn top(&self) -> u64 {
        self.done.last().map_or(0, |range| range.end)
    }

    pub fn frontier(&self) -> u64 {
        self.done.get(&0).map_or(0, |range| range.end)
    }

    /// The index of the first part from `seq` on.
    pub fn position(&self, seq: u64) -> usize {
        match self.parts.back() {
            Some(last) if last.seq >= seq => self.parts.partition_point(|part| part.seq < seq),
            _ => self.parts.len(),
        }
    }

    pub fn insert(&mut self, part: Held) {
        self.done.insert(part.seq..part.seq + 1);
        (self.youngest, self.updated) = (self.youngest.max(part.born), part.arrived);
        self.parts.insert(self.position(part.seq), part);
    }

    /// The indices of the record that starts with part `first`, if all of it is here.
    pub fn record_at(&self, first: u64) -> Option<std::ops::Range<usize>> {
        let start = self.position(first);
        let head = self.parts.get(start).filter(|part| part.seq == first && part.index == 0)?;
        let end = start.checked_add(usize::try_from(head.count).ok()?)?;
        self.parts.get(end - 1).filter(|last| last.seq == first + head.count - 1).map(|_| start..end)
    }

    /// The bytes of a whole record.
    pub fn join(&self, parts: std::ops::Range<usize>) -> Bytes {
        match parts.len() {
            1 => self.parts[parts.start].bytes.clone(),
            _ => self.parts.range(parts).flat_map(|part| part.bytes.iter().copied()).collect(),
        }
    }

    pub fn supersede(&mut self, first: u64) {
        if let Some(parts) = self.record_at(first) {
            self.parts.range_mut(parts).for_each(|part| part.superseded = true);
        }
    }

    /// The start of the run of dead parts just before the one at `index`.
    pub fn dead_from(&self, now: Time, index: usize) -> u64 {
        let known_from = self.done.get(&self.parts[index].seq).map_or(0, |range| range.start);
        let live_before = self.parts.range(..index).rev().find(|part| part.is_live(now));
        live_before.map_or(known_from, |part| known_from.max(part.seq + 1))
    }

    /// How to tell this node's frontier. The short form is safe only near the origin's newest part.
    pub fn tell_frontier(&self, now: Time) -> Frontier {
        let frontier = self.frontier();
        match self.top() - frontier < NEAR_AHEAD && (now - self.updated).as_secs() < 3 {
            true => Frontier::Near((frontier & NEAR_MASK) as u16),
            false => Frontier::Exact(frontier),
        }
    }

    pub fn resolve(&self, frontier: Frontier) -> u64 {
        match frontier {
            Frontier::Exact(seq) => seq,
            Frontier::Near(low) => {
                let highest = self.top() + NEAR_AHEAD;
                highest.saturating_sub(highest.wrapping_sub(low.into()) & NEAR_MASK)
            }
        }
    }
}
