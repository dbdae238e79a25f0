//! The proof that a commit was synced: behind it in the tail, and once more in a file of its own.
//!
//! Without the first, damage to the last commit would look like a torn write. Without the second, so would damage that
//! takes the proof along. No commit waits for either, so a power cut may leave one that is a second old, and still true.
//!
//! A backup that is copied onto the open log replaces one of the two, which is how the next commit notices.

use std::io;

use crate::bad_blocks::{BadBlocks, OnError};
use crate::format::{Frame, SYNCED, Salt, proof_of_sync};
use crate::{Disk, DiskFile};

/// No commit of a node ends beyond this, so a proof that does is forged.
const LONGEST_SEGMENT: u32 = 1 << 29;

/// What was last written to each place, if that succeeded.
#[derive(Default)]
pub struct Proofs {
    in_tail: Option<(u32, [u8; 16])>,
    in_file: Option<[u8; 16]>,
}

impl Proofs {
    /// Notes that a segment is synced up to `end`. Its file is given unless it is sealed.
    pub fn write(&mut self, disk: &dyn Disk, tail: Option<&dyn DiskFile>, salt: Salt, end: u32) {
        let proof = proof_of_sync(salt, end);
        self.in_tail = tail.and_then(|file| file.write_at(end.into(), &proof).ok()).map(|()| (end, proof));
        self.in_file = disk.open(SYNCED).and_then(|file| file.write_at(0, &proof)).is_ok().then_some(proof);
    }

    /// Fails if something else has written over either.
    pub fn check(&self, disk: &dyn Disk, tail: Option<&dyn DiskFile>) -> io::Result<()> {
        let in_tail =
            self.in_tail.zip(tail).is_some_and(|((end, proof), file)| is_replaced(file, end, proof));
        let in_file = |proof| disk.open(SYNCED).is_ok_and(|file| is_replaced(&*file, 0, proof));
        match in_tail || self.in_file.is_some_and(in_file) {
            true => Err(io::Error::other("the log's files were overwritten while in use")),
            false => Ok(()),
        }
    }
}

/// Another proof differs in both of its first two words, and one with a flipped bit does not.
fn is_replaced(file: &dyn DiskFile, position: u32, proof: [u8; 16]) -> bool {
    let mut found = [0; 16];
    match file.read_at(position.into(), &mut found) {
        Ok(()) => found[..4] != proof[..4] && found[4..8] != proof[4..8],
        Err(error) => error.kind() == io::ErrorKind::UnexpectedEof,
    }
}

/// Makes the proof's file, if there is none and there is room, and durably notes in it the `end` of a segment.
pub fn start_proof_file(disk: &dyn Disk, end: Option<(Salt, u32)>) -> io::Result<()> {
    let proof = end.map(|(salt, end)| proof_of_sync(salt, end));
    match disk.open(SYNCED) {
        Ok(file) => proof.map_or(Ok(()), |proof| file.write_at(0, &proof).and_then(|()| file.sync())),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        Err(_) => super::write_file(disk, SYNCED, &proof.unwrap_or_default()).and_then(|_| disk.sync_names()),
    }
}

/// Gives a read error time to pass, since the file may be all that shows damage. One that lasts costs only the proof.
pub fn wait_for_proof_file(disk: &dyn Disk) -> io::Result<()> {
    match disk.open(SYNCED) {
        Ok(file) => drop(BadBlocks::default().read(&*file, 0, &mut [0; 16], OnError::Wait(disk))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) => return Err(error),
    }
    Ok(())
}

/// How far the proof's file says that the segment with this salt is synced.
pub fn proven_end(disk: &dyn Disk, salt: Salt) -> Option<u32> {
    let mut proof = [0; 16];
    disk.open(SYNCED).and_then(|file| file.read_at(0, &mut proof)).ok()?;
    let end = u32::from_le_bytes(*proof[8..].first_chunk()?);
    Frame::parse(salt, end, &proof).map(|_| end).filter(|end| *end < LONGEST_SEGMENT)
}
