//! The items that a frame's body is made of.
//!
//! An item starts with a tag, which gives its [kind](super::tag) and flags.
//! Type numbers are the sender's; the receiver translates them.

use std::ops::Range;

use rille_types::{BootId, NodeId, NodeSet, Radio, TypeId};

use super::fields::{put_range, take_offset, take_range};
use super::nodes::{put_nodes, take_node, take_nodes};
use super::said::Said;
use super::tag::{self, ItemKind};
use super::{
    Ack, Boots, BulletinItem, Custody, Echo, Feedback, GivenUp, Introduction, Label, Mix, ParityItem, Part,
    PastItem, Probe, RecallItem, Schedule, Summary, ValueItem, WantList,
};
use crate::codec::{Put, Take};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item<'a> {
    Echo(Echo),
    /// One line of the sender's type table, for a peer whose team file differs.
    Type {
        kind: TypeId,
        count: u8,
        fingerprint: u32,
        name: &'a str,
        /// What that file says of the radio. Only the last line has it.
        radio: Option<Radio>,
    },
    Schedule(Schedule),
    Part(Part<'a>),
    Feedback(Feedback),
    Parity(ParityItem<'a>),
    /// Asks listeners to fsync the sender's time-sensitive record that starts with part `seq`.
    Save {
        kind: TypeId,
        seq: u64,
    },
    /// The answer to that.
    Saved {
        /// The sender takes itself for an observer, whose disk is no record's second one.
        as_guest: bool,
        kind: TypeId,
        origin: NodeId,
        boot: BootId,
        seq: u64,
    },
    Past(PastItem),
    Summary(Summary),
    Mix(Mix<'a>),
    /// Bytes that nobody needs any more, or that nobody has.
    Void {
        run: Label,
        range: Range<u64>,
        /// Whether they may have gone for another reason than later values of their origin.
        is_skip: bool,
    },
    /// The sender has pruned or voided these bytes, so a mix must not count on them.
    Dropped {
        run: Label,
        range: Range<u64>,
    },
    /// Goes ahead of each other item about a run of which something has been given up, except a mix.
    GivenUp {
        run: Label,
        given_up: GivenUp,
    },
    /// The sender does not know what `node` means by `alias`.
    Unknown {
        node: NodeId,
        alias: u32,
    },
    Boots(Boots),
    /// What a third node has acknowledged.
    Hearsay {
        run: Label,
        node: NodeId,
        ack: Ack,
        /// How often that has been seen to fall, in a run with carriers.
        setbacks: u64,
        /// A wait needs more. A neighbour that knows no more, and is nearer to `node`, is to ask on.
        asks: bool,
    },
    /// Four bits for each node: how many fifteenths of its frames the sender gets, and how many hops away it is.
    Hearing {
        shares: &'a [u8],
        hops: &'a [u8],
    },
    /// The same in a large team: four bits for each node that is `heard`, and a byte for each of some `nodes`.
    Surroundings {
        heard: NodeSet,
        shares: &'a [u8],
        nodes: NodeSet,
        hops: &'a [u8],
    },
    /// The bytes for which full nodes are to open their last room, and the nodes that have agreed to that.
    Transit {
        round: u64,
        proposer: NodeId,
        run: Label,
        end: u64,
        signed: NodeSet,
    },
    Recall(RecallItem),
    /// The demoted nodes that are no record's only second disk, under a roster.
    Handovers {
        roster: u32,
        nodes: NodeSet,
    },
    /// How much of a run the sender had when it first heard this boot of the observer `node`.
    History {
        node: NodeId,
        run: Label,
        end: u64,
    },
    /// The nodes that have said that they cannot fill a hole.
    Lack {
        run: Label,
        range: Range<u64>,
        terms: Terms,
        signed: NodeSet,
    },
    /// The sender has no room for key records, or for mission-critical ones either. It says so in every frame.
    Full {
        mission_critical: bool,
    },
    /// The sender has two keys, whose ids differ in these bits. It says so in every frame.
    BothKeys(u32),
    /// Asks the listeners to save what they have of the sender's runs, and to say so at once.
    Prompt,
    Introduction(Introduction<'a>),
    Sighting(super::Sighting),
    WallClock(super::WallClock),
    Bulletin(BulletinItem<'a>),
    Handshake(Box<super::HandshakeItem>),
    /// Asks neighbours to say when the sender has all that they hold now.
    AskLevel {
        round: u8,
    },
    /// The answer to that, for some types. `behind`: the sender is itself catching up.
    Level {
        node: NodeId,
        round: u8,
        behind: bool,
        kinds: &'a [u8],
    },
    WantList(WantList<'a>),
    /// These bytes are one wanted record, and the sender has its value. So listeners may read it before its turn.
    Place {
        run: Label,
        range: Range<u64>,
        /// The node that is to say whether it has. A sender names itself if damage has taken the value.
        asked: Option<NodeId>,
    },
    Value(ValueItem),
    Probe {
        probe: Probe,
        /// For how long listeners are to carry it.
        life_ticks: u64,
    },
}

impl<'a> Item<'a> {
    pub(super) fn encode(&self, out: &mut Vec<u8>, said: &mut Said) {
        let start = out.len();
        let is_done = said.attempt(|said| {
            self.encode_fields(out, said);
            !tag::is_skippable(out[start])
        });
        if !is_done {
            // A reader may skip it, so it shares nothing with the frame's other items.
            out.truncate(start + 1);
            let mut alone = Vec::new();
            self.encode_fields(&mut alone, &mut Said::default());
            out.put_sized(&alone[1..]);
        }
    }

    /// Gives `None` for a malformed item, and `Some(None)` for a skippable one of an unknown kind.
    pub(super) fn decode(input: &mut Take<'a>, said: &mut Said) -> Option<Option<Self>> {
        let tag = input.byte()?;
        if !tag::is_skippable(tag) {
            return Self::decode_fields(input, said, ItemKind::of(tag)?).map(Some);
        }
        let mut fields = Take(input.sized()?);
        let Some(kind) = ItemKind::of(tag) else { return Some(None) };
        Self::decode_fields(&mut fields, &mut Said::default(), kind).map(Some)
    }

    /// Writes the tag too.
    fn encode_fields(&self, out: &mut Vec<u8>, said: &mut Said) {
        match self {
            Self::Echo(echo) => echo.encode(out, said),
            Self::Type { kind, count, fingerprint, name, radio } => {
                let flags = [radio.is_some(), radio.is_some_and(|radio| radio.broadcast)];
                out.extend([ItemKind::Type.tag(&flags), kind.0, *count]);
                out.extend(fingerprint.to_le_bytes());
                out.put_sized(name.as_bytes());
                if let Some(radio) = radio {
                    out.put_varint(radio.rate_bps);
                    out.put_varint(radio.mtu as u64);
                }
            }
            Self::Schedule(schedule) => schedule.encode(out),
            Self::Part(part) => part.encode(out),
            Self::Parity(item) => item.encode(out),
            Self::Feedback(feedback) => feedback.encode(out),
            Self::Save { kind, seq } => {
                out.extend([ItemKind::Save.tag(&[]), kind.0]);
                out.put_varint(*seq);
            }
            Self::Saved { as_guest, kind, origin, boot, seq } => {
                out.extend([ItemKind::Saved.tag(&[*as_guest]), kind.0, origin.0]);
                out.extend(boot.0);
                out.put_varint(*seq);
            }
            Self::Past(item) => item.encode(out),
            Self::Summary(summary) => summary.encode(out, said),
            Self::Mix(mix) => mix.encode(out, said),
            Self::Void { run, range, is_skip } => {
                out.push(ItemKind::Void.tag(&[*is_skip]));
                run.encode(out, said);
                put_range(out, 0, range);
            }
            Self::Dropped { run, range } => {
                out.push(ItemKind::Dropped.tag(&[]));
                run.encode(out, said);
                put_range(out, 0, range);
            }
            Self::GivenUp { run, given_up } => {
                out.push(ItemKind::GivenUp.tag(&[]));
                run.encode(out, said);
                given_up.encode(out);
            }
            Self::Unknown { node, alias } => {
                out.extend([ItemKind::Unknown.tag(&[]), node.0]);
                out.put_varint((*alias).into());
            }
            Self::Boots(boots) => boots.encode(out),
            Self::Hearsay { run, node, ack, setbacks, asks } => {
                let start = ack.from << 2 | u64::from(ack.custody.is_some()) << 1 | u64::from(ack.as_guest);
                let (is_writer, has_start) = (ack.to == u64::MAX, start > 0);
                out.push(ItemKind::Hearsay.tag(&[is_writer, has_start, ack.is_rooted, *setbacks > 0]));
                out.push(node.0 | u8::from(*asks) << 7);
                run.encode(out, said);
                let numbers = [(!is_writer, ack.to), (has_start, start)];
                numbers
                    .iter()
                    .filter(|(is_told, _)| *is_told)
                    .for_each(|(_, number)| out.put_varint(*number));
                ack.custody.iter().for_each(|custody| custody.encode(out));
                if *setbacks > 0 {
                    out.put_varint(*setbacks);
                }
            }
            Self::Hearing { shares, hops } => {
                out.push(ItemKind::Hearing.tag(&[]));
                out.put_sized(shares);
                out.extend(*hops);
            }
            Self::Surroundings { heard, shares, nodes, hops } => {
                out.push(ItemKind::Surroundings.tag(&[]));
                put_nodes(out, *heard);
                out.extend(*shares);
                put_nodes(out, *nodes);
                out.extend(*hops);
            }
            Self::Transit { round, proposer, run, end, signed } => {
                out.extend([ItemKind::Transit.tag(&[]), proposer.0]);
                run.encode(out, said);
                out.put_varint(*round);
                out.put_varint(*end);
                put_nodes(out, *signed);
            }
            Self::Recall(recall) => recall.encode(out, said),
            Self::Handovers { roster, nodes } => {
                out.push(ItemKind::Handovers.tag(&[]));
                out.put_varint((*roster).into());
                put_nodes(out, *nodes);
            }
            Self::History { node, run, end } => {
                out.extend([ItemKind::History.tag(&[]), node.0]);
                run.encode(out, said);
                out.put_varint(*end);
            }
            Self::Lack { run, range, terms, signed } => {
                out.push(ItemKind::Lack.tag(&[terms.boot.is_some(), terms.is_second]));
                run.encode(out, said);
                put_range(out, 0, range);
                put_nodes(out, *signed);
                put_nodes(out, terms.excused);
                out.extend(terms.boot.iter().flat_map(|boot| boot.0));
            }
            Self::Prompt => out.push(ItemKind::Prompt.tag(&[])),
            Self::Full { mission_critical } => out.push(ItemKind::Full.tag(&[*mission_critical])),
            Self::BothKeys(ids) => {
                out.push(ItemKind::BothKeys.tag(&[]));
                out.extend(ids.to_le_bytes());
            }
            Self::Introduction(line) => line.encode(out),
            Self::Sighting(sighting) => sighting.encode(out),
            Self::WallClock(clock) => clock.encode(out),
            Self::Bulletin(bulletin) => bulletin.encode(out),
            Self::Handshake(handshake) => handshake.encode(out),
            Self::WantList(list) => list.encode(out),
            Self::Place { run, range, asked } => {
                out.push(ItemKind::Place.tag(&[asked.is_some()]));
                run.encode(out, said);
                put_range(out, 0, range);
                out.extend(asked.map(|node| node.0));
            }
            Self::Value(item) => item.encode(out),
            Self::Probe { probe, life_ticks } => probe.encode(*life_ticks, out),
            Self::AskLevel { round } => out.extend([ItemKind::AskLevel.tag(&[]), *round]),
            Self::Level { node, round, behind, kinds } => {
                out.extend([ItemKind::Level.tag(&[*behind]), node.0, *round]);
                out.put_sized(kinds);
            }
        }
    }

    fn decode_fields(input: &mut Take<'a>, said: &mut Said, (kind, number): (ItemKind, u8)) -> Option<Self> {
        let flags = tag::flags(number);
        Some(match kind {
            ItemKind::Echo => Self::Echo(Echo::decode(input, said, flags)?),
            ItemKind::Type => Self::Type {
                kind: TypeId(input.byte()?),
                count: input.byte()?,
                fingerprint: input.u32()?,
                name: input.text()?,
                radio: match flags[0] {
                    true => Some(Radio {
                        rate_bps: input.varint()?,
                        mtu: input.varint()?.try_into().ok()?,
                        broadcast: flags[1],
                    }),
                    false => None,
                },
            },
            ItemKind::Table
            | ItemKind::SlotTable
            | ItemKind::Clock
            | ItemKind::Home
            | ItemKind::Receipt
            | ItemKind::Lag
            | ItemKind::Idle
            | ItemKind::Pause
            | ItemKind::Speed
            | ItemKind::Rate
            | ItemKind::Flood
            | ItemKind::Fanned
            | ItemKind::Pipes
            | ItemKind::Padding
            | ItemKind::Direct => Self::Schedule(Schedule::decode(input, kind, number)?),
            ItemKind::Part => Self::Part(Part::decode(input, flags)?),
            ItemKind::Has
            | ItemKind::Answer
            | ItemKind::Base
            | ItemKind::Withheld
            | ItemKind::More
            | ItemKind::Ask
            | ItemKind::Unsure
            | ItemKind::Forward
            | ItemKind::Report
            | ItemKind::Expired => Self::Feedback(Feedback::decode(input, kind, flags)?),
            ItemKind::Save => Self::Save { kind: TypeId(input.byte()?), seq: input.varint()? },
            ItemKind::Saved => Self::Saved {
                as_guest: flags[0],
                kind: TypeId(input.byte()?),
                origin: take_node(input)?,
                boot: input.boot()?,
                seq: input.varint()?,
            },
            ItemKind::Hole
            | ItemKind::Date
            | ItemKind::AskDate
            | ItemKind::Fate
            | ItemKind::Handover
            | ItemKind::ClockState => Self::Past(PastItem::decode(input, kind, flags[0])?),
            ItemKind::Summary => Self::Summary(Summary::decode(input, said, flags)?),
            ItemKind::Mix => Self::Mix(Mix::decode(input, said, usize::from(number) + 1)?),
            ItemKind::Dropped => {
                Self::Dropped { run: Label::decode(input, said)?, range: take_range(input, 0)? }
            }
            ItemKind::GivenUp => {
                Self::GivenUp { run: Label::decode(input, said)?, given_up: GivenUp::decode(input)? }
            }
            ItemKind::Void => Self::Void {
                run: Label::decode(input, said)?,
                range: take_range(input, 0)?,
                is_skip: flags[0],
            },
            ItemKind::AskBoots | ItemKind::Boots | ItemKind::Query | ItemKind::Rank => {
                Self::Boots(Boots::decode(input, kind)?)
            }
            ItemKind::Unknown => {
                Self::Unknown { node: take_node(input)?, alias: input.varint()?.try_into().ok()? }
            }
            ItemKind::Hearing => {
                let shares = input.sized()?;
                Self::Hearing { shares, hops: input.bytes(shares.len())? }
            }
            ItemKind::Surroundings => {
                let heard = take_nodes(input)?;
                let (shares, nodes) = (input.bytes(heard.len().div_ceil(2))?, take_nodes(input)?);
                Self::Surroundings { heard, shares, nodes, hops: input.bytes(nodes.len())? }
            }
            ItemKind::Transit => Self::Transit {
                proposer: take_node(input)?,
                run: Label::decode(input, said)?,
                round: take_offset(input)?,
                end: take_offset(input)?,
                signed: take_nodes(input)?,
            },
            ItemKind::Recall => Self::Recall(RecallItem::decode(input, said)?),
            ItemKind::Handovers => {
                Self::Handovers { roster: input.varint()?.try_into().ok()?, nodes: take_nodes(input)? }
            }
            ItemKind::History => Self::History {
                node: take_node(input)?,
                run: Label::decode(input, said)?,
                end: take_offset(input)?,
            },
            ItemKind::Hearsay => {
                let first = input.byte()?;
                Self::Hearsay {
                    node: NodeId::at(first & 0x7f)?,
                    asks: first > 0x7f,
                    run: Label::decode(input, said)?,
                    ack: {
                        let to = if flags[0] { u64::MAX } else { take_offset(input)? };
                        let start =
                            if flags[1] { input.varint().filter(|start| start >> 2 <= to)? } else { 0 };
                        let custody = if start & 2 == 0 { None } else { Some(Custody::decode(input)?) };
                        Ack { from: start >> 2, to, is_rooted: flags[2], as_guest: start & 1 == 1, custody }
                    },
                    setbacks: if flags[3] { take_offset(input)? } else { 0 },
                }
            }
            ItemKind::Lack => Self::Lack {
                run: Label::decode(input, said)?,
                range: take_range(input, 0)?,
                signed: take_nodes(input)?,
                terms: Terms {
                    excused: take_nodes(input)?,
                    boot: if flags[0] { Some(input.boot()?) } else { None },
                    is_second: flags[1],
                },
            },
            ItemKind::WantList => Self::WantList(WantList::decode(input, flags[0])?),
            ItemKind::Place => Self::Place {
                run: Label::decode(input, said)?,
                range: take_range(input, 0)?,
                asked: if flags[0] { Some(take_node(input)?) } else { None },
            },
            ItemKind::Probe => {
                Probe::decode(input).map(|(probe, life_ticks)| Self::Probe { probe, life_ticks })?
            }
            ItemKind::HoldAnswer
            | ItemKind::Standing
            | ItemKind::HoldQuestion
            | ItemKind::Listing
            | ItemKind::Digest
            | ItemKind::AskBucket
            | ItemKind::AskCopy
            | ItemKind::AskEnded
            | ItemKind::Prefixed
            | ItemKind::PrefixDeleted
            | ItemKind::Gone
            | ItemKind::Deleted => Self::Value(ValueItem::decode(input, kind, flags)?),
            ItemKind::AskLevel => Self::AskLevel { round: input.byte()? },
            ItemKind::Level => Self::Level {
                node: take_node(input)?,
                round: input.byte()?,
                behind: flags[0],
                kinds: input.sized()?,
            },
            ItemKind::Bulletin => Self::Bulletin(BulletinItem::decode(flags[0], input)?),
            ItemKind::Handshake => Self::Handshake(Box::new(super::HandshakeItem::decode(input, flags)?)),
            ItemKind::Introduction => Self::Introduction(Introduction::decode(input, flags[0])?),
            ItemKind::Sighting => Self::Sighting(super::Sighting::decode(input, flags[0])?),
            ItemKind::WallClock => Self::WallClock(super::WallClock::decode(input, flags[0])?),
            ItemKind::BothKeys => Self::BothKeys(u32::from_le_bytes(input.array()?)),
            ItemKind::Symbol | ItemKind::Parity | ItemKind::ParityRequest => {
                Self::Parity(ParityItem::decode(input, kind, flags[0])?)
            }
            ItemKind::Prompt => Self::Prompt,
            ItemKind::Full => Self::Full { mission_critical: flags[0] },
        })
    }
}

/// What the signatures of an inquiry are given for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Terms {
    /// The boot in which the origin's disk began to inquire, unless the origin is excused.
    pub boot: Option<BootId>,
    /// The retired nodes, which are not asked.
    pub excused: NodeSet,
    /// Whether every teammate of the origin has signed once already.
    pub is_second: bool,
}
