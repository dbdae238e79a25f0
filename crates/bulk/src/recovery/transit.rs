//! Agrees on the [`Transit`], by which nodes with full disks drain.
//!
//! A node without room proposes one when the last is over. Each node keeps, signs and passes on the greatest that it
//! has heard of. So the greatest proposal of a round collects every signature, and no other can: its proposer signs no
//! lesser one. A signature is told only once it is fsynced. This needs every voter and member, but so does pruning. A node that has lost
//! its disk may propose twice in a round, and whoever sees both starts the next.
//!
//! A node does not sign one that a neighbour cannot take part in, or that a cursor here would keep in its room. Nobody has
//! taken bytes for that one, so it starts the next round with a proposal of its own. A node that has lost its room
//! for transits does the same with what it holds already, which frees that room again.

use std::collections::BTreeSet;
use std::time::Duration;

use rille_log::RunNo;
use rille_store::{Store, Transit};
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::Class;
use rille_wire::{Draft, Item};

use super::gossip::Untold;
use crate::send::duty::scramble;
use crate::{Bulk, Context};

/// Nodes that are too full for each other's records turn down so many transits, and then try with the room that they have.
const MOST_OBJECTIONS: u32 = 8;
/// How long a node that is too full lets an agreed transit stand still.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct TransitNews {
    /// The nodes that may not know what this one does.
    untold: Untold,
    repeat_at: Time,
    /// When to tell full neighbours again how long their runs are.
    extents_at: Time,
    /// How many proposals this node has turned down since a transit was last agreed, and when it may do that again.
    objections: u32,
    object_at: Time,
    /// Since when an agreed transit has stood still for want of room here.
    blocked_since: Option<Time>,
}

impl Bulk {
    /// Proposes a transit if one is needed, and repeats one that is not over.
    pub(crate) fn tend_transit(&mut self, cx: &mut Context) {
        self.tell_full_neighbours(cx);
        self.note_refused_types(cx);
        let (store, last) = (&*cx.store, cx.store.transit());
        let agreed = last.filter(|last| store.is_agreed(last));
        if agreed.is_some() {
            self.transit.objections = 0;
        }
        // A guest replaces none that a keeper is still in.
        let may_replace = |last: &Transit| !store.is_guest() || store.acked_by_all(last.run) >= last.end;
        let is_blocked =
            agreed.filter(may_replace).is_some_and(|last| store.blocks_transit(last.run, last.end));
        self.transit.blocked_since = is_blocked.then(|| self.transit.blocked_since.unwrap_or(cx.now));
        if let Some(last) = last.filter(|last| !store.is_over(last)) {
            if self.transit.repeat_at <= cx.now {
                self.transit.untold.add(store.teammates());
                self.transit.repeat_at = cx.now + self.intervals.idle_beacon;
            }
            if !can_spread(cx, last.run) {
                self.propose_transit(cx, last.round + 1);
            } else if self.transit.blocked_since.is_some_and(|since| since + PATIENCE <= cx.now) {
                self.propose_fitting_transit(cx, last);
            }
        } else if !store.has_room(Class::Key) {
            self.propose_transit(cx, last.map_or(0, |last| last.round + 1));
        }
    }

    /// Proposes one that this node has room for, or else any.
    fn propose_transit(&mut self, cx: &mut Context, round: u64) {
        _ = self.propose_among(cx, round, fits) || self.propose_among(cx, round, |_, _| true);
    }

    /// Proposes one that this node has room for, in place of `other`. Returns whether there is one.
    fn propose_fitting_transit(&mut self, cx: &mut Context, other: Transit) -> bool {
        self.propose_among(cx, other.round + 1, |store, no| no != other.run && fits(store, no))
    }

    fn propose_among(&mut self, cx: &mut Context, round: u64, suits: impl Fn(&Store, RunNo) -> bool) -> bool {
        let store = &*cx.store;
        let may_go = |no| {
            can_spread(cx, no) && !store.would_keep_transit(no, store.stretch_end(no)) && suits(store, no)
        };
        let next = store.next_transit(may_go, |no| lot(round, no.into()));
        let Some((run, end)) = next.filter(|_| !store.retired.contains(store.me)) else { return false };
        self.sign_transit(cx, Transit { round, proposer: store.me, run, end, signed: NodeSet::EMPTY });
        true
    }

    /// Returns whether this node turns down a proposal that it has yet to sign. Two that turn down each other's take their time.
    fn objects_to(&mut self, cx: &mut Context, heard: Transit) -> bool {
        let is_unfit = !can_spread(cx, heard.run) || cx.store.would_keep_transit(heard.run, heard.end);
        let is_too_full =
            self.transit.objections < MOST_OBJECTIONS && cx.store.is_too_full_for(heard.run, heard.end);
        if !is_unfit && !is_too_full || cx.store.is_guest() {
            return false;
        } else if cx.now < self.transit.object_at {
            return true;
        } else if is_unfit {
            self.propose_transit(cx, heard.round + 1);
        } else if !self.propose_fitting_transit(cx, heard) {
            return false;
        }
        self.transit.objections += 1;
        self.transit.object_at = cx.now + self.intervals.idle_beacon;
        true
    }

    fn note_refused_types(&self, cx: &mut Context) {
        let roomy: NodeSet =
            cx.links.neighbours.iter().filter(|node| cx.links.peer(*node).full.is_none()).collect();
        let (mut refused, mut far_ahead) = (BTreeSet::new(), BTreeSet::new());
        for no in self.active.iter().flatten().copied().filter(|no| cx.store.has_records(*no)) {
            let (run, lead) = (&cx.store[no], cx.store.largest_record() / 2);
            for node in (roomy & cx.store.keepers(no)).iter() {
                let theirs = &self.views[no as usize].nodes[node.index()];
                if theirs.limit.is_some_and(|limit| limit <= theirs.prefix) {
                    refused.insert(run.name.kind);
                } else if run.name.origin == cx.store.me && run.end.saturating_sub(theirs.prefix) > lead {
                    far_ahead.insert(run.name.kind);
                }
            }
        }
        cx.store.set_refused(refused, far_ahead);
    }

    /// A full node is sent no bytes, so only a summary shows it that there are some to propose a transit for.
    fn tell_full_neighbours(&mut self, cx: &Context) {
        if cx.now < self.transit.extents_at {
            return;
        }
        self.transit.extents_at = cx.now + self.intervals.idle_beacon;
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

    pub(crate) fn take_transit(&mut self, cx: &mut Context, from: NodeId, heard: Transit) {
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
            // One is from a lost disk, or a signer has moved its end into what is another run here. Neither could win.
            Some(ours) if rank(&ours) == rank(&heard) && !cx.store.is_agreed(&ours) => {
                let reaches_further = cx.store.precedes((ours.run, ours.end), (heard.run, heard.end));
                let Transit { round, run, end, .. } = if reaches_further { heard } else { ours };
                Transit { round: round + 1, proposer: cx.store.me, run, end, signed: NodeSet::EMPTY }
            }
            Some(ours) if rank(&ours) >= rank(&heard) => ours,
            _ => heard,
        };
        if !merged.signed.contains(cx.store.me) && self.objects_to(cx, merged) {
            return;
        }
        self.sign_transit(cx, merged);
        match cx.store.transit() == Some(heard) {
            true => self.transit.untold.remove(NodeSet::of(from)),
            false => self.transit.untold.add(NodeSet::of(from)),
        }
    }

    fn sign_transit(&mut self, cx: &mut Context, transit: Transit) {
        let before = cx.store.transit();
        cx.store.sign_transit(transit);
        if cx.store.transit() != before {
            self.transit.untold.add(cx.store.teammates());
        }
    }

    pub(crate) fn fill_transit(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        let Some(Transit { round, proposer, run: no, end, signed }) = cx.store.transit() else { return };
        let item = |run| Item::Transit { round, proposer, run, end, signed };
        self.transit.untold.tell(listeners, cx.links.neighbours, || {
            cx.store.is_pledged(no) && self.names.push(cx.store, no, listeners, draft, item)
        });
    }
}

/// Whether every teammate that has been met has the run's type, and no absent guest may have the only copy of its next bytes.
fn can_spread(cx: &Context, no: RunNo) -> bool {
    let mut sessions = cx.store.awaited().iter().flat_map(|node| &cx.links.peer(node).session);
    sessions.all(|session| session.kinds.agrees_on(cx.store[no].name.kind))
        && (!cx.store.absent_guests().contains(cx.store[no].name.origin) || cx.store.is_ahead_somewhere(no))
}

fn fits(store: &Store, no: RunNo) -> bool {
    !store.is_too_full_for(no, store.stretch_end(no))
}

/// An order that changes from round to round.
fn lot(round: u64, number: u64) -> u64 {
    scramble(scramble(round) ^ number)
}
