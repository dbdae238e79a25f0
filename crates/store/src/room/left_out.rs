//! The room that the types take which the team file no longer has.
//!
//! The file may be wrong, so nothing goes that a node with the type would keep: no value, nothing that is owed or kept
//! always, and nothing that a record needs which has yet to arrive.

use bytes::Bytes;
use rille_log::RunNo;
use rille_types::{NodeSet, Policy};

use super::always;
use super::prune::STEP_BYTES;
use crate::deltas::join::deltas_end;
use crate::record::Decoded;
use crate::runs::carry::UNKNOWN_RECIPIENTS;
use crate::runs::pages;
use crate::table::{self, StoredRun, StoredType};
use crate::{Run, Span, Store};

const READ_BYTES: usize = 16 << 10;

struct LeftOut {
    name: String,
    stored: StoredType,
    runs: Vec<RunNo>,
}

fn run_key(no: RunNo) -> Vec<u8> {
    table::key(table::RUN, &no.to_be_bytes())
}

fn recipients_key(stored: &StoredType) -> Vec<u8> {
    table::key(table::RECIPIENTS, &stored.number.to_be_bytes())
}

impl Store {
    fn left_out(&self) -> Vec<LeftOut> {
        let types = table::load_tagged::<StoredType>(&self.log, table::TYPE);
        let left_out = |(name, stored): (&[u8], StoredType)| {
            let is_its = |no: &RunNo| {
                let run = table::load::<StoredRun>(&self.log, &run_key(*no));
                run.is_some_and(|run| run.type_number == stored.number)
            };
            let runs = self.log.runs().into_iter().filter(is_its).collect();
            LeftOut { name: String::from_utf8_lossy(name).into(), stored, runs }
        };
        types.filter(|(_, stored)| self.kind_of(stored.number).is_none()).map(left_out).collect()
    }

    /// Has the `all` types among them count, on their return, as having had any `to`.
    pub(crate) fn doubt_left_out_recipients(&mut self) {
        for LeftOut { stored, .. } in self.left_out() {
            if stored.policy == Policy::All && !stored.urgent {
                table::save(&mut self.log, &recipients_key(&stored), &UNKNOWN_RECIPIENTS);
            }
        }
    }

    /// The names of those that hold any bytes, and how many.
    pub(super) fn left_out_bytes(&self) -> Vec<(String, u64)> {
        let bytes = |runs: Vec<RunNo>| runs.into_iter().map(|no| self.held_bytes(no, 0..u64::MAX)).sum();
        let types = self.left_out().into_iter().map(|kind| (kind.name, bytes(kind.runs)));
        types.filter(|(_, bytes)| *bytes > 0).collect()
    }

    /// Prunes each `all` type of which every teammate has acknowledged all that is here, and the time-sensitive ones, whose
    /// records a restart has made expire. No cursor may exist, because its place in them is not known.
    pub fn prune_left_out(&mut self) {
        let mut left = STEP_BYTES;
        for LeftOut { stored, runs, .. } in self.left_out() {
            let recipients = table::load::<NodeSet>(&self.log, &recipients_key(&stored));
            let has_recipients = recipients.is_some_and(|to| to != UNKNOWN_RECIPIENTS);
            if stored.urgent {
                runs.into_iter().for_each(|no| self.prune_before(no, self.held_end(no)));
            } else if stored.policy == Policy::All
                && !has_recipients
                && !always::is_marked(&self.log, stored.number)
            {
                self.prune_delivered(&runs, &mut left);
            }
        }
    }

    fn prune_delivered(&mut self, numbers: &[RunNo], left: &mut u64) {
        let runs: Vec<_> = numbers.iter().filter_map(|no| Some((*no, self.left_out_run(*no)?))).collect();
        // A delta's base may lie in another run.
        if !runs.iter().all(|(no, run)| self.is_everywhere(*no, run)) {
            return;
        }
        for (no, run) in &runs {
            let has_overrun =
                |span: Span| runs.iter().any(|(other, overrun)| other != no && overrun.name == span.name);
            let end = self.prunable_end(*no, run, has_overrun, left);
            self.prune_before(*no, end);
        }
    }

    /// What the table says of a run. Its name has no true type.
    fn left_out_run(&self, no: RunNo) -> Option<Run> {
        let (stored, later_boots) = table::load_extended(&self.log, &run_key(no))?;
        Some(self.stored_run(no, self.schema.claims, &stored, pages::load(&self.log, no, later_boots)?))
    }

    fn held_end(&self, no: RunNo) -> u64 {
        self.log.held(no).last().map_or(0, |held| held.end)
    }

    fn is_everywhere(&self, no: RunNo, run: &Run) -> bool {
        let has_all = |node| !run.ack(node).as_guest && run.ack(node).to >= self.held_end(no);
        self.may_drop_left_out() && self.keeping_teammates().iter().all(has_all)
    }

    /// Where the first record starts that has yet to arrive whole, or that such a one may be a delta on.
    fn prunable_end(
        &mut self,
        no: RunNo,
        run: &Run,
        has_overrun: impl Fn(Span) -> bool,
        left: &mut u64,
    ) -> u64 {
        let start = self.log.voids(no).get(&run.pruned).map_or(run.pruned, |void| void.end);
        let Some(held_end) = self.log.held(no).get(&start).map(|held| held.end) else { return run.pruned };
        let (mut offset, mut bytes) = (start, Bytes::new());
        while *left > 0 {
            match run.decode(offset, &bytes) {
                Decoded::Whole(content, len) => {
                    let (place, span) = (offset..offset + len as u64, run.span_at(offset));
                    let arrived = if has_overrun(span) { held_end.min(span.end) } else { held_end };
                    let deltas =
                        content.payload.window_bits().and_then(|bits| deltas_end(span, &place, bits));
                    if deltas.is_some_and(|end| span.position(end) > arrived) {
                        break;
                    }
                    (offset, bytes, *left) = (place.end, bytes.slice(len..), left.saturating_sub(len as u64));
                }
                Decoded::Short { needed, .. } if offset + needed as u64 <= held_end => {
                    let (end, mut read) = (held_end.min(offset + needed.max(READ_BYTES) as u64), Vec::new());
                    if self.log.read(no, offset..end, &mut read).is_err() {
                        break;
                    }
                    bytes = read.into();
                }
                _ => break,
            }
        }
        offset
    }

    fn prune_before(&mut self, no: RunNo, end: u64) {
        let Some((run, later_boots)) = table::load_extended::<StoredRun, usize>(&self.log, &run_key(no))
        else {
            return;
        };
        if end > run.pruned {
            table::save(&mut self.log, &run_key(no), &(StoredRun { pruned: end, ..run }, later_boots));
            self.log.discard(no, 0..end);
        }
    }
}
