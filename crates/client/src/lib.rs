//! The API of a Rille node, and its Rust client.
//!
//! ```no_run
//! use rille_client::{Client, Event, Start};
//!
//! # async fn example() -> rille_client::Result<()> {
//! let client = Client::connect("rover-1/rille.sock").await?;
//! let receipt = client.write("finding", "skylight-4", "basalt, 12 m wide").await?;
//! client.wait_replicated(&receipt).await?;
//!
//! let mut findings = client.subscribe(["finding"], Start::beginning()).await?;
//! while let Some(event) = findings.next().await? {
//!     if let Event::Record(record) = event {
//!         println!("{} found {}", record.id.origin, record.key);
//!     }
//! }
//! # Ok(())
//! # }
//! ```
//!
//! Beyond the generated code in [`proto`], a [`Client`]:
//! - reconnects after the node restarts, and resumes subscriptions exactly where they were;
//! - remembers the versions that it has handed over (its *floors*), so that no `latest` value regresses;
//! - checks expiry as it hands a record over;
//! - never repeats a write that may have been saved, and says [`Error::OutcomeUnknown`] instead.

include!(concat!(env!("OUT_DIR"), "/calls.rs"));

mod claims;
mod client;
pub mod clock;
mod commands;
mod connection;
mod error;
mod files;
mod floors;
mod given;
#[doc(hidden)]
pub mod plain;
mod read;
mod record;
mod revisions;
mod saved;
mod socket;
mod subscription;
mod token;
mod wants;
mod write;

/// The messages, the raw client and the server trait, generated from `proto/rille.proto`.
#[allow(missing_docs)]
pub mod proto {
    tonic::include_proto!("rille.v1");
}

pub use claims::{Choice, ClaimWatch, Closing, Ending, Outcome, RevokeOutcome, Terms};
pub use client::Client;
pub use commands::{CheckedReply, Request, Requests};
pub use error::{Error, Result};
pub use files::{PEEK_OFFSET, PIECE_BYTES, Sending, check_file_name};
pub use proto::{Newcomer, Policy, RecordId, Status, Task, Transfer, Urgency};
pub use read::{Level, Scan, Value, Values};
pub use record::{Deletion, Event, NewRecord, Receipt, Record};
#[doc(hidden)]
pub use rille_types::{prefix_in, prefix_key};
#[doc(hidden)]
pub use socket::Socket;
pub use subscription::{Start, Subscription};
pub use token::Token;
pub use wants::{Change, Want};
pub use write::{Confirmation, Receipts, Replication, Writer};

/// The largest message, each way: a record of 16 MiB with room to spare.
pub const MAX_MESSAGE_BYTES: usize = 17 << 20;
