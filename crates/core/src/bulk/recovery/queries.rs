//! Asks the whole team about a place that a client has presented, and that its node does not know.
//!
//! A node that knows the place introduces its run, which is how any run spreads. One that does not signs the query and
//! carries it on. A query changes nothing in any stream: its only effect is that the asker stops waiting.
//! As in an inquiry, newcomers sign first.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{BootId, NodeSet, Time};

use super::holes::PATIENCE;
use crate::RecordId;
use crate::bulk::{Bulk, Context};
use crate::store::Store;
use crate::wire::{Boots, Draft, Item};

/// How long a node carries a query for others: the longest that teammates are meant to be apart.
const LIFETIME: Duration = Duration::from_secs(6 * 3600);
/// How many of its own queries a node has open at once. A token has about two marks for each stream.
const MOST_OWN: usize = 64;

#[derive(Default)]
pub struct Queries {
    /// By place, and by the boot in which the asker began to ask.
    known: BTreeMap<(RecordId, BootId), Query>,
    /// When open queries were last repeated, in case a telling was lost.
    repeated_at: Time,
}

struct Query {
    signed: NodeSet,
    heard_at: Time,
    told_at: Time,
    /// The nodes that have yet to be told.
    untold: NodeSet,
}

impl Bulk {
    pub(in crate::bulk) fn take_query(
        &mut self,
        cx: &Context,
        key @ (place, _): (RecordId, BootId),
        signed: NodeSet,
    ) {
        if let Some((no, _)) = cx.store.locate(place) {
            cx.links.neighbours.iter().for_each(|node| self.names.retell_run(node, no));
            self.queries.known.remove(&key);
            return self.introduce(cx, no);
        }
        let team = cx.store.schema.team.everyone();
        if self.queries.known.len() < MOST_OWN * team.len() || self.queries.known.contains_key(&key) {
            let fresh =
                Query { signed: NodeSet::EMPTY, heard_at: cx.now, told_at: cx.now, untold: NodeSet::EMPTY };
            let query = self.queries.known.entry(key).or_insert(fresh);
            let mut all = query.signed | signed;
            // A query without a signature is this node's own.
            if signed.is_empty() || cx.store.may_sign_after(all | cx.store.retired) {
                all.insert(cx.store.me);
            }
            if all != query.signed || all != signed {
                query.untold = team;
            }
            query.signed = all;
        }
    }

    /// Starts this node's queries, and ends those that have their answers.
    pub(in crate::bulk) fn tend_queries(&mut self, cx: &mut Context) {
        let teammates = cx.store.teammates();
        let is_found = |(place, _): &(RecordId, BootId)| cx.store.locate(*place).is_some();
        for key in self.queries.known.keys().copied().filter(is_found).collect::<Vec<_>>() {
            self.take_query(cx, key, NodeSet::EMPTY);
        }
        let (found, open): (Vec<_>, Vec<_>) = cx.store.queries().partition(is_found);
        found.into_iter().for_each(|(place, _)| cx.store.end_query(place));
        for key in open.into_iter().take(MOST_OWN) {
            match self.queries.known.get(&key) {
                Some(query) if query.signed.covers(teammates) => cx.store.end_query(key.0),
                Some(query) => cx.store.note_denials(key.0, query.signed),
                None => self.take_query(cx, key, NodeSet::EMPTY),
            }
        }
        let Queries { known, repeated_at } = &mut self.queries;
        known.retain(|_, query| cx.now < query.heard_at + LIFETIME);
        if known.len() >= MOST_OWN * teammates.len() {
            known.retain(|_, query| !query.signed.covers(teammates));
        }
        if *repeated_at + PATIENCE <= cx.now {
            *repeated_at = cx.now;
            known
                .values_mut()
                .for_each(|query| query.untold |= (teammates & cx.links.neighbours) - query.signed);
            // A neighbour that has signed may have more signatures by now.
            let open = known.values_mut().filter(|query| !query.signed.covers(teammates));
            open.min_by_key(|query| query.told_at).into_iter().for_each(|query| query.untold = teammates);
        }
    }

    /// The teammates whose answers this node's queries have long been waiting for.
    pub fn awaited_by_queries(&self, store: &Store, now: Time) -> NodeSet {
        let own = store.queries().filter_map(|key| self.queries.known.get(&key));
        let overdue = own.filter(|query| query.heard_at + PATIENCE * 2 < now);
        overdue.fold(NodeSet::EMPTY, |nodes, query| nodes | (store.teammates() - query.signed))
    }

    /// Has the open queries told to nodes that have come into range.
    pub(in crate::bulk) fn retell_queries(&mut self, cx: &Context, nodes: NodeSet) {
        let open = self.queries.known.values_mut().filter(|query| !query.signed.covers(cx.store.teammates()));
        open.for_each(|query| query.untold |= nodes);
    }

    pub(in crate::bulk) fn fill_queries(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        for (&(place, asked_in), query) in &mut self.queries.known {
            let item = Boots::Query { name: place.into(), seq: place.seq, asked_in, signed: query.signed };
            if !(query.untold & listeners).is_empty() && draft.push(&Item::Boots(item)) {
                (query.untold, query.told_at) = (query.untold - listeners, cx.now);
            }
        }
    }
}
