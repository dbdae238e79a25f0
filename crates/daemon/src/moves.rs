//! Notes in a log that its directory was moved back, before a new file erases the sign of that.
//!
//! The sign is that the moved directory's change time is not its modification time. Adding or removing a name sets both.

use std::path::Path;
use std::{fs, io};

use rille_log::{FileTimes, FsDisk, void_witnesses, void_witnesses_if_moved};
use rille_types::NodeDir;

use crate::above::Above;
use crate::directory::parent_of;
use crate::rest::Rest;

/// Call this before making `file`. It sees to a node in the same directory, to those directly below, and to `node` at any depth.
pub fn keep_signs_of_move(file: &Path, node: Option<&NodeDir>) -> io::Result<()> {
    let home = parent_of(file);
    if !FileTimes::of(home).is_ok_and(|times| !times.are_from_a_write()) {
        return Ok(());
    }
    let home = home.canonicalize()?;
    let node = node.filter(|dir| dir.path().canonicalize().is_ok_and(|path| path.starts_with(&home)));
    let below = fs::read_dir(&home).into_iter().flatten().flatten().map(|entry| entry.path());
    let nodes = below.chain([home]).map(NodeDir::new).chain(node.cloned());
    nodes.filter(|dir| dir.name_file().exists() && may_lose_sign(dir)).try_for_each(|dir| {
        notice_moves(&dir).map_err(|error| {
            let reason = format!("it would hide whether {} was moved back: {error}", dir.path().display());
            io::Error::new(error.kind(), reason)
        })
    })
}

/// Not so for a node that has stayed, nor for a copy whose `log/` has a sign of its own.
fn may_lose_sign(dir: &NodeDir) -> bool {
    let rest = Rest::end(dir);
    let has_own_sign = FileTimes::of(&dir.log()).is_ok_and(|times| !times.are_from_a_write());
    // A true list could come to excuse that sign.
    !rest.has_stayed() && (rest.is_as_listed || !has_own_sign)
}

/// Has the log count as put back if the node's directory was moved, or one above it.
pub(crate) fn notice_moves(dir: &NodeDir) -> io::Result<()> {
    notice_move(dir)?;
    idle_log(dir)?.map_or(Ok(()), |disk| void_witnesses_if_moved(&disk.overlooking_above(Above::seen(dir))))
}

/// The same for the moves that opening the log would miss: of the node's directory, and those that a clean stop's list shows.
pub(crate) fn notice_move(dir: &NodeDir) -> io::Result<()> {
    if !dir.log().is_dir() || FileTimes::of(dir.path())?.are_from_a_write() && !Rest::end(dir).has_moved {
        return Ok(());
    }
    idle_log(dir)?.map_or(Ok(()), |disk| void_witnesses(&disk))
}

/// The log, unless there is none or its node runs. That of a running node is its newest.
fn idle_log(dir: &NodeDir) -> io::Result<Option<FsDisk>> {
    if !dir.log().is_dir() {
        return Ok(None);
    }
    match FsDisk::open_beside_readers(dir.log()) {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => Ok(None),
        disk => disk.map(Some),
    }
}
