//! The numbers and stamps that a publisher's history can have. A message outside them is [another publisher's](crate::lives).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::positions::{Life, Mark};

/// Under the mark of each publisher's first message. Most publishers need none, as their [`Life`] tells it.
pub type Reaches = BTreeMap<Mark, Reach>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    lowest_number: i64,
    earliest: i64,
    latest: i64,
}

impl Reach {
    pub const UNKNOWN: Self = Self { lowest_number: 0, earliest: i64::MIN, latest: i64::MAX };

    /// A history reaches no further back than when it first came. Only a clock that has gone back needs more.
    pub fn of(life: Life, reaches: &Reaches) -> Self {
        let Life { first, last } = life;
        let plain = Self { lowest_number: first.number, earliest: first.stamp, latest: first.stamp };
        reaches.get(&first).copied().unwrap_or(plain).with(last)
    }

    /// A volatile subscription has not had the messages from before its `first`.
    pub fn before(first: Mark) -> Self {
        Self { lowest_number: 0, earliest: i64::MIN, latest: first.stamp }
    }

    pub fn with(self, mark: Mark) -> Self {
        Self { earliest: self.earliest.min(mark.stamp), latest: self.latest.max(mark.stamp), ..self }
    }

    pub fn has(self, mark: Mark) -> bool {
        mark.number >= self.lowest_number && (self.earliest..=self.latest).contains(&mark.stamp)
    }
}
