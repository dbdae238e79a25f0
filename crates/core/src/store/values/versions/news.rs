//! What neighbours tell each other of the team's [faults](crate::store::values::faults), and what each adds to that.

use rille_types::{NodeId, PerNode, Time, Version};
use serde::{Deserialize, Serialize};

use super::Versions;
use crate::store::values::faults::Faults;
use crate::wire::{Fault, FaultNews, MOST_FAULTS};

/// Wall clocks that differ by more than this disagree. A frame can be delayed for seconds.
const SKEW_MS: u64 = 5000;

/// The faults with their pasts in each sort of type, since time-sensitive versions follow the team's fastest clock.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct FaultLog {
    pub bulk: Faults,
    pub urgent: Faults,
}

/// What this boot has found out, for faults that it has yet to hear of.
#[derive(Default)]
pub(super) struct Evidence {
    /// For each teammate, the highest time-sensitive version heard from it.
    urgent_tops: PerNode<Version>,
    /// A time, and the wall clock then.
    wall: Option<(Time, u64)>,
    /// Up to when the bulk and the time-sensitive values go that were there beside a clock which disagreed.
    doubted_ms: [u64; 2],
    /// The last epoch of which the faults have been told.
    told_epoch: u64,
}

impl Versions {
    pub fn note_wall_clock(&mut self, now: Time, wall_ms: u64) {
        self.evidence.wall = Some((now, wall_ms));
    }

    fn clock(&self, now: Time) -> Option<(u64, u64)> {
        let (at, wall_ms) = self.evidence.wall?;
        let latest_ms = self.tops.iter().map(|top| Version::from(*top).wall_ms()).max()?;
        Some((wall_ms.saturating_add((now - at).as_millis() as u64), latest_ms))
    }

    pub fn news(&self, now: Time, tells_clock: bool) -> FaultNews {
        FaultNews {
            faults: self.faults.bulk.list().to_vec(),
            urgent_past_ms: self.faults.urgent.list().last().map_or(0, |last| last.past_ms),
            clock: self.clock(now).filter(|_| tells_clock),
        }
    }

    /// Whether a node that has told this would learn anything.
    pub fn has_news_for(&self, theirs: &FaultNews) -> bool {
        let lasts = self.faults.urgent.list().last().zip(theirs.faults.last());
        self.faults.bulk.has_news_for(&theirs.faults)
            || lasts.is_some_and(|(ours, last)| {
                ours.name() == last.name() && ours.past_ms > theirs.urgent_past_ms
            })
    }

    /// Takes what a neighbour has told with its standing, and adds what this node knows of the faults' pasts.
    pub fn learn_news(&mut self, now: Time, news: &FaultNews) {
        self.evidence.told_epoch = self.standing.epoch;
        let clocks =
            self.clock(now).zip(news.clock).filter(|(ours, theirs)| ours.0.abs_diff(theirs.0) > SKEW_MS);
        let (wall_ms, latest_ms) = clocks.map_or((0, 0), |(ours, theirs)| ours.max(theirs));
        let [bulk_ms, urgent_ms] = self.evidence.doubted_ms;
        self.evidence.doubted_ms = [bulk_ms.max(latest_ms), urgent_ms.max(wall_ms)];
        let told: Vec<_> =
            news.faults.iter().filter(|it| (1..=self.standing.epoch).contains(&it.epoch)).copied().collect();
        // Later writes of a node that has heard of a fault need no lifting, so only its first meeting since counts.
        let known = self.faults.bulk.list().to_vec();
        let is_news = |fault: &&Fault| {
            [&told, &known].iter().any(|list| list.iter().all(|it| it.name() != fault.name()))
        };
        for fault in told.iter().chain(&known).filter(is_news) {
            self.faults.bulk.add(Fault { past_ms: latest_ms, ..*fault });
            self.faults.urgent.add(Fault { past_ms: wall_ms, ..*fault });
        }
        for fault in told {
            self.faults.bulk.add(fault);
            if news.faults.last() == Some(&fault) {
                self.faults.urgent.add(Fault { past_ms: news.urgent_past_ms, ..fault });
            }
            if let Some(top) = self.tops.get(fault.node.index()).filter(|_| fault.node != self.me) {
                self.faults.bulk.hear(fault.node, (*top).into());
                self.faults.urgent.hear(fault.node, self.evidence.urgent_tops[fault.node]);
            }
        }
    }

    /// Whether the faults up to an epoch are likely to be told soon. One that is far ahead is a client's invention.
    pub fn awaits_news_of(&self, epoch: u64) -> bool {
        let told = self.faults.bulk.list().last().map_or(0, |last| last.epoch).max(self.evidence.told_epoch);
        told < epoch && epoch <= self.standing.epoch + MOST_FAULTS as u64
    }

    /// Notes a teammate's time-sensitive version, which may be of a past that a fault has taken or will take.
    pub fn hear_urgent(&mut self, origin: NodeId, version: Version) {
        self.faults.urgent.hear(origin, version);
        self.evidence.urgent_tops[origin] = self.evidence.urgent_tops[origin].max(version);
    }

    pub(in crate::store) fn hear_of_own_past(&mut self, top: Version) {
        self.faults.bulk.hear(self.me, top);
    }

    /// Notes that the present epoch is for a fault of this node, whose disk has a `past` up to this version.
    pub(super) fn add_own_fault(&mut self, past: Version) {
        let (fault, [bulk_ms, urgent_ms]) = (
            |past_ms| Fault { epoch: self.standing.epoch, node: self.me, past_ms },
            self.evidence.doubted_ms,
        );
        self.faults.bulk.add(fault(past.wall_ms().max(bulk_ms)));
        self.faults.urgent.add(fault(urgent_ms));
    }
}
