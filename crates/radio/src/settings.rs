//! The figures that describe a channel.

use std::time::Duration;

use crate::Routing;

/// What IPv4 and UDP add to every payload.
pub const IP_UDP_HEADER_BYTES: usize = 28;

/// A scenario's `[radio]` table.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Settings {
    /// The rate until [`Channel::set_rate`](crate::Channel::set_rate) changes it. Above zero.
    pub rate_bps: u64,
    /// The largest packet, with its headers.
    pub mtu: usize,
    /// What each frame pays beside its payload.
    pub header_bytes: usize,
    /// Airtime that every frame costs besides its bytes.
    pub frame_overhead: Duration,
    /// The length of each node's queue, counting a frame that is on the air.
    pub queue_frames: usize,
    /// The chance that one listener misses one frame.
    pub loss: f64,
    /// Above 1, the mean length of a run of lost frames. At 1, losses are independent.
    pub loss_burst: f64,
    /// Whether broadcast frames are sent at all.
    pub broadcast: bool,
    /// How often a unicast frame is repeated after its first try.
    pub unicast_retries: u32,
    /// How the nodes share the air.
    pub access: Access,
    /// The time from the air to each listener.
    pub latency: Duration,
    /// Up to this much more, uniform. Frames keep their order.
    pub jitter: Duration,
    /// The longest time from a node to its radio, uniform. Frames keep their order.
    pub send_jitter: Duration,
    /// Who forwards frames.
    pub routing: Routing,
    /// From the end of a hop until the radio that heard it may send it on.
    pub hop_latency: Duration,
    /// Faults beyond loss.
    pub mischief: Mischief,
}

impl Settings {
    /// The size on the air of a frame with this payload.
    pub fn packet_bytes(&self, payload: &[u8]) -> usize {
        payload.len() + self.header_bytes
    }

    /// The longest that a frame takes between two of so many nodes, beside its time in queues and on the air.
    pub fn longest_delay(&self, nodes: usize) -> Duration {
        self.send_jitter + self.hop_latency * (self.routing.most_hops(nodes) - 1) + self.latency + self.jitter
    }

    /// That of broadcast frames, and of links that have none of their own.
    pub(crate) fn speed(&self) -> Speed {
        Speed { rate_bps: self.rate_bps, frame_overhead: self.frame_overhead }
    }
}

/// What a frame's airtime follows from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Speed {
    /// Above zero.
    pub rate_bps: u64,
    /// Airtime that every frame costs besides its bytes.
    pub frame_overhead: Duration,
}

impl Speed {
    /// The time that the bytes of a packet take.
    pub(crate) fn bytes_ns(self, bytes: usize) -> u64 {
        bytes as u64 * 8_000_000_000 / self.rate_bps
    }

    /// The same with the overhead.
    pub(crate) fn airtime_ns(self, bytes: usize) -> u64 {
        self.frame_overhead.as_nanos() as u64 + self.bytes_ns(bytes)
    }
}

/// How the nodes share the air.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Access {
    /// One frame at a time for the whole team. No collisions, which flatters broadcast, and no spatial reuse,
    /// which is harsh on long chains.
    #[default]
    Queue,
    /// Like ad hoc 802.11: a node defers only to those that reach it, and frames that overlap at a listener collide.
    CarrierSense,
    /// Like a cable: each direction of each link has air of its own.
    Duplex,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            rate_bps: 1_000_000,
            mtu: 1500,
            header_bytes: IP_UDP_HEADER_BYTES,
            frame_overhead: Duration::from_micros(800),
            queue_frames: 64,
            loss: 0.10,
            loss_burst: 1.0,
            broadcast: true,
            unicast_retries: 3,
            access: Access::Queue,
            latency: Duration::ZERO,
            jitter: Duration::ZERO,
            send_jitter: Duration::ZERO,
            routing: Routing::None,
            hop_latency: Duration::from_micros(500),
            mischief: Mischief::default(),
        }
    }
}

/// What a listener's radio may do to a frame that it has heard. The default is nothing.
///
/// Each chance is drawn for each frame and listener, and each wait is uniform up to its limit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Mischief {
    /// The chance that a second copy follows, within `delay_by`.
    pub duplicate: f64,
    /// The chance that the frame is held briefly, so that others pass it.
    pub reorder: f64,
    /// The longest such hold.
    pub reorder_by: Duration,
    /// The chance that the frame is held for long.
    pub delay: f64,
    /// The longest such hold.
    pub delay_by: Duration,
}
