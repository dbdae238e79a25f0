//! Replaces some bytes on disk in a way that outlasts a power cut, and needs no new room.
//!
//! Two files, the *slots*, are overwritten in turn. Each has a CRC-32, a generation and the bytes, and then room to grow.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rille_log::HeldBlocks;

use crate::state::make_directory;

/// A slot keeps this much beyond twice its content, while the disk has it.
const SPARE_BYTES: u64 = 2048;

/// No part of a ROS name starts with a digit, so these are no other topic's files.
fn paths(path: &Path) -> [PathBuf; 2] {
    [0, 1]
        .map(|slot| path.with_extension(format!("{slot}.{}", path.extension().unwrap_or_default().display())))
}

fn read_if_there(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => bytes.map(Some),
    }
}

/// A slot's generation and bytes, unless it is missing or torn.
fn read_slot(path: &Path) -> io::Result<Option<(u64, Vec<u8>)>> {
    let decode = |file: Vec<u8>| {
        let (checksum, body): (u32, &[u8]) = postcard::from_bytes(&file).ok()?;
        postcard::from_bytes(body).ok().filter(|_| crc32fast::hash(body) == checksum)
    };
    Ok(read_if_there(path)?.and_then(decode))
}

pub fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let [first, second] = paths(path);
    match read_slot(&first)?.max(read_slot(&second)?) {
        Some((_, bytes)) => Ok(Some(bytes)),
        // Version 0.6.0 had one plain file.
        None => read_if_there(path),
    }
}

/// Does what it can. The older slot goes first, so that its bytes cannot come back.
pub fn remove(path: &Path) {
    for (_, path) in by_age(path) {
        let _held = HeldBlocks::of(&path);
        let _ = fs::remove_file(path);
    }
}

/// The slots with their generations, the older first.
fn by_age(path: &Path) -> [(Option<u64>, PathBuf); 2] {
    let mut slots = paths(path).map(|path| (read_slot(&path).ok().flatten().map(|it| it.0), path));
    slots.sort();
    slots
}

/// Returns once the bytes are fsynced. The first time, it makes both slots.
pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    let directory = path.parent().context("it is in no directory")?;
    make_directory(directory)?;
    let [(older, target), (newer, other)] = by_age(path);
    let body = postcard::to_stdvec(&(newer.map_or(0, |it| it + 1), bytes))?;
    let frame = postcard::to_stdvec(&(crc32fast::hash(&body), body))?;
    write_slot(&target, &frame)?;
    if newer.is_none() {
        write_slot(&other, &frame)?;
    }
    if older.is_none() {
        File::open(directory)?.sync_all()?;
    }
    Ok(())
}

fn write_slot(path: &Path, frame: &[u8]) -> io::Result<()> {
    let mut file = OpenOptions::new().create(true).write(true).truncate(false).open(path)?;
    file.write_all(frame)?;
    // On a full disk, the room that it has must do.
    let room = 2 * frame.len() as u64 + SPARE_BYTES;
    let _ = rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, room);
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_write_leaves_the_bytes_before_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("notes.ledger");
        assert_eq!(read(&path).unwrap(), None);
        fs::write(&path, [0; 30]).unwrap();
        assert_eq!(read(&path).unwrap().unwrap(), [0; 30]);
        write(&path, &[1; 30]).unwrap();
        for round in 2..6 {
            write(&path, &[round; 30]).unwrap();
            let newest = paths(&path).into_iter().max_by_key(|it| read_slot(it).unwrap()).unwrap();
            let mut torn = fs::read(&newest).unwrap();
            torn[20..].fill(0);
            fs::write(newest, torn).unwrap();
            assert_eq!(read(&path).unwrap().unwrap(), [round - 1; 30]);
            write(&path, &[round; 30]).unwrap();
            assert_eq!(read(&path).unwrap().unwrap(), [round; 30]);
        }
    }
}
