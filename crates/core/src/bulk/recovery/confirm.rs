//! Asks neighbours whether they really hold a record of an earlier boot (P2).
//!
//! An acknowledgement also passes over a hole that was given up. The origin signed for that hole, but a disk that is
//! restored later has forgotten so and holds the bytes again. Only the boot that writes a run can trust a bare prefix,
//! and only as far as nothing has been given up without it.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeMap;
use rille_log::RunNo;
use rille_types::NodeSet;

use crate::bulk::{Bulk, Context};
use crate::wire::{Draft, Item};

/// The most answers that wait for a frame. Questions are repeated, so others may be dropped.
const MOST_ANSWERS: usize = 64;

#[derive(Default)]
pub struct HoldChecks {
    /// For each run, the end of a record to ask about, and who has yet to be asked.
    questions: BTreeMap<RunNo, (u64, NodeSet)>,
    /// Each with the nodes that wait for it.
    answers: BTreeMap<RunNo, (Range<u64>, bool, NodeSet)>,
    /// What neighbours have said, by the last bytes of records.
    said: BTreeMap<RunNo, RangeMap<u64, bool>>,
}

impl HoldChecks {
    /// Whether a neighbour holds the record that ends at `end` or has pruned it, if one has said.
    pub fn verdict(&self, no: RunNo, end: u64) -> Option<bool> {
        self.said.get(&no)?.get(&(end - 1)).copied()
    }

    pub fn ask(&mut self, no: RunNo, end: u64, nodes: NodeSet) {
        self.questions.insert(no, (end, nodes));
    }

    pub(in crate::bulk) fn asked(&mut self, cx: &mut Context, no: RunNo, end: u64) {
        let (origin, durable) = (cx.store[no].name.origin, cx.store[no].durable());
        if end > durable || self.answers.len() >= MOST_ANSWERS {
            return;
        }
        let (Some(is_whole), Some(is_kept)) = (cx.store.is_whole(no, end), cx.store.is_kept(no, end)) else {
            return;
        };
        let next_void = cx.store.voids(no).overlapping(end - 1..durable).next();
        let until = match next_void {
            Some(void) if is_whole => void.start,
            Some(void) if void.start < end => void.end,
            None if is_whole => durable,
            _ => end,
        };
        let until = cx.store.given_up(no).edges().filter(|edge| *edge >= end).fold(until, u64::min);
        self.answers.insert(no, (end - 1..until, is_kept, NodeSet::of(origin)));
    }
}

impl Bulk {
    pub(in crate::bulk) fn take_verdict(&mut self, cx: &Context, no: RunNo, range: Range<u64>, whole: bool) {
        if cx.store[no].name.origin == cx.store.me {
            self.confirmations.said.entry(no).or_default().insert(range, whole);
            self.hearsay.note_own(no);
        }
    }

    pub(in crate::bulk) fn fill_confirmations(
        &mut self,
        cx: &Context,
        listeners: NodeSet,
        draft: &mut Draft,
    ) {
        self.confirmations.questions.retain(|&no, &mut (end, ref mut unasked)| {
            if !(*unasked & listeners).is_empty()
                && self.names.push(cx.store, no, listeners, draft, |run| Item::AskWhole { run, end })
            {
                *unasked -= listeners;
            }
            !unasked.is_empty()
        });
        self.confirmations.answers.retain(|&no, (range, whole, asker)| {
            let answer = |run| Item::Whole { run, range: range.clone(), whole: *whole };
            !listeners.covers(*asker) || !self.names.push(cx.store, no, listeners, draft, answer)
        });
    }
}
