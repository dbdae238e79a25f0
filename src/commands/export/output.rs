//! The file that an export goes to, which must not be one of a node's or a team's.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use rille_daemon::keep_signs_of_move;
use rille_types::NodeDir;

/// An export has the records of the log, and so its mode.
const OWNER_ONLY: u32 = 0o600;

/// `exported` is the directory that is to be read. Its log must not be open yet.
pub fn prepare(path: &Path, exported: &NodeDir) -> io::Result<()> {
    keep_signs_of_move(&resolve(path)?, Some(exported))
}

pub fn create(path: &Path, exported: &NodeDir, force: bool) -> Result<File> {
    let target = resolve(path)?;
    // The export may be of a copy, and the path lead into the original.
    let typed = std::path::absolute(path)?;
    let around = [&target, &typed].into_iter().flat_map(|path| path.ancestors().skip(1).take(2));
    let around = around.map(NodeDir::new).filter(|dir| dir.name_file().exists() || dir.key_file().exists());
    for dir in around.chain([exported.clone()]) {
        let is_in_log = target.parent().is_some_and(|parent| is_same(parent, &dir.log()));
        let mut logged = fs::read_dir(dir.log()).into_iter().flatten().flatten();
        let is_logged = logged.any(|entry| is_same(&target, &entry.path()));
        ensure!(!is_in_log && !is_logged, "that is inside the log; choose another directory");
        let own = [
            dir.team_file(),
            dir.newcomer_file(),
            dir.revision_file(),
            dir.key_file(),
            dir.old_key_file(),
            dir.revoked_keys_file(),
            dir.name_file(),
            dir.socket(),
        ];
        let own = [&own[..], &[dir.first_start_file(), dir.above_file(), dir.stopped_file()]].concat();
        let is_own = own.iter().any(|own| *own == target || is_same(own, &target));
        let is_in_files = target.parent().is_some_and(|parent| is_same(parent, &dir.files()));
        ensure!(!is_own && !is_in_files, "the node needs that file; choose another name");
    }
    let has_content =
        fs::metadata(path).is_ok_and(|it| it.is_file() && it.len() > 0 || it.file_type().is_block_device());
    ensure!(force || !has_content, "it exists; choose another name, or replace it with --force");
    let file = File::options().write(true).create(true).truncate(true).mode(OWNER_ONLY).open(path)?;
    if file.metadata()?.is_file() {
        // A file that is replaced keeps its mode. That of another owner, or on exFAT, cannot be changed.
        let _ = file.set_permissions(Permissions::from_mode(OWNER_ONLY));
    }
    Ok(file)
}

/// Makes the file and its name durable. A pipe or a terminal needs nothing.
pub fn sync(file: &File, path: &Path) -> io::Result<()> {
    if !file.metadata()?.is_file() {
        return Ok(());
    }
    file.sync_all()?;
    File::open(resolve(path)?.with_file_name("."))?.sync_all()
}

/// Follows all symbolic links, to a file that need not exist.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match (fs::canonicalize(&path), path.parent().zip(path.file_name())) {
        (Err(error), Some((parent, name))) if error.kind() == io::ErrorKind::NotFound => {
            match fs::read_link(&path) {
                Ok(target) => resolve(&parent.join(target)),
                Err(_) => Ok(fs::canonicalize(parent)?.join(name)),
            }
        }
        (resolved, _) => resolved,
    }
}

/// Hard links and bind mounts give one file several paths.
fn is_same(one: &Path, other: &Path) -> bool {
    let identity = |path| fs::metadata(path).ok().map(|found| (found.dev(), found.ino()));
    identity(one).is_some_and(|one| Some(one) == identity(other))
}
