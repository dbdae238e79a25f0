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
struct Channel<Place = FramePlace> {
    id: u16,
    /// The last message's number and log time.
    last: Option<(u32, u64)>,
    /// The place and time of the record that lies furthest on in the log.
    furthest: (Place, u64),
    /// How far the node's clock has gone back along the stream.
    shift: u64,
    dip: Option<Dip>,
}

/// A stretch of a stream in which its times are below an earlier record's.
#[derive(Clone, Copy)]
struct Dip {
    /// That record's time, and its shift.
    from: u64,
    shift: u64,
    /// The lowest time since, and the last.
    lowest: u64,
    last: u64,
}

impl<Place: Ord> Channel<Place> {
    /// A record with an earlier time than the one before it may only have arrived first. If it lies further on in the
    /// log, the clock has gone back, or compaction has moved it there. The two look alike, but a clock makes up a step
    /// bit by bit, and a stream leaps back after early records. So a shift ends at such a leap, or where the times rise without it.
    fn follow_clock(&mut self, time: u64, place: Place) {
        if let Some(dip) = self.dip.take_if(|dip| time >= dip.from)
            && time - dip.last >= dip.last - dip.lowest
        {
            self.shift = dip.shift;
        }
        if self.last.is_some_and(|(_, last)| time > last) {
            (self.shift, self.dip) = (0, None);
        }
        if place > self.furthest.0 {
            let from = std::mem::replace(&mut self.furthest, (place, time)).1;
            if time < from {
                self.dip.get_or_insert(Dip { from, shift: self.shift, lowest: time, last: time });
                self.shift = self.shift.saturating_add(from - time);
            }
        }
        if let Some(dip) = &mut self.dip {
            (dip.lowest, dip.last) = (time.min(dip.lowest), time);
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The log times of a stream whose records lie in the log in its order, all in seconds.
    fn log_times(times: &[u64]) -> Vec<u64> {
        const SECOND: u64 = 1000 * NANOSECONDS_IN_MS;
        let mut channel = Channel::default();
        let log_time = |(place, time): (u32, &u64)| {
            channel.follow_clock(time * SECOND, place);
            channel.next_header(time * SECOND).log_time / SECOND
        };
        (1..).zip(times).map(log_time).collect()
    }

    #[test]
    fn early_records_that_compaction_has_moved_do_not_shift_the_rest_of_their_stream() {
        assert_eq!(log_times(&[99, 100, 80, 100, 101, 102]), [99, 100, 100, 100, 101, 102]);
        assert_eq!(log_times(&[100, 80, 81, 82, 101, 102, 103]), [100, 100, 101, 102, 102, 102, 103]);
    }

    /// The log has the same times and places after a step of the clock.
    #[test]
    #[should_panic(expected = "it is late")]
    fn a_long_run_of_early_records_does_not_shift_the_rest_of_its_stream() {
        let times = Vec::from_iter([100].into_iter().chain(80..99).chain(101..150));
        assert_eq!(log_times(&times).last(), Some(&149), "it is late");
    }

    #[test]
    fn a_step_of_the_clock_shifts_the_rest_of_a_stream() {
        assert_eq!(log_times(&[100, 97, 98, 99, 100, 101]), [100, 100, 101, 102, 103, 104]);
        assert_eq!(
            log_times(&[100, 97, 98, 99, 100, 90, 100, 101]),
            [100, 100, 101, 102, 103, 103, 103, 104]
        );
    }
}
