//! The gRPC API of a Rille node, and its Rust client.

pub mod clock;

/// The messages, the raw client and the server trait, generated from `proto/rille.proto`.
#[allow(missing_docs)]
pub mod proto {
    tonic::include_proto!("rille.v1");
}

/// The largest gRPC message, each way: a record of 16 MiB with room to spare.
pub const MAX_MESSAGE_BYTES: usize = 17 << 20;
