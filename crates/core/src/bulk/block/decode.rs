//! Keeps the coded symbols that have arrived until their block can be solved.
//!
//! They are in memory only, so they are lost with the power, and nothing bounds their number.

use std::ops::Range;

use rille_log::RunNo;
use rille_types::NodeId;

use super::linear::{self, Equations};
use super::{Code, TRIAL, block_at};
use crate::bulk::{Bulk, Context};

pub struct Decoder {
    /// How much of the block the equations speak of.
    range: Range<u64>,
    /// The offsets of the symbols that were missing, and whether each has been stored since.
    unknowns: Vec<(u64, bool)>,
    equations: Equations,
}

impl Decoder {
    /// How many symbols it knows beyond those that are stored.
    pub fn surplus(&self) -> u64 {
        (self.equations.rank() - self.unknowns.iter().filter(|(_, stored)| *stored).count()) as u64
    }

    /// Makes an equation of each unknown that has arrived without coding.
    fn catch_up(&mut self, cx: &mut Context, no: RunNo) {
        let (size, count) = (TRIAL.symbol_bytes, self.unknowns.len());
        for (index, (offset, stored)) in self.unknowns.iter_mut().enumerate() {
            if !*stored && let Some(mut row) = cx.store.read(no, *offset..*offset + size) {
                row.resize(size as usize + count, 0);
                row[size as usize + index] = 1;
                self.equations.add(row);
                *stored = true;
            }
        }
    }

    fn extend(&mut self, cx: &Context, no: RunNo, end: u64) {
        let offsets = (self.range.end..end).step_by(TRIAL.symbol_bytes as usize);
        let missing = offsets.filter(|offset| !cx.store.holds(no, &(*offset..offset + TRIAL.symbol_bytes)));
        self.unknowns.extend(missing.map(|offset| (offset, false)));
        self.range.end = self.range.end.max(end);
    }

    /// The bytes of `range`, with zeros for the unknowns.
    fn known(&self, cx: &mut Context, no: RunNo, range: &Range<u64>) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        let unknowns = self.unknowns.iter().map(|(offset, _)| *offset).take_while(|at| *at < range.end);
        for until in unknowns.chain([range.end]) {
            let from = range.start + bytes.len() as u64;
            if from < until {
                bytes.extend(cx.store.read(no, from..until)?);
            }
            bytes.resize(((until + TRIAL.symbol_bytes).min(range.end) - range.start) as usize, 0);
        }
        Some(bytes)
    }
}

impl Bulk {
    /// Takes the coded bytes that start at `offset`. Returns how many of them were new.
    pub(in crate::bulk) fn take_coded(
        &mut self,
        cx: &mut Context,
        no: RunNo,
        code: &Code,
        offset: u64,
        coded: &[u8],
    ) -> usize {
        let (size, start) = (TRIAL.symbol_bytes as usize, code.over.start);
        let empty = || Decoder { range: start..start, unknowns: Vec::new(), equations: Equations::new(size) };
        let decoder = self.views[no as usize].blocks.decoders.entry(start).or_insert_with(empty);
        decoder.catch_up(cx, no);
        decoder.extend(cx, no, code.over.end);
        let Some(known) = decoder.known(cx, no, &code.over) else { return 0 };
        let before = decoder.equations.rank();
        for (number, symbol) in (offset / size as u64..).zip(coded.chunks_exact(size)) {
            if decoder.equations.rank() == decoder.unknowns.len() {
                break;
            }
            let coefficients = linear::coefficients(code.seed, number, known.len() / size);
            let mut row = symbol.to_vec();
            linear::add_symbols(&mut row, &coefficients, &known);
            let of = |(at, _): &(u64, bool)| coefficients.get((at - start) as usize / size).map_or(0, |c| *c);
            row.extend(decoder.unknowns.iter().map(of));
            decoder.equations.add(row);
        }
        let new = (decoder.equations.rank() - before) * size;
        tracing::debug!(bytes = coded.len(), new, "coded");
        self.tell(cx, no, start..start + 1);
        new
    }

    /// Stores what can now be solved of the blocks that `range` is in, and returns that.
    pub(in crate::bulk) fn solve(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        no: RunNo,
        range: &Range<u64>,
    ) -> Vec<(RunNo, Range<u64>)> {
        let (mut solved, mut stored) = (std::collections::BTreeMap::new(), Vec::new());
        let decoders = &mut self.views[no as usize].blocks.decoders;
        for (_, decoder) in decoders.range_mut(block_at(range.start).start..range.end) {
            decoder.catch_up(cx, no);
            for (index, symbol) in decoder.equations.solved() {
                let (offset, is_stored) = &mut decoder.unknowns[index];
                if !std::mem::replace(is_stored, true) {
                    solved.insert(*offset, symbol.to_vec());
                }
            }
        }
        decoders.retain(|_, decoder| decoder.surplus() > 0);
        while let Some((start, mut bytes)) = solved.pop_first() {
            while let Some(next) = solved.remove(&(start + bytes.len() as u64)) {
                bytes.extend(next);
            }
            for gap in cx.store[no].done.gaps(&(start..start + bytes.len() as u64)).collect::<Vec<_>>() {
                if crate::bulk::unmix::may_fill(cx, from, no, &gap) && cx.store.has_room_for(no, gap.start) {
                    cx.store.put(
                        no,
                        gap.start,
                        &bytes[(gap.start - start) as usize..(gap.end - start) as usize],
                    );
                    self.tell(cx, no, gap.clone());
                    self.wake(no);
                    tracing::debug!(bytes = gap.end - gap.start, "solved");
                    stored.push((no, gap));
                }
            }
        }
        stored
    }
}
