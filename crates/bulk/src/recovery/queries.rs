//! Asks the whole team about a place that a client has presented, and that its node does not know.
//!
//! A node that knows the place introduces its run, which is how any run spreads. One that does not signs the query and
//! carries it on. A query changes nothing in any stream: its only effect is that the asker stops waiting.
//! As in an inquiry, newcomers sign first.

use rille_store::Store;
use rille_types::{BootId, NodeSet, Time};
use rille_wire::{Boots, Draft, Item, RecordId};

use super::gossip::{Gossip, Merge};
use super::holes::PATIENCE;
use crate::{Bulk, Context};

/// How many of its own queries a node has open at once. A token has about two marks for each stream.
const MOST_OWN: usize = 64;

#[derive(Default)]
pub struct Queries {
    /// By place, and by the boot in which the asker began to ask.
    known: Gossip<(RecordId, BootId), Query>,
    /// When open queries were last repeated, in case a telling was lost.
    repeated_at: Time,
}

struct Query {
    signed: NodeSet,
}

impl Merge for Query {
    const REPEATS: u8 = 0;

    fn merge(&mut self, heard: Self) -> bool {
        let differs = self.signed != heard.signed;
        self.signed |= heard.signed;
        differs
    }
}

/// The teammates whose signatures end a query of this node.
fn awaited(store: &Store) -> NodeSet {
    store.teammates() - store.excusable()
}

impl Bulk {
    pub(crate) fn take_query(&mut self, cx: &Context, key @ (place, _): (RecordId, BootId), signed: NodeSet) {
        if let Some((no, _)) = cx.store.locate(place) {
            cx.links.neighbours.iter().for_each(|node| self.names.retell_run(node, no));
            self.queries.known.remove(&key);
            return self.introduce(cx, no);
        }
        let known = &mut self.queries.known;
        if known.len() < MOST_OWN * cx.store.schema.team.nodes.len() || known.get(&key).is_some() {
            let query = known.hear(cx.now, key, Query { signed });
            // A query without a signature is this node's own.
            let is_turn = signed.is_empty() || cx.store.may_sign_after(query.fact.signed | cx.store.retired);
            if is_turn && !query.fact.signed.contains(cx.store.me) {
                query.fact.signed.insert(cx.store.me);
                query.retell();
            }
        }
    }

    /// Starts this node's queries, and ends those that have their answers.
    pub(crate) fn tend_queries(&mut self, cx: &mut Context) {
        let (teammates, awaited) = (cx.store.teammates(), awaited(cx.store));
        let is_found = |(place, _): &(RecordId, BootId)| cx.store.locate(*place).is_some();
        for key in self.queries.known.range(..).map(|(key, _)| *key).filter(is_found).collect::<Vec<_>>() {
            self.take_query(cx, key, NodeSet::EMPTY);
        }
        let (found, open): (Vec<_>, Vec<_>) = cx.store.queries().partition(is_found);
        found.into_iter().for_each(|(place, _)| cx.store.end_query(place, NodeSet::EMPTY));
        for key in open.into_iter().take(MOST_OWN) {
            match self.queries.known.get(&key) {
                Some(query) if query.fact.signed.covers(awaited) => {
                    cx.store.end_query(key.0, query.fact.signed)
                }
                Some(query) => cx.store.note_denials(key.0, query.fact.signed),
                None => self.take_query(cx, key, NodeSet::EMPTY),
            }
        }
        let Queries { known, repeated_at } = &mut self.queries;
        known.retain(|_, query| !query.is_old(cx.now));
        if known.len() >= MOST_OWN * teammates.len() {
            known.retain(|_, query| !query.fact.signed.covers(cx.store.awaited()));
        }
        if *repeated_at + PATIENCE <= cx.now {
            *repeated_at = cx.now;
            for (_, query) in known.range(..) {
                query.untold.add((teammates & cx.links.neighbours) - query.fact.signed);
            }
            // A neighbour that has signed may have more signatures by now.
            let open = known.range(..).filter(|(_, query)| !query.fact.signed.covers(cx.store.awaited()));
            if let Some((_, query)) = open.min_by_key(|(_, query)| query.told_at) {
                query.untold.add(teammates);
            }
        }
    }

    /// The teammates whose answers this node's queries have long been waiting for.
    pub fn awaited_by_queries(&self, store: &Store, now: Time) -> NodeSet {
        let own = store.queries().filter_map(|key| self.queries.known.get(&key));
        let overdue = own.filter(|query| query.heard_at + PATIENCE * 2 < now);
        overdue.fold(NodeSet::EMPTY, |nodes, query| nodes | (awaited(store) - query.fact.signed))
    }

    /// Has the open queries told to nodes that have come into range.
    pub(crate) fn retell_queries(&mut self, cx: &Context, nodes: NodeSet) {
        let open =
            self.queries.known.range(..).filter(|(_, query)| !query.fact.signed.covers(cx.store.teammates()));
        open.for_each(|(_, query)| query.untold.add(nodes));
    }

    pub(crate) fn fill_queries(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        self.queries.known.tell(
            cx.now,
            listeners,
            cx.links.neighbours,
            |&(place, asked_in), &Query { signed }| {
                draft.push(&Item::Boots(Boots::Query {
                    name: place.into(),
                    seq: place.seq,
                    asked_in,
                    signed,
                }))
            },
        );
    }
}
