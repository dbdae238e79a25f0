//! Majority claims on tasks, as a state machine over reliable, ordered broadcast.
//!
//! Each task is a Paxos register that any node may change. Three ideas keep that cheap and safe:
//!
//! - **A node says each thing once.** Whoever has heard a node's messages without a gap knows all its votes and all
//!   the boots that it knows, so neither a vote nor a recovery reply repeats them (`peers`).
//! - **No disk is trusted.** A boot votes only after enough teammates have acknowledged it (`recovery`), and its votes
//!   count only while it knows every boot of its node that the counter knows.
//! - **Reading needs no ballot.** One round trip to a majority brings a node up to date on every task (`barrier`).
//!
//! One more register holds the team's voters, so the same rounds change the team (`succession`).
//!
//! A node without a vote proposes and counts like a voter that has yet to recover, and says nothing for others. A relay
//! follows only the roster.
//!
//! `crates/claims/protocol.md` has the whole protocol, its assumptions and its formats.

mod api;
mod barrier;
mod boots;
mod calls;
mod capacity;
mod choices;
mod claims;
mod closing;
mod confirmers;
mod copies;
mod endings;
mod exchange;
mod fingerprint;
mod intents;
mod job;
mod notes;
mod notices;
mod own_grants;
mod peers;
mod recovery;
mod register;
mod renewals;
mod retirements;
mod revision;
mod roll_call;
mod roster;
mod roster_format;
mod saved;
mod status;
mod succession;
mod tasks;
#[cfg(test)]
mod tests;
mod turns;
mod value;
mod value_format;
mod wire;
mod withdrawals;

pub use api::{
    Config, DiskState, Objection, Obstacle, Outcome, Output, Pending, Request, Revocation, TaskState,
    TaskView,
};
pub use capacity::Capacity;
pub use claims::Claims;
pub use closing::{Closed, MOST_CLOSED};
pub use exchange::SNAPSHOT_SPACING;
pub use fingerprint::Fingerprint;
pub use notes::USUAL_ENTRY_BYTES;
pub use recovery::Handover;
pub use revision::Revision;
pub use roll_call::Sighting;
pub use roster::{Change, Newcomer, Roster};
pub use value::MOST_REVOCATIONS;
