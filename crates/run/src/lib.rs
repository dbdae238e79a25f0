//! Plays a scenario in real time, with one `rille node` process for each node.
//!
//! Each team has two threads. One is its radio ([`shim`]). The other starts, freezes and kills its nodes
//! ([`member`]), and runs their applications ([`application`]), which use only the public API and tell the
//! checker what they sent and got ([`recorder`]). Each part follows the scenario's timeline by itself, on the
//! team's [`clock`].
//!
//! - [`run`]: any number of teams with their traffic, and a report;
//! - [`up`]: one team without traffic, for a person to try;
//! - [`radio`]: the radio alone.

#![allow(rustdoc::private_intra_doc_links)]

mod application;
mod clock;
mod controls;
mod disk;
mod fleet;
mod host;
mod interactive;
mod limits;
mod member;
mod meter;
mod process;
mod progress;
mod recorder;
mod shim;
mod snapshot;
mod stock;
mod team;
mod tether;
mod turns;
mod variations;
mod workspace;

pub use controls::CONTROLS;
pub use fleet::{Fleet, run};
pub use interactive::{holds_team, radio, up};
pub use tether::tether;
pub use variations::always_connected;

/// A runtime for one thread. Teams share nothing, so a busy one cannot delay another's calls.
fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}
