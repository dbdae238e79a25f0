//! What the nodes of a broadcast radio say about pipes, which carry bulk to one neighbour by unicast.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use super::nodes::{put_nodes, take_node, take_nodes};
use super::tag::{self, ItemKind};
use crate::codec::Take;

/// The resolution of a [`FineClock`].
const FINE_MICROS: u64 = 16;

/// The first item of a frame for one node on a broadcast radio.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Direct {
    pub to: NodeId,
    /// When the frame was made.
    pub clock: FineClock,
    pub kind: DirectKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DirectKind {
    /// More of its burst follows.
    More,
    /// It is answered only if it comes sooner after the last frame than the radio's base rate allows. It tells the least that a broadcast takes.
    Scout(Cost),
    /// It ends a burst, and is answered.
    Question(PipeQuestion),
    Answer(PipeAnswer),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PipeQuestion {
    /// Of the burst. It is never zero.
    pub count: u8,
    /// What a full frame takes in this pipe, if that has been found worth it.
    pub cost: Option<Cost>,
    /// The nodes whose records it has to send.
    pub origins: NodeSet,
    pub has_backlog: bool,
    /// Whether that backlog is mission-critical.
    pub is_critical: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PipeAnswer {
    /// The question's, or zero for a scout.
    pub count: u8,
    /// The least time in which a full frame of the burst followed another frame. For a scout, the least that a broadcast takes.
    pub spacing: Option<Cost>,
    /// The least by which the listener's clock was ahead of that in a frame of the burst.
    pub lag: FineClock,
    /// The origins that the pipe is to send.
    pub granted: NodeSet,
    /// The air that broadcasts would take for what pipes have brought the listener in the last second.
    pub intake: Cost,
}

/// What a node's broadcasts say while it has pipes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PipeNews {
    /// The least price among the pipes from or to it that have a backlog.
    pub price: Option<Cost>,
    pub has_pipe: bool,
    /// How many frames of its pipes have lately been unanswered, on average and in eighths.
    pub flying: u8,
    /// The share of the air that they have taken, in 255ths.
    pub air: u8,
    /// Whether it gets bulk by other means than this radio's broadcasts, and mission-critical bulk in particular.
    pub is_fed: [bool; 2],
    /// Whether it has seen broadcasts to be no faster than declared. An access point cannot see that.
    pub is_as_declared: bool,
    /// Whether it has just lost a pipe.
    pub has_lost: bool,
    /// The air that a full frame takes from it to recipients. There are fewer than eight.
    pub ways: Vec<(NodeId, Cost)>,
}

/// A time in steps of 6%, from 10 µs to 25 s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cost(u8);

impl Cost {
    pub fn of(time: Duration) -> Self {
        Self((((time.as_secs_f64() * 1e5).log2() * 12.0).round() as u8).max(1))
    }

    pub fn time(self) -> Duration {
        Duration::from_secs_f64((f64::from(self.0) / 12.0).exp2() * 1e-5)
    }

    pub(super) fn byte(cost: Option<Self>) -> u8 {
        cost.map_or(0, |cost| cost.0)
    }

    pub(super) fn from_byte(byte: u8) -> Option<Self> {
        (byte > 0).then_some(Self(byte))
    }
}

/// The low bits of a clock, or of the difference between two, which last for a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FineClock(u16);

impl FineClock {
    pub fn of(time: Time) -> Self {
        Self((time.0 / FINE_MICROS) as u16)
    }

    /// By how much it is ahead of `other`.
    pub fn since(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0))
    }

    /// The lesser of two that are within half a second.
    pub fn least(self, other: Self) -> Self {
        if self.since(other).0.cast_signed() < 0 { self } else { other }
    }

    /// The round trip that a lag and one of the way back add up to. The clocks' offset cancels.
    pub fn round_trip(self, back: Self) -> Duration {
        let ticks = self.0.wrapping_add(back.0).cast_signed().max(0);
        Duration::from_micros(u64::from(ticks.cast_unsigned()) * FINE_MICROS)
    }
}

impl Direct {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let number = match self.kind {
            DirectKind::More => 0,
            DirectKind::Scout(_) => 1,
            DirectKind::Question(_) => 2,
            DirectKind::Answer(_) => 3,
        };
        out.extend([ItemKind::Direct.numbered(number), self.to.0]);
        out.extend(self.clock.0.to_le_bytes());
        match self.kind {
            DirectKind::More => {}
            DirectKind::Scout(broadcast) => out.push(broadcast.0),
            DirectKind::Question(PipeQuestion { count, cost, origins, has_backlog, is_critical }) => {
                out.extend([count, Cost::byte(cost), bits(&[has_backlog, is_critical])]);
                put_nodes(out, origins);
            }
            DirectKind::Answer(PipeAnswer { count, spacing, lag, granted, intake }) => {
                out.extend([count, Cost::byte(spacing), intake.0]);
                out.extend(lag.0.to_le_bytes());
                put_nodes(out, granted);
            }
        }
    }

    pub(super) fn decode(input: &mut Take, number: u8) -> Option<Self> {
        let (to, clock) = (take_node(input)?, FineClock(u16::from_le_bytes(input.array()?)));
        match number {
            0 => return Some(Self { to, clock, kind: DirectKind::More }),
            1 => return Some(Self { to, clock, kind: DirectKind::Scout(Cost::from_byte(input.byte()?)?) }),
            _ => {}
        }
        let [count, cost, last] = input.array()?;
        let cost = Cost::from_byte(cost);
        let kind = if number == 2 {
            let ([has_backlog, is_critical, ..], origins) = (tag::flags(last), take_nodes(input)?);
            DirectKind::Question(PipeQuestion { count, cost, origins, has_backlog, is_critical })
        } else {
            let (lag, granted) = (FineClock(u16::from_le_bytes(input.array()?)), take_nodes(input)?);
            let intake = Cost::from_byte(last)?;
            DirectKind::Answer(PipeAnswer { count, spacing: cost, lag, granted, intake })
        };
        Some(Self { to, clock, kind })
    }
}

impl PipeNews {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let flags =
            bits(&[self.has_pipe, self.has_lost, self.is_fed[0], self.is_fed[1], self.is_as_declared]);
        let flags = flags | (self.ways.len() as u8) << 5;
        out.extend([ItemKind::Pipes.tag(&[]), Cost::byte(self.price), self.flying, self.air, flags]);
        out.extend(self.ways.iter().flat_map(|(node, cost)| [node.0, cost.0]));
    }

    pub(super) fn decode(input: &mut Take) -> Option<Self> {
        let [price, flying, air, flags] = input.array()?;
        let [has_pipe, has_lost, is_fed, is_fed_critical] = tag::flags(flags);
        let ways = (0..flags >> 5).map(|_| Some((take_node(input)?, Cost::from_byte(input.byte()?)?)));
        Some(Self {
            price: Cost::from_byte(price),
            has_pipe,
            flying,
            air,
            is_fed: [is_fed, is_fed_critical],
            is_as_declared: flags & 16 != 0,
            has_lost,
            ways: ways.collect::<Option<_>>()?,
        })
    }
}

fn bits(flags: &[bool]) -> u8 {
    flags.iter().rfold(0, |number, &flag| number << 1 | u8::from(flag))
}
