//! Makes, reads and locks a node's directory.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rille_core::Node;
use rille_log::{FsDisk, HeldBlocks};
use rille_types::{
    Deployment, FileError, NewcomerFile, NodeDir, NodeId, RevisionFile, Team, TeamFile, TeamKey, TeamKeys,
    Transport, parse_toml, read_text_file,
};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};

use crate::growth::is_chosen;
use crate::keys::{read_unrevoked_keys, write_keys};
use crate::moves::keep_signs_of_move;

/// Far above any real team file, key or name.
pub(crate) const MAX_FILE_BYTES: u64 = 1 << 20;
/// How long a start waits for readers of the log. `rille backup` locks it only to read the last segment.
const READER_TIME: Duration = Duration::from_secs(5);
pub(crate) const OWNER_ONLY: u32 = 0o600;
const READABLE: u32 = 0o644;

/// What a node's directory says about who it is.
#[derive(Clone)]
pub struct Identity {
    /// Its team.
    pub team: Arc<Team>,
    /// Its place in the team.
    pub me: NodeId,
    /// The team's secrets, as they were last read. Clones share them.
    pub(crate) keys: Arc<Mutex<TeamKeys>>,
    /// For each of the team's radios, how its frames travel, if it has the radio and the team file says.
    pub transports: Vec<Option<Transport>>,
    pub(crate) files: TeamFiles,
}

/// A team file, and the list of newcomers and the revision beside it, as they were when they were read.
#[derive(Clone)]
pub(crate) struct TeamFiles {
    path: PathBuf,
    text: String,
    pub own: TeamFile,
    pub newcomers: NewcomerFile,
    pub revision: Option<RevisionFile>,
    /// The node's budget, whatever those say.
    disk_budget: Option<u64>,
}

impl TeamFiles {
    fn read(path: &Path, newcomers: NewcomerFile, revision: Option<RevisionFile>) -> Result<Self> {
        let text = read_text(path)?;
        let own = parse_toml(&text, Ok).with_context(|| path.display().to_string())?;
        Ok(Self { path: path.into(), text, own, newcomers, revision, disk_budget: None })
    }

    pub fn check(&self) -> Result<Deployment> {
        let (path, newcomers) = (self.path.display(), &self.newcomers);
        let own = parse_toml(&self.text, |file: TeamFile| file.check_with(newcomers))
            .with_context(|| path.to_string())?;
        let Some(revision) = &self.revision else { return Ok(own) };
        revision.check(&self.own, newcomers).map_err(|mistake| {
            anyhow!("{path} does not fit revision {} of the team: {}", revision.number, mistake.cause)
        })
    }
}

impl Identity {
    /// Reads the team file, the key and the node's name.
    pub fn read(dir: &NodeDir) -> Result<Self> {
        let (files, me) = Self::read_files(dir)?;
        Self::new(files, me, Arc::new(read_unrevoked_keys(dir)?.into()))
    }

    fn new(files: TeamFiles, me: NodeId, keys: Arc<Mutex<TeamKeys>>) -> Result<Self> {
        let deployment = files.check()?;
        let transports = deployment.transports.iter().map(|radio| radio[me.index()].clone()).collect();
        let team = deployment.team_of(me);
        let team = Arc::new(Team { disk_budget: files.disk_budget.or(team.disk_budget), ..team });
        Ok(Self { team, me, keys, transports, files })
    }

    /// The same node in a team that has grown. Files that have been edited since wait for the next start.
    pub(crate) fn with_newcomers(&self, newcomers: NewcomerFile) -> Result<Self> {
        Self::new(TeamFiles { newcomers, ..self.files.clone() }, self.me, self.keys.clone())
    }

    /// The same for another revision.
    pub(crate) fn with_revision(&self, revision: RevisionFile) -> Result<Self> {
        Self::new(TeamFiles { revision: Some(revision), ..self.files.clone() }, self.me, self.keys.clone())
    }

    /// The same node with a budget that no revision changes, if one is given.
    pub(crate) fn with_budget(self, disk_budget: Option<u64>) -> Result<Self> {
        Self::new(TeamFiles { disk_budget, ..self.files }, self.me, self.keys)
    }

    /// The number of the revision that it runs on, or 0 for its own team file.
    pub fn revision(&self) -> u32 {
        self.files.revision.as_ref().map_or(0, |revision| revision.number)
    }

    /// Reads the team file and the node's name, which is all that reading its log takes.
    pub fn read_keyless(dir: &NodeDir) -> Result<(Deployment, NodeId)> {
        let (files, me) = Self::read_files(dir)?;
        Ok((files.check()?, me))
    }

    fn read_files(dir: &NodeDir) -> Result<(TeamFiles, NodeId)> {
        check_is_node(dir)?;
        let files = TeamFiles::read(&dir.team_file(), read_newcomers(dir)?, read_revision(dir)?)?;
        let team = files.check()?.team;
        let name = read_text(&dir.name_file())?;
        let name = name.trim_end_matches(['\r', '\n']);
        let me = team.node_id(name).with_context(|| {
            let (file, nodes) = (dir.name_file(), team.nodes.join(", "));
            format!("{} names {name:?}, and the team file has only: {nodes}", file.display())
        })?;
        Ok((files, me))
    }

    /// The keys that it uses.
    pub fn keys(&self) -> TeamKeys {
        crate::shared::lock(&self.keys).clone()
    }

    /// The node's name.
    pub fn name(&self) -> &str {
        &self.team.nodes[self.me.index()]
    }
}

/// Makes the directory of a node of a brand-new team, from the text of its team file.
pub fn create_node(dir: &NodeDir, team_file: &str, key: &TeamKey, me: NodeId) -> Result<()> {
    let Deployment { team, .. } = TeamFile::parse(team_file)?;
    furnish_node(dir, team_file, &NewcomerFile::default(), &key.clone().into(), &team.nodes[me.index()])?;
    Node::format(&team, me, Arc::new(open_disk(dir)?))
        .with_context(|| format!("cannot format {}", dir.log().display()))
}

/// Tells a stopped node that its log is a backup, so that it catches up when it next starts.
pub fn mark_restored(dir: &NodeDir) -> Result<()> {
    let (Deployment { team, .. }, me) = Identity::read_keyless(dir)?;
    let _lock = lock(dir)?;
    // Without a log the node knows that it is behind, and must own the directory that it makes.
    if dir.log().exists() {
        Node::mark_restored(&team, me, Arc::new(open_disk(dir)?))
            .with_context(|| format!("cannot mark {}", dir.log().display()))?;
    }
    // The backup may be from before a newcomer's first start.
    remove_file(&dir.first_start_file())
}

/// Makes the directory of a node that has been added to the team of the node in `teammate`. It has no log, so one that
/// `has_run` starts as on a replaced disk.
pub fn furnish_newcomer(dir: &NodeDir, teammate: &NodeDir, name: &str, has_run: bool) -> Result<()> {
    let Identity { team, files, .. } = Identity::read(teammate)?;
    ensure!(team.node_id(name).is_some(), "{} does not list {name:?}", teammate.newcomer_file().display());
    ensure!(
        is_chosen(&files.newcomers),
        "{} has been edited or cannot be written, so {name:?} could not start from it. Use another node",
        teammate.newcomer_file().display()
    );
    furnish_node(dir, &files.text, &files.newcomers, &read_unrevoked_keys(teammate)?, name)?;
    // However long another list is, it may have been left by another team.
    write_newcomers(dir, &files.newcomers)?;
    write_revision(dir, files.revision.map(|it| RevisionFile { left_out: Vec::new(), ..it }).as_ref())?;
    let mark = dir.first_start_file();
    if has_run { remove_file(&mark) } else { replace_file(&mark, "", READABLE) }
}

/// Gives a node that has just been added its log. From then on, a missing log is a lost one.
pub(crate) fn prepare_first_start(dir: &NodeDir, Identity { team, me, .. }: &Identity) -> Result<()> {
    if !dir.first_start_file().exists() {
        return Ok(());
    }
    Node::format_newcomer(team, *me, Arc::new(open_disk(dir)?))
        .with_context(|| format!("cannot format {}", dir.log().display()))?;
    remove_file(&dir.first_start_file())
}

/// Writes all of a node's directory but its log. Without a log, the node starts as on a replaced disk.
pub fn furnish_node(
    dir: &NodeDir,
    team_file: &str,
    newcomers: &NewcomerFile,
    keys: &TeamKeys,
    name: &str,
) -> Result<()> {
    // The group may enter, to reach the socket.
    create_dir(dir.path(), 0o750)?;
    let own = read_newcomers(dir)?;
    if own.nodes.len() < newcomers.nodes.len() || is_chosen(newcomers) && !is_chosen(&own) {
        write_newcomers(dir, newcomers)?;
    }
    write_team_file(&dir.team_file(), team_file)?;
    write_keys(dir, keys)?;
    replace_file(&dir.name_file(), format!("{name}\n"), READABLE)
}

/// The nodes that a directory lists as added to the team.
pub fn read_newcomers(dir: &NodeDir) -> Result<NewcomerFile> {
    let path = dir.newcomer_file();
    NewcomerFile::parse(&read_optional_text(&path)?).with_context(|| path.display().to_string())
}

pub(crate) fn write_newcomers(dir: &NodeDir, newcomers: &NewcomerFile) -> Result<()> {
    replace_file(&dir.newcomer_file(), newcomers.to_toml(), READABLE)
}

pub(crate) fn read_revision(dir: &NodeDir) -> Result<Option<RevisionFile>> {
    let (path, fix) = (dir.revision_file(), "remove it, and the node gets the revision from the team again");
    let text = Some(read_optional_text(&path)?).filter(|text| !text.is_empty());
    let damaged = |error: FileError| anyhow!("{} is damaged: {}\n  fix: {fix}", path.display(), error.cause);
    text.map(|text| RevisionFile::parse(&text).map_err(damaged)).transpose()
}

pub(crate) fn write_revision(dir: &NodeDir, revision: Option<&RevisionFile>) -> Result<()> {
    let path = dir.revision_file();
    revision.map_or_else(|| remove_file(&path), |revision| replace_file(&path, revision.to_toml(), READABLE))
}

/// The text of a team file, and what it says for a team that has grown by `newcomers`.
pub fn read_team_file(path: &Path, newcomers: &NewcomerFile) -> Result<(String, Deployment)> {
    let files = TeamFiles::read(path, newcomers.clone(), None)?;
    files.check().map(|deployment| (files.text, deployment))
}

/// Writes a team file durably.
pub fn write_team_file(path: &Path, text: &str) -> Result<()> {
    replace_file(path, text, READABLE)
}

/// Opens the log's directory, which is made if it is missing.
pub(crate) fn open_disk(dir: &NodeDir) -> Result<FsDisk> {
    // The directory of a running node may have been deleted, and no node could start from a log alone.
    ensure!(dir.name_file().exists(), "{} is no longer a node's directory", dir.path().display());
    create_dir(&dir.log(), 0o700)?;
    let given_up = Instant::now() + READER_TIME;
    let is_only_read = || Instant::now() < given_up && FsDisk::open_read_only(dir.log()).is_ok();
    let disk = loop {
        match FsDisk::open(dir.log()) {
            Err(busy) if busy.kind() == io::ErrorKind::ResourceBusy && is_only_read() => {
                std::thread::sleep(Duration::from_millis(20));
            }
            disk => break disk?,
        }
    };
    // Whoever made the directory or put it back may not have synced its name. Nor must a power cut bring back the sign of
    // a move that binding the socket has erased.
    sync_parent(&dir.log()).with_context(|| format!("cannot sync {}", dir.path().display()))?;
    Ok(disk)
}

/// Closes `log/` and `files/` to all but their owner if they are open to all, as after a copy from a stick with exFAT. The log must be
/// open: it has then looked for the signs of a restore, of which a new mode is one. A mode for the group alone is an operator's choice.
pub(crate) fn keep_private(dir: &NodeDir) {
    for path in [dir.log(), dir.files()] {
        let Some(mode) = fs::metadata(&path).map(|it| it.mode()).ok().filter(|mode| mode & 0o007 != 0) else {
            continue;
        };
        let close = || {
            fs::set_permissions(&path, fs::Permissions::from_mode(mode & !0o077))?;
            // That makes its two times equal again.
            let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
            let times = Timestamps { last_access: now, last_modification: now };
            io::Result::Ok(utimensat(CWD, &path, &times, AtFlags::empty())?)
        };
        if let Err(error) = close() {
            tracing::warn!("other users may be able to read {}: {error}", path.display());
        }
    }
}

fn check_is_node(dir: &NodeDir) -> Result<()> {
    ensure!(
        dir.path().is_dir() || !dir.path().exists(),
        "{} is not a directory\n  fix: give the node's directory, and not its socket or one of its files",
        dir.path().display(),
    );
    ensure!(
        dir.name_file().try_exists().with_context(|| format!("cannot read {}", dir.path().display()))?,
        "{} is not a node's directory: there is no {}\n  fix: give one of the directories that `rille init` makes, such as team/rover-1",
        dir.path().display(),
        dir.name_file().display(),
    );
    Ok(())
}

/// Keeps other processes out of `dir` while the returned handle is open. A crash releases it too.
pub(crate) fn lock(dir: &NodeDir) -> Result<File> {
    check_is_node(dir)?;
    let path = dir.path().display();
    let handle = File::open(dir.path()).with_context(|| format!("cannot open {path}"))?;
    loop {
        match handle.try_lock() {
            Ok(()) => return Ok(handle),
            // Somebody is only asking the same.
            Err(TryLockError::WouldBlock) if !is_running(dir) => std::thread::sleep(Duration::from_millis(1)),
            Err(TryLockError::WouldBlock) => bail!("another process is already running the node in {path}"),
            Err(TryLockError::Error(error)) => {
                return Err(error).with_context(|| format!("cannot lock {path}"));
            }
        }
    }
}

/// Whether a process runs the node in `dir`, or is starting to.
pub fn is_running(dir: &NodeDir) -> bool {
    !File::open(dir.path()).is_ok_and(|handle| handle.try_lock_shared().is_ok())
}

/// Reads a file that is no larger than any team file.
pub fn read_text(path: &Path) -> Result<String> {
    read_text_file(path, MAX_FILE_BYTES).with_context(|| format!("cannot read {}", path.display()))
}

/// A missing file is like an empty one.
pub(crate) fn read_optional_text(path: &Path) -> Result<String> {
    let exists = path.try_exists().with_context(|| format!("cannot read {}", path.display()))?;
    if exists { read_text(path) } else { Ok(String::new()) }
}

/// Makes a directory and those above it that are missing, so that a power cut keeps them all.
pub fn create_dir(path: &Path, mode: u32) -> Result<()> {
    if path.is_dir() || path.as_os_str().is_empty() {
        return Ok(());
    }
    path.parent().map_or(Ok(()), |parent| create_dir(parent, mode))?;
    let create = || {
        keep_signs_of_move(path, None)?;
        DirBuilder::new().recursive(true).mode(mode).create(path).and_then(|()| sync_parent(path))
    };
    create().with_context(|| format!("cannot create {}", path.display()))
}

/// After a power cut the file is as it was, or whole.
pub(crate) fn replace_file(path: &Path, content: impl AsRef<[u8]>, mode: u32) -> Result<()> {
    let draft = path.with_added_extension("new");
    let write = || {
        keep_signs_of_move(path, None)?;
        // A draft left by a crash might have wider permissions.
        let _ = fs::remove_file(&draft);
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        if mode == OWNER_ONLY {
            // What root writes, the node's user must be able to read. Nobody else may give a file away, or needs to.
            let home = fs::metadata(parent_of(path))?;
            let _ = fchown(&file, Some(home.uid()), Some(home.gid()));
        }
        file.write_all(content.as_ref())?;
        file.sync_all()?;
        let _held = HeldBlocks::of(path);
        fs::rename(&draft, path)?;
        sync_parent(path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn remove_file(path: &Path) -> Result<()> {
    let _held = HeldBlocks::of(path);
    let remove =
        || if path.try_exists()? { fs::remove_file(path).and_then(|()| sync_parent(path)) } else { Ok(()) };
    remove().with_context(|| format!("cannot remove {}", path.display()))
}

/// A new name is durable only once its directory is.
fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(parent_of(path))?.sync_all()
}

pub(crate) fn parent_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_look_at_the_lock_keeps_no_node_from_starting() {
        let folder = tempfile::tempdir().unwrap();
        let dir = NodeDir::new(folder.path());
        fs::write(dir.name_file(), "rover").unwrap();
        let looker = File::open(dir.path()).unwrap();
        looker.lock_shared().unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(Duration::from_millis(50));
            drop(looker);
        });
        let _node = lock(&dir).unwrap();
        assert!(is_running(&dir) && lock(&dir).is_err());
    }
}
