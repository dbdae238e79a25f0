//! Keeps the messages that are [in doubt](crate::lives) at a stop for the next run, and sets aside those that stay so.
//!
//! To save them could repeat a history, and to drop them could lose a new publisher's messages.

use std::cell::{Cell, RefCell};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tokio::task::spawn_blocking;

use crate::outbox::Outbox;
use crate::positions::Position;
use crate::routes::Route;
use crate::senders::Message;
use crate::state::{State, StateFile, make_directory};

type Stored = Vec<(Position, Vec<u8>)>;

pub struct Doubts {
    file: StateFile,
    /// The directory of those that are set aside.
    unsure: PathBuf,
    /// Whether the file has messages.
    has_any: Cell<bool>,
}

impl Doubts {
    pub fn new(state: &State, route: &Route) -> Self {
        let [file, unsure] = ["doubts", "unsure"].map(|it| state.file_of_type(&route.topic, &route.kind, it));
        Self { file, unsure: unsure.path().into(), has_any: Cell::default() }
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

    /// Gives each message that nothing can prove old or new a file, for the operator to judge.
    pub async fn set_aside(&self, route: &Route, outbox: &RefCell<Outbox<'_>>) -> Result<()> {
        let (directory, messages) = (self.unsure.clone(), outbox.borrow().lives.unsure.clone());
        let (Route { topic, kind, .. }, count, path) = (route, messages.len(), self.unsure.display());
        let outcome = spawn_blocking(move || write_each(&directory, &messages)).await?;
        let directory = outcome.with_context(|| format!("cannot write to {path}"))?;
        tracing::warn!(
            "{count} messages of {topic} are set aside in {path}, as their history has broken off and looks like one that is \
             saved; if one is new, save it with `rille put {kind} {topic} --file FILE`"
        );
        // This waits for other programs' writes too, so the log has come first.
        let outcome = spawn_blocking(move || rustix::fs::syncfs(directory)).await?;
        outcome.with_context(|| format!("cannot sync {path}"))?;
        outbox.borrow_mut().lives.unsure.drain(..count);
        Ok(())
    }

    /// The file goes once its messages have proved to be repeats, or are safe elsewhere.
    pub fn clear_if_settled(&self, outbox: &Outbox<'_>) {
        let is_settled = outbox.lives.doubted().chain(&outbox.lives.unsure).next().is_none();
        if is_settled && outbox.at_risk() == 0 && self.has_any.take() {
            self.file.remove();
        }
    }
}

/// Names each file after its message's stamp and number, and opens their directory. It blocks.
fn write_each(directory: &Path, messages: &[Message]) -> Result<File> {
    make_directory(directory)?;
    for Message { position, payload, .. } in messages {
        fs::write(directory.join(format!("{}-{}", position.life.last.stamp, position.number)), payload)?;
    }
    Ok(File::open(directory)?)
}
