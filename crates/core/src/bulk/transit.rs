//! Agrees on the [`Transit`], by which nodes with full disks drain.
//!
//! A node without room proposes one when the last is over. Each node keeps, signs and passes on the greatest that it
//! has heard of. So the greatest proposal of a round collects every signature, and no other can: its proposer signs no
//! lesser one. A signature is told only once it is fsynced. This needs the whole team, but so does pruning.
//!
//! A node does not sign one that a neighbour cannot take part in, or that a cursor here would keep in its room. Nobody has
//! taken bytes for that one, so it starts the next round with a proposal of its own.

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Time};

use super::duty::scramble;
use super::{Bulk, Context};
use crate::store::Transit;
use crate::tempo::Class;
use crate::wire::{Draft, Item};

#[derive(Default)]
pub struct TransitNews {
    /// The nodes that may not know what this one does.
    untold: NodeSet,
    repeat_at: Time,
    /// When to tell full neighbours again how long their runs are.
    extents_at: Time,
}

impl Bulk {
    /// Proposes a transit if one is needed, and repeats one that is not over.
    pub(super) fn tend_transit(&mut self, cx: &mut Context) {
        self.tell_full_neighbours(cx);
        let (store, last) = (&*cx.store, cx.store.transit());
        if let Some(last) = last.filter(|last| !store.is_over(last)) {
            if !can_spread(cx, last.run) {
                self.propose_transit(cx, last.round + 1);
            } else if self.transit.repeat_at <= cx.now {
                self.transit.untold = store.teammates();
                self.transit.repeat_at = cx.now + self.tempo.idle_beacon;
            }
        } else if !store.has_room(Class::Key) {
            self.propose_transit(cx, last.map_or(0, |last| last.round + 1));
        }
    }

    fn propose_transit(&mut self, cx: &mut Context, round: u64) {
        let store = &*cx.store;
        let may_go = |no| can_spread(cx, no) && !store.would_keep_transit(no, store.stretch_end(no));
        let next = store.next_transit(may_go, |no| lot(round, no.into()));
        if let Some((run, end)) = next.filter(|_| !store.retired.contains(store.me)) {
            self.sign_transit(cx, Transit { round, proposer: store.me, run, end, signed: NodeSet::EMPTY });
        }
    }

    /// A full node is sent no bytes, so only a summary shows it that there are some to propose a transit for.
    fn tell_full_neighbours(&mut self, cx: &Context) {
        if cx.now < self.transit.extents_at {
            return;
        }
        self.transit.extents_at = cx.now + self.tempo.idle_beacon;
        for no in self.active.iter().flatten().copied().collect::<Vec<_>>() {
            let is_stopped = |node: &NodeId| {
                let theirs = &self.views[no as usize].nodes[node.index()];
                theirs.limit.is_some_and(|limit| limit <= theirs.prefix)
                    && theirs.prefix < cx.store[no].durable()
            };
            let stopped: NodeSet = cx.links.neighbours.iter().filter(is_stopped).collect();
            if !stopped.is_empty() {
                self.introduce_to(cx, no, stopped);
            }
        }
    }

    pub(super) fn take_transit(&mut self, cx: &mut Context, from: NodeId, heard: Transit) {
        // An agreed one outranks the proposal of a node that has lost its disk.
        let rank = |transit: &Transit| {
            (transit.round, cx.store.is_agreed(transit), lot(transit.round, transit.proposer.0.into()))
        };
        let merged = match cx.store.transit() {
            Some(ours)
                if (ours.round, ours.proposer, ours.run) == (heard.round, heard.proposer, heard.run) =>
            {
                Transit { end: ours.end.max(heard.end), signed: ours.signed | heard.signed, ..ours }
            }
            Some(ours) if rank(&ours) >= rank(&heard) => ours,
            _ if !heard.signed.contains(cx.store.me)
                && (!can_spread(cx, heard.run) || cx.store.would_keep_transit(heard.run, heard.end)) =>
            {
                return self.propose_transit(cx, heard.round + 1);
            }
            _ => heard,
        };
        self.sign_transit(cx, merged);
        match cx.store.transit() == Some(heard) {
            true => self.transit.untold.remove(from),
            false => self.transit.untold.insert(from),
        }
    }

    fn sign_transit(&mut self, cx: &mut Context, transit: Transit) {
        let before = cx.store.transit();
        cx.store.sign_transit(transit);
        if cx.store.transit() != before {
            self.transit.untold = cx.store.teammates();
        }
    }

    pub(super) fn fill_transit(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        let is_news = |transit: &Transit| {
            !(self.transit.untold & listeners).is_empty() && cx.store.is_pledged(transit.run)
        };
        let Some(Transit { round, proposer, run: no, end, signed }) = cx.store.transit().filter(is_news)
        else {
            return;
        };
        let item = |run| Item::Transit { round, proposer, run, end, signed };
        if self.names.push(cx.store, no, listeners, draft, item) {
            self.transit.untold -= listeners;
        }
    }
}

/// Whether every teammate that has been met has the run's type.
fn can_spread(cx: &Context, no: RunNo) -> bool {
    let mut sessions = cx.store.teammates().iter().flat_map(|node| &cx.links.peer(node).session);
    sessions.all(|session| session.kinds.shares(cx.store[no].name.kind))
}

/// An order that changes from round to round.
fn lot(round: u64, number: u64) -> u64 {
    scramble(scramble(round) ^ number)
}
