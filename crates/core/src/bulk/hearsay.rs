//! Passes acknowledgements on, so that a node learns of receipt several hops away.
//!
//! Only pruning and the figures of what is owed depend on this, so it is slow, and rides in frames that leave anyway.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Time};

use super::{Bulk, Context};
use crate::wire::{Draft, Item};

const GAP: Duration = Duration::from_secs(2);
/// Each time: this many acknowledgements that have changed, and this many others, for those who were away.
const CHANGED: usize = 4;
const OTHERS: usize = 1;

pub struct Hearsay {
    /// Each with the nodes that have yet to be told.
    changed: BTreeMap<(RunNo, NodeId), NodeSet>,
    /// For each outlet.
    rounds: Vec<Round>,
    /// The runs of this node's own whose acknowledgements have changed.
    own: Vec<RunNo>,
}

/// How far one outlet has got.
#[derive(Clone, Default)]
struct Round {
    last_changed: Option<(RunNo, NodeId)>,
    /// Counts through all pairs of run and node.
    turn: usize,
    sent_at: Time,
}

impl Hearsay {
    pub fn new(outlets: usize) -> Self {
        Self { changed: BTreeMap::new(), rounds: vec![Round::default(); outlets], own: Vec::new() }
    }

    pub fn note_own(&mut self, no: RunNo) {
        if !self.own.contains(&no) {
            self.own.push(no);
        }
    }
}

impl Bulk {
    /// Takes a node's own word for what it has fsynced. That may be less than before.
    pub(super) fn acknowledge(&mut self, cx: &mut Context, no: RunNo, node: NodeId, acked: u64) {
        if cx.store.set_acked(no, node, acked) {
            self.hearsay.changed.insert((no, node), cx.store.schema.team.everyone());
            if cx.store[no].name.origin == cx.store.me {
                self.hearsay.note_own(no);
            }
        }
    }

    /// The own runs whose acknowledgements have changed since the last call.
    pub fn take_acknowledged(&mut self) -> Vec<RunNo> {
        std::mem::take(&mut self.hearsay.own)
    }

    pub(super) fn take_hearsay(&mut self, cx: &mut Context, no: RunNo, node: NodeId, acked: u64) {
        let first_hand = cx.links.heard.contains(node) || !cx.store.teammates().contains(node);
        if !first_hand && acked > cx.store[no].acked[node.index()] {
            self.acknowledge(cx, no, node, acked);
        }
    }

    pub(super) fn fill_hearsay(
        &mut self,
        cx: &Context,
        outlet: usize,
        listeners: NodeSet,
        draft: &mut Draft,
    ) {
        let (changed, round) = (&mut self.hearsay.changed, &mut self.hearsay.rounds[outlet]);
        let size = cx.store.schema.team.nodes.len();
        if cx.now < round.sent_at + GAP.max(self.tempo.idle_beacon) || draft.room() < 64 {
            return;
        }
        round.sent_at = cx.now;
        let unheard_by = |node| cx.store.teammates() - cx.links.session(node).hears - NodeSet::of(node);
        let unheard = listeners.iter().fold(NodeSet::EMPTY, |nodes, listener| nodes | unheard_by(listener));
        let is_news = |&(no, node): &(RunNo, NodeId)| {
            let run = cx.store.get(no).filter(|run| cx.store.schema.is_bulk(run.name.kind));
            unheard.contains(node) && run.is_some_and(|run| (1..u64::MAX).contains(&run.acked[node.index()]))
        };
        changed.retain(|pair, untold| {
            if !is_news(pair) {
                *untold -= listeners;
            }
            !(*untold & cx.links.neighbours).is_empty()
        });
        let after = round.last_changed.map_or(Bound::Unbounded, Bound::Excluded);
        let untold =
            changed.range((after, Bound::Unbounded)).filter(|(_, untold)| !(**untold & listeners).is_empty());
        let mut news: Vec<_> = untold.map(|(pair, _)| *pair).take(CHANGED).collect();
        round.last_changed = news.get(CHANGED - 1).copied();
        let pairs = cx.store.run_count() * size;
        let next_pair = |_| {
            round.turn = (round.turn + 1) % pairs;
            ((round.turn / size) as RunNo, NodeId((round.turn % size) as u8))
        };
        news.extend((0..pairs.min(256)).map(next_pair).filter(is_news).take(OTHERS));
        for (no, node) in news {
            let acked = cx.store[no].acked[node.index()];
            if self.names.push(cx.store, no, listeners, draft, |run| Item::Hearsay { run, node, acked })
                && let Some(untold) = changed.get_mut(&(no, node))
            {
                *untold &= cx.links.neighbours - listeners;
            }
        }
    }
}
