//! A topic's newest [latched](crate::latches) message while it is withdrawn. The node no longer has it, and it comes
//! back when the last publisher has left.

use std::cell::Cell;

use bytes::Bytes;

use crate::positions::{Position, Positions};
use crate::state::StateFile;

pub struct Withdrawn {
    file: StateFile,
    deleted: Cell<Option<Position>>,
}

impl Withdrawn {
    pub fn new(file: StateFile) -> Self {
        Self { file, deleted: Cell::default() }
    }

    /// What an earlier run has stored, unless that has `saved` a later message.
    pub fn load(&self, saved: &Positions) -> Option<(Position, Bytes)> {
        let (position, message): (Position, Vec<u8>) = self.file.find()?;
        (saved.iter().last() == Some(position)).then(|| (position, message.into()))
    }

    /// `message` is `None` if somebody had deleted it.
    pub async fn store(&self, position: Position, message: Option<&Bytes>) {
        self.deleted.set(message.is_none().then_some(position));
        self.file.store(&(position, message.map_or(&[][..], |it| it))).await;
    }

    pub fn was_deleted(&self, position: Position) -> bool {
        self.deleted.get() == Some(Position { place: None, ..position })
    }
}
