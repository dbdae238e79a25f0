//! The marks of each transient-local publisher's last messages and of a sample of its older ones, by which the bridge
//! [tells](crate::lives) a history from a new publisher's messages.
//!
//! A mark stays true whether or not its message is saved. The file is not fsynced, as a power cut also ends this host's publishers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use rustix::fs::{FallocateFlags, fallocate};

use crate::positions::{Life, Mark, Positions};

/// How many of a publisher's last messages are all known by their marks.
const RECENT: usize = 1 << 14;
/// The most older ones that are. They are spread over its whole life, so that any run of numbers soon meets one.
const SAMPLE: usize = 1 << 13;
const PER_PUBLISHER: usize = RECENT + SAMPLE;
/// Beyond this many on a topic, publishers that are not in the graph are forgotten.
const PER_TOPIC: usize = 8 * PER_PUBLISHER;
/// An entry has the number and stamp of its publisher's first message, and then its own.
const ENTRY_BYTES: usize = 32;

#[derive(Default)]
pub struct Marks {
    /// Each publisher's from the oldest on, under the mark of its first message.
    kept: BTreeMap<Mark, VecDeque<Mark>>,
    /// Those that the file lacks.
    new: Vec<Life>,
    /// How many entries the file has, unless it must be written anew.
    stored: Option<usize>,
}

/// The new end of the file.
pub struct Update {
    start: usize,
    entries: Vec<Life>,
    /// How many entries the file can come to have.
    room: usize,
}

impl Marks {
    /// Those that earlier runs have stored.
    pub fn read(path: &Path) -> Self {
        let bytes = fs::read(path).unwrap_or_default();
        let mark = |[number, stamp]: [[u8; 8]; 2]| Mark {
            number: i64::from_le_bytes(number),
            stamp: i64::from_le_bytes(stamp),
        };
        let mut marks = Self::default();
        for &[first, last] in bytes.as_chunks().0.as_chunks().0.as_chunks().0 {
            marks.note(Life { first: mark(first), last: mark(last) });
        }
        Self { new: Vec::new(), stored: Some(marks.new.len()), ..marks }
    }

    /// Takes the mark of a publisher's last message.
    pub fn note(&mut self, life: Life) {
        let marks = self.kept.entry(life.first).or_default();
        if marks.len() == PER_PUBLISHER {
            thin(marks);
        }
        marks.push_back(life.last);
        self.new.push(life);
    }

    /// The mark of that message of the publisher which began with `first`.
    pub fn get(&self, first: Mark, number: i64) -> Option<Mark> {
        self.kept.get(&first)?.iter().rfind(|it| it.number == number).copied()
    }

    /// What the file lacks. Once that has twice as many entries as are kept, it starts anew with those of the `known` publishers.
    pub fn update(&mut self, known: &Positions) -> Update {
        let room = 2 * self.kept.values().map(VecDeque::len).sum::<usize>().clamp(RECENT, PER_TOPIC);
        let new = std::mem::take(&mut self.new);
        let (start, entries) = match self.stored.filter(|stored| stored + new.len() <= room) {
            Some(stored) => (stored, new),
            None => (0, self.compact(known)),
        };
        self.stored = Some(start + entries.len());
        Update { start, entries, room }
    }

    /// An update has not reached the file.
    pub fn note_failure(&mut self) {
        self.stored = None;
    }

    fn compact(&mut self, known: &Positions) -> Vec<Life> {
        let (mut former, mut entries) = (std::mem::take(&mut self.kept), Vec::new());
        for position in known.iter().rev() {
            let first = position.life.first;
            if let Some(marks) = former.remove(&first)
                && (entries.len() + marks.len() <= PER_TOPIC || known.is_listed(position.publisher))
            {
                entries.extend(marks.iter().map(|&last| Life { first, last }));
                self.kept.insert(first, marks);
            }
        }
        entries
    }
}

/// Of the marks before the recent ones, keeps the half whose numbers are multiples of the highest powers of two.
fn thin(marks: &mut VecDeque<Mark>) {
    let recent = marks.split_off(SAMPLE);
    let sample = marks.make_contiguous();
    sample.sort_unstable_by_key(|it| Reverse(it.number.trailing_zeros()));
    sample[..SAMPLE / 2].sort_unstable();
    marks.truncate(SAMPLE / 2);
    marks.extend(recent);
}

impl Update {
    /// It blocks.
    pub fn write(self, path: &Path) -> Result<()> {
        let file = OpenOptions::new().create(true).write(true).truncate(false).open(path)?;
        let words = self
            .entries
            .iter()
            .flat_map(|it| [it.first.number, it.first.stamp, it.last.number, it.last.stamp]);
        let bytes: Vec<_> = words.flat_map(i64::to_le_bytes).collect();
        file.write_all_at(&bytes, (self.start * ENTRY_BYTES) as u64)?;
        if self.start == 0 {
            file.set_len(bytes.len() as u64)?;
        }
        // On a full disk, the room that it has must do.
        let _ = fallocate(&file, FallocateFlags::KEEP_SIZE, 0, (self.room * ENTRY_BYTES) as u64);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::positions::Position;

    #[test]
    fn busy_publishers_neither_crowd_out_a_quiet_one_nor_fill_the_disk() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "torn").unwrap();
        let (mut marks, mut known) = (Marks::read(file.path()), Positions::default());
        known.keep(vec![[0; 16]]);
        let mark = |id: u8, number| Mark { number, stamp: number + i64::from(id) };
        let busy = 2 * RECENT as i64;
        for id in 0..30 {
            for number in 1..=if id == 0 { 300 } else { busy } {
                let life = Life { first: mark(id, 1), last: mark(id, number) };
                known.advance(Position { publisher: [id; 16], number, place: None, life });
                marks.note(life);
                if number % 100 == 0 || number == busy {
                    marks.update(&known).write(file.path()).unwrap();
                }
            }
        }
        let marks = Marks::read(file.path());
        for (id, number) in [(0, 2), (0, 300), (29, busy / 2 + 1), (29, busy)] {
            assert_eq!(marks.get(mark(id, 1), number), Some(mark(id, number)));
        }
        assert!(fs::read(file).unwrap().len() <= 2 * PER_TOPIC * ENTRY_BYTES);
    }

    #[test]
    fn every_part_of_a_long_life_keeps_marks_through_restarts() {
        let (file, mut known) = (tempfile::NamedTempFile::new().unwrap(), Positions::default());
        let mark = |number| Mark { number, stamp: number };
        let (runs, run) = (10, 100_000);
        for start in (0..runs).map(|it| it * run) {
            let mut marks = Marks::read(file.path());
            (1..=run).for_each(|it| marks.note(Life { first: mark(1), last: mark(start + it) }));
            let life = Life { first: mark(1), last: mark(start + run) };
            known.advance(Position { publisher: [0; 16], number: start + run, place: None, life });
            marks.update(&known).write(file.path()).unwrap();
        }
        let kept = Vec::from_iter(Marks::read(file.path()).kept[&mark(1)].iter().map(|it| it.number));
        let widest = [0].iter().chain(&kept).zip(&kept).map(|(one, next)| next - one).max();
        assert!(widest <= Some(runs * run / 2048), "{widest:?}");
    }
}
