//! How far the bridge has got in each publisher's messages.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
pub struct Positions {
    known: VecDeque<Position>,
    /// The publishers in the graph, which may send their histories again. Clones have it in common.
    #[serde(skip)]
    listed: Rc<RefCell<Vec<PublisherId>>>,
}

impl Positions {
    /// These publishers are not forgotten, however quiet they are.
    pub fn keep(&self, listed: Vec<PublisherId>) {
        self.listed.replace(listed);
    }

    pub fn is_listed(&self, publisher: PublisherId) -> bool {
        self.listed.borrow().contains(&publisher)
    }

    pub fn of(&self, publisher: PublisherId) -> Option<i64> {
        self.get(publisher).map(|known| known.number)
    }

    pub fn get(&self, publisher: PublisherId) -> Option<Position> {
        self.known.iter().find(|known| known.publisher == publisher).copied()
    }

    /// From the least recent on.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Position> {
        self.known.iter().rev().copied()
    }

    pub fn advance(&mut self, mut position: Position) {
        let known = self.known.iter().position(|known| known.publisher == position.publisher);
        if let Some(known) = known.and_then(|index| self.known.remove(index))
            && known.life.first == position.life.first
            && known.number > position.number
        {
            (position.number, position.life) = (known.number, known.life);
        }
        self.known.push_front(position);
        if self.known.len() > MAX_REMEMBERED
            && let Some(gone @ 1..) = self.known.iter().rposition(|it| !self.is_listed(it.publisher))
        {
            self.known.remove(gone);
        }
    }
}

impl Extend<Position> for Positions {
    fn extend<T: IntoIterator<Item = Position>>(&mut self, positions: T) {
        positions.into_iter().for_each(|position| self.advance(position));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_publisher_outlasts_any_number_that_have_gone() {
        let mut positions = Positions::default();
        positions.clone().keep(vec![[0; 16]]);
        let position = |id: u128| Position {
            publisher: id.to_le_bytes(),
            number: 7,
            place: None,
            life: Life::default(),
        };
        positions.extend((0..2000).map(position));
        assert_eq!((positions.of([0; 16]), positions.iter().count()), (Some(7), MAX_REMEMBERED));
    }
}
