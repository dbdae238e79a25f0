//! What a simulated file keeps through a power cut. Copies share their chunks, and old chunks leave memory.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

use super::lock;

const CHUNK: usize = 64 << 10;

/// Cuts `length` bytes at `position` along multiples of `unit`.
/// Yields each unit's number, the range within the unit, and the range within the bytes.
pub fn cut(
    position: u64,
    length: usize,
    unit: usize,
) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = position as usize + done;
        let step = (unit - at % unit).min(length - done);
        done += step;
        (step > 0).then(|| (at / unit, at % unit..at % unit + step, done - step..done))
    })
}

/// An unlinked temporary file of chunks.
pub struct Spill {
    file: File,
    slots: Mutex<Slots>,
}

#[derive(Default)]
struct Slots {
    made: u64,
    vacant: Vec<u64>,
}

impl Spill {
    pub fn new() -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { file: tempfile::tempfile()?, slots: Mutex::default() }))
    }

    fn store(self: &Arc<Self>, bytes: &[u8]) -> io::Result<Slot> {
        let number = {
            let mut slots = lock(&self.slots);
            slots.vacant.pop().unwrap_or_else(|| {
                slots.made += 1;
                slots.made - 1
            })
        };
        let slot = Slot { spill: self.clone(), number };
        self.file.write_all_at(bytes, number * CHUNK as u64)?;
        Ok(slot)
    }
}

struct Slot {
    spill: Arc<Spill>,
    number: u64,
}

impl Drop for Slot {
    fn drop(&mut self) {
        lock(&self.spill.slots).vacant.push(self.number);
    }
}

#[derive(Clone)]
enum Chunk {
    Zeros,
    Resident(Arc<Vec<u8>>),
    Spilled(Arc<Slot>),
}

impl Chunk {
    fn read(&self, within: Range<usize>, out: &mut [u8]) {
        match self {
            Self::Zeros => out.fill(0),
            Self::Resident(bytes) => out.copy_from_slice(&bytes[within]),
            Self::Spilled(slot) => {
                // An error here is the host's. Passing it on would put an unseeded fault into the simulation.
                let position = slot.number * CHUNK as u64 + within.start as u64;
                slot.spill
                    .file
                    .read_exact_at(out, position)
                    .expect("the simulator's temporary file is readable");
            }
        }
    }

    fn write(&mut self, within: Range<usize>, bytes: &[u8]) {
        match self {
            Self::Resident(own) => Arc::make_mut(own)[within].copy_from_slice(bytes),
            _ => {
                let mut own = vec![0; CHUNK];
                self.read(0..CHUNK, &mut own);
                own[within].copy_from_slice(bytes);
                *self = Self::Resident(Arc::new(own));
            }
        }
    }
}

/// An endless sequence of bytes, zero until written.
#[derive(Clone, Default)]
pub struct Medium {
    chunks: Vec<Chunk>,
}

impl Medium {
    pub fn read(&self, position: u64, out: &mut [u8]) {
        for (number, within, part) in cut(position, out.len(), CHUNK) {
            self.chunks.get(number).unwrap_or(&Chunk::Zeros).read(within, &mut out[part]);
        }
    }

    pub fn write(&mut self, position: u64, bytes: &[u8]) {
        for (number, within, part) in cut(position, bytes.len(), CHUNK) {
            if self.chunks.len() <= number {
                self.chunks.resize(number + 1, Chunk::Zeros);
            }
            self.chunks[number].write(within, &bytes[part]);
        }
    }

    /// Zeroes everything from `size` on.
    pub fn truncate(&mut self, size: u64) {
        let (number, kept) = (size as usize / CHUNK, size as usize % CHUNK);
        self.chunks.truncate(number + 1);
        if let Some(last) = self.chunks.get_mut(number) {
            last.write(kept..CHUNK, &vec![0; CHUNK - kept]);
        }
    }

    pub fn resident_bytes(&self) -> usize {
        self.chunks.iter().filter(|chunk| matches!(chunk, Chunk::Resident(_))).count() * CHUNK
    }

    pub fn spill(&mut self, spill: &Arc<Spill>) -> io::Result<()> {
        for chunk in &mut self.chunks {
            if let Chunk::Resident(bytes) = chunk {
                *chunk = Chunk::Spilled(Arc::new(spill.store(bytes)?));
            }
        }
        Ok(())
    }
}
