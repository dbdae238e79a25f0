//! Keeps a topic's [spool](crate::spool) in step with its outbox.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::{Mutex, Notify};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::drops::Drops;
use crate::outbox::Outbox;
use crate::routes::Route;
use crate::spool::Spool;
use crate::state::State;

/// The pause before a spool that has failed, or is another bridge's, is tried again.
const RETRY: Duration = Duration::from_millis(500);

pub struct Spooler<'a> {
    topic: &'a str,
    spool: Arc<Mutex<Spool>>,
}

impl<'a> Spooler<'a> {
    /// Waits until no other bridge has the topic's spool.
    pub async fn open(route: &'a Route, state: &State) -> Result<Self> {
        let directory = state.file_of_type(&route.topic, &route.kind, "spool").path().into();
        let spooler = Self { topic: &route.topic, spool: Arc::new(Mutex::new(Spool::new(directory))) };
        let drops = Drops::default();
        while route.has_backlog() {
            match spooler.with(Spool::try_lock).await {
                Ok(true) => break,
                Ok(false) => drops.note_delay(&route.topic, "spool", "another bridge of this node has it"),
                Err(_) if !spooler.spool.lock().await.directory().exists() => break,
                Err(cause) => return Err(cause),
            }
            sleep(RETRY).await;
        }
        Ok(spooler)
    }

    /// Gives the outbox what earlier runs have left.
    pub async fn recover(&self, outbox: &mut Outbox<'_>) -> Result<()> {
        if !self.spool.lock().await.directory().exists() {
            return Ok(());
        }
        for first in self.with(|spool| spool.leftovers()).await? {
            let (messages, is_whole) = self.with(move |spool| spool.adopt(first)).await?;
            if !is_whole {
                outbox.drops.note(self.topic, "one or more are torn or damaged in the spool");
            }
            outbox.recover(first, messages);
        }
        Ok(())
    }

    /// Appends each new message, and deletes what the node has. `changed` tells of changes of the outbox. Never returns.
    pub async fn run(&self, outbox: &RefCell<Outbox<'_>>, changed: &Notify) {
        let mut released = 0;
        loop {
            let (messages, done) = (outbox.borrow().unspooled(), outbox.borrow().last_done());
            let last = messages.last().map(|it| it.turn);
            if last.is_none() && done == released {
                changed.notified().await;
                continue;
            }
            released = done;
            let outcome =
                self.with(move |spool| spool.release(done).and_then(|()| spool.append(&messages))).await;
            outbox.borrow_mut().has_no_spool = outcome.is_err();
            changed.notify_waiters();
            match (outcome, last) {
                (Ok(()), Some(last)) => outbox.borrow_mut().note_spooled(last),
                (Ok(()), None) => {}
                (Err(cause), _) => {
                    outbox.borrow().drops.note_refusal(self.topic, format_args!("{cause:#}"));
                    sleep(RETRY).await;
                }
            }
        }
    }

    /// Brings the outbox's first message back into memory, if it is only on disk.
    pub async fn fetch(&self, outbox: &RefCell<Outbox<'_>>) {
        loop {
            let Some(turn) = outbox.borrow().first_if_on_disk() else { return };
            match self.with(move |spool| spool.read(turn)).await {
                Ok(messages) => outbox.borrow_mut().refill(messages),
                Err(cause) => {
                    outbox.borrow().drops.note_delay(self.topic, "spool", format_args!("{cause:#}"));
                    sleep(RETRY).await;
                }
            }
        }
    }

    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Spool) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut spool = self.spool.clone().lock_owned().await;
        spawn_blocking(move || {
            work(&mut spool).with_context(|| format!("cannot use {}", spool.directory().display()))
        })
        .await?
    }
}
