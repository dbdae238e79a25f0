//! How far this node's wall clock was behind each teammate's when it wrote, for [rescues](super::rescue).
//!
//! Neighbours tell their clocks once the team has deleted a prefix, and before any such deletion. Until then only the answer to a boot's
//! [hold](super::hold) shows a clock that is not ahead, or far ahead.
//!
//! A *stretch* is the part of a boot between two forward steps
//! of the clock. One in which a teammate was not met is taken to have lagged as the next in which it was, or as it did behind others.
//! A write whose boot has no stretch goes by its time. A teammate's clock may have fallen behind at a start, so it speaks only for the boot that told it.
//!
//! Invariant: a lag errs on the high side, and never changes a write's version by itself.

use std::collections::{BTreeMap, VecDeque};

use rille_log::Log;
use rille_types::{BootId, NodeId, Time, Version};
use rille_wire::WallClock;
use serde::{Deserialize, Serialize};

use crate::table;

/// Clocks that differ by no more than this agree, and a clock that gains no more has not been set.
pub(super) const TOLERANCE_MS: u64 = 1000;
/// A reading is about this much too low by the time that it arrives. A lag that rises by less is not saved again.
const DELAY_MS: u64 = 250;
/// A power cut puts a node's versions less than this ahead of its wall clock.
const MOST_LEAD_MS: u64 = 5000;
/// After a restore they are less than this ahead. A fastest clock that leads by no more may only be that of such a node's versions.
const MOST_RESTORED_LEAD_MS: u64 = 10_000;
/// So many are kept, which is four days of a robot that sleeps every 90 minutes.
const MOST_STRETCHES: usize = 64;

#[derive(Serialize, Deserialize)]
struct ClockStretch {
    boot: BootId,
    /// That of the disk. What it knew before a fault says nothing of the writes that it has lost.
    incarnation: u64,
    /// The wall clock at its start, and by how much that may just have been set forward.
    from_ms: u64,
    step_ms: u64,
    /// For each teammate that was met, the most by which its clock was ahead.
    lags_ms: BTreeMap<NodeId, u64>,
    /// The most by which any clock was ahead, be it one that only those teammates have met.
    most_ms: u64,
    /// Whether teammates have been telling their clocks, in it or before.
    was_told: bool,
}

#[derive(Default)]
pub struct Lags {
    /// Each with its number, the present one last.
    stretches: VecDeque<(u32, ClockStretch)>,
    /// What the wall clock read at the node's time zero, by the last commit.
    zero_ms: Option<i64>,
    /// The same for the clocks that teammates have told in this boot, and for the fastest that any of them has met.
    told: BTreeMap<NodeId, i64>,
    fastest: Option<i64>,
    /// The boots that have told the former.
    tellers: BTreeMap<NodeId, BootId>,
    /// The same for the highest versions in the answers to this boot's hold, until the next commit. No wall clock is ahead of those.
    answered: BTreeMap<NodeId, (BootId, i64)>,
    has_any: bool,
    /// The most by which a teammate's clock was ahead when it was last met, less the steps since.
    lag_ms: u64,
    /// Whether a teammate has ever told its clock.
    was_told: bool,
}

fn zero_of(now: Time, wall_ms: u64) -> i64 {
    wall_ms as i64 - (now.0 / 1000) as i64
}

fn key(number: u32) -> Vec<u8> {
    table::key(table::STRETCH, &number.to_be_bytes())
}

impl Lags {
    pub(super) fn load(log: &Log) -> Self {
        let numbered = |(key, stretch): (&[u8], _)| Some((u32::from_be_bytes(key.try_into().ok()?), stretch));
        let stretches = table::load_tagged(log, table::STRETCH).filter_map(numbered).collect();
        let mut lags = Self { stretches, ..Self::default() };
        lags.was_told = lags.stretches.back().is_some_and(|(_, it)| it.was_told);
        lags.review();
        lags
    }

    /// This node's wall clock, from its first commit on. The lag is that behind a clock which it has itself met: hearsay is not
    /// passed on, or it would outlive that clock.
    pub(super) fn clock(&self, now: Time) -> Option<WallClock> {
        Some(WallClock { wall_ms: (now.0 / 1000).saturating_add_signed(self.zero_ms?), lag_ms: self.lag_ms })
    }

    /// Whether teammates tell their clocks.
    pub(super) fn was_told(&self) -> bool {
        self.was_told
    }

    /// Notes what a teammate's wall clock read when a frame left.
    pub fn hear(
        &mut self,
        arrived: Time,
        teller: (NodeId, BootId),
        WallClock { wall_ms, lag_ms }: WallClock,
    ) {
        let zero = zero_of(arrived, wall_ms);
        self.note_told(teller, zero);
        self.fastest = self.fastest.max(Some(zero.saturating_add_unsigned(lag_ms)));
        self.was_told = true;
    }

    fn note_told(&mut self, (node, boot): (NodeId, BootId), zero: i64) {
        self.tellers.insert(node, boot);
        self.told.entry(node).and_modify(|told| *told = zero.max(*told)).or_insert(zero);
    }

    /// Notes the highest version of a teammate's clocks.
    pub fn hear_answer(&mut self, now: Time, (node, boot): (NodeId, BootId), version: Version) {
        self.answered.insert(node, (boot, zero_of(now, version.wall_ms())));
    }

    /// Compares the clocks, for a commit of `boot` that begins `now`.
    pub(crate) fn save(
        &mut self,
        log: &mut Log,
        (boot, incarnation): (BootId, u64),
        now: Time,
        wall_ms: u64,
    ) {
        let zero = zero_of(now, wall_ms);
        for (node, (teller, answered)) in std::mem::take(&mut self.answered) {
            match beyond_tolerance(answered - zero) {
                0 => self.note_told((node, teller), answered),
                1..=MOST_LEAD_MS => continue,
                _ => {}
            }
            self.fastest = self.fastest.max(Some(answered));
        }
        let step = match self.zero_ms.replace(zero) {
            Some(before) => Some(beyond_tolerance(zero - before)).filter(|step| *step > 0),
            None => Some(self.step_at_start(wall_ms)),
        };
        let is_new =
            step.is_some() || self.stretches.back().is_none_or(|(_, it)| it.incarnation != incarnation);
        if is_new {
            let (step_ms, lags_ms) = (step.unwrap_or(0), BTreeMap::new());
            let number = self.stretches.back().map_or(0, |(number, _)| number.wrapping_add(1));
            self.stretches.push_back((
                number,
                ClockStretch {
                    boot,
                    incarnation,
                    from_ms: wall_ms,
                    step_ms,
                    lags_ms,
                    most_ms: 0,
                    was_told: false,
                },
            ));
            let surplus = self.stretches.len().saturating_sub(MOST_STRETCHES);
            self.stretches.drain(..surplus).for_each(|(number, _)| log.delete(&key(number)));
        }
        let ((number, stretch), mut has_changed) = (self.stretches.back_mut().expect("there is one"), is_new);
        for (&node, told) in &self.told {
            let lag = beyond_tolerance(told - zero);
            if stretch.lags_ms.get(&node).is_none_or(|known| lag > known + DELAY_MS) {
                stretch.lags_ms.insert(node, lag);
                has_changed = true;
            }
        }
        has_changed |= std::mem::replace(&mut stretch.was_told, self.was_told) != self.was_told;
        let most = self.fastest.map_or(0, |fastest| beyond_tolerance(fastest - zero));
        if most > stretch.most_ms + DELAY_MS {
            (stretch.most_ms, has_changed) = (most, true);
        }
        if has_changed {
            table::save(log, &key(*number), stretch);
            self.review();
        }
    }

    /// Time passes between two boots. That counts as a step only if the last one's clock had gone back, as to 1970, and this one's has not.
    fn step_at_start(&self, wall_ms: u64) -> u64 {
        let starts = self.stretches.iter().map(|(_, stretch)| stretch.from_ms);
        let (last, latest) = (starts.clone().next_back().unwrap_or(0), starts.max().unwrap_or(0));
        if (last + TOLERANCE_MS..=wall_ms).contains(&latest) { wall_ms - last } else { 0 }
    }

    fn review(&mut self) {
        let stretches = self.stretches.iter().map(|(_, stretch)| stretch);
        let mut pairs = stretches.clone().zip(stretches.clone().skip(1));
        self.has_any = stretches.clone().any(|it| it.step_ms > 0 || it.most_ms > 0)
            || pairs.any(|(earlier, later)| earlier.from_ms > later.from_ms + TOLERANCE_MS);
        // A start may have set the clock too, which makes these too high.
        let mut lags = BTreeMap::<NodeId, u64>::new();
        for stretch in stretches {
            lags.values_mut().for_each(|lag| *lag = lag.saturating_sub(stretch.step_ms));
            lags.extend(&stretch.lags_ms);
        }
        self.lag_ms = lags.into_values().max().filter(|lag| *lag > TOLERANCE_MS).unwrap_or(0);
    }

    /// Whether the clock has been seen to be slow at all.
    pub(super) fn has_any(&self) -> bool {
        self.has_any
    }

    /// The latest that a deleter's clock can have read when `boot` made a write with the time `wall_ms`, if that is later.
    /// The fastest of the other clocks stands in, until the boot that made the deletion is met.
    pub(super) fn corrected(
        &self,
        (boot, incarnation): (BootId, u64),
        wall_ms: u64,
        deleter: Deleter,
    ) -> Option<u64> {
        let stretches = || self.stretches.iter().map(|(_, it)| it).filter(|it| it.incarnation == incarnation);
        // A write has its time a moment before the commit that notices a step.
        let has_begun = |it: &ClockStretch| it.from_ms <= wall_ms + TOLERANCE_MS;
        let has_followed = |it: &&ClockStretch| it.boot == boot && has_begun(it);
        // Neither a teammate's copy nor a write from before the first stretch has one of these boots.
        let by_time =
            || stretches().enumerate().filter(|(_, it)| has_begun(it)).last().map(|(index, _)| index);
        let first = stretches().position(|it| it.boot == boot).or_else(by_time).unwrap_or(0);
        let first = first + stretches().skip(first + 1).take_while(has_followed).count();
        let (mut steps, mut most, present) = (0, 0, stretches().next_back()?);
        let is_teller = self.tellers.get(&deleter.node) == Some(&deleter.boot);
        for (index, stretch) in stretches().skip(first).enumerate() {
            steps += if index > 0 { stretch.step_ms } else { 0 };
            let lag = stretch.lags_ms.get(&deleter.node).copied();
            let is_exact = lag.is_some()
                && (is_teller && stretch.boot == present.boot || stretch.most_ms <= MOST_RESTORED_LEAD_MS);
            let its_most = lag.unwrap_or(0).max(if is_exact { 0 } else { stretch.most_ms });
            most = most.max(steps + its_most);
            // If that leaves the deletion in the future, its node's clock has gone back since, by any amount.
            if std::ptr::eq(stretch, present) && deleter.ahead_ms > its_most + TOLERANCE_MS + 2 * DELAY_MS {
                return Some(u64::MAX);
            } else if lag.is_some() {
                break;
            }
        }
        // If that leaves the clock behind its own earlier readings, those that it has met are slow too.
        let earlier = stretches().take(first).map(|it| it.from_ms).max();
        if earlier > Some(stretches().nth(first)?.from_ms + most + TOLERANCE_MS) {
            return Some(u64::MAX);
        }
        (most > 0).then(|| wall_ms + most + 2 * DELAY_MS)
    }
}

/// The boot that has deleted a prefix, and how far its wall clock then was ahead of what this node's reads now.
#[derive(Clone, Copy)]
pub(super) struct Deleter {
    pub node: NodeId,
    pub boot: BootId,
    pub ahead_ms: u64,
}

fn beyond_tolerance(ms: i64) -> u64 {
    u64::try_from(ms).ok().filter(|ms| *ms > TOLERANCE_MS).unwrap_or(0)
}
