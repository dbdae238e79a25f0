//! Solves parities for the symbols that a node lacks, by Gauss-Jordan elimination over GF(256).
//!
//! Invariant: the equations are in reduced echelon form. The first term of each is 1, and is in no other.

use std::time::Duration;

use gf256::gf256;
use rille_types::{NodeId, Time};
use rille_wire::SymbolName;
use rille_wire::intervals::ms;
use xxhash_rust::xxh3::xxh3_64;

/// An equation is dropped long before the numbers in it can come round again.
const EQUATION_LIFE: Duration = ms(400);

/// The factor of a symbol in a parity. It is never zero.
pub fn coefficient(sender: NodeId, seed: u8, name: SymbolName) -> gf256 {
    gf256((xxh3_64(&[sender.0, seed, name.origin.0, name.number]) % 255) as u8 + 1)
}

/// Adds a multiple of `bytes`. The shorter of the two counts as ending in zeros.
pub fn add_multiple(sum: &mut Vec<u8>, factor: gf256, bytes: &[u8]) {
    sum.resize(sum.len().max(bytes.len()), 0);
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= (factor * gf256(*byte)).0);
}

/// The sum of its terms is its body.
pub struct Equation {
    /// When the oldest parity in it came.
    pub at: Time,
    pub terms: Vec<(SymbolName, gf256)>,
    pub body: Vec<u8>,
}

impl Equation {
    /// Takes out the pivot of `other`.
    fn eliminate(&mut self, other: &Self) {
        let Some(&(_, factor)) = self.terms.iter().find(|(name, _)| *name == other.terms[0].0) else {
            return;
        };
        for &(name, theirs) in &other.terms {
            match self.terms.iter_mut().find(|term| term.0 == name) {
                Some(term) => term.1 += factor * theirs,
                None => self.terms.push((name, factor * theirs)),
            }
        }
        self.terms.retain(|term| term.1 != gf256(0));
        add_multiple(&mut self.body, factor, &other.body);
        self.at = self.at.min(other.at);
    }
}

#[derive(Default)]
pub struct Solver {
    equations: Vec<Equation>,
}

impl Solver {
    pub fn check_invariants(&self) {
        for equation in &self.equations {
            let (pivot, factor) = equation.terms[0];
            let uses = self.equations.iter().flat_map(|other| &other.terms).filter(|term| term.0 == pivot);
            assert!(factor == gf256(1) && uses.count() == 1, "{pivot:?} is no pivot");
        }
    }

    /// Adds an equation, and takes the symbols that are `known` out of all.
    pub fn add<'a>(&mut self, new: Equation, known: impl Fn(SymbolName) -> Option<&'a [u8]>) {
        let mut old = std::mem::take(&mut self.equations);
        old.retain(|old| new.at < old.at + EQUATION_LIFE);
        // The newest go first, so that an old one is the one to be dropped if it says nothing more.
        for mut equation in [new].into_iter().chain(old) {
            let Equation { terms, body, .. } = &mut equation;
            terms.retain(|&(name, factor)| {
                known(name).map(|bytes| add_multiple(body, factor, bytes)).is_none()
            });
            self.insert(equation);
        }
    }

    fn insert(&mut self, mut new: Equation) {
        self.equations.iter().for_each(|old| new.eliminate(old));
        let Some(&(_, factor)) = new.terms.first() else { return };
        let inverse = factor.recip();
        new.terms.iter_mut().for_each(|term| term.1 *= inverse);
        new.body.iter_mut().for_each(|byte| *byte = (gf256(*byte) * inverse).0);
        self.equations.iter_mut().for_each(|old| old.eliminate(&new));
        self.equations.push(new);
    }

    /// Takes out the symbols that are solved and `is_wanted`. The others still help to solve the rest.
    pub fn take_solved(&mut self, is_wanted: impl Fn(SymbolName) -> bool) -> Vec<(SymbolName, Vec<u8>)> {
        let solved = self.equations.extract_if(.., |it| it.terms.len() == 1 && is_wanted(it.terms[0].0));
        solved.map(|equation| (equation.terms[0].0, equation.body)).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn as_many_parities_as_unknowns_solve_symbols_of_any_lengths_nearly_always() {
        let (mut rng, mut further) = (rand_pcg::Pcg64::seed_from_u64(1), 0);
        for _ in 0..500 {
            let symbols: Vec<Vec<u8>> =
                (0..20).map(|_| (0..rng.random_range(1..90)).map(|_| rng.random()).collect()).collect();
            let (lost, mut solver, mut solved) = (rng.random_range(1..=8), Solver::default(), 0);
            let known = |name: SymbolName| {
                symbols.get(name.origin.index()).filter(|_| name.origin.index() >= lost).map(Vec::as_slice)
            };
            for count in 1.. {
                let (sender, seed, mut body) = (NodeId(rng.random_range(0..20)), rng.random(), Vec::new());
                let names = (0..20).map(|origin| SymbolName { origin: NodeId(origin), number: 3 });
                let terms: Vec<_> = names.map(|name| (name, coefficient(sender, seed, name))).collect();
                terms.iter().for_each(|(name, factor)| {
                    add_multiple(&mut body, *factor, &symbols[name.origin.index()])
                });
                solver.add(Equation { at: Time::ZERO, terms, body }, known);
                solver.check_invariants();
                if solver.equations.len() == lost {
                    further += count - lost;
                    break;
                }
            }
            for (name, bytes) in solver.take_solved(|_| true) {
                let padding = bytes.strip_prefix(&symbols[name.origin.index()][..]).unwrap();
                assert!(padding.iter().all(|byte| *byte == 0));
                solved += 1;
            }
            assert_eq!(solved, lost);
        }
        assert!(further < 10, "{further} parities were in vain");
    }
}
