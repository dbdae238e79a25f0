//! Lets an observer start at the present: it declines the `all` records that its first neighbours hold when they meet.
//!
//! Its applications get a gap for them. It only carries them, while a teammate in reach lacks them, since it may be the way there.
//! Values and the chunks of files are taken as ever.

use std::collections::BTreeSet;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{Role, Time};

use crate::bulk::{Bulk, Context};

/// For how long after the first summary further runs count as old. Neighbours tell a new boot of their runs at 5% of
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

    /// Whether the first meeting goes on, in which this node also hears what its teammates have.
    pub(in crate::bulk) fn is_finding_present(&mut self, now: Time) -> bool {
        self.present.take_if(|present| present.until.is_some_and(|until| until < now));
        self.present.as_ref().is_some_and(|present| present.until.is_some())
    }

    /// Takes a neighbour's word that a run reaches `end`.
    pub(in crate::bulk) fn find_present(&mut self, cx: &mut Context, no: RunNo, end: u64) {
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
