//! Makes the team agree on the newest `latest` value of each key after a disk was emptied, damaged or restored (P4).
//!
//! Of two values of one key and origin, every node keeps the higher version and tells its peers to skip the other. On
//! a sound disk versions only grow, and that is all there is to it. A disk fault breaks this in two ways. Nodes mend
//! both with [hidden] records, which travel like values. `node/values.rs` writes what this module finds to be owed.
//!
//! # A newer value has a lower version
//!
//! The faulty disk has forgotten some of its node's boots, its *lost past*, and may give out a version below theirs.
//! The remedy is for the origin to *raise* the newer value: to write it again, one version above its rival. The danger
//! is that a restored backup looks much the same, and its values are the older ones.
//!
//! So the origin weighs each value that comes back against the one that it has ([review]). A value of the present boot
//! is always raised. Any other waits until the whole past is here, and then the first line that fits decides ([rise]):
//!
//! | the origin's value | is raised |
//! | --- | --- |
//! | comes from a boot before the rival's | never |
//! | is on a disk that lacks later writes, one of which may have replaced it | never |
//! | comes from a boot after the rival's | always |
//! | and one fault explains all that is known | if its disk knew of the fault, or the rival cannot go on from it |
//! | and there is a sign of a second fault | by the boots' dates, or without them if both of those reasons hold |
//!
//! After a second fault, a client that has seen a higher version also shows that the disk lacks later writes. The last
//! two lines are guesses, because histories with opposite answers can leave the same disks. `docs/promises.md` lists
//! those in which they are wrong. The evidence comes from four kinds of record:
//!
//! - A *witness* says that one boot had heard of another. With the runs' own links, it orders boots ([past]).
//! - A *scar* says that a boot knew of a fault, and has its date. A disk that lacks one has had a second ([date]).
//! - An *objection* names a rival that a teammate prefers, in case the origin is never sent it ([past]).
//! - A *floor* names a version that only a client remembers. It raises only values of the present boot ([floor]).
//!
//! # A value was dropped for a successor that is now lost
//!
//! Some nodes still have the value, and others have skipped it and will not take it again from the same place. So its
//! origin writes a copy under the same version, which loses to any successor that survives. It does so:
//!
//! - for all that not every teammate had acknowledged, once it learns that its disk is behind;
//! - for a value that a teammate lists as skipped, in a *doubt* ([doubt]);
//! - for the value before one that damage has taken from a node for good, which says so in a *want* ([want]).
//!
//! If only a teammate has the value, it hands that to the origin in a *rescue*. A copy is as old as its original when it
//! is weighed, and a rescued value is never raised.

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
