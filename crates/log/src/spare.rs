//! What a start takes when others have filled the disk. It makes a socket and a witness, which need inodes, and on some
//! file systems free blocks too.

use std::io;

use crate::format::RESERVE;
use crate::write::Reserve;
use crate::{Disk, witness};

const PREFIX: &str = "spare-";
/// One each for the socket and the witness, and one for a program that is quicker to take it.
const SPARE_FILES: usize = 3;
/// Spare files are made only while the disk has more free inodes than this.
const PLENTY: u64 = 32;
/// XFS makes a file only if a few hundred kilobytes are free.
const STEP: usize = 128 << 10;

/// Gives back some of what a log that is not open has set aside. Returns whether there was any.
pub fn release_room(disk: &dyn Disk) -> io::Result<bool> {
    if disk.free_files()? == 0 {
        let files = disk.list()?;
        if let Some(spare) = files.iter().find(|file| file.starts_with(PREFIX)) {
            // Removing a file erases the sign of a move.
            witness::void_witnesses_if_handled(disk, &files)?;
            return disk.remove(spare).map(|()| true);
        }
    }
    let mut reserve = Reserve::open(disk);
    if reserve.release(STEP) {
        return Ok(true);
    } else if reserve.size() < STEP as u64 {
        return Ok(false);
    }
    // Btrfs needs room to cut a file short, and none to remove it.
    drop(reserve);
    witness::void_witnesses_if_handled(disk, &disk.list()?)?;
    disk.remove(RESERVE).and_then(|()| disk.sync_names()).map(|()| true)
}

/// Makes the spare files that are missing among `files`, on a disk whose inodes can run out.
pub fn keep_files(disk: &dyn Disk, files: &[String]) {
    if disk.free_files().is_ok_and(|free| (PLENTY..u64::MAX).contains(&free)) {
        missing(files).for_each(|name| drop(disk.create(&name)));
    }
}

/// Removes a file, or makes it a spare one if no other could be made.
pub fn recycle(disk: &dyn Disk, file: &str) -> io::Result<()> {
    match disk
        .free_files()
        .is_ok_and(|free| free < PLENTY)
        .then(|| missing(&disk.list().ok()?).next())
        .flatten()
    {
        Some(spare) => disk.rename(file, &spare),
        None => disk.remove(file),
    }
}

fn missing(files: &[String]) -> impl Iterator<Item = String> {
    (0..SPARE_FILES).map(|number| format!("{PREFIX}{number}")).filter(|name| !files.contains(name))
}
