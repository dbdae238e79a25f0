//! Every kind of decision that is modelled, with the bits of each of its features.

use super::model::{Question, START};

/// Is the row as in the base or, without one, as the row before?
pub const SAME_ROW: Question<2> = START.then([10, 8]);

/// Does this label differ from the base's?
pub const LABEL_CHANGED: Question<5> = SAME_ROW.then([12, 12, 10, 10, 12]);
/// Is it this neighbour's, without a base, and with one?
pub const LIKE_NEIGHBOUR: Question<3> = LABEL_CHANGED.then([13, 10, 10]);
pub const CHANGED_TO: Question<5> = LIKE_NEIGHBOUR.then([11, 11, 10, 10, 11]);
/// Is it in the upper half of this part of the palette?
pub const UPPER_HALF: Question<4> = CHANGED_TO.then([12, 12, 8, 8]);

/// Does this measurement differ from the base's? Without a base, all is blank in it.
pub const MEASURED: Question<4> = UPPER_HALF.then([12, 12, 11, 9]);
/// Is it more than so many buckets from its prediction?
pub const FURTHER: Question<5> = MEASURED.then([10, 10, 10, 10, 10]);
/// Is it below its prediction?
pub const BELOW: Question<1> = FURTHER.then([9]);

/// The bytes of the prior.
pub const PRIOR_BYTES: usize = BELOW.end();
