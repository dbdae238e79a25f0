//! One module for each command.

pub mod claim;
pub mod claims;
mod client;
pub mod complete;
pub mod completions;
pub mod get;
pub mod init;
pub mod node;
pub mod put;
pub mod release;
pub mod retire;
pub mod scan;
pub mod sim;
pub mod status;
pub mod sub;
pub mod top;
