//! Where the air went.
//!
//! The radio knows how long each frame took and who heard it. Only the nodes know what its bytes were for, and
//! whether they were news to a listener, so their counters split the radio's times.

use std::time::Duration;

use rille_types::Time;
use serde::{Deserialize, Serialize};

use super::ratio;
use crate::facts::Facts;
use crate::world::Moment;
use crate::{Airtime, Counters, Frame, FrameBytes};

/// Counters that are given this close to the end of the duration are taken to describe it.
const SNAPSHOT: Duration = Duration::from_secs(1);

/// The sums over frames.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AirTally {
    /// These four cover the whole run.
    pub frames: u64,
    pub queue_drops: u64,
    pub bytes: u64,
    pub control_bytes: f64,
    /// The rest covers the duration. These two count pairs of a frame and a listener.
    #[serde(default)]
    pub receptions: u64,
    #[serde(default)]
    pub collisions: u64,
    pub usable_s: f64,
    pub seconds: Airtime,
}

impl AirTally {
    pub fn merge(&mut self, other: &Self) {
        self.frames += other.frames;
        self.queue_drops += other.queue_drops;
        self.bytes += other.bytes;
        self.control_bytes += other.control_bytes;
        self.receptions += other.receptions;
        self.collisions += other.collisions;
        self.usable_s += other.usable_s;
        self.seconds = self.seconds.zip(&other.seconds, |mine, theirs| mine + theirs);
    }
}

/// Seconds of UDP payload.
#[derive(Clone, Copy, Default)]
struct Payload {
    all: f64,
    /// Each frame's time, times the share of its listeners that missed it.
    missed: f64,
    /// The part of that which other frames caused.
    collided: f64,
    /// Each frame's time, times the share of its listeners that had heard it on another hop.
    repeated: f64,
}

/// Counts the frames of one radio.
#[derive(Default)]
pub struct Air {
    /// Until the end, `seconds.useful` holds all bulk time that was heard.
    tally: AirTally,
    /// The frames that came without their parts.
    unlabelled: Payload,
    unlabelled_bytes: u64,
    in_duration: Counters,
    in_run: Counters,
    has_snapshot: bool,
}

impl Air {
    pub fn frame(&mut self, facts: &Facts, at: Time, frame: &Frame) {
        let (payload_bytes, packet_bytes) = (frame.payload_bytes, frame.payload_bytes + frame.header_bytes);
        self.tally.frames += 1;
        self.tally.bytes += u64::from(packet_bytes);
        match frame.parts {
            Some(parts) => self.tally.control_bytes += parts.control as f64,
            None => self.unlabelled_bytes += u64::from(payload_bytes),
        }
        if at >= facts.end_of_traffic() || !facts.world.now().usable[frame.radio] {
            return;
        }
        let sending = frame.airtime.saturating_sub(frame.overhead).as_secs_f64();
        let all = sending * ratio(payload_bytes.into(), packet_bytes.into(), 0.0);
        let part = |listeners: u8| all * ratio(listeners.into(), frame.listeners.into(), 0.0);
        let payload = Payload {
            all,
            missed: all - part(frame.heard),
            collided: part(frame.collided),
            repeated: part(frame.had),
        };
        self.tally.receptions += u64::from(frame.listeners);
        self.tally.collisions += u64::from(frame.collided);
        self.tally.seconds.frame_overhead += frame.overhead.as_secs_f64();
        self.tally.seconds.headers += sending - all;
        match frame.parts {
            Some(parts) => self.split(payload, parts),
            None => {
                self.unlabelled.all += payload.all;
                self.unlabelled.missed += payload.missed;
                self.unlabelled.collided += payload.collided;
                self.unlabelled.repeated += payload.repeated;
            }
        }
    }

    fn split(&mut self, payload: Payload, parts: FrameBytes) {
        let part = |bytes: u64| ratio(bytes as f64, parts.total() as f64, 0.0);
        // Time that nobody has explained counts as bulk.
        let bulk = 1.0 - part(parts.header + parts.control + parts.urgent);
        let seconds = &mut self.tally.seconds;
        seconds.headers += payload.all * part(parts.header);
        seconds.feedback += payload.all * part(parts.control);
        seconds.urgent += payload.all * part(parts.urgent);
        seconds.lost += (payload.missed - payload.collided).max(0.0) * bulk;
        seconds.collided += payload.collided * bulk;
        seconds.duplicate += payload.repeated * bulk;
        seconds.useful += (payload.all - payload.missed - payload.repeated) * bulk;
    }

    pub fn queue_drop(&mut self) {
        self.tally.queue_drops += 1;
    }

    pub fn counters(&mut self, facts: &Facts, at: Time, counters: &Counters) {
        self.in_run.add(counters);
        if at <= facts.end_of_traffic() + SNAPSHOT {
            self.in_duration.add(counters);
            self.has_snapshot |= at + SNAPSHOT >= facts.end_of_traffic();
        }
    }

    pub fn finish(mut self, facts: &Facts, radio: usize, end: Time) -> AirTally {
        let sent = self.in_run.sent;
        self.tally.control_bytes +=
            self.unlabelled_bytes as f64 * ratio(sent.control as f64, sent.total() as f64, 0.0);
        let counters = if self.has_snapshot { self.in_duration } else { self.in_run };
        self.split(self.unlabelled, counters.sent);

        self.tally.usable_s = usable_s(facts, end, |moment| moment.usable[radio]);
        let received = (counters.bulk_useful + counters.bulk_duplicate + counters.bulk_undecodable) as f64;
        let seconds = &mut self.tally.seconds;
        let duplicate = seconds.useful * ratio(counters.bulk_duplicate as f64, received, 0.0);
        seconds.duplicate += duplicate;
        seconds.undecodable = seconds.useful * ratio(counters.bulk_undecodable as f64, received, 0.0);
        seconds.useful -= duplicate + seconds.undecodable;
        seconds.idle = (self.tally.usable_s - seconds.busy()).max(0.0);
        self.tally
    }
}

/// The seconds of the duration in which `is_usable` holds.
pub fn usable_s(facts: &Facts, end: Time, is_usable: impl Fn(&Moment) -> bool) -> f64 {
    let usable = facts.world.spans(end.min(facts.end_of_traffic()), is_usable);
    usable.iter().map(|&(from, until)| until - from).sum::<Duration>().as_secs_f64()
}

impl FrameBytes {
    fn total(&self) -> u64 {
        self.header + self.control + self.urgent + self.bulk
    }
}

impl Counters {
    fn add(&mut self, other: &Self) {
        self.sent.header += other.sent.header;
        self.sent.control += other.sent.control;
        self.sent.urgent += other.sent.urgent;
        self.sent.bulk += other.sent.bulk;
        self.bulk_useful += other.bulk_useful;
        self.bulk_duplicate += other.bulk_duplicate;
        self.bulk_undecodable += other.bulk_undecodable;
    }
}
