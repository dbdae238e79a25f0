//! The items that say what a node holds of runs, and carry their bytes.

use std::ops::Range;

use rille_types::NodeSet;
use serde::{Deserialize, Serialize};

use super::fields::{MOST_OFFSET, take_offset};
use super::label::Label;
use super::nodes::{put_nodes, take_nodes};
use super::said::Said;
use super::tag::{Flags, ItemKind};
use crate::codec::{Put, Take, varint_len};

/// The most segments in one mix.
pub const MAX_SEGMENTS: usize = 16;
/// Runs are mostly cut at multiples of this, which take fewer bytes to say.
pub const GRID_BYTES: u64 = 32;

/// The flags of what few summaries have.
const LAGS: u8 = 1;
const ASKS: u8 = 2;
const PRUNED: u8 = 4;
const LIMITED: u8 = 8;
const SKIPPED: u8 = 16;
const GUEST: u8 = 32;
const CARRIER: u8 = 64;
const CUSTODY: u8 = 128;

/// An offset or a length: its multiple of the grid, or else itself, with a lowest bit that tells which.
fn to_word(bytes: u64) -> u64 {
    if bytes.is_multiple_of(GRID_BYTES) { (bytes / GRID_BYTES) << 1 } else { bytes << 1 | 1 }
}

fn from_word(word: u64) -> Option<u64> {
    Some(if word & 1 == 0 { (word >> 1) * GRID_BYTES } else { word >> 1 })
        .filter(|bytes| *bytes < MOST_OFFSET)
}

fn take_bytes(input: &mut Take) -> Option<u64> {
    from_word(input.varint()?)
}

/// What a node acknowledges of a run. The two ends always travel together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ack {
    /// It may lack records before this, although it does not need them.
    pub from: u64,
    /// It needs nothing before this, and has fsynced that.
    pub to: u64,
    /// The same goes for all that precedes the run in its stream.
    pub is_rooted: bool,
    /// It took itself for a relay or an observer, which may pass bytes that it has never had, and drop those that it has.
    pub as_guest: bool,
    pub custody: Option<Custody>,
}

/// A custodian's word that it holds all from `start` to the end of its acknowledgement that `observers` lack, and keeps that for them.
///
/// Of two, the greater is for later settings, or else promises less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Custody {
    /// That of its settings. A later one may end its duty.
    pub revision: u32,
    pub observers: NodeSet,
    pub start: u64,
}

impl Custody {
    /// The settings that it was given under.
    pub fn terms(self) -> (u32, NodeSet) {
        (self.revision, self.observers)
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.revision.into());
        put_nodes(out, self.observers);
        out.put_varint(self.start);
    }

    pub(super) fn decode(input: &mut Take) -> Option<Self> {
        let revision = input.varint()?.try_into().ok()?;
        Some(Self { revision, observers: take_nodes(input)?, start: take_offset(input)? })
    }
}

impl Ack {
    /// That of a run's origin, which has whatever it adds.
    pub const WRITER: Self = Self { from: 0, to: u64::MAX, is_rooted: false, as_guest: false, custody: None };

    /// What it becomes once its node is known to be the run's origin, and to have all of it.
    pub fn of_writer(self) -> Self {
        Self { custody: self.custody, ..Self::WRITER }
    }
}

/// What the sender holds of a run. Within a boot, summaries add up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    pub run: Label,
    /// The first byte that it needs.
    pub prefix: u64,
    /// It ends no later than `prefix`.
    pub ack: Ack,
    /// The `to` of its own team file leaves it out, so it may drop what it acknowledges.
    pub as_carrier: bool,
    /// The nodes whose summaries of this run it wants.
    pub ask: NodeSet,
    /// The run is at least `end` long, and the sender has pruned what precedes `pruned`.
    pub extent: Option<Extent>,
    /// Its disk is short of room, and takes nothing that starts here or later.
    pub limit: Option<u64>,
    /// Some of the ranges beyond `prefix` that it does not need, in order.
    pub ranges: Vec<Range<u64>>,
}

impl Summary {
    pub(super) fn encode(&self, out: &mut Vec<u8>, said: &mut Said) {
        let pruned = self.extent.map_or(0, |extent| extent.pruned);
        let rare = [
            (LAGS, self.prefix - self.ack.to),
            (PRUNED, pruned),
            (LIMITED, self.limit.map_or(0, |limit| limit + 1)),
            (SKIPPED, self.ack.from),
        ];
        let rare = || rare.iter().filter(|(_, value)| *value > 0);
        let flags = rare().map(|(flag, _)| flag).sum::<u8>()
            + ASKS * u8::from(!self.ask.is_empty())
            + GUEST * u8::from(self.ack.as_guest)
            + CARRIER * u8::from(self.as_carrier)
            + CUSTODY * u8::from(self.ack.custody.is_some());
        out.push(ItemKind::Summary.tag(&[
            self.ack.is_rooted,
            self.extent.is_some(),
            !self.ranges.is_empty(),
            flags > 0,
        ]));
        self.run.encode(out, said);
        out.put_varint(to_word(self.prefix));
        if flags > 0 {
            out.push(flags);
            if !self.ask.is_empty() {
                put_nodes(out, self.ask);
            }
            rare().for_each(|(_, value)| out.put_varint(*value));
            self.ack.custody.iter().for_each(|custody| custody.encode(out));
        }
        if let Some(Extent { end, .. }) = self.extent {
            out.put_varint(end - self.prefix);
        }
        if !self.ranges.is_empty() {
            out.push(self.ranges.len() as u8);
        }
        let mut after = self.prefix;
        for range in &self.ranges {
            out.put_varint(to_word(range.start - after));
            out.put_varint(to_word(range.end - range.start));
            after = range.end;
        }
    }

    pub(super) fn decode(
        input: &mut Take,
        said: &mut Said,
        [is_rooted, has_extent, has_ranges, has_rare]: Flags,
    ) -> Option<Self> {
        let (run, prefix) = (Label::decode(input, said)?, take_bytes(input)?);
        let flags = if has_rare { input.byte()? } else { 0 };
        let ask = if flags & ASKS == 0 { NodeSet::EMPTY } else { take_nodes(input)? };
        let mut rare = |flag| if flags & flag == 0 { Some(0) } else { take_offset(input) };
        let (to, pruned) = (prefix.checked_sub(rare(LAGS)?)?, rare(PRUNED)?);
        let limit = rare(LIMITED)?.checked_sub(1);
        let ack = Ack {
            from: rare(SKIPPED).filter(|from| *from <= to)?,
            to,
            is_rooted,
            as_guest: flags & GUEST != 0,
            custody: if flags & CUSTODY == 0 { None } else { Some(Custody::decode(input)?) },
        };
        let extent =
            if has_extent { Some(Extent { end: prefix + take_offset(input)?, pruned }) } else { None };
        let (mut ranges, mut after) = (Vec::new(), prefix);
        for _ in 0..if has_ranges { input.byte()? } else { 0 } {
            let start = after + take_bytes(input)?;
            after = start + take_bytes(input).filter(|len| *len > 0)?;
            ranges.push(start..after);
        }
        Some(Self { run, prefix, ack, as_carrier: flags & CARRIER != 0, ask, extent, limit, ranges })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub end: u64,
    pub pruned: u64,
}

/// The XOR of some segments of runs.
#[derive(Clone, PartialEq, Eq)]
pub struct Mix<'a> {
    /// Each starts at the body's first byte, or where the one before it ends.
    pub segments: Vec<Segment>,
    /// As long as the furthest segment reaches.
    pub body: &'a [u8],
}

/// Without the body, which would swamp a trace.
impl std::fmt::Debug for Mix<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Mix").field("segments", &self.segments).field("len", &self.body.len()).finish()
    }
}

impl<'a> Mix<'a> {
    pub(super) fn encode(&self, out: &mut Vec<u8>, said: &mut Said) {
        out.push(ItemKind::Mix.numbered(self.segments.len() as u8 - 1));
        for segment in &self.segments {
            segment.run.encode(out, said);
            out.put_varint(to_word(segment.range.start) << 1 | u64::from(segment.at > 0));
            out.put_varint(to_word(segment.len() as u64));
        }
        out.extend_from_slice(self.body);
    }

    pub(super) fn decode(input: &mut Take<'a>, said: &mut Said, count: usize) -> Option<Self> {
        let (mut segments, mut after, mut body_len) = (Vec::with_capacity(count), 0, 0);
        for _ in 0..count {
            let (run, word) = (Label::decode(input, said)?, input.varint()?);
            let (start, len) =
                (from_word(word >> 1)?, take_bytes(input).filter(|len| (1..1 << 15).contains(len))?);
            let at = if word & 1 == 1 { after } else { 0 };
            after = at + len as usize;
            body_len = body_len.max(after);
            segments.push(Segment { run, range: start..start + len, at });
        }
        Some(Self { segments, body: input.bytes(body_len)? })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    pub run: Label,
    pub range: Range<u64>,
    /// Where in the body it starts.
    pub at: usize,
}

impl Segment {
    #[allow(clippy::len_without_is_empty, reason = "no segment is empty")]
    pub fn len(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }

    /// The most that describing a segment at `offset` takes.
    pub fn cost(run: &Label, offset: u64) -> usize {
        run.cost() + varint_len(to_word(offset) << 1) + 2
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_pcg::Pcg64;
    use rille_types::{BootId, NodeId, TypeId};

    use super::*;
    use crate::frame::{Ancestry, Item, Meaning, RunName};

    /// Of any size, and on the grid half of the time.
    fn bytes(rng: &mut Pcg64) -> u64 {
        let bits = rng.random_range(1..32);
        rng.random_range(1..1 << bits) * [1, GRID_BYTES][rng.random_range(0..2)]
    }

    /// Of few origins and boots, so that they recur within a frame.
    fn label(rng: &mut Pcg64) -> Label {
        let [boot, parent] = [(); 2].map(|()| BootId::from_u64(rng.random_range(0..2)));
        let name = RunName {
            kind: TypeId(rng.random_range(0..128)),
            origin: NodeId([30, 31, 127][rng.random_range(0..3)]),
            boot,
        };
        let ancestry =
            Ancestry::of_form([0, 1, 2, 3, 5, 6][rng.random_range(0..6)], || Some((parent, 5000))).unwrap();
        let meaning = Meaning { name, ancestry, shift: bytes(rng) as i64 * rng.random_range(-1..=1) };
        Label { alias: rng.random_range(0..200), meaning: rng.random_bool(0.8).then_some(meaning) }
    }

    fn summary(rng: &mut Pcg64) -> Summary {
        let [durable, lag, pruned] = [(); 3].map(|()| if rng.random() { bytes(rng) } else { 0 });
        let (prefix, mut ranges) = (durable + lag, Vec::<Range<u64>>::new());
        for _ in 0..rng.random_range(0..3) {
            let start = ranges.last().map_or(prefix, |last| last.end) + bytes(rng);
            ranges.push(start..start + bytes(rng));
        }
        let extent = rng.random_bool(0.5).then(|| Extent { end: prefix + bytes(rng), pruned });
        let ask = NodeSet::from_bits(if rng.random() { rng.random() } else { 0 });
        Summary {
            as_carrier: rng.random(),
            run: label(rng),
            prefix,
            ack: Ack {
                from: if rng.random() { durable / 3 } else { 0 },
                to: durable,
                is_rooted: rng.random(),
                as_guest: rng.random(),
                custody: rng.random_bool(0.2).then_some(Custody {
                    revision: 300,
                    observers: ask,
                    start: durable / 2,
                }),
            },
            ask,
            extent,
            limit: rng.random_bool(0.2).then(|| rng.random_range(0..1 << 30)),
            ranges,
        }
    }

    #[test]
    fn summaries_and_mixes_are_read_as_they_were_written() {
        let mut rng = Pcg64::seed_from_u64(1);
        for _ in 0..2000 {
            let segments = [(0, 64), (64, 7), (0, 33)].map(|(at, len)| {
                let start = bytes(&mut rng);
                Segment { run: label(&mut rng), range: start..start + len, at }
            });
            let most: usize = segments.iter().map(|part| Segment::cost(&part.run, part.range.start)).sum();
            let mix = Item::Mix(Mix { segments: segments.into(), body: &[7; 71] });
            let items = [mix, Item::Summary(summary(&mut rng)), Item::Summary(summary(&mut rng))];
            let (mut out, mut said) = (Vec::new(), Said::default());
            items[0].encode(&mut out, &mut said);
            assert!(out.len() <= 1 + most + 71);
            items[1..].iter().for_each(|item| item.encode(&mut out, &mut said));

            let (mut input, mut said) = (Take(&out), Said::default());
            assert_eq!([(); 3].map(|()| Item::decode(&mut input, &mut said).unwrap().unwrap()), items);
            assert!(input.0.is_empty());
        }
    }
}
