//! Remembers what the team has given up of each run, so that a wait does not take a gap for a record (P2).
//!
//! An acknowledgement passes over voids, and a void does not say why it is there: its bytes may be lost, or delivered
//! to all and pruned. So a run's [`Loss`] goes ahead of whatever a node says of that run. Whoever is past a hole that
//! was given up knows of it, and so does whoever hears that from them.

use std::collections::BTreeMap;
use std::ops::Range;

use rille_log::RunNo;
use rille_types::{NodeSet, Policy};

use super::{Store, table};
use crate::wire::Loss;

#[derive(Default)]
pub struct Losses {
    by_run: BTreeMap<RunNo, Loss>,
    /// The origins of the runs that have a forfeit.
    forfeiting: NodeSet,
}

impl Store {
    pub(super) fn load_loss(&mut self, no: RunNo) {
        // Version 0.2.0 did not say why bytes are void, and damage can take the entry.
        let presume = || {
            let voids = self.log.voids(no);
            let bytes = voids.first()?.start..voids.last()?.end;
            let is_forfeit = self.refuses(no, bytes.start, self[no].name.origin);
            Some(self.loss_of(no, bytes, is_forfeit))
        };
        if let Some(loss) = table::load(&self.log, &key(no)).or_else(presume) {
            self.remember_loss(no, loss);
        }
    }

    /// What is known to be lost of a run. An `all` run is forfeit from its start if it follows a forfeit.
    pub fn loss(&self, no: RunNo) -> Loss {
        let own = |no| self.losses.by_run.get(&no).cloned().unwrap_or_default();
        let inherits = self.losses.forfeiting.contains(self[no].name.origin)
            && self.is_ordered(no)
            && self.ancestors(no).any(|(run, len)| own(run).is_forfeit(len));
        if inherits { Loss { forfeit: Some(0), ..own(no) } } else { own(no) }
    }

    /// Notes that the team has given up `bytes`. `is_forfeit`: without asking their origin.
    pub fn note_lost(&mut self, no: RunNo, bytes: Range<u64>, is_forfeit: bool) {
        self.learn_loss(no, &self.loss_of(no, bytes, is_forfeit));
        if self[no].name.origin == self.me && !self.is_ordered(no) {
            self.bereft.insert(self[no].name.kind);
        }
    }

    pub fn learn_loss(&mut self, no: RunNo, news: &Loss) {
        let known = self.losses.by_run.get(&no);
        let loss = known.map_or(news.clone(), |known| known.join(news));
        if known != Some(&loss) {
            table::save(&mut self.log, &key(no), &loss);
            self.remember_loss(no, loss);
        }
    }

    /// Voids `range`, which holds no whole record and is about to be pruned, if it may be the rest of a lost one.
    /// Afterwards nothing else would show where that record ended.
    pub(super) fn void_remnant(&mut self, no: RunNo, range: Range<u64>) {
        if self.loss(no).cuts(range.start) {
            self.log.void(no, range.clone());
            self.note_lost(no, range, false);
        }
    }

    /// Whether the durable record that ends at `end` is here, or has been pruned. `None` if damage hides that.
    pub fn is_kept(&mut self, no: RunNo, end: u64) -> Option<bool> {
        let is_whole = self.is_whole(no, end)?;
        let void = self.log.voids(no).overlapping(0..end).next_back();
        let Some(void) = void.filter(|_| !is_whole && self.is_ordered(no)) else { return Some(is_whole) };
        // A void that starts before all that is lost was skipped as pruned, and hides which records were lost. A forfeit
        // keeps such a record from counting as replicated, so it need not be called lost.
        let loss = self.loss(no);
        Some(!loss.cuts(void.end.min(end)) || void.start < loss.bytes.start && loss.is_forfeit(end))
    }

    /// Whether the run is of an `all` type.
    pub fn is_ordered(&self, no: RunNo) -> bool {
        self.schema[self[no].name.kind].policy == Policy::All
    }

    /// Where the voids of a `latest` run lie is of no use: most stand for superseded values.
    fn loss_of(&self, no: RunNo, bytes: Range<u64>, is_forfeit: bool) -> Loss {
        Loss {
            forfeit: is_forfeit.then_some(bytes.start),
            bytes: if self.is_ordered(no) { bytes } else { 0..0 },
        }
    }

    fn remember_loss(&mut self, no: RunNo, loss: Loss) {
        if loss.forfeit.is_some() {
            self.losses.forfeiting.insert(self[no].name.origin);
        }
        self.losses.by_run.insert(no, loss);
    }
}

fn key(no: RunNo) -> Vec<u8> {
    table::key(table::LOSS, &no.to_be_bytes())
}
