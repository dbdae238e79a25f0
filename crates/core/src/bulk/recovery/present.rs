//! Lets an observer start at the present: it declines the `all` records that its first neighbours hold when they meet.
//!
//! They become a gap, like pruned ones. Values and the chunks of files are taken as ever.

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

    /// Takes a neighbour's word that a run reaches `end`.
    pub(in crate::bulk) fn find_present(&mut self, cx: &mut Context, no: RunNo, end: u64) {
        self.present.take_if(|present| *present.until.get_or_insert(cx.now + MEETING) < cx.now);
        let Some(present) = &mut self.present else { return };
        let (name, schema) = (cx.store[no].name, &cx.store.schema);
        let is_history = cx.store.role() == Role::Observer
            && cx.store.has_carriers(no)
            && !(name.origin == cx.store.me || schema[name.kind].files || cx.store.is_carried(no));
        let old = cx.store[no].prefix()..end;
        if is_history && present.found.insert(no) && !old.is_empty() {
            cx.store.note_declined(no);
            self.give_up(cx, no, old, "this node starts at the present");
        }
    }
}
