//! Gets a new or emptied node the records that its neighbours have pruned, or shows that no voter or member holds them.
//!
//! Its *recall* goes round the team, one for each stream at a time. A node that has none of the bytes to give signs it. The asker
//! skips them once every keeper has signed, and no timer stands in for that. A node that holds their start says so instead.
//! Those between the two then need again what they have pruned or skipped, and carry it, across sleeps too.
//!
//! A node that is a copy for an absent teammate, by its role or as a custodian, fetches in the same way what it passed before it was one.
//!
//! Only the asker begins a round, and the highest round wins. It ends one by signing for everybody.

use std::collections::BTreeSet;
use std::ops::Range;

use rille_log::RunNo;
use rille_store::{Section, Store};
use rille_types::{BootId, NodeId, NodeSet, Time, TypeId};
use rille_wire::{Draft, Item, RecallItem};
use serde::{Deserialize, Serialize};

use super::gossip::{Gossip, Merge};
use super::holes::PATIENCE;
use crate::{Bulk, Context};

/// A stream, and the node that asks about it.
type Key = (TypeId, NodeId, NodeId);

pub struct Recalls {
    known: Gossip<Key, Recall>,
    /// When an open one was last repeated, in case a telling was lost.
    repeated_at: Time,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Recall {
    round: (u64, BootId),
    run: RunNo,
    range: Range<u64>,
    signed: NodeSet,
    holders: NodeSet,
}

impl Merge for Recall {
    const REPEATS: u8 = 1;

    /// Signatures hold for the bytes that all signers lack, so within a round the range only shrinks.
    fn merge(&mut self, heard: Self) -> bool {
        let differs = (self.round, self.signed, self.holders) != (heard.round, heard.signed, heard.holders);
        if heard.round > self.round {
            *self = heard;
        } else if (heard.round, heard.run, heard.range.start) == (self.round, self.run, self.range.start) {
            self.range.end = self.range.end.min(heard.range.end);
            (self.signed, self.holders) = (self.signed | heard.signed, self.holders | heard.holders);
        } else if heard.round == self.round {
            return false;
        }
        differs
    }
}

impl Recall {
    fn is_open(&self, store: &Store) -> bool {
        !self.signed.covers(store.schema.team.everyone() - store.retired)
    }

    /// The teammates without whose signatures this node, as the asker, skips nothing.
    fn awaited(&self, store: &Store) -> NodeSet {
        let origin = NodeSet::of(store[self.run].name.origin) & store.awaited();
        let needed = match store.is_guest() && !store.is_carried(self.run) {
            true => store.keeping_for_me(self.run),
            false => store.keepers(self.run) | origin,
        };
        (needed | (self.holders & store.awaited())) - self.signed
    }
}

fn key_of(store: &Store, no: RunNo, asker: NodeId) -> Key {
    (store[no].name.kind, store[no].name.origin, asker)
}

/// Each with its asker.
fn saved(store: &Store) -> Vec<(NodeId, Recall)> {
    store.load(Section::Recalls, &[]).unwrap_or_default()
}

impl Recalls {
    /// With the open ones, whose signers and carriers may never all be awake at once.
    pub fn load(store: &Store, now: Time) -> Self {
        let known = saved(store)
            .into_iter()
            .filter(|(_, recall)| store.get(recall.run).is_some_and(|run| recall.range.end <= run.end));
        let mut recalls = Self { known: Gossip::default(), repeated_at: Time::ZERO };
        known.for_each(|(asker, recall)| {
            _ = recalls.known.hear(now, key_of(store, recall.run, asker), recall)
        });
        recalls
    }

    /// Has the open ones told to nodes that have come into range.
    pub fn arrived(&mut self, store: &Store, nodes: NodeSet) {
        let open = self.known.range(..).filter(|(_, recall)| recall.fact.is_open(store));
        open.for_each(|(_, recall)| recall.untold.add(nodes));
    }
}

impl Bulk {
    /// Asks the team for the bytes that are `gone` from the neighbours. Returns those of which it is known that nobody holds them.
    pub(super) fn recall(&mut self, cx: &Context, no: RunNo, gone: Range<u64>) -> Option<Range<u64>> {
        let (store, key) = (&*cx.store, key_of(cx.store, no, cx.store.me));
        let last = self.recalls.known.get(&key).map(|last| last.fact.clone());
        // The asker signs last, so one with its signature is over, or is that of a lost disk.
        let own = last.clone().filter(|last| !last.signed.contains(store.me));
        if let Some(own) = own.clone().filter(|own| store[own.run].prefix() == own.range.start) {
            let is_answered = own.awaited(store).is_empty() && own.signed.covers(cx.suppliers(no));
            return (own.run == no && is_answered).then_some(own.range);
        }
        let round = (last.map_or(0, |last| last.round.0 + 1), store.boot);
        let holders = own.filter(|own| own.run == no).map_or(NodeSet::EMPTY, |own| own.holders - own.signed);
        self.recalls.known.hear(
            cx.now,
            key,
            Recall { round, run: no, range: gone, signed: NodeSet::EMPTY, holders },
        );
        self.teller.hasten(cx.now, cx.links.neighbours);
        None
    }

    pub(crate) fn take_recall(&mut self, cx: &mut Context, from: NodeId, item: &RecallItem) {
        let &RecallItem { asker, round, signed, holders, .. } = item;
        let parts = self.resolve_range(cx, from, &item.run, &item.range);
        let (store, me, everyone) = (&*cx.store, cx.store.me, cx.store.schema.team.everyone());
        let Some((no, range)) =
            parts.into_iter().next().filter(|(no, _)| store.has_records(*no) && everyone.contains(asker))
        else {
            return;
        };
        let key = key_of(store, no, asker);
        let is_new = self.recalls.known.get(&key).is_none_or(|known| known.fact.round < round);
        let rumour = self.recalls.known.hear(cx.now, key, Recall { round, run: no, range, signed, holders });
        if asker == me && is_new {
            rumour.fact.signed |= everyone;
        }
        self.answer_recall(cx, key);
    }

    /// Signs a teammate's recall, or says that its first byte is here. Ends an own one that is needed no more.
    fn answer_recall(&mut self, cx: &Context, key @ (.., asker): Key) {
        let (store, me) = (&*cx.store, cx.store.me);
        let Some(rumour) = self.recalls.known.get_mut(&key).filter(|it| !it.fact.signed.contains(me)) else {
            return;
        };
        let (before, Recall { run: no, range, signed, holders, .. }) =
            (rumour.fact.clone(), &mut rumour.fact);
        if asker == me {
            let (prefix, nodes) = (store[*no].prefix(), &self.views[*no as usize].nodes);
            if prefix != range.start && nodes.iter().all(|node| node.pruned <= prefix) {
                *signed |= store.schema.team.everyone();
            }
        } else {
            // Otherwise each hole between pieces that both hold would take a round of its own.
            let is_known = cx.links.peer(asker).session.as_ref().is_some_and(|it| it.boot == before.round.1);
            let is_news = |held: &&Range<u64>| {
                !is_known || self.views[*no as usize].spread.lacking((*held).clone(), asker) > 0
            };
            // A holder that prunes behind the asker stays one, or each stride would take a round of its own.
            let is_serving = holders.contains(me) && store.has_carriers(*no);
            let place = range.start.max(if is_serving { store[*no].ack(asker).to } else { 0 });
            let is_ahead = place > range.start && store.held(*no).contains(&place);
            match store.held(*no).overlapping(&*range).find(is_news).map_or(range.end, |held| held.start) {
                first_held if first_held <= range.start || is_ahead => holders.insert(me),
                first_held => {
                    range.end = first_held;
                    signed.insert(me);
                    // The asker's settings may not name them yet.
                    if store.named_observers(*no).contains(asker) {
                        *holders |= store.custodians(*no) - *signed;
                    }
                }
            }
        }
        if rumour.fact != before {
            rumour.retell();
            self.teller.hasten(cx.now, cx.links.neighbours);
        }
    }

    /// Signs for the absent nodes other than custodians, if an observer asks for bytes that they are known not to keep for it.
    fn excuse_absent(&mut self, cx: &Context, key @ (.., asker): Key) {
        let (store, Some(rumour)) = (&*cx.store, self.recalls.known.get_mut(&key)) else { return };
        let Recall { run: no, range, signed, holders, .. } = &mut rumour.fact;
        let custodians = store.schema[store[*no].name.kind].custodians();
        let absent = (store.keeping_for_observers(*no) & store.out_of_reach())
            - (custodians | *holders | *signed | NodeSet::of(asker));
        let ends = absent.iter().map(|node| (node, store.unkept_end(*no, asker, node)));
        let excused: Vec<_> = ends.filter(|(_, end)| range.start < *end).collect();
        if !excused.is_empty() && store.named_observers(*no).contains(asker) {
            range.end = excused.iter().map(|(_, end)| *end).fold(range.end, u64::min);
            excused.into_iter().for_each(|(node, _)| signed.insert(node));
            rumour.retell();
            self.teller.hasten(cx.now, cx.links.neighbours);
        }
    }

    /// Keeps the answers true, repeats one that is open, and has this node carry what others have recalled.
    pub(super) fn tend_recalls(&mut self, cx: &mut Context) {
        let (me, retired) = (cx.store.me, cx.store.retired);
        let Recalls { known, repeated_at } = &mut self.recalls;
        known
            .retain(|&(.., asker), recall| asker == me || !recall.is_old(cx.now) && !retired.contains(asker));
        let open = known.range(..).filter(|(_, recall)| recall.fact.is_open(cx.store));
        let open: Vec<_> = open.map(|(key, recall)| (recall.told_at, *key)).collect();
        if let Some((_, key)) = open.iter().min().filter(|_| *repeated_at + PATIENCE <= cx.now) {
            *repeated_at = cx.now;
            known.get_mut(key).into_iter().for_each(|recall| recall.untold.add(cx.store.teammates()));
        }
        let mut others = Vec::new();
        for (_, key @ (.., asker)) in open {
            self.answer_recall(cx, key);
            self.excuse_absent(cx, key);
            let recall = self.recalls.known.get(&key).map(|recall| recall.fact.clone());
            others.extend(recall.filter(|recall| recall.is_open(cx.store)).map(|recall| (asker, recall)));
        }
        if saved(cx.store) != others {
            cx.store.save(Section::Recalls, &[], &others);
        }
        others.retain(|(asker, _)| cx.store.awaited().contains(*asker));
        let has_part = |no: &RunNo| {
            cx.store.has_recalled(*no) || cx.store.has_arrears(*no) || cx.store.keeps_for_observers(*no)
        };
        let carried = cx.store.bulk_runs().map(|(no, _)| no).filter(has_part);
        for no in carried.chain(others.iter().map(|(_, recall)| recall.run)).collect::<BTreeSet<_>>() {
            let origin = cx.store[no].name.origin;
            cx.store.clear_arrears(no, self.views[no as usize].nodes[origin.index()].pruned);
            let parts = others.iter().filter(|(_, recall)| recall.run == no);
            let parts =
                parts.map(|(asker, recall)| self.part_in(cx, *asker, recall)).chain(self.own_parts(cx, no));
            let (kept, needed) = parts.fold((u64::MAX, u64::MAX), |a, b| (a.0.min(b.0), a.1.min(b.1)));
            let prefix = cx.store[no].prefix();
            cx.store.set_recalled(no, kept, needed);
            if cx.store[no].prefix() != prefix {
                self.introduce(cx, no);
            }
        }
    }

    /// From which byte on this node keeps what it has of a recall, and from which on it fetches the rest.
    fn part_in(&self, cx: &Context, asker: NodeId, recall: &Recall) -> (u64, u64) {
        let (start, view) = (recall.range.start, &self.views[recall.run as usize]);
        let holders = (recall.holders - recall.signed) & cx.store.teammates();
        let holders = holders - cx.links.out_of_reach(cx.now, holders);
        if !cx.links.out_of_reach(cx.now, NodeSet::of(asker)).is_empty() {
            // It may be the one that drives there.
            return (start, if holders.is_empty() { u64::MAX } else { start });
        }
        let first_need = |nodes: NodeSet| {
            nodes.iter().map(|node| view.nodes[node.index()].prefix.max(start)).min().unwrap_or(u64::MAX)
        };
        let neighbours = cx.suppliers(recall.run);
        let is_behind = |node: &NodeId| {
            holders.iter().any(|holder| {
                holder != *node && cx.links.hops_to(cx.now, holder) < cx.links.hops_from(*node, holder)
            })
        };
        let behind = (neighbours & view.known).iter().filter(is_behind).collect();
        // A way to the asker can outlast it, and a neighbour needs the bytes only once it has heard who holds them.
        let kept = if cx.store.has_room_to_spare() { start } else { first_need(neighbours) };
        (kept, first_need(behind))
    }

    /// The same for this node's arrears, and for its custody. Teammates in reach get those bytes without it.
    fn own_parts(&self, cx: &Context, no: RunNo) -> impl Iterator<Item = (u64, u64)> + use<> {
        let (store, view) = (&*cx.store, &self.views[no as usize]);
        let part = |lacking: NodeSet, senders: NodeSet| {
            let unheld = store.unheld(no, store.acked_by(no, lacking & store.out_of_reach())..u64::MAX);
            let first_held = |node: NodeId| {
                let pruned = view.nodes[node.index()].pruned;
                let first = unheld.overlapping(pruned..u64::MAX).next()?.start.max(pruned);
                view.spread.at(first).done.contains(node).then_some(first)
            };
            let senders = senders & cx.suppliers(no) & store.owed_to(no);
            (store.acked_by(no, lacking), senders.iter().filter_map(first_held).min().unwrap_or(u64::MAX))
        };
        let arrears = store.has_arrears(no).then(|| part(store.keepers(no), store.teammates()));
        let relieved = || store.keeping_for_observers(no) - store.custodians(no);
        let custody = store.keeps_for_observers(no).then(|| part(store.awaited_observers(no), relieved()));
        arrears.into_iter().chain(custody)
    }

    /// The teammates that this node's recalls have long been waiting for.
    pub fn awaited_by_recalls(&self, store: &Store, now: Time) -> NodeSet {
        let standing = store.bulk_runs().filter(|(no, _)| self.holes.stands(now, *no));
        let own = standing.filter_map(|(no, _)| self.recalls.known.get(&key_of(store, no, store.me)));
        let overdue = own.filter(|recall| recall.heard_at + PATIENCE * 2 < now);
        overdue.fold(NodeSet::EMPTY, |nodes, recall| nodes | recall.fact.awaited(store))
    }

    pub(crate) fn fill_recalls(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        self.recalls.known.tell(cx.now, listeners, cx.links.neighbours, |&(.., asker), recall| {
            let Recall { round, run: no, range, signed, holders } = recall.clone();
            let item = |run| Item::Recall(RecallItem { asker, round, run, range, signed, holders });
            self.names.push(cx.store, no, listeners, draft, item)
        });
    }
}
