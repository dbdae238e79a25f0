//! Intervals and sizes that follow from a radio and the number of its nodes.
//!
//! The constants were chosen in simulation; `journal/` has the runs.

use std::time::Duration;

use rille_types::{Team, TeamRadio, Urgency};

use crate::frame::{SEAL_BYTES, TICK_MICROS, extra_set_bytes};
use crate::rate::{FRAME_OVERHEAD, FrameCost, PACKET_HEADER_BYTES, Rate};

/// About what one echo takes.
const ECHO_BYTES: usize = 20;

/// On a slow radio frames are kept this short, or a warning would wait too long behind a few.
const LONGEST_FRAME: Duration = ms(20);

/// Below this size, a short header saves over 1% of a frame. What it saves in larger ones was measured to become idle air.
const SMALL_FRAME_BYTES: usize = 800;

/// A link whose rate is not declared starts at this share of the nominal one. At all of it, one of 128 kbit/s had seconds of queue
/// before it was measured.
const FIRST_SHARE: f64 = 0.125;

/// News of key records waits for this many times the air that a round of summaries takes.
const SUMMARY_ROUNDS: u32 = 28;
/// The least and the most that it waits. News of claim messages is this many times quicker.
const SUMMARY_DELAYS: [Duration; 2] = [ms(250), ms(20_000)];
const CLAIMS_HASTE: u32 = 16;
/// News of a record in small frames waits no less, so that one summary covers all of a few kB.
const LEAST_HASTY_DELAY: Duration = ms(500);
/// Bytes are in flight for this many summary delays, which covers both tellings and their wait for a frame.
const FLIGHT_DELAYS: f64 = 2.6;

/// Until they are counted, no more nodes than this are taken to share one node's air. A larger team is spread out.
pub const LARGEST_CROWD: u32 = 32;
/// The constants were chosen for a team of this size. A larger one is never timed for fewer nodes or origins.
pub const USUAL_TEAM: u32 = 8;

/// About the size of a home frame.
const HOME_BYTES: usize = 150;
/// On a mesh the round grows until home frames take the first share of the air. Beyond this length it grows only to keep them within the second.
const MESH_HOME_SHARES: [f64; 2] = [0.15, 0.5];
const MESH_ROUND: Duration = ms(150);

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[derive(Clone, Debug)]
pub struct Intervals {
    /// The rate that slots and limits go by.
    pub base_rate: Rate,
    /// The rate that every link is taken to have until it is measured, and the most that it is then taken to have.
    pub first_rate: Rate,
    pub top_rate: Rate,
    /// What a broadcast takes with all its copies, on a mesh that is known to repeat each.
    pub mesh: Option<FrameCost>,
    /// Whether the rate is measured, and not declared.
    pub is_auto: bool,
    /// Whether a time-sensitive record may have to wait behind its frames.
    is_timed: bool,
    /// Whether one frame reaches every neighbour.
    pub broadcast: bool,
    /// Whether each link has air of its own.
    pub is_dedicated: bool,
    /// The largest UDP payload.
    pub frame_bytes: usize,
    /// The same at the nominal rate, for which time-sensitive records are cut into parts.
    pub nominal_frame_bytes: usize,
    /// What a reserve for a set of nodes needs more in a team of this size.
    pub extra_set_bytes: usize,
    /// The resolution of stamps, in microseconds. Each frame needs its own, so a fast radio pays a byte for finer ones.
    pub stamp_micros: u64,
    /// The airtime of the largest frame.
    pub full_frame: Duration,
    /// How many nodes share the air.
    pub crowd: u32,
    /// The airtime of one bare frame from each node to all the others.
    pub beacon_round: Duration,
    /// The least gap before a frame that only says which time-sensitive parts have arrived.
    pub answer_gap: Duration,
    /// The longest silence while time-sensitive records are about, which need prompt acknowledgement.
    pub fast_beacon: Duration,
    /// The longest silence while bulk is arriving. Its senders go on into an outage for this long.
    pub receiving_beacon: Duration,
    /// The longest silence otherwise.
    pub idle_beacon: Duration,
    /// The air that it takes every node to echo every other.
    pub echo_round: Duration,
    /// How long a greeting is given to be answered, while the whole team may be greeting.
    pub greeting_gap: Duration,
    /// The same for the few nodes whose time-sensitive records wait for it.
    pub pressed_greeting_gap: Duration,
    /// The least gap before a frame that is sent for claim messages alone.
    pub claims_gap: Duration,
    /// How long news of key records waits, so that one summary covers many frames.
    summary_delay: Duration,
    /// The same for claim messages that have come in order.
    claims_delay: Duration,
}

impl Intervals {
    pub fn new(team: &Team, radio: TeamRadio) -> Self {
        let (rate, broadcast) = (Rate::of(&radio.figures), radio.figures.broadcast && !radio.is_dedicated);
        let has_deadlines =
            team.type_ids().any(|kind| radio.carries(kind) && team.types[kind.index()].limits.is_some());
        let is_timed = has_deadlines || !radio.is_dedicated;
        let most_bytes = if is_timed { longest_packet(rate) } else { usize::MAX };
        let mut intervals = Self {
            base_rate: rate,
            mesh: None,
            first_rate: if radio.is_auto && !broadcast { rate.times(FIRST_SHARE) } else { rate },
            is_auto: radio.is_auto,
            is_timed,
            top_rate: if radio.is_auto { Rate::MOST } else { rate },
            is_dedicated: radio.is_dedicated,
            broadcast,
            frame_bytes: radio.figures.mtu.min(most_bytes) - PACKET_HEADER_BYTES,
            nominal_frame_bytes: radio.figures.mtu.min(most_bytes) - PACKET_HEADER_BYTES,
            extra_set_bytes: extra_set_bytes(team.nodes.len()),
            stamp_micros: TICK_MICROS,
            full_frame: Duration::ZERO,
            crowd: 0,
            beacon_round: Duration::ZERO,
            answer_gap: Duration::ZERO,
            fast_beacon: Duration::ZERO,
            receiving_beacon: Duration::ZERO,
            idle_beacon: Duration::ZERO,
            echo_round: Duration::ZERO,
            greeting_gap: Duration::ZERO,
            pressed_greeting_gap: Duration::ZERO,
            claims_gap: Duration::ZERO,
            summary_delay: Duration::ZERO,
            claims_delay: Duration::ZERO,
        };
        if intervals.top_rate.packet_time(intervals.frame_bytes) < Duration::from_micros(TICK_MICROS) {
            intervals.stamp_micros = 1;
        }
        // The nodes that share the air.
        let size = if radio.is_dedicated { 2 } else { (radio.nodes.len() as u32).clamp(2, LARGEST_CROWD) };
        intervals.full_frame = rate.airtime(intervals.frame_bytes);
        intervals.time_for(size, size, size);
        // Greetings are for nodes that have not been counted yet.
        let beacon_round = intervals.beacon_round;
        intervals.echo_round = rate.bytes_time(ECHO_BYTES) * size * (size - 1);
        let greeting_round = beacon_round + intervals.echo_round;
        intervals.greeting_gap = (greeting_round * 3).clamp(ms(30), ms(2000));
        intervals.pressed_greeting_gap = (beacon_round / 2).max(ms(30));
        intervals
    }

    /// For a radio whose rate is not declared, and has been measured. [`Rate::MOST`] leaves each link to its own measurement.
    pub fn measured(team: &Team, mut radio: TeamRadio, rate: Rate) -> Self {
        let nominal = Self::new(team, radio);
        if rate == Rate::MOST {
            return nominal;
        }
        (radio.figures.rate_bps, radio.is_auto) = (rate.bits_a_second(), false);
        Self {
            is_auto: true,
            nominal_frame_bytes: nominal.frame_bytes,
            stamp_micros: nominal.stamp_micros,
            ..Self::new(team, radio)
        }
    }

    /// Goes by what a broadcast takes on a mesh, or by one frame again.
    pub fn set_mesh(&mut self, mesh: Option<FrameCost>) {
        self.mesh = mesh;
        self.time_for(self.crowd, self.crowd, self.crowd);
    }

    /// How long a UDP payload of `bytes` is planned to hold the channel.
    pub fn airtime(&self, bytes: usize) -> Duration {
        self.base_rate.airtime(bytes).max(self.mesh_airtime(bytes))
    }

    /// The same on a mesh, and otherwise zero.
    pub fn mesh_airtime(&self, bytes: usize) -> Duration {
        self.mesh.map_or(Duration::ZERO, |mesh| mesh.airtime(bytes))
    }

    /// The round that leaves a mesh enough air beside the home frames of so many `nodes`. It has coarse steps, so that neighbours mostly agree.
    pub fn mesh_round(&self, nodes: usize) -> Duration {
        let homes = self.mesh_airtime(HOME_BYTES) * nodes as u32;
        let round =
            homes.div_f64(MESH_HOME_SHARES[0]).min(MESH_ROUND).max(homes.div_f64(MESH_HOME_SHARES[1]));
        ms(25) * round.div_duration_f64(ms(25)).round() as u32
    }

    /// The rate that is planned with for further bytes in a frame.
    pub fn planned_rate(&self) -> Rate {
        self.mesh.map_or(self.base_rate, |mesh| mesh.rate.min(self.base_rate))
    }

    /// Whether a few bytes are a share of a frame that is worth saving.
    pub fn has_small_frames(&self) -> bool {
        self.frame_bytes < SMALL_FRAME_BYTES
    }

    /// The largest UDP payload on a shared link that has been measured at `rate`.
    pub fn frame_bytes_at(&self, rate: Rate) -> usize {
        self.frame_bytes.min(if self.is_timed {
            longest_packet(rate) - PACKET_HEADER_BYTES
        } else {
            usize::MAX
        })
    }

    /// Follows the nodes that share the air, those of them that are `near`, and the `origins` that they have news of.
    pub fn set_crowd(&mut self, crowd: u32, near: u32, origins: u32) {
        self.time_for(crowd.max(USUAL_TEAM), near, origins.max(USUAL_TEAM));
    }

    fn time_for(&mut self, crowd: u32, near: u32, origins: u32) {
        let copies = if self.broadcast { 1 } else { crowd - 1 };
        let beacon_round = self.airtime(SEAL_BYTES + 4 + 2 * crowd as usize) * crowd * copies;
        (self.crowd, self.beacon_round, self.answer_gap) = (crowd, beacon_round, beacon_round * 2 / copies);
        // A round of bare beacons takes at most a sixth of the air when fast, and 2% when idle.
        self.fast_beacon = self.fast_beacon_at(1.0);
        self.idle_beacon = (beacon_round * 50).clamp(ms(500), ms(5000));
        // Every node answers a claim. Without broadcast the answers are many, and had better wait for other frames.
        self.claims_gap = (beacon_round * if self.broadcast { 2 } else { 4 }).clamp(ms(20), ms(2000));
        // Every node reports on every origin.
        let rate = self.planned_rate();
        let delay = |nodes, origins| rate.bytes_time(40) * nodes * origins * SUMMARY_ROUNDS;
        let beyond_usual =
            |count| if self.broadcast { (f64::from(count) / f64::from(USUAL_TEAM)).max(1.0) } else { 1.0 };
        // Many listeners need several rounds of repairs, so a crowd pays for its size partly in air.
        let summary_delay =
            delay(crowd, origins).div_f64((beyond_usual(near) * beyond_usual(origins)).sqrt());
        self.summary_delay = summary_delay.clamp(SUMMARY_DELAYS[0], SUMMARY_DELAYS[1]);
        // A crowd has votes and ways to spare, and each of its claims brings news of many runs.
        let claims_delay = delay(crowd, crowd).mul_f64(beyond_usual(near));
        self.claims_delay = claims_delay.clamp(SUMMARY_DELAYS[0], SUMMARY_DELAYS[1]) / CLAIMS_HASTE;
        // Summaries then come about twice as often, so this costs no frames, and one that is lost stops no sender.
        self.receiving_beacon = (self.summary_delay * 5 / 4).clamp(self.fast_beacon, self.idle_beacon);
    }

    /// The longest silence while time-sensitive records are about, on a channel that is `slowdown` times slower than these go by.
    pub fn fast_beacon_at(&self, slowdown: f64) -> Duration {
        let overhead = FRAME_OVERHEAD * self.crowd;
        let round = self.beacon_round + self.beacon_round.saturating_sub(overhead).mul_f64(slowdown - 1.0);
        (round * 6).clamp(ms(125), ms(5000))
    }

    /// How long news of a run may wait for a summary. Haste is cheap for a lone record, and dear for a steady flow.
    pub fn summary_delay(&self, class: Class, is_steady: bool) -> Duration {
        match class {
            Class::Claims => self.claims_delay,
            // In small frames nearly every record needs a repair.
            Class::MissionCritical if !is_steady && self.has_small_frames() => {
                (self.summary_delay / 12).max(LEAST_HASTY_DELAY).min(self.summary_delay / 2)
            }
            Class::MissionCritical if !is_steady => self.summary_delay / 2,
            Class::MissionCritical | Class::Key => self.summary_delay,
        }
    }

    /// The same for claim messages that wait behind a hole.
    pub fn claims_hole_delay(&self) -> Duration {
        self.claims_delay.min(self.summary_delay / CLAIMS_HASTE)
    }

    /// How long bytes on their way are neither sent again nor mixed, unless a summary settles the matter.
    pub fn flight_time(&self, summary_delay: Duration) -> Duration {
        summary_delay.mul_f64(FLIGHT_DELAYS) + self.fast_beacon + self.full_frame * 4
    }
}

fn longest_packet(rate: Rate) -> usize {
    rate.bytes_in(LONGEST_FRAME).max(250)
}

/// The send order of runs, first to last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Claims,
    MissionCritical,
    Key,
}

impl Class {
    pub fn of(schema: &crate::schema::Schema, kind: rille_types::TypeId) -> Self {
        match schema[kind].urgency {
            _ if kind == schema.claims => Self::Claims,
            Urgency::Key => Self::Key,
            _ => Self::MissionCritical,
        }
    }
}
