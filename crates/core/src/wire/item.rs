//! The items that a frame's body is made of.
//!
//! An item starts with a tag byte: its kind in the low four bits, and flags in the high four.
//! Type numbers are the sender's; the receiver translates them.

use std::ops::Range;

use rille_types::{BootId, NodeId, NodeSet, Radio, TypeId};

use super::fields::{put_range, tag, tagged, take_node, take_nodes, take_offset, take_range};
use super::said::Said;
use super::{
    Boots, Echo, Feedback, GivenUp, Introduction, Label, Mix, Part, Probe, Schedule, Summary, ValueItem,
    probe,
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
    /// Asks listeners to fsync the sender's time-sensitive record that starts with part `seq`.
    Save {
        kind: TypeId,
        seq: u64,
    },
    /// The answer to that.
    Saved {
        kind: TypeId,
        origin: NodeId,
        boot: BootId,
        seq: u64,
    },
    Summary(Summary),
    Mix(Mix<'a>),
    /// Bytes that nobody needs any more, or that nobody has.
    Void {
        run: Label,
        range: Range<u64>,
        /// How much further in the run the successors of superseded values may lie.
        beyond: u64,
        /// Whether the successors of superseded values may lie in other runs.
        is_scattered: bool,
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
        /// `None` if it is the run's origin, and has all of it.
        acked: Option<u64>,
        /// How often that has been seen to fall, in a run with carriers.
        setbacks: u64,
    },
    /// Four bits for each node: how many fifteenths of its frames the sender gets, and how many hops away it is.
    Hearing {
        shares: &'a [u8],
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
    /// The nodes that have said that they cannot fill a hole.
    Lack {
        run: Label,
        range: Range<u64>,
        terms: Terms,
        signed: NodeSet,
    },
    /// Asks whether listeners have fsynced all of the record that ends at `end`.
    AskWhole {
        run: Label,
        end: u64,
    },
    /// The answer to that, which holds for every record whose last byte is in `range`.
    Whole {
        run: Label,
        range: Range<u64>,
        whole: bool,
    },
    /// The sender has no room for key records, or for mission-critical ones either. It says so in every frame.
    Full {
        mission_critical: bool,
    },
    Introduction(Introduction<'a>),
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
    Value(ValueItem),
    Probe {
        probe: Probe,
        /// For how long listeners are to carry it.
        seconds: u64,
    },
}

impl<'a> Item<'a> {
    pub(super) fn encode(&self, out: &mut Vec<u8>, said: &mut Said) {
        match self {
            Self::Echo(echo) => echo.encode(out, said),
            Self::Type { kind, count, fingerprint, name, radio } => {
                let flags = [radio.is_some(), radio.is_some_and(|radio| radio.broadcast)];
                out.extend([tagged(tag::TYPE, &flags), kind.0, *count]);
                out.extend(fingerprint.to_le_bytes());
                out.put_sized(name.as_bytes());
                if let Some(radio) = radio {
                    out.put_varint(radio.rate_bps);
                    out.put_varint(radio.mtu as u64);
                }
            }
            Self::Schedule(schedule) => schedule.encode(out),
            Self::Part(part) => part.encode(out),
            Self::Feedback(feedback) => feedback.encode(out),
            Self::Save { kind, seq } => {
                out.extend([tag::SAVE, kind.0]);
                out.put_varint(*seq);
            }
            Self::Saved { kind, origin, boot, seq } => {
                out.extend([tag::SAVED, kind.0, origin.0]);
                out.extend(boot.0);
                out.put_varint(*seq);
            }
            Self::Summary(summary) => summary.encode(out, said),
            Self::Mix(mix) => mix.encode(out, said),
            Self::Void { run, range, beyond, is_scattered } => {
                out.push(tagged(tag::VOID, &[*beyond > 0, false, false, *is_scattered]));
                run.encode(out, said);
                put_range(out, 0, range);
                if *beyond > 0 {
                    out.put_varint(*beyond);
                }
            }
            Self::Dropped { run, range } => {
                out.push(tagged(tag::VOID, &[false, true]));
                run.encode(out, said);
                put_range(out, 0, range);
            }
            Self::GivenUp { run, given_up } => {
                out.push(tagged(tag::VOID, &[false, false, true, !given_up.skipped.is_empty()]));
                run.encode(out, said);
                given_up.encode(out);
            }
            Self::Unknown { node, alias } => {
                out.extend([tag::UNKNOWN, node.0]);
                out.put_varint((*alias).into());
            }
            Self::Boots(boots) => boots.encode(out),
            Self::Hearsay { run, node, acked, setbacks } => {
                out.extend([tagged(tag::HEARSAY, &[false, false, acked.is_none(), *setbacks > 0]), node.0]);
                run.encode(out, said);
                acked
                    .iter()
                    .chain(Some(setbacks).filter(|count| **count > 0))
                    .for_each(|number| out.put_varint(*number));
            }
            Self::Hearing { shares, hops } => {
                out.push(tagged(tag::HEARSAY, &[false, true]));
                out.put_sized(shares);
                out.extend(*hops);
            }
            Self::Transit { round, proposer, run, end, signed } => {
                out.extend([tagged(tag::HEARSAY, &[true]), proposer.0]);
                run.encode(out, said);
                [*round, *end, signed.0.into()].into_iter().for_each(|number| out.put_varint(number));
            }
            Self::Lack { run, range, terms, signed } => {
                out.push(tagged(tag::LACK, &[false, false, terms.boot.is_some(), terms.is_second]));
                run.encode(out, said);
                put_range(out, 0, range);
                out.put_varint(signed.0.into());
                out.put_varint(terms.excused.0.into());
                out.extend(terms.boot.iter().flat_map(|boot| boot.0));
            }
            Self::AskWhole { run, end } => {
                out.push(tagged(tag::LACK, &[true]));
                run.encode(out, said);
                out.put_varint(*end);
            }
            Self::Whole { run, range, whole } => {
                out.push(tagged(tag::LACK, &[false, true, *whole]));
                run.encode(out, said);
                put_range(out, 0, range);
            }
            Self::Full { mission_critical } => out.push(tagged(tag::FULL, &[*mission_critical])),
            Self::Introduction(line) => line.encode(out),
            Self::Value(item) => item.encode(out),
            Self::Probe { probe, seconds } => probe.encode(*seconds, out),
            Self::AskLevel { round } => out.extend([tagged(tag::LEVEL, &[false, true]), *round]),
            Self::Level { node, round, behind, kinds } => {
                out.extend([tagged(tag::LEVEL, &[*behind]), node.0, *round]);
                out.put_sized(kinds);
            }
        }
    }

    pub(super) fn decode(input: &mut Take<'a>, said: &mut Said) -> Option<Self> {
        let first = input.byte()?;
        let flags = [4, 5, 6, 7].map(|bit| first >> bit & 1 == 1);
        Some(match first & 15 {
            tag::ECHO => Self::Echo(Echo::decode(input, said, flags)?),
            tag::TYPE => Self::Type {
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
            tag::SCHEDULE => Self::Schedule(Schedule::decode(input, flags)?),
            tag::PART => Self::Part(Part::decode(input, flags)?),
            tag::FEEDBACK => Self::Feedback(Feedback::decode(input, flags)?),
            tag::SAVE => Self::Save { kind: TypeId(input.byte()?), seq: input.varint()? },
            tag::SAVED => Self::Saved {
                kind: TypeId(input.byte()?),
                origin: take_node(input)?,
                boot: input.boot()?,
                seq: input.varint()?,
            },
            tag::SUMMARY => Self::Summary(Summary::decode(input, said, flags)?),
            tag::MIX => Self::Mix(Mix::decode(input, said, usize::from(first >> 4) + 1)?),
            tag::VOID if flags[1] => {
                Self::Dropped { run: Label::decode(input, said)?, range: take_range(input, 0)? }
            }
            tag::VOID if flags[2] => Self::GivenUp {
                run: Label::decode(input, said)?,
                given_up: GivenUp::decode(input, flags[3])?,
            },
            tag::VOID => Self::Void {
                run: Label::decode(input, said)?,
                range: take_range(input, 0)?,
                beyond: if flags[0] { take_offset(input)? } else { 0 },
                is_scattered: flags[3],
            },
            tag::UNKNOWN if flags[0] => Self::Boots(Boots::decode(input, flags)?),
            tag::UNKNOWN => {
                Self::Unknown { node: take_node(input)?, alias: input.varint()?.try_into().ok()? }
            }
            tag::HEARSAY if flags[1] => {
                let shares = input.sized()?;
                Self::Hearing { shares, hops: input.bytes(shares.len())? }
            }
            tag::HEARSAY if flags[0] => Self::Transit {
                proposer: take_node(input)?,
                run: Label::decode(input, said)?,
                round: take_offset(input)?,
                end: take_offset(input)?,
                signed: take_nodes(input)?,
            },
            tag::HEARSAY => Self::Hearsay {
                node: take_node(input)?,
                run: Label::decode(input, said)?,
                acked: if flags[2] { None } else { Some(take_offset(input)?) },
                setbacks: if flags[3] { take_offset(input)? } else { 0 },
            },
            tag::LACK if flags[0] => Self::AskWhole {
                run: Label::decode(input, said)?,
                end: take_offset(input).filter(|end| *end > 0)?,
            },
            tag::LACK if flags[1] => Self::Whole {
                run: Label::decode(input, said)?,
                range: take_range(input, 0)?,
                whole: flags[2],
            },
            tag::LACK => Self::Lack {
                run: Label::decode(input, said)?,
                range: take_range(input, 0)?,
                signed: take_nodes(input)?,
                terms: Terms {
                    excused: take_nodes(input)?,
                    boot: if flags[2] { Some(input.boot()?) } else { None },
                    is_second: flags[3],
                },
            },
            tag::VALUES if first == probe::TAG => {
                Probe::decode(input).map(|(probe, seconds)| Self::Probe { probe, seconds })?
            }
            tag::VALUES => Self::Value(ValueItem::decode(input, first >> 4)?),
            tag::LEVEL if flags[1] => Self::AskLevel { round: input.byte()? },
            tag::LEVEL => Self::Level {
                node: take_node(input)?,
                round: input.byte()?,
                behind: flags[0],
                kinds: input.sized()?,
            },
            tag::FULL if flags[1] => Self::Introduction(Introduction::decode(input, flags[0])?),
            tag::FULL.. => Self::Full { mission_critical: flags[0] },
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
