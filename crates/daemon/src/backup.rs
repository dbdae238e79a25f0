//! Copies a node's directory as of one commit, without its keys.
//!
//! Invariants:
//! - The copy gets its name only once all of it is durable.
//! - It is marked as put back, so no way of restoring it goes unnoticed.
//! - It never takes the last room of the node's disk.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use procfs::process::Process;
use rille_log::{DiskFile, DiskSnapshot, FsDisk, is_reclaimed};
use rille_types::NodeDir;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::directory::{OWNER_ONLY, parent_of};
use crate::moves::keep_signs_of_move;
use crate::transfers::{LEFT_FREE, Shelf};

/// So much is written between two syncs. More would hold up the commits of a node on the same disk.
const PIECE: u64 = 2 << 20;

/// Each round copies what the node has written during the one before, so a copy that is faster than the node ends in a few.
const MOST_ROUNDS: u32 = 16;

/// An empty file that tells a draft from a finished backup with a draft's name.
const UNFINISHED: &str = "unfinished";

type LogFiles = BTreeMap<String, Arc<dyn DiskFile>>;

/// The files beside the log that are copied.
const SETTINGS: [fn(&NodeDir) -> PathBuf; 5] = [
    NodeDir::team_file,
    NodeDir::newcomer_file,
    NodeDir::revision_file,
    NodeDir::revoked_keys_file,
    NodeDir::name_file,
];

/// A backup that is not yet complete. Dropping it removes it.
pub struct Backup {
    source: NodeDir,
    draft: NodeDir,
    path: PathBuf,
    /// The room of the draft's disk that is kept for the node.
    left_free: u64,
    /// Tells the draft from one that was cut off.
    _lock: File,
}

impl Backup {
    /// Makes the directory `PATH.partial`, for a backup of `source` that is to be called `path`.
    pub fn begin(source: &NodeDir, path: &Path) -> Result<Self> {
        let path: PathBuf = std::path::absolute(path)?.components().collect();
        ensure!(path.symlink_metadata().is_err(), "it exists; choose another name");
        let home = parent_of(&path);
        let home = home.canonicalize().with_context(|| format!("cannot open {}", home.display()))?;
        if let Some(node) = home
            .ancestors()
            .find(|dir| NodeDir::new(dir).log().is_dir() && NodeDir::new(dir).name_file().exists())
        {
            anyhow::bail!("that is inside the node's directory {}; choose another", node.display());
        }
        let draft = path.with_added_extension("partial");
        keep_signs_of_move(&draft, Some(source))?;
        let lock = take_draft(&draft).with_context(|| draft.display().to_string())?;
        let mut left_free = 0;
        for dir in [source.path().to_owned(), source.log(), source.files()].iter().filter(|dir| dir.exists())
        {
            left_free = left_free.max(if may_share_disk(dir, &draft)? { LEFT_FREE } else { 0 });
        }
        Ok(Self { source: source.clone(), draft: NodeDir::new(draft), path, left_free, _lock: lock })
    }

    /// Copies the log, and then the files, which may be newer. `progress` gets the bytes so far, and about how many there are.
    ///
    /// If the node [takes back](is_reclaimed) a segment that is still to be copied, the copy becomes that of a newer `snapshot`.
    pub fn copy(
        &self,
        snapshot: impl Fn() -> Result<DiskSnapshot>,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<()> {
        let (Self { source, draft, .. }, mut log) = (self, snapshot()?.into_files());
        ensure!(!log.is_empty(), "{} holds no log", source.log().display());
        let (shelf, mut done) = (Shelf(source.files()), 0);
        let total = log.values().map(|file| file.size()).sum::<io::Result<u64>>()? + shelf.bytes()?;
        self.check_room(total)?;
        let mut copy = |from: &mut dyn Read, to: &Path| -> Result<()> {
            let mut file = File::options().write(true).create_new(true).mode(OWNER_ONLY).open(to)?;
            let mut piece = Vec::new();
            while from.take(PIECE).read_to_end(&mut piece)? > 0 {
                self.check_room(piece.len() as u64)?;
                file.write_all(&piece).and_then(|()| file.sync_data())?;
                done += piece.len() as u64;
                progress(done, total.max(done));
                piece.clear();
            }
            Ok(file.sync_all()?)
        };
        let mut copy = |from: &mut dyn Read, to: PathBuf| {
            copy(from, &to)
                .with_context(|| format!("cannot copy {}", to.file_name().unwrap_or_default().display()))
        };

        make_dir(&draft.log())?;
        for round in 1.. {
            let mut is_whole = true;
            for (name, file) in log {
                match copy(&mut Reader { file, position: 0 }, draft.log().join(name)) {
                    Err(error) if error.downcast_ref().is_some_and(is_reclaimed) => is_whole = false,
                    copied => copied?,
                }
            }
            if is_whole {
                break;
            }
            ensure!(
                round < MOST_ROUNDS,
                "the node's disk is full, and the node replaces its log faster than it is copied"
            );
            log = self.still_to_copy(snapshot()?.into_files())?;
        }
        rille_log::mark_restored(&FsDisk::open(draft.log())?)?;

        make_dir(&draft.files())?;
        shelf.visit_files(|name, bytes| copy(bytes, draft.files().join(name)))?;
        for file in SETTINGS {
            if file(source).try_exists()? {
                copy(&mut File::open(file(source))?, file(draft))?;
            }
        }
        Ok(sync_dir(&draft.files()).and_then(|()| sync_dir(draft.path()))?)
    }

    /// Keeps the copied segments that a `newer` snapshot has at the same length, and so with the same bytes. Returns its other files.
    fn still_to_copy(&self, mut newer: LogFiles) -> io::Result<LogFiles> {
        for copied in fs::read_dir(self.draft.log())? {
            let copied = copied?;
            let (name, size) = (copied.file_name().to_string_lossy().into_owned(), copied.metadata()?.len());
            if name.ends_with(".log") && newer.get(&name).map(|file| file.size()).transpose()? == Some(size) {
                newer.remove(&name);
            } else {
                fs::remove_file(copied.path())?;
            }
        }
        Ok(newer)
    }

    /// Where it lies until it is finished.
    pub fn draft(&self) -> &NodeDir {
        &self.draft
    }

    /// Gives it its name.
    pub fn finish(self) -> Result<()> {
        keep_signs_of_move(&self.path, Some(&self.source))?;
        fs::remove_file(self.draft.path().join(UNFINISHED))?;
        sync_dir(self.draft.path())?;
        fs::rename(self.draft.path(), &self.path)?;
        Ok(sync_dir(parent_of(&self.path))?)
    }

    fn check_room(&self, bytes: u64) -> Result<()> {
        let disk = rustix::fs::statvfs(self.draft.path())?;
        let room = (disk.f_bavail * disk.f_frsize).saturating_sub(self.left_free);
        ensure!(bytes <= room, "it needs {bytes} more bytes, and that disk can spare {room}");
        Ok(())
    }
}

impl Drop for Backup {
    fn drop(&mut self) {
        fs::remove_dir_all(self.draft.path()).ok();
    }
}

/// Makes and locks the directory of a draft. What a backup that was cut off has left there is removed.
fn take_draft(path: &Path) -> Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let (lock, draft) = (File::open(path)?, NodeDir::new(path));
    ensure!(lock.try_lock().is_ok(), "another backup is writing it");
    let left = fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    let (mark, folders) = (path.join(UNFINISHED), [draft.log(), draft.files()]);
    let is_own =
        |it: &PathBuf| *it == mark || folders.contains(it) || SETTINGS.iter().any(|file| file(&draft) == *it);
    let is_draft = (left.is_empty() || left.contains(&mark)) && left.iter().all(is_own) && !path.is_symlink();
    ensure!(
        is_draft,
        "it is in the way, and no backup has made it, or one has finished it; move or remove it"
    );
    File::create(&mark)?;
    for it in left.into_iter().filter(|it| *it != mark) {
        if folders.contains(&it) { fs::remove_dir_all(it) } else { fs::remove_file(it) }?;
    }
    Ok(lock)
}

/// A stacked file system, such as an overlay, has a device of its own, and the size of the one that it writes to.
fn may_share_disk(one: &Path, other: &Path) -> Result<bool> {
    let size = |path| rustix::fs::statvfs(path).map(|disk| disk.f_blocks * disk.f_frsize);
    Ok(device_of(one)? == device_of(other)? || size(one)? == size(other)?)
}

/// That of the mount, which the subvolumes of a Btrfs share, unlike the one that `stat` gives.
fn device_of(path: &Path) -> Result<String> {
    let id = statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID)?.stx_mnt_id;
    let mount = Process::myself()?.mountinfo()?.into_iter().find(|mount| mount.mnt_id as u64 == id);
    Ok(mount.map(|mount| mount.majmin).unwrap_or_default())
}

fn make_dir(path: &Path) -> io::Result<()> {
    DirBuilder::new().mode(0o700).create(path)
}

fn sync_dir(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Reads a file of the log from its start. A block that cannot be read comes as zeros, which a check shows as damage.
struct Reader {
    file: Arc<dyn DiskFile>,
    position: u64,
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = (self.file.size()? - self.position).min(buffer.len() as u64);
        rille_log::read_past_bad_blocks(&*self.file, self.position, &mut buffer[..count as usize])?;
        self.position += count;
        Ok(count as usize)
    }
}
