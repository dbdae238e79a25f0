//! P4: `latest` values never regress, a write beats what its writer had seen, and the team converges.
//!
//! Versions come from the code under test, so regression is judged by the true order of the writes as well.

use rille_types::{NodeId, Time, TypeId};
use rustc_hash::FxHashMap;

use super::{blame, may_be_lost, p1_saved};
use crate::facts::Facts;
use crate::history::{Call, Entry, Rank};
use crate::violation::{Violations, seconds};
use crate::{Phase, Promise};

/// A value as an application saw it.
#[derive(Clone, Copy)]
struct Sight {
    at: Time,
    /// Higher than its write's, if it was stamped again.
    version: u64,
    rank: Rank,
    content: u64,
}

/// What one application has seen of one slot.
#[derive(Clone, Copy, Default)]
struct Seen {
    /// The last value that its subscription gave it.
    delivered: Option<Sight>,
    /// The highest version that it has met: delivered, read or in a receipt.
    highest: Option<Sight>,
    /// The last write that it has met, in their true order. After a lost disk that may have a lower version.
    newest: Option<Sight>,
}

/// One origin's values of one key.
#[derive(Clone)]
struct Values {
    newest: Option<Entry>,
    /// For each node.
    seen: Vec<Seen>,
}

/// What every application has seen of every key.
#[derive(Default)]
pub struct Latest {
    slots: Vec<Values>,
    /// For each call without a receipt, the `(version, origin)` that it must beat.
    to_beat: FxHashMap<u64, (u64, NodeId)>,
    /// The slot that was last found unfinished, which probably still is.
    unfinished: usize,
}

impl Latest {
    /// `node`'s application starts afresh.
    pub fn forget(&mut self, node: NodeId) {
        self.slots.iter_mut().for_each(|values| values.seen[node.index()] = Seen::default());
    }

    pub fn called(&mut self, facts: &Facts, call: &Call) {
        let slots = &facts.history.slots;
        self.slots.resize_with(slots.len(), || Values {
            newest: None,
            seen: vec![Seen::default(); facts.team_size()],
        });
        let seen =
            facts.history.slots_of(call.kind, &slots[call.write.slot as usize].key).filter_map(|slot| {
                let sight = self.slots[slot as usize].seen[call.origin.index()].highest?;
                Some((sight.version, slots[slot as usize].origin))
            });
        if let Some(winner) = seen.max() {
            self.to_beat.insert(call.number, winner);
        }
    }

    pub fn first_sight(&mut self, entry: &Entry) {
        let newest = &mut self.slots[entry.write.slot as usize].newest;
        if newest.is_none_or(|newest| newest.rank < entry.rank) {
            *newest = Some(*entry);
        }
    }

    pub fn saved(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        at: Time,
        call: &Call,
        entry: &Entry,
    ) {
        let version = entry.write.version;
        if let Some((seen, writer)) =
            self.to_beat.remove(&call.number).filter(|&seen| seen >= (version, entry.origin))
        {
            violations.add(Promise::P4, at, entry.origin, || {
                let writer = facts.name(writer);
                format!(
                    "{} does not beat {writer}'s version {seen}, which it had seen",
                    facts.describe(entry)
                )
            });
        }
        self.met(entry.origin, entry, Sight::of(at, entry, version));
    }

    fn met(&mut self, node: NodeId, entry: &Entry, sight: Sight) {
        let Seen { highest, newest, .. } = &mut self.slots[entry.write.slot as usize].seen[node.index()];
        if highest.is_none_or(|highest| highest.version < sight.version) {
            *highest = Some(sight);
        }
        if newest.is_none_or(|newest| newest.rank < sight.rank) {
            *newest = Some(sight);
        }
    }

    /// An application is given a value. Its origin must not have stamped that above a write that came after it.
    fn shown(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        node: NodeId,
        entry: &Entry,
        sight: Sight,
    ) {
        let newest = self.slots[entry.write.slot as usize].seen[node.index()].newest;
        if let Some(later) = newest.filter(|newest| newest.rank > entry.rank)
            && facts.history.raised_in(entry, sight.version).is_some_and(|life| life >= later.rank.life)
            && !is_raised_in_order(facts, entry, sight.version)
        {
            violations.add(Promise::P4, sight.at, node, || {
                format!(
                    "got {}, stamped with version {}, {}",
                    facts.describe(entry),
                    sight.version,
                    later.after()
                )
            });
        }
        self.met(node, entry, sight);
    }

    pub fn delivered(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        at: Time,
        node: NodeId,
        (entry, version): (&Entry, u64),
    ) {
        let sight = Sight::of(at, entry, version);
        let delivered = &mut self.slots[entry.write.slot as usize].seen[node.index()].delivered;
        if let Some(before) = delivered.replace(sight).filter(|before| sight.is_behind(before)) {
            violations
                .add(Promise::P4, at, node, || format!("got {} {}", facts.describe(entry), before.after()));
        }
        self.shown(facts, violations, node, entry, sight);
    }

    /// Judges the answer to a read, whose values come with their versions.
    pub fn read(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        at: Time,
        read: &Read,
        values: &[(Entry, u64)],
    ) {
        let Read { node, called, kind, key, each_origin } = *read;
        let lasting = facts.expiry(kind).is_none();
        for slot in facts.history.slots_of(kind, key) {
            let origin = facts.history.slots[slot as usize].origin;
            let seen = self.slots[slot as usize].seen[node.index()].highest;
            let Some(before) = seen.filter(|before| before.at <= called) else { continue };
            let regressed = match values.iter().find(|(entry, _)| entry.origin == origin) {
                Some(&(entry, version)) => Sight::of(at, &entry, version).is_behind(&before),
                None if each_origin => lasting,
                None => {
                    lasting
                        && values
                            .iter()
                            .all(|(entry, version)| (*version, entry.origin) < (before.version, origin))
                }
            };
            if regressed {
                violations.add(Promise::P4, at, node, || {
                    let (name, writer) = (&facts.def(kind).name, facts.name(origin));
                    format!("read an older value of {writer}'s {name} {key:?}, or none, {}", before.after())
                });
            }
        }
        for &(entry, version) in values {
            self.shown(facts, violations, node, &entry, Sight::of(at, &entry, version));
        }
    }

    /// The value that everybody must end with, and those who do not have it.
    fn owed<'a>(&'a self, facts: &'a Facts, slot: usize) -> impl Iterator<Item = (NodeId, Entry)> + 'a {
        let values = &self.slots[slot];
        let newest = values.newest.filter(|newest| facts.expiry(newest.kind).is_none());
        let survivor = newest.and_then(|newest| newest_survivor(facts, facts.history.refresh(&newest)));
        survivor.filter(|entry| entry.write.phase != Phase::History).into_iter().flat_map(move |entry| {
            // An origin must stamp a value that its disk still has, and one that a single fault has taken from it. It must
            // not stamp one above a later write, even a lost one.
            let is_last = newest.is_some_and(|newest| newest.rank == entry.rank);
            let losses = facts.world.losses.iter().filter(|loss| loss.node == entry.origin);
            let can_restamp = is_last && !p1_saved::left_origin(facts, &entry)
                || !losses.skip(1).any(|loss| loss.at >= entry.write.called);
            let sights = values.seen.iter().filter_map(|seen| seen.delivered);
            let stamps =
                sights.filter(|sight| can_restamp && sight.rank == entry.rank).map(|sight| sight.version);
            let version = stamps.max().unwrap_or(entry.write.version);
            let is_enough = move |sight: Sight| {
                // Two disks can write the same bytes under the same version, and nobody can tell those apart.
                sight.rank > entry.rank
                    || (sight.version, sight.content) == (version, entry.write.content)
                    || sight.version >= version && (sight.rank == entry.rank || !can_restamp)
            };
            // A client that has had the receipt of a newer value, which is now lost, must not be given this one.
            let bars = move |sight: Sight| sight.rank > entry.rank && sight.version > version;
            let lacks = move |node: &NodeId| {
                let seen = values.seen[node.index()];
                !seen.delivered.is_some_and(is_enough) && !seen.highest.is_some_and(bars)
            };
            facts.audience(entry.origin, entry.kind).iter().filter(lacks).map(move |node| (node, entry))
        })
    }

    pub fn is_settled(&mut self, facts: &Facts) -> bool {
        let mut slots = (self.unfinished..self.slots.len()).chain(0..self.unfinished);
        let found = slots.find(|&slot| self.owed(facts, slot).next().is_some());
        self.unfinished = found.unwrap_or(0);
        found.is_none()
    }

    /// The time to settle is over.
    pub fn demand_all(&self, facts: &Facts, violations: &mut Violations, end: Time) {
        for (node, entry) in (0..self.slots.len()).flat_map(|slot| self.owed(facts, slot)) {
            violations.add(blame(facts, &entry, node, Promise::P4), end, node, || {
                format!("did not end with {}", facts.describe(&entry))
            });
        }
    }
}

/// A read of one key.
pub struct Read<'a> {
    pub node: NodeId,
    pub called: Time,
    pub kind: TypeId,
    pub key: &'a str,
    pub each_origin: bool,
}

impl Sight {
    fn of(at: Time, entry: &Entry, version: u64) -> Self {
        Self { at, version, rank: entry.rank, content: entry.write.content }
    }

    fn is_behind(&self, before: &Self) -> bool {
        self.version < before.version || self.rank.life == before.rank.life && self.rank < before.rank
    }

    fn after(&self) -> String {
        format!(
            "after it had seen a newer value, with version {}, at {:.3} s",
            self.version,
            seconds(self.at)
        )
    }
}

/// Whether the disk that wrote `entry` raised it to `version`, and gave every later write of its slot a higher one.
/// A subscription that lags may give such a copy after the receipts of those writes, like any other earlier value.
fn is_raised_in_order(facts: &Facts, entry: &Entry, version: u64) -> bool {
    let entries = facts.history.stream(entry.origin, entry.kind).entries();
    let mut later = entries.filter(|other| other.write.slot == entry.write.slot && other.rank > entry.rank);
    facts.history.raised_in(entry, version) == Some(entry.rank.life)
        && later.all(|other| other.write.version > version)
}

/// The newest write of `newest`'s slot that no lost disk excuses.
fn newest_survivor(facts: &Facts, newest: Entry) -> Option<Entry> {
    if !may_be_lost(facts, &newest) {
        return Some(newest);
    }
    let entries = facts.history.stream(newest.origin, newest.kind).entries();
    let of_slot = entries.filter(|entry| entry.write.slot == newest.write.slot);
    of_slot.filter(|entry| !may_be_lost(facts, entry)).max_by_key(|entry| entry.rank)
}
