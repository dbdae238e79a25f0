//! All that writes to the disk. It travels with each commit, so the log's own thread never waits for an fsync.

mod checkpoint;
mod proof;
mod reserve;
mod rewrite;
mod seal;
mod tail;

use std::io;
use std::ops::Range;
use std::sync::Arc;

pub use checkpoint::{CHECKPOINT_COPIES, CHECKPOINT_SALT, Checkpoint, CheckpointCopy, Snapshot};
pub use proof::{Proofs, Proven, is_proof_zeroed, proven, start_proof_file, wait_for_proof_file};
pub use reserve::{Reserve, is_lack_of_room};
pub use seal::Seal;
pub use tail::{ROOM_FOR_SEAL, TailFile};

use crate::format::{self, BLOCK, FIRST_FRAME, RESERVE, SYNCED, SegmentName};
use crate::withheld::Removal;
use crate::witness::Stamp;
use crate::{Disk, DiskFile, Lease, spare};

/// Commits below this size have filler laid ahead of them. One that goes beyond the filler must record a new file size and
/// sync its proof, which is about this many bytes more. For larger ones that is less than writing their room twice.
const SMALL_COMMIT: usize = 16 << 10;

pub struct Writer {
    pub disk: Arc<dyn Disk>,
    /// `None` until the file exists.
    pub tail: Option<TailFile>,
    pub checkpoint: Checkpoint,
    pub reserve: Reserve,
    pub proofs: Proofs,
    /// How much filler to lay ahead of small commits.
    pub filler_ahead: u64,
    /// The disk's free space when it was last looked at.
    pub free: u64,
    pub seal: Option<Seal>,
    /// Whether the last commit took a step of the seal, or synced its proof in place of one.
    pub stepped: bool,
    /// The files to remove once the next commit has noted their [successor](crate::Witness).
    pub old_witnesses: Vec<String>,
    /// The lease that ends with the next commit.
    pub old_lease: Option<Lease>,
    pub stamp: Option<Stamp>,
}

/// What one commit does.
pub struct Plan {
    pub segment: SegmentName,
    pub position: u32,
    /// Empty if there is nothing to write.
    pub bytes: Arc<Vec<u8>>,
    /// Where the segment has its block of zeros.
    pub zeros: Option<u64>,
    /// Where the room of a tail starts that a seal makes.
    pub next_room_from: u64,
    /// The size at which a segment is sealed.
    pub segment_size: u64,
    /// Given if the commit is its segment's last.
    pub seal: Option<Seal>,
    /// Whether to take all the steps that are left of a seal.
    pub finishes_seal: bool,
    /// The index files that a seal has to write.
    pub indexes: Vec<(SegmentName, Arc<Vec<u8>>)>,
    /// Segments that this commit declares removed.
    pub removed: Vec<SegmentName>,
    /// Their size, if the log is [short of space](crate::Log::set_short_of_space). The commit adds what they have freed.
    pub removal: Option<Removal>,
    /// The size that the reserve should have.
    pub reserve: u64,
    /// The room that the tail should have beyond its length.
    pub ahead: u64,
}

impl Plan {
    /// Where the tail's room starts at the earliest.
    fn room_from(&self) -> u64 {
        self.zeros.map_or(0, |zeros| zeros + BLOCK)
    }
}

/// The writes and the fsync of one commit. It may run on any thread, while the log goes on being used.
#[must_use = "the log cannot commit again until it has this commit's outcome"]
pub struct Commit(pub(crate) Box<(Writer, Plan)>);

/// The outcome of [`Commit::run`], for [`Log::finish_commit`](crate::Log::finish_commit).
pub struct Committed {
    pub(crate) commit: Commit,
    /// The segments whose index files were written.
    pub(crate) outcome: io::Result<Vec<SegmentName>>,
}

impl Commit {
    /// Blocks until everything staged before [`Log::begin_commit`](crate::Log::begin_commit) is durable.
    pub fn run(mut self) -> Committed {
        let (writer, plan) = &mut *self.0;
        let outcome = writer.run(plan);
        Committed { commit: self, outcome }
    }
}

impl Writer {
    /// The room that the tail, the checkpoints and the files of one block take.
    pub fn footprint(&self) -> u64 {
        let small_files = if self.stamp.is_some() { 3 * BLOCK } else { BLOCK };
        self.tail.as_ref().map_or(0, |tail| format::in_blocks(tail.size))
            + small_files
            + self.checkpoint.footprint()
    }

    fn run(&mut self, plan: &mut Plan) -> io::Result<Vec<SegmentName>> {
        let before = self.footprint() + self.reserve.size();
        // A record waits for its own commit and the one before, so only one of the two may take a step of a seal.
        // Creating the tail counts as one.
        let creates_tail = self.tail.is_none() && !plan.bytes.is_empty();
        let may_step = plan.bytes.is_empty() || !self.stepped && !creates_tail && plan.seal.is_none();
        self.reserve.shrink_to(plan.reserve);
        let has_synced_proof = !plan.bytes.is_empty() && self.commit(plan)?;
        // So does syncing the proof, but for large commits, which may all do that.
        let has_stepped = has_synced_proof && plan.bytes.len() < SMALL_COMMIT;
        let may_step = may_step && !has_stepped;
        if let Some(lease) = self.old_lease.take() {
            lease.end(&*self.disk)?;
        }

        // The commit is durable, and stays a success whatever follows. Upkeep that fails is tried again by the
        // next seal or the next open, and a disk that is broken for good fails the next commit.
        self.remove_segments(plan);
        for name in std::mem::take(&mut self.old_witnesses) {
            spare::recycle(&*self.disk, &name).ok();
        }
        if let Some(seal) = plan.seal.take() {
            let room = self.tail.as_ref().map_or(0, TailFile::room);
            self.seal = Some(seal.of(self.tail.take()));
            // The last room of a full disk must not lie free until the next tail is made.
            if self.free < ROOM_FOR_SEAL && room > 0 {
                self.seal.iter_mut().for_each(Seal::sync_closed);
                self.reserve.grow_to(&*self.disk, plan.reserve, room + ROOM_FOR_SEAL);
            }
        }
        let (was_sealing, mut indexed) = (self.is_sealing(), Vec::new());
        self.stepped = has_stepped || was_sealing && (may_step || creates_tail);
        if may_step {
            self.advance_seal(plan, &mut indexed);
        }
        while plan.finishes_seal && self.is_sealing() {
            self.advance_seal(plan, &mut indexed);
        }
        if !was_sealing {
            self.checkpoint.advance_rewrite(&*self.disk);
        }
        self.checkpoint.condense_journal();
        if was_sealing || !plan.removed.is_empty() || self.footprint() + self.reserve.size() != before {
            self.refresh_free();
        }
        if self.tail.as_mut().is_some_and(|tail| tail.set_aside(plan.ahead, self.free)) {
            self.refresh_free();
        }
        if self.reserve.grow_to(&*self.disk, plan.reserve, self.free) {
            self.refresh_free();
        }
        Ok(indexed)
    }

    fn remove_segments(&self, plan: &mut Plan) {
        let disk = &*self.disk;
        let before = plan.removal.and_then(|_| disk.free_space().ok());
        let names = Vec::from_iter(plan.removed.iter().flat_map(|name| [name.file(), name.index_file()]));
        disk.reclaim(&names, plan.removal.is_some());
        let freed = before.and_then(|before| Some(disk.free_space().ok()?.saturating_sub(before)));
        plan.removal = plan.removal.zip(freed).map(|(removal, freed)| Removal { freed, ..removal });
        if plan.removal.is_some_and(Removal::is_withheld) {
            disk.free_soon();
        }
    }

    pub fn refresh_free(&mut self) {
        self.free = self.disk.free_space().unwrap_or(self.free);
    }

    /// Returns whether it has synced the proof too.
    fn commit(&mut self, plan: &Plan) -> io::Result<bool> {
        self.proofs.check(&*self.disk, self.tail.as_ref().map(|tail| &*tail.file))?;
        if let Some(tail) = self.tail.as_mut().filter(|tail| tail.proven_size == 0) {
            tail.room_from = plan.room_from();
            tail.set_aside(plan.ahead, self.free);
        }
        let written = loop {
            match self.write(plan) {
                Err(error)
                    if reserve::is_lack_of_room(&error) && self.reserve.release(self.unwritten(plan)) => {}
                Err(error)
                    if reserve::is_lack_of_room(&error)
                        && self.tail.is_none()
                        && self.take_reserves_file(plan) => {}
                outcome => break outcome,
            }
        };
        let Some(tail) = &mut self.tail else { return written.map(|()| false) };
        let end = plan.position + plan.bytes.len() as u32;
        let keeps_room = written.as_ref().is_err_and(is_lack_of_room) && tail.is_within_room();
        // An fsync is never tried again: Linux may have dropped the pages, and would then report success.
        if let Err(error) = written.and_then(|()| tail.file.sync()) {
            // Opening reads the medium and not the cache, so it would be right even if this failed too.
            let may_claim_filler = plan.position > FIRST_FRAME
                && !start_proof_file(&*self.disk, Some((plan.segment.salt, plan.position)));
            let cleared =
                TailFile::clear(tail.file.clone(), plan.position.into(), may_claim_filler, keeps_room);
            cleared.and_then(|tail| tail.file.sync()).ok();
            return Err(error);
        }
        let (disk, goes_on) = (&*self.disk, plan.seal.is_none());
        let proven =
            Proven { end, filled: tail.size as u32, capacity: tail.sure_capacity(plan.zeros) as u32 };
        let was_guarded = tail.is_guarded;
        tail.is_guarded &= proven.capacity > 0;
        self.proofs.write(goes_on.then_some(&*tail.file), plan.segment.salt, proven);
        // New filler is laid before a commit needs it, so its proof can wait for one that follows no other step.
        let syncs_proof =
            u64::from(end) > tail.proven_size || tail.size > tail.proven_size && goes_on && !self.stepped;
        if syncs_proof && self.proofs.sync() {
            (tail.proven_size, tail.is_guarded) = (tail.size, proven.capacity > 0);
        }
        if let Some(stamp) = &self.stamp {
            stamp.set(disk, (plan.segment.number, end)).ok();
            // Only the stamp would show that a backup from just before this commit has been put back.
            if !was_guarded {
                disk.sync_times(&stamp.file).ok();
            }
        }
        disk.sync_soon(SYNCED, self.stamp.as_ref().map(|stamp| &*stamp.file));
        Ok(syncs_proof)
    }

    /// How much of a commit lies beyond the tail's length, after a write that has taken the free room.
    fn unwritten(&self, plan: &Plan) -> usize {
        let size = self.tail.as_ref().and_then(|tail| tail.file.size().ok()).unwrap_or(0);
        let written = size.saturating_sub(plan.position.into()) as usize;
        plan.bytes.len().checked_sub(written).filter(|rest| *rest > 0).unwrap_or(plan.bytes.len())
    }

    /// Makes the reserve's file the tail's, for a disk that has no inode left. Returns whether it did.
    fn take_reserves_file(&mut self, plan: &Plan) -> bool {
        if !matches!(self.disk.free_files(), Ok(0)) {
            return false;
        }
        self.reserve.shrink_to(0);
        let is_taken = self.reserve.size() == 0 && self.disk.rename(RESERVE, &plan.segment.file()).is_ok();
        self.reserve = Reserve::open(&*self.disk);
        is_taken
    }

    fn write(&mut self, plan: &Plan) -> io::Result<()> {
        let ahead = if plan.bytes.len() < SMALL_COMMIT { self.filler_ahead } else { 0 };
        let tail = match &mut self.tail {
            Some(tail) => tail,
            None => self.create_tail(plan.segment, plan.room_from()..plan.ahead)?,
        };
        let end = u64::from(plan.position) + plan.bytes.len() as u64;
        let least = (ahead / 2).min(SMALL_COMMIT as u64);
        let filled = (tail.size <= end + least && plan.seal.is_none()).then(|| {
            // What the segment's last commit leaves of the filler is wasted. A tail that is overlong may be sealed at any time.
            let most = if end < plan.segment_size { plan.segment_size + least + 1 } else { end + 2 * least };
            format::in_blocks(most.min(end + ahead))
        });
        tail.write(plan.position.into(), &plan.bytes, plan.zeros, filled)
    }

    /// Takes the `room` at once. If others have filled the disk since the seal, the reserve's file is the tail.
    /// Its name is then durable, and its header is not yet.
    fn create_tail(&mut self, name: SegmentName, room: Range<u64>) -> io::Result<&mut TailFile> {
        self.seal.iter_mut().for_each(Seal::sync_closed);
        let (disk, name) = (&*self.disk.clone(), &name.file());
        let (room_from, ahead) = (room.start.min(room.end), room.end);
        let mut file = disk.create(name)?;
        let capacity = match file.set_aside(room_from..ahead) {
            Ok(()) => ahead,
            Err(error) if is_lack_of_room(&error) && self.yield_reserve(name, ahead) => {
                disk.create(RESERVE).ok();
                let reserve = std::mem::replace(&mut self.reserve, Reserve::open(disk));
                file = disk.open(name)?;
                reserve.size()
            }
            Err(_) => 0,
        };
        file.write_at(0, &format::header()).inspect_err(|_| drop(disk.remove(name)))?;
        disk.sync_names()?;
        let tail = self.tail.insert(TailFile::new(file, FIRST_FRAME.into(), capacity));
        tail.room_from = room.start;
        Ok(tail)
    }

    /// Gives the reserve's file the tail's `name`, unless it is small and the disk has more. Returns whether it did.
    ///
    /// A tail keeps its length, so it never gives that room back. What the checkpoint needs to let segments go stays outside.
    fn yield_reserve(&mut self, name: &str, ahead: u64) -> bool {
        let (size, free) = (self.reserve.size(), self.disk.free_space().unwrap_or(0));
        if size <= free.min(ahead / 2) {
            return false;
        }
        let (due, most) = (self.checkpoint.room_to_append(), size.saturating_sub((size / 4).max(ahead / 8)));
        let for_seal = if due <= most + free { size / 4 + due } else { 0 };
        self.reserve.shrink_to(size - for_seal.saturating_sub(free).min(most) / BLOCK * BLOCK);
        self.disk.rename(RESERVE, name).is_ok()
    }
}

/// Makes a file with durable contents, or none.
pub fn write_file(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<Arc<dyn DiskFile>> {
    let file = disk.create(name)?;
    let written = file.write_at(0, bytes).and_then(|()| file.sync());
    written.map(|()| file).inspect_err(|_| drop(disk.remove(name)))
}
