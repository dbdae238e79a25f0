//! An open file of a simulated disk, through which the disk's faults strike.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::Rng;

use super::file::{BLOCK, SimFile};
use super::{State, lock};
use crate::DiskFile;

pub(super) struct Handle {
    pub state: Arc<Mutex<State>>,
    pub boot: u64,
    pub file: Arc<Mutex<SimFile>>,
}

impl Handle {
    fn operate(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = lock(&self.state);
        if state.boot != self.boot {
            return Err(io::Error::other("the file was opened before a simulated power cut"));
        }
        state.operate()?;
        Ok(state)
    }
}

impl DiskFile for Handle {
    fn size(&self) -> io::Result<u64> {
        Ok(lock(&self.file).size)
    }

    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<()> {
        lock(&self.state).read_bytes += buffer.len() as u64;
        let file = lock(&self.file);
        let end = position.saturating_add(buffer.len() as u64);
        if end > file.size {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        if file.unreadable.iter().any(|(bytes, _)| bytes.start < end && position < bytes.end) {
            return Err(io::Error::other("simulated read error"));
        }
        file.read(position, buffer);
        Ok(())
    }

    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.operate()?;
        let end = state.reachable(&self.file, position + bytes.len() as u64);
        let fitting = end.saturating_sub(position) as usize;
        let (written, outcome) = if std::mem::take(&mut state.faults.fail_write) || state.fails_writes {
            (state.random.random_range(0..=fitting), Err(io::Error::other("simulated write error")))
        } else if fitting < bytes.len() {
            (fitting, Err(ErrorKind::StorageFull.into()))
        } else {
            (fitting, Ok(()))
        };
        if written > 0 {
            let mut file = lock(&self.file);
            file.write(position, &bytes[..written]);
            file.touches = state.touches;
        }
        outcome
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let (state, mut file) = (self.operate()?, lock(&self.file));
        file.truncate(size);
        file.truncated_at = state.file_syncs;
        Ok(())
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        if self.operate()?.reachable(&self.file, size) < size {
            return Err(ErrorKind::StorageFull.into());
        }
        let mut file = lock(&self.file);
        file.size = file.size.max(size);
        Ok(())
    }

    fn set_aside(&self, range: Range<u64>) -> io::Result<()> {
        if !lock(&self.state).sets_aside {
            return Err(ErrorKind::Unsupported.into());
        } else if self.operate()?.reachable(&self.file, range.end) < range.end {
            return Err(ErrorKind::StorageFull.into());
        }
        let mut file = lock(&self.file);
        file.set_aside = file.set_aside.max(range.end);
        file.set_aside_from = Some(file.set_aside_from.map_or(range.start, |start| start.min(range.start)));
        file.end_hole_in(range);
        Ok(())
    }

    fn is_hole(&self, position: u64) -> io::Result<bool> {
        Ok(lock(&self.state).sets_aside && lock(&self.file).hole.contains(&position))
    }

    fn capacity(&self) -> io::Result<u64> {
        Ok(if lock(&self.state).sets_aside { lock(&self.file).capacity() } else { 0 })
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.operate()?;
        state.syncs += 1;
        state.file_syncs += 1;
        if std::mem::take(&mut state.faults.fail_sync) {
            lock(&self.file).fail_sync(&mut state.random);
            return Err(io::Error::other("simulated fsync error"));
        }
        if !state.faults.lying_sync {
            state.device_bytes += lock(&self.file).sync() * BLOCK as u64;
        }
        Ok(())
    }

    fn forget_cache(&self) -> io::Result<()> {
        lock(&self.file).forget_cache();
        Ok(())
    }
}
