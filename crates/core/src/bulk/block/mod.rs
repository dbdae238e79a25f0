//! Systematic random linear coding on fixed blocks of a run: the alternative to XOR that `journal/coding.md` measures.
//!
//! Bytes first go out as they are. A node that holds a block, or its start, can then send coded symbols of it, each of
//! which is new to every listener that lacks any of the block. Listeners say how many symbols they have.
//! Runs with voids are not coded.

mod decode;
mod linear;
mod trial;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{BootId, MAX_NODES, NodeId, NodeSet, Policy, Time};

use self::decode::Decoder;
pub use self::trial::{Coding, TRIAL};
use super::{Bulk, Context};
use crate::wire::Count;

/// Longer than any flight.
const FLIGHT_MEMORY: Duration = Duration::from_secs(60);

pub fn block_at(offset: u64) -> Range<u64> {
    let start = offset - offset % TRIAL.block_bytes;
    start..start + TRIAL.block_bytes
}

pub fn symbol_start(offset: u64) -> u64 {
    offset - offset % TRIAL.symbol_bytes
}

/// An endless sequence of coded symbols. Offers and segments give offsets into it, as they do into a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Code {
    /// The start of a block, in whole symbols.
    pub over: Range<u64>,
    seed: u64,
}

impl Code {
    /// Each boot has coefficients of its own, so two senders do not repeat each other.
    pub fn new(over: Range<u64>, sender: BootId) -> Self {
        Self { seed: sender.to_u64() ^ over.start, over }
    }
}

impl Context<'_> {
    pub(super) fn is_coded(&self, no: RunNo) -> bool {
        let kind = self.store[no].name.kind;
        !matches!(TRIAL.coding, Coding::Xor | Coding::Plain)
            && self.store.schema[kind].policy == Policy::All
            && kind != self.store.schema.claims
    }

    /// `range` of a run, or of one of its codes.
    pub(super) fn read(&mut self, no: RunNo, code: Option<&Code>, range: Range<u64>) -> Option<Vec<u8>> {
        let Some(code) = code else { return self.store.read(no, range) };
        let (block, size) = (self.store.read(no, code.over.clone())?, TRIAL.symbol_bytes);
        let coded =
            linear::encode(&block, size as usize, code.seed, range.start / size..range.end.div_ceil(size));
        Some(coded[(range.start % size) as usize..][..(range.end - range.start) as usize].to_vec())
    }
}

/// What is known of one run's blocks, by their first byte.
#[derive(Default)]
pub struct Blocks {
    decoders: BTreeMap<u64, Decoder>,
    pub elsewhere: BTreeMap<u64, Block>,
}

#[derive(Default)]
pub struct Block {
    /// What each node last said.
    pub counts: [Count; MAX_NODES],
    /// Coded bytes that were sent: when they should have arrived, where, and how many.
    pub flights: Vec<(Time, NodeSet, u64)>,
    /// How much of its code this node has sent.
    pub sent: u64,
}

impl Blocks {
    pub fn note_flight(&mut self, code: &Code, flown: Time, to: NodeSet, bytes: u64) -> &mut Block {
        let block = self.elsewhere.entry(code.over.start).or_default();
        block.flights.retain(|(at, ..)| *at + FLIGHT_MEMORY > flown);
        block.flights.push((flown, to, bytes));
        block
    }

    pub fn take_counts(&mut self, from: NodeId, counts: &[Count]) {
        for count in counts {
            let start = u64::from(count.block) * TRIAL.block_bytes;
            self.elsewhere.entry(start).or_default().counts[from.index()] = *count;
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        self.elsewhere.values_mut().for_each(|block| block.counts[node.index()] = Count::default());
    }
}

impl Bulk {
    /// The counts that a summary gives with `news`: of each block of which ranges would not say it all.
    pub(super) fn counts<'a>(
        &self,
        cx: &Context,
        no: RunNo,
        news: impl Iterator<Item = &'a Range<u64>>,
        most: usize,
    ) -> Vec<Count> {
        let (run, size, mut counts) = (&cx.store[no], TRIAL.symbol_bytes, Vec::<Count>::new());
        if !cx.is_coded(no) {
            return counts;
        }
        let starts = |news: &Range<u64>| {
            (block_at(news.start.max(run.prefix())).start..news.end.min(run.end))
                .step_by(TRIAL.block_bytes as usize)
        };
        for start in news.flat_map(starts) {
            let (range, block) = (block_at(start), (start / TRIAL.block_bytes) as u32);
            let surplus = self.views[no as usize].blocks.decoders.get(&start).map_or(0, Decoder::surplus);
            let (mut held, mut reach) = (0, 0);
            for done in run.done.overlapping(&range) {
                reach = (done.end.min(range.end) - start) / size;
                held += reach.saturating_sub(done.start.saturating_sub(start).div_ceil(size));
            }
            let only_counts = TRIAL.coding == Coding::Count;
            let is_partial =
                held > 0 && held * size < TRIAL.block_bytes && run.prefix() < start + reach * size;
            let is_new = counts.last().is_none_or(|last| last.block < block);
            if (surplus > 0 || only_counts && is_partial) && is_new && counts.len() < most {
                let reach = if only_counts { reach as u16 } else { 0 };
                counts.push(Count { block, symbols: (held + surplus) as u16, reach });
            }
        }
        counts
    }
}

/// What is left of a summary's range if counts stand for it: whole blocks, and a last symbol that is not full.
pub fn without_counted(range: &Range<u64>, top: u64) -> Vec<Range<u64>> {
    let blocks = range.start.next_multiple_of(TRIAL.block_bytes)..block_at(range.end).start;
    [blocks, range.start.max(symbol_start(top))..range.end]
        .into_iter()
        .filter(|range| !range.is_empty())
        .collect()
}
