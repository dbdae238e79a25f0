//! One shared radio channel, as a seeded state machine without I/O.
//!
//! The simulator runs a [`Channel`] in virtual time. The emulated radio runs the same code in real time, and
//! exchanges frames with node processes in the [`datagram`] format.
//!
//! The model has no collisions and sends broadcast at the full rate, which flatters broadcast. It has no
//! spatial reuse, which is harsh on long chains.

mod channel;
pub mod datagram;
mod links;
mod settings;

pub use channel::{Channel, Dropped, Event, Frame, Transmission};
pub use settings::{IP_UDP_HEADER_BYTES, Mischief, Settings};
