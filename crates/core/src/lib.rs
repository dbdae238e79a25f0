//! Rille's protocol, as a state machine without I/O. Start at [`Node`].
//!
//! | module | job |
//! | --- | --- |
//! | `node` | The public calls, and the order in which the other parts run. |
//! | `store` | Runs and current values on the log. |
//! | `subscription` | Reading streams in order, from a token. |
//! | `link` | Sessions, greetings, clocks and losses. |
//! | `scheduler` | When a frame leaves, for whom, and how large it is. |
//! | `urgent` | Time-sensitive records. |
//! | `bulk` | Everything else that is owed: summaries, repair and mixing. |
//! | `offline` | Reading a stopped node's log. |
//! | `wire` | The frame format. |

mod api;
mod batch;
mod bucket;
mod bulk;
mod codec;
mod deferred;
mod intervals;
mod key;
mod link;
mod node;
mod offline;
mod rate;
mod scheduler;
mod schema;
mod status;
mod store;
mod subscription;
mod urgent;
mod wire;

pub use api::*;
pub use batch::Batch;
pub use deferred::Deferred;
pub use link::clock::DRIFT_DIVISOR;
pub use node::{Config, Node, Question, Sender, Transmit};
pub use offline::{Archive, Archived};
pub use scheduler::Tuning;
pub use status::*;
pub use subscription::mark_of_key;
pub use urgent::{Coders, Legacy};
pub use wire::CommandRange;
