//! The items that a frame's body is made of.
//!
//! An item starts with a tag byte: its kind in the low four bits, and flags in the high four.
//! Type numbers are the sender's; the receiver translates them.

use std::ops::Range;

use rille_types::{BootId, MAX_NODES, NodeId, NodeSet, Time, TypeId};

use super::TICK_MICROS;
use crate::codec::{Put, Take, varint_len};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item<'a> {
    Echo(Echo),
    /// One line of the sender's type table, for a peer whose team file differs.
    Type {
        kind: TypeId,
        count: u8,
        fingerprint: u32,
        name: &'a str,
    },
    /// The frames of `node` have lately waited this long for the channel.
    Wait {
        node: NodeId,
        millis: u64,
    },
    Part(Part<'a>),
    /// For each origin, the first time-sensitive part that the sender still needs.
    Frontiers(Vec<(NodeId, Frontier)>),
    /// Asks listeners to fsync the sender's time-sensitive record that starts with part `seq`.
    Save {
        seq: u64,
    },
    /// The answer to that.
    Saved {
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
    },
    /// The sender does not know what `node` means by `alias`.
    Unknown {
        node: NodeId,
        alias: u32,
    },
    /// What a third node has acknowledged.
    Hearsay {
        run: Label,
        node: NodeId,
        acked: u64,
    },
    /// The nodes that have said that they cannot fill a hole.
    Lack {
        run: Label,
        range: Range<u64>,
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
    /// Asks neighbours to say when the sender has all that they hold now.
    AskLevel {
        epoch: u8,
    },
    /// The answer to that, for some types. `behind`: the sender is itself catching up.
    Level {
        node: NodeId,
        epoch: u8,
        behind: bool,
        kinds: &'a [u8],
    },
}

/// Returns a node's stamp to it, which proves that the sender is alive and bounds the offset of their clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Echo {
    pub node: NodeId,
    pub boot: BootId,
    pub stamp: Time,
    /// From the arrival of that frame to the stamp of this one, rounded down.
    pub held_micros: u64,
    /// The sender wants an echo in return.
    pub ask: bool,
    /// The sender needs the node's type table.
    pub ask_types: bool,
    pub roster_digest: u32,
    pub types_digest: u32,
    /// The highest version that the sender has seen from other boots of that node.
    pub version: u64,
}

/// A time-sensitive record, or a slice of one that is too large for a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part<'a> {
    /// The origin, if it is not the sender.
    pub relayed: Option<(NodeId, BootId)>,
    pub kind: TypeId,
    /// Counts the parts of all the time-sensitive types of one boot.
    pub seq: u64,
    /// The parts from here up to `seq` have expired or been superseded.
    pub dead_from: u64,
    /// An upper bound on its age at the frame's stamp.
    pub age_millis: u64,
    /// Its place among its record's parts.
    pub index: u64,
    pub count: u64,
    pub superseded: bool,
    pub bytes: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frontier {
    /// The low 15 bits of a number that is near the newest.
    Near(u16),
    Exact(u64),
}

/// What the sender holds of a run. Within a boot, summaries add up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    pub run: Label,
    /// The first byte that it needs.
    pub prefix: u64,
    /// The first byte that it has not fsynced.
    pub durable: u64,
    /// It has fsynced all that precedes the run in its stream.
    pub rooted: bool,
    /// It wants the listeners' summaries of this run.
    pub ask: bool,
    /// The run is at least `end` long, and the sender has pruned what precedes `pruned`.
    pub extent: Option<Extent>,
    /// Some of the ranges beyond `prefix` that it does not need, in order.
    pub ranges: Vec<Range<u64>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub end: u64,
    pub pruned: u64,
}

/// The XOR of some segments of runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mix<'a> {
    /// Each starts at the body's first byte, or where the one before it ends.
    pub segments: Vec<Segment>,
    /// As long as the furthest segment reaches.
    pub body: &'a [u8],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    pub run: Label,
    pub range: Range<u64>,
    /// Where in the body it starts.
    pub at: usize,
}

impl Segment {
    pub fn len(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }

    /// The most that describing a segment at `offset` takes.
    pub fn cost(run: &Label, offset: u64) -> usize {
        run.encoded_len() + varint_len(offset) + 2
    }
}

/// Names a run by a number of the sender's choosing, with its meaning until the listeners have been told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub alias: u32,
    pub meaning: Option<(RunName, Ancestry)>,
}

/// A run is what one boot of one node wrote of one type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RunName {
    pub kind: TypeId,
    pub origin: NodeId,
    pub boot: BootId,
}

/// What precedes a run in its stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Ancestry {
    /// The run is known only by name.
    Unknown,
    /// Nothing: it is the first on its origin's disk.
    First,
    /// The first `len` bytes of the run of `boot`.
    After { boot: BootId, len: u64 },
    /// Nobody knows any more, so it may follow any other run of its stream.
    Lost,
}

mod tag {
    pub const ECHO: u8 = 0;
    pub const TYPE: u8 = 1;
    pub const WAIT: u8 = 2;
    pub const PART: u8 = 3;
    pub const FRONTIERS: u8 = 4;
    pub const SAVE: u8 = 5;
    pub const SAVED: u8 = 6;
    pub const SUMMARY: u8 = 7;
    pub const MIX: u8 = 8;
    pub const VOID: u8 = 9;
    pub const UNKNOWN: u8 = 10;
    pub const HEARSAY: u8 = 11;
    pub const LACK: u8 = 12;
    pub const ASK_LEVEL: u8 = 13;
    pub const LEVEL: u8 = 14;
    pub const FULL: u8 = 15;
}

/// The most segments in one mix.
pub const MAX_SEGMENTS: usize = 16;
const EXACT_FRONTIER: u8 = 0x80;

fn tagged(tag: u8, flags: &[bool]) -> u8 {
    flags.iter().enumerate().fold(tag, |byte, (bit, &set)| byte | u8::from(set) << (4 + bit))
}

impl<'a> Item<'a> {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Echo(echo) => echo.encode(out),
            Self::Type { kind, count, fingerprint, name } => {
                out.extend([tag::TYPE, kind.0, *count]);
                out.extend(fingerprint.to_le_bytes());
                out.put_sized(name.as_bytes());
            }
            Self::Wait { node, millis } => {
                out.extend([tag::WAIT, node.0]);
                out.put_varint(*millis);
            }
            Self::Part(part) => part.encode(out),
            Self::Frontiers(frontiers) => {
                out.push(tag::FRONTIERS);
                out.put_varint(frontiers.iter().map(|(node, _)| *node).collect::<NodeSet>().0.into());
                for (_, frontier) in frontiers {
                    match *frontier {
                        Frontier::Near(low) => out.extend(low.to_be_bytes()),
                        Frontier::Exact(seq) => {
                            out.push(EXACT_FRONTIER);
                            out.put_varint(seq);
                        }
                    }
                }
            }
            Self::Save { seq } => {
                out.push(tag::SAVE);
                out.put_varint(*seq);
            }
            Self::Saved { origin, boot, seq } => {
                out.extend([tag::SAVED, origin.0]);
                out.extend(boot.0);
                out.put_varint(*seq);
            }
            Self::Summary(summary) => summary.encode(out),
            Self::Mix(mix) => mix.encode(out),
            Self::Void { run, range } => {
                out.push(tag::VOID);
                run.encode(out);
                put_range(out, 0, range);
            }
            Self::Unknown { node, alias } => {
                out.extend([tag::UNKNOWN, node.0]);
                out.put_varint((*alias).into());
            }
            Self::Hearsay { run, node, acked } => {
                out.extend([tag::HEARSAY, node.0]);
                run.encode(out);
                out.put_varint(*acked);
            }
            Self::Lack { run, range, signed } => {
                out.push(tag::LACK);
                run.encode(out);
                put_range(out, 0, range);
                out.put_varint(signed.0.into());
            }
            Self::AskWhole { run, end } => {
                out.push(tagged(tag::LACK, &[true]));
                run.encode(out);
                out.put_varint(*end);
            }
            Self::Whole { run, range, whole } => {
                out.push(tagged(tag::LACK, &[false, true, *whole]));
                run.encode(out);
                put_range(out, 0, range);
            }
            Self::Full { mission_critical } => out.push(tagged(tag::FULL, &[*mission_critical])),
            Self::AskLevel { epoch } => out.extend([tag::ASK_LEVEL, *epoch]),
            Self::Level { node, epoch, behind, kinds } => {
                out.extend([tagged(tag::LEVEL, &[*behind]), node.0, *epoch]);
                out.put_sized(kinds);
            }
        }
    }

    pub(super) fn decode(input: &mut Take<'a>) -> Option<Self> {
        let first = input.byte()?;
        let flags = [4, 5, 6, 7].map(|bit| first >> bit & 1 == 1);
        Some(match first & 15 {
            tag::ECHO => Self::Echo(Echo::decode(input, flags)?),
            tag::TYPE => Self::Type {
                kind: TypeId(input.byte()?),
                count: input.byte()?,
                fingerprint: input.u32()?,
                name: input.text()?,
            },
            tag::WAIT => Self::Wait { node: take_node(input)?, millis: input.varint()? },
            tag::PART => Self::Part(Part::decode(input, flags)?),
            tag::FRONTIERS => {
                let nodes = take_nodes(input)?;
                let frontier = |node| match input.byte()? {
                    high @ ..EXACT_FRONTIER => {
                        Some((node, Frontier::Near(u16::from_be_bytes([high, input.byte()?]))))
                    }
                    _ => Some((node, Frontier::Exact(input.varint()?))),
                };
                Self::Frontiers(nodes.iter().map(frontier).collect::<Option<_>>()?)
            }
            tag::SAVE => Self::Save { seq: input.varint()? },
            tag::SAVED => {
                Self::Saved { origin: take_node(input)?, boot: input.boot()?, seq: input.varint()? }
            }
            tag::SUMMARY => Self::Summary(Summary::decode(input, flags)?),
            tag::MIX => Self::Mix(Mix::decode(input, usize::from(first >> 4) + 1)?),
            tag::VOID => Self::Void { run: Label::decode(input)?, range: take_range(input, 0)? },
            tag::UNKNOWN => {
                Self::Unknown { node: take_node(input)?, alias: input.varint()?.try_into().ok()? }
            }
            tag::HEARSAY => {
                Self::Hearsay { node: take_node(input)?, run: Label::decode(input)?, acked: input.varint()? }
            }
            tag::LACK if flags[0] => {
                Self::AskWhole { run: Label::decode(input)?, end: take_offset(input).filter(|end| *end > 0)? }
            }
            tag::LACK if flags[1] => {
                Self::Whole { run: Label::decode(input)?, range: take_range(input, 0)?, whole: flags[2] }
            }
            tag::LACK => Self::Lack {
                run: Label::decode(input)?,
                range: take_range(input, 0)?,
                signed: take_nodes(input)?,
            },
            tag::ASK_LEVEL => Self::AskLevel { epoch: input.byte()? },
            tag::LEVEL => Self::Level {
                node: take_node(input)?,
                epoch: input.byte()?,
                behind: flags[0],
                kinds: input.sized()?,
            },
            tag::FULL.. => Self::Full { mission_critical: flags[0] },
        })
    }
}

impl Echo {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend([tagged(tag::ECHO, &[self.ask, self.ask_types]), self.node.0]);
        out.extend(self.boot.0);
        out.put_varint(self.stamp.0 / TICK_MICROS);
        out.put_varint(self.held_micros / TICK_MICROS);
        out.extend(self.roster_digest.to_le_bytes());
        out.extend(self.types_digest.to_le_bytes());
        out.put_varint(self.version);
    }

    fn decode(input: &mut Take, [ask, ask_types, ..]: [bool; 4]) -> Option<Self> {
        let micros = |input: &mut Take| Some(input.varint().filter(|ticks| ticks >> 40 == 0)? * TICK_MICROS);
        Some(Self {
            node: take_node(input)?,
            boot: input.boot()?,
            stamp: Time(micros(input)?),
            held_micros: micros(input)?,
            ask,
            ask_types,
            roster_digest: input.u32()?,
            types_digest: input.u32()?,
            version: input.varint()?,
        })
    }
}

impl<'a> Part<'a> {
    /// The most that a part takes beside its bytes.
    pub const OVERHEAD: usize = 32;

    fn encode(&self, out: &mut Vec<u8>) {
        let (sliced, all_dead) = (self.count > 1, self.dead_from == 0);
        out.extend([
            tagged(tag::PART, &[self.relayed.is_some(), sliced, self.superseded, all_dead]),
            self.kind.0,
        ]);
        if let Some((origin, boot)) = self.relayed {
            out.push(origin.0);
            out.extend(boot.0);
        }
        out.put_varint(self.seq);
        if !all_dead {
            out.put_varint(self.seq - self.dead_from);
        }
        out.put_varint(self.age_millis);
        if sliced {
            out.put_varint(self.index);
            out.put_varint(self.count);
        }
        out.put_sized(self.bytes);
    }

    fn decode(input: &mut Take<'a>, [relayed, sliced, superseded, all_dead]: [bool; 4]) -> Option<Self> {
        let kind = TypeId(input.byte()?);
        let relayed = if relayed { Some((take_node(input)?, input.boot()?)) } else { None };
        let seq = input.varint()?;
        let dead_from = if all_dead { 0 } else { seq.checked_sub(input.varint()?)? };
        let age_millis = input.varint().filter(|millis| millis >> 40 == 0)?;
        let (index, count) = if sliced { (input.varint()?, input.varint()?) } else { (0, 1) };
        let bytes = input.sized()?;
        (index < count && index <= seq).then_some(Self {
            relayed,
            kind,
            seq,
            dead_from,
            age_millis,
            index,
            count,
            superseded,
            bytes,
        })
    }
}

impl Summary {
    fn encode(&self, out: &mut Vec<u8>) {
        let lagging = self.durable != self.prefix;
        out.push(tagged(tag::SUMMARY, &[self.rooted, self.ask, self.extent.is_some(), lagging]));
        self.run.encode(out);
        out.put_varint(self.prefix);
        if lagging {
            out.put_varint(self.prefix - self.durable);
        }
        if let Some(Extent { end, pruned }) = self.extent {
            out.put_varint(end - self.prefix);
            out.put_varint(pruned);
        }
        out.push(self.ranges.len() as u8);
        let mut after = self.prefix;
        for range in &self.ranges {
            put_range(out, after, range);
            after = range.end;
        }
    }

    fn decode(input: &mut Take, [rooted, ask, has_extent, lagging]: [bool; 4]) -> Option<Self> {
        let run = Label::decode(input)?;
        let prefix = take_offset(input)?;
        let durable = if lagging { prefix.checked_sub(input.varint()?)? } else { prefix };
        let extent = match has_extent {
            true => Some(Extent { end: prefix + take_offset(input)?, pruned: take_offset(input)? }),
            false => None,
        };
        let mut after = prefix;
        let count = input.byte()?;
        let range = |_| take_range(input, after).inspect(|range| after = range.end);
        let ranges = (0..count).map(range).collect::<Option<_>>()?;
        Some(Self { run, prefix, durable, rooted, ask, extent, ranges })
    }
}

impl<'a> Mix<'a> {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(tag::MIX | (self.segments.len() as u8 - 1) << 4);
        for segment in &self.segments {
            segment.run.encode(out);
            out.put_varint(segment.range.start);
            out.put_varint((segment.len() as u64) << 1 | u64::from(segment.at > 0));
        }
        out.extend_from_slice(self.body);
    }

    fn decode(input: &mut Take<'a>, count: usize) -> Option<Self> {
        let (mut segments, mut after, mut body_len) = (Vec::with_capacity(count), 0, 0);
        for _ in 0..count {
            let (run, start) = (Label::decode(input)?, take_offset(input)?);
            let word = input.varint().filter(|word| (2..1 << 16).contains(word))?;
            let at = if word & 1 == 1 { after } else { 0 };
            after = at + (word >> 1) as usize;
            body_len = body_len.max(after);
            segments.push(Segment { run, range: start..start + (word >> 1), at });
        }
        Some(Self { segments, body: input.bytes(body_len)? })
    }
}

impl Label {
    fn encoded_len(&self) -> usize {
        varint_len(u64::from(self.alias) << 1)
            + match self.meaning {
                None => 0,
                Some((_, Ancestry::After { len, .. })) => 14 + varint_len(len),
                Some(_) => 8,
            }
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(u64::from(self.alias) << 1 | u64::from(self.meaning.is_some()));
        let Some((name, ancestry)) = self.meaning else { return };
        let form = match ancestry {
            Ancestry::Unknown => 0,
            Ancestry::First => 1,
            Ancestry::After { .. } => 2,
            Ancestry::Lost => 3,
        };
        out.extend([form << 5 | name.origin.0, name.kind.0]);
        out.extend(name.boot.0);
        if let Ancestry::After { boot, len } = ancestry {
            out.extend(boot.0);
            out.put_varint(len);
        }
    }

    fn decode(input: &mut Take) -> Option<Self> {
        let word = input.varint()?;
        let alias = (word >> 1).try_into().ok()?;
        if word & 1 == 0 {
            return Some(Self { alias, meaning: None });
        }
        let first = input.byte()?;
        let name = RunName { origin: NodeId(first & 31), kind: TypeId(input.byte()?), boot: input.boot()? };
        let ancestry = match first >> 5 {
            0 => Ancestry::Unknown,
            1 => Ancestry::First,
            2 => Ancestry::After { boot: input.boot()?, len: take_offset(input)? },
            3 => Ancestry::Lost,
            _ => return None,
        };
        Some(Self { alias, meaning: Some((name, ancestry)) })
    }
}

fn put_range(out: &mut Vec<u8>, after: u64, range: &Range<u64>) {
    out.put_varint(range.start - after);
    out.put_varint(range.end - range.start);
}

/// Never empty.
fn take_range(input: &mut Take, after: u64) -> Option<Range<u64>> {
    let start = after + take_offset(input)?;
    Some(start..start + take_offset(input).filter(|len| *len > 0)?)
}

fn take_offset(input: &mut Take) -> Option<u64> {
    input.varint().filter(|offset| offset >> 46 == 0)
}

fn take_node(input: &mut Take) -> Option<NodeId> {
    input.byte().filter(|node| usize::from(*node) < MAX_NODES).map(NodeId)
}

pub(super) fn take_nodes(input: &mut Take) -> Option<NodeSet> {
    input.varint()?.try_into().ok().map(NodeSet)
}
