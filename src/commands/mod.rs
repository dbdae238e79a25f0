//! One module for each command.

pub mod check;
pub mod claim;
pub mod claims;
mod client;
pub mod complete;
pub mod completions;
pub mod export;
pub mod get;
pub mod init;
pub mod merge;
pub mod node;
pub mod put;
pub mod radio;
pub mod release;
mod report;
pub mod retire;
pub mod revoke;
pub mod run;
pub mod scan;
pub mod sim;
pub mod status;
pub mod sub;
pub mod team;
pub mod tether;
pub mod top;
pub mod up;
