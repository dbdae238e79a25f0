//! The thread's loop.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rille_client::proto::{FilePiece, FileRequest};
use rille_client::{Client, Deletion, Event, Record, Start, Subscription, Transfer};
use rille_types::FILE_NOTES;
use tokio::sync::mpsc;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::catalog::Catalog;
use super::early::Early;
use super::ids::ids_under;
use super::notes::{FileId, Piece, Stage, id_text, parse_id};
use super::receiver::Receiver;
use super::room::RoomWait;
use super::sender::Sender;
use super::shelf::{Saved, Shelf, UNSYNCED_BYTES};
use super::taken::Taken;
use super::uploads::Uploads;
use super::{Answer, Call};
use crate::api::Order;
use crate::shared::Shared;

/// How often progress is saved, and how long a failed step waits before it is tried again.
const TICK: Duration = Duration::from_secs(1);
/// A review visits every file, for what time, roles and room have changed. With more files than this, it skips ticks.
const REVIEWED_IN_TICK: usize = 2000;

/// Each with the time at which it came.
type Calls = mpsc::Receiver<(std::time::Instant, Call)>;

pub struct Worker {
    pub shared: Arc<Shared>,
    pub catalog: Catalog,
    pub shelf: Shelf,
    pub sender: Sender,
    pub receiver: Receiver,
    pub uploads: Uploads,
    /// That of the last upload that this has begun, and the [settled epoch](Catalog::settled_epoch) then.
    pub last_id: Option<(FileId, Option<u64>)>,
    /// The files whose states are damaged, until their manifests are here.
    pub damaged: BTreeSet<FileId>,
    pub room_waits: Vec<RoomWait>,
    /// For each orphan of which no more is expected: its bytes, and since when.
    pub still: BTreeMap<FileId, (u64, std::time::Instant)>,
    /// Of the calls that change what a name stands for.
    pub order: Order,
    /// The calls for files that are not whole yet.
    pub waiting: Vec<(FileRequest, Answer<FilePiece>)>,
    early: Early,
    /// The ticks since the last review.
    unreviewed: usize,
    /// The bytes of chunks that the cursor has not passed, if there are any events.
    unacknowledged: Option<u64>,
    /// Why steps are left out until the next tick, such as a full disk.
    failure: Option<String>,
    /// The same, until a whole tick has passed without one.
    pub last_failure: Option<String>,
}

/// Works until it is cancelled. If the node or the folder cannot be read, it starts again from the disk.
pub async fn run(shared: Arc<Shared>, mut calls: Calls) {
    let mut last_cause = String::new();
    loop {
        let Err(error) = Worker::new(shared.clone()).serve(&mut calls).await else { return };
        let cause = format!("files are held up: {error:#}");
        shared.set_file_problems(vec![format!("Files are held up: {error:#}.")]);
        if std::mem::replace(&mut last_cause, cause.clone()) != cause {
            tracing::warn!("{cause}");
        }
        let retry_at = Instant::now() + TICK;
        while let Ok(Some((_, call))) = timeout_at(retry_at, calls.recv()).await {
            call.refuse(tonic::Status::unavailable(&cause));
        }
    }
}

impl Worker {
    fn new(shared: Arc<Shared>) -> Self {
        let client = Client::new(shared.dir().socket()).with_patience(Duration::MAX);
        let catalog = Catalog::new(client, shared.clone());
        let shelf = Shelf(shared.dir().files());
        let (sender, receiver, uploads, room_waits, waiting, unacknowledged, failure, last_failure) =
            Default::default();
        Self {
            shared,
            catalog,
            shelf,
            sender,
            receiver,
            uploads,
            last_id: None,
            damaged: BTreeSet::new(),
            still: BTreeMap::new(),
            order: Order::default(),
            early: Early::default(),
            unreviewed: usize::MAX,
            room_waits,
            waiting,
            unacknowledged,
            failure,
            last_failure,
        }
    }

    async fn serve(&mut self, calls: &mut Calls) -> Result<()> {
        let boot_of = |shared: &Shared| shared.with_boot(|boot, _| boot.id).ok();
        let boot = boot_of(&self.shared);
        let (mut notes, mut chunks) = self.open().await?;
        let mut tick_at = Instant::now();
        loop {
            let turn = self.sender.next_turn(&self.catalog).filter(|_| self.failure.is_none());
            let outcome = tokio::select! {
                call = calls.recv() => {
                    let Some((queued_at, call)) = call else { return Ok(()) };
                    self.uploads.served_until = Some(queued_at);
                    if matches!(call, Call::List(..) | Call::Remove(..) | Call::Send(FilePiece { file: Some(Transfer { id: 0, .. }), .. }, _)) {
                        self.refresh().await?;
                    }
                    self.answer(call);
                    Ok(())
                }
                note = notes.next() => self.take_note(note?.context("the notes have ended")?, true),
                chunk = chunks.next() => {
                    self.take_chunk(chunk?.context("the chunks have ended")?).await?;
                    let is_due = self.unacknowledged >= Some(UNSYNCED_BYTES) && self.failure.is_none();
                    if is_due { self.acknowledge(&chunks).await } else { Ok(()) }
                }
                (id, found) = self.receiver.checked() => {
                    self.receiver.finish_check(&self.shelf, id, found).and_then(|()| self.mark_superseded(id))
                }
                () = self.sender.replicated() => Ok(()),
                Some(id) = async { turn } => self.sender.write_chunk(&self.catalog, &self.shelf, id).await,
                () = sleep_until(tick_at) => {
                    // The catalog may have notes that the log has lost.
                    ensure!(boot_of(&self.shared) == boot, "the log is being opened again");
                    tick_at = Instant::now() + TICK;
                    if calls.is_empty() {
                        self.uploads.served_until = Some(std::time::Instant::now());
                    }
                    self.tick(&chunks).await
                }
            };
            self.note_outcome(outcome);
            self.answer_waiting();
            let news = Vec::from_iter(std::mem::take(&mut self.catalog.news));
            self.follow_askers(&news);
            self.save_ahead(&news);
            self.sender.files.unsettle(news.iter().copied());
            self.receiver.files.unsettle(news);
            if self.failure.is_none() && !self.catalog.is_relay() {
                self.follow_askers(&Vec::from_iter(self.receiver.files.unsettled.clone()));
                let sent = self.sender.settle(&mut self.catalog, &self.shelf).await;
                let received = self.receiver.settle(&mut self.catalog, &self.shelf).await;
                self.note_outcome(sent.and(received));
            }
        }
    }

    /// Reads the folder and the notes so far. Returns the subscriptions to further notes, and to chunks.
    async fn open(&mut self) -> Result<(Subscription, Subscription)> {
        for (id, saved, has_bytes) in self.shelf.load().with_context(|| self.shelf.0.display().to_string())? {
            match saved {
                None => {
                    tracing::warn!("the state of files/{} is damaged", id_text(id));
                    self.damaged.insert(id);
                }
                Some(Saved::Outgoing(file)) => self.sender.resume(id, file),
                Some(Saved::Incoming(mut file)) => {
                    match file.stage {
                        Stage::Whole if !has_bytes => {
                            (file.stage, file.is_handed_over) = (Stage::Removed, true)
                        }
                        Stage::Receiving if !has_bytes => file.find_room(&self.shelf, id),
                        _ => {}
                    }
                    self.receiver.files.insert(id, file);
                }
            }
        }
        self.receiver.taken = Taken::load(&self.shelf).with_context(|| self.shelf.0.display().to_string())?;
        let (client, team) = (self.catalog.client.clone(), self.catalog.team.clone());
        let kinds = team.types.iter().filter(|def| def.files).map(|def| &def.name);
        let chunks = client.subscribe(kinds, Start::Cursor(FILE_NOTES.into())).await?;
        let mut past = client.replay([FILE_NOTES], Start::beginning()).await?;
        let mut prefixes = Vec::new();
        while let Some(note) = past.next().await? {
            match note {
                Event::Deletion(deletion) if deletion.is_prefix => prefixes.push(deletion),
                note => self.take_note(note, false)?,
            }
        }
        // Only the manifests show which files are later than those.
        prefixes.iter().try_for_each(|deletion| self.take_prefix_deletion(deletion))?;
        self.damaged.clone().into_iter().try_for_each(|id| self.repair(id))?;
        // Only now, since this node's note may say that it has had a file.
        self.refresh().await?;
        self.take_on_all().await?;
        self.follow_askers(&Vec::from_iter(self.all_ids()));
        self.serve_askers();
        let saved = self.save_taken().await;
        self.note_outcome(saved);
        Ok((client.subscribe([FILE_NOTES], Start::Token(past.token().clone())).await?, chunks))
    }

    async fn refresh(&mut self) -> Result<()> {
        let was_relay = self.catalog.is_relay();
        self.catalog.knows_roles =
            self.shared.with_boot(|boot, _| !boot.node.may_have_old_roles()).unwrap_or(false);
        self.sender.note_status(self.catalog.refresh().await?);
        if was_relay && !self.catalog.is_relay() { self.take_on_all().await } else { Ok(()) }
    }

    /// The node has taken on no file so far, as at its start or as a relay.
    async fn take_on_all(&mut self) -> Result<()> {
        for id in self.catalog.manifests.keys() {
            self.receiver.note_manifest(&self.catalog, &self.shelf, *id)?;
            consume_budget().await;
        }
        Ok(())
    }

    fn take_note(&mut self, note: Event, is_new: bool) -> Result<()> {
        match note {
            Event::Record(record) => {
                if let Some(id) = self.catalog.learn(&record).filter(|_| is_new) {
                    self.note_news(id, &record.id.origin)?;
                }
            }
            Event::Deletion(deletion) if deletion.is_prefix => self.take_prefix_deletion(&deletion)?,
            Event::Deletion(deletion) => parse_id(&deletion.key).map_or(Ok(()), |id| self.forget(id))?,
            Event::Gap(_) => {}
        }
        Ok(())
    }

    fn forget(&mut self, id: FileId) -> Result<()> {
        self.catalog.forget(id);
        if self.sender.files.remove(&id).is_some() {
            self.shelf.remove_all(id)?;
        }
        self.receiver.note_deletion(&self.shelf, id)
    }

    /// The sender judges its own files, since the version of a held manifest says nothing.
    fn take_prefix_deletion(&mut self, deletion: &Deletion) -> Result<()> {
        let Some(ids) = ids_under(&deletion.key) else { return Ok(()) };
        let incoming = self.receiver.files.range(ids.clone()).map(|(id, _)| *id);
        for id in self.catalog.noted(ids).chain(incoming).collect::<BTreeSet<_>>() {
            match self.catalog.versions.get(&id) {
                Some(version) if *version >= deletion.version => {}
                _ if self.sender.files.contains_key(&id) => self.catalog.forget(id),
                _ => self.forget(id)?,
            }
        }
        Ok(())
    }

    /// The catalog has a new note of `origin`.
    fn note_news(&mut self, id: FileId, origin: &str) -> Result<()> {
        self.repair(id)?;
        self.sender.note_progress(&self.catalog, id, origin);
        self.receiver.note_manifest(&self.catalog, &self.shelf, id)?;
        if self.catalog.manifests.contains_key(&id) {
            self.early.take(id).into_iter().for_each(|record| self.place(record));
        }
        Ok(())
    }

    /// Takes a record of a lane.
    fn place(&mut self, record: Record) {
        let Some((id, piece)) = Piece::parse(&record.key) else { return };
        match self.manifest(id) {
            Some(_) => {
                self.receiver.take(&self.catalog, &self.shelf, id, piece, &record.id.origin, &record.payload)
            }
            None => self.early.keep(id, record),
        }
    }

    async fn take_chunk(&mut self, event: Event) -> Result<()> {
        let bytes = self.unacknowledged.get_or_insert(0);
        match event {
            Event::Record(record) => {
                *bytes += record.payload.len() as u64;
                let Some((id, _)) = Piece::parse(&record.key).filter(|_| record.id.origin != self.catalog.me)
                else {
                    return Ok(());
                };
                // The manifest may have come in the same frame, and wait in the other subscription.
                if !self.catalog.manifests.contains_key(&id) {
                    for origin in self.catalog.read(id).await.unwrap_or_default() {
                        self.note_news(id, &origin)?;
                    }
                }
                self.place(record);
            }
            Event::Gap(place) => self.receiver.note_gap(&place.origin),
            Event::Deletion(_) => {}
        }
        Ok(())
    }

    async fn tick(&mut self, chunks: &Subscription) -> Result<()> {
        let has_failed = self.failure.take().is_some();
        if !has_failed {
            self.last_failure = None;
        }
        self.early.drop_old();
        self.serve_askers();
        let freed = self.uploads.drop_abandoned(&self.shelf);
        let acknowledged = self.acknowledge(chunks).await;
        let saved = self.sender.save(&self.shelf).await;
        let files = self.catalog.manifests.len().max(self.sender.files.len() + self.receiver.files.len());
        let is_due = self.unreviewed >= files / REVIEWED_IN_TICK;
        self.unreviewed = if is_due { 0 } else { self.unreviewed + 1 };
        // A write fails once the node has become a relay, and nothing shows when it has ceased to be one.
        let may_have_new_role =
            has_failed || self.catalog.is_relay() || is_due && self.orphans().next().is_some();
        let retired = self.shared.with_boot(|boot, _| boot.node.retired()).unwrap_or_default();
        let has_retirement = retired.len() != self.catalog.retired.len();
        let is_busy = self.sender.is_busy();
        if is_due {
            let unwritten = self.sender.count_unwritten(&self.catalog);
            let _ = self.shared.with_boot(|boot, _| boot.node.set_unwritten(unwritten));
        }
        if is_busy || !self.waiting.is_empty() || may_have_new_role || has_retirement {
            self.refresh().await?;
        }
        if is_due || !self.room_waits.is_empty() {
            self.seek_room();
        }
        let reviewed =
            if is_due { self.review(retired.contains(self.shared.identity.me)).await } else { Ok(()) };
        freed.and(acknowledged).and(saved).and(reviewed)
    }

    async fn review(&mut self, is_retired: bool) -> Result<()> {
        self.sender.files.unsettle_all();
        self.receiver.files.unsettle_all();
        self.catalog.note_losses();
        let ids = Vec::from_iter(self.catalog.manifests.keys().copied());
        self.follow_askers(&ids);
        self.save_ahead(&ids);
        self.shared.set_file_problems(self.problems());
        let unlisted = self.uploads.files.keys().chain(&self.damaged).copied().collect();
        let tidied = self.sender.tidy(&mut self.catalog, &unlisted).await;
        tidied.and(if is_retired { Ok(()) } else { self.settle_orphans().await })
    }

    async fn acknowledge(&mut self, chunks: &Subscription) -> Result<()> {
        self.receiver.save(&self.shelf).await?;
        if self.unacknowledged.is_some() {
            self.catalog.client.acknowledge(FILE_NOTES, chunks.token()).await?;
            self.unacknowledged = None;
        }
        Ok(())
    }

    fn note_outcome(&mut self, outcome: Result<()>) {
        if let Err(error) = outcome {
            let cause = self.failure.insert(format!("{error:#}"));
            if self.last_failure.replace(cause.clone()).is_none() {
                tracing::warn!("files are held up: {cause}");
            }
        }
    }
}
