//! Keeps the boots of each run in the table, a page at a time.
//!
//! A page is written in two commits in a row, so that one may be damaged. A run's entry says how many boots it has and
//! where it ends, and goes with every commit of its pages or bytes, compaction's too. If damage leaves only an older entry,
//! the bytes beyond its end may be a later boot's, and are dropped. If the pages have too few boots, nothing says whose bytes
//! those are, and the run is dropped as one without an entry is.

use std::collections::BTreeMap;

use rille_log::{Log, RunNo};
use rille_types::BootId;

use crate::{Store, table};

/// A page takes about 300 bytes when it is full. Each commit of an own run repeats the last one.
const PAGE_ROWS: usize = 32;

/// For each run, the first page that has changed since the last commit began, and the first that it wrote.
#[derive(Default)]
pub struct Unsaved {
    changed: BTreeMap<RunNo, usize>,
    written_once: BTreeMap<RunNo, usize>,
}

fn key(no: RunNo, page: usize) -> Vec<u8> {
    [&[table::BOOTS][..], &no.to_be_bytes(), &(page as u32).to_be_bytes()].concat()
}

/// The `count` boots of a run after its first, each with its start, unless damage has taken some.
pub fn load(log: &Log, no: RunNo, count: usize) -> Option<Vec<(BootId, u64)>> {
    let mut rows = Vec::with_capacity(count);
    for page in 0..count.div_ceil(PAGE_ROWS) {
        let distances: Vec<(BootId, u64)> = table::load(log, &key(no, page))?;
        for (boot, distance) in distances {
            rows.push((boot, rows.last().map_or(0, |(_, start)| *start) + distance));
        }
    }
    // A page that has lost its last rows leaves too few, wherever it is.
    rows.truncate(count);
    (rows.len() == count).then_some(rows)
}

impl Store {
    /// Drops what a bulk run holds beyond the `end` that its entry gives. Teammates send that again, under its boot's name.
    pub(crate) fn drop_unlisted(&mut self, no: RunNo, end: u64) {
        let top = self.log.held(no).last().map_or(0, |held| held.end);
        if top > end && self.schema.is_bulk(self[no].name.kind) {
            self.log.discard(no, end..top);
            self.cut_acks(no, end);
        }
    }

    /// Has the next two commits write the page with the run's last boot.
    pub(crate) fn touch_last_page(&mut self, no: RunNo) {
        if let Some(row) = self[no].later_boots.len().checked_sub(1) {
            self.runs.unsaved_pages.changed.entry(no).or_insert(row / PAGE_ROWS);
        }
    }

    /// Stages the pages for the commit that starts now.
    pub(super) fn save_pages(&mut self) {
        let changed = std::mem::take(&mut self.runs.unsaved_pages.changed);
        let again = std::mem::replace(&mut self.runs.unsaved_pages.written_once, changed.clone());
        for (no, first) in changed.into_iter().chain(again) {
            for page in first..self[no].later_boots.len().div_ceil(PAGE_ROWS) {
                let run = &self[no];
                let rows = page * PAGE_ROWS..run.later_boots.len().min((page + 1) * PAGE_ROWS);
                let distance =
                    |row: usize| (run.later_boots[row].0, run.later_boots[row].1 - run.span(row).start);
                let distances: Vec<_> = rows.map(distance).collect();
                table::save(&mut self.log, &key(no, page), &distances);
                self.log.repeat(&key(no, page));
            }
            self.repeat_run(no);
        }
    }
}
