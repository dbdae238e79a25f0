//! One shared radio channel, as a seeded state machine without I/O.
//!
//! The simulator runs a [`Channel`] in virtual time. The emulated radio runs the same code in real time, and
//! exchanges frames with node processes in the [`datagram`] format.
//!
//! [`Access`] says how the nodes share the air. Unicast frames go at their link's [`Speed`], if it has one.

mod access;
mod channel;
pub mod datagram;
mod links;
mod queues;
mod routing;
mod settings;
mod shaper;

pub use channel::{Channel, Dropped, Event, Frame, Transmission};
pub use routing::Routing;
pub use settings::{Access, IP_UDP_HEADER_BYTES, Mischief, Settings, Speed};
pub use shaper::Shaper;
