//! How much of what teammates are owed they have been given, and how long it took.

use std::collections::BTreeMap;

use rille_types::{NodeId, NodeSet, Policy, Time, TypeId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Delays, add_each, mean, packed, rounded, share};
use crate::facts::Facts;
use crate::history::{Entry, Rank};
use crate::{Phase, TeamFigures};

/// The shares are taken at every 1% of the duration.
const SAMPLES: usize = 100;

/// The sums of one key or mission-critical type.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TypeTally {
    /// Payload bytes at each sample, once for each teammate.
    #[serde(with = "packed")]
    pub owed: Vec<u64>,
    #[serde(with = "packed")]
    pub given: Vec<u64>,
    pub delays: Delays,
    #[serde(default)]
    pub ages: Ages,
}

/// The `latest` values that teammates held out of date at the samples, and for how long they had in all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ages {
    count: u64,
    sum_ms: u64,
}

impl Ages {
    pub fn plus(self, other: Self) -> Self {
        Self { count: self.count + other.count, sum_ms: self.sum_ms + other.sum_ms }
    }

    pub fn mean_s(self) -> Option<f64> {
        (self.count > 0).then(|| rounded(self.sum_ms as f64 / 1e3 / self.count as f64, 3))
    }
}

impl TypeTally {
    pub fn merge(&mut self, other: &Self) {
        add_each(&mut self.owed, &other.owed);
        add_each(&mut self.given, &other.given);
        self.delays.merge(&other.delays);
        self.ages = self.ages.plus(other.ages);
    }

    /// The bytes given and owed at the end of the duration.
    pub fn totals(&self) -> (u64, u64) {
        (self.given.last().copied().unwrap_or(0), self.owed.last().copied().unwrap_or(0))
    }

    /// The share at each sample, if something was owed then.
    pub fn samples(&self) -> impl Iterator<Item = Option<f64>> {
        self.given
            .iter()
            .zip(&self.owed)
            .map(|(&given, &owed)| (owed > 0).then(|| given as f64 / owed as f64))
    }
}

/// Bytes that are added to a sum, or taken from it.
#[derive(Clone, Copy, Default)]
struct Change {
    owed: i64,
    given: i64,
}

/// The counting for one type.
#[derive(Clone)]
struct Ledger {
    /// What changed since the sample before. A write counts from its call, which is known only afterwards.
    changes: Vec<Change>,
    delays: Delays,
    ages: Ages,
    /// One for each write and teammate.
    expected: u64,
}

/// One origin's values of one `latest` key.
struct Versions {
    kind: TypeId,
    /// Those that somebody still waits for, with their calls and who that is.
    waiting: Vec<(Rank, Time, NodeSet)>,
    /// The one that counts: its rank, its size, and who is owed it.
    newest: (Rank, i64, NodeSet),
    /// Who has been given that one, and when.
    given: Vec<(NodeId, Time)>,
}

/// Counts the key and mission-critical records of shared types.
pub struct Shares {
    team_size: usize,
    duration_us: u64,
    /// For each type.
    ledgers: Vec<Ledger>,
    /// For each origin and receiver, until the end of the duration.
    pairs: Vec<Change>,
    slots: FxHashMap<u32, Versions>,
    /// How many samples of the ages have been taken.
    aged: usize,
    /// Payload bytes written to shared types, time-sensitive ones too.
    written_bytes: u64,
}

impl Shares {
    pub fn new(facts: &Facts) -> Self {
        let ledger = Ledger {
            changes: vec![Change::default(); SAMPLES],
            delays: Delays::default(),
            ages: Ages::default(),
            expected: 0,
        };
        Self {
            team_size: facts.team_size(),
            duration_us: facts.end_of_traffic().0.max(1),
            ledgers: vec![ledger; facts.setup.team.types.len()],
            pairs: vec![Change::default(); facts.team_size().pow(2)],
            slots: FxHashMap::default(),
            aged: 0,
            written_bytes: 0,
        }
    }

    fn book(&mut self, at: Time, entry: &Entry, node: NodeId, owed: i64, given: i64) {
        let sample = (at.0 * SAMPLES as u64).div_ceil(self.duration_us).max(1) as usize - 1;
        if let Some(change) = self.ledgers[entry.kind.index()].changes.get_mut(sample) {
            for sum in [change, &mut self.pairs[entry.origin.index() * self.team_size + node.index()]] {
                sum.owed += owed;
                sum.given += given;
            }
        }
    }

    /// Takes the samples before `now`. A teammate's value is out of date from the first write that it still waits for.
    fn sample_ages(&mut self, now: Time) {
        let time_of = |sample: usize| Time(self.duration_us * sample as u64 / SAMPLES as u64);
        while self.aged < SAMPLES && time_of(self.aged + 1) < now {
            self.aged += 1;
            let at = time_of(self.aged);
            for versions in self.slots.values() {
                let (ages, mut counted) = (&mut self.ledgers[versions.kind.index()].ages, NodeSet::EMPTY);
                for &(_, called, waiting) in versions.waiting.iter().filter(|(_, called, _)| *called <= at) {
                    let count = (waiting - counted).len() as u64;
                    *ages = ages.plus(Ages { count, sum_ms: count * (at - called).as_millis() as u64 });
                    counted |= waiting;
                }
            }
        }
    }

    pub fn written(&mut self, facts: &Facts, entry: &Entry) {
        let (def, Entry { write, rank, .. }) = (facts.def(entry.kind), *entry);
        if def.policy == Policy::None || write.phase == Phase::History {
            return;
        }
        self.written_bytes += u64::from(write.bytes);
        if def.limits.is_some() {
            return;
        }
        let teammates = facts.audience(entry.origin, entry.kind) - NodeSet::of(entry.origin);
        self.ledgers[entry.kind.index()].expected += teammates.len() as u64;
        if def.policy == Policy::Latest {
            let nothing = || Versions {
                kind: entry.kind,
                waiting: Vec::new(),
                newest: (rank, 0, NodeSet::EMPTY),
                given: Vec::new(),
            };
            let versions = self.slots.entry(write.slot).or_insert_with(nothing);
            versions.waiting.push((rank, write.called, teammates));
            if rank < versions.newest.0 {
                return;
            }
            let (_, bytes, owed_to) =
                std::mem::replace(&mut versions.newest, (rank, write.bytes.into(), teammates));
            for (node, at) in std::mem::take(&mut versions.given) {
                self.book(at.max(write.called), entry, node, 0, -bytes);
            }
            owed_to.iter().for_each(|node| self.book(write.called, entry, node, -bytes, 0));
        }
        teammates.iter().for_each(|node| self.book(write.called, entry, node, write.bytes.into(), 0));
    }

    pub fn delivered(&mut self, facts: &Facts, at: Time, node: NodeId, entry: &Entry) {
        let write = entry.write;
        // An application that starts afresh gets everything again, which counts once.
        let is_news = node != entry.origin && !write.given.contains(node) && write.phase != Phase::History;
        if !is_news || !facts.audience(entry.origin, entry.kind).contains(node) {
            return;
        }
        self.sample_ages(at);
        let delays = &mut self.ledgers[entry.kind.index()].delays;
        if facts.def(entry.kind).policy == Policy::Latest {
            let versions = self.slots.get_mut(&write.slot).expect("it was written before it was delivered");
            versions.waiting.retain_mut(|(rank, called, waiting)| {
                if *rank <= entry.rank && waiting.contains(node) {
                    delays.add(at - *called);
                    waiting.remove(node);
                }
                !waiting.is_empty()
            });
            if versions.newest.0 != entry.rank {
                return;
            }
            versions.given.push((node, at));
        } else {
            delays.add(at - write.called);
        }
        self.book(at.max(write.called), entry, node, 0, write.bytes.into());
    }

    pub fn delivered_share(&self) -> f64 {
        share_of(self.pairs.iter())
    }

    pub fn finish(
        mut self,
        facts: &Facts,
        end: Time,
        violations: u64,
    ) -> (TeamFigures, BTreeMap<String, TypeTally>) {
        self.sample_ages(Time::NEVER);
        let counted = facts.setup.team.types.iter().zip(&self.ledgers);
        let counted = counted.filter(|(def, _)| def.policy != Policy::None && def.limits.is_none());
        let types: BTreeMap<_, _> = counted.map(|(def, ledger)| (def.name.clone(), ledger.tally())).collect();

        let samples: Vec<Vec<_>> = types.values().map(|tally| tally.samples().collect()).collect();
        let pictures =
            (0..SAMPLES).filter_map(|sample| mean(samples.iter().filter_map(|shares| shares[sample])));
        let of_receiver = |node| share_of(self.pairs.iter().skip(node).step_by(self.team_size));
        let team = TeamFigures {
            seed: facts.setup.seed,
            nodes: self.team_size,
            violation_count: violations,
            picture_share: rounded(mean(pictures).unwrap_or(1.0), 5),
            delivered_share: self.delivered_share(),
            worst_node_share: (0..self.team_size).map(of_receiver).fold(1.0, f64::min),
            worst_pair_share: self.pairs.iter().map(|pair| share_of([pair].into_iter())).fold(1.0, f64::min),
            written_bytes: self.written_bytes,
            duration_s: facts.setup.duration.as_secs_f64(),
            settle_s: rounded((end - facts.end_of_traffic()).min(facts.setup.settle).as_secs_f64(), 3),
        };
        (team, types)
    }
}

impl Ledger {
    fn tally(&self) -> TypeTally {
        let running_sums = |part: fn(&Change) -> i64| {
            let sums = self.changes.iter().scan(0, |sum, change| {
                *sum += part(change);
                Some((*sum).max(0) as u64)
            });
            sums.collect()
        };
        let mut delays = self.delays.clone();
        delays.add_never(self.expected.saturating_sub(delays.count()));
        TypeTally {
            owed: running_sums(|change| change.owed),
            given: running_sums(|change| change.given),
            delays,
            ages: self.ages,
        }
    }
}

fn share_of<'a>(pairs: impl Iterator<Item = &'a Change>) -> f64 {
    let (given, owed) = pairs.fold((0, 0), |(given, owed), pair| (given + pair.given, owed + pair.owed));
    share(given as u64, owed as u64)
}
