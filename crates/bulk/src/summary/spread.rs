//! Which nodes have which bytes of a run, as far as this node knows.

use std::ops::Range;

use rille_types::{NodeId, NodeSet, Time};

/// How far [`Spread::hole_at`] looks for the end of a hole, and for the next one.
const HOLE_SPANS: usize = 4;
const HELD_SPANS: usize = 256;
/// A block with more spans is cut up.
const BLOCK_SPANS: usize = 32;

/// The state of the bytes from `start` up to the next span's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpreadSpan {
    pub start: u64,
    /// The nodes that do not need them.
    pub done: NodeSet,
    /// The other nodes that they were last sent to.
    pub flying: NodeSet,
    /// When they should have arrived there.
    pub flown: Time,
}

/// Spans in order, from byte zero on without end. Neighbouring spans differ.
///
/// A run may have thousands and each frame changes a few, so they are kept in small blocks.
#[derive(Clone, Debug)]
pub struct Spread(Vec<Block>);

/// The spans, at least one, from `start` up to the next block.
#[derive(Clone, Debug)]
struct Block {
    start: u64,
    spans: Vec<SpreadSpan>,
}

impl Default for Spread {
    fn default() -> Self {
        Self(vec![Block { start: 0, spans: vec![SpreadSpan::default()] }])
    }
}

impl Spread {
    fn block_of(&self, offset: u64) -> usize {
        self.0.partition_point(|block| block.start <= offset) - 1
    }

    pub fn at(&self, offset: u64) -> &SpreadSpan {
        let block = &self.0[self.block_of(offset)];
        &block.spans[block.index_of(offset)]
    }

    /// The spans from the one that holds `offset` on, each with its end.
    pub fn from(&self, offset: u64) -> impl Iterator<Item = (&SpreadSpan, u64)> {
        let blocks = &self.0[self.block_of(offset)..];
        let (mut spans, mut later) = (blocks[0].spans[blocks[0].index_of(offset)..].iter(), &blocks[1..]);
        std::iter::from_fn(move || {
            if spans.len() == 0 {
                spans = later.split_off_first()?.spans.iter();
            }
            let span = spans.next()?;
            let end = spans.as_slice().first().map(|next| next.start);
            Some((span, end.or(later.first().map(|block| block.start)).unwrap_or(u64::MAX)))
        })
    }

    /// Those of them that start before `range` ends.
    fn overlapping(&self, range: &Range<u64>) -> impl Iterator<Item = (&SpreadSpan, u64)> {
        self.from(range.start).take_while(|(span, _)| span.start < range.end)
    }

    /// How many bytes of `range` `node` needs.
    pub fn lacking(&self, range: Range<u64>, node: NodeId) -> u64 {
        let spans = self.overlapping(&range);
        spans
            .filter(|(span, _)| !span.done.contains(node))
            .map(|(span, end)| end.min(range.end) - span.start.max(range.start))
            .sum()
    }

    /// Whether any of `range` was neither known to be with `node` nor on its way there.
    pub fn is_unexplained(&self, range: Range<u64>, node: NodeId) -> bool {
        let mut spans = self.overlapping(&range);
        !range.is_empty() && spans.any(|(span, _)| !(span.done | span.flying).contains(node))
    }

    /// The length of the hole that `node` has at `offset`, and at least how much it has right behind that.
    /// `None` if the hole goes on for many spans.
    pub fn hole_at(&self, offset: u64, node: NodeId) -> Option<(u64, u64)> {
        let mut spans = self.from(offset).map(|(span, _)| span);
        let held = spans.by_ref().take(HOLE_SPANS).find(|span| span.done.contains(node))?.start;
        let mut end = held;
        for span in spans.take(HELD_SPANS) {
            end = span.start;
            if !span.done.contains(node) {
                break;
            }
        }
        Some((held - offset, end - held))
    }

    pub fn mark_done(&mut self, range: Range<u64>, nodes: NodeSet) {
        if self.overlapping(&range).any(|(span, _)| !span.done.covers(nodes)) {
            self.update(range, |span| span.done |= nodes);
        }
    }

    /// Notes that `sender` has sent `range`, and that it should reach `listeners` at `flown`.
    pub fn mark_sent(&mut self, range: Range<u64>, sender: NodeSet, listeners: NodeSet, flown: Time) {
        self.update(range, |span| {
            span.done |= sender;
            span.flying |= listeners;
            span.flown = span.flown.max(flown);
        });
    }

    pub fn forget(&mut self, nodes: NodeSet) {
        self.mark_needed(0..u64::MAX, nodes);
    }

    pub fn mark_needed(&mut self, range: Range<u64>, nodes: NodeSet) {
        self.update(range, |span| {
            span.done -= nodes;
            span.flying -= nodes;
        });
    }

    fn update(&mut self, range: Range<u64>, change: impl Fn(&mut SpreadSpan)) {
        if range.is_empty() {
            return;
        }
        // The spans on either side may merge with the changed ones, so all go into one block.
        let first = self.block_of(range.start.saturating_sub(1));
        let joined = self.0[first + 1..].iter().take_while(|block| block.start <= range.end).count();
        if joined > 0 {
            let later: Vec<_> = self.0.drain(first + 1..first + 1 + joined).collect();
            later.into_iter().for_each(|later| self.0[first].spans.extend(later.spans));
        }
        let block = &mut self.0[first];
        block.update(range, change);
        if block.spans.len() > BLOCK_SPANS {
            let spans = std::mem::take(&mut block.spans);
            let parts = spans.chunks(BLOCK_SPANS / 2 + 1);
            self.0.splice(
                first..=first,
                parts.map(|spans| Block { start: spans[0].start, spans: spans.to_vec() }),
            );
        }
    }
}

impl Block {
    /// A scan reads many spans at once, where a binary search would wait for memory at each step.
    fn index_of(&self, offset: u64) -> usize {
        self.spans.iter().rposition(|span| span.start <= offset).expect("the block holds the offset")
    }

    /// Has a span start at `offset`, and returns its index.
    fn cut(&mut self, offset: u64) -> usize {
        let index = self.index_of(offset);
        if self.spans[index].start == offset {
            return index;
        }
        self.spans.insert(index + 1, SpreadSpan { start: offset, ..self.spans[index] });
        index + 1
    }

    fn update(&mut self, range: Range<u64>, change: impl Fn(&mut SpreadSpan)) {
        let first = self.cut(range.start);
        let end = if range.end == u64::MAX { self.spans.len() } else { self.cut(range.end) };
        for span in &mut self.spans[first..end] {
            change(span);
            span.flying -= span.done;
            if span.flying.is_empty() {
                span.flown = Time::ZERO;
            }
        }
        self.spans.dedup_by(|next, span| SpreadSpan { start: span.start, ..*next } == *span);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_hole_holds_up_the_bytes_as_far_as_the_next_hole() {
        let (mut spread, node, other) = (Spread::default(), NodeId(0), NodeId(1));
        for range in [0..10, 30..100, 110..120] {
            spread.mark_done(range, NodeSet::of(node));
        }
        spread.mark_done(20..50, NodeSet::of(other));
        assert_eq!(spread.hole_at(10, node), Some((20, 70)));
        assert_eq!(spread.hole_at(120, node), None);
    }

    #[test]
    fn agrees_with_a_state_for_each_byte() {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
        let (mut spread, mut bytes) = (Spread::default(), [(NodeSet::EMPTY, NodeSet::EMPTY); 400]);
        let mut most_blocks = 0;
        for _ in 0..5000 {
            let (start, nodes) = (rng.random_range(0..300), NodeSet::from_bits(1 << rng.random_range(0..3)));
            let longest = if rng.random_bool(0.02) { 100 } else { 5 };
            let range = start..start + rng.random_range(0..longest);
            let slice = start as usize..range.end as usize;
            match rng.random_range(0..200) {
                0 => {
                    spread.forget(nodes);
                    bytes.iter_mut().for_each(|byte| *byte = (byte.0 - nodes, byte.1 - nodes));
                }
                1..100 => {
                    spread.mark_done(range, nodes);
                    bytes[slice].iter_mut().for_each(|byte| *byte = (byte.0 | nodes, byte.1 - nodes));
                }
                _ => {
                    spread.mark_sent(range, NodeSet::EMPTY, nodes, Time(1));
                    bytes[slice].iter_mut().for_each(|byte| byte.1 |= nodes - byte.0);
                }
            }
            for (offset, byte) in (0..).zip(bytes) {
                assert_eq!((spread.at(offset).done, spread.at(offset).flying), byte);
            }
            for ((span, end), (next, _)) in spread.from(0).zip(spread.from(0).skip(1)) {
                assert!(end == next.start && SpreadSpan { start: span.start, ..*next } != *span);
            }
            most_blocks = spread.0.len().max(most_blocks);
        }
        assert!(most_blocks > 4);
    }
}
