//! Builds the runs from the table's entries and from what the log holds.

use std::collections::BTreeSet;

use rille_log::RunNo;
use rille_types::{BootId, TypeId};
use rille_wire::{Ancestry, RunName};

use super::pages;
use crate::table::{self, StoredRun};
use crate::{Run, Stage, Store};

impl Store {
    pub(crate) fn load_runs(&mut self, is_damaged: impl Fn(TypeId) -> bool) {
        let stored: Vec<(RunNo, StoredRun, usize, Option<u64>)> = table::tagged(&self.log, table::RUN)
            .filter_map(|(key, _)| {
                let no = RunNo::from_be_bytes(key.try_into().ok()?);
                let read =
                    |it: &mut table::Fields| Some((no, it.take()?, it.take_later()?, it.take_later()?));
                table::load_with(&self.log, &table::key(table::RUN, key), read)
            })
            .collect();
        // Damage can take a run's entry and leave its bytes. Its number must not be given to another run.
        let named = stored.last().map_or(0, |(no, ..)| *no as usize + 1);
        self.runs
            .by_number
            .resize_with(named.max(self.log.runs().last().map_or(0, |no| *no as usize + 1)), || None);
        let mut nameless: BTreeSet<_> = self.log.runs().into_iter().collect();
        let mut links = Vec::new();
        for (no, stored, later_boots, listed_end) in stored {
            let Some(later_boots) =
                pages::load(&self.log, no, later_boots).filter(|_| self.has_place_for(&stored))
            else {
                self.log.delete(&table::key(table::RUN, &no.to_be_bytes()));
                // The log then keeps the number from being given to another run.
                self.log.void(no, 0..1);
                continue;
            };
            nameless.remove(&no);
            let Some(kind) = self.kind_of(stored.type_number) else { continue };
            let mut run = self.stored_run(no, kind, &stored, later_boots);
            run.applied = if is_damaged(kind) { 0 } else { stored.applied };
            self.runs.insert(no, run);
            if let Some(end) = listed_end.filter(|_| is_damaged(kind)) {
                self.runs.get_mut(no).end = end;
                self.drop_unlisted(no, end);
            }
            let done = self.stored_ranges(no);
            let run = self.runs.get_mut(no);
            (run.settled, run.done) = (done.clone(), done);
            run.end = run.top().max(stored.applied).max(run.last_span().start);
            self.load_given_up(no);
            self.load_setbacks(no);
            self.load_arrears(no);
            self.load_skipped(no, is_damaged(kind));
            self.load_before_damage(no, is_damaged(kind));
            // Otherwise a next boot could start below what teammates have said, which would then count for its bytes.
            self.runs.get_mut(no).end =
                self[no].end.max(self.runs.furthest_said(no)).max(self.end_before_damage(no));
            // A crash may have come between the two commits that write a page.
            self.touch_last_page(no);
            match self[no].span(0).offset {
                0 => links.push(no),
                // Other runs may start in an overrun, and can find it only through its parent.
                _ => self.link(no, stored.ancestry),
            }
        }
        for no in nameless {
            // Teammates send the bytes again, under their names.
            let end = self.log.held(no).last().map_or(0, |range| range.end);
            self.log.discard(no, 0..end);
        }
        links.into_iter().for_each(|no| self.link(no, self[no].ancestry));
        for no in self.runs().map(|(no, _)| no).collect::<Vec<_>>() {
            // The next boot must read the run anew too, if a hole keeps this one from it.
            if is_damaged(self[no].name.kind) && self.schema.is_tabled(self[no].name.kind) {
                self.save_run(no);
            }
        }
    }

    /// A run's boots, how much of it is pruned, and what teammates have acknowledged.
    pub(crate) fn stored_run(
        &self,
        no: RunNo,
        kind: TypeId,
        stored: &StoredRun,
        later_boots: Vec<(BootId, u64)>,
    ) -> Run {
        let name = RunName { kind, origin: stored.origin, boot: stored.boot };
        let mut run = Run::new(name, stored.ancestry, self.schema.team.nodes.len());
        (run.later_boots, run.pruned) = (later_boots, stored.pruned);
        self.load_acks(no, &mut run);
        self.load_declined(no, &mut run);
        run
    }

    /// Damage may have taken the span that an overrun follows. That boot's bytes would then come back in two runs.
    fn has_place_for(&self, run: &StoredRun) -> bool {
        let Some(kind) = self.kind_of(run.type_number) else { return true };
        let name = RunName { kind, origin: run.origin, boot: run.boot };
        match run.ancestry.parent() {
            Some((boot, len)) if boot == run.boot => {
                self.nearest(name, u64::MAX).is_some_and(|(_, span)| span.position(len) == span.end)
            }
            _ => true,
        }
    }

    /// Fixes what this boot's records of each type are to follow.
    pub(crate) fn note_own_ancestry(&mut self) {
        self.load_successions();
        self.load_branches(self.first_stage() == Some(Stage::Behind));
        self.runs.own_ancestry = self.schema.ids().map(|kind| self.ancestry_of_next_run(kind)).collect();
    }

    fn ancestry_of_next_run(&self, kind: TypeId) -> Ancestry {
        match self.head(kind).map(|no| &self[no]) {
            Some(run) if run.end > 0 => {
                let last = run.id_at(run.end);
                Ancestry::After { boot: last.boot, len: last.seq }
            }
            Some(run) => run.ancestry,
            None => Ancestry::First,
        }
    }
}
