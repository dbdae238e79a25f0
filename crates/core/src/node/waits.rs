//! Waits for replication (P2).

use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_types::{Policy, Time};

use super::Node;
use crate::store::Current;
use crate::store::Store;
use crate::wire::{Ancestry, RunName};
use crate::{CallId, Notice, Receipt, Refusal};

#[derive(Default)]
pub struct Waits {
    /// By run and end of the record: the receipt that was given for it.
    receipts: BTreeMap<(RunNo, u64, CallId), Receipt>,
    places: BTreeMap<CallId, (RunNo, u64)>,
}

impl Waits {
    fn insert(&mut self, call: CallId, (no, end): (RunNo, u64), receipt: Receipt) {
        self.places.insert(call, (no, end));
        self.receipts.insert((no, end, call), receipt);
    }

    fn remove(&mut self, call: CallId) -> Option<Receipt> {
        let (no, end) = self.places.remove(&call)?;
        self.receipts.remove(&(no, end, call))
    }
}

impl Node {
    /// Answered by [`Notice::Replicated`], [`Notice::Expired`] or [`Notice::Retired`]. Works for receipts of earlier
    /// boots too.
    pub fn wait_replicated(&mut self, now: Time, receipt: Receipt) -> Result<CallId, Refusal> {
        let (id, def) = (receipt.id, self.type_def(receipt.id.kind)?);
        if def.policy == Policy::None {
            return Err(Refusal::Invalid(format!(
                "{:?} has policy `none`, so it is never replicated",
                def.name
            )));
        }
        if id.origin != self.store.me {
            return Err(Refusal::Invalid(
                "only the node that saved a record can wait for its replication".into(),
            ));
        }
        if def.limits.is_some() {
            let call = self.next_call();
            if !self.urgent.wait(now, call, receipt) {
                self.notices.push_back(Notice::Expired(call));
            }
            return Ok(call);
        }
        let name = RunName { kind: id.kind, origin: id.origin, boot: id.boot };
        let written = self.store.find(&name).map_or(0, |no| self.store[no].end);
        if id.seq == 0 || id.seq >> 46 != 0 || id.boot == self.store.boot && id.seq > written {
            return Err(Refusal::Invalid("this node has not given out that receipt".into()));
        }
        let (no, call) = (self.store.meet(name, Ancestry::Unknown), self.next_call());
        self.store.learn_end(no, id.seq);
        self.waits.insert(call, (no, id.seq), receipt);
        self.check_waits(now, &[no]);
        Ok(call)
    }

    /// Forgets a wait whose caller has gone.
    pub fn cancel_wait(&mut self, call: CallId) {
        self.waits.remove(call);
        self.urgent.cancel_wait(call);
    }

    /// Answers the waits on the streams of runs that have grown or been acknowledged.
    pub(super) fn check_waits(&mut self, now: Time, changed: &[RunNo]) {
        let mut next = 0;
        while let Some((&(no, ..), _)) = self.waits.receipts.range((next, 0, CallId(0))..).next() {
            next = no + 1;
            let stream = |run: &RunNo| (self.store[*run].name.kind, self.store[*run].name.origin);
            if !changed.iter().any(|run| stream(run) == stream(&no)) {
                continue;
            }
            let mut from = (no, 0, CallId(0));
            let last = (no, replicated(&self.store, no).min(self.store[no].durable()), CallId(u64::MAX));
            while let Some((&(_, end, call), receipt)) = self.waits.receipts.range(from..=last).next() {
                let verdict = self.judge(now, no, end, &receipt.clone());
                from = (no, end, CallId(call.0 + 1));
                match verdict {
                    Verdict::Replicated => self.notices.push_back(Notice::Replicated(call)),
                    Verdict::Lost => self.notices.push_back(Notice::Expired(call)),
                    Verdict::AfterGap => self.notices.push_back(Notice::Retired(call)),
                    Verdict::Moved(run, new_end) => {
                        let receipt = self.waits.remove(call).expect("it was just found");
                        self.waits.insert(call, (run, new_end), receipt);
                        next = if (run, new_end) < (no, end) { next.min(run) } else { next };
                        continue;
                    }
                    Verdict::Overtaken => continue,
                    Verdict::Unvouched => break,
                }
                self.waits.remove(call);
            }
        }
    }

    /// What has become of a record whose place a peer has acknowledged. A peer acknowledges a void too.
    fn judge(&mut self, now: Time, no: RunNo, end: u64, receipt: &Receipt) -> Verdict {
        let store = &mut self.store;
        let RunName { kind, origin, .. } = store[no].name;
        // The peer may have dropped a value at once, for a higher version from this node's lost past.
        if self.bulk.level.awaits_past(kind) {
            return Verdict::Unvouched;
        }
        let is_latest = store.schema[kind].policy == Policy::Latest;
        let voucher = needs_voucher(store, no, end).then(|| self.bulk.vouch.verdict(no, end));
        // A neighbour may know what has become of an `all` record that this disk has skipped as pruned.
        let Some(is_kept) = store.is_kept(no, end).or(voucher.flatten().filter(|_| !is_latest)) else {
            return Verdict::Unvouched;
        };
        if is_kept && !(is_latest && is_overtaken(store, no, end, receipt)) {
            match voucher {
                Some(Some(true)) if !is_latest && store.loss(no).is_forfeit(end) => return Verdict::AfterGap,
                None | Some(Some(true)) => return Verdict::Replicated,
                Some(None) => return Verdict::Unvouched,
                Some(Some(false)) => {}
            }
        }
        let own = Current { version: receipt.version, run: no, start: end, end };
        match store.current(kind, &receipt.key, origin) {
            // The team has given this value up, or skipped it for a successor that may be lost.
            Some(value) if is_kept && (value.run, value.end) == (no, end) => {
                self.repeat(now, value).map_or(Verdict::Unvouched, |(run, end)| Verdict::Moved(run, end))
            }
            Some(value) if replaces(store, value, own) => Verdict::Moved(value.run, value.end),
            // Damage has taken the value, or the one that it was dropped for.
            _ if store.wanted(kind, &receipt.key, origin) >= Some(receipt.version) => Verdict::Lost,
            // A value is raised as soon as it is overtaken, unless damage has taken it.
            Some(value)
                if !is_kept
                    && value.version > receipt.version
                    && !self.writer.versions_in_flight(kind).contains_key(&receipt.key) =>
            {
                Verdict::Lost
            }
            _ if is_latest && store.is_of_this_disk(no, end) => Verdict::Overtaken,
            _ => Verdict::Lost,
        }
    }

    /// Asks neighbours about the first record of each run that waits only for their word.
    pub(super) fn ask_vouchers(&mut self) {
        let mut next = 0;
        while let Some((&(no, ..), _)) = self.waits.receipts.range((next, 0, CallId(0))..).next() {
            next = no + 1;
            let acknowledged = (no, 0, CallId(0))..=(no, replicated(&self.store, no), CallId(u64::MAX));
            let mut ends = self.waits.receipts.range(acknowledged).map(|(&(_, end, _), _)| end);
            let is_open = |end: &u64| {
                needs_voucher(&self.store, no, *end) && self.bulk.vouch.verdict(no, *end).is_none()
            };
            if let Some(end) = ends.find(is_open) {
                self.bulk.vouch.ask(no, end, self.links.neighbours);
            }
        }
    }
}

enum Verdict {
    Replicated,
    Lost,
    /// A peer holds the record, but the team has given up an earlier one of this retired node.
    AfterGap,
    /// The wait goes on for a newer value or a copy, which ends at this place.
    Moved(RunNo, u64),
    /// A value from a lost past has overtaken it, so it is about to be written again.
    Overtaken,
    /// No neighbour has said yet whether it holds the bytes, or has returned those that are lacking here.
    Unvouched,
}

fn needs_voucher(store: &Store, no: RunNo, end: u64) -> bool {
    store.loss(no).is_forfeit(end) || !store.is_current(no) && store.known_replicated(no) < end
}

/// Whether a wait is still at the place of a value of this disk that has given way to one from a lost past, or to a
/// copy that is raised above that.
fn is_overtaken(store: &Store, no: RunNo, end: u64, Receipt { id, key, version }: &Receipt) -> bool {
    let is_written_here =
        |value: Current| store.is_of_this_disk(value.run, value.end) && store.original(value) == Some(value);
    let current = store.current(id.kind, key, id.origin);
    current.is_some_and(|value| value.version > *version && !is_written_here(value))
        && (store[no].name.boot, end) == (id.boot, id.seq)
        && store.is_of_this_disk(no, end)
}

/// Whether the current `value` of its key can stand in for `own`.
fn replaces(store: &mut Store, value: Current, own: Current) -> bool {
    value.version >= own.version
        && (value.run, value.end) != (own.run, own.end)
        && !store.voids(value.run).overlaps(&(value.start..value.end))
        && (store.is_of_this_disk(value.run, value.end) || !store.written_after(own, value.run))
}

/// The longest prefix of an own run that a peer has fsynced, for `all` with everything before it in the stream.
fn replicated(store: &Store, no: RunNo) -> u64 {
    let in_order = store.is_ordered(no);
    let has_ancestors = |node: usize| store.ancestors(no).all(|(run, len)| store[run].acked[node] >= len);
    let peers = store.teammates().iter().map(|node| node.index());
    peers
        .filter(|node| !in_order || has_ancestors(*node))
        .map(|node| store[no].acked[node])
        .max()
        .unwrap_or(0)
}
