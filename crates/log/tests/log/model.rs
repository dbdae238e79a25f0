//! What a log should show, kept in the plainest way, and random changes to apply to both.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rand::{Rng, RngCore, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rangemap::RangeSet;
use rille_log::{Log, RunNo, SimDisk};

pub const RUNS: RunNo = 4;
const RUN_BYTES: u64 = 100_000;
/// Gives the smallest segments, so that a short test seals and compacts many.
pub const SMALL_BUDGET: Option<u64> = Some(1 << 20);

pub fn random(seed: u64) -> Pcg64Mcg {
    Pcg64Mcg::seed_from_u64(seed)
}

pub fn open(disk: &SimDisk, budget: Option<u64>) -> Log {
    Log::open(Arc::new(disk.clone()), budget).unwrap()
}

pub fn read(log: &mut Log, run: RunNo, range: Range<u64>) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    log.read(run, range, &mut bytes).ok().map(|()| bytes)
}

#[derive(Clone, PartialEq)]
pub struct Run {
    pub held: RangeSet<u64>,
    pub voids: RangeSet<u64>,
    /// Zero where nothing is held.
    pub bytes: Vec<u8>,
}

impl Run {
    pub fn slice(&mut self, range: &Range<u64>) -> &mut [u8] {
        &mut self.bytes[range.start as usize..range.end as usize]
    }

    pub fn discard(&mut self, range: &Range<u64>) {
        self.held.remove(range.clone());
        self.slice(range).fill(0);
    }
}

#[derive(Clone, PartialEq)]
pub struct Model {
    pub runs: Vec<Run>,
    pub table: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Model {
    pub fn new() -> Self {
        let run = Run { held: RangeSet::new(), voids: RangeSet::new(), bytes: vec![0; RUN_BYTES as usize] };
        Self { runs: vec![run; RUNS as usize], table: BTreeMap::new() }
    }

    /// All that the log shows, once reading has found any damage.
    pub fn of(log: &mut Log) -> Self {
        let mut model = Self::new();
        for (number, run) in (0..).zip(&mut model.runs) {
            while let Some(range) = log.held(number).iter().find(|range| !run.held.overlaps(range)).cloned() {
                if let Some(bytes) = read(log, number, range.clone()) {
                    run.slice(&range).copy_from_slice(&bytes);
                    run.held.insert(range);
                }
            }
            run.voids = log.voids(number).clone();
        }
        model.table = log.entries_from(&[]).map(|(key, value)| (key.to_vec(), value.to_vec())).collect();
        model
    }

    /// Says where two models differ, in less than their megabyte.
    pub fn difference(&self, other: &Self) -> String {
        let runs = self.runs.iter().zip(&other.runs).enumerate().filter(|(_, (left, right))| left != right);
        let runs = runs.map(|(number, (left, right))| {
            let offset = left.bytes.iter().zip(&right.bytes).position(|(left, right)| left != right);
            format!("run {number} at {offset:?} (held alike: {})", left.held == right.held)
        });
        let keys = self.table.keys().chain(other.table.keys());
        let keys = keys.filter(|&key| self.table.get(key) != other.table.get(key));
        runs.chain(keys.map(|key| format!("the key of {} bytes", key.len()))).collect::<Vec<_>>().join(", ")
    }

    /// Makes one random change to both, or compares one read. Bytes that are inserted again differ from the old.
    pub fn step(&mut self, log: &mut Log, random: &mut Pcg64Mcg) {
        let number = random.random_range(0..RUNS);
        let run = &mut self.runs[number as usize];
        let longest = [8, 100, 1500, 1500, 20_000][random.random_range(0..5)];
        let appended = run.held.iter().map(|range| range.end).find(|&end| end < RUN_BYTES);
        let start = appended.filter(|_| random.random()).unwrap_or_else(|| random.random_range(0..RUN_BYTES));
        let range = start..RUN_BYTES.min(start + random.random_range(1..=longest));
        let key = vec![b'k'; random.random_range(0..40)];
        match random.random_range(0..100) {
            0..45 => {
                for gap in run.held.gaps(&range).collect::<Vec<_>>() {
                    random.fill_bytes(run.slice(&gap));
                    log.insert(number, gap.start, run.slice(&gap));
                    run.held.insert(gap);
                }
            }
            // Run 0 loses bytes only to voids, so that it is also searched in the faster order.
            45..62 if number > 0 => {
                let range = range.start.saturating_sub(longest)..range.end;
                run.discard(&range);
                log.discard(number, range);
            }
            62..65 => {
                run.discard(&range);
                run.voids.insert(range.clone());
                log.void(number, range);
            }
            65..80 => {
                let mut value = vec![0; random.random_range(0..longest.min(5000) as usize)];
                random.fill_bytes(&mut value);
                log.put(&key, &value);
                self.table.insert(key, value);
            }
            80..85 => {
                log.delete(&key);
                self.table.remove(&key);
            }
            _ => {
                assert_eq!(log.get(&key), self.table.get(&key).map(Vec::as_slice));
                assert_eq!(log.held(number), &run.held);
                if let Some(held) = run.held.overlapping(range.start..RUN_BYTES).next() {
                    let start = held.start.max(range.start);
                    let range = start..held.end.min(start + longest);
                    assert!(read(log, number, range.clone()).as_deref() == Some(run.slice(&range)));
                }
            }
        }
    }

    pub fn steps(&mut self, log: &mut Log, random: &mut Pcg64Mcg) {
        for _ in 0..random.random_range(0..8) {
            self.step(log, random);
        }
    }
}
