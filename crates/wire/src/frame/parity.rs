//! The items by which a crowd repairs small time-sensitive parts without acknowledgements.

use rille_types::NodeId;

use super::nodes::take_node;
use super::said::Said;
use super::tag::ItemKind;
use super::{Item, Part};
use crate::codec::{Put, Take};

/// An origin's symbols take these many numbers in turn.
pub const SYMBOL_NUMBERS: u8 = 15;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ParityItem<'a> {
    /// The sender wants a parity in `strength` of 255 home frames. If it `relies` on them, it needs no other tries of symbols.
    Request {
        strength: u8,
        relies: bool,
    },
    /// Makes a symbol of the frame's parts whose places among those are set in `parts`.
    Symbol {
        number: u8,
        /// How many of the sender's symbols just before it may still be of use. It is below 16.
        back: u8,
        parts: u8,
    },
    Sum(Parity<'a>),
}

/// A linear combination of symbols, over GF(256).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parity<'a> {
    /// With the sender, it gives the coefficients.
    pub seed: u8,
    /// In order of origin.
    pub names: Vec<SymbolName>,
    pub body: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SymbolName {
    pub origin: NodeId,
    pub number: u8,
}

impl<'a> ParityItem<'a> {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Request { strength, relies } => {
                out.extend([ItemKind::ParityRequest.tag(&[relies]), strength])
            }
            Self::Symbol { number, back, parts } => {
                out.extend([ItemKind::Symbol.tag(&[]), back << 4 | number, parts]);
            }
            Self::Sum(ref parity) => parity.encode(out),
        }
    }

    pub(super) fn decode(input: &mut Take<'a>, kind: ItemKind, flag: bool) -> Option<Self> {
        Some(match kind {
            ItemKind::ParityRequest => Self::Request { strength: input.byte()?, relies: flag },
            ItemKind::Symbol => {
                let [numbers, parts] = input.array()?;
                Self::Symbol { number: symbol_number(numbers & 15)?, back: numbers >> 4, parts }
            }
            _ => Self::Sum(Parity::decode(input, flag)?),
        })
    }
}

fn symbol_number(number: u8) -> Option<u8> {
    (number < SYMBOL_NUMBERS).then_some(number)
}

impl<'a> Parity<'a> {
    /// The first name of each origin takes four bits, and any further one two bytes.
    fn encode(&self, out: &mut Vec<u8>) {
        let (mut firsts, mut further) = (Vec::new(), Vec::new());
        for names in self.names.chunk_by(|a, b| a.origin == b.origin) {
            let place = names[0].origin.index();
            firsts.resize(place / 2 + 1, 0);
            firsts[place / 2] |= (names[0].number + 1) << (place % 2 * 4);
            further.extend(names[1..].iter().flat_map(|name| [name.origin.0, name.number]));
        }
        out.extend([ItemKind::Parity.tag(&[!further.is_empty()]), self.seed]);
        out.put_sized(&firsts);
        if !further.is_empty() {
            out.put_varint(further.len() as u64 / 2);
            out.extend(further);
        }
        out.put_sized(self.body);
    }

    fn decode(input: &mut Take<'a>, has_further: bool) -> Option<Self> {
        let (seed, firsts) = (input.byte()?, input.sized()?);
        let mut names = Vec::with_capacity(firsts.len() * 2);
        for (place, bits) in firsts.iter().flat_map(|byte| [byte & 15, byte >> 4]).enumerate() {
            if let Some(number) = bits.checked_sub(1) {
                names.push(SymbolName { origin: NodeId::at(place)?, number });
            }
        }
        if has_further {
            for _ in 0..input.varint()? {
                names.push(SymbolName { origin: take_node(input)?, number: symbol_number(input.byte()?)? });
            }
            names.sort_by_key(|name| name.origin);
        }
        Some(Self { seed, names, body: input.sized()? })
    }
}

impl<'a> Part<'a> {
    /// Appends it as a frame has it.
    pub fn write(&self, out: &mut Vec<u8>) {
        self.encode(out);
    }

    /// Takes one that was so written.
    pub fn read(input: &mut Take<'a>) -> Option<Self> {
        match Item::decode(input, &mut Said::default())?? {
            Item::Part(part) => Some(part),
            _ => None,
        }
    }
}
