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
            let forfeit = self.refuses(no, bytes.start, self[no].name.origin).then_some(bytes.start);
            Some(Loss { holes: Vec::new(), vague: if self.is_ordered(no) { bytes } else { 0..0 }, forfeit })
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
        let forfeit = is_forfeit.then_some(bytes.start);
        // Where the voids of a `latest` run lie is of no use: most stand for superseded values.
        let holes = self.is_ordered(no).then_some(bytes).into_iter().collect();
        self.learn_loss(no, &Loss { holes, vague: 0..0, forfeit });
    }

    pub fn learn_loss(&mut self, no: RunNo, news: &Loss) {
        let known = self.losses.by_run.get(&no);
        let loss = known.map_or(news.clone(), |known| known.join(news));
        if known != Some(&loss) {
            table::save(&mut self.log, &key(no), &loss);
            self.repeat_run(no);
            self.remember_loss(no, loss);
        }
    }

    /// Voids the start of `range`, which holds no whole record and is about to be pruned, if it is the rest of a lost one.
    /// Afterwards nothing else would show where that record ended.
    pub(super) fn void_remnant(&mut self, no: RunNo, range: Range<u64>) {
        let remnant = range.start..self.readable_until(no, range.start).min(range.end);
        if !remnant.is_empty() && self.loss(no).cuts(range.start) != Some(false) {
            self.log.void(no, remnant.clone());
            self.note_lost(no, remnant, false);
        }
    }

    /// Whether the durable record that ends at `end` is here, or has been pruned. `None` if this node cannot tell.
    pub fn is_kept(&mut self, no: RunNo, end: u64) -> Option<bool> {
        let is_whole = self.is_whole(no, end)?;
        let void = self.log.voids(no).overlapping(0..end).next_back();
        let Some(void) = void.filter(|_| !is_whole && self.is_ordered(no)) else { return Some(is_whole) };
        // A void that is not lost was skipped as pruned.
        self.loss(no).cuts(void.end.min(end)).map(|is_lost| !is_lost)
    }

    /// Whether the run is of an `all` type.
    pub fn is_ordered(&self, no: RunNo) -> bool {
        self.schema[self[no].name.kind].policy == Policy::All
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
