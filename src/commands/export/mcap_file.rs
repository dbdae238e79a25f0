//! An MCAP file with one channel for each stream.
//!
//! An MCAP message has no room for a key or an identity, so each is a JSON object that holds them and the payload.

use std::collections::BTreeMap;
use std::io::Write;

use mcap::records::{MessageHeader, Metadata};
use mcap::write::NoSeek;
use mcap::{McapResult, WriteOptions, Writer};
use rille_core::{Archived, RecordId};
use rille_types::{NodeId, Team, TypeId};

const SCHEMA: &str = include_str!("record.schema.json");
const NANOSECONDS_IN_MS: u64 = 1_000_000;

pub struct McapFile<'a, W: Write> {
    writer: Writer<NoSeek<W>>,
    team: &'a Team,
    schema: u16,
    /// The header of each stream's last message.
    last: BTreeMap<(TypeId, NodeId), MessageHeader>,
    /// The time of the last record. A gap has none of its own.
    time: u64,
}

impl<'a, W: Write> McapFile<'a, W> {
    pub fn start(out: W, team: &'a Team, me: NodeId) -> McapResult<Self> {
        let library = concat!("rille ", env!("CARGO_PKG_VERSION"));
        let mut writer =
            WriteOptions::new().library(library).disable_seeking(true).create(NoSeek::new(out))?;
        let metadata = texts([("format", "1"), ("team", &team.name), ("node", &team.nodes[me.index()])]);
        writer.write_metadata(&Metadata { name: "rille".into(), metadata })?;
        let schema = writer.add_schema("rille.Record", "jsonschema", SCHEMA.as_bytes())?;
        Ok(Self { writer, team, schema, last: BTreeMap::new(), time: 0 })
    }

    pub fn add(&mut self, step: &Archived) -> McapResult<()> {
        if let Some(saved_ms) = step.saved_ms() {
            self.time = saved_ms.saturating_mul(NANOSECONDS_IN_MS);
        }
        let header = self.next_header(step.id())?;
        self.writer.write_to_known_channel(&header, super::as_json(self.team, step).to_string().as_bytes())
    }

    /// Readers sort by log time, so it rises along a stream even where a record was saved after those that follow it.
    fn next_header(&mut self, RecordId { kind, origin, .. }: RecordId) -> McapResult<MessageHeader> {
        let (channel_id, sequence, log_time) = match self.last.get(&(kind, origin)) {
            Some(last) => (
                last.channel_id,
                last.sequence.wrapping_add(1),
                self.time.max(last.log_time.saturating_add(1)),
            ),
            None => {
                let (kind, origin) = (&self.team.types[kind.index()].name, &self.team.nodes[origin.index()]);
                let metadata = texts([("type", kind), ("origin", origin)]);
                (
                    self.writer.add_channel(self.schema, &format!("/{origin}/{kind}"), "json", &metadata)?,
                    1,
                    self.time,
                )
            }
        };
        let header = MessageHeader { channel_id, sequence, log_time, publish_time: self.time };
        self.last.insert((kind, origin), header);
        Ok(header)
    }

    pub fn finish(mut self) -> McapResult<()> {
        self.writer.finish().map(drop)
    }
}

fn texts<const N: usize>(pairs: [(&str, &str); N]) -> BTreeMap<String, String> {
    pairs.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
}
