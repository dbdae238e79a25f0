//! Opening: the checkpoint, and then the segments that it does not cover, which is usually only the tail.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use crate::bad_blocks::{BadBlocks, OnError, is_readable};
use crate::format::{
    self, BLOCK, CHECKPOINTS, Entry, FIRST_FRAME, Frame, NEW_CHECKPOINTS, Salt, Scan, SegmentName, SegmentNo,
    Span, keep_newest, proof_of_sync,
};
use crate::mixture::{self, Ending};
use crate::retry::Failed;
use crate::room::{Limits, Usage};
use crate::runs::Runs;
use crate::staged::Staged;
use crate::store::{Catalog, Files, Store, Tail};
use crate::table::Table;
use crate::write::{
    Checkpoint, CheckpointCopy, Proofs, Proven, ROOM_FOR_SEAL, Reserve, TailFile, Writer, is_proof_zeroed,
    proven, start_proof_file, wait_for_proof_file, write_file,
};
use crate::{Disk, DiskFile, Log, OpenError, spare, witness};

#[derive(Clone, Copy, PartialEq)]
enum Access {
    Write,
    ReadOnly,
}

impl Log {
    /// Opens or creates the log. All that it then shows is durable.
    pub fn open(disk: Arc<dyn Disk>, budget: Option<u64>) -> Result<Self, OpenError> {
        let files = disk.list()?;
        // A process that was killed may have left names unsynced, and a [cut](TailFile::clear), which no other sync may pass.
        if let Some(newest) = segments_among(&files)?.values().next_back() {
            disk.open(&newest.file())?.sync()?;
        }
        disk.sync_names()?;
        wait_for_proof_file(&*disk)?;
        let (mut log, mut checkpoint, tail_exists) =
            Self::load(&disk, &files, Limits::new(budget), Access::Write)?;
        log.drop_lost();
        witness::void_witnesses_if_handled(&*disk, &files)?;
        log.void_witnesses_if_gone_back(&files)?;
        log.remove_leftovers(&files);
        spare::keep_files(&*disk, &files);
        checkpoint.mend(&*disk);
        if disk.free_space()?.saturating_add(Reserve::open(&*disk).size()) < ROOM_FOR_SEAL {
            checkpoint.drop_bloated_copy(&*disk, &log.table);
        }
        log.seal_soon |= log.store.tail.name.number > 0 && checkpoint.needs_everything();
        // After damage, the proof that is there may be all that shows it.
        let end = log.last_commit_end(tail_exists).filter(|_| !log.opened_damaged);
        let may_claim_filler = !start_proof_file(&*disk, end);
        let tail = tail_exists.then(|| log.cut_tail(may_claim_filler)).transpose()?;
        // A copy has filled the hole, so the next commit makes another.
        let is_hole = |zeros: &u32| tail.as_ref().is_some_and(|tail| tail.has_hole_at((*zeros).into()));
        log.store.tail.zeros = log.store.tail.zeros.filter(is_hole);
        log.seal_soon |= tail.as_ref().is_some_and(|tail| tail.file.copies_on_write());
        let (reserve, filler_ahead, free) =
            (Reserve::open(&*disk), log.limits.filler_ahead(), disk.free_space()?);
        log.take_back(Writer {
            disk,
            tail,
            checkpoint,
            reserve,
            proofs: Proofs::default(),
            filler_ahead,
            free,
            seal: None,
            stepped: false,
            old_witnesses: Vec::new(),
            old_lease: None,
            stamp: None,
        });
        log.refresh_room();
        Ok(log)
    }

    /// Opens the log without changing any file. It can be read, and cannot commit.
    pub fn open_read_only(disk: Arc<dyn Disk>) -> Result<Self, OpenError> {
        let mut log = Self::load_read_only(&disk)?;
        log.drop_lost();
        Ok(log)
    }

    /// Has a log that is only read find its bytes in a newer snapshot, after the node has [taken back](crate::is_reclaimed) a
    /// segment. It holds the same as before, and what the node has dropped since reads as damaged.
    pub fn read_from(&mut self, disk: Arc<dyn Disk>) -> Result<(), OpenError> {
        (self.store, self.failed) = (Self::load_read_only(&disk)?.store, Failed::default());
        self.disk = disk;
        Ok(())
    }

    /// Leaves the bytes of missing segments held, for the caller to count.
    pub(crate) fn load_read_only(disk: &Arc<dyn Disk>) -> Result<Self, OpenError> {
        Ok(Self::load(disk, &disk.list()?, Limits::new(None), Access::ReadOnly)?.0)
    }

    /// Also returns whether the tail segment has a file that can be appended to.
    fn load(
        disk: &Arc<dyn Disk>,
        files: &[String],
        limits: Limits,
        access: Access,
    ) -> Result<(Self, Checkpoint, bool), OpenError> {
        let segments = segments_among(files)?;
        let (mut log, mut checkpoint) = Self::from_checkpoint(disk, limits, access)?;
        let covered = checkpoint.covered();
        let has_two_witnesses = witness::are_of_two_histories(files);
        if has_two_witnesses {
            log.store.catalog.iter().try_for_each(|segment| mixture::check_sealed(&**disk, segment))?;
        }
        let mut last = None;
        let mut uncovered = segments.range(covered..).map(|(_, &name)| name).peekable();
        // The tail is created before the checkpoint that names it.
        log.note_skipped(covered > 0 && uncovered.peek().is_none());
        while let Some(name) = uncovered.next() {
            last.map_or(Ok(()), |last| mixture::check_order(last, name, has_two_witnesses))?;
            log.note_skipped(name.number != log.store.tail.name.number);
            let (mut bytes, bad_blocks) = match is_unreadable_header(&**disk, name) {
                true => (format::header(), BadBlocks::default()),
                false => read_durable(&**disk, &name.file(), access)?,
            };
            if uncovered.peek().is_none() && access == Access::Write {
                mend_last_commit(&**disk, name, &mut bytes)?;
            }
            last = log
                .replay(name, &bytes, &bad_blocks, uncovered.peek().is_none())?
                .map(|ending| (name, ending));
            log.store.files.adopt(name, bad_blocks);
        }
        let tail_exists = last.is_some_and(|(name, _)| name == log.store.tail.name);
        log.note_skipped(!tail_exists && proven(&**disk, log.store.tail.name.salt).is_some());
        log.table.take_staged(|entry| checkpoint.record(entry));

        let names = log.store.catalog.iter().map(|segment| segment.name);
        for missing in names.filter(|name| segments.get(&name.number) != Some(name)).collect::<Vec<_>>() {
            log.store.reindex(missing)?;
        }
        log.seal_soon |= log.opened_damaged || log.store.tail.name.number > covered;
        Ok((log, checkpoint, tail_exists))
    }

    fn from_checkpoint(
        disk: &Arc<dyn Disk>,
        limits: Limits,
        access: Access,
    ) -> Result<(Self, Checkpoint), OpenError> {
        let (checkpoint, copy) = open_checkpoints(&**disk, access)?;
        let (mut runs, mut catalog, mut table) = (Runs::default(), Catalog::default(), Table::default());
        for piece in copy {
            let changes = keep_newest(Entry::decode_all(&piece)).into_iter().filter_map(|entry| {
                match entry {
                    Entry::Put { key, value } => return Some((key, Some(value))),
                    Entry::Delete { key } => return Some((key, None)),
                    Entry::Run { run, held, voids, discarded_below } => {
                        runs.restore(run, held.into(), voids.into(), discarded_below);
                    }
                    Entry::Segment(segment) if segment.name.number < checkpoint.covered() => {
                        catalog.insert(segment.into_owned());
                    }
                    Entry::Removed(number) => drop(catalog.remove(number)),
                    _ => {}
                }
                None
            });
            table.restore(changes);
        }
        catalog.forget_changes();
        let tail = Tail::new(SegmentName { number: checkpoint.covered(), salt: Salt(disk.random()) });
        let on_error = if access == Access::Write { OnError::Fail } else { OnError::Skip };
        let log = Self {
            disk: disk.clone(),
            runs,
            table,
            staged: Staged::default(),
            store: Store::new(Files::new(disk.clone(), on_error), catalog, tail),
            writer: None,
            limits,
            usage: Usage::default(),
            withheld: Default::default(),
            covered: checkpoint.covered(),
            seal_soon: false,
            is_condensing: false,
            opened_damaged: false,
            put_since_damage: BTreeSet::new(),
            undecodable: Default::default(),
            damaged_runs: BTreeSet::new(),
            failed: Failed::default(),
            run_tag: None,
        };
        Ok((log, checkpoint))
    }

    /// Applies a segment's commits. Returns how it ends, unless it has yet to be created.
    fn replay(
        &mut self,
        name: SegmentName,
        bytes: &[u8],
        bad_blocks: &BadBlocks,
        is_last: bool,
    ) -> Result<Option<Ending>, OpenError> {
        let header_intact = format::header_is_intact(&name.file(), bytes)?;
        let scan = if is_last {
            // A disk that has zeroed the proof gets no benefit of the doubt for zeros in the tail.
            let filled = if is_proof_zeroed(&*self.disk) { bytes.len() as u32 } else { 0 };
            let proven = proven(&*self.disk, name.salt).unwrap_or(Proven { filled, ..Proven::default() });
            scan_tail(name.salt, bytes, proven, bad_blocks)
        } else {
            Scan::closed(name.salt, bytes)
        };
        if is_last && !header_intact && scan.end == FIRST_FRAME {
            // Its creation was cut short, unless the checkpoint that follows a creation says otherwise.
            self.note_skipped(self.covered > 0 && name.number == self.covered);
            self.store.tail = Tail::new(name);
            return Ok(None);
        }

        self.note_skipped(!scan.damage.is_empty());
        let intact_from = scan.damage.last().map_or(0, |span| span.end);
        self.store.tail = Tail::new(name);
        let mut ending = if scan.ends_in_proof { Ending::Proof } else { Ending::Open };
        for frame in &scan.frames {
            for entry in self.store.tail.entries_of(frame) {
                match entry {
                    Entry::Sealed => ending = Ending::Sealed(None),
                    Entry::Next(salt) => ending = Ending::Sealed(Some(salt)),
                    _ => {}
                }
                if let Entry::Put { key, .. } = entry
                    && self.opened_damaged
                    && frame.span.start >= intact_from
                {
                    self.put_since_damage.insert(key.to_vec());
                }
                self.apply(entry, &frame.span);
            }
        }
        let sealed = matches!(ending, Ending::Sealed(_));
        let lost_end = !is_last && !sealed;
        self.note_skipped(lost_end);
        let lost_commits = !scan.damage.is_empty() || lost_end;
        (self.store.tail.end, self.store.tail.damaged) = (scan.end, lost_commits || !header_intact);
        match ending {
            Ending::Sealed(Some(salt)) => self.store.seal_tail(salt),
            _ if sealed || !is_last => self.store.seal_tail(Salt(self.disk.random())),
            _ => {}
        }
        Ok(Some(ending))
    }

    /// Notes whether commits are missing that came after all that have been applied.
    fn note_skipped(&mut self, are_missing: bool) {
        if are_missing {
            self.opened_damaged = true;
            self.put_since_damage.clear();
        }
    }

    fn apply(&mut self, entry: Entry, frame: &Span) {
        match entry {
            Entry::Data { run, offset, bytes } => {
                let range = offset..offset + bytes.len() as u64;
                if self.opened_damaged && self.held(run).overlaps(&range) {
                    // The damage may have taken the discard that came between the two copies.
                    self.runs.note_dead_copy(run, &range);
                }
                self.store.tail.index.add(run, range.clone(), frame.clone());
                self.runs.hold(run, range);
            }
            Entry::Discard(run, range) => {
                self.runs.note_dead_copy(run, &range);
                self.forget(run, &range);
            }
            Entry::Void(run, range) => {
                self.forget(run, &range);
                self.runs.void(run, range);
            }
            Entry::Put { key, value } => self.table.put(key, value),
            Entry::Delete { key } => self.table.delete(key),
            Entry::Removed(number) => drop(self.store.remove(number)),
            Entry::Zeros(_) => self.store.tail.zeros = Some(frame.end - BLOCK as u32),
            _ => {}
        }
    }

    /// The salt of the segment with the last commit, and where that ends.
    fn last_commit_end(&self, tail_exists: bool) -> Option<(Salt, u32)> {
        let Tail { name, end, .. } = self.store.tail;
        if tail_exists {
            return Some((name.salt, end));
        }
        self.store.catalog.get(name.number.checked_sub(1)?).map(|sealed| (sealed.name.salt, sealed.size))
    }

    /// Frames of a torn commit must be gone for good before others are written in their place.
    fn cut_tail(&self, may_claim_filler: bool) -> io::Result<TailFile> {
        let Tail { name, end, zeros, .. } = self.store.tail;
        if is_unreadable_header(&*self.disk, name) {
            write_file(&*self.disk, NEW_CHECKPOINTS[0], &format::header())?;
            self.disk.rename(NEW_CHECKPOINTS[0], &name.file())?;
            self.disk.sync_names()?;
        }
        let file = self.disk.open(&name.file())?;
        let hole = zeros.map_or(0, |_| BLOCK);
        let keeps_room = self.disk.free_space()? < ROOM_FOR_SEAL && file.size()? <= file.capacity()? + hole;
        let tail = TailFile::clear(file, end.into(), may_claim_filler, keeps_room)?;
        tail.file.write_at(end.into(), &proof_of_sync(name.salt, end)).ok();
        tail.file.sync()?;
        Ok(tail)
    }

    /// Removes what a crash kept a commit from removing.
    fn remove_leftovers(&self, files: &[String]) {
        let is_removed = |name: SegmentName| {
            name.number < self.store.tail.name.number && self.store.catalog.get(name.number).is_none()
        };
        for file in files {
            if NEW_CHECKPOINTS.contains(&file.as_str()) || SegmentName::parse(file).is_some_and(is_removed) {
                self.disk.remove(file).ok();
            }
        }
    }
}

fn segments_among(files: &[String]) -> Result<BTreeMap<SegmentNo, SegmentName>, OpenError> {
    let mut segments = BTreeMap::new();
    for name in files.iter().filter(|file| file.ends_with(".log")).filter_map(|file| SegmentName::parse(file))
    {
        if let Some(other) = segments.insert(name.number, name) {
            return Err(OpenError::Mixed(other.file(), name.file()));
        }
    }
    Ok(segments)
}

/// A failed first commit leaves a segment with only its header, and Linux may refuse to read that until the next mount.
fn is_unreadable_header(disk: &dyn Disk, name: SegmentName) -> bool {
    let is_bare = |file: &dyn DiskFile| file.size().is_ok_and(|size| size == u64::from(FIRST_FRAME));
    disk.open(&name.file()).is_ok_and(|file| is_bare(&*file) && !is_readable(&*file))
}

/// Puts right a bit that has flipped in a last commit whose proofs a power cut has taken, or it would pass for torn.
fn mend_last_commit(disk: &dyn Disk, name: SegmentName, bytes: &mut [u8]) -> io::Result<()> {
    let Some((position, bit)) = Scan::flipped_bit_at_end(name.salt, bytes) else { return Ok(()) };
    if proven(disk, name.salt).is_some_and(|proven| position < proven.end as usize) {
        return Ok(());
    }
    bytes[position] ^= bit;
    let file = disk.open(&name.file())?;
    file.write_at(position as u64, &bytes[position..=position]).and_then(|()| file.sync())
}

/// Blocks that cannot be read may have held synced commits, and so may bytes that no tear explains. Neither is taken for a
/// torn write, and the next commit goes behind them.
fn scan_tail<'a>(salt: Salt, bytes: &'a [u8], proven: Proven, bad_blocks: &BadBlocks) -> Scan<'a> {
    let scan = Scan::synced_until(salt, bytes, proven.end);
    let written = scan.end + scan.torn_bytes;
    // Up to 0.8.0, a seal cut the filler off.
    let mut last_entries = scan.frames.last().into_iter().flat_map(|frame| Entry::decode_all(frame.body));
    let is_sealed = last_entries.any(|entry| matches!(entry, Entry::Next(_)));
    let filled = if is_sealed { 0 } else { proven.filled };
    match u32::try_from(bad_blocks.end()) {
        Ok(end) if end > scan.end && !scan.ends_in_proof => Scan::synced_until(salt, bytes, end.max(written)),
        _ if format::is_ruined(salt, bytes, scan.end, filled) => {
            Scan::synced_until(salt, bytes, written.max(scan.end + Frame::size_with(0)))
        }
        _ => scan,
    }
}

/// Reads the better copy, and returns its entries in pieces. Only one copy is in memory at a time.
/// It must be intact if the other cannot be read.
fn open_checkpoints(disk: &dyn Disk, access: Access) -> Result<(Checkpoint, Vec<Vec<u8>>), OpenError> {
    let read = |name| -> Result<_, OpenError> {
        let (bytes, _) = read_durable(disk, name, access)?;
        Ok((CheckpointCopy::parse(name, &bytes)?, bytes))
    };
    let [first_name, second_name] = CHECKPOINTS;
    let (first, second) = (read(first_name).map(|(copy, _)| copy), read(second_name));
    let (other, (better, bytes)) = match (first, second) {
        (Ok(first), Ok((second, bytes))) if first.rank() > second.rank() => {
            drop(bytes);
            (second, read(first_name)?)
        }
        (Ok(first), Ok(second)) => (first, second),
        (Ok(first), Err(OpenError::Unreadable(..))) if first.is_intact() => {
            (CheckpointCopy::default(), read(first_name)?)
        }
        (Err(OpenError::Unreadable(..)), Ok(second)) if second.0.is_intact() => {
            (CheckpointCopy::default(), second)
        }
        (Err(error), _) | (_, Err(error)) => return Err(error),
    };
    Ok((Checkpoint::new(&better, &other), better.into_pieces(bytes)))
}

/// What the medium holds of a file, or nothing if there is no such file.
///
/// The page cache may hold more: bytes that a killed process never synced, which are synced here, and bytes
/// whose fsync failed, which no later fsync will write and which are dropped here.
fn read_durable(disk: &dyn Disk, name: &str, access: Access) -> Result<(Vec<u8>, BadBlocks), OpenError> {
    let mut bad_blocks = BadBlocks::default();
    let file = match disk.open(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok((Vec::new(), bad_blocks)),
        file => file?,
    };
    if access == Access::Write {
        file.sync()?;
    }
    file.forget_cache()?;
    let on_error = if access == Access::Write { OnError::Wait(disk) } else { OnError::Skip };
    let bytes = bad_blocks.read_whole(&*file, on_error);
    Ok((bytes.map_err(|error| OpenError::Unreadable(name.to_owned(), error))?, bad_blocks))
}
