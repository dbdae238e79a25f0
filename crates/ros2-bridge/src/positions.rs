//! How far the bridge has got in each publisher's messages.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// Far more than a topic has at one time.
const MAX_REMEMBERED: usize = 1024;

/// What the middleware [calls a publisher](crate::senders). A later publisher can have the same: see [`Life`].
pub type PublisherId = [u8; 16];

/// A message's publisher, and its sequence number there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub publisher: PublisherId,
    pub number: i64,
    /// Where a [latched](crate::latches) message is kept, unless it has been withdrawn.
    pub place: Option<usize>,
    pub life: Life,
}

/// A message's number and its time stamp in nanoseconds. Only the same message has both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub number: i64,
    pub stamp: i64,
}

/// The first and the last message that the bridge has had of a publisher. They [tell it](crate::lives) from others with its id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    pub first: Mark,
    pub last: Mark,
}

impl Life {
    pub fn at(number: i64, stamp: i64) -> Self {
        Self { first: Mark { number, stamp }, last: Mark { number, stamp } }
    }
}

/// The position of each publisher, with the most recent first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Positions(VecDeque<Position>);

impl Positions {
    pub fn of(&self, publisher: PublisherId) -> Option<i64> {
        self.get(publisher).map(|known| known.number)
    }

    pub fn get(&self, publisher: PublisherId) -> Option<Position> {
        self.0.iter().find(|known| known.publisher == publisher).copied()
    }

    /// From the least recent on.
    pub fn iter(&self) -> impl Iterator<Item = Position> {
        self.0.iter().rev().copied()
    }

    pub fn advance(&mut self, mut position: Position) {
        let known = self.0.iter().position(|known| known.publisher == position.publisher);
        if let Some(known) = known.and_then(|index| self.0.remove(index))
            && known.life.first == position.life.first
            && known.number > position.number
        {
            (position.number, position.life) = (known.number, known.life);
        }
        self.0.push_front(position);
        self.0.truncate(MAX_REMEMBERED);
    }
}

impl Extend<Position> for Positions {
    fn extend<T: IntoIterator<Item = Position>>(&mut self, positions: T) {
        positions.into_iter().for_each(|position| self.advance(position));
    }
}
