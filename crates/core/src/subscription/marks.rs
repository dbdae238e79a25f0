//! Keeps a subscriber's token short.
//!
//! A mark implies that all before it on its chain was read, so earlier marks can go. But a node that came back with an
//! old disk would deliver those boots again, if no teammate could tell it the chain. So a mark goes only once the chain
//! from a later mark back to it is *widely known*: on [enough](Store::witnesses) disks, or on all.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rille_log::RunNo;
use rille_store::{Run, Span, Store};
use rille_types::{BootId, NodeId, TypeId};

/// No peer can tell the boots of a `none` type after a rollback, so tokens keep this many of their marks.
pub const LOCAL_MARKS: usize = 16;
/// How many runs back a replay looks for marks to drop. The stream's last run looks all the way.
const REPLAY_REACH: usize = 2 * LOCAL_MARKS;

/// A stream, a run and the start of a span.
type SpanKey = (TypeId, NodeId, RunNo, u64);

/// The marks of a token whose boots are known here, each with its position.
#[derive(Default)]
pub struct Marks {
    positions: BTreeMap<SpanKey, u64>,
    /// Whether the token never leaves this disk, which therefore always knows its boots.
    pub is_local: bool,
}

fn key(run: &Run, no: RunNo, start: u64) -> SpanKey {
    (run.name.kind, run.name.origin, no, start)
}

/// The keys of the spans that start before `end`, which is not 0.
fn before(run: &Run, no: RunNo, end: u64) -> RangeInclusive<SpanKey> {
    key(run, no, 0)..=key(run, no, end - 1)
}

impl Marks {
    pub fn has(&self, store: &Store, no: RunNo, span: Span) -> bool {
        self.positions.contains_key(&key(&store[no], no, span.start))
    }

    /// Moves a boot's mark on. Returns whether it is new to that span.
    pub fn set(&mut self, store: &Store, no: RunNo, span: Span, position: u64) -> bool {
        let earlier = store.ancestors(no).map(|(run, len)| (run, store[run].span_before(len)));
        for (run, part) in earlier.take_while(|(_, part)| span.offset > 0 && part.name == span.name) {
            self.positions.remove(&key(&store[run], run, part.start));
        }
        let before = self.positions.len();
        let mark = self.positions.entry(key(&store[no], no, span.start)).or_default();
        *mark = position.max(*mark);
        self.positions.len() > before
    }

    /// Drops the marks that those up to `end` of a run make needless. Returns their boots.
    pub fn drop_implied(&mut self, store: &Store, no: RunNo, end: u64) -> Vec<BootId> {
        let (reach, mut dropped) =
            (if store[no].children.is_empty() { usize::MAX } else { REPLAY_REACH }, Vec::new());
        let stream = key(&store[no], 0, 0)..=key(&store[no], RunNo::MAX, u64::MAX);
        let (mut is_anchored, mut newer_boots) = (false, 0);
        for (no, end) in std::iter::once((no, end)).chain(store.ancestors(no)).take(reach) {
            if self.positions.range(stream.clone()).nth(1).is_none() {
                break;
            }
            let (run, known) =
                (&store[no], if self.is_local { end } else { widely_known(store, no, newer_boots).min(end) });
            newer_boots += run.span_count();
            is_anchored &= known > 0;
            if known == 0 {
                continue;
            }
            let last =
                self.positions.range(before(run, no, known)).next_back().map(|(&(.., start), _)| start);
            let Some(limit) = (if is_anchored { Some(end) } else { last }) else { continue };
            is_anchored = true;
            if limit > 0 {
                // A mark beyond where the chain leaves its boot says more than the chain does.
                let is_implied = |&(.., start): &SpanKey, position: &mut u64| {
                    *position <= run.span_at(start).end.min(limit)
                };
                let implied = self.positions.extract_if(before(run, no, limit), is_implied);
                dropped.extend(implied.map(|((.., start), _)| run.span_at(start).name.boot));
            }
        }
        dropped
    }
}

/// The position before which the boots of a run are widely known. `newer_boots` follow the run on the chain.
pub fn widely_known(store: &Store, no: RunNo, newer_boots: usize) -> u64 {
    let run = &store[no];
    if !store.schema.is_bulk(run.name.kind) {
        let oldest_kept = (run.span_count() + newer_boots).checked_sub(LOCAL_MARKS);
        return oldest_kept.map_or(0, |index| match index < run.span_count() {
            true => run.span(index).start + 1,
            false => u64::MAX,
        });
    }
    // Whoever has acknowledged a byte knows the boots before it. This node is one more holder.
    let mut acked: Vec<_> = store.keeping_teammates().iter().map(|node| run.ack(node).to).collect();
    acked.sort_unstable_by_key(|acked| Reverse(*acked));
    acked.into_iter().take(store.witnesses(run.name.kind) - 1).min().unwrap_or(u64::MAX)
}
