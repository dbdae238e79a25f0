//! The fields that precede a frame's items.

use std::sync::LazyLock;
use std::time::Duration;

use rille_types::{NodeId, NodeSet};

use crate::codec::Take;
use crate::tempo::ms;

/// The bits of a frame's count that are sent.
pub const COUNT_MASK: u8 = 0x7f;

/// The paces that a frame can give, in steps of an eighth from 140 ms to 5.4 s.
static PACES: LazyLock<[Duration; 32]> =
    LazyLock::new(|| std::array::from_fn(|step| ms(140).mul_f64(1.125f64.powi(step as i32))));

/// What every frame says first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    /// Counts the sender's frames to this audience, so that listeners can measure loss. Seven bits of it are sent.
    pub count: u8,
    /// The sender will send again within this time. It is rounded up on the wire.
    pub pace: Duration,
    /// Present while the sender wants turns for its bulk, or has a rumour to pass on.
    pub bid: Option<Bid>,
    /// The nodes that the sender has heard lately.
    pub hears: NodeSet,
}

/// A node's request for turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bid {
    /// What its bulk frames have lately been worth, on a logarithmic scale. Zero if it wants no more turns.
    pub worth: u8,
    /// Its place in the order of turns.
    pub ticket: u16,
    /// How much air it leaves for frames that it cannot hear, on a logarithmic scale.
    pub slack: u8,
    pub rumour: Option<Rumour>,
}

/// The bid of a node that some listeners cannot hear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rumour {
    pub node: NodeId,
    pub worth: u8,
    /// From 1 to [`Rumour::OLDEST`].
    pub age: u8,
}

impl Rumour {
    pub const OLDEST: u8 = 7;
}

impl Preamble {
    /// How many frames came between the one that had `count` and this one.
    pub fn frames_since(&self, count: u8) -> u8 {
        self.count.wrapping_sub(count).wrapping_sub(1) & COUNT_MASK
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let rumour = self.bid.and_then(|bid| bid.rumour);
        let pace = PACES.partition_point(|pace| *pace < self.pace).min(PACES.len() - 1) as u8;
        let last_byte = (self.hears.0 | 1).ilog2() as u8 / 8;
        out.push(u8::from(self.bid.is_some()) << 7 | self.count & COUNT_MASK);
        out.push(u8::from(rumour.is_some()) << 7 | last_byte << 5 | pace);
        out.extend(&self.hears.0.to_le_bytes()[..=last_byte.into()]);
        if let Some(Bid { worth, ticket, slack, .. }) = self.bid {
            out.extend([worth, slack]);
            out.extend(ticket.to_le_bytes());
        }
        if let Some(Rumour { node, worth, age }) = rumour {
            out.extend([age << 5 | node.0, worth]);
        }
    }

    pub(super) fn revise_bid(encoded: &mut [u8], worth: u8) {
        if encoded[0] >> 7 == 1 {
            encoded[2 + hears_bytes(encoded[1])] = worth;
        }
    }

    pub(super) fn decode(input: &mut Take) -> Option<Self> {
        let [first, second] = input.array()?;
        let hears = input.bytes(hears_bytes(second))?;
        let hears = NodeSet(hears.iter().rfold(0, |nodes, byte| nodes << 8 | u32::from(*byte)));
        let bid = if first >> 7 == 1 { Some(Bid::decode(input, second >> 7 == 1)?) } else { None };
        Some(Self { count: first & COUNT_MASK, pace: PACES[usize::from(second & 31)], bid, hears })
    }
}

fn hears_bytes(second: u8) -> usize {
    usize::from(second >> 5 & 3) + 1
}

impl Bid {
    fn decode(input: &mut Take, has_rumour: bool) -> Option<Self> {
        let ([worth, slack], ticket) = (input.array()?, u16::from_le_bytes(input.array()?));
        let rumour = |[first, worth]: [u8; 2]| Rumour { node: NodeId(first & 31), age: first >> 5, worth };
        let rumour = if has_rumour { Some(rumour(input.array()?)) } else { None };
        Some(Self { worth, ticket, slack, rumour })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_pace_and_the_count_lose_anything_on_the_wire() {
        let bid = Bid { worth: 9, ticket: 40_000, slack: 200, rumour: None };
        let rumour = Some(Rumour { node: NodeId(31), worth: 3, age: Rumour::OLDEST });
        for (bid, hears, pace, size) in [
            (None, 0, ms(125), 3),
            (Some(bid), 0xff, ms(500), 7),
            (Some(Bid { rumour, ..bid }), 0x8000_0100, ms(5000), 12),
        ] {
            let (sent, mut out) = (Preamble { count: 129, pace, bid, hears: NodeSet(hears) }, Vec::new());
            sent.encode(&mut out);
            let read = Preamble::decode(&mut Take(&out)).unwrap();
            assert_eq!((out.len(), Preamble { count: 129, pace, ..read }), (size, sent));
            assert!(pace <= read.pace && read.pace <= pace * 9 / 8);
            assert_eq!(read.frames_since(126), 2);
            Preamble::revise_bid(&mut out, 0);
            let revised = Preamble { bid: bid.map(|bid| Bid { worth: 0, ..bid }), ..read };
            assert_eq!(Preamble::decode(&mut Take(&out)), Some(revised));
        }
    }
}
