//! The fields that precede a frame's items.

use std::sync::LazyLock;
use std::time::Duration;

use rille_types::NodeSet;

use super::Bid;
use super::nodes::HearsForm;
use crate::codec::Take;

/// The bits of a frame's count that are sent.
const COUNT_MASK: u8 = 0x7f;

/// The paces that a frame can give, in steps of an eighth from 140 ms to 5.4 s.
static PACES: LazyLock<[Duration; 32]> = LazyLock::new(|| {
    std::array::from_fn(|step| Duration::from_millis(140).mul_f64(1.125f64.powi(step as i32)))
});

/// What every frame says first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    /// Counts the sender's frames to this audience, so that listeners can measure loss. Seven bits of it are sent.
    pub count: u8,
    /// The sender will send again within this time. It is rounded up on the wire.
    pub pace: Duration,
    /// The nodes that the sender has heard lately.
    pub hears: NodeSet,
    /// Present while the sender or a neighbour has bulk to send.
    pub congestion: Option<Congestion>,
}

/// A node's part in sharing the channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Congestion {
    pub bid: Bid,
    /// What it multiplies its share by, on a logarithmic scale.
    pub load: u8,
    /// Whether that has lately held its bulk back.
    pub is_limited: bool,
    /// How slow a channel it sees, from 0 to 7.
    pub slowness: u8,
    /// The queue that it sees, in milliseconds.
    pub queue: u8,
}

impl Preamble {
    /// How many frames came between the one that had `count` and this one.
    pub fn frames_since(&self, count: u8) -> u8 {
        self.count.wrapping_sub(count).wrapping_sub(1) & COUNT_MASK
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let pace = PACES.partition_point(|pace| *pace < self.pace).min(PACES.len() - 1) as u8;
        let form = HearsForm::of(self.hears);
        out.push(u8::from(self.congestion.is_some()) << 7 | self.count & COUNT_MASK);
        out.push(form.0 << 5 | pace);
        form.put(out, self.hears);
        if let Some(Congestion { bid, load, is_limited, slowness, queue }) = self.congestion {
            out.extend([bid.worth, bid.backlog | u8::from(is_limited) << 4 | slowness << 5, load, queue]);
        }
    }

    pub(super) fn decode(input: &mut Take) -> Option<Self> {
        let [first, second] = input.array()?;
        let hears = HearsForm(second >> 5).take(input)?;
        let congestion = |[worth, backlog, load, queue]: [u8; 4]| Congestion {
            bid: Bid { worth, backlog: backlog & Bid::MOST_BACKLOG },
            is_limited: backlog >> 4 & 1 == 1,
            slowness: backlog >> 5,
            load,
            queue,
        };
        let congestion = if first >> 7 == 1 { Some(congestion(input.array()?)) } else { None };
        Some(Self { count: first & COUNT_MASK, pace: PACES[usize::from(second & 31)], hears, congestion })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[test]
    fn only_the_pace_and_the_count_lose_anything_on_the_wire() {
        let busy = Some(Congestion {
            bid: Bid { worth: 9, backlog: 15 },
            load: 200,
            is_limited: true,
            slowness: 7,
            queue: 31,
        });
        for (congestion, hears, pace, size) in [
            (None, 0, ms(125), 3),
            (busy, 0xff, ms(500), 7),
            (busy, 0x8000_0100, ms(5000), 10),
            (None, 3 << 126, ms(200), 5),
        ] {
            let (sent, mut out) =
                (Preamble { count: 129, pace, congestion, hears: NodeSet::from_bits(hears) }, Vec::new());
            sent.encode(&mut out);
            let read = Preamble::decode(&mut Take(&out)).unwrap();
            assert_eq!((out.len(), Preamble { count: 129, pace, ..read }), (size, sent));
            assert!(pace <= read.pace && read.pace <= pace * 9 / 8);
            assert_eq!(read.frames_since(126), 2);
        }
    }
}
