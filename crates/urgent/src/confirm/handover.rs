//! Tells a demoted node when it is no lasting record's only second disk, so that it may [hand over](rille_bulk) (P2).
//!
//! Its copies spread like any records. A node is *reached* once it has all that a reached neighbour had when that was, beginning with
//! the demoted node. A reached voter or member says so once it has logged all that it has, and teammates pass that on.
//!
//! Invariant: the handover waits until every voter and member has said so, or until the copies have expired. One without room never does.

use std::collections::BTreeMap;

use rille_link::Links;
use rille_store::Store;
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::{HandoverState, PastItem};

use crate::Urgent;
use crate::past::PATIENCE;

#[derive(Default)]
pub struct CopyHandovers {
    roster: u32,
    /// By the demoted nodes that have yet to hand over.
    open: BTreeMap<NodeId, CopyHandover>,
    /// Those whose records the next commit completes.
    staged: NodeSet,
    /// The voters and members that this node's own waits for.
    awaited: Option<NodeSet>,
}

#[derive(Default)]
struct CopyHandover {
    reached_at: Option<Time>,
    logged: NodeSet,
}

/// The handovers whose records a commit completes, under a roster.
#[derive(Default)]
pub struct LoggedHandovers(u32, NodeSet);

impl CopyHandovers {
    pub fn has_staged(&self) -> bool {
        !self.staged.is_empty()
    }

    pub fn begin_commit(&mut self) -> LoggedHandovers {
        LoggedHandovers(self.roster, std::mem::take(&mut self.staged))
    }

    pub fn settle(&mut self, me: NodeId, LoggedHandovers(roster, nodes): LoggedHandovers) {
        let settled =
            self.open.iter_mut().filter(|(node, _)| roster == self.roster && nodes.contains(**node));
        settled.for_each(|(_, handover)| handover.logged.insert(me));
    }

    pub fn awaited(&self) -> Option<NodeSet> {
        self.awaited
    }
}

impl Urgent {
    /// Whether this node is demoted, and may be the only second disk of a lasting record.
    pub fn has_last_copies(&self) -> bool {
        self.handovers.awaited.is_some()
    }

    /// `has_logged_all`: whether this node is a voter or member, and has staged all the lasting records that it has.
    pub(crate) fn follow_handovers(&mut self, now: Time, store: &Store, has_logged_all: bool) {
        let (handovers, demoted) = (&mut self.handovers, store.demoted() - store.handed_over());
        if handovers.roster != store.roster_number() {
            *handovers = CopyHandovers { roster: store.roster_number(), ..CopyHandovers::default() };
        }
        handovers.open.retain(|node, _| demoted.contains(*node));
        for node in demoted.iter() {
            let handover = handovers.open.entry(node).or_default();
            if has_logged_all && handover.reached_at.is_some() && !handover.logged.contains(self.me) {
                handovers.staged.insert(node);
            }
        }
        let keepers = store.keeping_teammates();
        handovers.awaited =
            handovers.open.get_mut(&self.me).filter(|_| self.copies.has_lasting()).and_then(|own| {
                if !self.copies.unread_kinds().into_iter().any(|kind| self.schema.is_lasting(kind)) {
                    own.reached_at.get_or_insert(now);
                }
                // A lone keeper would be the only disk of its own records.
                (keepers.len() < 2 || !own.logged.covers(keepers)).then(|| keepers - own.logged)
            });
    }

    /// What a node that has been reached tells its neighbours.
    pub(crate) fn handover_items(&self, now: Time, links: &Links) -> Vec<PastItem> {
        let item = |(&node, handover): (&NodeId, &CopyHandover)| {
            let since = handover.reached_at?;
            let is_reached = |neighbour: &NodeId| {
                let feeds = self.active_feeds().map(|(_, feed)| feed);
                let feeds = feeds.filter(|feed| feed.is_lasting && feed.is_of_use_to(links, *neighbour));
                feeds
                    .flat_map(|feed| feed.owed(now, *neighbour, 0))
                    .all(|(_, part)| part.arrived > since && part.is_young(now))
            };
            let (roster, reached) =
                (self.handovers.roster, links.neighbours.iter().filter(is_reached).collect());
            Some(PastItem::Handover(HandoverState { roster, node, reached, logged: handover.logged }))
        };
        self.handovers.open.iter().filter_map(item).collect()
    }

    pub(crate) fn take_handover(&mut self, now: Time, links: &Links, from: NodeId, state: HandoverState) {
        let is_current = state.roster == self.handovers.roster;
        if let Some(handover) = self.handovers.open.get_mut(&state.node).filter(|_| is_current) {
            handover.logged |= state.logged;
            // At first the neighbour may go by what this node's last boot has acknowledged.
            if state.reached.contains(self.me) && now > links.session(from).heard_since + PATIENCE {
                handover.reached_at.get_or_insert(now);
            }
        }
    }
}
