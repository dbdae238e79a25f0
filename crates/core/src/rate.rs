//! Turns bytes into time. Nothing else in the core does.
//!
//! A frame's rate comes from `Links::rate`, by its audience. What is planned for the whole team, such as slots and the
//! admission of time-sensitive records, goes by `Intervals::base_rate`.

use std::time::Duration;

use rille_types::Radio;

/// IP and UDP headers.
pub const PACKET_HEADER_BYTES: usize = 28;

/// A guess at the preamble and the wait before each frame. An error shows as delay, which the pacer answers.
pub const FRAME_OVERHEAD: Duration = Duration::from_micros(800);

/// How fast a radio or a link is declared to be.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    bits_a_second: u64,
}

impl Rate {
    pub fn of(radio: &Radio) -> Self {
        Self { bits_a_second: radio.rate_bps }
    }

    pub fn bytes_a_second(self) -> f32 {
        self.bits_a_second as f32 / 8.0
    }

    /// How long `bytes` more make a frame.
    pub fn bytes_time(self, bytes: usize) -> Duration {
        Duration::from_micros(bytes as u64 * 8_000_000 / self.bits_a_second)
    }

    /// The bytes that take `time`.
    pub fn bytes_in(self, time: Duration) -> usize {
        (time.as_micros() as u64 * self.bits_a_second / 8_000_000) as usize
    }

    /// How long the IP packet of a UDP payload takes, without the radio's overhead.
    pub fn packet_time(self, bytes: usize) -> Duration {
        self.bytes_time(bytes + PACKET_HEADER_BYTES)
    }

    /// How long a UDP payload of `bytes` holds the channel.
    pub fn airtime(self, bytes: usize) -> Duration {
        FRAME_OVERHEAD + self.packet_time(bytes)
    }
}
