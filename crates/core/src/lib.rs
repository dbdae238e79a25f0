//! Rille's protocol, as a state machine without I/O. Start at [`Node`].

mod api;
mod node;
mod status;

pub use api::*;
pub use node::{Config, Node, OpenError, Transmit};
pub use status::*;
