//! Makes the team agree on the newest `latest` value of each key after a disk was emptied, damaged or restored (P4).

mod date;
mod doubt;
mod floor;
pub mod hidden;
mod past;
mod review;
mod rise;
mod want;

pub use floor::Unmet;
pub use review::Review;
