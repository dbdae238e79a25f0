//! Puts teammates' files together from their chunks, and tells their origins how far that has got.

use std::io;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use anyhow::Result;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tokio::task::coop::consume_budget;
use tokio::task::{JoinSet, yield_now};

use super::catalog::Catalog;
use super::notes::{Ask, FileId, Manifest, Note, Piece, Progress, Source, Stage};
use super::shelf::{Saved, Shelf};
use super::table::{OfFile, Table};
use super::taken::Taken;

/// How often a recipient says how many bytes it has, and tries again to find room. A note takes about 60 bytes of air.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// The most ranges in one ask, which keeps a note within 2 kB. The rest is asked for after the next pass.
const ASKED_RANGES: usize = 128;

/// A teammate's file that this node wants or has.
#[derive(Clone, Serialize, Deserialize)]
pub struct Incoming {
    pub manifest: Manifest,
    pub stage: Stage,
    held: RangeSet<u64>,
    ask: Option<Ask>,
    has_failed_check: bool,
    /// Whether a later file of its name has been taken here. That one's manifest may be gone.
    pub is_superseded: bool,
    /// Whether a program has begun to read it.
    pub is_handed_over: bool,
    /// Its origin will forget that.
    pub is_cancelled: bool,
    #[serde(skip)]
    is_unsaved: bool,
    #[serde(skip)]
    is_being_checked: bool,
    /// Whether this boot has checked it.
    #[serde(skip)]
    is_checked: bool,
    /// When the origin was last told, or the file was taken on.
    #[serde(skip, default = "Instant::now")]
    told_at: Instant,
    /// False if a marker may have been missed. A note then has the origin write another.
    #[serde(skip)]
    is_told: bool,
    /// Whether its notes have been deleted. If they are merely not here, as after a lost log, teammates will bring them.
    #[serde(skip)]
    is_forgotten: bool,
    /// Whether it is known not to have been removed here. A log that is behind may have yet to regain that note.
    #[serde(skip)]
    is_wanted: bool,
}

impl OfFile for Incoming {
    fn manifest(&self) -> &Manifest {
        &self.manifest
    }
}

impl Incoming {
    fn new(manifest: &Manifest) -> Self {
        Self {
            manifest: manifest.clone(),
            stage: Stage::Receiving,
            held: RangeSet::new(),
            ask: None,
            has_failed_check: false,
            is_superseded: false,
            is_handed_over: false,
            is_cancelled: false,
            is_unsaved: true,
            is_being_checked: false,
            is_checked: false,
            told_at: Instant::now(),
            is_told: false,
            is_forgotten: false,
            is_wanted: false,
        }
    }

    pub fn bytes(&self) -> u64 {
        self.held.iter().map(|range| range.end - range.start).sum()
    }

    fn lacking(&self, pass: u32) -> Option<Ask> {
        let ranges: Vec<_> = self.held.gaps(&(0..self.manifest.size)).take(ASKED_RANGES).collect();
        (!ranges.is_empty()).then_some(Ask { pass, ranges })
    }

    /// Drops what has arrived.
    fn start_again(&mut self, stage: Stage) {
        (self.stage, self.held, self.ask, self.is_unsaved, self.is_told) =
            (stage, RangeSet::new(), None, true, false);
    }

    pub fn find_room(&mut self, shelf: &Shelf, id: FileId) {
        match shelf.make(id, self.manifest.size) {
            Ok(_) => self.start_again(Stage::Receiving),
            Err(error) => self.give_up_room(shelf, id, error),
        }
    }

    fn give_up_room(&mut self, shelf: &Shelf, id: FileId, error: anyhow::Error) {
        if self.stage != Stage::NoRoom {
            tracing::warn!(
                "cannot take {:?} from {} for now: {error:#}",
                self.manifest.name,
                self.manifest.origin
            );
            self.empty(shelf, id, Stage::NoRoom);
        }
    }

    /// Drops what has arrived, and frees its room.
    fn empty(&mut self, shelf: &Shelf, id: FileId, stage: Stage) {
        self.start_again(stage);
        let _ = shelf.empty(id);
    }

    /// Starts a check, unless one is under way.
    fn check(&mut self, shelf: &Shelf, id: FileId, checks: &mut Checks) {
        if !std::mem::replace(&mut self.is_being_checked, true) {
            let shelf = shelf.clone();
            checks.spawn_blocking(move || {
                (id, shelf.open(id).and_then(|bytes| bytes.sync_data()).and_then(|()| shelf.checksum(id)))
            });
        }
    }

    async fn settle(
        &mut self,
        catalog: &mut Catalog,
        shelf: &Shelf,
        id: FileId,
        checks: &mut Checks,
    ) -> Result<()> {
        let is_due = self.told_at.elapsed() >= REPORT_INTERVAL;
        if self.stage == Stage::NoRoom && is_due {
            self.find_room(shelf, id);
            self.told_at = Instant::now();
        }
        let progress = Progress {
            stage: self.stage,
            bytes: self.bytes(),
            ask: self.ask.clone(),
            is_dropped_unread: self.stage == Stage::Removed && !self.is_handed_over,
            knows_of_loss: catalog.source(id) == Some(Source::Lost),
            sent_ms: self.manifest.sent_ms,
        };
        if self.stage == Stage::Receiving && progress.bytes == self.manifest.size {
            self.check(shelf, id, checks);
            return Ok(());
        }
        let told = catalog.progress(id, &catalog.me);
        let is_news =
            told.map_or((Stage::Receiving, &None), |told| (told.stage, &told.ask)) != (self.stage, &self.ask);
        let is_moving = self.stage == Stage::Receiving && (!self.is_told || told != Some(&progress));
        if (is_news || is_moving && is_due) && catalog.manifests.contains_key(&id) {
            catalog.write(id, Note::Progress(progress)).await?;
            (self.told_at, self.is_told) = (Instant::now(), true);
        }
        Ok(())
    }

    fn save(&mut self, shelf: &Shelf, id: FileId) -> Result<()> {
        if self.stage == Stage::Receiving
            && let Err(error) = shelf.open(id).and_then(|file| file.sync_data())
        {
            self.give_up_room(shelf, id, error.into());
        }
        shelf.save(id, &Saved::Incoming(self.clone())).inspect(|()| self.is_unsaved = false)
    }
}

/// Each gives a file, and the checksum of its bytes.
type Checks = JoinSet<(FileId, io::Result<[u8; 32]>)>;

#[derive(Default)]
pub struct Receiver {
    pub files: Table<Incoming>,
    pub taken: Taken,
    checks: Checks,
}

impl Receiver {
    /// Takes on a file that is sent to this node unasked, unless it has had it. Drops one that is cancelled.
    pub fn note_manifest(&mut self, catalog: &Catalog, shelf: &Shelf, id: FileId) -> Result<()> {
        if let Some(((manifest, _), file)) = catalog.manifests.get(&id).zip(self.files.get_mut(&id))
            && manifest.sent_ms > file.manifest.sent_ms
        {
            if file.stage == Stage::Removed {
                file.find_room(shelf, id);
            }
            (file.manifest, file.is_superseded, file.is_unsaved) = (manifest.clone(), false, true);
        }
        match catalog.manifests.get(&id) {
            Some((_, Source::Kept | Source::Lost)) => self.expect(catalog, shelf, id),
            Some((_, Source::Cancelled)) => {
                self.drop_unless_whole(shelf, id)?;
                if let Some(file) = self.files.get_mut(&id) {
                    file.is_unsaved |= !std::mem::replace(&mut file.is_cancelled, true);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn expect(&mut self, catalog: &Catalog, shelf: &Shelf, id: FileId) {
        let own = catalog.progress(id, &catalog.me);
        let is_removed = own.is_some_and(|own| own.stage == Stage::Removed);
        // A lost disk may have asked, and the team goes by its note.
        let is_asked = own.is_some_and(Progress::asks);
        if let Some((manifest, _)) = catalog.manifests.get(&id)
            && !(manifest.offered && !is_asked || is_removed || self.files.contains_key(&id))
            && catalog.is_for_me(manifest)
        {
            self.begin(shelf, id, manifest);
        }
    }

    /// Asks for a file that is only offered, or that was removed here.
    pub fn ask_for(&mut self, shelf: &Shelf, id: FileId, manifest: &Manifest, is_handed_over: bool) {
        let file = self.begin(shelf, id, manifest);
        (file.is_wanted, file.is_handed_over) = (true, is_handed_over);
        // If the origin is past that pass, it answers with a marker.
        file.ask = file.lacking(0).filter(|_| file.stage == Stage::Receiving);
    }

    fn begin(&mut self, shelf: &Shelf, id: FileId, manifest: &Manifest) -> &mut Incoming {
        let mut file = Incoming::new(manifest);
        file.find_room(shelf, id);
        self.files.insert(id, file)
    }

    /// Takes on bytes of which nothing is known. If their checksum is wrong, it asks for all of them.
    pub fn check_again(&mut self, id: FileId, manifest: &Manifest, is_superseded: bool) {
        let held = Some(0..manifest.size).filter(|all| !all.is_empty()).into_iter().collect();
        self.files.insert(id, Incoming { held, is_superseded, ..Incoming::new(manifest) });
    }

    /// Takes a chunk or a marker from `origin`, or drops it.
    pub fn take(
        &mut self,
        catalog: &Catalog,
        shelf: &Shelf,
        id: FileId,
        piece: Piece,
        origin: &str,
        payload: &[u8],
    ) {
        // The chunks of a delivered file may all be on their way.
        if piece != Piece::End && catalog.source(id) == Some(Source::Delivered) {
            self.expect(catalog, shelf, id);
        }
        let Some(file) = self.files.get_mut(&id) else { return };
        let is_of_use = file.stage == Stage::Receiving || file.stage == Stage::NoRoom && piece == Piece::End;
        if !is_of_use || file.is_being_checked || file.manifest.origin != origin {
            return;
        }
        file.is_unsaved = true;
        match piece {
            Piece::EndOf { pass } => file.ask = file.lacking(pass),
            Piece::End if file.bytes() == file.manifest.size => {}
            Piece::End => file.empty(shelf, id, Stage::Lost),
            Piece::Chunk { offset } => {
                let range = offset..offset.saturating_add(payload.len() as u64);
                if range.end <= file.manifest.size && !range.is_empty() {
                    match shelf.open(id).and_then(|bytes| bytes.write_all_at(payload, offset)) {
                        Ok(()) => file.held.insert(range),
                        Err(error) => file.give_up_room(shelf, id, error.into()),
                    }
                }
            }
        }
    }

    /// Some records of `origin` will never come, and a marker may be among them.
    pub fn note_gap(&mut self, origin: &str) {
        let told = self.files.iter().filter(|(_, file)| file.is_told && file.manifest.origin == origin);
        for id in told.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.files.get_mut(&id).expect("it has just been listed").is_told = false;
        }
    }

    /// The origin has forgotten a file.
    pub fn note_deletion(&mut self, shelf: &Shelf, id: FileId) -> Result<()> {
        if let Some(file) = self.files.get_mut(&id) {
            file.is_forgotten = true;
        }
        self.drop_unless_whole(shelf, id)
    }

    pub fn note_handed_over(&mut self, shelf: &Shelf, id: FileId) {
        if let Some(file) = self.files.get_mut(&id).filter(|file| !file.is_handed_over) {
            (file.is_handed_over, file.is_unsaved) = (true, true);
            // The next tick tries again.
            let _ = shelf.amend_incoming(id, |saved| saved.is_handed_over = true);
        }
    }

    /// Durably takes a file's name from it.
    pub fn supersede(&mut self, shelf: &Shelf, id: FileId) -> Result<()> {
        if let Some(file) = self.files.get_mut(&id).filter(|file| !file.is_superseded) {
            shelf.amend_incoming(id, |saved| saved.is_superseded = true)?;
            file.is_superseded = true;
        }
        Ok(())
    }

    /// Ends a file for good, so that no chunk of it is taken any more.
    pub fn give_up(&mut self, shelf: &Shelf, id: FileId) -> Result<()> {
        if let Some(file) = self.files.get_mut(&id) {
            let lost = Incoming { stage: Stage::Lost, held: RangeSet::new(), ask: None, ..file.clone() };
            shelf.save(id, &Saved::Incoming(lost))?;
            file.empty(shelf, id, Stage::Lost);
        }
        Ok(())
    }

    pub fn drop_unless_whole(&mut self, shelf: &Shelf, id: FileId) -> Result<()> {
        if self
            .files
            .get(&id)
            .is_some_and(|file| file.stage == Stage::Removed || file.bytes() < file.manifest.size)
        {
            self.drop_state(shelf, id)?;
        }
        Ok(())
    }

    fn drop_state(&mut self, shelf: &Shelf, id: FileId) -> Result<()> {
        let file = &self.files[&id];
        if file.is_handed_over && !file.is_superseded {
            self.taken.note(shelf, &file.manifest)?;
        }
        shelf.remove_all(id)?;
        self.files.remove(&id);
        Ok(())
    }

    /// Frees a file's bytes, or declines it.
    pub fn remove(&mut self, shelf: &Shelf, id: FileId, manifest: &Manifest) -> Result<()> {
        let known = self.files.get(&id).cloned().unwrap_or_else(|| Incoming::new(manifest));
        // A whole file's state is saved, and without its bytes it means the same.
        let was_whole = known.stage == Stage::Whole;
        let mut file = Incoming { stage: Stage::Removed, ask: None, is_unsaved: false, ..known };
        if !was_whole && !shelf.amend_incoming(id, |saved| saved.stage = Stage::Removed)? {
            file.save(shelf, id)?;
        }
        shelf.remove_bytes(id)?;
        self.files.insert(id, file);
        Ok(())
    }

    /// Starts the checks that are due, and writes the notes.
    pub async fn settle(&mut self, catalog: &mut Catalog, shelf: &Shelf) -> Result<()> {
        let mut is_behind = false;
        for id in self.files.unsettled.clone() {
            let file = self.files.get_mut(&id).expect("only files that are here are unsettled");
            let is_new = !file.is_wanted && !file.stage.is_done();
            is_behind = is_behind || is_new && catalog.read(id).await.is_none();
            match catalog.progress(id, &catalog.me).filter(|own| is_new && own.stage == Stage::Removed) {
                _ if is_new && is_behind => {}
                Some(own) => {
                    (file.stage, file.is_handed_over) = (Stage::Removed, own.is_taken(file.manifest.size))
                }
                None => {
                    file.is_wanted |= is_new;
                    file.settle(catalog, shelf, id, &mut self.checks).await?;
                }
            }
            // From now on the note keeps a removed file from being taken on again. None is written before its manifest is here.
            if file.stage == Stage::Removed && (file.is_forgotten || catalog.manifests.contains_key(&id)) {
                self.drop_state(shelf, id)?;
            }
            self.files.unsettled.remove(&id);
            consume_budget().await;
        }
        Ok(())
    }

    /// Whether a whole file has been checked in this boot, which may run on a backup. If not, that begins.
    pub fn ensure_checked(&mut self, shelf: &Shelf, id: FileId) -> bool {
        let unchecked = self.files.get_mut(&id).filter(|file| !file.is_checked);
        unchecked.map(|file| file.check(shelf, id, &mut self.checks)).is_none()
    }

    /// Returns once a check has ended.
    pub async fn checked(&mut self) -> (FileId, io::Result<[u8; 32]>) {
        match self.checks.join_next().await {
            Some(outcome) => outcome.expect("a check neither panics nor is aborted"),
            None => std::future::pending().await,
        }
    }

    pub fn finish_check(&mut self, shelf: &Shelf, id: FileId, found: io::Result<[u8; 32]>) -> Result<()> {
        let Some(file) = self.files.get_mut(&id).filter(|file| file.is_being_checked) else { return Ok(()) };
        (file.is_being_checked, file.is_checked) = (false, true);
        if file.stage == Stage::Whole && found.as_ref().is_ok_and(|found| *found != file.manifest.sha256) {
            file.start_again(Stage::Receiving);
        }
        // The bytes have been dropped meanwhile, and so has any marker.
        if file.stage != Stage::Receiving || file.bytes() < file.manifest.size {
            file.is_told = false;
            return Ok(());
        }
        match found {
            Ok(found) if found == file.manifest.sha256 => {
                let whole = Incoming { stage: Stage::Whole, ask: None, is_unsaved: false, ..file.clone() };
                shelf.save(id, &Saved::Incoming(whole.clone()))?;
                self.files.insert(id, whole);
            }
            Ok(_) => {
                tracing::warn!(
                    "{:?} from {} has arrived with a wrong checksum",
                    file.manifest.name,
                    file.manifest.origin
                );
                let is_second = std::mem::replace(&mut file.has_failed_check, true);
                file.start_again(if is_second { Stage::Lost } else { Stage::Receiving });
            }
            Err(error) => file.give_up_room(shelf, id, error.into()),
        }
        Ok(())
    }

    /// Makes all that has been taken durable.
    pub async fn save(&mut self, shelf: &Shelf) -> Result<()> {
        while let Some(&id) = self.files.unsaved.first() {
            if self.files[&id].is_unsaved {
                self.files.get_mut(&id).expect("it has just been read").save(shelf, id)?;
                // The node may be stopping.
                yield_now().await;
            }
            self.files.unsaved.remove(&id);
        }
        Ok(())
    }
}
