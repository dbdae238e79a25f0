//! Keeps the recent symbols of each origin, and checks those that are solved.
//!
//! A symbol's bytes are a check, the low bits of its frame's stamp, its `back`, and its parts as that frame had them. The
//! check covers the rest, and the origin, its boot, the whole stamp and the number. So whatever went into a parity under
//! a wrong name, a symbol that passes is what that boot sent at that stamp, but for one in 2^32.

use std::time::Duration;

use rille_types::{NodeId, Time};
use rille_wire::codec::Take;
use rille_wire::intervals::ms;
use rille_wire::{Envelope, Part, SYMBOL_NUMBERS, SymbolName, TICK_MICROS};
use xxhash_rust::xxh3::xxh3_64;

/// A symbol is in parities for this long after its frame, and is kept until the last of those has come.
pub const COVER_TIME: Duration = ms(450);
pub const LONGEST_WAY: Duration = ms(300);
const KEEP_TIME: Duration = COVER_TIME.saturating_add(LONGEST_WAY);
/// An origin makes no more symbols than this in this time. So a number is forgotten before it comes round again, and
/// of two that are both covered it is clear which is the later.
pub const MOST_RECENT: u8 = SYMBOL_NUMBERS / 2;
pub const RECENT_TIME: Duration = ms(600);
const CHECK_BYTES: usize = 4;

pub struct Symbol {
    /// About when its frame was made.
    pub at: Time,
    number: u8,
    back: u8,
    bytes: Vec<u8>,
}

impl Symbol {
    /// `parts`: as the frame with this envelope has them.
    pub fn new(at: Time, envelope: Envelope, number: u8, back: u8, parts: &[u8]) -> Self {
        let ticks = envelope.stamp.0 / TICK_MICROS;
        let rest = [&(ticks as u16).to_le_bytes()[..], &[back], parts].concat();
        let checked =
            [&[envelope.sender.0, number][..], &envelope.boot.0, &ticks.to_le_bytes(), &rest].concat();
        // A linear check, such as a CRC, would pass the sum of three symbols.
        let bytes = [&xxh3_64(&checked).to_le_bytes()[..CHECK_BYTES], &rest].concat();
        Self { at, number, back, bytes }
    }

    /// Reads solved bytes, if they pass the check. `known`: the envelope of a recent frame of their origin, made at `known_at`.
    pub fn read(
        known_at: Time,
        known: Envelope,
        number: u8,
        bytes: &[u8],
    ) -> Option<(Self, Envelope, Vec<Part<'_>>)> {
        let mut input = Take(bytes.get(CHECK_BYTES..)?);
        let (low, back, ticks) =
            (u16::from_le_bytes(input.array()?), input.byte()?, known.stamp.0 / TICK_MICROS);
        let ticks = ticks.checked_add_signed((low.wrapping_sub(ticks as u16) as i16).into())?;
        let envelope = Envelope { stamp: Time(ticks * TICK_MICROS), ..known };
        let (all, mut parts) = (input.0, Vec::new());
        while input.0.iter().any(|byte| *byte != 0) {
            parts.push(Part::read(&mut input)?);
        }
        let at = Time((known_at.0 + envelope.stamp.0).saturating_sub(known.stamp.0));
        let symbol = Self::new(at, envelope, number, back, &all[..all.len() - input.0.len()]);
        bytes.starts_with(&symbol.bytes).then_some((symbol, envelope, parts))
    }

    /// How many numbers it comes after another.
    fn lead(&self, number: u8) -> u8 {
        (self.number + SYMBOL_NUMBERS - number) % SYMBOL_NUMBERS
    }
}

/// For each origin, the oldest first.
#[derive(Default)]
pub struct Symbols(Vec<Vec<Symbol>>);

impl Symbols {
    pub fn keep(&mut self, now: Time, origin: NodeId, symbol: Symbol) {
        self.0.resize_with(self.0.len().max(origin.index() + 1), Vec::new);
        let symbols = &mut self.0[origin.index()];
        symbols.retain(|old| now < old.at + KEEP_TIME && old.number != symbol.number);
        symbols.insert(symbols.partition_point(|old| old.at <= symbol.at), symbol);
    }

    pub fn get(&self, now: Time, name: SymbolName) -> Option<&[u8]> {
        let symbol = self.0.get(name.origin.index())?.iter().rfind(|symbol| symbol.number == name.number)?;
        (now < symbol.at + KEEP_TIME).then_some(&symbol.bytes)
    }

    /// Whether a symbol is neither here, nor of no use by the word of a later one.
    pub fn lacks(&self, now: Time, name: SymbolName) -> bool {
        let replaces = |newest: &Symbol| {
            now < newest.at + COVER_TIME
                && (newest.back..MOST_RECENT).contains(&newest.lead(name.number).wrapping_sub(1))
        };
        let newest = self.0.get(name.origin.index()).and_then(|symbols| symbols.last());
        self.get(now, name).is_none() && !newest.is_some_and(replaces)
    }

    /// Those that a parity is to have, in order of origin.
    pub fn covered(&self, now: Time) -> impl Iterator<Item = (SymbolName, &[u8])> {
        self.0.iter().enumerate().flat_map(move |(origin, symbols)| {
            let is_of_use =
                |it: &&Symbol| symbols.last().is_some_and(|newest| newest.lead(it.number) <= newest.back);
            let young = symbols.iter().rev().take_while(move |symbol| now < symbol.at + COVER_TIME);
            let name = move |number| SymbolName { origin: NodeId(origin as u8), number };
            young.filter(is_of_use).map(move |symbol| (name(symbol.number), &symbol.bytes[..]))
        })
    }
}

#[cfg(test)]
mod tests {
    use rille_types::{BootId, TypeId};
    use rille_wire::Coding;

    use super::*;

    const NOW: Time = Time(90_000_000);

    fn envelope(boot: u64, ticks: u64) -> Envelope {
        Envelope { sender: NodeId(4), boot: BootId::from_u64(boot), stamp: Time(ticks * TICK_MICROS) }
    }

    fn part(bytes: &[u8]) -> Part<'_> {
        let (kind, coding) = (TypeId(0), Coding::Plain);
        Part {
            relayed: None,
            kind,
            seq: 9,
            dead_before: 9,
            dead_from: 9,
            age_millis: 40,
            index: 0,
            count: 1,
            superseded: false,
            coding,
            bytes,
        }
    }

    fn symbol(at: Time, envelope: Envelope, number: u8, back: u8, payload: &[u8]) -> Symbol {
        let mut parts = Vec::new();
        part(payload).write(&mut parts);
        Symbol::new(at, envelope, number, back, &parts)
    }

    #[test]
    fn a_solved_symbol_has_the_parts_and_the_stamp_of_its_frame() {
        // The low bits of the stamp have come round since, and the payload ends as the padding does.
        let sent = envelope(1, 0x2_fff0);
        let padded = [&symbol(NOW, sent, 7, 0, &[5, 0, 0]).bytes[..], &[0; 30]].concat();
        let (read, of, parts) = Symbol::read(NOW, envelope(1, 0x2_fff0 + 1000), 7, &padded).unwrap();
        assert_eq!((of.stamp, of.boot, parts), (sent.stamp, sent.boot, vec![part(&[5, 0, 0])]));
        assert_eq!(NOW - read.at, Duration::from_micros(1000 * TICK_MICROS));
    }

    #[test]
    fn nothing_passes_for_a_symbol_but_what_that_boot_sent_under_that_number() {
        let sent = envelope(1, 500_000);
        let bytes = symbol(NOW, sent, 7, 0, b"true").bytes;
        let passes = |expected, number, bytes: &[u8]| Symbol::read(NOW, expected, number, bytes).is_some();
        assert!(passes(sent, 7, &bytes));
        assert!(!passes(sent, 8, &bytes) && !passes(envelope(2, 500_000), 7, &bytes));
        assert!(!passes(Envelope { sender: NodeId(5), ..sent }, 7, &bytes));
        assert!(!passes(envelope(1, 500_000 + 0x1_0000), 7, &bytes), "it would be 8 s too young");
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(!passes(sent, 7, &damaged) && !passes(sent, 7, &bytes[..bit / 8]));
        }
        // A listener that takes one symbol for another of the same name adds both to the one that it solves.
        let [one, other] = [b"left", b"rite"].map(|payload| symbol(NOW, sent, 7, 0, payload).bytes);
        let sum: Vec<_> = (0..bytes.len()).map(|at| bytes[at] ^ one[at] ^ other[at]).collect();
        assert!(!passes(sent, 7, &sum));
    }

    #[test]
    fn parities_have_the_symbols_that_the_newest_leaves_of_use_in_whatever_order_they_came() {
        let (mut symbols, origin) = (Symbols::default(), NodeId(4));
        for (age, number, back) in [(10, 1, 2), (300, 13, 0), (200, 14, 0)] {
            symbols.keep(NOW, origin, symbol(NOW - ms(age), envelope(1, 1), number, back, b"x"));
        }
        let covered = |now| symbols.covered(now).map(|(name, _)| name.number).collect::<Vec<_>>();
        assert_eq!(
            (covered(NOW), covered(NOW + ms(300)), covered(NOW + COVER_TIME)),
            (vec![1, 14], vec![1], vec![])
        );
        let lacked = [12, 13, 14, 0, 1, 2].map(|number| symbols.lacks(NOW, SymbolName { origin, number }));
        assert_eq!(lacked, [false, false, false, true, false, true]);
    }
}
