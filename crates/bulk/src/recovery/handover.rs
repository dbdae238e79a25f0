//! Lets the team stop waiting for a demoted node, once it is no record's only second disk.
//!
//! A voter or member that has become a guest *hands over*: it says so once every keeper has acknowledged all that it had by
//! then. From there on, holes and queries go on without it while it is away, as without any guest.
//!
//! Invariant: a handover counts only under its roster, and under each next one in which its node is still a guest. A node that
//! has missed a roster cannot tell that, and takes a teammate's word.

use std::time::Duration;

use rille_log::RunNo;
use rille_store::Store;
use rille_types::{NodeSet, Time};
use rille_wire::{Draft, Item};

use super::gossip::Untold;
use crate::{Bulk, Context};

/// A team with demoted nodes repeats its handovers this often, in four bytes or so.
const GAP: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Handovers {
    /// The roster under which this node has found itself demoted, and how much of each run it had then.
    own: Option<(u32, Vec<(RunNo, u64)>)>,
    untold: Untold,
    repeat_at: Time,
}

impl Bulk {
    /// `has_last_copies`: whether this node may still be the only second disk of a time-sensitive record.
    pub fn tend_handovers(&mut self, cx: &mut Context, has_last_copies: bool) {
        self.handovers.tend(cx, has_last_copies);
    }
}

impl Handovers {
    fn tend(&mut self, cx: &mut Context, has_last_copies: bool) {
        let (me, store) = (NodeSet::of(cx.store.me), &mut *cx.store);
        let roster = store.roster_number();
        if (store.demoted() - store.handed_over()).covers(me) {
            self.own.take_if(|(number, _)| *number != roster);
            let (_, had) = self.own.get_or_insert_with(|| (roster, second_copies(store)));
            if !has_last_copies && had.iter().all(|&(no, end)| is_kept_twice(store, no, end)) {
                store.note_handovers(roster, me);
                self.repeat_at = cx.now;
            }
        }
        if self.repeat_at <= cx.now && !store.handed_over().is_empty() {
            self.untold.add(store.teammates());
            self.repeat_at = cx.now + GAP;
        }
    }

    pub fn fill(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        self.untold.tell(listeners, cx.links.neighbours, || {
            draft.push(&Item::Handovers { roster: cx.store.roster_number(), nodes: cx.store.handed_over() })
        });
    }
}

/// The runs of teammates for which this node may have vouched, each with how far.
fn second_copies(store: &Store) -> Vec<(RunNo, u64)> {
    let others = store
        .bulk_runs()
        .filter(|(_, run)| run.name.origin != store.me && run.name.kind != store.schema.claims);
    others.map(|(no, run)| (no, run.durable())).filter(|(_, end)| *end > 0).collect()
}

fn is_kept_twice(store: &Store, no: RunNo, end: u64) -> bool {
    !(store.keepers(no) - NodeSet::of(store[no].name.origin)).is_empty() && store.acked_by_all(no) >= end
}
