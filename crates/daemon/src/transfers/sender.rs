//! Writes the chunks of this node's files: in turns, and only a little ahead of the radio.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use rangemap::RangeSet;
use rille_client::proto::Peer;
use rille_client::{Error, Receipt, Status};
use rille_types::{FILE_NOTES, NodeId, TypeId, Urgency};
use serde::{Deserialize, Serialize};
use tokio::task::coop::consume_budget;
use tokio::task::{JoinSet, yield_now};
use tokio_util::sync::CancellationToken;

use super::cancellations::Cancellations;
use super::catalog::Catalog;
use super::notes::{FileId, Manifest, Note, Piece, Source, Stage};
use super::shelf::{Saved, Shelf};
use super::table::{OfFile, Table};

/// How many seconds of the radio's rate may be written to one lane and not yet replicated. A new file waits that long
/// for its turn. Each lane has its own, so that the core orders them, and an absent recipient holds up no other type.
/// `journal/files.md` has the runs behind these constants.
const WINDOW_SECONDS: f64 = 2.0;
/// A chunk is this share of the window, within [`CHUNK_BYTES`].
const CHUNKS_IN_WINDOW: f64 = 4.0;
const CHUNK_BYTES: RangeInclusive<u64> = 2 << 10..=64 << 10;
/// How often a window's progress is saved. A start fills the window at once, so a crash soon after would repeat all of it.
const SAVES_IN_WINDOW: f64 = 4.0;
/// The window counts bytes before they are compressed. It grows with the type's ratio so far, up to this many times.
const MOST_COMPRESSION: f64 = 16.0;
/// How many of its files that have ended a node keeps listed. Each costs every node about 1 kB of memory.
const ENDED_FILES: usize = 1000;

/// A file that this node keeps for its recipients.
#[derive(Clone, Serialize, Deserialize)]
pub struct Outgoing {
    pub manifest: Manifest,
    pass: u32,
    /// What the pass has still to write.
    queue: RangeSet<u64>,
    /// Whether the pass's marker has been written since a recipient last spoke. A start writes it once more.
    #[serde(skip)]
    is_marked: bool,
    #[serde(skip)]
    is_unsaved: bool,
    pub is_cancelled: bool,
    /// Whether it has been delivered, and its bytes have made room for the note that says so.
    pub is_emptied: bool,
    /// The [settled epoch](Catalog::settled_epoch) when it was last sent. It is encoded at the end of the state.
    #[serde(skip)]
    pub accepted_in: Option<u64>,
    /// Whether a program has sent it since the folder was read, so that it cannot be from a backup.
    #[serde(skip)]
    is_fresh: bool,
}

impl OfFile for Outgoing {
    fn manifest(&self) -> &Manifest {
        &self.manifest
    }
}

impl Outgoing {
    fn has_chunks(&self) -> bool {
        !self.queue.is_empty() && !self.is_cancelled && !self.is_emptied
    }

    fn new(manifest: Manifest) -> Self {
        let queue =
            Some(0..manifest.size).filter(|all| !manifest.offered && !all.is_empty()).into_iter().collect();
        let is_marked = manifest.offered && manifest.epoch.is_none();
        Self {
            is_marked,
            manifest,
            pass: 0,
            queue,
            is_unsaved: false,
            is_cancelled: false,
            is_emptied: false,
            accepted_in: None,
            is_fresh: false,
        }
    }

    fn accepted(self, catalog: &Catalog) -> Self {
        Self { accepted_in: catalog.settled_epoch(), is_fresh: self.manifest.epoch.is_none(), ..self }
    }

    /// Whether the team has its note, as it was last sent.
    fn is_noted(&self, catalog: &Catalog, id: FileId) -> bool {
        catalog.manifests.get(&id).is_some_and(|(noted, _)| noted.sent_ms >= self.manifest.sent_ms)
    }

    /// Saves the epoch of its note before a later file gets one. If the log is lost, a file without an epoch counts as the last.
    fn take_epoch(&mut self, catalog: &Catalog, shelf: &Shelf, id: FileId) -> Result<()> {
        if let Some((manifest, _)) = catalog.manifests.get(&id)
            && manifest.sent_ms >= self.manifest.sent_ms
            && *manifest != self.manifest
        {
            if !self.is_cancelled {
                shelf.save(id, &Saved::Outgoing(Self { manifest: manifest.clone(), ..self.clone() }))?;
            }
            self.manifest = manifest.clone();
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct Sender {
    pub files: Table<Outgoing>,
    /// The highest time of those that it has had.
    pub latest_ms: u64,
    /// Those that have had chunks to write, by lane and by whether they are carried or small. In each set all may write, or none.
    turns: BTreeMap<(String, bool, bool), BTreeSet<FileId>>,
    last_turn: FileId,
    /// Each wait for a chunk's replication gives its type, and the bytes that it takes of the window.
    waits: JoinSet<(String, f64)>,
    /// Ends those for offered files.
    askers_changed: CancellationToken,
    unreplicated: BTreeMap<String, f64>,
    /// The bytes of the chunks that a crash would have written again.
    unsaved: u64,
    /// The node's status, for who is retired, what is owed and how well each type compresses.
    status: Status,
    /// The bytes of the chunks since that status.
    uncounted: u64,
    refused: Refused,
    /// What that status counts as owed although it is not in the log, by lane and recipient.
    unwritten: BTreeMap<(TypeId, NodeId), u64>,
    /// The delivered files whose last marker has been written since a recipient last spoke.
    closed: BTreeSet<FileId>,
    cancellations: Cancellations,
}

/// The types for which the log has had no room since the last status. They hold up no other.
#[derive(Default)]
struct Refused(BTreeSet<String>);

impl Refused {
    /// `None` if there is no room.
    async fn write(
        &mut self,
        catalog: &Catalog,
        kind: &str,
        key: &str,
        payload: Vec<u8>,
    ) -> Result<Option<Receipt>> {
        if !self.0.contains(kind) {
            match catalog.client.write(kind, key, payload).await {
                Err(Error::DiskFull(_)) => self.0.insert(kind.into()),
                receipt => return Ok(Some(receipt?)),
            };
        }
        Ok(None)
    }
}

impl Sender {
    /// Takes on a file whose bytes are fsynced.
    pub fn add(&mut self, catalog: &Catalog, shelf: &Shelf, id: FileId, manifest: Manifest) -> Result<()> {
        self.keep(shelf, id, Outgoing::new(manifest).accepted(catalog))
    }

    fn keep(&mut self, shelf: &Shelf, id: FileId, file: Outgoing) -> Result<()> {
        shelf.save(id, &Saved::Outgoing(file.clone()))?;
        self.resume(id, file);
        Ok(())
    }

    /// Takes on a file whose state is saved.
    pub fn resume(&mut self, id: FileId, file: Outgoing) {
        self.latest_ms = self.latest_ms.max(file.manifest.sent_ms);
        self.files.insert(id, file);
    }

    /// Gives a file that is sent again its new time, since a teammate may have sent another of its name meanwhile.
    pub fn renew(&mut self, catalog: &Catalog, shelf: &Shelf, id: FileId, manifest: Manifest) -> Result<()> {
        let manifest = Manifest { revision: self.files[&id].manifest.revision, ..manifest };
        let mut file = Outgoing { manifest, ..self.files[&id].clone() };
        // A recipient may have taken it, and could ask again only by a carrier.
        if file.manifest.carry && !file.manifest.offered && file.queue.is_empty() {
            file = Outgoing { pass: file.pass.wrapping_add(1), ..Outgoing::new(file.manifest) };
        }
        self.keep(shelf, id, file.accepted(catalog))
    }

    /// Durably cancels a file, also one that has ended: its recipients may have yet to take it by its name.
    pub fn cancel(&mut self, shelf: &Shelf, id: FileId, manifest: Manifest) -> Result<()> {
        let Some(file) = self.files.get_mut(&id) else {
            return self.keep(shelf, id, Outgoing { is_cancelled: true, ..Outgoing::new(manifest) });
        };
        shelf.amend_outgoing(id, |saved| saved.is_cancelled = true)?;
        file.is_cancelled = true;
        shelf.remove_bytes(id)
    }

    /// A recipient has written a note. It may have missed the marker, or have come since.
    pub fn note_progress(&mut self, catalog: &Catalog, id: FileId, node: &str) {
        self.closed.remove(&id);
        if let (Some(file), Some(progress)) = (self.files.get_mut(&id), catalog.progress(id, node)) {
            file.is_marked &= progress.stage.is_done();
        }
    }

    /// Does all that waits for no room in the window.
    pub async fn settle(&mut self, catalog: &mut Catalog, shelf: &Shelf) -> Result<()> {
        let mut ids = Vec::from_iter(self.files.unsettled.clone());
        ids.sort_by_cached_key(|id| self.files[id].manifest.rank());
        for id in ids {
            self.settle_file(catalog, shelf, id).await?;
            self.files.unsettled.remove(&id);
            if let Some(file) =
                self.files.get(&id).filter(|it| it.has_chunks() && catalog.manifests.contains_key(&id))
            {
                self.turns
                    .entry((file.manifest.lane(), file.manifest.carry, is_small(&file.manifest)))
                    .or_default()
                    .insert(id);
            }
            consume_budget().await;
        }
        Ok(())
    }

    async fn settle_file(&mut self, catalog: &mut Catalog, shelf: &Shelf, id: FileId) -> Result<()> {
        let file = self.files.get_mut(&id).expect("only files that are here are unsettled");
        let is_delivered = is_surely_delivered(catalog, id, &file.manifest).await?;
        // The folder may be a backup, and the log may have yet to regain the note of the file's end.
        if !file.is_fresh && !file.is_noted(catalog, id) && catalog.read(id).await.is_none() {
            // If no neighbour has that, the new epoch must not put it after the files that were sent since.
            if file.manifest.epoch.is_none() && file.accepted_in.is_some() {
                (file.manifest.epoch, file.is_unsaved) = (file.accepted_in, true);
            }
            return Ok(());
        }
        if catalog.source(id).is_none() && catalog.is_swept(id, &file.manifest) {
            self.files.remove(&id);
            return shelf.remove_all(id);
        }
        let is_delivered = is_delivered || file.is_emptied || catalog.source(id) == Some(Source::Delivered);
        file.is_cancelled |= catalog.source(id) == Some(Source::Cancelled);
        file.take_epoch(catalog, shelf, id)?;
        let recipients = catalog.recipients(&file.manifest.kind, &file.manifest.origin);
        let notes: Vec<_> = recipients
            .filter(|node| !catalog.retired.contains(*node))
            .filter_map(|node| catalog.progress(id, node))
            .collect();
        // A type that the team file has lost for now has no recipients, and its files wait.
        if catalog.file_type(&file.manifest.kind).is_none() && !file.is_cancelled {
            return Ok(());
        }
        if file.manifest.offered && catalog.askers.of_file(id).is_empty() {
            file.queue.clear();
        } else if file.queue.is_empty() {
            let asks = notes.iter().filter_map(|note| note.ask.as_ref()).filter(|ask| ask.pass == file.pass);
            let asked =
                asks.flat_map(|ask| &ask.ranges).map(|range| range.start..range.end.min(file.manifest.size));
            file.queue.extend(asked.filter(|range| !range.is_empty()));
            if !file.queue.is_empty() {
                (file.pass, file.is_marked) = (file.pass.wrapping_add(1), false);
            }
        }

        let source = match () {
            () if file.is_cancelled => Source::Cancelled,
            () if is_delivered => Source::Delivered,
            () => Source::Kept,
        };
        let is_told = |(manifest, told): &(Manifest, Source)| *told == source && *manifest == file.manifest;
        if !catalog.manifests.get(&id).is_some_and(is_told) {
            let written = catalog.write(id, Note::Manifest(file.manifest.clone(), source)).await;
            if is_delivered && matches!(written, Err(Error::DiskFull(_))) {
                // The copy may be what takes the note's room.
                file.is_emptied = true;
                shelf.amend_outgoing(id, |saved| saved.is_emptied = true)?;
                shelf.empty(id)?;
            }
            written?;
            file.is_fresh = false;
            file.take_epoch(catalog, shelf, id)?;
        }
        if file.is_cancelled || is_delivered {
            shelf.remove_all(id)?;
            self.files.remove(&id);
        } else if file.queue.is_empty() && !file.is_marked {
            let key = Piece::EndOf { pass: file.pass }.key(id);
            file.is_marked =
                self.refused.write(catalog, &file.manifest.lane(), &key, Vec::new()).await?.is_some();
        }
        Ok(())
    }

    /// Tells the team of this node's files that it has lost with a disk, and forgets the oldest of those that have ended.
    /// `unlisted`: the ids that are in use besides.
    pub async fn tidy(&mut self, catalog: &mut Catalog, unlisted: &BTreeSet<FileId>) -> Result<()> {
        let own = || catalog.manifests.iter().filter(|(_, (it, _))| it.origin == catalog.me);
        // The next file must outrank that one, whatever the clock says.
        let last = own().max_by_key(|(_, (manifest, _))| manifest.sent_ms).map(|(id, _)| *id);
        let ended = own().filter(|(id, _)| !self.files.contains_key(id));
        let mut ended: Vec<_> =
            ended.map(|(id, (manifest, source))| (*id, manifest.clone(), *source)).collect();
        ended.sort_by_cached_key(|(id, ..)| std::cmp::Reverse(catalog.versions.get(id).copied()));
        // Versions fall when a fast clock is set, so the last that were sent stay too.
        let mut ranks = Vec::from_iter(ended.iter().map(|(_, manifest, _)| manifest.rank()));
        ranks.sort_unstable();
        let last_old = ranks.into_iter().rev().nth(ENDED_FILES);
        let mut forgotten = BTreeSet::new();
        for (place, (id, manifest, source)) in ended.into_iter().enumerate() {
            let waits = |catalog: &Catalog, node| {
                catalog
                    .progress(id, node)
                    .is_some_and(|it| matches!(it.stage, Stage::Receiving | Stage::NoRoom))
            };
            if source == Source::Kept {
                // A log that is behind may lack the note of its end.
                if catalog.read(id).await.is_some_and(|origins| origins.contains(&catalog.me))
                    && catalog.source(id) == Some(Source::Kept)
                {
                    catalog.write(id, Note::Manifest(manifest, Source::Lost)).await?;
                }
            } else if source == Source::Lost
                && is_surely_delivered(catalog, id, &manifest).await?
                && catalog.source(id) == Some(Source::Lost)
            {
                catalog.write(id, Note::Manifest(manifest, Source::Delivered)).await?;
            } else if place >= ENDED_FILES
                && Some(manifest.rank()) <= last_old
                && Some(id) != last
                && !self
                    .files
                    .named(&manifest.kind, &manifest.name)
                    .any(|(_, it)| it.manifest.rank() < manifest.rank())
                && (source != Source::Cancelled || self.cancellations.is_told(catalog, id, &manifest).await)
            {
                forgotten.insert(id);
                self.closed.remove(&id);
            } else if source == Source::Delivered
                && !self.closed.contains(&id)
                && catalog.recipients(&manifest.kind, &manifest.origin).any(|node| waits(catalog, node))
            {
                let written =
                    self.refused.write(catalog, &manifest.lane(), &Piece::End.key(id), Vec::new()).await?;
                self.closed.extend(written.map(|_| id));
            }
        }
        Ok(catalog.delete(forgotten, &self.files.keys().chain(unlisted).copied().collect()).await?)
    }

    /// The file whose turn it is, if a chunk may be written now.
    pub fn next_turn(&mut self, catalog: &Catalog) -> Option<FileId> {
        let first = self.last_turn.wrapping_add(1);
        let mut heads = Vec::new();
        for ((lane, ..), ids) in &mut self.turns {
            while let Some(&id) = ids.range(first..).next().or(ids.first()) {
                if let Some(file) = self.files.get(&id).filter(|file| file.has_chunks()) {
                    heads.push((id, lane.clone(), &file.manifest));
                    break;
                }
                ids.remove(&id);
            }
        }
        let has_window =
            |kind: &str| self.unreplicated.get(kind).is_none_or(|bytes| *bytes < window_bytes(catalog));
        let ready = heads.into_iter().filter(|(_, lane, file)| {
            (has_window(lane) || file.carry) && !self.refused.0.contains(lane) && self.has_room(catalog, file)
        });
        ready.map(|(id, ..)| id).min_by_key(|id| id.wrapping_sub(first))
    }

    /// An absent recipient is owed every chunk, which must leave the disk to other records. A file of one chunk is like those.
    fn has_room(&self, catalog: &Catalog, file: &Manifest) -> bool {
        let is_key = catalog.file_type(&file.kind).is_some_and(|def| def.urgency == Urgency::Key);
        let is_recipient = |peer: &&Peer| catalog.is_owed_chunks(file, &peer.node);
        let owed = |peer: &Peer| {
            let unwritten = self.unwritten.iter().filter(|((lane, node), _)| {
                catalog.team.nodes[node.index()] == peer.node
                    && is_key == (catalog.team.types[lane.index()].urgency == Urgency::Key)
            });
            let owed = if is_key { peer.owed_key } else { peer.owed_mission_critical };
            owed.saturating_sub(unwritten.map(|(_, bytes)| bytes).sum())
        };
        let share = self.status.disk_used.saturating_add(self.status.disk_room) / 4;
        is_small(file)
            || self.status.peers.iter().filter(is_recipient).all(|peer| owed(peer) + self.uncounted <= share)
    }

    /// Counts what the passes have yet to write, by lane and recipient. The next status must include that.
    pub fn count_unwritten(&mut self, catalog: &Catalog) -> Vec<(TypeId, NodeId, u64)> {
        self.unwritten.clear();
        for (id, file) in self.files.iter().filter(|(_, file)| !file.is_cancelled) {
            let bytes: u64 = file.queue.iter().map(|range| range.end - range.start).sum();
            let wants =
                |node| catalog.progress(*id, node).map_or(!file.manifest.offered, |it| !it.stage.is_done());
            let nodes = catalog
                .awaited(&file.manifest)
                .filter(|node| !catalog.retired.contains(*node) && wants(node));
            let lane = catalog.team.type_id(&file.manifest.lane());
            for key in nodes.filter_map(|node| lane.zip(catalog.team.node_id(node))) {
                *self.unwritten.entry(key).or_default() += bytes;
            }
        }
        self.unwritten.iter().map(|(&(lane, node), &bytes)| (lane, node, bytes)).collect()
    }

    /// Whether it has files, or status still counts some.
    pub fn is_busy(&self) -> bool {
        !self.files.is_empty() || !self.unwritten.is_empty()
    }

    /// Whether the log may lack notes that this node has written.
    pub fn is_behind(&self) -> bool {
        self.status.catching_up.iter().any(|kind| kind == FILE_NOTES)
    }

    /// Takes a fresh status, and tries the types again that had no room.
    pub fn note_status(&mut self, status: Status) {
        (self.status, self.uncounted, self.refused) = (status, 0, Refused::default());
    }

    /// A file that waits because a recipient is owed too much.
    pub fn paused(&self, catalog: &Catalog) -> Option<&Manifest> {
        let unwritten = self.files.values().filter(|file| file.has_chunks());
        unwritten.map(|file| &file.manifest).find(|file| !self.has_room(catalog, file))
    }

    pub async fn write_chunk(&mut self, catalog: &Catalog, shelf: &Shelf, id: FileId) -> Result<()> {
        let file = self.files.get_mut(&id).expect("it is that file's turn");
        self.last_turn = id;
        let most = ((window_bytes(catalog) / CHUNKS_IN_WINDOW) as u64)
            .clamp(*CHUNK_BYTES.start(), *CHUNK_BYTES.end());
        let next = file.queue.first().expect("a file has a turn only for a chunk");
        let (offset, length, kind) = (next.start, most.min(next.end - next.start), &file.manifest.kind);
        let chunk = match shelf.read(id, offset, length) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
                tracing::warn!("the copy of {:?} is gone or cut short, so it is lost", file.manifest.name);
                self.files.remove(&id);
                return shelf.remove_all(id);
            }
            chunk => chunk.with_context(|| format!("cannot read the copy of {:?}", file.manifest.name))?,
        };
        let Some(receipt) = self
            .refused
            .write(catalog, &file.manifest.lane(), &Piece::Chunk { offset }.key(id), chunk)
            .await?
        else {
            return Ok(());
        };
        file.queue.remove(offset..offset + length);
        file.is_unsaved = true;

        self.uncounted += length;
        if !file.manifest.carry {
            let counts = self.status.types.iter().find(|counts| counts.name == *kind);
            let ratio =
                counts.map_or(1.0, |counts| counts.written_bytes as f64 / counts.sent_bytes.max(1) as f64);
            let bytes = length as f64 / ratio.clamp(1.0, MOST_COMPRESSION);
            *self.unreplicated.entry(receipt.id.kind.clone()).or_default() += bytes;
            // However it ends, the chunk is no longer waited for. A recipient that lacks it asks again.
            let ended =
                if file.manifest.offered { self.askers_changed.clone() } else { CancellationToken::new() };
            let wait = |node: Option<String>| {
                let (client, receipt) = (catalog.client.clone(), receipt.clone());
                async move {
                    match node {
                        Some(node) => drop(client.wait_received(&receipt, &node).await),
                        None => drop(client.wait_replicated(&receipt).await),
                    }
                }
            };
            let mut waits: JoinSet<_> = catalog.pacers(&file.manifest).into_iter().map(wait).collect();
            self.waits.spawn(async move {
                ended.run_until_cancelled(waits.join_next()).await;
                (receipt.id.kind, bytes)
            });
        }
        self.unsaved += length;
        if self.unsaved as f64 >= window_bytes(catalog) / SAVES_IN_WINDOW {
            self.save(shelf).await
        } else {
            Ok(())
        }
    }

    /// Empties the windows of offered files, whose chunks are now owed to others.
    pub fn end_offered_waits(&mut self) {
        std::mem::take(&mut self.askers_changed).cancel();
    }

    /// Returns once a chunk has left the window.
    pub async fn replicated(&mut self) {
        match self.waits.join_next().await {
            Some(ended) => {
                let (kind, bytes) = ended.expect("a wait neither panics nor is aborted");
                *self.unreplicated.entry(kind).or_default() -= bytes;
            }
            None => std::future::pending().await,
        }
    }

    /// Saves how far each pass has got. A crash only repeats the chunks since.
    pub async fn save(&mut self, shelf: &Shelf) -> Result<()> {
        while let Some(&id) = self.files.unsaved.first() {
            if self.files[&id].is_unsaved {
                shelf.save(id, &Saved::Outgoing(self.files[&id].clone()))?;
                self.files.get_mut(&id).expect("it has just been read").is_unsaved = false;
                // The node may be stopping.
                yield_now().await;
            }
            self.files.unsaved.remove(&id);
        }
        self.unsaved = 0;
        Ok(())
    }
}

pub fn is_delivered(catalog: &Catalog, id: FileId, file: &Manifest) -> bool {
    let is_unretired = |node: &&str| !catalog.retired.contains(*node);
    let is_done = |node: &str| catalog.progress(id, node).is_some_and(|it| it.stage.is_done());
    // Nobody is awaited if the recipients are observers, or have been retired.
    !file.offered
        && (catalog.knows_roles || catalog.addressees(file).filter(is_unretired).all(is_done))
        && catalog.recipients(&file.kind, &file.origin).filter(is_unretired).any(is_done)
        && catalog.awaited(file).filter(is_unretired).all(is_done)
}

/// The same for good, so the roles and the `to` must be those of now. So must the first note's epoch, which the node raises if it
/// turns out to have lost a disk.
async fn is_surely_delivered(catalog: &mut Catalog, id: FileId, file: &Manifest) -> Result<bool> {
    Ok(is_delivered(catalog, id, file)
        && catalog.read(id).await.is_some()
        && catalog.refresh().await.map(|_| is_delivered(catalog, id, file))?
        && !catalog.doubts_settings())
}

fn is_small(file: &Manifest) -> bool {
    file.size <= *CHUNK_BYTES.end()
}

fn window_bytes(catalog: &Catalog) -> f64 {
    WINDOW_SECONDS * catalog.team.radio.rate_bps as f64 / 8.0
}
