//! Passes acknowledgements on, so that a node learns of receipt several hops away.
//!
//! Pruning, carriers and waits for a distant node depend on this. It is slow, and rides in frames that leave anyway.
//!
//! An acknowledgement that is passed on only rises, except in a run with carriers, which must learn that a keeper has
//! lost its disk. There a neighbour that sees one fall counts a *setback*, and figures with fewer are ignored. Whoever
//! tells one is told the count, which it may have lost with its own disk.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Time};

use super::translate::Stretch;
use super::{Bulk, Context};
use crate::store::Run;
use crate::wire::{Draft, Item};

const GAP: Duration = Duration::from_secs(2);
/// For this long after nodes meet, a link that seems to work one way has most likely just not been reported yet.
const MEETING: Duration = Duration::from_secs(4);
/// Each time: this many acknowledgements that have changed, and this many others, for those who were away.
const CHANGED: usize = 4;
const OTHERS: usize = 1;

pub struct Hearsay {
    /// Each with the nodes that have yet to be told.
    changed: BTreeMap<(RunNo, NodeId), NodeSet>,
    /// Each with the nodes that have told it with too few setbacks.
    outdated: BTreeMap<(RunNo, NodeId), NodeSet>,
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
        Self {
            changed: BTreeMap::new(),
            outdated: BTreeMap::new(),
            rounds: vec![Round::default(); outlets],
            own: Vec::new(),
        }
    }

    pub fn note_own(&mut self, no: RunNo) {
        if !self.own.contains(&no) {
            self.own.push(no);
        }
    }
}

impl Bulk {
    /// Takes a node's own word for what it has fsynced. That may be less than before.
    pub(super) fn acknowledge(&mut self, cx: &mut Context, no: RunNo, node: NodeId, mut acked: u64) {
        let (run, is_counted) =
            (&cx.store[no], cx.store.has_carriers(no) && cx.store.keepers(no).contains(node));
        // An origin that has all of its run will have whatever it adds.
        if is_counted && node == run.name.origin && acked >= run.end {
            acked = u64::MAX;
        }
        let has_fallen = is_counted && acked < run.acked[node.index()];
        self.note_acked(cx, no, node, acked);
        if has_fallen {
            cx.store.set_setbacks(no, node, cx.store.setbacks(no, node) + 1);
        }
    }

    fn note_acked(&mut self, cx: &mut Context, no: RunNo, node: NodeId, acked: u64) {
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

    pub(super) fn take_hearsay(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        stretch: &Stretch,
        node: NodeId,
        acked: Option<u64>,
        setbacks: u64,
    ) {
        let (no, ours) = (stretch.no, cx.store.setbacks(stretch.no, node));
        if !cx.store.keepers(no).contains(node) {
            return;
        } else if setbacks < ours {
            return self.hearsay.outdated.entry((no, node)).or_default().insert(from);
        }
        let has_fallen = setbacks > ours && cx.store.has_carriers(no);
        let known = if has_fallen { 0 } else { cx.store[no].acked[node.index()] };
        // A neighbour speaks for itself. Taking a higher figure all the same shows when it has to be taken back.
        if !cx.links.neighbours.contains(node) || cx.store.has_carriers(no) {
            self.note_acked(cx, no, node, acked.map_or(u64::MAX, |acked| stretch.extend(known, acked)));
        }
        if has_fallen {
            cx.store.set_setbacks(no, node, setbacks);
            self.hearsay.changed.insert((no, node), cx.store.schema.team.everyone());
        }
    }

    /// Has a carrier let go of what has been delivered, and ask again for what a keeper has lost.
    pub(super) fn tend_carried(&mut self, cx: &mut Context) {
        for no in cx.bulk_runs() {
            let prefix = cx.store[no].prefix();
            if cx.store.is_carried(no) {
                cx.store.follow_keepers(no);
            }
            match cx.store[no].prefix().cmp(&prefix) {
                Ordering::Less => self.introduce(cx, no),
                Ordering::Greater => self.tell(cx, no, prefix..prefix + 1),
                Ordering::Equal => {}
            }
        }
    }

    pub(super) fn fill_hearsay(
        &mut self,
        cx: &Context,
        outlet: usize,
        listeners: NodeSet,
        draft: &mut Draft,
    ) {
        let Hearsay { changed, outdated, rounds, .. } = &mut self.hearsay;
        let round = &mut rounds[outlet];
        let size = cx.store.schema.team.nodes.len();
        if cx.now < round.sent_at + GAP.max(self.tempo.idle_beacon) || draft.room() < 64 {
            return;
        }
        round.sent_at = cx.now;
        // A node tells its summaries only to those that it hears, so a link that works one way does not count.
        let unheard_by = |listener| {
            let is_deaf = |node: &NodeId| {
                let (theirs, listeners) = (cx.links.session(*node), cx.links.session(listener));
                !theirs.hears.contains(listener) && theirs.since.max(listeners.since) + MEETING < cx.now
            };
            let deaf: NodeSet = cx.links.heard.iter().filter(is_deaf).collect();
            cx.store.teammates() - (cx.links.session(listener).hears - deaf) - NodeSet::of(listener)
        };
        let unheard = listeners.iter().fold(NodeSet::EMPTY, |nodes, listener| nodes | unheard_by(listener));
        let is_news = |&(no, node): &(RunNo, NodeId)| {
            let run = cx.store.get(no).filter(|run| cx.store.schema.is_bulk(run.name.kind));
            let says_something = |run: &Run| {
                (1..u64::MAX).contains(&run.acked[node.index()]) || cx.store.setbacks(no, node) > 0
            };
            unheard.contains(node) && run.is_some_and(says_something) && cx.store.keepers(no).contains(node)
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
        // Carriers spend air on delivered bytes until they hear of that.
        let is_pressing = |(pair, untold): &(&(RunNo, NodeId), &NodeSet)| {
            cx.store.has_carriers(pair.0) && !(**untold & listeners).is_empty() && !news.contains(pair)
        };
        let pressing: Vec<_> = changed.iter().filter(is_pressing).map(|(pair, _)| *pair).collect();
        news.extend(pressing);
        news.extend(
            outdated.iter().filter(|(_, nodes)| !(**nodes & listeners).is_empty()).map(|(pair, _)| *pair),
        );
        outdated.retain(|_, nodes| {
            *nodes &= cx.links.neighbours - listeners;
            !nodes.is_empty()
        });
        let pairs = cx.store.run_count() * size;
        let next_pair = |_| {
            round.turn = (round.turn + 1) % pairs;
            ((round.turn / size) as RunNo, NodeId((round.turn % size) as u8))
        };
        news.extend((0..pairs.min(256)).map(next_pair).filter(is_news).take(OTHERS));
        for (no, node) in news {
            let acked = Some(cx.store[no].acked[node.index()]).filter(|acked| *acked < u64::MAX);
            let setbacks = cx.store.setbacks(no, node);
            if self.names.push(cx.store, no, listeners, draft, |run| Item::Hearsay {
                run,
                node,
                acked,
                setbacks,
            }) && let Some(untold) = changed.get_mut(&(no, node))
            {
                *untold &= cx.links.neighbours - listeners;
            }
        }
    }
}
