//! Stores and reads the bytes of runs, and follows which of them are durable or damaged.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use rille_log::RunNo;
use rille_types::{Policy, TypeId};
use rille_wire::intervals::Class;
use rille_wire::{GivenUp, RunName};

use crate::{Run, Staged, Store, StoreEvent, table};

impl Store {
    /// Stores bytes that this node needs.
    pub fn put(&mut self, no: RunNo, offset: u64, bytes: &[u8]) {
        self.log.insert(no, offset, bytes);
        self.note_fetched(no, offset..offset + bytes.len() as u64);
        self.stage(no, offset..offset + bytes.len() as u64);
    }

    /// Gives up the bytes of `range` that this node needs. Returns whether there were any.
    pub fn put_void(&mut self, no: RunNo, range: &Range<u64>) -> bool {
        let unpruned =
            |gap: Range<u64>| Some(gap.start.max(self[no].pruned)..gap.end).filter(|gap| !gap.is_empty());
        let needed: Vec<_> = self[no].done.gaps(range).filter_map(unpruned).collect();
        for gap in &needed {
            self.log.void(no, gap.clone());
            self.stage(no, gap.clone());
        }
        if !needed.is_empty() {
            self.give_up_damaged(no, range);
            self.void_dependants(no, range);
            if self.is_ordered(no) {
                self.note_skipped(no, needed[needed.len() - 1].end);
                // Without an entry, a restart would take these bytes for lost.
                self.learn_given_up(no, &GivenUp::default());
            }
        }
        !needed.is_empty()
    }

    pub(crate) fn stage(&mut self, no: RunNo, range: Range<u64>) {
        self.learn_end(no, range.end);
        self.runs.get_mut(no).reached = self[no].reached.max(range.end);
        self.runs.get_mut(no).done.insert(range.clone());
        match self.runs.staged.last_mut() {
            Some((last, before)) if *last == no && before.end == range.start => before.end = range.end,
            _ => self.runs.staged.push((no, range)),
        }
    }

    /// What the commit that starts now will make durable.
    pub fn take_staged(&mut self) -> Staged {
        // These bytes must not depend on an older commit for their name, because it may be damaged already.
        let written = self.runs.staged.iter().filter(|(_, range)| !range.is_empty());
        for no in written.map(|(no, _)| *no).collect::<BTreeSet<_>>() {
            let kind = self[no].name.kind;
            let is_only_copy = self.is_current(no) && !self.schema.is_urgent(kind);
            if is_only_copy {
                self.touch_last_page(no);
                self.log.repeat(&self.type_key(table::HEAD, kind));
            }
            if self.is_current(no) {
                self.save_written(no);
            }
            self.repeat_run(no);
        }
        self.save_pages();
        self.runs.pledges.begin_commit();
        std::mem::take(&mut self.runs.staged)
    }

    /// Has the next commit say again what a run is, how many boots it has, and where it ends.
    pub(super) fn repeat_run(&mut self, no: RunNo) {
        self.save_run(no);
        self.log.repeat(&table::key(table::RUN, &no.to_be_bytes()));
    }

    /// The most pressing class that waits for a commit.
    pub fn staged_class(&self) -> Option<Class> {
        self.runs.staged.iter().map(|(no, _)| Class::of(&self.schema, self[*no].name.kind)).min()
    }

    /// Marks a commit's ranges as durable. Returns the runs that grew.
    pub fn settle(&mut self, staged: Staged) -> Vec<RunNo> {
        self.runs.pledges.finish_commit();
        let mut grown = Vec::with_capacity(staged.len());
        for (no, range) in staged {
            self.settle_fetched(no, &range);
            // Some of it may be needed again since the commit began.
            let Run { done, settled, .. } = self.runs.get_mut(no);
            for part in done.overlapping(&range).filter(|_| !range.is_empty()) {
                settled.insert(part.start.max(range.start)..part.end.min(range.end));
            }
            grown.push(no);
        }
        // A delta in an overrun may have waited for a base in the run that its boot began in.
        let mut next = 0;
        while let Some(&no) = grown.get(next) {
            grown.extend(self[no].children.iter().filter(|child| self[**child].span(0).offset > 0));
            next += 1;
        }
        grown.sort_unstable();
        grown.dedup();
        for &no in &grown {
            if !self[no].children.is_empty() {
                self.update_rooted(no);
            }
        }
        self.note_damage();
        self.tend_spares();
        grown
    }

    /// If the byte at `offset` is durably void or pruned, the end of that range.
    pub(crate) fn gone_until(&self, no: RunNo, offset: u64) -> Option<u64> {
        let run = &self[no];
        if offset < run.pruned {
            return Some(run.pruned);
        } else if let Some(declined) = run.declined.get(&offset) {
            return Some(declined.end);
        }
        Some(self.log.voids(no).get(&offset)?.end.min(run.settled.get(&offset)?.end))
    }

    /// The last void that starts before `end`. To a reader, what is declined is one.
    pub(crate) fn last_void(&self, no: RunNo, end: u64) -> Option<Range<u64>> {
        let last = |ranges: &rangemap::RangeSet<u64>| ranges.overlapping(0..end).next_back().cloned();
        [self.log.voids(no), &self[no].declined].into_iter().filter_map(last).max_by_key(|bytes| bytes.end)
    }

    /// The end of the durable bytes that are held from `offset` on.
    pub(crate) fn held_until(&self, no: RunNo, offset: u64) -> u64 {
        let ends = self.log.held(no).get(&offset).zip(self[no].settled.get(&offset));
        ends.map_or(offset, |(held, settled)| held.end.min(settled.end))
    }

    /// The same, short of any that are declined, or that were skipped and are only recalled.
    pub(crate) fn readable_until(&self, no: RunNo, offset: u64) -> u64 {
        let end = self.held_until(no, offset);
        let first = |hidden: &rangemap::RangeSet<u64>| Some(hidden.overlapping(offset..end).next()?.start);
        [&self[no].declined, self.voids(no)].into_iter().filter_map(first).fold(end, u64::min).max(offset)
    }

    pub fn holds(&self, no: RunNo, range: &Range<u64>) -> bool {
        self.log.held(no).get(&range.start).is_some_and(|held| held.end >= range.end)
    }

    /// Bytes of a run, unless some are not held or turn out to be damaged.
    pub fn read(&mut self, no: RunNo, range: Range<u64>) -> Option<Vec<u8>> {
        if !self.holds(no, &range) {
            return None;
        }
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        let outcome = self.log.read(no, range, &mut bytes);
        self.note_damage();
        outcome.ok().map(|()| bytes)
    }

    /// Tries again what the disk has failed to read. Returns the runs whose readers must look again.
    pub fn retry_reads(&mut self) -> Vec<RunNo> {
        let failed = self.log.retry();
        self.note_damage();
        failed.into_iter().filter(|no| self.get(*no).is_some()).collect()
    }

    /// Ends the reads of a start, which wait for the disk. All that follows takes the table to have every own value, and
    /// after damage every pin, so the start fails if a read for those has.
    pub fn finish_opening(&mut self) -> io::Result<()> {
        self.log.wait_for_reads(false);
        self.note_unentered_at_start();
        let is_needed = |run: &Run| {
            self.schema.is_bulk_latest(run.name.kind)
                && (run.name.origin == self.me || self.log.opened_damaged())
        };
        match self.runs().any(|(no, run)| is_needed(run) && self.has_failed_reads(no)) {
            true => Err(io::Error::other(format!(
                "cannot read {}; check the disk and start again",
                self.read_error().unwrap_or_default()
            ))),
            false => Ok(()),
        }
    }

    /// Whether the disk has just failed to read bytes of a run that it still holds.
    pub fn has_failed_reads(&self, no: RunNo) -> bool {
        self.log.has_failed_reads(no)
    }

    /// Whether such a failure keeps saved values of a type from the table.
    pub fn has_unread_values(&self, kind: TypeId) -> bool {
        // A delta's base may lie in another run.
        self.runs_of(kind).any(|(no, _)| self.has_failed_reads(no))
            && self.runs_of(kind).any(|(_, run)| run.applied < run.durable())
    }

    /// Whether a reader that waits at `offset` waits for bytes which this disk has had, and cannot give just now.
    pub fn withholds(&self, no: RunNo, offset: u64) -> bool {
        let kind = self[no].name.kind;
        let had = |no: RunNo| {
            let (run, hole) = (&self[no], self[no].prefix());
            // A hole in what earlier boots wrote to this disk is damage that they have found.
            let is_damaged = hole < run.top()
                && !self.is_of_this_boot(no, hole + 1)
                && self.head(kind).is_some_and(|head| self.precedes((no, hole + 1), (head, u64::MAX)));
            run.before_damage.max(run.durable()).max(if is_damaged { hole + 1 } else { 0 })
        };
        // A delta's base may lie in another run.
        let is_unreadable = offset < had(no)
            && self.runs_of(kind).any(|(no, run)| self.has_failed_reads(no) || run.durable() < had(no));
        is_unreadable || self.is_contested(no, offset)
    }

    /// Why the disk's reads are failing, if they are.
    pub fn read_error(&self) -> Option<String> {
        self.log.read_error()
    }

    /// Makes damaged bytes needed again.
    pub fn note_damage(&mut self) {
        for no in self.log.take_damaged() {
            if self.get(no).is_none() {
                continue;
            }
            self.raise_before_damage(no, self[no].durable());
            self.recount(no);
            self.find_damaged_values(no);
            self.mend_bases(no);
            self.events.insert(StoreEvent::Damaged(no));
        }
    }

    fn raise_before_damage(&mut self, no: RunNo, end: u64) {
        let end = end.max(self[no].before_damage);
        self.runs.get_mut(no).before_damage = end;
        table::save(&mut self.log, &table::key(table::BEFORE_DAMAGE, &no.to_be_bytes()), &end);
    }

    /// Recalls the damage that earlier boots have found in a run. In a log that was opened damaged, any hole may be damage.
    pub(crate) fn load_before_damage(&mut self, no: RunNo, is_damaged: bool) {
        let key = table::key(table::BEFORE_DAMAGE, &no.to_be_bytes());
        let saved = table::load(&self.log, &key);
        let end = saved.unwrap_or(0).max(if is_damaged { self[no].top() } else { 0 });
        if end > self[no].prefix() {
            self.raise_before_damage(no, end);
        } else if saved.is_some() {
            self.log.delete(&key);
        }
    }

    /// Makes the bytes of a record that is not whole needed again.
    pub(crate) fn drop_part(&mut self, no: RunNo, record: Range<u64>) {
        self.log.discard(no, record);
        self.recount(no);
    }

    /// Makes all that is not stored needed again.
    pub(super) fn recount(&mut self, no: RunNo) {
        let done = self.stored_ranges(no);
        let run = self.runs.get_mut(no);
        run.settled = run.settled.intersection(&done).collect();
        run.done = done;
        for recalled in self.recalled(no) {
            self.log.held(no).gaps(&recalled).for_each(|missing| self.runs.get_mut(no).done.remove(missing));
        }
        self.update_rooted(no);
    }

    /// Gives up what damage has taken from a run that no peer has.
    pub fn close_local_holes(&mut self, no: RunNo) {
        let end = self.known_end(no);
        if !self.schema.is_bulk(self[no].name.kind) && end > 0 {
            let RunName { kind, origin, .. } = self[no].name;
            if origin == self.me && self.schema[kind].policy == Policy::Latest && self[no].prefix() < end {
                self.forget_births(kind);
            }
            self.lose_link(no);
            self.put_void(no, &(0..end));
        }
    }

    pub(crate) fn stored_ranges(&self, no: RunNo) -> rangemap::RangeSet<u64> {
        let pruned = Some(0..self[no].dropped()).filter(|range| !range.is_empty());
        let mut stored: rangemap::RangeSet<_> =
            self.log.held(no).iter().chain(self.log.voids(no).iter()).cloned().chain(pruned).collect();
        self.unfinished(no).into_iter().for_each(|range| stored.remove(range));
        stored
    }
}
