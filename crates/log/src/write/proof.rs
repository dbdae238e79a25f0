//! The proof that a commit was synced: behind it in the tail, and once more in a file of its own.
//!
//! Without the first, damage to the last commit would look like a torn write. Without the second, so would damage that
//! takes the proof along. A power cut may leave older ones, so the second also says how far the tail is filled.
//!
//! Invariant: when a commit is reported, the proof's file durably says either that it is synced, or that it was written over
//! durable filler. So zeros in it are never what a tear has left. The tail is never shorter than the file says, whichever calls fail.
//!
//! A backup that is copied onto the open log replaces one of the two, which is how the next commit notices. One that is copied onto
//! a closed log takes the room beyond the tail's end or fills its hole, which the second notes too.

use std::io;
use std::sync::Arc;

use crate::bad_blocks::{BadBlocks, OnError};
use crate::format::{FILLER, Frame, FrameWriter, SYNCED, Salt, proof_of_sync};
use crate::{Disk, DiskFile};

/// No commit of a node ends beyond this, so a proof that does is forged.
const LONGEST_SEGMENT: u32 = 1 << 29;

/// The size of the proof's file: a frame's header, the filled length and the capacity. A start writes only the header, as 0.5.0 did.
const PROOF_BYTES: usize = 24;
/// The same up to 0.7.0, which noted no capacity.
const OLD_PROOF_BYTES: usize = 20;

/// What the proof's file says of a segment.
#[derive(Clone, Copy, Default)]
pub struct Proven {
    /// How far it is synced.
    pub end: u32,
    /// How far it durably holds commits or filler.
    pub filled: u32,
    /// The room that its file [durably has](super::TailFile::sure_capacity), if that has its hole too. Otherwise 0.
    pub capacity: u32,
}

/// What was last written to each place, if that succeeded.
#[derive(Default)]
pub struct Proofs {
    in_tail: Option<(u32, [u8; 16])>,
    in_file: Option<[u8; 16]>,
    /// The proof's file, as the running commit's [check](Self::check) has found it.
    file: Option<Arc<dyn DiskFile>>,
}

impl Proofs {
    /// Notes that a segment is synced and filled so far. Its file is given unless it is sealed.
    pub fn write(&mut self, tail: Option<&dyn DiskFile>, salt: Salt, proven: Proven) {
        let Proven { end, filled, capacity } = proven;
        let proof = proof_of_sync(salt, end);
        self.in_tail = tail.and_then(|file| file.write_at(end.into(), &proof).ok()).map(|()| (end, proof));
        let mut frame = FrameWriter::new(salt, end, Vec::with_capacity(PROOF_BYTES));
        frame.buffer().extend([filled, capacity].map(u32::to_le_bytes).as_flattened());
        let frame = frame.finish();
        let written = self.file.as_ref().and_then(|file| file.write_at(0, &frame).ok());
        self.in_file = written.and(frame.first_chunk().copied());
    }

    /// Makes the last proof in the file durable. Returns whether it did.
    pub fn sync(&self) -> bool {
        self.in_file.is_some() && self.file.as_ref().is_some_and(|file| file.sync().is_ok())
    }

    /// Fails if something else has written over either.
    pub fn check(&mut self, disk: &dyn Disk, tail: Option<&dyn DiskFile>) -> io::Result<()> {
        // The name may stand for another file by now. A lack of descriptors leaves the last one.
        self.file = disk.open(SYNCED).ok().or(self.file.take());
        let in_tail =
            self.in_tail.zip(tail).is_some_and(|((end, proof), file)| is_replaced(file, end, proof));
        let in_file = |proof| self.file.as_ref().is_some_and(|file| is_replaced(&**file, 0, proof));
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
/// Returns false if it may still have an earlier note, which claims filler.
pub fn start_proof_file(disk: &dyn Disk, end: Option<(Salt, u32)>) -> bool {
    let proof = end.map(|(salt, end)| proof_of_sync(salt, end));
    match disk.open(SYNCED) {
        // An empty file claims nothing, so a disk that takes no writes can still have its tail cut.
        Ok(file) => proof.is_none_or(|proof| {
            file.write_at(0, &proof).or_else(|_| file.truncate(0)).and_then(|()| file.sync()).is_ok()
        }),
        Err(error) if error.kind() != io::ErrorKind::NotFound => false,
        Err(_) => {
            super::write_file(disk, SYNCED, &proof.unwrap_or([FILLER; 16]))
                .and_then(|_| disk.sync_names())
                .ok();
            true
        }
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

/// What the proof's file says, if that is of the segment with this salt.
pub fn proven(disk: &dyn Disk, salt: Salt) -> Option<Proven> {
    let proof = read_proof_file(disk).ok()?;
    let end = u32::from_le_bytes(*proof.get(8..)?.first_chunk()?);
    let frame = Frame::parse(salt, end, &proof).filter(|_| end < LONGEST_SEGMENT)?;
    let word = |index: usize| frame.body.as_chunks().0.get(index).map_or(0, |word| u32::from_le_bytes(*word));
    Some(Proven { end, filled: word(0), capacity: word(1) })
}

/// Whether the disk returns zeros for the proof's file, which no power cut alone leaves there.
pub fn is_proof_zeroed(disk: &dyn Disk) -> bool {
    read_proof_file(disk).is_ok_and(|proof| proof.starts_with(&[0; OLD_PROOF_BYTES]))
}

fn read_proof_file(disk: &dyn Disk) -> io::Result<Vec<u8>> {
    let file = disk.open(SYNCED)?;
    let mut proof = vec![0; file.size()?.min(PROOF_BYTES as u64) as usize];
    file.read_at(0, &mut proof).map(|()| proof)
}
