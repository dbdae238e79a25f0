//! A seeded disk in memory, with the faults of a real one.

mod archive;
mod file;
mod handle;
mod medium;
mod spill;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::{Disk, DiskFile, FileTimes};
pub use archive::Archive;
use file::{BLOCK, SimFile};
use handle::Handle;

/// Contents beyond this move to the archive, oldest first, so that a simulated shift fits in memory.
const RESIDENT_BYTES: usize = 64 << 20;
/// The free space of a disk without a capacity.
const UNLIMITED: u64 = 1 << 50;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

type Names = BTreeMap<String, Arc<Mutex<SimFile>>>;

/// One atomic change to the directory.
struct NameChange {
    unlink: Option<String>,
    link: Option<(String, Arc<Mutex<SimFile>>)>,
}

impl NameChange {
    fn apply(&self, names: &mut Names) {
        if let Some(name) = &self.unlink {
            names.remove(name);
        }
        names.extend(self.link.clone());
    }
}

#[derive(Default)]
struct Faults {
    fail_write: bool,
    fail_sync: bool,
    lying_sync: bool,
    /// Operations that may still succeed before the machine halts.
    halt_in: Option<u64>,
    halted: bool,
    /// Opens that fail before one succeeds.
    failing_opens: u64,
}

struct State {
    names: Names,
    durable_names: Names,
    unsynced: Vec<NameChange>,
    /// Counts power cuts, so that files opened before one are dead after it.
    boot: u64,
    /// How often the files have been copied, which stands for all their times.
    copies: u64,
    /// How often they have been given an owner, and how often they had when a name last changed.
    touches: u64,
    touches_at_naming: u64,
    /// How many files have been made.
    files_made: u64,
    keeps_times: bool,
    sets_aside: bool,
    fails_writes: bool,
    capacity: Option<u64>,
    /// The chance that another program takes all free room just before an operation.
    greed: f64,
    /// The files that a snapshot of the file system has, which keep their room when they are removed.
    frozen: Vec<Arc<Mutex<SimFile>>>,
    most_files: Option<usize>,
    faults: Faults,
    random: Pcg64Mcg,
    device_bytes: u64,
    syncs: u64,
    /// Those of a file's contents.
    file_syncs: u64,
    read_bytes: u64,
    archive: Archive,
    archiving: Option<JoinHandle<()>>,
}

impl State {
    /// Accounts for an operation that changes the disk.
    fn operate(&mut self) -> io::Result<()> {
        if self.greed > 0.0 && self.random.random_bool(self.greed) {
            self.capacity = Some(self.used());
        }
        match &mut self.faults.halt_in {
            Some(0) => self.faults.halted = true,
            Some(left) => *left -= 1,
            None => {}
        }
        if self.faults.halted { Err(io::Error::other("the simulated machine has halted")) } else { Ok(()) }
    }

    fn change_names(&mut self, change: NameChange) {
        change.apply(&mut self.names);
        self.unsynced.push(change);
        self.touches_at_naming = self.touches;
    }

    fn file(&self, name: &str) -> io::Result<Arc<Mutex<SimFile>>> {
        self.names.get(name).cloned().ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn used(&self) -> u64 {
        let is_removed = |file: &&Arc<_>| !self.names.values().any(|named| Arc::ptr_eq(named, file));
        self.names
            .values()
            .chain(self.frozen.iter().filter(is_removed))
            .map(|file| lock(file).capacity())
            .sum()
    }

    fn free(&self) -> u64 {
        self.capacity.map_or(UNLIMITED, |capacity| capacity.saturating_sub(self.used()))
    }

    /// The part of `wanted` that a file's size can reach.
    fn reachable(&self, file: &Mutex<SimFile>, wanted: u64) -> u64 {
        let owned = lock(file).capacity();
        if wanted <= owned { wanted } else { wanted.min(owned + self.free() / BLOCK as u64 * BLOCK as u64) }
    }

    /// Goes on beside the simulation, which cannot tell where contents are kept.
    fn archive_old_files(&mut self) {
        if let Some(Err(panic)) = self.archiving.take().map(JoinHandle::join) {
            std::panic::resume_unwind(panic);
        }
        let mut resident = 0;
        let is_old = |file: &&Arc<Mutex<SimFile>>| {
            let bytes = lock(file).medium.resident_bytes();
            resident += bytes;
            bytes > 0 && resident > RESIDENT_BYTES
        };
        let old: Vec<_> = self.names.values().rev().filter(is_old).cloned().collect();
        if !old.is_empty() {
            let archive = self.archive.clone();
            self.archiving = Some(std::thread::spawn(move || old.iter().for_each(|file| archive.take(file))));
        }
    }
}

/// A simulated directory. The same seed and calls give the same result. Clones are the same disk.
#[derive(Clone)]
pub struct SimDisk {
    state: Arc<Mutex<State>>,
}

impl SimDisk {
    /// An empty disk without a limit on its size.
    pub fn new(seed: u64) -> Self {
        Self::sharing(seed, &Archive::default())
    }

    /// The same, for one of several disks that will hold much the same bytes. They then take less of the host's room.
    pub fn sharing(seed: u64, archive: &Archive) -> Self {
        Self::holding(Names::new(), None, Pcg64Mcg::seed_from_u64(seed), archive)
    }

    fn holding(names: Names, capacity: Option<u64>, random: Pcg64Mcg, archive: &Archive) -> Self {
        let state = State {
            durable_names: names.clone(),
            names,
            unsynced: Vec::new(),
            boot: 0,
            copies: 0,
            touches: 0,
            touches_at_naming: 0,
            files_made: 0,
            keeps_times: false,
            sets_aside: false,
            fails_writes: false,
            capacity,
            greed: 0.0,
            frozen: Vec::new(),
            most_files: None,
            faults: Faults::default(),
            random,
            device_bytes: 0,
            syncs: 0,
            file_syncs: 0,
            read_bytes: 0,
            archive: archive.clone(),
            archiving: None,
        };
        Self { state: Arc::new(Mutex::new(state)) }
    }

    /// Cuts the power and restores it. Whatever was not synced is kept, lost or torn, as `seed` decides.
    /// Open files stop working, and faults that were waiting are called off.
    pub fn crash(&self, seed: u64) {
        let state = &mut *lock(&self.state);
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        for change in state.unsynced.drain(..) {
            if random.random() {
                change.apply(&mut state.durable_names);
            }
        }
        state.names = state.durable_names.clone();
        for file in state.names.values() {
            lock(file).crash(&mut random, state.file_syncs);
        }
        state.boot += 1;
        state.faults = Faults { lying_sync: state.faults.lying_sync, ..Faults::default() };
    }

    /// A separate disk that holds what is durable on this one, with the same capacity. Contents are shared. Like a disk
    /// image, it cannot be told from the original.
    pub fn snapshot(&self) -> Self {
        let state = lock(&self.state);
        let copy = |file: &Mutex<SimFile>| Arc::new(Mutex::new(lock(file).snapshot()));
        let names = state.durable_names.iter().map(|(name, file)| (name.clone(), copy(file))).collect();
        let image = Self::holding(names, state.capacity, state.random.clone(), &state.archive);
        lock(&image.state).copies = state.copies;
        lock(&image.state).touches = state.touches;
        lock(&image.state).touches_at_naming = state.touches_at_naming;
        lock(&image.state).files_made = state.files_made;
        lock(&image.state).keeps_times = state.keeps_times;
        lock(&image.state).sets_aside = state.sets_aside;
        image
    }

    /// A [`snapshot`](Self::snapshot) that is made file by file, so that each has new times.
    pub fn copy_files(&self) -> Self {
        let copy = self.snapshot();
        lock(&copy.state).copies += 1;
        copy
    }

    /// Changes nothing but the files' times of change, as `chown -R` does.
    pub fn touch(&self) {
        lock(&self.state).touches += 1;
    }

    /// Lets modification times be set from now on, so that the log keeps a stamp.
    pub fn keep_times(&self) {
        lock(&self.state).keeps_times = true;
    }

    /// Lets room be set aside beyond a file's end from now on, and a file have a hole.
    pub fn allow_set_aside(&self) {
        lock(&self.state).sets_aside = true;
    }

    /// Limits the total size of the files. A capacity of [`used`](Self::used) or less is a full disk.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        lock(&self.state).capacity = bytes;
    }

    /// Has another program take all free room before any operation, with this chance.
    pub fn set_greed(&self, chance: f64) {
        lock(&self.state).greed = chance;
    }

    /// Takes a snapshot of the file system, so that today's files keep their room when they are removed, or deletes that.
    pub fn set_frozen(&self, is_frozen: bool) {
        let state = &mut *lock(&self.state);
        state.frozen = state.names.values().filter(|_| is_frozen).cloned().collect();
    }

    /// Limits the number of files.
    pub fn set_most_files(&self, count: usize) {
        lock(&self.state).most_files = Some(count);
    }

    /// The total size of the files, in whole blocks.
    pub fn used(&self) -> u64 {
        lock(&self.state).used()
    }

    /// Makes the next write fail part of the way through.
    pub fn fail_next_write(&self) {
        lock(&self.state).faults.fail_write = true;
    }

    /// Makes every write fail part of the way through, also after a power cut, or ends that.
    pub fn set_failing_writes(&self, failing: bool) {
        lock(&self.state).fails_writes = failing;
    }

    /// Makes the next fsync of a file fail as on Linux: reads still show the data that did not reach the
    /// medium, and a later fsync succeeds without writing it.
    pub fn fail_next_sync(&self) {
        lock(&self.state).faults.fail_sync = true;
    }

    /// Makes reads of a file fail if they touch `bytes`, also after a power cut. They work again once the log has
    /// [paused](Disk::pause) for `time`, or after [`mend_reads`](Self::mend_reads).
    pub fn fail_reads(&self, name: &str, bytes: Range<u64>, time: Duration) -> io::Result<()> {
        let file = lock(&self.state).file(name)?;
        lock(&file).unreadable.push((bytes, time));
        Ok(())
    }

    /// Makes so many opens of a file fail.
    pub fn fail_opens(&self, count: u64) {
        lock(&self.state).faults.failing_opens = count;
    }

    /// Ends all failures of reads and opens.
    pub fn mend_reads(&self) {
        self.fail_opens(0);
        self.pause(Duration::MAX);
    }

    /// Lets this many more writes, syncs and changes of names succeed. All later ones fail without effect,
    /// until [`crash`](Self::crash) or [`resume`](Self::resume).
    pub fn halt_after(&self, operations: u64) {
        lock(&self.state).faults.halt_in = Some(operations);
    }

    /// Whether an operation has failed because of [`halt_after`](Self::halt_after).
    pub fn halted(&self) -> bool {
        lock(&self.state).faults.halted
    }

    /// Ends a halt and keeps the page cache, as if only the process had been killed.
    pub fn resume(&self) {
        let faults = &mut lock(&self.state).faults;
        (faults.halt_in, faults.halted) = (None, false);
    }

    /// Makes the fsync of a file succeed and do nothing, to show that a checker notices.
    pub fn set_lying_sync(&self, lying: bool) {
        lock(&self.state).faults.lying_sync = lying;
    }

    /// Flips `bits` in one byte of a file.
    pub fn flip_bits(&self, name: &str, position: u64, bits: u8) -> io::Result<()> {
        let file = lock(&self.state).file(name)?;
        lock(&file).flip(position, bits);
        Ok(())
    }

    /// Flips one bit of a stored byte that `seed` picks among those that are not blank, since those are mostly
    /// room set aside. Returns the file and the position, or `None` if it found nothing to damage.
    pub fn damage(&self, seed: u64) -> Option<(String, u64)> {
        let state = lock(&self.state);
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let total = state.used();
        (0..total.min(100_000)).find_map(|_| {
            let mut position = random.random_range(0..total);
            let (name, file) = state.names.iter().find(|(_, file)| {
                position.checked_sub(lock(file).size).map(|beyond| position = beyond).is_none()
            })?;
            let (mut file, mut byte) = (lock(file), [0]);
            file.medium.read(position, &mut byte);
            (!crate::format::is_blank(byte[0])).then(|| {
                file.flip(position, 1 << random.random_range(0..8));
                (name.clone(), position)
            })
        })
    }

    /// Bytes written to the device: 4 KiB for each block, size or directory that an fsync had to write.
    pub fn device_bytes(&self) -> u64 {
        lock(&self.state).device_bytes
    }

    /// How often a file or the directory has been synced.
    pub fn syncs(&self) -> u64 {
        lock(&self.state).syncs
    }

    /// The bytes that reads have asked for.
    pub fn read_bytes(&self) -> u64 {
        lock(&self.state).read_bytes
    }

    fn handle(&self, state: &State, file: Arc<Mutex<SimFile>>) -> Arc<dyn DiskFile> {
        Arc::new(Handle { state: self.state.clone(), boot: state.boot, file })
    }
}

impl Disk for SimDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.state).names.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = lock(&self.state);
        if let Some(left) = state.faults.failing_opens.checked_sub(1) {
            state.faults.failing_opens = left;
            return Err(io::Error::other("simulated lack of file descriptors"));
        }
        Ok(self.handle(&state, state.file(name)?))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = lock(&self.state);
        state.operate()?;
        if state.most_files.is_some_and(|most| state.names.len() >= most) && !state.names.contains_key(name) {
            return Err(ErrorKind::StorageFull.into());
        }
        state.archive_old_files();
        let file = Arc::new(Mutex::new(SimFile::default()));
        lock(&file).number = state.files_made;
        lock(&file).touches = state.touches;
        state.files_made += 1;
        state.change_names(NameChange { unlink: None, link: Some((name.to_owned(), file.clone())) });
        Ok(self.handle(&state, file))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = lock(&self.state);
        state.operate()?;
        let link = Some((to.to_owned(), state.file(from)?));
        state.change_names(NameChange { unlink: Some(from.to_owned()), link });
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = lock(&self.state);
        state.operate()?;
        state.file(name)?;
        state.change_names(NameChange { unlink: Some(name.to_owned()), link: None });
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let state = &mut *lock(&self.state);
        state.operate()?;
        state.syncs += 1;
        state.device_bytes += if state.unsynced.is_empty() { 0 } else { BLOCK as u64 };
        for change in state.unsynced.drain(..) {
            change.apply(&mut state.durable_names);
        }
        Ok(())
    }

    fn times(&self, name: &str) -> io::Result<FileTimes> {
        let state = lock(&self.state);
        let file = if name == "." { Arc::default() } else { state.file(name)? };
        let SimFile { number, modified, touches, .. } = *lock(&file);
        let touches = if name == "." { state.touches_at_naming } else { touches };
        Ok(FileTimes {
            modified: modified.unwrap_or(state.copies + touches),
            changed: state.copies + state.touches,
            born: Some((state.copies << 32) + number),
        })
    }

    fn times_above(&self) -> io::Result<Vec<FileTimes>> {
        Ok(Vec::new())
    }

    fn set_modified(&self, name: &str, time: Duration) -> io::Result<()> {
        let state = lock(&self.state);
        if !state.keeps_times {
            return Err(ErrorKind::Unsupported.into());
        }
        lock(&*state.file(name)?).modified = Some(time.as_nanos() as u64);
        Ok(())
    }

    fn sync_times(&self, name: &str) -> io::Result<()> {
        let state = &mut *lock(&self.state);
        state.operate()?;
        state.syncs += 1;
        lock(&*state.file(name)?).sync_times();
        Ok(())
    }

    fn free_space(&self) -> io::Result<u64> {
        Ok(lock(&self.state).free())
    }

    fn free_files(&self) -> io::Result<u64> {
        let state = lock(&self.state);
        Ok(state.most_files.map_or(u64::MAX, |most| most.saturating_sub(state.names.len()) as u64))
    }

    fn random(&self) -> u64 {
        lock(&self.state).random.random()
    }

    fn pause(&self, time: Duration) {
        for file in lock(&self.state).names.values() {
            lock(file).unreadable.retain_mut(|(_, left)| {
                *left = left.saturating_sub(time);
                !left.is_zero()
            });
        }
    }
}
