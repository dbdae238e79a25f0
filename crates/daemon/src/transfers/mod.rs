//! Files of any size, as a layer on the node's public calls. It is a client like any other, on a thread of its own, so that
//! it resumes with the node and serves every language.
//!
//! A file is one key of the `latest` type [`rille_types::FILE_NOTES`]: its origin's value is the manifest, and each
//! recipient's says how far it has got. Its chunks are records of its type's [lane](rille_types::file_lane) for its size, or of that for offers. The origin writes them in *passes*, and
//! ends each with a marker in the same stream. A recipient that reads a marker has seen all that it will get of that pass,
//! and asks for the rest. An ask counts only for the origin's last pass, so no chunk that is still on its way is sent again.
//!
//! Invariants:
//! - A recipient's cursor passes a chunk only once that is fsynced in `files/`, or could not be taken.
//! - A file is whole only once it is fsynced and has its manifest's checksum.
//! - The origin keeps its copy until there is an unretired recipient, and each has had it whole or has declined it.
//! - A call, a note or a chunk visits only its own file, and those of its name. The others wait for a *review*.

mod askers;
mod calls;
mod cancellations;
mod catalog;
mod check;
mod copy;
mod early;
mod ids;
mod listing;
mod names;
mod notes;
mod order;
mod orphans;
mod receiver;
mod repair;
mod report;
mod room;
mod sender;
mod shelf;
mod table;
mod taken;
mod uploads;
mod worker;

use std::io;
use std::sync::Arc;
use std::time::Instant;

use rille_client::Transfer;
use rille_client::proto::{FilePiece, FileRequest};
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tonic::{Result, Status};

pub use self::check::damaged_files;
pub(crate) use self::shelf::{LEFT_FREE, Shelf};
use crate::shared::Shared;

/// The calls that may wait for the thread. Further ones wait to be queued.
const QUEUED_CALLS: usize = 16;

type Answer<T> = oneshot::Sender<Result<T>>;

enum Call {
    Send(FilePiece, Answer<Transfer>),
    Receive(FileRequest, Answer<FilePiece>),
    Remove(FileRequest, Answer<()>),
    List(Option<u64>, Answer<Vec<Transfer>>),
}

impl Call {
    fn refuse(self, status: Status) {
        match self {
            Self::Send(_, answer) => drop(answer.send(Err(status))),
            Self::Receive(_, answer) => drop(answer.send(Err(status))),
            Self::Remove(_, answer) => drop(answer.send(Err(status))),
            Self::List(_, answer) => drop(answer.send(Err(status))),
        }
    }
}

/// The way to the thread, for the API.
#[derive(Clone, Default)]
pub struct Transfers {
    /// `None` in a team without files, which has no such thread.
    calls: Option<mpsc::Sender<(Instant, Call)>>,
    stopping: CancellationToken,
    thread: TaskTracker,
}

impl Transfers {
    pub fn start(shared: &Arc<Shared>) -> io::Result<Self> {
        let mut this = Self::default();
        if shared.team().has_files() {
            let (calls, received) = mpsc::channel(QUEUED_CALLS);
            let work = worker::run(shared.clone(), received);
            let (work, running) =
                (this.stopping.clone().run_until_cancelled_owned(work), this.thread.token());
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            std::thread::Builder::new().name("files".into()).spawn(move || {
                runtime.block_on(work);
                // A checksum that is under way only reads.
                runtime.shutdown_background();
                drop(running);
            })?;
            this.calls = Some(calls);
        }
        Ok(this)
    }

    /// Ends the thread where it is, as a crash would.
    pub async fn stop(&self) {
        self.stopping.cancel();
        self.thread.close();
        self.thread.wait().await;
    }

    pub async fn send(&self, piece: FilePiece) -> Result<Transfer> {
        self.call(|answer| Call::Send(piece, answer)).await
    }

    pub async fn receive(&self, request: FileRequest) -> Result<FilePiece> {
        self.call(|answer| Call::Receive(request, answer)).await
    }

    pub async fn remove(&self, request: FileRequest) -> Result<()> {
        self.call(|answer| Call::Remove(request, answer)).await
    }

    /// All files, or the one with `id`.
    pub async fn list(&self, id: Option<u64>) -> Result<Vec<Transfer>> {
        if self.calls.is_none() { Ok(Vec::new()) } else { self.call(|answer| Call::List(id, answer)).await }
    }

    async fn call<T>(&self, call: impl FnOnce(Answer<T>) -> Call) -> Result<T> {
        let no_files = || Status::invalid_argument("no type of the team file has `files = true`");
        let (answer, answered) = oneshot::channel();
        // If the thread has ended, that drops the answer.
        let _ = self.calls.as_ref().ok_or_else(no_files)?.send((Instant::now(), call(answer))).await;
        answered.await.map_err(|_| Status::unavailable("the node is restarting"))?
    }
}
