//! Refuses a directory in which a backup was copied over the files of another history.
//!
//! The copy replaces the checkpoints and the files of the same name, and leaves the rest. Replayed on the backup, those
//! would put bytes into runs that have other numbers there. A mixture resembles damage, but nothing is changed here, so
//! each sign is one that no crash leaves, and no single fault.

use crate::bad_blocks::{BadBlocks, OnError};
use crate::format::{Salt, SegmentName, is_blank};
use crate::store::Segment;
use crate::{Disk, OpenError};

/// How a segment that has been replayed ends.
#[derive(Clone, Copy)]
pub enum Ending {
    /// With its last commit, which names the next one's salt unless a version up to 0.4.0 wrote it.
    Sealed(Option<Salt>),
    /// With the proof behind a commit, which a seal would have overwritten.
    Proof,
    /// In some other way.
    Open,
}

/// Checks that `next` may be replayed after `last`.
///
/// Each history brings its own witness. The two that a crash at a start leaves do not count.
pub fn check_order(
    (last, ending): (SegmentName, Ending),
    next: SegmentName,
    has_two_witnesses: bool,
) -> Result<(), OpenError> {
    let is_foreign = match ending {
        Ending::Proof => true,
        Ending::Sealed(salt) if next.number == last.number + 1 => salt.is_some_and(|salt| salt != next.salt),
        Ending::Sealed(_) | Ending::Open => has_two_witnesses,
    };
    if is_foreign { Err(OpenError::Mixed(last.file(), next.file())) } else { Ok(()) }
}

/// Checks, where there are two witnesses, that a sealed segment ends where the checkpoint says. A backup that has no
/// checkpoint of its own may have replaced it.
pub fn check_sealed(disk: &dyn Disk, segment: &Segment) -> Result<(), OpenError> {
    let ends_elsewhere = || {
        let (file, mut bytes) = (disk.open(&segment.name.file()).ok()?, [0; 64]);
        // A power cut can leave the name of one that has been removed and emptied.
        file.size().ok().filter(|size| *size > 0)?;
        let last = u64::from(segment.size.checked_sub(1)?);
        BadBlocks::default().read(&*file, last, &mut bytes, OnError::Fail).ok()?;
        Some(bytes.iter().rposition(|byte| !is_blank(*byte)) != Some(0))
    };
    match !segment.damaged && ends_elsewhere() == Some(true) {
        true => Err(OpenError::Mixed(segment.name.file(), "the checkpoint".into())),
        false => Ok(()),
    }
}
