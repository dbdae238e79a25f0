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

/// On the wire a rate has steps of 6%, so that a byte reaches from 10 kbit/s to 25 Gbit/s.
const STEPS_A_DOUBLING: f64 = 12.0;

/// What a frame takes of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameCost {
    /// Beside its bytes.
    pub overhead: Duration,
    pub rate: Rate,
}

impl FrameCost {
    /// For a UDP payload of `bytes`.
    pub fn airtime(self, bytes: usize) -> Duration {
        self.overhead + self.rate.packet_time(bytes)
    }

    /// For so many `copies` of it.
    pub fn times(self, copies: f64) -> Self {
        Self {
            overhead: self.overhead.mul_f64(copies),
            rate: self.rate.times(copies.recip()).max(Rate::SLOWEST),
        }
    }
}

/// How fast a radio or a link is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rate {
    bits_a_second: u64,
}

impl Rate {
    /// The bounds of what is measured.
    pub const LEAST: Self = Self { bits_a_second: 10_000 };
    pub const MOST: Self = Self { bits_a_second: 1_000_000_000 };
    /// No [`FrameCost`] has a lower one, however many its copies are.
    pub const SLOWEST: Self = Self { bits_a_second: 1000 };

    /// At which `bytes` take `time`.
    pub fn of_bytes(bytes: usize, time: Duration) -> Self {
        Self { bits_a_second: bytes as u64 * 8_000_000 / (time.as_micros() as u64).max(1) }
    }

    pub fn times(self, factor: f64) -> Self {
        Self { bits_a_second: (self.bits_a_second as f64 * factor) as u64 }
    }

    /// How many times faster it is than `other`.
    pub fn over(self, other: Self) -> f64 {
        self.bits_a_second as f64 / other.bits_a_second as f64
    }

    /// Its form on the wire, which rounds it up.
    pub fn step(self) -> u8 {
        (self.over(Self::LEAST).log2() * STEPS_A_DOUBLING).ceil() as u8
    }

    pub fn of_step(step: u8) -> Self {
        Self::LEAST.times((f64::from(step) / STEPS_A_DOUBLING).exp2())
    }

    pub fn of(radio: &Radio) -> Self {
        Self { bits_a_second: radio.rate_bps }
    }

    pub fn bits_a_second(self) -> u64 {
        self.bits_a_second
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
