//! The figures that describe a channel.

use std::time::Duration;

/// What IPv4 and UDP add to every payload.
pub const IP_UDP_HEADER_BYTES: usize = 28;

/// A scenario's `[radio]` table.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Settings {
    /// The rate until [`Channel::set_rate`](crate::Channel::set_rate) changes it. Above zero.
    pub rate_bps: u64,
    /// The largest IP packet.
    pub mtu: usize,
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
    /// Faults beyond loss.
    pub mischief: Mischief,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            rate_bps: 1_000_000,
            mtu: 1500,
            frame_overhead: Duration::from_micros(800),
            queue_frames: 64,
            loss: 0.10,
            loss_burst: 1.0,
            broadcast: true,
            unicast_retries: 3,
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
