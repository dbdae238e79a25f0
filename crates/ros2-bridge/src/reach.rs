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
    /// From this number on, no message has been missed or dropped. The node's log may lack earlier ones, though they are old.
    pub whole_from: i64,
}

impl Reach {
    /// Of a life that has left no notes.
    pub fn unknown(life: Life) -> Self {
        Self { latest: i64::MAX, ..Self::before(life.first) }.lacking(life.last.number)
    }

    /// A history reaches no further back than when it first came. Only a clock that has gone back needs more.
    pub fn of(life: Life, reaches: &Reaches) -> Self {
        let Life { first, last } = life;
        let plain = Self { lowest_number: first.number, earliest: first.stamp, ..Self::before(first) };
        reaches.get(&first).copied().unwrap_or(plain).with(last)
    }

    /// A volatile subscription has not had the messages from before its `first`.
    pub fn before(first: Mark) -> Self {
        Self { lowest_number: 0, earliest: i64::MIN, latest: first.stamp, whole_from: first.number }
    }

    pub fn with(self, mark: Mark) -> Self {
        Self { earliest: self.earliest.min(mark.stamp), latest: self.latest.max(mark.stamp), ..self }
    }

    /// The node has not been given the message with this number.
    pub fn lacking(self, number: i64) -> Self {
        Self { whole_from: self.whole_from.max(number + 1), ..self }
    }

    pub fn has(self, mark: Mark) -> bool {
        mark.number >= self.lowest_number && (self.earliest..=self.latest).contains(&mark.stamp)
    }
}
