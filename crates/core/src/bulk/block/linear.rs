//! Random linear coding over GF(256).
//!
//! A block is cut into symbols that are much smaller than a frame, because the room in a frame varies. Each coded
//! symbol is a sum of all of them, with coefficients that follow from a seed.

use std::ops::Range;

use reed_solomon_erasure::galois_8::{div, mul_slice, mul_slice_xor};

use crate::bulk::duty::scramble;

/// The first `count` coefficients of coded symbol `number`.
pub fn coefficients(seed: u64, number: u64, count: usize) -> Vec<u8> {
    let seed = scramble(scramble(seed) ^ number);
    let word = |index: u64| scramble(seed.wrapping_add(index.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    let mut bytes = vec![0; count.next_multiple_of(8)];
    (0..).zip(bytes.chunks_mut(8)).for_each(|(index, out)| out.copy_from_slice(&word(index).to_le_bytes()));
    bytes.truncate(count);
    bytes
}

/// Adds to `sum` each symbol of `block` times its coefficient.
pub fn add_symbols(sum: &mut [u8], coefficients: &[u8], block: &[u8]) {
    for (coefficient, symbol) in coefficients.iter().zip(block.chunks(sum.len())) {
        mul_slice_xor(*coefficient, symbol, sum);
    }
}

/// The coded symbols `numbers` of `block`, end to end.
pub fn encode(block: &[u8], symbol_bytes: usize, seed: u64, numbers: Range<u64>) -> Vec<u8> {
    let mut coded = vec![0; (numbers.end - numbers.start) as usize * symbol_bytes];
    for (number, sum) in numbers.zip(coded.chunks_mut(symbol_bytes)) {
        add_symbols(sum, &coefficients(seed, number, block.len() / symbol_bytes), block);
    }
    coded
}

/// Linear equations in reduced row echelon form. A row is a symbol and then a coefficient for each unknown.
pub struct Equations {
    symbol_bytes: usize,
    /// Each with the place of its leading one.
    rows: Vec<(usize, Vec<u8>)>,
}

impl Equations {
    pub fn new(symbol_bytes: usize) -> Self {
        Self { symbol_bytes, rows: Vec::new() }
    }

    pub fn rank(&self) -> usize {
        self.rows.len()
    }

    /// Adds a row, which may have more unknowns than the others. Returns whether it says anything new.
    pub fn add(&mut self, mut row: Vec<u8>) -> bool {
        for (lead, known) in &mut self.rows {
            known.resize(row.len(), 0);
            add_multiple(&mut row, *lead, known);
        }
        let Some(lead) = (self.symbol_bytes..row.len()).find(|place| row[*place] != 0) else { return false };
        mul_slice(div(1, row[lead]), &row.clone(), &mut row);
        self.rows.iter_mut().for_each(|(_, known)| add_multiple(known, lead, &row));
        self.rows.push((lead, row));
        true
    }

    /// The unknowns that are determined, and their symbols.
    pub fn solved(&self) -> impl Iterator<Item = (usize, &[u8])> {
        let is_alone = |(lead, row): &&(usize, Vec<u8>)| row[lead + 1..].iter().rev().all(|byte| *byte == 0);
        let size = self.symbol_bytes;
        self.rows.iter().filter(is_alone).map(move |(lead, row)| (lead - size, &row[..size]))
    }
}

/// Clears `row[lead]` with `other`, which has a one there.
fn add_multiple(row: &mut [u8], lead: usize, other: &[u8]) {
    if row[lead] != 0 {
        mul_slice_xor(row[lead], other, row);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn as_many_coded_symbols_as_a_block_has_give_it_back() {
        let block = coefficients(1, 0, 40 * 64);
        let mut equations = Equations::new(64);
        for number in 0..40 {
            assert_eq!(equations.solved().count(), 0);
            let symbol = encode(&block, 64, 7, number..number + 1);
            let row = [symbol, coefficients(7, number, 40)].concat();
            assert!(equations.add(row.clone()) && !equations.add(row));
        }
        let mut solved: Vec<_> = equations.solved().collect();
        solved.sort_unstable();
        assert!(solved.into_iter().eq(block.chunks(64).enumerate()));
    }
}
