//! What each node has acknowledged of each run (P2).
//!
//! Invariant: a node has fsynced every record between the two ends of its [`Ack`], or has been told that a later value of
//! the same origin supersedes it. Whatever else it passes without the record moves the start: pruned bytes, a hole that was
//! given up, a value that another node has deleted, a delta without its base, and values that it has yet to enter.
//!
//! What it has pruned stays within them, unless it pruned that as a guest and [a keeper lacks it](super::arrears).
//!
//! Invariant: nothing that a node has said [as a guest](Ack::as_guest) stands as the word of a voter or member, whichever of
//! the two ends has the older roster.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use rille_log::RunNo;
use rille_types::{NodeId, NodeSet};
use rille_wire::{Ack, Custody, RunName};

use crate::{Run, Store, table};

/// The [`ACKED`](table::ACKED) entry: each node's `to`, its [setbacks](Store::setbacks), and the rest of its `Ack`.
/// The last fields have the nodes that spoke as guests, and each node's custody.
type Saved = (Vec<u64>, Setbacks, Vec<(u64, bool)>, Option<NodeSet>, Vec<Option<Custody>>);
pub(super) type Setbacks = BTreeMap<NodeId, u64>;

/// How many stretches of an own `all` run are remembered as replicated. Each begins behind a gap that all keepers have.
const MOST_STRETCHES: usize = 16;

impl Run {
    pub fn ack(&self, node: NodeId) -> Ack {
        self.acks[node.index()]
    }
}

impl Store {
    /// What this node acknowledges of a run.
    pub fn own_ack(&self, no: RunNo) -> Ack {
        let (run, to) = (&self[no], self[no].durable().min(self[no].prefix()));
        Ack {
            from: if self.is_in_arrears(no, to) {
                to
            } else {
                run.skipped.max(run.unentered_end).max(run.delivered).min(to)
            },
            to,
            // Neighbours take this to mean that it needs nothing of the earlier runs.
            is_rooted: run.rooted && !self.is_fetching_before(no),
            // Every role treats claim messages alike.
            as_guest: self.is_guest() && run.name.kind != self.schema.claims,
            custody: self.custody(no),
        }
    }

    /// Whether `node` is a voter or member here, and did not know that when it gave `ack`.
    pub fn is_out_of_role(&self, node: NodeId, ack: Ack) -> bool {
        ack.as_guest && self.roles().keepers().contains(node)
    }

    /// Voids what voters and members have said as guests. Format 4 does not show all of that for the `promoted`.
    pub(crate) fn forget_acks_of_guests(&mut self, promoted: NodeSet) {
        for no in self.bulk_runs().map(|(no, _)| no).collect::<Vec<_>>() {
            for node in self.schema.team.everyone().iter() {
                let ack = self[no].ack(node);
                let is_doubtful = promoted.contains(node) && self.has_records(no) && ack.to < u64::MAX;
                if is_doubtful || self.is_out_of_role(node, ack) {
                    self.set_ack(no, node, Ack::default());
                    self.save_acked(no);
                }
            }
        }
    }

    /// Returns whether that is a change.
    pub fn set_ack(&mut self, no: RunNo, node: NodeId, ack: Ack) -> bool {
        let ack = self.without_void_custody(self[no].name.kind, node, ack);
        let changed = std::mem::replace(&mut self.runs.get_mut(no).acks[node.index()], ack) != ack;
        if changed {
            self.runs.unsaved_acks.insert(no);
        }
        changed
    }

    /// Notes that this node may acknowledge the bytes before `end` without having had their records.
    pub fn note_skipped(&mut self, no: RunNo, end: u64) {
        if end > self[no].skipped && self.schema.is_bulk(self[no].name.kind) {
            self.runs.get_mut(no).skipped = end;
            self.save_skipped(no);
            self.repeat_run(no);
        }
    }

    /// The same for as long as the values before `end` wait to be entered. A later call takes it back.
    pub(crate) fn note_unentered(&mut self, no: RunNo, end: u64) {
        self.runs.get_mut(no).unentered_end = end;
    }

    /// Each bulk run has this entry from its start, so that its absence shows an older format or damage.
    pub(super) fn save_skipped(&mut self, no: RunNo) {
        let Run { name, skipped, .. } = self[no];
        if self.schema.is_bulk(name.kind) {
            table::save(&mut self.log, &table::key(table::SKIPPED, &no.to_be_bytes()), &skipped);
        }
    }

    /// Any void may be a skip if the entry is in doubt. One in an `all` run always is.
    pub(crate) fn load_skipped(&mut self, no: RunNo, is_damaged: bool) {
        let saved = table::load(&self.log, &table::key(table::SKIPPED, &no.to_be_bytes()));
        self.runs.get_mut(no).skipped = saved.unwrap_or(0);
        if saved.is_none() && self.schema.is_bulk(self[no].name.kind) {
            self.upgrade_skips(no);
            self.save_skipped(no);
        }
        if saved.is_none() || is_damaged || self.is_ordered(no) {
            self.note_skipped(no, self.log.voids(no).last().map_or(0, |void| void.end));
        }
    }

    /// Whether `node` has fsynced all that precedes a run in its stream.
    pub fn is_rooted_at(&self, no: RunNo, node: NodeId) -> bool {
        self[no].ack(node).is_rooted || self.ancestors(no).all(|(run, len)| self[run].ack(node).to >= len)
    }

    /// Whether the record that ends at `end` lies within `ack`, with the bases that it needs.
    pub fn lies_within(&mut self, no: RunNo, end: u64, Ack { from, to, .. }: Ack) -> bool {
        from < end && end <= to && self.needs_nothing_before(no, end, from)
    }

    /// Voids, with the next commit, what `nodes` have acknowledged of a run that is not their own.
    pub(super) fn forget_acks(&mut self, no: RunNo, nodes: NodeSet) {
        for node in ((self.schema.team.everyone() & nodes) - NodeSet::of(self[no].name.origin)).iter() {
            self.set_ack(no, node, Ack::default());
        }
        self.save_acks();
    }

    /// Forgets what was acknowledged of a run beyond `end`.
    pub(super) fn cut_acks(&mut self, no: RunNo, end: u64) {
        for node in self.schema.team.everyone().iter() {
            let ack = self[no].ack(node);
            if (end..u64::MAX).contains(&ack.to) {
                self.set_ack(no, node, Ack { from: ack.from.min(end), to: end, ..ack });
            }
        }
        self.save_acked(no);
    }

    /// Acknowledgements are only a memory aid after a restart, so they are saved now and then.
    pub fn save_acks(&mut self) {
        for no in std::mem::take(&mut self.runs.unsaved_acks) {
            self.save_acked(no);
            self.note_replicated(no);
        }
    }

    /// How often a node's acknowledgements have been seen to fall in the stream of a run with carriers. A count for each
    /// run would mean something else on each disk, since nodes may cut a stream differently.
    pub fn setbacks(&self, no: RunNo, node: NodeId) -> u64 {
        self.setbacks_of(no)
            .and_then(|all| all.get(&node).copied())
            .filter(|_| self.has_carriers(no))
            .unwrap_or(0)
    }

    fn setbacks_of(&self, no: RunNo) -> Option<&Setbacks> {
        self.runs.setbacks.get(&(self[no].name.kind, self[no].name.origin))
    }

    /// Saves that count soon, with the acknowledgements that it belongs to. No later figure would bring the fall back.
    pub fn set_setbacks(&mut self, no: RunNo, node: NodeId, count: u64) {
        let RunName { kind, origin, .. } = self[no].name;
        self.runs.setbacks.entry((kind, origin)).or_default().insert(node, count);
        self.stream(kind, origin).collect::<Vec<_>>().into_iter().for_each(|no| self.save_acked(no));
        self.runs.staged.push((no, 0..0));
    }

    /// Up to format 3 each run had counts of its own. The stream takes the highest.
    pub(super) fn load_setbacks(&mut self, no: RunNo) {
        let RunName { kind, origin, .. } = self[no].name;
        for (node, count) in self.saved_acks(no).1 {
            let known = self.runs.setbacks.entry((kind, origin)).or_default().entry(node).or_default();
            *known = count.max(*known);
        }
    }

    /// Up to format 3 only `to` was saved. Such an acknowledgement vouches for no record. Format 4 saved no roles, so one
    /// with a start counts as a guest's if its node began as that.
    pub(crate) fn load_acks(&self, no: RunNo, run: &mut Run) {
        let (acked, _, starts, as_guests, custodies) = self.saved_acks(no);
        let kind = run.name.kind;
        for (index, (ack, to)) in run.acks.iter_mut().zip(acked).enumerate() {
            let unknown = (if to == u64::MAX { 0 } else { to }, false);
            let (from, is_rooted) = starts.get(index).copied().unwrap_or(unknown);
            let node = NodeId(index as u8);
            let may_have_carried = from > 0 && self.schema.team.roles.guests().contains(node);
            let as_guest = as_guests.map_or(may_have_carried, |nodes| nodes.contains(node));
            let custody = custodies.get(index).copied().flatten();
            *ack = self.without_void_custody(kind, node, Ack { from, to, is_rooted, as_guest, custody });
        }
    }

    fn saved_acks(&self, no: RunNo) -> Saved {
        let read = |it: &mut table::Fields| {
            Some((it.take_later()?, it.take_later()?, it.take_later()?, it.take_later()?, it.take_later()?))
        };
        table::load_with(&self.log, &table::key(table::ACKED, &no.to_be_bytes()), read).unwrap_or_default()
    }

    fn save_acked(&mut self, no: RunNo) {
        let (ends, starts): (Vec<_>, Vec<_>) =
            self[no].acks.iter().map(|ack| (ack.to, (ack.from, ack.is_rooted))).unzip();
        let mut entry = table::encode(&(ends, self.setbacks_of(no).cloned().unwrap_or_default(), starts));
        let team = &self.schema.team;
        let as_guests: NodeSet = team.everyone().iter().filter(|node| self[no].ack(*node).as_guest).collect();
        let custodies: Vec<_> = self[no].acks.iter().map(|ack| ack.custody).collect();
        if custodies.iter().any(Option::is_some) {
            entry.extend(table::encode(&(Some(as_guests), custodies)));
        } else if !(as_guests | team.roles.guests()).is_empty() {
            entry.extend(table::encode(&Some(as_guests)));
        }
        self.log.put(&table::key(table::ACKED, &no.to_be_bytes()), &entry);
        self.repeat_run(no);
    }

    /// The latest unbroken stretches of an own run that keepers have vouched for. They outlast their disks and their roles.
    pub(crate) fn known_replicated(&self, no: RunNo) -> RangeSet<u64> {
        let key = table::key(table::REPLICATED, &no.to_be_bytes());
        let read = |it: &mut table::Fields| Some((it.take()?, it.take_later()?, it.take_later()?));
        let (to, from, earlier): (u64, u64, Vec<Range<u64>>) =
            table::load_with(&self.log, &key, read).unwrap_or_default();
        earlier.into_iter().chain(Some(from..to)).filter(|bytes| !bytes.is_empty()).collect()
    }

    /// Whether the own record that ends at `end` lies within one of those.
    pub fn was_replicated(&mut self, no: RunNo, end: u64) -> bool {
        let from = self.known_replicated(no).get(&(end - 1)).map(|bytes| bytes.start);
        from.is_some_and(|from| self.needs_nothing_before(no, end, from))
    }

    /// Saves the last of them, if that is a change.
    pub(crate) fn save_replicated(&mut self, no: RunNo, stretches: &RangeSet<u64>) {
        // Waits for a `latest` value go by its successors, and each skipped one begins a stretch.
        let most = if self.is_ordered(no) { MOST_STRETCHES } else { 1 };
        let kept = Vec::from_iter(stretches.iter().rev().take(most).cloned());
        if kept.iter().eq(self.known_replicated(no).iter().rev()) {
            return;
        }
        let (last, earlier) = kept.split_first().unwrap_or((&(0..0), &[]));
        let key = table::key(table::REPLICATED, &no.to_be_bytes());
        match earlier {
            [] => table::save(&mut self.log, &key, &(last.end, last.start)),
            _ => table::save(&mut self.log, &key, &(last.end, last.start, earlier)),
        }
    }

    /// It is also done before any pruning, so that no crash forgets why a record could go.
    pub(super) fn note_replicated(&mut self, no: RunNo) {
        // Only the boot that writes a value is sure to know of its successors.
        let first = match self.is_ordered(no) {
            true if self[no].name.origin == self.me => 0,
            false if self.is_current(no) => self[no].last_span().start,
            _ => return,
        };
        let acks = self.keepers(no).iter().map(|node| self[no].ack(node));
        let mut stretches = self.known_replicated(no);
        stretches.extend(acks.map(|ack| ack.from.max(first)..ack.to).filter(|bytes| !bytes.is_empty()));
        self.save_replicated(no, &stretches);
    }

    /// The prefix of a run that every keeper has acknowledged.
    pub fn acked_by_all(&self, no: RunNo) -> u64 {
        self.acked_by(no, self.keepers(no))
    }

    /// The same for other nodes.
    pub fn acked_by(&self, no: RunNo, nodes: NodeSet) -> u64 {
        nodes.iter().map(|node| self[no].ack(node).to).min().unwrap_or(u64::MAX)
    }

    /// The longest prefix of a run that a keeper has acknowledged.
    pub(crate) fn acked_by_any(&self, no: RunNo) -> u64 {
        self.keepers(no).iter().map(|node| self[no].ack(node).to).max().unwrap_or(0)
    }
}
