//! The service that applications call, over gRPC or the plain transport.
//!
//! No client can take the node down or hold up the others for long: `connections` bounds the files that clients take,
//! and `inbox` and `outbox` the memory of large messages.

mod allowance;
mod calls;
mod census;
mod commands;
mod connections;
mod grpc;
mod inbox;
mod listener;
mod long_errors;
mod order;
mod outbox;
mod packing;
mod peer;
mod plain;
mod replies;
mod requests;
mod roles;
mod status;
mod strangers;
mod streams;
mod team_status;
mod turns;
mod wants;
mod writes;

pub use self::connections::Server;
pub use self::listener::listen;
pub use self::order::{Order, Subject};
pub use replies::refusal;
