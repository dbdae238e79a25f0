//! Lets a commit outdate every backup from before it.
//!
//! A backup that is copied over a log's files keeps their birth times, as `chown -R` does, but it cannot bring back a file that has
//! been made anew since. A *lease* is the birth of one of two empty files. The commit that notes the next lease replaces the other file.
//!
//! Invariant: the lease that the last durable commit has noted holds, wherever a power cut comes. Once that commit has ended, no earlier one of its boot does.

use std::io;

use serde::{Deserialize, Serialize};

use crate::witness::unless_gone;
use crate::{Disk, Log};

const FILES: [&str; 2] = ["lease-a", "lease-b"];

/// One of the two files, and when it was made.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lease {
    is_second: bool,
    born: Option<u64>,
}

impl Lease {
    fn of(disk: &dyn Disk, is_second: bool) -> Self {
        Self { is_second, born: disk.times(FILES[usize::from(is_second)]).ok().and_then(|times| times.born) }
    }

    fn holds(self, disk: &dyn Disk) -> bool {
        self.born.is_some() && self.born == Self::of(disk, self.is_second).born
    }

    pub(crate) fn end(self, disk: &dyn Disk) -> io::Result<()> {
        let file = FILES[usize::from(self.is_second)];
        unless_gone(disk.remove(file))?;
        // A full disk goes without, and so does one whose times have not moved on.
        if disk.create(file).is_ok() && self.holds(disk) {
            disk.remove(file)?;
        }
        disk.sync_names()
    }
}

/// Makes the files that are missing, if there is room. The caller must sync their names.
pub(crate) fn make_files(disk: &dyn Disk) {
    FILES.into_iter().filter(|file| disk.times(file).is_err()).for_each(|file| drop(disk.create(file)));
}

impl Log {
    /// A lease, which the caller must put in the table. The next commit ends the `last` one of this boot, with one more fsync.
    ///
    /// # Panics
    /// If a commit is running or has failed, or if the log is read-only.
    pub fn next_lease(&mut self, last: Option<Lease>) -> Lease {
        self.writer.as_mut().expect("the log is writable, and idle").old_lease = last;
        Lease::of(&*self.disk, last.is_some_and(|last| !last.is_second))
    }

    /// Whether no commit of its boot has ended a lease.
    pub fn has_lease(&self, lease: Lease) -> bool {
        lease.holds(&*self.disk)
    }
}
