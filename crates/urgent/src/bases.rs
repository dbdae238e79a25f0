//! The earlier records of a feed against which later ones are sent as deltas.
//!
//! - A part is a delta only on its way over one hop. Its listener restores it at once, so feeds, relays and
//!   replication only ever see records that stand alone.
//! - A sender uses a base only if every listener that needs the part has confirmed it, in its present boot. So a lost
//!   frame harms no other record, and a node that has just woken is sent records that stand alone.
//! - A base is sent, or a newer one chosen, once that would have saved more bytes than it costs. A type that gains
//!   nothing so never has one on the air.

use bytes::Bytes;
use rille_link::Links;
use rille_types::{BootId, NodeId, NodeSet};
use rille_wire::Coding;

use super::coding;

const ANSWER_BYTES: usize = 5;
/// A base and its confirmations cost about this many times their size, with the copies that are lost.
const OFFER_COST: usize = 2;
/// A new base soon ages too, so it saves less than the record before would have.
const RENEWAL_COST: usize = 4;
/// A node keeps this many of the newest bases, beside the one in use.
const KEPT: usize = 2;

#[derive(Default)]
pub struct Bases {
    /// In order of their parts.
    bases: Vec<PartBase>,
    /// The part of the base that a delta was last made or restored with.
    in_use: u64,
    /// The bytes that the newest base would have saved since it was last sent.
    forgone: usize,
    /// How many listeners the last record had.
    listeners: usize,
    /// At the origin: the record before, and the bytes that deltas on such records would have saved.
    previous: Bytes,
    aged: usize,
    /// The nodes that are to be told whether this one has the base of a part.
    answers: Vec<(NodeId, u64)>,
}

struct PartBase {
    seq: u64,
    record: Bytes,
    /// The size of the form in which it is sent.
    size: usize,
    confirmed: Vec<(NodeId, BootId)>,
}

impl PartBase {
    fn is_confirmed(&self, links: &Links, listeners: NodeSet) -> bool {
        listeners.iter().all(|node| self.confirmed.contains(&(node, links.session(node).boot)))
    }
}

impl Bases {
    /// Notes a new record of this node's, which takes `size` bytes alone, and may become the next base.
    pub fn note_own(&mut self, seq: u64, record: &Bytes, size: usize) {
        let previous = std::mem::replace(&mut self.previous, record.clone());
        let Some(newest) = self.bases.last() else { return self.add(seq, record.clone()) };
        self.aged = (self.aged + saving(record, &previous, size)).saturating_sub(saving(
            record,
            &newest.record,
            size,
        ));
        if self.aged >= (newest.size + ANSWER_BYTES * self.listeners) * RENEWAL_COST {
            self.add(seq, record.clone());
            (self.aged, self.forgone) = (0, usize::MAX);
        }
    }

    /// Takes a base from `sender`.
    pub fn take(&mut self, sender: NodeId, seq: u64, bytes: &[u8]) {
        if let Some(record) = coding::apply(bytes, &[]) {
            self.add(seq, record);
            self.answer(sender, seq);
        }
    }

    /// Restores a record from its delta on the base of part `seq`. If that is not here, its sender is told.
    pub fn restore(&mut self, sender: NodeId, seq: u64, delta: &[u8]) -> Option<Bytes> {
        let Some(base) = self.bases.iter().find(|base| base.seq == seq) else {
            self.answer(sender, seq);
            return None;
        };
        self.in_use = seq;
        coding::apply(delta, &base.record)
    }

    pub fn take_answer(&mut self, node: NodeId, boot: BootId, seq: u64, has: bool) {
        if let Some(base) = self.bases.iter_mut().find(|base| base.seq == seq) {
            base.confirmed.retain(|(other, _)| *other != node);
            base.confirmed.extend(has.then_some((node, boot)));
        }
    }

    /// The record of part `seq` as a delta that all of `listeners` can restore, and the part of its base.
    pub fn delta(
        &self,
        links: &Links,
        listeners: NodeSet,
        seq: u64,
        record: &[u8],
    ) -> Option<(u64, Vec<u8>)> {
        // With no listener known, the first to come may be new.
        let is_usable = |base: &&PartBase| {
            !listeners.is_empty() && base.seq <= seq && base.is_confirmed(links, listeners)
        };
        let base = self.bases.iter().rfind(is_usable)?;
        Some((base.seq, coding::delta(record, &base.record)?))
    }

    /// Notes that `record` has left for `listeners` in `size` bytes, on the base of part `used` if any.
    pub fn note_sent(
        &mut self,
        links: &Links,
        listeners: NodeSet,
        record: &[u8],
        size: usize,
        used: Option<u64>,
    ) {
        (self.in_use, self.listeners) = (used.unwrap_or(self.in_use), listeners.len());
        match self.bases.last().filter(|newest| !newest.is_confirmed(links, listeners)) {
            Some(newest) => self.forgone = self.forgone.saturating_add(saving(record, &newest.record, size)),
            None if listeners.is_empty() => self.forgone = 0,
            None => {}
        }
    }

    /// The newest base as it is sent, with its part, if that is worth its air.
    pub fn offer(&self) -> Option<(u64, Vec<u8>)> {
        let base = self
            .bases
            .last()
            .filter(|base| self.forgone >= (base.size + ANSWER_BYTES * self.listeners) * OFFER_COST)?;
        Some((base.seq, coding::delta(&base.record, &[])?))
    }

    pub fn note_offered(&mut self) {
        self.forgone = 0;
    }

    /// Gives `tell` each base that `audience` has asked about, and whether it is here, until it returns false.
    pub fn tell(&mut self, audience: NodeSet, mut tell: impl FnMut(u64, bool) -> bool) {
        let has = |seq| self.bases.iter().any(|base| base.seq == seq);
        self.answers.retain(|&(node, seq)| !(audience.contains(node) && tell(seq, has(seq))));
    }

    fn answer(&mut self, node: NodeId, seq: u64) {
        self.answers.retain(|(other, _)| *other != node);
        self.answers.push((node, seq));
    }

    fn add(&mut self, seq: u64, record: Bytes) {
        if let Err(place) = self.bases.binary_search_by_key(&seq, |base| base.seq) {
            let size = coding::delta(&record, &[]).map_or(record.len(), |sparse| sparse.len());
            self.bases.insert(place, PartBase { seq, record, size, confirmed: Vec::new() });
            let kept_from = self.bases[self.bases.len().saturating_sub(KEPT)].seq;
            self.bases.retain(|base| base.seq >= kept_from || base.seq == self.in_use);
        }
    }
}

/// By how much a delta on `base` is smaller than `size`.
fn saving(record: &[u8], base: &[u8], size: usize) -> usize {
    coding::delta(record, base).map_or(0, |delta| size.saturating_sub(delta.len() + Coding::BYTES))
}
