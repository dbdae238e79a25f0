//! For each name, the last file that a program here has had. It outlasts that file's state and notes.
//!
//! A later file of that name must outrank it, on whichever node it was taken. So a node also keeps the latest time
//! that it has seen for a name, if that is *ahead* of its own clock.
//!
//! `files/taken` has a slot for each of those, which is overwritten in place. A file that [follows](Manifest::follows) one with a
//! later time gets a slot beside that one's, since each outranks files that the other does not.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use anyhow::{Context, Result};

use super::notes::{Manifest, NameHash, Place};
use super::shelf::Shelf;
use crate::directory::create_dir;

pub const FILE: &str = "taken";
/// No slot lies across two sectors.
const SLOT_BYTES: usize = 32;

#[derive(Default)]
pub struct Taken {
    /// By name and slot.
    last: BTreeMap<(NameHash, usize), Place>,
    slots: usize,
}

impl Taken {
    /// It passes over a damaged slot. The notes bring that back while they last.
    pub fn load(shelf: &Shelf) -> io::Result<Self> {
        let bytes = match fs::read(shelf.0.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            bytes => bytes?,
        };
        let (slots, _) = bytes.as_chunks();
        let sound = slots.iter().enumerate().filter_map(|(slot, bytes)| Some((slot, decode(bytes)?)));
        Ok(Self {
            last: sound.map(|(slot, (name, place))| ((name, slot), place)).collect(),
            slots: slots.len(),
        })
    }

    pub fn last(&self, name: NameHash) -> impl Iterator<Item = Place> {
        self.slots_of(name).map(|(_, place)| place)
    }

    fn slots_of(&self, name: NameHash) -> impl Iterator<Item = (usize, Place)> {
        self.last.range((name, 0)..=(name, usize::MAX)).map(|((_, slot), place)| (*slot, *place))
    }

    /// The time that a new file of this name must pass.
    pub fn latest_ms(&self, name: NameHash) -> Option<u64> {
        [name, ahead(name)].into_iter().flat_map(|name| self.last(name)).map(Place::sent_ms).max()
    }

    /// Durably notes that a program has had a file.
    pub fn note(&mut self, shelf: &Shelf, file: &Manifest) -> Result<()> {
        let (name, place) = (file.name_hash(), Place::of(file));
        let is_last = self.last(name).all(|last| place.is_after(last) || file.follows(last));
        if is_last { self.raise(shelf, name, place, true) } else { Ok(()) }
    }

    /// Notes a file that is ahead of the clock. That needs no fsync, since its manifest outlasts the kernel's cache.
    pub fn note_ahead(&mut self, shelf: &Shelf, file: &Manifest) -> Result<()> {
        let (name, place) = (ahead(file.name_hash()), Place { origin: 0, rank: (0, file.sent_ms) });
        let is_last = self.last(name).all(|last| place.is_after(last));
        if is_last { self.raise(shelf, name, place, false) } else { Ok(()) }
    }

    fn raise(&mut self, shelf: &Shelf, name: NameHash, place: Place, syncs: bool) -> Result<()> {
        let passed = self.slots_of(name).filter(|(_, last)| place.is_after(*last));
        let slot = passed.min_by_key(|(_, last)| last.origin != place.origin).map_or(self.slots, |it| it.0);
        create_dir(&shelf.0, 0o700)?;
        let path = shelf.0.join(FILE);
        let write = || {
            let slots = File::options().write(true).create(true).truncate(false).mode(0o600).open(&path)?;
            slots.write_all_at(&encode(name, place), (slot * SLOT_BYTES) as u64)?;
            if syncs {
                slots.sync_data()?;
            }
            if slot == 0 { File::open(&shelf.0)?.sync_all() } else { Ok(()) }
        };
        write().with_context(|| format!("cannot write {}", path.display()))?;
        self.last.insert((name, slot), place);
        self.slots = self.slots.max(slot + 1);
        Ok(())
    }
}

/// The name of the slot for what is ahead of the clock.
fn ahead(name: NameHash) -> NameHash {
    !name
}

fn encode(name: NameHash, Place { origin, rank: (epoch, sent_ms) }: Place) -> Vec<u8> {
    let mut bytes = [name, epoch, sent_ms].map(u64::to_le_bytes).concat();
    bytes.extend(origin.to_le_bytes());
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

fn decode(bytes: &[u8; SLOT_BYTES]) -> Option<(NameHash, Place)> {
    let [name, epoch, sent_ms, last] = std::array::from_fn(|it| u64::from_le_bytes(bytes.as_chunks().0[it]));
    let place = Place { origin: last as u32, rank: (epoch, sent_ms) };
    (encode(name, place) == bytes).then_some((name, place))
}
