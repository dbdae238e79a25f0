//! P4: which `latest` value wins.
//!
//! **Always,** no client is shown a version below one that it has seen, a write gets a higher version than those, and
//! the team ends with the highest version that survives. (`history` sees to it that a record's version never changes.)
//!
//! **While the [`Conditions`](crate::history::Conditions) are met,** a node's later write beats its earlier ones, a
//! write beats what its writer had seen, and no reader goes back. That is judged by the true order of the calls, since
//! versions come from the code under test. Outside the conditions, a team that ends on an older value is only counted,
//! and a subscriber may get a truly later value below the version of one that has expired.

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time, TypeId};
use rustc_hash::FxHashMap;

use super::p4_deletions::Deletions;
use super::{blame, living, may_be_lost};
use crate::facts::Facts;
use crate::history::{Call, EPOCH, Entry};
use crate::violation::{Violations, seconds};
use crate::{LatestFigures, NodeChange, Phase, Promise};

/// Outside the conditions, the team gets this long to put the newer value on top before it counts as having failed to.
const PATIENCE: Duration = Duration::from_secs(60);
/// Only the last values of a key can be its final winner, so only the last replies to them are kept.
const REPLIES_KEPT: usize = 32;

/// A write of some slot, under one of its versions, as an application saw it.
#[derive(Clone, Copy)]
struct Sight {
    at: Time,
    version: u64,
    called: Time,
    run: usize,
    seq: u64,
}

/// What one application has seen of one slot.
#[derive(Clone, Copy, Default)]
struct Seen {
    /// The last value that its subscription gave it.
    delivered: Option<Sight>,
    /// The highest that it has met, in any way, and must not fall below.
    floor: Option<Sight>,
    /// The highest version that it has met, even if it has lost that floor.
    highest: u64,
    /// The highest that its subscription has given it.
    highest_delivered: Option<u64>,
}

/// A write whose writer had seen another origin's value of the key.
#[derive(Clone, Copy)]
struct Reply {
    seen: Sight,
    slot: usize,
    write: Sight,
}

/// One origin's values of one key.
#[derive(Clone)]
struct Values {
    /// The write with the highest version, and the one that was called last.
    highest: Option<Sight>,
    last: Option<Sight>,
    /// The highest version from before the run, which subscriptions may start after.
    history: Option<u64>,
    replies: VecDeque<Reply>,
    /// For each node.
    seen: Vec<Seen>,
}

/// What every application has seen of every key.
#[derive(Default)]
pub struct Latest {
    slots: Vec<Values>,
    pub deletions: Deletions,
    /// For each call without a receipt, what its writer had seen of each slot of the key.
    to_beat: FxHashMap<u64, Vec<(usize, Sight)>>,
    /// How often a client has told each node of a past which it never had, and how often its application has resumed.
    misled: FxHashMap<NodeId, u32>,
    resumes: FxHashMap<NodeId, u32>,
    /// For each node, slot and version of a deletion: the resumes before its first delivery, and its repeats.
    told: FxHashMap<(NodeId, usize, u64), (u32, u32)>,
    /// When each application last lost its floors.
    floors_lost: FxHashMap<NodeId, Time>,
    /// The slot that was last found unfinished, which probably still is.
    unfinished: usize,
}

/// A read of one key.
pub struct Read<'a> {
    pub node: NodeId,
    pub called: Time,
    pub kind: TypeId,
    pub key: &'a str,
    pub each_origin: bool,
    pub in_step: bool,
}

impl Latest {
    /// `node`'s application starts afresh.
    pub fn forget(&mut self, node: NodeId) {
        self.slots.iter_mut().for_each(|values| values.seen[node.index()] = Seen::default());
        self.told.retain(|(told, ..), _| *told != node);
    }

    pub fn mislead(&mut self, node: NodeId) {
        *self.misled.entry(node).or_default() += 1;
    }

    /// It subscribes again.
    pub fn resume(&mut self, node: NodeId) {
        *self.resumes.entry(node).or_default() += 1;
    }

    /// It keeps its token, but no longer presents the versions that it has seen.
    pub fn lose_floors(&mut self, at: Time, node: NodeId) {
        self.floors_lost.insert(node, at);
        self.resume(node);
    }

    /// Whether `node` must at `now` still keep its application from falling below `sight`: by its floors, or by its
    /// intact disk. No disk holds a value that has expired.
    fn binds(&self, facts: &Facts, now: Time, (node, slot): (NodeId, usize), sight: &Sight) -> bool {
        let is_alive =
            || facts.expiry(facts.history.slots[slot].kind).is_none_or(|life| now <= sight.called + life);
        self.floors_lost.get(&node).is_none_or(|&lost| lost < sight.at)
            || facts.history.life(node) == 0 && is_alive()
    }

    fn floor(&self, facts: &Facts, now: Time, node: NodeId, slot: usize) -> Option<Sight> {
        self.slots[slot].seen[node.index()].floor.filter(|floor| self.binds(facts, now, (node, slot), floor))
    }

    /// Whether `node`'s application has seen this write, a later version of it, or a deletion that covers it.
    pub fn has_seen(&self, facts: &Facts, node: NodeId, entry: &Entry) -> bool {
        let (slot, version) = (entry.write.slot as usize, entry.write.version);
        self.slots[slot].seen[node.index()].highest >= version
            || self.deletions.has_covered(facts, node, slot, version)
    }

    pub fn called(&mut self, facts: &Facts, call: &Call) {
        let slots = &facts.history.slots;
        self.slots.resize_with(slots.len(), || Values {
            highest: None,
            last: None,
            history: None,
            replies: VecDeque::new(),
            seen: vec![Seen::default(); facts.team_size()],
        });
        let of_key = facts.history.slots_of(call.kind, &slots[call.write.slot as usize].key);
        let floor = |slot| Some((slot, self.floor(facts, call.write.called, call.origin, slot)?));
        let seen = of_key.filter_map(floor).collect();
        self.to_beat.insert(call.number, seen);
    }

    pub fn first_sight(&mut self, at: Time, entry: &Entry) {
        let sight = Sight::of(at, entry, entry.write.version);
        let Values { highest, last, history, .. } = &mut self.slots[entry.write.slot as usize];
        if entry.write.phase == Phase::History {
            *history = Some(sight.version).max(*history);
        }
        if highest.is_none_or(|highest| highest.version <= sight.version) {
            *highest = Some(sight);
        }
        if last.is_none_or(|last| last.called <= sight.called) {
            *last = Some(sight);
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
        let (slot, write) = (entry.write.slot as usize, Sight::of(at, entry, entry.write.version));
        let lasting = facts.expiry(entry.kind).is_none();
        for (seen_slot, seen) in self.to_beat.remove(&call.number).unwrap_or_default() {
            let writer = facts.history.slots[seen_slot].origin;
            if write.version <= seen.version {
                violations.add(Promise::P4, at, entry.origin, || {
                    let (record, writer) = (facts.describe(entry), facts.name(writer));
                    format!("{record} does not beat {writer}'s version {}, which it had seen", seen.version)
                });
            } else if lasting && seen_slot != slot {
                let replies = &mut self.slots[seen_slot].replies;
                if replies.len() == REPLIES_KEPT {
                    replies.pop_front();
                }
                replies.push_back(Reply { seen, slot, write });
            }
        }
        if lasting
            && write.version >= rille_types::FIRST_VERSION + EPOCH
            && !facts.history.conditions.has_had_fault()
        {
            violations.add(Promise::P4, at, entry.origin, || {
                format!("{} is in a later epoch, though no disk has had a fault", facts.describe(entry))
            });
        }
        self.met(facts, entry.origin, slot, write);
    }

    fn met(&mut self, facts: &Facts, node: NodeId, slot: usize, sight: Sight) {
        let is_higher =
            self.floor(facts, sight.at, node, slot).is_none_or(|floor| floor.version < sight.version);
        let seen = &mut self.slots[slot].seen[node.index()];
        seen.highest = seen.highest.max(sight.version);
        if is_higher {
            seen.floor = Some(sight);
        }
    }

    pub fn delivered(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        at: Time,
        node: NodeId,
        (entry, version): (&Entry, u64),
    ) {
        let (slot, sight) = (entry.write.slot as usize, Sight::of(at, entry, version));
        let seen = &mut self.slots[slot].seen[node.index()];
        seen.highest_delivered = seen.highest_delivered.max(Some(version));
        let delivered = seen.delivered.replace(sight);
        let is_due = facts.history.is_deletion(entry) && self.count_deletion(facts, node, slot, version);
        // A subscription may lag behind reads and receipts, but not put an older write above them.
        let floor = self.floor(facts, at, node, slot).filter(|floor| floor.version <= version);
        let is_outlived = |before: &Sight| {
            facts.expiry(entry.kind).is_some_and(|life| before.called + life < at)
                && !is_order_promised(facts, entry.origin)
                && before.precedes(facts, slot, &sight)
                && before.entry(facts, slot).rank.life < entry.rank.life
        };
        let delivered_before =
            delivered.filter(|before| self.binds(facts, at, (node, slot), before) && !is_outlived(before));
        let seen = delivered_before.into_iter().chain(floor);
        // A deletion removes other origins' values too, so it is owed even after a value that has undone it.
        let is_undone = |before: &Sight| {
            is_due
                && (!facts.history.is_deletion(&before.entry(facts, slot))
                    || facts.history.conditions.has_had_fault())
        };
        let passed: Vec<_> = seen.filter(|before| sight.goes_back(facts, slot, before)).collect();
        if let Some(before) = passed.iter().find(|before| !is_undone(before)) {
            violations.add(Promise::P4, at, node, || {
                format!("got {} as version {version} {}", facts.describe(entry), before.after())
            });
        } else if !passed.is_empty() {
            // That value must follow again, and no lower one.
            let seen = &mut self.slots[slot].seen[node.index()];
            (seen.delivered, seen.highest_delivered) = (delivered, Some(version));
        }
        self.met(facts, node, slot, sight);
    }

    /// Whether a deletion was due. It may come again once for each reason that the node has had to doubt its disk. From
    /// then on, and always from a cursor, it may also do so once for each resume.
    fn count_deletion(&mut self, facts: &Facts, node: NodeId, slot: usize, version: u64) -> bool {
        let count = |counts: &FxHashMap<NodeId, u32>| counts.get(&node).copied().unwrap_or(0);
        let (resumes, doubts) = (count(&self.resumes), count(&self.misled) + facts.history.life(node));
        let may_rewind = doubts > 0 || facts.setup.named_cursors.contains(node);
        let told = self.told.entry((node, slot, version)).and_modify(|(_, repeats)| *repeats += 1);
        let (earlier_resumes, repeats) = *told.or_insert((resumes, 0));
        repeats <= doubts + if may_rewind { resumes - earlier_resumes } else { 0 }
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
        let Read { node, called, kind, key, each_origin, .. } = *read;
        for slot in facts.history.slots_of(kind, key) {
            let origin = facts.history.slots[slot].origin;
            let Some(before) = self.floor(facts, at, node, slot).filter(|floor| floor.at <= called) else {
                continue;
            };
            let is_deletion = |(entry, _): &(Entry, u64)| facts.history.is_deletion(entry);
            let was_deleted = facts.history.is_deletion(&before.entry(facts, slot));
            let loses = |value @ (entry, version): &(Entry, u64)| match was_deleted && !is_deletion(value) {
                true => *version < before.version,
                false => (*version, entry.origin) < (before.version, origin),
            };
            let of_origin = values.iter().filter(|(entry, _)| entry.origin == origin);
            let goes_back = match of_origin.max_by_key(|(_, version)| *version) {
                _ if values.iter().any(|value| is_deletion(value) && !loses(value)) => false,
                Some((entry, version)) => Sight::of(at, entry, *version).goes_back(facts, slot, &before),
                None => match facts.expiry(kind) {
                    None => each_origin || values.iter().all(loses),
                    // A node that has lost a living winner gives no value.
                    Some(expiry) => !each_origin && at < before.called + expiry && values.iter().any(loses),
                },
            };
            let comes_back = was_deleted && values.iter().any(|value| !is_deletion(value) && loses(value));
            if goes_back || comes_back {
                violations.add(Promise::P4, at, node, || {
                    let (name, writer) = (&facts.def(kind).name, facts.name(origin));
                    format!("read an older value of {writer}'s {name} {key:?}, or none, {}", before.after())
                });
            }
        }
        for (entry, version) in values {
            self.met(facts, node, entry.write.slot as usize, Sight::of(at, entry, *version));
        }
    }

    /// The highest value of a lasting slot that some disk must still have.
    fn top(&self, facts: &Facts, slot: usize) -> Option<Sight> {
        let values = &self.slots[slot];
        let highest = values.highest.filter(|_| facts.expiry(facts.history.slots[slot].kind).is_none())?;
        let written = match may_be_lost(facts, &highest.entry(facts, slot)) {
            false => Some(highest),
            true => survivors(facts, slot).max_by_key(|sight| sight.version),
        };
        let held = facts.setup.team.everyone().iter().filter_map(|node| {
            let is_kept = |sight: &Sight| facts.world.last_loss(node) < Some(sight.called);
            values.seen[node.index()].delivered.filter(is_kept)
        });
        written.into_iter().chain(held).max_by_key(|sight| sight.version)
    }

    /// The same, unless it may have been deleted.
    fn living_top(&self, facts: &Facts, slot: usize) -> Option<Sight> {
        self.top(facts, slot).filter(|top| !self.deletions.may_cover(facts, slot, top.version))
    }

    pub fn top_version(&self, facts: &Facts, slot: usize) -> Option<u64> {
        self.living_top(facts, slot).map(|top| top.version)
    }

    /// The value that every subscription must have given, for each node whose has not.
    fn owed<'a>(&'a self, facts: &'a Facts, slot: usize) -> impl Iterator<Item = (NodeId, Entry)> + 'a {
        let top = self.living_top(facts, slot).map(|top| (top.version, top.entry(facts, slot)));
        let top = top.filter(|&(version, _)| Some(version) > self.slots[slot].history);
        top.into_iter().flat_map(move |(version, entry)| {
            let lacks = move |node: &NodeId| {
                let Seen { highest_delivered, highest, .. } = self.slots[slot].seen[node.index()];
                // A client that has seen a higher version, which no disk has any more, must not be given this one.
                highest <= version && highest_delivered < Some(version)
            };
            facts
                .present_audience(entry.origin, entry.kind)
                .iter()
                .filter(lacks)
                .map(move |node| (node, entry))
        })
    }

    /// The last value of a time-sensitive slot, while it must still come, for each node whose subscription has not given it.
    fn owed_living(&self, facts: &Facts, slot: usize, group: NodeSet, now: Time) -> Vec<(NodeId, Entry)> {
        let Some(last) = self.slots[slot].last else { return Vec::new() };
        let entry = last.entry(facts, slot);
        let lacks = |node: &NodeId| {
            self.slots[slot].seen[node.index()].delivered.is_none_or(|sight| !sight.is_same_write(&last))
        };
        let lacking: Vec<_> = facts.present_audience(entry.origin, entry.kind).iter().filter(lacks).collect();
        // A later write may have been saved without a receipt.
        let may_replace = |call: &Call| {
            (call.kind, call.write.slot) == (entry.kind, entry.write.slot) && call.write.called > last.called
        };
        let is_owed = !lacking.is_empty()
            && is_order_promised(facts, entry.origin)
            && !facts.history.unanswered().any(may_replace);
        let owed =
            lacking.into_iter().filter(|node| is_owed && living::is_owed(facts, &entry, (*node, group), now));
        owed.map(|node| (node, entry)).collect()
    }

    /// The value on top of `slot`, if it beats a surviving write that came after it, and that write.
    fn wrong_winner(&self, facts: &Facts, slot: usize) -> Option<(Entry, Entry)> {
        let (values, top) = (&self.slots[slot], self.living_top(facts, slot)?);
        let winner = top.entry(facts, slot);
        let is_last = values.last.is_some_and(|last| last.is_same_write(&top));
        let own = (!is_last).then(|| survivors(facts, slot).find(|later| top.precedes(facts, slot, later)));
        let is_beaten = |reply: &&Reply| {
            let origin = facts.history.slots[reply.slot].origin;
            (top.is_same_write(&reply.seen) || top.precedes(facts, slot, &reply.seen))
                && !may_be_lost(facts, &reply.write.entry(facts, reply.slot))
                && self.top(facts, reply.slot).map(|top| (top.version, origin))
                    < Some((top.version, winner.origin))
        };
        let reply =
            || values.replies.iter().find(is_beaten).map(|reply| reply.write.entry(facts, reply.slot));
        Some((winner, own.flatten().map(|later| later.entry(facts, slot)).or_else(reply)?))
    }

    pub fn is_settled(&mut self, facts: &Facts, now: Time) -> bool {
        let awaits_order = facts.history.conditions.are_met() || now < facts.end_of_traffic() + PATIENCE;
        let mut slots = (self.unfinished..self.slots.len()).chain(0..self.unfinished);
        let found = slots.find(|&slot| {
            self.owed(facts, slot).next().is_some()
                || !self.owed_living(facts, slot, NodeSet::ANYBODY, now).is_empty()
                || awaits_order && self.wrong_winner(facts, slot).is_some()
        });
        self.unfinished = found.unwrap_or(0);
        found.is_none()
    }

    /// The scenario has left `node` time for the living values of the nodes that it is connected with.
    pub fn demand_caught_up(&self, facts: &Facts, violations: &mut Violations, at: Time, node: NodeId) {
        let group = facts.world.now().places[node.index()].group;
        let mut owed = (0..self.slots.len()).flat_map(|slot| self.owed_living(facts, slot, group, at));
        if let Some((_, entry)) =
            owed.find(|(lacking, entry)| *lacking == node && living::has_had_time(entry, at))
        {
            violations.add(Promise::Service, at, node, || {
                format!(
                    "still lacks the value {}, though the air has had room for it",
                    facts.describe(&entry)
                )
            });
        }
    }

    /// The time to settle is over.
    pub fn demand_all(&self, facts: &Facts, violations: &mut Violations, end: Time) -> LatestFigures {
        let is_outside = !facts.history.conditions.are_met();
        let mut ends_on_older = false;
        for slot in 0..self.slots.len() {
            for (node, entry) in self.owed(facts, slot) {
                violations.add(blame(facts, &entry, node, Promise::P4), end, node, || {
                    format!("did not end with {}", facts.describe(&entry))
                });
            }
            for (node, entry) in self.owed_living(facts, slot, NodeSet::ANYBODY, end) {
                violations.add(Promise::P4, end, node, || {
                    format!(
                        "did not end with the living {}{}",
                        facts.describe(&entry),
                        living::why(facts, &entry, end)
                    )
                });
            }
            let Some((winner, loser)) = self.wrong_winner(facts, slot) else { continue };
            ends_on_older = true;
            if is_order_promised(facts, winner.origin) {
                violations.add(Promise::P4, end, loser.origin, || {
                    let (winner, loser) = (facts.describe(&winner), facts.describe(&loser));
                    format!("in the end {winner} beats {loser}, whose writer had made or seen it")
                });
            }
        }
        LatestFigures {
            outside_conditions: is_outside.into(),
            ended_on_older: (is_outside && ends_on_older).into(),
        }
    }
}

/// Whether later writes must beat the values of `origin`. Only a fault of its own disk can lift an older one.
fn is_order_promised(facts: &Facts, origin: NodeId) -> bool {
    facts.history.conditions.are_met() || facts.history.life(origin) == 0
}

/// The writes of `slot` that no lost disk excuses.
fn survivors(facts: &Facts, slot: usize) -> impl Iterator<Item = Sight> {
    let kept = facts.history.writes_of(slot).filter(|entry| !may_be_lost(facts, entry));
    kept.map(|entry| Sight::of(entry.write.called, &entry, entry.write.version))
}

/// When the call of a write was over: at its receipt, or at the power cut that took the answer.
fn call_ended(facts: &Facts, entry: &Entry) -> Time {
    let cuts =
        facts.world.changes.iter().filter(|cut| (cut.1, cut.2) == (entry.origin, NodeChange::PowerOff));
    cuts.map(|cut| cut.0).filter(|&at| at >= entry.write.called).fold(entry.write.saved(), Time::min)
}

impl Sight {
    fn of(at: Time, entry: &Entry, version: u64) -> Self {
        Self { at, version, called: entry.write.called, run: entry.run, seq: entry.write.seq }
    }

    fn entry(&self, facts: &Facts, slot: usize) -> Entry {
        facts.history.write_of(slot, self.run, self.seq)
    }

    fn is_same_write(&self, other: &Self) -> bool {
        (self.run, self.seq) == (other.run, other.seq)
    }

    /// Whether its write came before the other. Calls that overlap have the order of their receipts, or none.
    fn precedes(&self, facts: &Facts, slot: usize, other: &Self) -> bool {
        if self.called > other.called || self.is_same_write(other) {
            return false;
        }
        let (first, second) = (self.entry(facts, slot), other.entry(facts, slot));
        if self.run == other.run && first.write.saved().max(second.write.saved()) != Time::NEVER {
            return self.seq < other.seq;
        }
        (first.write.phase, self.called) < (second.write.phase, other.called)
            && call_ended(facts, &first) <= other.called
    }

    fn goes_back(&self, facts: &Facts, slot: usize, before: &Self) -> bool {
        let must_keep_order = || {
            let (now, then) = (self.entry(facts, slot), before.entry(facts, slot));
            match facts.expiry(now.kind) {
                None => is_order_promised(facts, now.origin),
                Some(_) => now.rank.life == then.rank.life,
            }
        };
        self.version < before.version || self.precedes(facts, slot, before) && must_keep_order()
    }

    fn after(&self) -> String {
        format!(
            "after it had seen a newer value, with version {}, at {:.3} s",
            self.version,
            seconds(self.at)
        )
    }
}
