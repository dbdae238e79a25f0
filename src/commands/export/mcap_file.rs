//! An MCAP file with one channel for each stream.
//!
//! An MCAP message has no room for a key or an identity, so each is a JSON object that holds them and the payload.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io::Write;
use std::time::UNIX_EPOCH;

use mcap::records::{MessageHeader, Metadata};
use mcap::write::NoSeek;
use mcap::{McapResult, WriteOptions, Writer};
use rille_core::{Archived, RecordId};
use rille_log::FramePlace;
use rille_types::{NodeId, Team, TypeId};

const SCHEMA: &str = include_str!("record.schema.json");
const NANOSECONDS_IN_MS: u64 = 1_000_000;

pub struct McapFile<'a, W: Write> {
    writer: Writer<NoSeek<W>>,
    team: &'a Team,
    schema: u16,
    channels: BTreeMap<(TypeId, NodeId), Channel>,
    /// The time of the last record. A gap has none of its own.
    time: Option<u64>,
    /// The gaps ahead of the first record, which wait for its time.
    leading_gaps: Vec<RecordId>,
}

#[derive(Default)]
struct Channel {
    id: u16,
    /// The last message's number and log time.
    last: Option<(u32, u64)>,
    /// The place and time of the record that lies furthest on in the log.
    furthest: (FramePlace, u64),
    /// How far the node's clock has gone back along the stream.
    shift: u64,
}

impl Channel {
    /// A record with an earlier time than the one before it may only have arrived first. If it lies further on in the
    /// log, the clock has gone back, or compaction has moved it there. The two look alike, so a shift ends where the
    /// stream's times rise without it.
    fn follow_clock(&mut self, time: u64, place: FramePlace) {
        if self.last.is_some_and(|(_, last)| time > last) {
            self.shift = 0;
        }
        if place > self.furthest.0 {
            self.shift = self.shift.saturating_add(self.furthest.1.saturating_sub(time));
            self.furthest = (place, time);
        }
    }

    /// Readers sort by log time, so it rises along a stream even where a record was saved after those that follow it.
    fn next_header(&mut self, time: u64) -> MessageHeader {
        let (sequence, least) =
            self.last.map_or((1, 0), |(sequence, last)| (sequence.wrapping_add(1), last.saturating_add(1)));
        let log_time = time.saturating_add(self.shift).max(least);
        self.last = Some((sequence, log_time));
        MessageHeader { channel_id: self.id, sequence, log_time, publish_time: time }
    }
}

impl<'a, W: Write> McapFile<'a, W> {
    pub fn start(out: W, team: &'a Team, me: NodeId) -> McapResult<Self> {
        let library = concat!("rille ", env!("CARGO_PKG_VERSION"));
        let mut writer =
            WriteOptions::new().library(library).disable_seeking(true).create(NoSeek::new(out))?;
        let metadata = texts([("format", "1"), ("team", &team.name), ("node", &team.nodes[me.index()])]);
        writer.write_metadata(&Metadata { name: "rille".into(), metadata })?;
        let schema = writer.add_schema("rille.Record", "jsonschema", SCHEMA.as_bytes())?;
        Ok(Self { writer, team, schema, channels: BTreeMap::new(), time: None, leading_gaps: Vec::new() })
    }

    pub fn add(&mut self, step: &Archived) -> McapResult<()> {
        self.time =
            step.saved().map(|(saved_ms, _)| saved_ms.saturating_mul(NANOSECONDS_IN_MS)).or(self.time);
        let Some(time) = self.time else {
            self.leading_gaps.push(step.id());
            return Ok(());
        };
        self.write_leading_gaps(time)?;
        self.write(step, time)
    }

    fn write_leading_gaps(&mut self, time: u64) -> McapResult<()> {
        std::mem::take(&mut self.leading_gaps)
            .into_iter()
            .try_for_each(|place| self.write(&Archived::Gap(place), time))
    }

    fn write(&mut self, step: &Archived, time: u64) -> McapResult<()> {
        let RecordId { kind, origin, .. } = step.id();
        let channel = match self.channels.entry((kind, origin)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let (kind, origin) = (&self.team.types[kind.index()].name, &self.team.nodes[origin.index()]);
                let metadata = texts([("type", kind), ("origin", origin)]);
                let id =
                    self.writer.add_channel(self.schema, &format!("/{origin}/{kind}"), "json", &metadata)?;
                entry.insert(Channel { id, ..Channel::default() })
            }
        };
        if let Some((_, place)) = step.saved() {
            channel.follow_clock(time, place);
        }
        let header = channel.next_header(time);
        self.writer.write_to_known_channel(&header, super::as_json(self.team, step).to_string().as_bytes())
    }

    pub fn finish(mut self) -> McapResult<()> {
        // Without any record, the export's own time is the only one.
        self.write_leading_gaps(UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64)?;
        self.writer.finish().map(drop)
    }
}

fn texts<const N: usize>(pairs: [(&str, &str); N]) -> BTreeMap<String, String> {
    pairs.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
}
