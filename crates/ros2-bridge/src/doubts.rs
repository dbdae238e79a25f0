//! Keeps the messages that are [in doubt](crate::lives) at a stop for the next run.
//!
//! To save them could repeat a history, and to drop them could lose a new publisher's messages.

use std::cell::{Cell, RefCell};

use crate::outbox::Outbox;
use crate::positions::Position;
use crate::senders::Message;
use crate::state::StateFile;

type Stored = Vec<(Position, Vec<u8>)>;

pub struct Doubts {
    file: StateFile,
    /// Whether the file has messages.
    has_any: Cell<bool>,
}

impl Doubts {
    pub fn new(file: StateFile) -> Self {
        Self { file, has_any: Cell::default() }
    }

    pub fn load(&self) -> impl Iterator<Item = Message> {
        let stored: Stored = self.file.load();
        self.has_any.set(!stored.is_empty());
        stored.into_iter().map(|(position, payload)| Message {
            position,
            is_counted: true,
            time: position.life.last.stamp,
            payload: payload.into(),
        })
    }

    /// Says whether the file now has the outbox's doubts.
    pub async fn store(&self, outbox: &RefCell<Outbox<'_>>) -> bool {
        let stored: Stored =
            outbox.borrow().lives.doubted().map(|it| (it.position, it.payload.to_vec())).collect();
        if stored.is_empty() {
            self.clear_if_settled(&outbox.borrow());
            return true;
        }
        self.file.store(&stored).await;
        !self.file.is_failing()
    }

    /// The file goes once its messages have proved to be repeats, or are safe elsewhere.
    pub fn clear_if_settled(&self, outbox: &Outbox<'_>) {
        if outbox.lives.doubted().next().is_none() && outbox.at_risk() == 0 && self.has_any.take() {
            self.file.remove();
        }
    }
}
