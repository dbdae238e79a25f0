//! The items that carry time-sensitive records, and bound their age.

use std::ops::Range;
use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, Time, TypeId};

use super::TICK_MICROS;
use super::fields::{put_range, take_range};
use super::nodes::{put_nodes, take_node, take_nodes};
use super::said::Said;
use super::tag::{Flags, ItemKind};
use crate::codec::{Put, Take};

/// Returns a node's stamp to it, which proves that the sender is alive and bounds the offset of their clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Echo {
    pub node: NodeId,
    pub boot: BootId,
    /// Rounded down to a tick on the wire, which only loosens the bound.
    pub stamp: Time,
    /// From the arrival of that frame to the stamp of this one, rounded down.
    pub held_micros: u64,
    /// The sender wants an echo in return.
    pub ask: bool,
    /// The sender needs the node's type table.
    pub ask_types: bool,
    pub roster_digest: u32,
    pub types_digest: u32,
    pub greeting: Greeting,
}

/// What a node must know before its time-sensitive values leave. `top` and `has_met` are blank once it hears the sender, and
/// `retired` is sent only with those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Greeting {
    /// The highest version of that node's time-sensitive values that the sender knows.
    pub top: u64,
    /// The team's epoch.
    pub epoch: u64,
    /// Whether that node has ever met a teammate.
    pub has_met: bool,
    /// Whether the sender lacks the team's past itself.
    pub is_behind: bool,
    /// Whether the sender's log has never been greeted, so that its values may be too low for one who knows its node.
    pub is_new: bool,
    /// The nodes whose word on the team's epoch counts for nothing.
    pub retired: NodeSet,
    /// The name of the sender's last hold after a lost past, and one that the node has asked about and that has ended. Each is 0 if there is none.
    pub holds: [u32; 2],
}

impl Greeting {
    /// Set in the sender's word if it knows of retired nodes.
    const HAS_RETIRED: u64 = 4;
    /// Set there if it names a hold.
    const HAS_HOLDS: u64 = 8;

    /// What it says of the sender, which a frame gives once, and what it says of the node.
    fn words(&self) -> [u64; 2] {
        let has_retired = u64::from(!self.retired.is_empty()) * Self::HAS_RETIRED;
        let has_holds = u64::from(self.holds != [0; 2]) * Self::HAS_HOLDS;
        let sender = self.epoch << 4
            | has_holds
            | has_retired
            | u64::from(self.is_new) << 1
            | u64::from(self.is_behind);
        [sender, self.top << 1 | u64::from(self.has_met)]
    }

    fn from_words([sender, node]: [u64; 2], retired: NodeSet, holds: [u32; 2]) -> Self {
        let (epoch, is_new, is_behind) = (sender >> 4, sender & 2 != 0, sender & 1 != 0);
        Self { top: node >> 1, has_met: node & 1 != 0, epoch, is_new, is_behind, retired, holds }
    }
}

impl Echo {
    pub(super) fn encode(&self, out: &mut Vec<u8>, said: &mut Said) {
        let (digests, [sender, past]) = ([self.roster_digest, self.types_digest], self.greeting.words());
        let has_digests = said.digests.replace((digests, sender)) != Some((digests, sender));
        out.extend([ItemKind::Echo.tag(&[self.ask, self.ask_types, has_digests, past > 0]), self.node.0]);
        out.extend(self.boot.0);
        out.put_varint(self.stamp.0 / TICK_MICROS);
        out.put_varint(self.held_micros / TICK_MICROS);
        if has_digests {
            out.extend(digests.map(u32::to_le_bytes).as_flattened());
            out.put_varint(sender);
        }
        if past > 0 {
            out.put_varint(past);
            if sender & Greeting::HAS_RETIRED != 0 {
                put_nodes(out, self.greeting.retired);
            }
        }
        if sender & Greeting::HAS_HOLDS != 0 {
            self.greeting.holds.into_iter().for_each(|name| out.put_varint(name.into()));
        }
    }

    pub(super) fn decode(
        input: &mut Take,
        said: &mut Said,
        [ask, ask_types, has_digests, has_past]: Flags,
    ) -> Option<Self> {
        let (node, boot) = (take_node(input)?, input.boot()?);
        let (stamp, held_micros) = (Time(take_micros(input)?), take_micros(input)?);
        if has_digests {
            said.digests = Some(([input.u32()?, input.u32()?], input.varint()?));
        }
        let ([roster_digest, types_digest], sender) = said.digests?;
        let past = if has_past { input.varint_of(u64::BITS)? } else { 0 };
        let has_retired = past > 0 && sender & Greeting::HAS_RETIRED != 0;
        let retired = if has_retired { take_nodes(input)? } else { NodeSet::EMPTY };
        let mut hold =
            || if sender & Greeting::HAS_HOLDS == 0 { Some(0) } else { input.varint()?.try_into().ok() };
        let greeting = Greeting::from_words([sender, past], retired, [hold()?, hold()?]);
        Some(Self { node, boot, stamp, held_micros, ask, ask_types, roster_digest, types_digest, greeting })
    }
}

fn take_micros(input: &mut Take) -> Option<u64> {
    Some(input.varint().filter(|ticks| ticks >> 40 == 0)? * TICK_MICROS)
}

fn take_millis(input: &mut Take) -> Option<u64> {
    input.varint().filter(|millis| millis >> 40 == 0)
}

/// A time-sensitive record, or a slice of one that is too large for a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part<'a> {
    /// Present if the sender is not the origin.
    pub relayed: Option<Relayed>,
    pub kind: TypeId,
    /// Counts the parts of this type that one boot has made.
    pub seq: u64,
    /// The parts before this one have expired or been superseded.
    pub dead_before: u64,
    /// So have those from this one up to the first of the record.
    pub dead_from: u64,
    /// An upper bound on its age at the frame's stamp.
    pub age_millis: u64,
    /// Its place among its record's parts.
    pub index: u64,
    pub count: u64,
    pub superseded: bool,
    pub coding: Coding,
    pub bytes: &'a [u8],
}

/// The form of a record in its parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coding {
    Plain,
    Sparse,
    Deflated,
    /// Sparse, and not for delivery: listeners are to keep it as a base.
    Base,
    /// A delta on the base whose part is this far back.
    Delta {
        back: u64,
    },
}

impl Coding {
    /// The most that it takes to name a coding, as a rule.
    pub const BYTES: usize = 2;
    /// Set in a part's type byte if a number for its coding follows.
    const FLAG: u8 = 0x80;

    fn number(self) -> Option<u64> {
        match self {
            Self::Plain => None,
            Self::Sparse => Some(0),
            Self::Deflated => Some(1),
            Self::Base => Some(2),
            Self::Delta { back } => Some(3 + back),
        }
    }

    fn from_number(number: u64) -> Self {
        match number {
            0 => Self::Sparse,
            1 => Self::Deflated,
            2 => Self::Base,
            _ => Self::Delta { back: number - 3 },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Relayed {
    pub origin: NodeId,
    pub boot: BootId,
    /// How much younger than its stated age the part may be.
    pub doubt_millis: u64,
    /// How many hops it may go from the sender, if its type has a limit. With none left it is only for those that hear the origin.
    pub hops_left: Option<u8>,
}

impl Relayed {
    /// Set in the origin's byte if the hops that are left follow.
    const HAS_HOPS: u8 = 0x80;

    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.origin.0 | self.hops_left.map_or(0, |_| Self::HAS_HOPS));
        out.extend(self.hops_left);
        out.extend(self.boot.0);
        out.put_varint(self.doubt_millis);
    }

    fn decode(input: &mut Take) -> Option<Self> {
        let first = input.byte()?;
        let hops_left = if first & Self::HAS_HOPS == 0 { None } else { Some(input.byte()?) };
        let origin = NodeId::at(first & !Self::HAS_HOPS)?;
        Some(Self { origin, hops_left, boot: input.boot()?, doubt_millis: take_millis(input)? })
    }
}

impl<'a> Part<'a> {
    /// The most that a part takes beside its bytes.
    pub const OVERHEAD: usize = 32;

    /// The first part of its record.
    pub fn first(&self) -> u64 {
        self.seq - self.index
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let (sliced, all_dead) = (self.count > 1, self.dead_before == self.first());
        out.extend([
            ItemKind::Part.tag(&[self.relayed.is_some(), sliced, self.superseded, all_dead]),
            self.kind.0 | self.coding.number().map_or(0, |_| Coding::FLAG),
        ]);
        self.coding.number().into_iter().for_each(|number| out.put_varint(number));
        self.relayed.iter().for_each(|relayed| relayed.encode(out));
        out.put_varint(self.seq);
        if sliced {
            out.put_varint(self.index);
            out.put_varint(self.count);
        }
        if !all_dead {
            out.put_varint(self.first() - self.dead_before);
            out.put_varint(self.first() - self.dead_from);
        }
        out.put_varint(self.age_millis);
        out.put_sized(self.bytes);
    }

    pub(super) fn decode(
        input: &mut Take<'a>,
        [relayed, sliced, superseded, all_dead]: Flags,
    ) -> Option<Self> {
        let kind = input.byte()?;
        let coding =
            if kind & Coding::FLAG == 0 { Coding::Plain } else { Coding::from_number(input.varint()?) };
        let kind = TypeId(kind & !Coding::FLAG);
        let relayed = if relayed { Some(Relayed::decode(input)?) } else { None };
        let seq = input.varint()?;
        let (index, count) = if sliced { (input.varint()?, input.varint()?) } else { (0, 1) };
        let first = seq.checked_sub(index).filter(|_| index < count)?;
        let mut earlier = || if all_dead { Some(first) } else { first.checked_sub(input.varint()?) };
        let (dead_before, dead_from) = (earlier().filter(|before| all_dead || *before < first)?, earlier()?);
        let (age_millis, bytes) = (take_millis(input)?, input.sized()?);
        Some(Self {
            relayed,
            kind,
            seq,
            dead_before,
            dead_from,
            age_millis,
            index,
            count,
            superseded,
            coding,
            bytes,
        })
    }
}

/// What listeners and senders of parts tell each other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Feedback {
    /// What the sender has of a type, in order of origin. Of a feed that all such items leave out, it has what it
    /// last said in a [`Frontier::OfBoot`], or else nothing.
    Has {
        kind: TypeId,
        holdings: Vec<Holding>,
    },
    /// Except that what this frame leaves out may have changed, and did not fit.
    Withheld,
    /// All that can wait should make way: the sender has more of a backlog, or a part in danger of being late.
    More,
    /// These nodes are to say at once what they have.
    Ask(NodeSet),
    /// A [`Frontier::Near`] of each of these nodes could stand for several numbers, so they are to give exact ones.
    Unsure(NodeSet),
    /// The addressee is to be the sender's hub for these listeners.
    Forward(NodeSet),
    /// The sender is the addressee's hub for these.
    Forwarding(NodeSet),
    /// This frame was made after that of `node` with this stamp, which asked. It is rounded down to a tick on the wire.
    Answer {
        node: NodeId,
        stamp: Time,
    },
    Report(Report),
    /// A record of `origin` had expired when it reached the sender.
    Expired {
        kind: TypeId,
        origin: NodeId,
    },
    /// Whether the sender has the base of part `seq`.
    Base {
        kind: TypeId,
        origin: NodeId,
        seq: u64,
        has: bool,
    },
}

/// What a node has said of itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub node: NodeId,
    /// An upper bound at the frame's stamp.
    pub age: Duration,
    pub waiting: Owed,
    pub demands: Vec<AirDemand>,
}

/// The bytes that a node holds and teammates have not acknowledged. Each number is sent as one byte, within 5%.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Owed {
    /// The most of mission-critical and of key records for any one teammate.
    pub most: [u64; 2],
    /// Both together, for each node.
    pub each: Vec<u64>,
}

impl Owed {
    /// The steps of the scale in which a number doubles.
    const STEPS: f64 = 7.0;

    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.each.len() as u8);
        // The cast takes the logarithm of zero to zero.
        let step = |bytes: &u64| ((*bytes as f64).log2() * Self::STEPS + 1.0).round() as u8;
        out.extend(self.most.iter().chain(&self.each).map(step));
    }

    fn decode(input: &mut Take) -> Option<Self> {
        let count = input.byte().filter(|count| usize::from(*count) <= NodeId::PLACES)?;
        let bytes = |step: u8| {
            step.checked_sub(1).map_or(0, |step| (f64::from(step) / Self::STEPS).exp2().round() as u64)
        };
        let most = input.array()?.map(bytes);
        Some(Self { most, each: input.bytes(count.into())?.iter().copied().map(bytes).collect() })
    }
}

/// The shares of the air that one time-sensitive type of a node asks for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AirDemand {
    pub priority: i32,
    /// For what P6 demands.
    pub need: f64,
    /// For the versions of `latest` keys beyond that.
    pub optional: f64,
}

/// Shares are never NaN.
impl Eq for AirDemand {}

impl AirDemand {
    /// Shares are sent as multiples of this.
    pub const UNIT: f64 = 0.001;

    pub fn total(&self) -> f64 {
        self.need + self.optional
    }
}

impl Report {
    /// Ages are sent as multiples of this, rounded up.
    const AGE_UNIT_MILLIS: u64 = 100;

    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.node.0);
        out.put_varint((self.age.as_micros() as u64).div_ceil(Self::AGE_UNIT_MILLIS * 1000));
        self.waiting.encode(out);
        out.push(self.demands.len() as u8);
        for demand in &self.demands {
            out.put_varint(demand.priority.cast_unsigned().into());
            for share in [demand.need, demand.optional] {
                out.put_varint(((share / AirDemand::UNIT).round() as u32).into());
            }
        }
    }

    fn decode(input: &mut Take) -> Option<Self> {
        let node = take_node(input)?;
        let age =
            Duration::from_millis(u64::from(u32::try_from(input.varint()?).ok()?) * Self::AGE_UNIT_MILLIS);
        let (waiting, count) = (Owed::decode(input)?, input.byte()?);
        let mut number = || u32::try_from(input.varint()?).ok();
        let demand = |_| {
            let priority = number()?.cast_signed();
            let [need, optional] = [number()?, number()?].map(|units| f64::from(units) * AirDemand::UNIT);
            Some(AirDemand { priority, need, optional })
        };
        Some(Self { node, age, waiting, demands: (0..count).map(demand).collect::<Option<_>>()? })
    }
}

/// The parts of one origin that a listener has, or knows to be dead.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holding {
    pub origin: NodeId,
    /// The first part that it needs.
    pub frontier: Frontier,
    /// Those that it has beyond that, counted from the frontier.
    pub islands: Vec<Range<u64>>,
    /// A bit for each island before which others have been left out. It says nothing of the parts since the last listed one.
    pub follows_untold: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frontier {
    /// The low 7 bits of a number that is near the newest.
    Near(u8),
    Exact(u64),
    /// All of the number, in the feed of the boot with these low bits. The other forms are of the origin's present boot.
    OfBoot(u32, u64),
}

const EXACT_FRONTIER: u8 = 0x80;
const BOOTS_FRONTIER: u8 = 0x81;
/// In the count of islands.
const HAS_UNTOLD: u8 = 0x80;

impl Feedback {
    /// The most that [`Self::Has`] takes beside its holdings, and that an answer takes. In a large team, add
    /// [`extra_set_bytes`](super::extra_set_bytes) to the first.
    pub const HAS_BYTES: usize = 7;
    pub const ANSWER_BYTES: usize = 8;

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Has { kind, holdings } => {
                let has_islands = holdings.iter().any(|holding| !holding.islands.is_empty());
                out.extend([ItemKind::Has.tag(&[has_islands]), kind.0]);
                put_nodes(out, holdings.iter().map(|holding| holding.origin).collect::<NodeSet>());
                holdings.iter().for_each(|holding| holding.encode(out, has_islands));
            }
            Self::Withheld => out.push(ItemKind::Withheld.tag(&[])),
            Self::More => out.push(ItemKind::More.tag(&[])),
            Self::Ask(nodes) => {
                out.push(ItemKind::Ask.tag(&[]));
                put_nodes(out, *nodes);
            }
            Self::Forward(nodes) | Self::Forwarding(nodes) => {
                out.push(ItemKind::Forward.tag(&[matches!(self, Self::Forwarding(_))]));
                put_nodes(out, *nodes);
            }
            Self::Unsure(nodes) => {
                out.push(ItemKind::Unsure.tag(&[]));
                put_nodes(out, *nodes);
            }
            Self::Answer { node, stamp } => {
                out.extend([ItemKind::Answer.tag(&[]), node.0]);
                out.put_varint(stamp.0 / TICK_MICROS);
            }
            Self::Report(report) => {
                out.push(ItemKind::Report.tag(&[]));
                report.encode(out);
            }
            Self::Expired { kind, origin } => out.extend([ItemKind::Expired.tag(&[]), kind.0, origin.0]),
            Self::Base { kind, origin, seq, has } => {
                out.extend([ItemKind::Base.tag(&[*has]), kind.0, origin.0]);
                out.put_varint(*seq);
            }
        }
    }

    pub(super) fn decode(input: &mut Take, item: ItemKind, [flag, ..]: Flags) -> Option<Self> {
        Some(match item {
            ItemKind::Report => Self::Report(Report::decode(input)?),
            ItemKind::Expired => Self::Expired { kind: TypeId(input.byte()?), origin: take_node(input)? },
            ItemKind::Base => Self::Base {
                kind: TypeId(input.byte()?),
                origin: take_node(input)?,
                seq: input.varint()?,
                has: flag,
            },
            ItemKind::Has => {
                let (kind, origins) = (TypeId(input.byte()?), take_nodes(input)?);
                let holdings = origins.iter().map(|origin| Holding::decode(input, origin, flag));
                Self::Has { kind, holdings: holdings.collect::<Option<_>>()? }
            }
            ItemKind::Withheld => Self::Withheld,
            ItemKind::More => Self::More,
            ItemKind::Ask => Self::Ask(take_nodes(input)?),
            ItemKind::Forward if flag => Self::Forwarding(take_nodes(input)?),
            ItemKind::Forward => Self::Forward(take_nodes(input)?),
            ItemKind::Unsure => Self::Unsure(take_nodes(input)?),
            ItemKind::Answer => Self::Answer { node: take_node(input)?, stamp: Time(take_micros(input)?) },
            _ => return None,
        })
    }
}

impl Holding {
    /// The most that it takes.
    pub fn bytes(&self) -> usize {
        let mut out = Vec::new();
        self.encode(&mut out, true);
        out.len()
    }

    fn encode(&self, out: &mut Vec<u8>, with_islands: bool) {
        match self.frontier {
            Frontier::Near(low) => out.push(low),
            Frontier::Exact(seq) => {
                out.push(EXACT_FRONTIER);
                out.put_varint(seq);
            }
            Frontier::OfBoot(boot, seq) => {
                out.push(BOOTS_FRONTIER);
                out.extend(boot.to_le_bytes());
                out.put_varint(seq);
            }
        }
        if with_islands {
            out.push(self.islands.len() as u8 | if self.follows_untold > 0 { HAS_UNTOLD } else { 0 });
            if self.follows_untold > 0 {
                out.put_varint(self.follows_untold);
            }
            self.islands.iter().fold(0, |after, island| {
                put_range(out, after, island);
                island.end
            });
        }
    }

    fn decode(input: &mut Take, origin: NodeId, with_islands: bool) -> Option<Self> {
        let frontier = match input.byte()? {
            low @ ..EXACT_FRONTIER => Frontier::Near(low),
            BOOTS_FRONTIER => Frontier::OfBoot(input.u32()?, input.varint()?),
            EXACT_FRONTIER => Frontier::Exact(input.varint()?),
            _ => return None,
        };
        let mut islands = Vec::<Range<u64>>::new();
        let count = if with_islands { input.byte()? } else { 0 };
        let follows_untold = if count & HAS_UNTOLD == 0 { 0 } else { input.varint()? };
        for _ in 0..count & !HAS_UNTOLD {
            islands.push(take_range(input, islands.last().map_or(0, |island| island.end))?);
        }
        Some(Self { origin, frontier, islands, follows_untold })
    }
}
