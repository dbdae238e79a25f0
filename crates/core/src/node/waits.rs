//! Waits for replication (P2).

use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_types::{Policy, Time};

use super::Node;
use crate::store::Store;
use crate::wire::{Ancestry, RunName};
use crate::{CallId, Notice, Receipt, Refusal};

/// By run and end of the record. The value is the record's key.
#[derive(Default)]
pub struct Waits(BTreeMap<(RunNo, u64, CallId), String>);

impl Node {
    /// Answered by [`Notice::Replicated`] or [`Notice::Expired`]. Works for receipts of earlier boots too.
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
            self.urgent.wait(now, call, receipt);
            self.urgent.expire_waits(now, |notice| self.notices.push_back(notice));
            return Ok(call);
        }
        let name = RunName { kind: id.kind, origin: id.origin, boot: id.boot };
        let written = self.store.find(&name).map_or(0, |no| self.store[no].end);
        if id.seq == 0 || id.seq >> 46 != 0 || id.boot == self.store.boot && id.seq > written {
            return Err(Refusal::Invalid("this node has not given out that receipt".into()));
        }
        let (no, call) = (self.store.meet(name, Ancestry::Unknown), self.next_call());
        self.store.learn_end(no, id.seq);
        self.waits.0.insert((no, id.seq, call), receipt.key);
        self.check_waits(&[no]);
        Ok(call)
    }

    /// Forgets a wait whose caller has gone.
    pub fn cancel_wait(&mut self, call: CallId) {
        self.waits.0.retain(|(.., waiting), _| *waiting != call);
        self.urgent.cancel_wait(call);
    }

    /// Answers the waits on the streams of runs that have grown or been acknowledged.
    pub(super) fn check_waits(&mut self, changed: &[RunNo]) {
        let store = &self.store;
        let mut next = 0;
        while let Some((&(no, ..), _)) = self.waits.0.range((next, 0, CallId(0))..).next() {
            next = no + 1;
            let RunName { kind, origin, .. } = store[no].name;
            if !changed.iter().any(|run| (store[*run].name.kind, store[*run].name.origin) == (kind, origin)) {
                continue;
            }
            let covered =
                (no, 0, CallId(0))..=(no, replicated(store, no).min(store[no].durable()), CallId(u64::MAX));
            let (mut moved, mut kept) = (Vec::new(), Vec::new());
            for ((_, end, call), key) in self.waits.0.extract_if(covered, |_, _| true) {
                // A peer acknowledges a void without having its bytes.
                if !store.log.voids(no).contains(&(end - 1)) {
                    self.notices.push_back(Notice::Replicated(call));
                } else if let Some(newer) =
                    store.current(kind, &key, origin).filter(|newer| is_later(store, newer, no, end))
                {
                    moved.push(((newer.run, newer.end, call), key));
                } else if store.schema[kind].policy == Policy::Latest && store.is_of_this_disk(no, end) {
                    // A value from a lost past has overtaken it, so it is about to be written again.
                    kept.push(((no, end, call), key));
                } else {
                    self.notices.push_back(Notice::Expired(call));
                }
            }
            next = moved.iter().map(|((run, ..), _)| *run).fold(next, RunNo::min);
            self.waits.0.extend(moved.into_iter().chain(kept));
        }
    }
}

/// Whether a current value, which is whole, follows the record that ends at `end` of run `no`.
fn is_later(store: &Store, value: &crate::store::table::Current, no: RunNo, end: u64) -> bool {
    store.precedes((no, end), (value.run, value.start))
        && !store.log.voids(value.run).contains(&(value.end - 1))
}

/// The longest prefix of an own run that a peer has fsynced, for `all` with everything before it in the stream.
fn replicated(store: &Store, no: RunNo) -> u64 {
    let in_order = store.schema[store[no].name.kind].policy == Policy::All;
    let has_ancestors = |node: usize| store.ancestors(no).all(|(run, len)| store[run].acked[node] >= len);
    let peers = store.teammates().iter().map(|node| node.index());
    peers
        .filter(|node| !in_order || has_ancestors(*node))
        .map(|node| store[no].acked[node])
        .max()
        .unwrap_or(0)
}
