//! A real directory.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use rustix::fs::{Advice, AtFlags, CWD, FallocateFlags, IFlags, SeekFrom, StatxFlags, Timespec, Timestamps};

use super::journal::is_unjournalled;
use super::turns::in_turn;
use super::{Disk, DiskFile, FileTimes, HeldBlocks};

/// The least time between two syncs that nobody waits for. Each wears the flash as a small commit does.
const LAZY_SYNC_PAUSE: Duration = Duration::from_secs(1);

/// A real directory, locked against other processes until this is dropped.
#[derive(Debug)]
pub struct FsDisk {
    /// Holds the lock. Locking the directory itself needs no room, and leaves nothing stale behind.
    directory: FsFile,
    writable: bool,
    harmless: Vec<HarmlessChange>,
    harmless_above: Vec<u64>,
    lazy_syncs: OnceLock<SyncSender<LazySync>>,
    frees: OnceLock<SyncSender<()>>,
    /// The files that renames have replaced since the names were synced.
    replaced: Mutex<Vec<HeldBlocks>>,
}

/// A file whose contents are to be synced, and one whose times are.
type LazySync = (PathBuf, Option<PathBuf>);

/// A new change time that is known to stand for nothing but a file's owner, mode or links.
#[derive(Clone, Debug)]
pub struct HarmlessChange {
    /// The file's name in the directory, which itself is ".".
    pub file: String,
    /// Its change time before.
    pub from: u64,
    /// The one that it has now.
    pub to: u64,
}

/// An open file or directory, with the name that the next process will look for.
#[derive(Debug)]
struct FsFile {
    file: File,
    path: PathBuf,
    /// Its device and inode.
    identity: (u64, u64),
}

impl FsFile {
    fn open(path: &Path, options: &OpenOptions) -> io::Result<Self> {
        let file = options.open(path)?;
        let found = file.metadata()?;
        Ok(Self { file, path: path.to_owned(), identity: (found.dev(), found.ino()) })
    }

    /// Sets its times as a write does. One that is changed alone is a [sign of a restore](crate::Witness).
    fn touch(&self) -> io::Result<()> {
        let now = Timespec { tv_sec: 0, tv_nsec: rustix::fs::UTIME_NOW };
        Ok(rustix::fs::futimens(&self.file, &Timestamps { last_access: now, last_modification: now })?)
    }

    /// Linux goes on writing and syncing a file that has lost its name, though nobody could find it after a restart.
    fn check_name(&self) -> io::Result<()> {
        match fs::metadata(&self.path) {
            Ok(found) if (found.dev(), found.ino()) == self.identity => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(name(&self.path, error)),
            _ => Err(name(&self.path, io::Error::other("it was deleted, moved or replaced while in use"))),
        }
    }
}

impl FsDisk {
    /// Opens the directory, creating it if need be. Fails with [`io::ErrorKind::ResourceBusy`] if it is in use.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        std::path::absolute(path)
            .and_then(|path| create_durably(&path))
            .map_err(|error| name(path, error))?;
        Self::lock(path, true)
    }

    /// Opens a directory that no node is using. Nothing in it can be changed through the result.
    pub fn open_read_only(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::lock(path.as_ref(), false)
    }

    /// The same, but only to [void the witnesses](crate::void_witnesses), which disturbs no reader.
    pub fn open_beside_readers(path: impl AsRef<Path>) -> io::Result<Self> {
        let mut disk = Self::open_read_only(path)?;
        disk.writable = true;
        Ok(disk)
    }

    /// Has these changes count as no sign of a restore.
    pub fn overlooking(mut self, harmless: Vec<HarmlessChange>) -> Self {
        self.harmless = harmless;
        self
    }

    /// Has these change times of the directories above count as no sign of a move.
    pub fn overlooking_above(mut self, harmless_above: Vec<u64>) -> Self {
        self.harmless_above = harmless_above;
        self
    }

    /// Opens a directory without a lock, for a [snapshot](super::DiskSnapshot). Nothing in it can be changed through the result.
    pub fn open_beside_node(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        let directory = FsFile::open(path, File::options().read(true)).map_err(|error| name(path, error))?;
        if !directory.file.metadata()?.is_dir() {
            return Err(name(path, io::ErrorKind::NotADirectory.into()));
        }
        Ok(Self {
            directory,
            writable: false,
            harmless: Vec::new(),
            harmless_above: Vec::new(),
            lazy_syncs: OnceLock::new(),
            frees: OnceLock::new(),
            replaced: Mutex::default(),
        })
    }

    fn lock(path: &Path, writable: bool) -> io::Result<Self> {
        let mut disk = Self::open_beside_node(path)?;
        disk.writable = writable;
        match if writable { disk.directory.file.try_lock() } else { disk.directory.file.try_lock_shared() } {
            Ok(()) => Ok(disk),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("{} is in use by another process; stop that one first", path.display()),
            )),
            Err(TryLockError::Error(error)) => Err(name(path, error)),
        }
    }

    fn change<T>(&self, file: &str, change: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let path = self.directory.path.join(file);
        let outcome =
            if self.writable { change(&path) } else { Err(io::ErrorKind::ReadOnlyFilesystem.into()) };
        outcome.map_err(|error| name(&path, error))
    }
}

/// Closing would not do: a child that another thread has forked has the descriptor until it executes its program.
impl Drop for FsDisk {
    fn drop(&mut self) {
        self.directory.file.unlock().ok();
    }
}

impl FileTimes {
    /// Those of a real file or directory.
    pub fn of(path: &Path) -> io::Result<Self> {
        let found = fs::metadata(path).map_err(|error| name(path, error))?;
        let time = |seconds: i64, nanos| seconds.wrapping_mul(1_000_000_000).wrapping_add(nanos) as u64;
        let born = found.created().ok().and_then(|born| born.duration_since(std::time::UNIX_EPOCH).ok());
        Ok(Self {
            modified: time(found.mtime(), found.mtime_nsec()),
            changed: time(found.ctime(), found.ctime_nsec()),
            born: born.map(|born| born.as_nanos() as u64),
        })
    }

    /// Those of the directories that a real one lies in, from the nearest on. What a container has above its volume is not
    /// among them: it is new at each start, and no move of the volume shows in it.
    pub fn above(path: &Path) -> io::Result<Vec<Self>> {
        let path = path.canonicalize()?;
        let pairs = path.ancestors().zip(path.ancestors().skip(1));
        pairs
            .take_while(|(child, parent)| lies_in(child, parent).unwrap_or(false))
            .map(|(_, parent)| Self::of(parent))
            .collect()
    }
}

/// Whether a directory is its parent's in their file system, and not only mounted there.
fn lies_in(child: &Path, parent: &Path) -> io::Result<bool> {
    let stat = |path| rustix::fs::statx(CWD, path, AtFlags::empty(), StatxFlags::INO | StatxFlags::MNT_ID);
    let (inner, outer) = (stat(child)?, stat(parent)?);
    // The systemd unit mounts the node's directory on itself. The parent's entry has the inode that lies under a mount.
    let is_listed =
        || io::Result::Ok(fs::read_dir(parent)?.flatten().any(|entry| entry.ino() == inner.stx_ino));
    Ok((inner.stx_dev_major, inner.stx_dev_minor) == (outer.stx_dev_major, outer.stx_dev_minor)
        && (inner.stx_mnt_id == outer.stx_mnt_id || is_listed()?))
}

fn name(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// A new directory survives a power cut only once its parent is synced.
fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.exists()) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(path)?;
    File::open(parent)?.sync_all()
}

/// Starts a thread that does the jobs it is sent, and ends with the sender. One can wait.
fn start_worker<T: Send + 'static>(name: &str, job: impl Fn(T) + Send + 'static) -> SyncSender<T> {
    let (sender, jobs) = mpsc::sync_channel(1);
    // Without the thread, the kernel's write-back does the same later.
    std::thread::Builder::new().name(name.into()).spawn(move || jobs.into_iter().for_each(job)).ok();
    sender
}

fn sync_lazily((contents, times): LazySync) {
    File::open(contents).and_then(|file| in_turn(|| file.sync_data())).ok();
    times.iter().try_for_each(|path| in_turn(|| File::open(path)?.sync_all())).ok();
    std::thread::sleep(LAZY_SYNC_PAUSE);
}

impl Disk for FsDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(&self.directory.path)?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn open(&self, file: &str) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.directory.path.join(file);
        let opened = FsFile::open(&path, File::options().read(true).write(self.writable));
        Ok(Arc::new(opened.map_err(|error| name(&path, error))?))
    }

    fn create(&self, file: &str) -> io::Result<Arc<dyn DiskFile>> {
        let create = |path: &Path| {
            let _held = HeldBlocks::of(path);
            FsFile::open(path, File::options().read(true).write(true).create(true).truncate(true))
        };
        let file = self.change(file, create)?;
        // Btrfs would take a new block for each commit, and a full disk has none.
        let set_flag = |flags| rustix::fs::ioctl_setflags(&file.file, flags | IFlags::NOCOW);
        if file.copies_on_write() && rustix::fs::ioctl_getflags(&file.file).and_then(set_flag).is_ok() {
            file.touch()?;
        }
        Ok(Arc::new(file))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let to = self.directory.path.join(to);
        self.change(from, |from| {
            let held = HeldBlocks::of(&to);
            fs::rename(from, &to).map(|()| self.replaced.lock().expect("no holder panics").extend(held))
        })
    }

    fn remove(&self, file: &str) -> io::Result<()> {
        self.change(file, |path| {
            let _held = HeldBlocks::of(path);
            fs::remove_file(path)
        })
    }

    fn reclaim(&self, names: &[String], is_needed: bool) {
        let open_and_remove = |path: &Path| {
            let opened = (HeldBlocks::of(path), File::options().write(true).open(path));
            fs::remove_file(path).map(|()| opened)
        };
        let empty = |name: &String| {
            let (held, file) = self.change(name, open_and_remove).ok()?;
            // A snapshot that marks it from now on finds that it has gone, and starts over. One with another name is somebody's copy.
            let may_go = |file: &File| {
                (is_needed || file.try_lock().is_ok())
                    && file.metadata().is_ok_and(|found| found.nlink() == 0)
            };
            file.ok().filter(may_go).map(|file| file.set_len(0));
            held
        };
        // All go before any is synced. With a journal, the first sync then does the work of all.
        drop(Vec::from_iter(names.iter().filter_map(empty)));
    }

    fn free_soon(&self) {
        let path = self.directory.path.clone();
        let sync = move |()| drop(File::open(&path).map(rustix::fs::syncfs));
        self.frees.get_or_init(|| start_worker("free", sync)).try_send(()).ok();
    }

    fn sync_names(&self) -> io::Result<()> {
        let _replaced = std::mem::take(&mut *self.replaced.lock().expect("no holder panics"));
        in_turn(|| self.directory.file.sync_all())?;
        self.directory.check_name()
    }

    fn sync_soon(&self, contents: &str, times: Option<&str>) {
        let path = |file| self.directory.path.join(file);
        self.lazy_syncs
            .get_or_init(|| start_worker("lazy-sync", sync_lazily))
            .try_send((path(contents), times.map(path)))
            .ok();
    }

    fn times(&self, file: &str) -> io::Result<FileTimes> {
        let times = FileTimes::of(&self.directory.path.join(file))?;
        let harmless = self.harmless.iter().find(|change| change.file == file && change.to == times.changed);
        Ok(harmless.map_or(times, |change| FileTimes { changed: change.from, ..times }))
    }

    fn times_above(&self) -> io::Result<Vec<FileTimes>> {
        let overlook = |times: FileTimes| match self.harmless_above.contains(&times.changed) {
            true => FileTimes { changed: times.modified, ..times },
            false => times,
        };
        Ok(FileTimes::above(&self.directory.path)?.into_iter().map(overlook).collect())
    }

    fn set_modified(&self, file: &str, time: Duration) -> io::Result<()> {
        let time = Timespec::try_from(time).map_err(io::Error::other)?;
        let times = Timestamps { last_access: time, last_modification: time };
        self.change(file, |path| Ok(rustix::fs::utimensat(CWD, path, &times, AtFlags::empty())?))
    }

    fn sync_times(&self, file: &str) -> io::Result<()> {
        in_turn(|| File::open(self.directory.path.join(file))?.sync_all())
    }

    fn free_space(&self) -> io::Result<u64> {
        let space = rustix::fs::fstatvfs(&self.directory.file)?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }

    fn free_files(&self) -> io::Result<u64> {
        let space = rustix::fs::fstatvfs(&self.directory.file)?;
        // A file system that makes inodes as it needs them counts none.
        Ok(if space.f_files == 0 { u64::MAX } else { space.f_favail })
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn pause(&self, time: Duration) {
        std::thread::sleep(time);
    }
}

impl DiskFile for FsFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn allocated(&self) -> io::Result<u64> {
        let found = self.file.metadata()?;
        Ok(found.len().min(found.blocks() * 512))
    }

    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, position)
    }

    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, position)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(&self.file, FallocateFlags::empty(), 0, size)?)
    }

    fn set_aside(&self, range: Range<u64>) -> io::Result<()> {
        let outcome = rustix::fs::fallocate(
            &self.file,
            FallocateFlags::KEEP_SIZE,
            range.start,
            range.end - range.start,
        );
        self.touch()?;
        Ok(outcome?)
    }

    /// Without a journal, `e2fsck` clears the whole of a written extent that ends beyond the length.
    fn prepare_append(&self, Range { start, end }: Range<u64>) -> io::Result<()> {
        if end <= self.size()? || !is_unjournalled(&self.file) {
            return Ok(());
        }
        // The write finds out for itself if there is no room. Without extents there is neither this call nor the danger.
        let is_longer =
            rustix::fs::fallocate(&self.file, FallocateFlags::empty(), start, end - start).is_ok();
        if is_longer { in_turn(|| self.file.sync_all()) } else { Ok(()) }
    }

    fn is_hole(&self, position: u64) -> io::Result<bool> {
        Ok(rustix::fs::seek(&self.file, SeekFrom::Hole(position))? == position)
    }

    fn capacity(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.blocks() * 512)
    }

    fn copies_on_write(&self) -> bool {
        const BTRFS_SUPER_MAGIC: u32 = 0x9123_683e;
        rustix::fs::fstatfs(&self.file).is_ok_and(|found| found.f_type as u32 == BTRFS_SUPER_MAGIC)
            && rustix::fs::ioctl_getflags(&self.file).is_ok_and(|flags| !flags.contains(IFlags::NOCOW))
    }

    fn sync(&self) -> io::Result<()> {
        in_turn(|| self.file.sync_data())?;
        self.check_name()
    }

    fn mark_in_use(&self) {
        self.file.try_lock_shared().ok();
    }

    fn forget_cache(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_the_descriptor_does_not_keep_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FsDisk::open(&directory).unwrap();
        let _as_in_a_forked_child = disk.directory.file.try_clone().unwrap();
        drop(disk);
        FsDisk::open(&directory).unwrap();
    }
}
