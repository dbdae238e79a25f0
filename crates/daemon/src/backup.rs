//! Copies a node's directory as of one commit, without its keys.
//!
//! Invariants:
//! - The copy gets its name only once all of it is durable.
//! - It is marked as put back, so no way of restoring it goes unnoticed.
//! - It never takes the last room of the node's disk.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rille_log::{DiskFile, DiskSnapshot, FsDisk};
use rille_types::NodeDir;

use crate::directory::{OWNER_ONLY, parent_of};
use crate::moves::keep_signs_of_move;
use crate::transfers::{LEFT_FREE, Shelf};

/// So much is written between two syncs. More would hold up the commits of a node on the same disk.
const PIECE: u64 = 2 << 20;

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
        Ok(Self { source: source.clone(), draft: NodeDir::new(draft), path, _lock: lock })
    }

    /// Copies the log, and then the files, which may be newer. `progress` gets the bytes so far, and about how many there are.
    pub fn copy(&self, log: DiskSnapshot, mut progress: impl FnMut(u64, u64)) -> Result<()> {
        let (Self { source, draft, .. }, log) = (self, log.into_files());
        ensure!(!log.is_empty(), "{} holds no log", source.log().display());
        let (shelf, mut done) = (Shelf(source.files()), 0);
        let total = log.values().map(|file| file.size()).sum::<io::Result<u64>>()? + shelf.bytes()?;
        self.check_room(total, &BTreeSet::new())?;
        let mut copy = |from: &mut dyn Read, to: &Path, held: &BTreeSet<String>| -> Result<()> {
            let mut file = File::options().write(true).create_new(true).mode(OWNER_ONLY).open(to)?;
            let mut piece = Vec::new();
            while from.take(PIECE).read_to_end(&mut piece)? > 0 {
                self.check_room(piece.len() as u64, held)?;
                file.write_all(&piece).and_then(|()| file.sync_data())?;
                done += piece.len() as u64;
                progress(done, total.max(done));
                piece.clear();
            }
            Ok(file.sync_all()?)
        };
        let mut copy = |from: &mut dyn Read, to: PathBuf, held: &BTreeSet<String>| {
            copy(from, &to, held)
                .with_context(|| format!("cannot copy {}", to.file_name().unwrap_or_default().display()))
        };

        make_dir(&draft.log())?;
        let mut held: BTreeSet<_> = log.keys().cloned().collect();
        for (name, file) in log {
            copy(&mut Reader { file, position: 0 }, draft.log().join(&name), &held)?;
            held.remove(&name);
        }
        rille_log::mark_restored(&FsDisk::open(draft.log())?)?;

        make_dir(&draft.files())?;
        shelf.visit_files(|name, bytes| copy(bytes, draft.files().join(name), &held))?;
        for file in SETTINGS {
            if file(source).try_exists()? {
                copy(&mut File::open(file(source))?, file(draft), &held)?;
            }
        }
        Ok(sync_dir(&draft.files()).and_then(|()| sync_dir(draft.path()))?)
    }

    /// Where it lies until it is finished.
    pub fn draft(&self) -> &NodeDir {
        &self.draft
    }

    /// Gives it its name.
    pub fn finish(self) -> Result<()> {
        keep_signs_of_move(&self.path, Some(&self.source))?;
        fs::rename(self.draft.path(), &self.path)?;
        Ok(sync_dir(parent_of(&self.path))?)
    }

    /// `held` are the log's files that are open here, and so keep their room if the node removes them.
    fn check_room(&self, bytes: u64, held: &BTreeSet<String>) -> Result<()> {
        let free = |dir: &NodeDir| rustix::fs::statvfs(dir.path()).map(|disk| disk.f_bavail * disk.f_frsize);
        let device = |dir: &NodeDir| fs::metadata(dir.path()).map(|found| found.dev());
        let kept = if device(&self.source)? == device(&self.draft)? { LEFT_FREE } else { 0 };
        let room = free(&self.draft)?.saturating_sub(kept);
        ensure!(bytes <= room, "it needs {bytes} more bytes, and that disk can spare {room}");
        ensure!(
            free(&self.source)? >= LEFT_FREE || held.iter().all(|name| self.source.log().join(name).exists()),
            "the node's disk is nearly full, and the node needs the room of segments that are still to be copied"
        );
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
    let folders = [draft.log(), draft.files()];
    let left = fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    let is_own = |it: &PathBuf| folders.contains(it) || SETTINGS.iter().any(|file| file(&draft) == *it);
    ensure!(left.iter().all(is_own) && !path.is_symlink(), "it is in the way, and no backup has made it");
    for it in left {
        if folders.contains(&it) { fs::remove_dir_all(it) } else { fs::remove_file(it) }?;
    }
    Ok(lock)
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
