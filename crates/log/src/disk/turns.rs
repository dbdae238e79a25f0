//! Limits how many syncs run at once, among the many nodes that `rille run` puts on one disk.
//!
//! Linux throttles a disk's writers beyond some depth, and on a busy host the disk then idles until the slowest of the woken threads has
//! had a core. That halved its rate (`journal/disk-turns.md`).
//!
//! A turn is a lock on one byte of a shared file. So a node that is killed gives its turn back, and one that is paused keeps only its own.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use nix::fcntl::{FcntlArg, fcntl};
use nix::libc::{F_UNLCK, F_WRLCK, SEEK_SET, c_int, flock};

/// With twice as many the throttle still begins, and half as many are too few while the host is short of cores.
const TURNS: u32 = 64;
/// How many turns are tried before each pause, which doubles from the first to the longest.
const TRIES: usize = 3;
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(8);

static SHARED: OnceLock<DiskTurns> = OnceLock::new();

/// Has this process's logs take turns to sync with those of all others that name this file. Only the first call counts.
pub fn take_disk_turns(path: &Path) -> io::Result<()> {
    let turns = DiskTurns::open(path)?;
    SHARED.get_or_init(|| turns);
    Ok(())
}

/// Does `sync`, in a turn if this process takes those.
pub(super) fn in_turn<T>(sync: impl FnOnce() -> T) -> T {
    match SHARED.get() {
        Some(turns) => turns.take(sync),
        None => sync(),
    }
}

struct DiskTurns(File);

impl DiskTurns {
    fn open(path: &Path) -> io::Result<Self> {
        File::options().write(true).create(true).truncate(false).open(path).map(Self)
    }

    fn take<T>(&self, work: impl FnOnce() -> T) -> T {
        let mut pause = FIRST_PAUSE;
        let turn = loop {
            let mut tries = std::iter::repeat_with(|| rand::random_range(0..TURNS)).take(TRIES);
            // No promise rests on a turn, so a lock that fails for another reason counts as one.
            if let Some(turn) = tries.find(|turn| self.set(*turn, F_WRLCK) != Err(nix::Error::EAGAIN)) {
                break turn;
            }
            std::thread::sleep(pause);
            pause = LONGEST_PAUSE.min(pause * 2);
        };
        let outcome = work();
        self.set(turn, F_UNLCK).ok();
        outcome
    }

    fn set(&self, turn: u32, kind: c_int) -> nix::Result<c_int> {
        let byte =
            flock { l_type: kind as _, l_whence: SEEK_SET as _, l_start: turn.into(), l_len: 1, l_pid: 0 };
        fcntl(&self.0, FcntlArg::F_OFD_SETLK(&byte))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_sync_waits_while_all_turns_are_taken_and_gets_that_of_a_node_that_dies() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let open = || DiskTurns::open(file.path()).unwrap();
        let mut holders: Vec<_> = (0..TURNS).map(|_| open()).collect();
        for (turn, holder) in (0..).zip(&holders) {
            holder.set(turn, F_WRLCK).unwrap();
        }

        let (waiter, (done, syncs)) = (open(), mpsc::channel());
        let thread = std::thread::spawn(move || {
            waiter.take(|| done.send(()).unwrap());
            waiter
        });
        assert!(syncs.recv_timeout(Duration::from_millis(100)).is_err());
        holders.pop();
        syncs.recv().unwrap();
        let _still_open = thread.join().unwrap();
        assert!(open().set(TURNS - 1, F_WRLCK).is_ok(), "the turn was not given back");
    }
}
