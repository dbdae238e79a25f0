//! Recovers what this node needs from the mixes and voids that it hears, and notes who else has heard them.

use std::ops::Range;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet};
use rille_wire::{Ancestry, Counters, Mix, Segment};

use super::mix_cache::{PendingMix, Term, resolved};
use super::{Bulk, Context};

/// More than it usually takes to reach every listener.
const REPEATS: u8 = 6;

/// What a mix has given.
#[derive(Default)]
struct Yield {
    recovered: Vec<(RunNo, Range<u64>)>,
    useful: usize,
    /// The bytes that are needed here but could not be had.
    blocked: usize,
}

impl Bulk {
    pub(super) fn take_void(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        no: RunNo,
        range: &Range<u64>,
        is_skip: bool,
    ) {
        self.overhear(cx, from, no, range);
        if may_fill(cx, from, no, range) && cx.store.put_void(no, range) {
            self.digests.note_skip(cx.store[no].name.kind);
            if is_skip {
                cx.store.note_skipped(no, range.end);
            }
        }
        self.tell(cx, no, range.clone());
    }

    /// Notes that `from` has sent `range`, which others have probably heard too.
    fn overhear(&mut self, cx: &Context, from: NodeId, no: RunNo, range: &Range<u64>) {
        // Listeners may have pledged to refuse a retired node, whose repeats would then keep everybody else waiting.
        let listeners = if cx.store.retired.contains(from) { NodeSet::EMPTY } else { cx.overhearers(from) };
        self.views[no as usize].spread.mark_sent(range.clone(), NodeSet::of(from), listeners, cx.now);
        self.wake(no);
    }

    /// Recovers what it can of a mix that has just arrived, and whatever that frees in the cache.
    pub(super) fn take_mix(&mut self, cx: &mut Context, from: NodeId, mix: &Mix, counters: &mut Counters) {
        let mut terms = Vec::with_capacity(mix.segments.len());
        for Segment { run, range, at } in &mix.segments {
            let (parts, mut at) = (self.resolve_range(cx, from, run, range), *at);
            if parts.is_empty() {
                terms.push(Term { run: None, range: range.clone(), at });
            }
            for (no, range) in parts {
                let len = (range.end - range.start) as usize;
                terms.push(Term { run: Some(no), range, at });
                at += len;
            }
        }
        for (no, range) in resolved(&terms) {
            self.overhear(cx, from, no, range);
            self.note_aired(cx, no, range.end - range.start);
            if cx.store[no].done.gaps(range).next().is_none() {
                self.count_repeat(cx, no, range);
            }
        }
        let Yield { mut recovered, useful, blocked } = self.recover(cx, from, &terms, mix.body);
        self.fairness.note_progress(cx.store.me, useful as u64);
        counters.bulk_useful += useful as u64;
        counters.bulk_duplicate += (mix.body.len() - useful - blocked) as u64;
        if useful + blocked == 0 && terms[1..].iter().all(|term| term.at > 0) {
            self.correct(cx, from, &terms);
        } else if blocked > 0 {
            self.report_dropped(cx, from, &terms);
            self.keep_mix(PendingMix { from, terms, body: mix.body.to_vec(), blocked }, counters);
        }
        while let Some((no, range)) = recovered.pop() {
            for pending in self.mix_cache.take(no, &range) {
                let freed = self.recover(cx, pending.from, &pending.terms, &pending.body);
                let useful = freed.useful.min(pending.blocked);
                let blocked = freed.blocked.min(pending.blocked - useful);
                counters.bulk_useful += useful as u64;
                counters.bulk_duplicate += (pending.blocked - useful - blocked) as u64;
                freed.recovered.iter().for_each(|(no, _)| self.wake(*no));
                recovered.extend(freed.recovered);
                if blocked > 0 {
                    self.keep_mix(PendingMix { blocked, ..pending }, counters);
                }
            }
        }
    }

    fn keep_mix(&mut self, mix: PendingMix, counters: &mut Counters) {
        counters.bulk_undecodable += self.mix_cache.put(mix).map_or(0, |oldest| oldest.blocked as u64);
    }

    /// Stores each part of a mix that this node needs, if it holds the others that overlap it.
    fn recover(&mut self, cx: &mut Context, from: NodeId, terms: &[Term], body: &[u8]) -> Yield {
        let mut result = Yield::default();
        for (index, term) in terms.iter().enumerate() {
            let Some(no) = term.run else {
                result.blocked += term.place_of(&term.range).len();
                continue;
            };
            for range in cx.store[no].done.gaps(&term.range).collect::<Vec<_>>() {
                let range = cx.store.before_refused(no, range, from);
                let place = term.place_of(&range);
                match unmix(cx, terms, body, index, &place).filter(|_| may_fill(cx, from, no, &range)) {
                    Some(_) if self.limit(cx.store, no).is_some_and(|limit| limit <= range.start) => {
                        // The summary gives the limit.
                        self.tell(cx, no, range);
                        result.blocked += place.len();
                    }
                    Some(bytes) => {
                        cx.store.put(no, range.start, &bytes);
                        self.tell(cx, no, range.clone());
                        result.useful += bytes.len();
                        result.recovered.push((no, range));
                    }
                    None => result.blocked += place.len(),
                }
            }
        }
        result.useful = result.useful.min(body.len());
        result.blocked = result.blocked.min(body.len() - result.useful);
        result
    }

    /// Tells again of bytes that keep coming. If this node's summary was lost, nothing else may ever stop them.
    fn count_repeat(&mut self, cx: &Context, no: RunNo, range: &Range<u64>) {
        let repeated = &mut self.views[no as usize].repeated;
        *repeated = (range.start, if repeated.0 == range.start { (repeated.1 + 1) % REPEATS } else { 1 });
        if repeated.1 == 0 {
            self.tell(cx, no, range.clone());
        }
    }

    /// Tells again of bytes that this node holds, if no other listener can have needed them.
    fn correct(&mut self, cx: &Context, from: NodeId, terms: &[Term]) {
        for (no, range) in resolved(terms) {
            if self.views[no as usize].spread.at(range.start).done.covers(cx.overhearers(from)) {
                self.tell(cx, no, range.clone());
            }
        }
    }
}

/// Whether a peer may supply `range`. Of this boot's own run it can only return what damage has taken.
fn may_fill(cx: &Context, from: NodeId, no: RunNo, range: &Range<u64>) -> bool {
    let run = &cx.store[no];
    run.ancestry != Ancestry::Unknown
        && (!cx.store.is_current(no) || range.end <= run.sent)
        && !cx.store.refuses(no, range.start, from)
}

/// The bytes of term `index` that lie at `place` in the body.
fn unmix(
    cx: &mut Context,
    terms: &[Term],
    body: &[u8],
    index: usize,
    place: &Range<usize>,
) -> Option<Vec<u8>> {
    let mut overlaps = Vec::new();
    for (_, term) in terms.iter().enumerate().filter(|(other, _)| *other != index) {
        if let Some(range) = term.within(place) {
            let no = term.run.filter(|no| cx.store.holds(*no, &range))?;
            overlaps.push((no, term.place_of(&range).start - place.start, range));
        }
    }
    let mut bytes = body[place.clone()].to_vec();
    for (no, at, range) in overlaps {
        super::send::mix::xor(&mut bytes[at..], &cx.store.read(no, range)?);
    }
    Some(bytes)
}
