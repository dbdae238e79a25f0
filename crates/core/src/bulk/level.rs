//! Finds out when this node has all that a neighbour had, for each `latest` type.
//!
//! Every boot asks. The neighbour notes what it holds at that moment, and answers for each type once that much has
//! been acknowledged. A node that knows that its disk is behind refuses reads of a type until then.

use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Time, TypeId};

use super::Context;
use crate::store::Store;
use crate::wire::{Draft, Item};

const ASK_GAP: Duration = Duration::from_secs(1);

pub struct Level {
    /// The types that have not been level with a peer.
    open: Vec<TypeId>,
    /// Whether the disk is known to be behind.
    behind: bool,
    /// Tells answers to this question from those to one that was asked before the disk was known to be behind.
    epoch: u8,
    /// For each type, the nodes that have answered while they were catching up themselves.
    unsure: Vec<NodeSet>,
    asked_at: Vec<Time>,
    /// For each node, its open question.
    questions: Vec<Option<Question>>,
}

struct Question {
    epoch: u8,
    /// The runs that it had not acknowledged, and how much of each was here.
    owed: Vec<(RunNo, u64)>,
    due: bool,
}

impl Level {
    pub fn new(store: &Store) -> Self {
        let size = store.schema.team.nodes.len();
        Self {
            open: latest_types(store),
            behind: store.is_behind(),
            epoch: 0,
            unsure: vec![NodeSet::EMPTY; store.schema.types.len()],
            asked_at: vec![Time::ZERO; size],
            questions: (0..size).map(|_| None).collect(),
        }
    }

    pub fn is_level(&self, kind: TypeId) -> bool {
        !self.open.contains(&kind)
    }

    pub fn is_all_level(&self) -> bool {
        self.open.is_empty()
    }

    /// The types whose reads must wait.
    pub fn catching_up(&self) -> &[TypeId] {
        if self.behind { &self.open } else { &[] }
    }

    /// Whether this disk is behind, and has yet to regain all that any one teammate has of a type.
    pub fn awaits_past(&self, kind: TypeId) -> bool {
        self.catching_up().contains(&kind) && self.unsure[kind.index()].is_empty()
    }

    /// Starts catching up, because the store has seen signs of a past that it lacks.
    pub fn fall_behind(&mut self, store: &mut Store) {
        if self.catching_up().is_empty() {
            tracing::info!("this node's disk is behind its own past; catching up");
            (self.open, self.behind, self.epoch) = (latest_types(store), true, self.epoch.wrapping_add(1));
            self.unsure.fill(NodeSet::EMPTY);
            store.set_behind(true);
        }
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        self.questions[node.index()] = None;
    }

    pub(super) fn asked(&mut self, cx: &Context, from: NodeId, epoch: u8) {
        let question = &mut self.questions[from.index()];
        match question {
            Some(question) if question.epoch == epoch => question.due = true,
            _ => {
                let runs = cx.store.runs().filter(|(_, run)| cx.store.schema.is_bulk_latest(run.name.kind));
                let owed = runs.map(|(no, run)| (no, run.durable())).filter(|(_, held)| *held > 0).collect();
                *question = Some(Question { epoch, owed, due: true });
            }
        }
    }

    /// Crosses off what the askers have acknowledged. `has` says how much of a run a node's present boot has fsynced.
    pub(super) fn cross_off(&mut self, has: impl Fn(RunNo, NodeId) -> u64) {
        for (node, question) in (0..).map(NodeId).zip(&mut self.questions) {
            if let Some(question) = question.as_mut().filter(|question| question.due) {
                question.owed.retain(|&(no, held)| has(no, node) < held);
            }
        }
    }

    pub(super) fn answered(&mut self, cx: &mut Context, from: NodeId, epoch: u8, behind: bool, kinds: &[u8]) {
        if epoch != self.epoch {
            return;
        }
        let theirs = &cx.links.session(from).kinds;
        for kind in kinds.iter().filter_map(|kind| theirs.ours(&cx.store.schema, TypeId(*kind))) {
            self.unsure[kind.index()].insert(from);
            // One empty disk is no measure for another, unless the whole team has no more.
            if !behind || self.unsure[kind.index()].covers(cx.store.teammates()) {
                self.open.retain(|open| *open != kind);
            }
        }
        if self.open.is_empty() && std::mem::take(&mut self.behind) {
            tracing::info!("caught up");
            cx.store.set_behind(false);
        }
    }

    pub(super) fn fill(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        let overdue = listeners.iter().any(|node| self.asked_at[node.index()] + ASK_GAP <= cx.now);
        if !self.open.is_empty() && overdue && draft.push(&Item::AskLevel { epoch: self.epoch }) {
            listeners.iter().for_each(|node| self.asked_at[node.index()] = cx.now);
        }
        let behind = !self.catching_up().is_empty();
        for node in listeners.iter() {
            let Some(question) = self.questions[node.index()].as_mut().filter(|question| question.due) else {
                continue;
            };
            let mut kinds = latest_types(cx.store);
            kinds.retain(|kind| question.owed.iter().all(|(no, _)| cx.store[*no].name.kind != *kind));
            let kinds: Vec<u8> = kinds.into_iter().map(|kind| kind.0).collect();
            question.due = !kinds.is_empty()
                && !draft.push(&Item::Level { node, epoch: question.epoch, behind, kinds: &kinds });
        }
    }
}

fn latest_types(store: &Store) -> Vec<TypeId> {
    store.schema.ids().filter(|kind| store.schema.is_bulk_latest(*kind)).collect()
}
