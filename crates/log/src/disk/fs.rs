//! A real directory.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{Advice, FallocateFlags};

use super::{Disk, DiskFile};

/// A real directory, locked against other processes until this is dropped.
#[derive(Debug)]
pub struct FsDisk {
    path: PathBuf,
    /// Holds the lock. Locking the directory itself needs no room, and leaves nothing stale behind.
    directory: File,
    writable: bool,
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

    fn lock(path: &Path, writable: bool) -> io::Result<Self> {
        let directory = File::open(path).map_err(|error| name(path, error))?;
        if !directory.metadata()?.is_dir() {
            return Err(name(path, io::ErrorKind::NotADirectory.into()));
        }
        match if writable { directory.try_lock() } else { directory.try_lock_shared() } {
            Ok(()) => Ok(Self { path: path.to_owned(), directory, writable }),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("{} is in use by another process; stop that one first", path.display()),
            )),
            Err(TryLockError::Error(error)) => Err(name(path, error)),
        }
    }

    fn change<T>(&self, file: &str, change: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let path = self.path.join(file);
        let outcome =
            if self.writable { change(&path) } else { Err(io::ErrorKind::ReadOnlyFilesystem.into()) };
        outcome.map_err(|error| name(&path, error))
    }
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

impl Disk for FsDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn open(&self, file: &str) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.path.join(file);
        let opened = File::options().read(true).write(self.writable).open(&path);
        Ok(Arc::new(opened.map_err(|error| name(&path, error))?))
    }

    fn create(&self, file: &str) -> io::Result<Arc<dyn DiskFile>> {
        let create =
            |path: &Path| File::options().read(true).write(true).create(true).truncate(true).open(path);
        Ok(Arc::new(self.change(file, create)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change(from, |from| fs::rename(from, self.path.join(to)))
    }

    fn remove(&self, file: &str) -> io::Result<()> {
        self.change(file, |path| fs::remove_file(path))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn free_space(&self) -> io::Result<u64> {
        let space = rustix::fs::fstatvfs(&self.directory)?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }

    fn random(&self) -> u64 {
        rand::random()
    }
}

impl DiskFile for File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, position)
    }

    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, position)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(self, FallocateFlags::empty(), 0, size)?)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn forget_cache(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(self, 0, None, Advice::DontNeed)?)
    }
}
