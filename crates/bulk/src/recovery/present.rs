//! Lets an observer start at the present: it declines the `all` records that its first neighbours hold when they meet.
//! Each of them says how much that was, since its summaries also have what has been written since.
//!
//! Its applications get a gap for them. It only carries them, while a teammate in reach lacks them, since it may be the way there.
//! Values and the chunks of files are taken as ever.

use std::collections::BTreeSet;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Role, Time};
use rille_wire::{Draft, Item};

use crate::{Bulk, Context};

/// For how long after the first summary neighbours count as the first ones. Neighbours tell a new boot of their runs at 5% of
/// the air, which for Kestrel's takes about two seconds.
const MEETING: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Present {
    until: Option<Time>,
    /// The runs whose present has been found.
    found: BTreeSet<RunNo>,
}

impl Bulk {
    pub fn start_at_present(&mut self) {
        self.present = Some(Present::default());
    }

    /// What the next boot needs to go on with a first meeting that is not over.
    pub fn leave_present(&mut self) -> Option<Present> {
        self.present.take().map(|present| Present { until: None, ..present })
    }

    pub fn take_present(&mut self, present: Option<Present>) {
        self.present = present;
    }

    /// Whether the first meeting goes on, in which this node also hears what its teammates have.
    pub(crate) fn is_finding_present(&mut self, now: Time) -> bool {
        self.present.take_if(|present| present.until.is_some_and(|until| until < now));
        self.present.as_ref().is_some_and(|present| present.until.is_some())
    }

    /// Tells the observers that have just been met what was here of a run by then. One that misses this takes it all.
    pub(crate) fn tell_history(&mut self, cx: &Context, no: RunNo, listeners: NodeSet, draft: &mut Draft) {
        let observers = listeners & cx.links.neighbours & cx.store.roles().guests() & cx.store.owed_to(no);
        for node in observers.iter().filter(|_| cx.store.has_records(no)) {
            let view = &self.views[no as usize].nodes[node.index()];
            let end = view.history;
            if view.prefix < end && cx.now < cx.links.session(node).since + MEETING {
                self.names.push(cx.store, no, listeners, draft, |run| Item::History { node, run, end });
            }
        }
    }

    /// Notes a neighbour's summary of a run. Its origin would have told of its history by then.
    pub(crate) fn find_present(&mut self, cx: &Context, no: RunNo, from: NodeId) {
        let Some(present) = &mut self.present else { return };
        present.until.get_or_insert(cx.now + MEETING);
        present.found.extend((from == cx.store[no].name.origin).then_some(no));
    }

    /// Takes a neighbour's word that a run reached `end` when they met.
    pub(crate) fn decline_history(&mut self, cx: &mut Context, no: RunNo, end: u64) {
        let Some(present) = &mut self.present else { return };
        present.until.get_or_insert(cx.now + MEETING);
        let (name, schema) = (cx.store[no].name, &cx.store.schema);
        let is_history = cx.store.role() == Role::Observer
            && cx.store.has_carriers(no)
            && !(name.origin == cx.store.me || schema[name.kind].files || cx.store.is_carried(no));
        let old = cx.store[no].prefix()..end;
        if is_history && end > 0 && present.found.insert(no) && !old.is_empty() {
            cx.store.decline(no, old.clone());
            self.tell(cx, no, old);
        }
    }
}
