//! Learns the boots of a stream from teammates, and tells them.
//!
//! Invariant: a node that stores a byte knows every boot before it. So no link is lost while bytes that need it survive.
//!
//! A label gives a boot and its parent. If that parent is not known here, the boot waits in memory while the sender is
//! asked for the boots before it, newest first. Once they reach a known boot or the start of a chain, the store takes
//! them all, oldest first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rille_log::RunNo;
use rille_store::Store;
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::{Ancestry, Boots, Draft, Item, RunName};
use rustc_hash::FxHashMap;

/// Bounds the memory of the boots that wait. A year of a team of eight has a quarter of this.
const MOST_WAITING: usize = 1 << 20;
/// A question asks for this many times the boots that wait already, so that a short absence costs a short list.
const GROWTH: usize = 8;

#[derive(Default)]
pub struct Lineage {
    /// What has been heard of boots that the store has yet to take.
    waiting: FxHashMap<RunName, Ancestry>,
    /// The newest boots of those chains.
    tips: BTreeSet<RunName>,
    /// For each node, the boots to ask it about and those to tell it about, each with the most rows of the list.
    questions: BTreeMap<(NodeId, RunName), u8>,
    answers: BTreeMap<(NodeId, RunName), u8>,
    /// How often each neighbour has been sent each list. One that asks again gets it in two frames: its question follows
    /// a frame that arrived, and a link may lose every second one.
    lists_sent: BTreeMap<(NodeId, RunName), u32>,
    /// The boots that were asked about lately, and until when an answer may be on its way.
    awaited: BTreeMap<RunName, Time>,
}

impl Lineage {
    /// Takes what `from` says precedes a boot. If this node knows better, it says so.
    pub fn hear(&mut self, store: &Store, from: NodeId, name: RunName, ancestry: Ancestry) {
        // Only this boot can start a run of its own.
        if (name.origin, name.boot) == (store.me, store.boot) {
            return;
        }
        match store.ancestries(name).next() {
            Some(known) if known.is_better_than(ancestry) => self.asked(from, name, GROWTH as u8),
            Some(known) if !ancestry.is_better_than(known) => {}
            known => {
                if self.waiting.len() >= MOST_WAITING {
                    *self = Self::default();
                }
                self.tips.extend(known.map(|_| name));
                let heard = self.waiting.entry(name).or_insert(ancestry);
                if ancestry.is_better_than(*heard) {
                    *heard = ancestry;
                }
            }
        }
    }

    /// Whether the store has yet to take what has been heard of a boot.
    pub fn is_waiting(&self, name: RunName) -> bool {
        self.waiting.contains_key(&name)
    }

    /// Gives the store a boot and all that wait before it, or else asks `from` for the first that is missing.
    /// Returns the boot's run.
    pub fn enter(&mut self, store: &mut Store, from: NodeId, tip: RunName) -> Option<RunNo> {
        let (mut chain, mut next) = (Vec::new(), Some(tip));
        while let Some(name) = next
            && let Some(&ancestry) = self.waiting.get(&name)
        {
            chain.push((name, ancestry));
            next = ancestry.parent().map(|(boot, _)| RunName { boot, ..name });
            // No honest node names a descendant as a boot's parent.
            if chain.len() > self.waiting.len() {
                return None;
            }
        }
        if let Some(missing) = next.filter(|name| store.find(name).is_none()) {
            self.tips.insert(tip);
            self.ask(from, missing, chain.len());
            return None;
        }
        self.tips.remove(&tip);
        for (name, ancestry) in chain.into_iter().rev() {
            self.waiting.remove(&name);
            store.meet(name, ancestry);
        }
        if self.waiting.is_empty() {
            self.waiting = FxHashMap::default();
        }
        store.find(&tip)
    }

    /// Takes a list. Returns the runs of the boots that were waiting for it.
    pub fn take_list(
        &mut self,
        store: &mut Store,
        from: NodeId,
        first: RunName,
        list: &[Ancestry],
    ) -> Vec<RunNo> {
        let mut name = first;
        for ancestry in list {
            self.hear(store, from, name, *ancestry);
            let Some((boot, _)) = ancestry.parent() else { break };
            name.boot = boot;
        }
        self.questions.retain(|(_, name), _| *name != first);
        let is_of_stream = |tip: &RunName| (tip.kind, tip.origin) == (first.kind, first.origin);
        let tips: Vec<_> = self.tips.iter().copied().filter(is_of_stream).collect();
        tips.into_iter().filter_map(|tip| self.enter(store, from, tip)).collect()
    }

    /// Plans to ask `node` what precedes a boot, for which `waiting` later ones wait.
    pub fn ask(&mut self, node: NodeId, name: RunName, waiting: usize) {
        if !self.awaited.contains_key(&name) {
            self.questions.insert((node, name), (waiting.max(1) * GROWTH).min(255) as u8);
        }
    }

    pub fn asked(&mut self, node: NodeId, name: RunName, most: u8) {
        self.answers.insert((node, name), most);
    }

    /// Whether anything is to be said to `nodes`.
    pub fn has_news(&self, nodes: NodeSet) -> bool {
        self.questions.keys().chain(self.answers.keys()).any(|(node, _)| nodes.contains(*node))
    }

    /// Lets unanswered questions be asked again, which the next label that needs them does.
    pub fn expire(&mut self, now: Time, neighbours: NodeSet) {
        self.awaited.retain(|_, until| now < *until);
        self.questions.retain(|(node, _), _| neighbours.contains(*node));
        self.answers.retain(|(node, _), _| neighbours.contains(*node));
        self.lists_sent.retain(|(node, _), _| neighbours.contains(*node));
    }

    /// `patience`: how long an answer may take.
    pub fn fill(
        &mut self,
        store: &Store,
        now: Time,
        patience: Duration,
        listeners: NodeSet,
        draft: &mut Draft,
    ) {
        self.questions.retain(|&(node, name), &mut most| {
            let is_sent =
                listeners.contains(node) && draft.push(&Item::Boots(Boots::Ask { node, name, most }));
            self.awaited.extend(is_sent.then_some((name, now + patience)));
            !is_sent
        });
        let mut told = Vec::new();
        self.answers.retain(|&(node, name), &mut most| {
            let fitting = draft.room().saturating_sub(Boots::LIST_BYTES) / Boots::ROW_BYTES;
            if !listeners.contains(node) || fitting == 0 {
                return true;
            }
            let ancestries: Vec<_> = store.ancestries(name).take(fitting.min(most.into())).collect();
            if ancestries.is_empty() {
                return false;
            }
            if !told.contains(&name) {
                draft.push(&Item::Boots(Boots::List { name, ancestries }));
                told.push(name);
            }
            let sent = self.lists_sent.entry((node, name)).or_default();
            *sent += 1;
            sent.is_multiple_of(2)
        });
    }
}
