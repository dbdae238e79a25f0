//! Checks a run against Rille's promises, and reports its figures.
//!
//! A driver gives a [`Checker`] each [`Observation`] as it happens, with its true time. After the scenario's
//! duration it goes on until [`Checker::is_settled`] or the end of `settle`, then calls [`Checker::finish`].
//! The checker shares no state with the nodes.
//!
//! Inside, `history` ties every delivery to the write that it came from, and `world` remembers who could
//! hear whom. Each file of `promises` judges one promise from those two, and `figures` does the counting.

mod cast;
mod checker;
mod expiries;
mod facts;
mod figures;
mod history;
mod keepers;
mod observation;
mod promises;
mod report;
mod routes;
mod setup;
mod spells;
mod violation;
mod world;

pub use cast::Cast;
pub use checker::Checker;
pub use expiries::Expiries;
pub use observation::*;
pub use report::*;
pub use rille_claims::{Change, Outcome, Request};
pub use routes::Routes;
pub use setup::Setup;
pub use spells::{PROMISED_SYNC, Spells};
pub use violation::{Promise, Violation};
